package simulation

import (
	"fmt"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/apimodel"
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

func TestKnownBugIsolatedNodeReadsTimesBeforeRestore(t *testing.T) {
	runSeeds(t, scenarioOptions{Config: Config{Retention: time.Minute}}, func(s *scenario) {
		s.StopLoad()
		connected, isolated := s.getRoles(s.cell.ID)
		target := Target{AsOf: s.requireAcknowledged(s.putKey(formatKey(s.cell, "key"), connected)).Revision}
		s.Scheduler.RunFor(2 * time.Second)
		s.partitionNodes(isolated[0])
		s.Scheduler.RunFor(failoverTimeout)
		s.requireSuccess(Await(s.Cluster, func(done func(error)) {
			Request(connected, 2*recoverTimeout, func(running *node.Node, respond func(*cutlinev1.BeginRestoreResponse, error)) {
				running.BeginRestore(new(cutlinev1.BeginRestoreRequest), recoverTimeout, respond)
			}, func(_ *cutlinev1.BeginRestoreResponse, err error) { done(err) })
		}))
		for gateway, expected := range map[*Node]bool{connected: false, isolated[0]: true} {
			err := apimodel.CheckExistedAt(gateway.GetRunning().GetDirectory(), "as_of", target.AsOf)
			s.require((err == nil) == expected, "%s checks the earlier time with the error %v", gateway.Identity.Name, err)
		}
		s.Network.Heal()
	})
}
