package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/cell/replica"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/node"
	"github.com/muralto/cutline/internal/tools/checker"
	"github.com/muralto/cutline/internal/tools/simulation/environment"
)

func (s *scenario) formatNumberedKey(number int) string {
	return formatKey(s.cell, fmt.Sprintf("%06d", number))
}

// putNumberedKeys writes the keys 0 to keyCount-1, and returns the last write.
func (s *scenario) putNumberedKeys(keyCount, valueBytes int) (last *checker.Operation) {
	for number := range keyCount {
		last = s.requireAcknowledged(s.putRandomValue(s.formatNumberedKey(number), valueBytes, s.ListReplicaNodes(s.cell.ID)...))
	}
	return last
}

// requireRowCount scans the keys of formatKey at target on each replica of the initial cell.
func (s *scenario) requireRowCount(target Target, expected int) {
	for _, member := range s.ListReplicaNodes(s.cell.ID) {
		read := s.requireScan(target, getScenarioRange(s.cell), member)
		s.require(len(read.Rows) == expected, "%s has %d rows at %+v, expected %d", member.Identity.Name, len(read.Rows), target, expected)
	}
}

// startPuts sends a put every interval, whatever the answers, until stop is called.
func (s *scenario) startPuts(interval time.Duration, drawKey func() string, done func(*checker.Operation)) (stop func()) {
	isStopped := false
	var sendPut func()
	sendPut = func() {
		if !isStopped {
			s.NewClient("scenario", s.ListReplicaNodes(s.cell.ID)...).Put(drawKey(), done)
			s.Scheduler.Schedule(interval, sendPut)
		}
	}
	sendPut()
	return func() { isStopped = true }
}

func TestSplitHardlyPausesWrites(t *testing.T) {
	runScenario(t, scenarioOptions{Config: Config{Tuning: node.Tuning{FlushBytes: 1 << 20}}, seedCount: 3}, func(s *scenario) {
		const keyCount = 200
		s.putNumberedKeys(keyCount, 16<<10)
		// A split must not wait for a flush.
		for _, member := range s.Nodes {
			member.GetProcess().SetExecutorDelay(node.FlushExecutor, 300*time.Millisecond)
		}
		stop := s.startPuts(500*time.Microsecond, func() string { return fmt.Sprint(s.formatNumberedKey(s.random.IntN(keyCount)), "/", s.random.Uint32()) },
			func(write *checker.Operation) {
				latency := time.Duration(s.requireAcknowledged(write).Return - write.Call)
				s.require(latency <= 20*time.Millisecond, "the put of %q took %v", write.Key, latency)
			})
		for _, number := range []int{100, 150, 50} {
			s.splitAt(s.formatNumberedKey(number), s.Nodes...)
			child := s.FindCell([]byte(s.formatNumberedKey(number))).ID
			s.Scheduler.RunFor(200 * time.Millisecond)
			s.require(s.GetTerm(child) == 1, "child %d is in term %d, so it has had an election", child, s.GetTerm(child))
		}
		stop()
		s.Scheduler.RunFor(100 * time.Millisecond)
		s.require(s.countLogLines("split a cell", "is_prepared=true") == 9, "a replica was not prepared, or has not split")
		s.require(s.countLogLines("installed a copied checkpoint") == 0, "a replica has copied a checkpoint")
	})
}

