package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/tools/checker"
)

// TestRandomMissedRecoveries lets two regions recover the root and random cells, each while all other nodes are down. All nodes
// then return, and the operator gives up the earlier side. In half of the seeds, the later side is lost afterwards, so that
// cells must continue from the checkpoints of both. Only writes of the earlier side may be in no lost interval.
func TestRandomMissedRecoveries(t *testing.T) {
	options := recoveryOptions
	options.seedCount = 4
	runSeeds(t, options, func(s *scenario) {
		s.MirrorPrefix("", "r00", "r01", "r02")
		s.StopLoad()
		s.Scheduler.RunFor(2 * time.Second)
		regionIndexes := s.random.Perm(s.config.RegionCount)
		later := s.ListRegionNodes(regionIndexes[1])
		others := excludeNodes(s.Nodes, later...)
		s.invariants.hasMissedRecoveries = true
		s.recoverRegionAlone(regionIndexes[0])
		laterStartedAt := s.Scheduler.GetTime()
		laterWrites := s.recoverRegionAlone(regionIndexes[1])
		returnedAt := s.Scheduler.GetTime()

		if s.random.IntN(2) == 0 {
			s.partitionNodes(others...)
		}
		for _, other := range others {
			other.MayLoseData = true
			s.Scheduler.Schedule(chooseDuration(s.random, 0, 2*time.Second), other.Start)
		}
		s.Scheduler.RunFor(4 * failoverTimeout)
		s.Heal()
		s.WaitUntil(2*RecoveryTimeout, "the nodes of the earlier side have joined again", func() bool {
			return !slices.ContainsFunc(s.ListRegionNodes(regionIndexes[0]), func(other *Node) bool {
				return other.AbandonCount == 0 || other.GetRunning() == nil
			})
		})
		s.Scheduler.RunFor(2 * failoverTimeout)
		for _, version := range s.invariants.listUnreportedLosses() {
			isOfLaterSide := laterStartedAt <= version.committedAt && version.committedAt <= returnedAt
			s.require(!isOfLaterSide, "%v, of the later side, is lost outside the lost intervals", version)
			s.invariants.expectedLosses[version.versionID] = true
		}
		for _, write := range laterWrites {
			s.requireValue(write, later...)
		}

		survivors := s.Nodes
		if s.random.IntN(2) == 0 {
			survivors = others
			cutPower(later)
			s.Scheduler.RunFor(failoverTimeout)
			request := newRootRecovery()
			request.ReplaceSource = true
			if !slices.ContainsFunc(others, func(other *Node) bool { return other.GetGroup(rootID) != nil }) {
				// No copy of the root is left.
				return
			}
			s.runRecovery(request, true, survivors)
		}
		request := newPrefixRecovery("")
		request.ReplaceSource, request.AllowEmpty = true, true
		s.runRecovery(request, true, survivors)
		for regionIndex := range s.config.RegionCount {
			s.waitForPut(RecoveryTimeout, formatRegion(regionIndex)+"/last", survivors...)
		}
	})
}

// recoverRegionAlone stops all other regions, and recovers the root and the cells of random regions. It returns its puts.
func (s *scenario) recoverRegionAlone(regionIndex int) (writes []*checker.Operation) {
	nodes := s.ListRegionNodes(regionIndex)
	cutPower(excludeNodes(s.Nodes, nodes...))
	for _, started := range nodes {
		started.Start()
	}
	s.Scheduler.RunFor(failoverTimeout)
	// An interrupted attempt has reserved these epochs.
	skippedEpoch := directory.Epoch(s.random.IntN(3))
	for _, holder := range nodes {
		if group := holder.GetGroup(rootID); group != nil {
			group.ReserveEpoch(skippedEpoch, func(bool) {})
		}
	}
	s.RecoverGroups(newRootRecovery(), nodes...)
	for _, targetIndex := range s.random.Perm(s.config.RegionCount) {
		prefix := formatRegion(targetIndex)
		if targetIndex != regionIndex && s.random.IntN(3) == 0 {
			continue
		}
		s.runRecovery(newPrefixRecovery(prefix), true, nodes)
		if s.random.IntN(3) == 0 {
			s.waitForPut(RecoveryTimeout, prefix+"/first", nodes...)
			s.splitAt(fmt.Sprintf("%s/m%d", prefix, regionIndex), nodes...)
		}
		for _, name := range []string{"a", "z"} {
			writes = append(writes, s.waitForPut(RecoveryTimeout, fmt.Sprintf("%s/%s%d", prefix, name, regionIndex), nodes...))
		}
	}
	s.Scheduler.RunFor(chooseDuration(s.random, 0, 2*failoverTimeout))
	return writes
}
