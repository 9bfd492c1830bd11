package simulation

import (
	"testing"
	"time"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/tools/checker"
)

// mirrorOptions gives s.cell the prefix and the region r02. The root leader is in r00.
var mirrorOptions = scenarioOptions{Config: Config{RegionCount: 3, Retention: time.Minute}, seedCount: 2}

// findMirror returns the node of the only mirror of the cell with id.
func (s *scenario) findMirror(id directory.GroupID) *Node {
	mirrors := s.findNodes(s.GetMembership(id).ListMirrors())
	s.require(len(mirrors) == 1, "cell %d has %d mirrors; expected 1", id, len(mirrors))
	return mirrors[0]
}

func (s *scenario) scanThrough(gateway *Node, target Target, keys keyspace.Range) *checker.SnapshotRead {
	return Await(s.Cluster, func(done func(*checker.SnapshotRead)) {
		s.NewClient("scenario", gateway).Scan(ScanOptions{Target: target, Keys: keys}, done)
	})
}

// requireRowAt requires that a scan of the key of write at target returns that write.
func (s *scenario) requireRowAt(gateway *Node, target Target, write *checker.Operation) {
	read := s.scanThrough(gateway, target, keyspace.NewKeyRange([]byte(write.Key)))
	s.require(len(read.Rows) == 1 && read.Rows[0].Value == write.Value,
		"a scan at %+v through %s returned %v, and ended as %s: %s",
		target, gateway.Identity.Name, read.Rows, read.Outcome, read.Error)
}

func TestMirrorServesCutsWhileItsRegionIsAlone(t *testing.T) {
	runScenario(t, mirrorOptions, func(s *scenario) {
		s.MirrorPrefix("r02", "r01")
		mirror, readers := s.findMirror(s.cell.ID), s.ListRegionNodes(1)
		write := s.waitForPut(failoverTimeout, formatKey(s.cell, "mirrored"), s.ListRegionNodes(2)...)
		target := Target{Cut: s.waitForContainingCut(write, readers...).Number}
		s.Scheduler.RunFor(2 * time.Second)

		cutPower(excludeNodes(s.Nodes, readers...))
		for _, gateway := range readers {
			s.requireRowAt(gateway, target, write)
			s.requireRowAt(gateway, Target{AsOf: write.Revision}, write)
		}
		// No voter admits the mirror after this restart.
		restartNodes(mirror)
		s.Scheduler.RunFor(3 * time.Second)
		for _, gateway := range readers {
			s.requireRowAt(gateway, Target{AsOf: write.Revision}, write)
			read := s.getKey(string(write.Key), gateway)
			s.require(read.Outcome == checker.OutcomeRefused, "a get without the voters ended as %s", read.Outcome)
		}
		s.waitForWarnings(readers[0], "has 1 mirrors that lag by up to")
	})
}

func TestMirrorFollowsSplitsMovesAndRules(t *testing.T) {
	runScenario(t, mirrorOptions, func(s *scenario) {
		s.StartFeedLoad()
		s.MirrorPrefix("r02", "r01")
		mirror, operator := s.findMirror(s.cell.ID), s.NewClient("operator", s.ListRegionNodes(2)...)
		requireMirrored := func(key string, expected *Node) {
			s.waitForHealth()
			s.require(s.findMirror(s.FindCell([]byte(key)).ID) == expected, "key %q has another mirror", key)
			write := s.waitForPut(failoverTimeout, key, s.Nodes...)
			read := s.requireScan(Target{AsOf: write.Revision}, keyspace.NewKeyRange([]byte(key)), expected)
			s.require(len(read.Rows) == 1, "the mirror returned %v for key %q", read.Rows, key)
		}

		childKey := formatKey(s.cell, "child")
		s.requireSuccess(Await(s.Cluster, func(done func(error)) { operator.SplitCell([]byte(childKey), done) }))
		requireMirrored(childKey, mirror)
		copyCount := s.countInstalledCheckpoints(mirror, s.FindCell([]byte(childKey)).ID)
		s.require(copyCount == 0, "the mirror has copied the child %d times; expected it to split", copyCount)

		s.requireSuccess(Await(s.Cluster, func(done func(error)) { operator.SetRegion("r02", "r00", done) }))
		requireMirrored(childKey, mirror)

		// The voters and the mirrors exchange their regions.
		s.MirrorPrefix("r02", "r00", "r01")
		s.requireSuccess(Await(s.Cluster, func(done func(error)) { operator.SetRegion("r02", "r01", done) }))
		s.waitForHealth()
		region := s.findMirror(s.cell.ID).Identity.Region
		s.require(region == "r00", "the mirror is in region %s; expected r00", region)

		s.MirrorPrefix("r02")
		s.require(len(s.GetMembership(s.cell.ID).Learners) == 0, "the cell still has a mirror")
	})
}

func TestCutOffMirrorCostsItsCellNoLatency(t *testing.T) {
	runScenario(t, mirrorOptions, func(s *scenario) {
		const writeCount, valueBytes = 400, 1 << 10
		leader, _ := s.getRoles(s.cell.ID)
		measureLongestWrite := func() (longest time.Duration) {
			for index := range writeCount {
				write := s.requireAcknowledged(s.putRandomValue(formatKey(s.cell, index%8), valueBytes, leader))
				longest = max(longest, time.Duration(write.Return-write.Call))
				s.Scheduler.RunFor(10 * time.Millisecond)
			}
			return longest
		}
		baseline := measureLongestWrite()
		s.MirrorPrefix("r02", "r01")
		mirror := s.findMirror(s.cell.ID)
		s.partitionNodes(mirror)
		longest := measureLongestWrite()
		// Waiting for the mirror even once would take a round trip of at least 70 ms.
		s.require(longest <= 2*baseline, "a write took %v; the longest without a mirror took %v", longest, baseline)
		retainedBytes := leader.GetRunning().Host.GetRetainedLogBytes()
		s.require(retainedBytes <= int64(s.config.Tuning.RetainedLogBytes), "the leader keeps %d bytes", retainedBytes)

		s.Network.Heal()
		s.WaitUntil(RecoveryTimeout, "the mirror has copied a checkpoint and caught up", func() bool {
			lag, isMirror := mirror.GetRunning().Replicas.GetMirrorLags()[s.cell.ID]
			return s.countInstalledCheckpoints(mirror, s.cell.ID) > 1 && isMirror && lag < 200*time.Millisecond
		})
	})
}