// Each round crashes all replicas a few more file operations after a split, until the child is saved by then.
func TestCrashAtEachStepOfSplit(t *testing.T) {
	for name, kind := range map[string]environment.CrashKind{"kill": environment.CrashKill, "power_loss": environment.CrashPowerLoss} {
		t.Run(name, func(t *testing.T) {
			// Without other load, nearly all file operations belong to the split.
			runScenario(t, scenarioOptions{Config: Config{Tuning: node.Tuning{ReportInterval: time.Second}}}, func(s *scenario) {
				const keyCount = 60
				s.StopLoad()
				last := s.putNumberedKeys(keyCount, 100)
				s.requireSuccess(s.createPin("before", Target{AsOf: last.Revision}, s.Nodes...))
				for operationCount := 1; operationCount < keyCount; operationCount++ {
					key := s.formatNumberedKey(operationCount)
					write := s.requireAcknowledged(s.putKey(s.formatNumberedKey(keyCount), s.Nodes...))
					processes := make([]*environment.Process, len(s.Nodes))
					s.ObserveSplits(func(_ *Node, split directory.Split) {
						for index, member := range s.Nodes {
							if split.Child != 0 {
								processes[index] = member.GetProcess()
								member.Machine.GetDisk().ArmCrash(operationCount, kind)
							}
						}
					})
					s.splitAt(key, s.Nodes...)
					s.WaitUntil(RecoveryTimeout, "all replicas have crashed", func() bool { return !slices.ContainsFunc(processes, (*environment.Process).IsAlive) })
					s.waitForHealth()
					s.requireValue(write, s.Nodes...)
				}
				s.requireRowCount(Target{AsOf: last.Revision}, keyCount)
			})
		})
	}
}

// The child elects leaders and takes writes while no replica can save it, so each restart replays the split.
func TestReplayedSplitKeepsRaftStateOfChild(t *testing.T) {
	runScenario(t, scenarioOptions{seedCount: 2}, func(s *scenario) {
		key := s.formatNumberedKey(5)
		s.putNumberedKeys(10, 100)
		for _, member := range s.Nodes {
			member.InjectDiskFault(environment.Fault{Operations: environment.OperationMetadata, PathSubstring: "/groups/"})
		}
		s.splitAt(key, s.Nodes...)
		child := s.FindCell([]byte(key)).ID
		for round := 1; round <= 3; round++ {
			write, term := s.waitForPut(failoverTimeout, key, s.Nodes...), s.GetTerm(child)
			s.require(len(listFiles(s.Nodes[0], formatGroupPath(child))) == 0, "the child is saved")
			for _, member := range s.Nodes {
				member.ClearDiskFaults()
			}
			restartNodes(s.Nodes...)
			for _, member := range s.Nodes {
				member.InjectDiskFault(environment.Fault{Operations: environment.OperationMetadata, PathSubstring: formatGroupPath(child)})
			}
			s.waitForHealth()
			s.requireValue(write, s.Nodes...)
			s.require(s.GetTerm(child) > term && s.countLogLines("split a cell") == 3*(round+1), "the child has not passed term %d, or a replica has not replayed the split", term)
		}
	})
}

// fillLog makes the leader of the owner of key truncate its log.
func (s *scenario) fillLog(key string, gateways ...*Node) {
	for range 20 {
		s.requireAcknowledged(s.putRandomValue(key, 4<<10, gateways...))
		s.Scheduler.RunFor(100 * time.Millisecond)
	}
}

func TestFollowerSkipsManySplits(t *testing.T) {
	runScenario(t, scenarioOptions{Config: Config{Tuning: node.Tuning{RetainedLogBytes: 4 << 10}}, seedCount: 2}, func(s *scenario) {
		const keyCount = 16
		last := s.putNumberedKeys(keyCount, 1000)
		s.requireSuccess(s.createPin("before", Target{AsOf: last.Revision}, s.Nodes...))
		leader, followers := s.getRoles(s.cell.ID)
		lagging, others := followers[0], []*Node{leader, followers[1]}
		lagging.Kill()
		for _, number := range s.random.Perm(keyCount) {
			s.splitAt(s.formatNumberedKey(number), others...)
		}
		s.fillLog(formatKey(s.cell, ""), others...)
		term := s.GetTerm(s.cell.ID)
		lagging.Start()
		s.waitForHealth()
		s.require(s.countLogLines("split a cell", fmt.Sprintf("node=%s cell=%d ", lagging.Identity.Name, s.cell.ID)) == 0, "the follower has applied a split of the first cell")
		for _, cell := range s.ListCells() {
			count := s.countInstalledCheckpoints(lagging, cell.ID)
			// The leader may truncate its short log during the first copy.
			s.require(count <= 2, "the follower has copied cell %d %d times", cell.ID, count)
			s.require(s.GetTerm(cell.ID) <= term, "the copies have caused an election in cell %d", cell.ID)
		}
		s.requireRowCount(Target{AsOf: last.Revision}, keyCount)
	})
}

