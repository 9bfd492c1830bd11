package simulation

import (
	"fmt"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/node"
	"github.com/muralto/cutline/internal/tools/checker"
)

// The gateway serves foreground requests, and has one small page in flight.
func TestKnownBugRelayedScanStaysBelowFloorRate(t *testing.T) {
	const putCount, valueBytes, floorBytesPerSecond = 256, 4 << 10, 512 << 10
	config := Config{RegionCount: 2, Retention: time.Minute, Tuning: node.Tuning{PageBytes: cutlinev1.PageBytes, FlushBytes: 8 << 20}}
	runSeeds(t, scenarioOptions{Config: config}, func(s *scenario) {
		s.StopLoad()
		owners, gateway := s.ListReplicaNodes(s.cell.ID), s.ListRegionNodes(0)[0]
		prefix := formatKey(s.cell, "scanned")
		for index := range putCount {
			s.putRandomValue(fmt.Sprint(prefix, index), valueBytes, owners[0])
		}
		target := Target{AsOf: s.requireAcknowledged(s.putKey(formatKey(s.cell, "end"), owners...)).Revision}
		var read *checker.SnapshotRead
		runGetsUntil := func(isDone func() bool) {
			for !isDone() {
				s.getKey(formatKey(s.Initial.Cells[s.Initial.FindCellIndex([]byte("r00/"))], "read"), gateway)
				s.Scheduler.RunFor(10 * time.Millisecond)
			}
		}
		startAt := s.Scheduler.GetTime() + 6*time.Second
		runGetsUntil(func() bool { return s.Scheduler.GetTime() >= startAt })
		options := ScanOptions{Target: target, Keys: keyspace.NewPrefixRange([]byte(prefix))}
		s.NewClient("scenario", gateway).Scan(options, func(finished *checker.SnapshotRead) { read = finished })
		runGetsUntil(func() bool { return read != nil })
		s.require(read.Outcome == checker.OutcomeOK, "the scan ended as %s: %s", read.Outcome, read.Error)
		rate := putCount * valueBytes / (s.Scheduler.GetTime() - startAt).Seconds()
		s.require(rate < floorBytesPerSecond, "the scan has %.0f B/s, so the known bug is fixed", rate)
	})
}

// Neither clock of the mirror shows the freeze. The read bypasses the history, whose check would reject it.
func TestKnownBugBoundedReadExceedsBoundAfterFreezeOfBothClocks(t *testing.T) {
	runSeeds(t, boundedOptions, func(s *scenario) {
		const bound, freezeDuration = 3 * time.Second, 20 * time.Second
		s.MirrorPrefix("r02", "r01")
		s.StopLoad()
		key, mirror := formatKey(s.cell, "policy"), s.findMirror(s.cell.ID)
		earlier := s.waitForPut(failoverTimeout, key, s.ListRegionNodes(2)...)
		s.Scheduler.RunFor(5 * time.Second)
		process, frozenAt := mirror.GetProcess(), s.Scheduler.GetTime()
		process.Pause()
		s.partitionNodes(mirror)
		s.waitForPut(failoverTimeout, key, s.ListRegionNodes(2)...)
		s.Scheduler.RunFor(freezeDuration)
		offset := frozenAt - s.Scheduler.GetTime()
		process.StepElapsed(offset)
		mirror.Machine.StepClock(offset)
		process.Resume()
		result := Await(s.Cluster, func(done func(*cutlinev1.Result)) {
			Request(mirror, RecoveryTimeout, func(running *node.Node, respond func(*cutlinev1.Result, error)) {
				read := newBoundedGet(key, bound, 0)
				read.TimeoutMs = 1000
				running.Gateway.Execute([]*cutlinev1.Operation{read}, func(borrowed *cutlinev1.Result) { respond(borrowed.CloneVT(), nil) })
			}, func(result *cutlinev1.Result, err error) {
				s.requireSuccess(err)
				done(result)
			})
		})
		s.require(checker.ByteString(result.GetRow().GetValue()) == earlier.Value, "the read has returned {%v}, so the bug is fixed", result)
	})
}
