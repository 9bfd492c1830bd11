package simulation

import (
	"bytes"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/cell/replica"
	"github.com/muralto/cutline/internal/frontend/gateway"
	"github.com/muralto/cutline/internal/node"
	"github.com/muralto/cutline/internal/tools/checker"
)

// sendWrite makes one recorded attempt of operation. Unlike Client.Execute, it passes the whole result to done.
func (s *scenario) sendWrite(operation *cutlinev1.Operation, target *Node, done func(*cutlinev1.Result)) {
	record := s.History.BeginOperation("scenario", operation, s.GetTimestamp())
	Request(target, RecoveryTimeout, func(running *node.Node, respond func(*cutlinev1.Result, error)) {
		running.Gateway.Execute([]*cutlinev1.Operation{operation}, func(borrowed *cutlinev1.Result) {
			respond(borrowed.CloneVT(), nil)
		})
	}, func(result *cutlinev1.Result, err error) {
		s.requireSuccess(err)
		record.Finish(result, s.GetTimestamp())
		done(result)
	})
}

// sendBurst is sendWrite for operations that arrive at the same instant.
func (s *scenario) sendBurst(operations []*cutlinev1.Operation, target *Node, done func(*cutlinev1.Result)) {
	records := make([]*checker.Operation, len(operations))
	for index, operation := range operations {
		operation.Id, records[index] = uint64(index), s.History.BeginOperation("scenario", operation, s.GetTimestamp())
	}
	target.requests.Post(func() {
		target.GetRunning().Gateway.Execute(operations, func(borrowed *cutlinev1.Result) {
			result := borrowed.CloneVT()
			s.Scheduler.Schedule(0, func() {
				records[result.Id].Finish(result, s.GetTimestamp())
				done(result)
			})
		})
	})
}

// requireGrowthRefused requires that a put and an increment fail with NO_SPACE on every node.
func (s *scenario) requireGrowthRefused() {
	for _, target := range s.Nodes {
		for _, operation := range []*cutlinev1.Operation{
			{Type: cutlinev1.OperationType_OPERATION_TYPE_PUT, Key: []byte(formatKey(s.cell, "refused")), Value: []byte("refused")},
			{Type: cutlinev1.OperationType_OPERATION_TYPE_INCREMENT, Key: []byte(formatKey(s.cell, "counter")), Delta: 1},
		} {
			result := Await(s.Cluster, func(done func(*cutlinev1.Result)) { s.sendWrite(operation, target, done) })
			s.require(result.Error.GetCode() == cutlinev1.ErrorCode_ERROR_CODE_NO_SPACE, "%v through %s returned {%v}; expected NO_SPACE", operation.Type, target.Identity.Name, result)
		}
	}
}

// checkRecoveryByDeletion requires that, above a budget, writes stay readable and
// can be deleted, and that puts then succeed within timeout.
func (s *scenario) checkRecoveryByDeletion(writes []*checker.Operation, timeout time.Duration) {
	s.requireGrowthRefused()
	s.Scheduler.RunFor(2 * s.config.Retention)
	s.requireGrowthRefused()
	s.requireScan(Target{Cut: s.getLatestCut(s.Nodes...).Number}, getScenarioRange(s.cell), s.Nodes[1])
	for _, write := range writes {
		s.requireValue(write, s.Nodes...)
		s.requireAcknowledged(s.deleteKey(string(write.Key), s.Nodes...))
	}
	s.waitForPut(timeout, formatKey(s.cell, "key"), s.Nodes...)
}

// fillCell writes 1 MiB, faster than a node measures its usage.
func (s *scenario) fillCell() (writes []*checker.Operation) {
	for index := range 32 {
		if write := s.putRandomValue(formatKey(s.cell, index), 32<<10, s.Nodes...); write.Outcome == checker.OutcomeOK {
			writes = append(writes, write)
		}
	}
	s.require(len(writes) >= 24, "only %d large puts were acknowledged", len(writes))
	return writes
}

// deletePins deletes the pins of the load, which would keep deleted data.
func (s *scenario) deletePins() {
	for _, pin := range s.workload.pins {
		s.NewClient("scenario", s.Nodes...).DeletePin(pin, func(error) {})
	}
	s.workload.pins = nil
}

func TestMemoryBudget(t *testing.T) {
	config := shortRetention
	config.Budgets.MemoryBytes = 768 << 10
	runScenario(t, scenarioOptions{Config: config, meanDelay: 150 * time.Millisecond}, func(s *scenario) {
		writes := s.fillCell()
		s.Scheduler.RunFor(500 * time.Millisecond)
		s.requireGrowthRefused()
		writes[0] = s.putRandomValue(string(writes[0].Key), 31<<10, s.Nodes...)
		s.requireAcknowledged(writes[0])
		s.checkRecoveryByDeletion(writes, failoverTimeout)
	})
}