// Two replicas cannot save the child: one has applied the split, and one needs a copy from after it.
// The third loses its disk.
func TestKeysOfUnsavedChildSurviveDiskLoss(t *testing.T) {
	runScenario(t, scenarioOptions{Config: Config{Tuning: node.Tuning{RetainedLogBytes: 4 << 10}}, seedCount: 2}, func(s *scenario) {
		last := s.putNumberedKeys(10, 100)
		leader, followers := s.getRoles(s.cell.ID)
		followers[0].Kill()
		s.ObserveSplits(func(_ *Node, split directory.Split) {
			for _, follower := range followers {
				follower.InjectDiskFault(environment.Fault{Operations: environment.OperationMetadata, PathSubstring: formatGroupPath(split.Child)})
			}
		})
		s.splitAt(s.formatNumberedKey(5), leader)
		s.fillLog(formatKey(s.cell, ""), leader)
		// The other follower could supply a copy from before the split.
		s.blockLinks(followers[:1], followers[1:])
		restartNodes(followers...)
		s.Scheduler.RunFor(3 * time.Second)
		splitIndex := s.invariants.groups[s.cell.ID].splitIndexes[0]
		s.require(leader.GetGroup(s.cell.ID).GetCheckpointIndex() > splitIndex, "the leader has no checkpoint after the split at index %d", splitIndex)
		for _, follower := range followers {
			index := follower.GetGroup(s.cell.ID).GetCheckpointIndex()
			s.require(index < splitIndex, "%s has a checkpoint at index %d, after the split at index %d", follower.Identity.Name, index, splitIndex)
		}
		leader.Kill()
		leader.Machine.GetDisk().Wipe()
		restartNodes(followers...)
		s.Heal()
		s.waitForHealth()
		s.requireValue(last, s.Nodes...)
	})
}

// The disk is a copy from before the split, so it has lost the votes and entries of the child.
func TestRestoredDiskLacksChild(t *testing.T) {
	runScenario(t, scenarioOptions{seedCount: 3}, func(s *scenario) {
		key := s.formatNumberedKey(0)
		leader, followers := s.getRoles(s.cell.ID)
		restored, lagging := followers[0], followers[1]
		s.partitionNodes(lagging)
		image := restored.Machine.GetDisk().TakeSnapshot()
		s.splitAt(key, leader)
		write := s.requireAcknowledged(s.putKey(key, leader))
		restored.MayLoseData = true
		restored.Kill()
		restored.Machine.GetDisk().RestoreFiles(image)
		// No witness remembers more than the copy holds.
		leader.PowerLoss()
		s.Network.Heal()
		restored.Start()
		s.Scheduler.RunFor(2 * time.Second)
		read := s.getKey(key, followers...)
		s.require(read.Outcome == checker.OutcomeRefused, "a get without the only complete replica ended as %s", read.Outcome)
		leader.Start()
		s.waitForHealth()
		s.requireValue(write, followers...)
	})
}

