package simulation

import (
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/node"
	"github.com/muralto/cutline/internal/tools/checker"
	"github.com/muralto/cutline/internal/tools/simulation/environment"
)

func TestStalledLocalReadMovesToPeer(t *testing.T) {
	runScenario(t, scenarioOptions{seedCount: 2}, func(s *scenario) {
		stalled, _ := s.getRoles(s.cell.ID)
		key := formatKey(s.cell, "key")
		write := s.requireAcknowledged(s.putKey(key, s.Nodes...))
		s.requireAcknowledged(s.putKey(key, s.Nodes...))
		requireRow := func() {
			options := ScanOptions{Target: Target{AsOf: write.Revision}, Keys: keyspace.NewKeyRange([]byte(key)), ExtraTimeout: cutlinev1.DefaultTimeout - serverTimeout}
			read := Await(s.Cluster, func(done func(*checker.SnapshotRead)) { s.NewClient("scenario", stalled).Scan(options, done) })
			s.require(len(read.Rows) == 1 && read.Rows[0].Value == write.Value, "the scan returned %v, and ended as %s: %s", read.Rows, read.Outcome, read.Error)
		}
		stalled.GetProcess().SetExecutorDelay(node.ReadExecutor, 2*cutlinev1.DefaultTimeout)
		requireRow()
		startedAt := s.Scheduler.GetTime()
		requireRow()
		latency := s.Scheduler.GetTime() - startedAt
		s.require(latency < time.Second, "a read took %v although the stall was known", latency)
		stalled.GetProcess().SetExecutorDelay(node.ReadExecutor, 0)
		s.Scheduler.RunFor(2 * cutlinev1.DefaultTimeout)
	})
}

// Each scan stands for one attempt of the Go client, which has 2 s.
func TestStalledReadOfPeerMovesToAnotherReplica(t *testing.T) {
	runScenario(t, scenarioOptions{Config: Config{NodesPerRegion: 4, Retention: time.Hour}, seedCount: 2}, func(s *scenario) {
		replicas, key := s.ListReplicaNodes(s.cell.ID), formatKey(s.cell, "key")
		store := s.NewClient("scenario", excludeNodes(s.Nodes, replicas...)...)
		write := s.requireAcknowledged(s.putKey(key, s.Nodes...))
		s.requireAcknowledged(s.putKey(key, s.Nodes...))
		options := ScanOptions{
			Target: Target{AsOf: write.Revision}, Keys: keyspace.NewKeyRange([]byte(key)), ExtraTimeout: 2*time.Second - serverTimeout,
		}
		hasRow := func() bool {
			read := Await(s.Cluster, func(done func(*checker.SnapshotRead)) { store.Scan(options, done) })
			return len(read.Rows) == 1 && read.Rows[0].Value == write.Value
		}
		for _, stalled := range replicas {
			stalled.GetProcess().SetExecutorDelay(node.ReadExecutor, cutlinev1.DefaultTimeout)
			hasRow()
			s.require(hasRow(), "the second attempt has failed too, with stalled reads on %s", stalled.Identity.Name)
			stalled.GetProcess().SetExecutorDelay(node.ReadExecutor, 0)
			s.Scheduler.RunFor(2 * cutlinev1.DefaultTimeout)
		}
	})
}

func TestReadErrorsOfRootLeaderDoNotStopCollection(t *testing.T) {
	config := shortRetention
	config.Retention, config.Tuning.SegmentCutCount = 10*time.Second, 4
	runScenario(t, scenarioOptions{Config: config, seedCount: 2, meanDelay: 150 * time.Millisecond}, func(s *scenario) {
		s.Scheduler.RunFor(config.Retention)
		leader, followers := s.getRoles(directory.RootGroupID)
		leader.Machine.GetDisk().InjectFault(environment.Fault{Operations: environment.OperationRead, PathSubstring: formatGroupPath(directory.RootGroupID)})
		write := s.requireAcknowledged(s.putKey(formatKey(s.cell, "key"), s.Nodes...))
		s.WaitUntil(2*config.Retention, "the floor has passed a write after the fault", func() bool {
			return followers[0].GetRunning().Replicas.GetRetention().GetFloor(s.cell.Range) >= write.Revision
		})
		leader.Machine.GetDisk().ClearFaults()
	})
}

func TestStalledReadsOfRootLeaderDoNotStopCollection(t *testing.T) {
	config := shortRetention
	config.Retention, config.Tuning.SegmentCutCount = 10*time.Second, 4
	runScenario(t, scenarioOptions{Config: config, seedCount: 2, meanDelay: 150 * time.Millisecond}, func(s *scenario) {
		s.Scheduler.RunFor(config.Retention)
		leader, followers := s.getRoles(directory.RootGroupID)
		leader.GetProcess().SetExecutorStalled(node.ReadExecutor, true)
		leader.GetProcess().SetExecutorStalled(node.FloorExecutor, true)
		write := s.requireAcknowledged(s.putKey(formatKey(s.cell, "key"), s.Nodes...))
		s.WaitUntil(2*config.Retention, "the floor has passed a write after the fault", func() bool {
			return followers[0].GetRunning().Replicas.GetRetention().GetFloor(s.cell.Range) >= write.Revision
		})
		leader.GetProcess().SetExecutorStalled(node.ReadExecutor, false)
		leader.GetProcess().SetExecutorStalled(node.FloorExecutor, false)
	})
}

func TestFloorsDoNotWaitForReadsOfClients(t *testing.T) {
	config := shortRetention
	config.Retention, config.Tuning.SegmentCutCount = 10*time.Second, 4
	runScenario(t, scenarioOptions{Config: config, seedCount: 2, meanDelay: 150 * time.Millisecond}, func(s *scenario) {
		s.Scheduler.RunFor(config.Retention)
		leader, followers := s.getRoles(directory.RootGroupID)
		leader.GetProcess().SetExecutorStalled(node.ReadExecutor, true)
		write := s.requireAcknowledged(s.putKey(formatKey(s.cell, "key"), s.Nodes...))
		s.WaitUntil(2*config.Retention, "the floor has passed a write after the fault", func() bool {
			return followers[0].GetRunning().Replicas.GetRetention().GetFloor(s.cell.Range) >= write.Revision
		})
		if current, _ := s.getRoles(directory.RootGroupID); current != leader {
			s.Failf("the root leader changed, although only the reads of clients were stalled")
		}
		leader.GetProcess().SetExecutorStalled(node.ReadExecutor, false)
	})
}