func TestDiskBudget(t *testing.T) {
	config := shortRetention
	config.Budgets.DiskReserveBytes = 4 << 20
	config.Tuning.LogSegmentBytes, config.Tuning.LogTargetBytes = 64<<10, 256<<10
	runScenario(t, scenarioOptions{Config: config, meanDelay: 150 * time.Millisecond}, func(s *scenario) {
		writes := s.fillCell()
		s.Scheduler.RunFor(3 * s.config.Retention)
		for _, limited := range s.Nodes {
			// The reserve is free again only once the cell's files take less than half of its live data.
			disk := limited.Machine.GetDisk()
			disk.SetCapacity(disk.GetUsedBytes() - sumFileBytes(limited, formatGroupPath(s.cell.ID)) + 512<<10 + config.Budgets.DiskReserveBytes)
		}
		s.Scheduler.RunFor(500 * time.Millisecond)
		var deletePins func()
		deletePins = func() {
			if s.workload.isRunning {
				s.deletePins()
				s.Scheduler.Schedule(time.Second, deletePins)
			}
		}
		deletePins()
		s.checkRecoveryByDeletion(writes, RecoveryTimeout)
	})
}

func TestFullDisk(t *testing.T) {
	t.Parallel()
	t.Run("follower", func(t *testing.T) {
		runScenario(t, scenarioOptions{meanDelay: 150 * time.Millisecond}, func(s *scenario) {
			leader, followers := s.getRoles(s.cell.ID)
			followers[0].SetDiskCapacity(0)
			writes := s.fillCell()
			s.Scheduler.RunFor(failoverTimeout)
			s.require(s.countLogLines("node="+followers[0].Identity.Name, "no space left") > 0, "no write failed with ENOSPC")
			s.requireAcknowledged(s.putKey(formatKey(s.cell, "key"), leader))
			restartNodes(followers[0])
			s.Scheduler.RunFor(time.Second)
			s.requireValue(writes[0], leader)
		})
	})
	// With the default retention, history expires while the disks are full, so the scan needs a pin.
	for name, retention := range map[string]time.Duration{"all": time.Minute, "all_during_collection": 0} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, scenarioOptions{Config: Config{Retention: retention}, seedCount: 2}, func(s *scenario) {
				write := s.requireAcknowledged(s.putKey(formatKey(s.cell, "key"), s.Nodes...))
				if retention == 0 {
					s.requireSuccess(s.createPin("kept", Target{AsOf: write.Revision}, s.Nodes...))
				}
				for _, limited := range s.Nodes {
					limited.SetDiskCapacity(0)
				}
				for range 2 {
					s.Scheduler.RunFor(failoverTimeout)
					s.requireGrowthRefused()
					s.requireValue(write, s.Nodes...)
					s.requireScan(Target{AsOf: write.Revision}, s.cell.Range, s.Nodes[1])
					restartNodes(s.Nodes...)
				}
				s.require(s.countLogLines("no space left") > 0, "no write failed with ENOSPC")
			})
		})
	}
}

func TestConcurrentSlowScans(t *testing.T) {
	const scanCount, rowCount, valueBytes = 100, 64, 512
	config := Config{Retention: time.Minute, Tuning: node.Tuning{PageBytes: 2 << 10}}
	runScenario(t, scenarioOptions{Config: config}, func(s *scenario) {
		var target Target
		for index := range rowCount {
			target.AsOf = s.requireAcknowledged(s.putRandomValue(formatKey(s.cell, index), valueBytes, s.Nodes...)).Revision
		}
		keys, finishedCount := getScenarioRange(s.cell), 0
		for range scanCount {
			s.NewClient("scanner", s.Nodes...).Scan(ScanOptions{Target: target, Keys: keys, PageDelay: 200 * time.Millisecond}, func(read *checker.SnapshotRead) {
				finishedCount++
				s.require(len(read.Rows) == rowCount, "a scan ended as %s with %d rows: %s", read.Outcome, len(read.Rows), read.Error)
			})
		}
		scan, err := awaitRequest(s, s.Nodes[0], func(running *node.Node, respond func(*gateway.Scan, error)) {
			running.Gateway.OpenScan(&cutlinev1.ScanRequest{Range: &cutlinev1.KeyRange{Start: keys.Start, End: keys.End}, Snapshot: target.getSnapshot()}, false, respond)
		})
		s.requireSuccess(err)
		for nextKey := keys.Start; len(nextKey) > 0; s.Scheduler.RunFor(100 * time.Millisecond) {
			page, err := awaitRequest(s, s.Nodes[0], func(_ *node.Node, respond func(*replica.Page, error)) { scan.ReadNext(respond) })
			s.requireSuccess(err)
			s.require((len(page.Rows)-1)*valueBytes < config.Tuning.PageBytes, "a page has %d rows of %d bytes", len(page.Rows), valueBytes)
			s.require(!bytes.Equal(page.NextKey, nextKey), "the scan does not advance from %q", nextKey)
			nextKey = page.NextKey

			write := s.requireAcknowledged(s.putKey(formatKey(s.cell, "key"), s.Nodes...))
			s.require(time.Duration(write.Return-write.Call) < 20*time.Millisecond, "a put took %v", time.Duration(write.Return-write.Call))
		}
		s.require(finishedCount == 0, "%d scans did not overlap the puts", finishedCount)
		s.WaitUntil(RecoveryTimeout, "the scans have ended", func() bool { return finishedCount == scanCount })
	})
}