func TestSplitsAndRoutesWithoutRoot(t *testing.T) {
	runScenario(t, scenarioOptions{Config: Config{RegionCount: 3, NodesPerRegion: 4}, seedCount: 2}, func(s *scenario) {
		last := s.putNumberedKeys(10, 100)
		region, members := s.ListRegionNodes(2), s.ListReplicaNodes(s.cell.ID)
		outsider, key := excludeNodes(region, members...)[0], s.formatNumberedKey(7)
		before := s.waitForContainingCut(last, outsider)
		s.requireSuccess(s.createPin("before", Target{Cut: before.Number}, outsider))
		s.partitionNodes(region...)
		s.splitAt(s.formatNumberedKey(3), members...)
		s.splitAt(key, members...)
		child := s.FindCell([]byte(key)).ID
		findRoute := func() directory.GroupID {
			routes := outsider.GetRunning().Gateway.GetRoutedDirectory()
			return routes.Cells[routes.FindCellIndex([]byte(key))].ID
		}
		s.require(outsider.GetRunning().GetDirectory().FindCellByID(child) == nil, "the root has recorded the split")
		// Failed attempts make the node without a replica look for the owner.
		members[0].Kill()
		members[1].Kill()
		s.getKey(key, outsider)
		members[1].Start()
		write := s.waitForPut(failoverTimeout, key, outsider)
		s.require(findRoute() == child, "the route of %q leads to cell %d, expected %d", key, findRoute(), child)
		s.Scheduler.RunFor(time.Second)
		restartNodes(region...)
		s.WaitUntil(failoverTimeout, "the node has started", func() bool { return outsider.GetRunning() != nil })
		s.require(findRoute() == child, "the route of %q has not survived the restart", key)
		s.waitForPut(failoverTimeout, s.formatNumberedKey(5), outsider)
		s.requireValue(write, outsider)
		s.requireRowCount(Target{AsOf: write.Revision}, 10)

		s.Heal()
		after := s.waitForContainingCut(write, s.Nodes...)
		s.require(len(after.Ranges) == len(before.Ranges)+2, "the cut has %d ranges, and had %d before two splits", len(after.Ranges), len(before.Ranges))
		s.requireRowCount(Target{Cut: before.Number, Pin: "before"}, 10)
	})
}

func TestScanAndListSpanSplits(t *testing.T) {
	runScenario(t, scenarioOptions{seedCount: 2}, func(s *scenario) {
		const keyCount = 40
		last, keys := s.putNumberedKeys(keyCount, 200), getScenarioRange(s.cell)
		var read *checker.SnapshotRead
		s.NewClient("scenario", s.Nodes...).Scan(ScanOptions{Target: Target{AsOf: last.Revision}, Keys: keys, PageDelay: 100 * time.Millisecond}, func(finished *checker.SnapshotRead) {
			read = finished
		})
		for _, number := range []int{30, 10, 20, 39} {
			s.splitAt(s.formatNumberedKey(number), s.Nodes...)
			s.requireAcknowledged(s.putKey(s.formatNumberedKey(number), s.Nodes...))
		}
		s.require(read == nil, "the scan has ended before the splits")
		s.WaitUntil(failoverTimeout, "the scan has ended", func() bool { return read != nil })
		s.require(len(read.Rows) == keyCount, "the scan ended as %s with %d rows: %s", read.Outcome, len(read.Rows), read.Error)
		rowCount := 0
		for start := keys.Start; string(start) != string(keys.End); {
			page := s.requireAcknowledged(s.executeOperation(&cutlinev1.Operation{Type: cutlinev1.OperationType_OPERATION_TYPE_LIST, Key: start, End: keys.End}, s.Nodes...))
			rowCount, start = rowCount+len(page.Rows), []byte(page.End)
		}
		s.require(rowCount == keyCount, "the list has %d rows, expected %d", rowCount, keyCount)
	})
}

func TestSequentialKeysSplitBySize(t *testing.T) {
	const maxCellBytes = 256 << 10
	tuning := node.Tuning{FlushBytes: 64 << 10, Splits: replica.SplitPolicy{MaxCellBytes: maxCellBytes, Window: 100 * time.Millisecond}}
	runScenario(t, scenarioOptions{Config: Config{Tuning: tuning}}, func(s *scenario) {
		const keyCount, valueBytes = 200, 10_000
		for number := range keyCount {
			s.requireAcknowledged(s.putRandomValue(s.formatNumberedKey(number), valueBytes, s.Nodes...))
			s.Scheduler.RunFor(10 * time.Millisecond)
		}
		s.Scheduler.RunFor(time.Second)
		for _, load := range s.Nodes[0].GetRunning().Replicas.ListLoads() {
			s.require(load.TableBytes <= maxCellBytes, "cell %d has %d bytes", load.Cell, load.TableBytes)
		}
		cellCount, minCount := len(s.ListCells()), keyCount*valueBytes/maxCellBytes
		s.require(cellCount > minCount && cellCount <= 3*minCount, "%d cells hold the data of %d full ones", cellCount, minCount)
	})
}

func TestSplitsByLoad(t *testing.T) {
	const window, tenantCount = 500 * time.Millisecond, 64
	for _, test := range []struct {
		name               string
		duration           time.Duration
		isGrouped          bool
		drawKey            func(s *scenario) (tenant, number int)
		minCount, maxCount int
	}{
		// Splits end once no cell has an eighth of the load.
		{"uniform", 22 * window, true, func(s *scenario) (int, int) { return s.random.IntN(tenantCount), s.random.IntN(1000) }, 8, 20},
		{"one_tenant", 7 * window, false, func(s *scenario) (int, int) { return 0, s.random.IntN(1000) }, 2, 2},
		{"one_key_group", 10 * window, true, func(s *scenario) (int, int) { return 0, s.random.IntN(1000) }, 1, 1},
		{"burst", 3 * window, false, func(s *scenario) (int, int) { return s.random.IntN(tenantCount), 0 }, 1, 1},
		{"hot_key", 10 * window, false, func(*scenario) (int, int) { return 0, 0 }, 1, 1},
		{"sequential", 10 * window, false, func(s *scenario) (int, int) { return 0, int(s.Scheduler.GetTime().Microseconds()) }, 1, 1},
	} {
		t.Run(test.name, func(t *testing.T) {
			tuning := node.Tuning{FlushBytes: 1 << 20, Splits: replica.SplitPolicy{MinWriteRate: 1000, Window: window}}
			// The History omits the 16,000 writes/s, so the run is not finished.
			runSeeds(t, scenarioOptions{Config: Config{Tuning: tuning}}, func(s *scenario) {
				const prefix = "load/"
				groups := keyspace.KeyGroups{Rules: []keyspace.GroupRule{{Prefix: []byte(prefix), Depth: 2}}}
				if test.isGrouped {
					_, err := awaitRequest(s, s.Nodes[0], func(running *node.Node, respond func(*cutlinev1.Rule, error)) {
						running.SetRule(&cutlinev1.SetRuleRequest{Prefix: []byte(prefix), GroupDepth: new(uint32(2))}, attemptTimeout, respond)
					})
					s.requireSuccess(err)
				}
				for end := s.Scheduler.GetTime() + test.duration; s.Scheduler.GetTime() < end; s.Scheduler.RunFor(10 * time.Millisecond) {
					var written []*cutlinev1.Operation
					for range 160 {
						tenant, number := test.drawKey(s)
						key := fmt.Appendf(nil, "%s%02d/%09d", prefix, tenant, number)
						written = append(written, &cutlinev1.Operation{Type: cutlinev1.OperationType_OPERATION_TYPE_PUT, Key: key})
					}
					s.Nodes[0].GetRunning().Gateway.Execute(written, func(result *cutlinev1.Result) { s.require(result.Error == nil, "a put failed: %v", result.Error) })
				}
				s.Scheduler.RunFor(6 * window)
				cells := s.ListCells()
				s.require(len(cells) >= test.minCount && len(cells) <= test.maxCount, "there are %d cells, expected %d to %d", len(cells), test.minCount, test.maxCount)
				for _, cell := range cells {
					s.require(!test.isGrouped || !groups.IsInsideGroup(cell.Range.Start), "cell %d starts at %q, inside a key group", cell.ID, cell.Range.Start)
				}
			})
		})
	}
}

func TestSpanningCellSplitsUnderOverlappingPutsOfFewKeys(t *testing.T) {
	runForReplicaCounts(t, newSpanningOptions(), func(s *scenario, replicaCount int) {
		s.spanFirstCell(replicaCount)
		s.StopLoad()
		leader, followers := s.getRoles(s.cell.ID)
		target := faultTarget{key: formatKey(s.cell, "correlated"), leader: leader, followers: followers, cell: s.cell.ID}
		newInjector(s.Cluster).splitUnderBusyWatches(target, true)
		s.Finish(0)
	})
}
