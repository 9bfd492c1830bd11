package simulation

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/cell"
	"github.com/muralto/cutline/internal/cell/replica"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/model/lease"
	"github.com/muralto/cutline/internal/node"
	"github.com/muralto/cutline/internal/tools/checker"
)

// TestMergesUnderRandomFaults splits and merges far more often than TestRandomFaults. With four nodes, the two cells of
// a merge are often on different ones.
func TestMergesUnderRandomFaults(t *testing.T) {
	options := scenarioOptions{Config: Config{NodesPerRegion: 4, CellsPerRegion: 2}, seedCount: 8}
	options.Tuning = node.Tuning{RetainedLogBytes: 4 << 10, Balancer: randomBalancerSettings}
	runSeeds(t, options, func(s *scenario) {
		s.StartFeedLoad()
		s.StartTxnLoad()
		s.StartRowsLoad()
		s.StartLeaseLoad()
		s.StartNamespaceLoad()
		s.StartRetentionLoad()
		s.StartTransferLoad()
		i, operator := newInjector(s.Cluster), s.NewClient("operator", s.Nodes...)
		stopMerges := i.startMerges()
		for round := 0; round < 20 || i.counts["merge"] < 4; round++ {
			s.require(round < 200, "%d merges have committed in %d rounds", i.counts["merge"], round)
			if len(s.ListCells()) < 8 {
				operator.SplitCell(s.chooseWrittenKey(), func(error) {})
			}
			if round%4 == 3 {
				i.injectFault()
			}
			s.Scheduler.RunFor(chooseDuration(s.random, 0, 3*time.Second))
		}
		stopMerges()
		s.Scheduler.RunFor(maxFaultDuration)
		s.Finish(0)
		s.requireNoLeaks()
		t.Logf("seed %d: %d merges, %d aborted", s.config.Seed, i.counts["merge"], i.counts["aborted_merge"])
	})
}

// chooseWrittenKey returns the key of a recent operation, or a key before the records of leases or namespaces.
func (s *scenario) chooseWrittenKey() []byte {
	operations := s.History.Operations
	key := []byte(chooseElement(s.random, operations[max(0, len(operations)-200):]).Key)
	if len(key) == 0 || s.random.IntN(4) == 0 {
		return chooseElement(s.random, [][]byte{lease.Keys.Start, []byte(keyspace.NamespaceRoot)})
	}
	return key
}

// runUntilMergeStep requests the merge at key, and returns as the first replica applies step.
func (s *scenario) runUntilMergeStep(key string, step cell.MergeStep) {
	isReached, client := false, s.NewClient("merger", s.Nodes...)
	s.ObserveMerges(func(_ *Node, entry cell.MergeEntry, _ bool) { isReached = isReached || entry.Step == step })
	var sendRequest func(error)
	sendRequest = func(error) {
		if !isReached {
			client.MergeCell([]byte(key), sendRequest)
		}
	}
	sendRequest(nil)
	s.stepUntil(RecoveryTimeout, fmt.Sprint("a replica applies merge step ", step), func() bool { return isReached })
}

// splitWithWrites splits s.cell, and returns the boundary and a write on each side of it.
func (s *scenario) splitWithWrites() (boundary string, writes []*checker.Operation) {
	boundary = formatKey(s.cell, "m")
	s.splitAt(boundary, s.Nodes...)
	for _, name := range []string{"a", "x"} {
		writes = append(writes, s.waitForPut(failoverTimeout, formatKey(s.cell, name), s.Nodes...))
	}
	s.waitForHealth()
	return boundary, writes
}

func (s *scenario) waitForValues(writes []*checker.Operation, gateways ...*Node) {
	for _, write := range writes {
		s.waitForPut(RecoveryTimeout, string(write.Key)+"-probe", gateways...)
		s.requireValue(write, gateways...)
	}
}

func TestMergeKeepsEarlierCutsAndDeletes(t *testing.T) {
	options := scenarioOptions{Config: Config{Retention: time.Minute}, seedCount: 2}
	options.Tuning.RetainedLogBytes = 1
	runScenario(t, options, func(s *scenario) {
		deleted := formatKey(s.cell, "z")
		firstWrite := s.waitForPut(failoverTimeout, deleted, s.Nodes...)
		cuts := []*checker.CutObservation{s.waitForContainingCut(firstWrite, s.Nodes...)}
		boundary, writes := s.splitWithWrites()
		cuts = append(cuts, s.getLatestCut(s.Nodes...))
		cuts = append(cuts, s.waitForContainingCut(s.requireAcknowledged(s.deleteKey(deleted, s.Nodes...)), s.Nodes...))
		// One replica misses the commit, and copies a checkpoint from after it.
		_, followers := s.getRoles(s.cell.ID)
		s.runUntilMergeStep(boundary, cell.CommitStep)
		followers[0].PowerLoss()
		s.Scheduler.RunFor(15 * time.Second)
		followers[0].Start()
		for range 2 {
			s.waitForHealth()
			s.waitForValues(writes, s.Nodes...)
			for _, member := range s.Nodes {
				s.requireAbsent(deleted, member)
				for _, earlier := range append(cuts, s.getLatestCut(member)) {
					s.requireScan(Target{Cut: earlier.Number}, getScenarioRange(s.cell), member)
				}
			}
			restartNodes(s.Nodes...)
		}
		s.require(s.countInstalledCheckpoints(followers[0], s.cell.ID) > 0, "the lagging replica has copied no checkpoint")
	})
}

func TestMergeSurvivesPowerLossAtEachStep(t *testing.T) {
	runScenario(t, scenarioOptions{seedCount: 2, meanDelay: 200 * time.Millisecond}, func(s *scenario) {
		for step := cell.FreezeStep; step <= cell.CommitStep; step++ {
			boundary, writes := s.splitWithWrites()
			s.runUntilMergeStep(boundary, step)
			restartNodes(s.Nodes...)
			s.waitForValues(writes, s.Nodes...)
			s.mergeAt(boundary, s.Nodes...)
		}
	})
}

func TestMergeWithMirrorsInSixRegions(t *testing.T) {
	runScenario(t, scenarioOptions{Config: Config{RegionCount: 6}, meanDelay: 500 * time.Millisecond}, func(s *scenario) {
		s.MirrorPrefix("r05", "r00", "r01", "r02", "r03", "r04")
		boundary, writes := s.splitWithWrites()
		s.runUntilMergeStep(boundary, cell.FreezeStep)
		frozenAt := s.Scheduler.GetTime()
		s.stepUntil(failoverTimeout, "the merge has committed", func() bool {
			return s.FindCell([]byte(boundary)).ID == s.cell.ID
		})
		t.Logf("the cell was frozen for %v", s.Scheduler.GetTime()-frozenAt)
		s.require(s.countLogLines("aborted a merge") == 0, "a merge was aborted without a fault")
		s.waitForValues(writes, s.Nodes...)
	})
}

func TestBegunMergeEndsWithoutRoot(t *testing.T) {
	options := scenarioOptions{Config: Config{RegionCount: 3, NodesPerRegion: 4}, meanDelay: 300 * time.Millisecond}
	runScenario(t, options, func(s *scenario) {
		boundary, writes := s.splitWithWrites()
		s.runUntilMergeStep(boundary, cell.FreezeStep)
		region := s.ListRegionNodes(2)
		s.partitionNodes(region...)
		for range 2 {
			for _, gateway := range region {
				s.waitForValues(writes, gateway)
			}
			restartNodes(region...)
		}
		s.require(s.FindCell([]byte(boundary)).ID == s.cell.ID, "the merge has not committed")
		s.splitAt(boundary, region...)
		for _, gateway := range region {
			s.waitForValues(writes, gateway)
		}
	})
}

// The only survivor is a mirror that has missed the commit. The root has recorded the merge in every second seed.
func TestRecoveryDuringMerge(t *testing.T) {
	options := recoveryOptions
	options.CellsPerRegion, options.meanDelay = 1, 300*time.Millisecond
	runScenario(t, options, func(s *scenario) {
		s.MirrorPrefix("r02", "r01")
		boundary, writes := s.splitWithWrites()
		lostNodes, mirror, isRecorded := s.ListRegionNodes(2), s.findMirror(s.cell.ID), s.config.Seed%2 == 0
		s.runUntilMergeStep(boundary, cell.CommitStep)
		if s.blockLinks(lostNodes, []*Node{mirror}); !isRecorded {
			s.partitionNodes(lostNodes...)
		}
		lostWrite := s.waitForPut(failoverTimeout, formatKey(s.cell, "y"), lostNodes...)
		s.Scheduler.RunFor(3 * time.Second)
		cutPower(lostNodes)
		s.Network.Heal()
		// The prefix names only keys of the right cell.
		response := s.RecoverGroups(newPrefixRecovery(string(writes[1].Key)), mirror)
		s.require(findRecovery(response, s.cell.ID) != nil && isRecorded == (len(response.Groups) == 1),
			"the plan is %v", response)
		s.waitForValues(writes, mirror)
		s.requireLostInterval(mirror, Target{AsOf: lostWrite.Revision}, keyspace.NewKeyRange([]byte(lostWrite.Key)))
	})
}

func (s *scenario) moveReplicasOffNodes(id directory.GroupID, nodes []*Node) {
	for _, moved := range nodes {
		s.require(s.RequestMove(id, moved, s.findSubstitute(moved)), "cell %d cannot move", id)
		s.WaitUntil(RecoveryTimeout, "the cell has moved", func() bool { return !s.GetMembership(id).HasNode(moved.GetID()) })
		s.waitForHealth()
	}
}

// The coordinator survives, but cannot tell whether the left cell has committed the merge.
func TestKnownBugFrozenCellWaitsForLeftCellOnceCommitIsRequested(t *testing.T) {
	runScenario(t, scenarioOptions{Config: Config{NodesPerRegion: 6}, meanDelay: 200 * time.Millisecond}, func(s *scenario) {
		boundary, writes := s.splitWithWrites()
		right, lostNodes := s.FindCell([]byte(boundary)).ID, s.ListReplicaNodes(s.cell.ID)
		s.moveReplicasOffNodes(right, lostNodes)
		s.runUntilMergeStep(boundary, cell.CommitStep)
		startNodes := cutPower(lostNodes)
		s.requireNoPut(2*failoverTimeout, fmt.Sprint("cell ", right), formatKey(s.cell, "y"), s.ListReplicaNodes(right)...)
		s.require(s.FindLeader(right) != nil && s.invariants.groups[right].cell.IsFrozen(), "cell %d has no leader, or is not frozen", right)
		startNodes()
		s.waitForValues(writes, s.Nodes...)
	})
}

// The left cell loses its majority before the commit is requested, and the right one keeps its leader and its majority.
func TestFrozenCellResumesWithoutMajorityOfLeftCell(t *testing.T) {
	options := scenarioOptions{Config: Config{NodesPerRegion: 6}, meanDelay: 200 * time.Millisecond, seedCount: 4}
	runScenario(t, options, func(s *scenario) {
		boundary, writes := s.splitWithWrites()
		right, lostNodes := s.FindCell([]byte(boundary)).ID, s.ListReplicaNodes(s.cell.ID)[:2]
		s.moveReplicasOffNodes(right, lostNodes)
		step := []cell.MergeStep{cell.FreezeStep, cell.StageStep}[s.config.Seed%2]
		s.runUntilMergeStep(boundary, step)
		startNodes := cutPower(lostNodes)
		writes[1] = s.waitForPut(2*failoverTimeout, string(writes[1].Key), s.ListReplicaNodes(right)...)
		startNodes()
		s.waitForValues(writes, s.Nodes...)
		s.mergeAt(boundary, s.Nodes...)
		s.waitForValues(writes, s.Nodes...)
	})
}

func TestFrozenCellWaitsForLeftCellAndIsRecoveredWithIt(t *testing.T) {
	options := recoveryOptions
	options.CellsPerRegion, options.NodesPerRegion, options.meanDelay, options.seedCount = 1, 4, 400*time.Millisecond, 1
	runScenario(t, options, func(s *scenario) {
		boundary, writes := s.splitWithWrites()
		right, members := s.FindCell([]byte(boundary)).ID, s.ListReplicaNodes(s.cell.ID)
		moved := members[slices.IndexFunc(members, func(member *Node) bool { return s.findSubstitute(member) != nil })]
		s.require(s.RequestMove(right, moved, s.findSubstitute(moved)), "cell %d cannot move", right)
		s.WaitUntil(RecoveryTimeout, "the right cell has moved", func() bool {
			return !s.GetMembership(right).HasNode(moved.GetID())
		})
		s.waitForHealth()
		// The left cell loses its majority and the right cell keeps one. Their common survivor never learns of the commit.
		leader := s.FindLeader(s.cell.ID)
		survivor := excludeNodes(members, moved, leader)[0]
		s.runUntilMergeStep(boundary, cell.CommitStep)
		lostNodes := excludeNodes(members, survivor)
		s.partitionNodes(lostNodes...)
		lostWrite := s.waitForPut(failoverTimeout, formatKey(s.cell, "y"), lostNodes...)
		cutPower(lostNodes)
		s.Network.Heal()
		s.Scheduler.RunFor(8 * time.Second)
		read := s.getKey(string(lostWrite.Key), survivor)
		s.require(read.Outcome == checker.OutcomeRefused, "a get from the frozen cell ended as %s", read.Outcome)
		response := s.RecoverGroups(newPrefixRecovery(string(writes[0].Key)), survivor)
		s.require(findRecovery(response, right) != nil, "the plan omits the frozen cell: %v", response)
		s.waitForValues(writes, survivor)
		s.requireLostInterval(survivor, Target{AsOf: lostWrite.Revision}, keyspace.NewKeyRange([]byte(lostWrite.Key)))
	})
}

func TestOnlyAutomaticBoundariesMergeAutomatically(t *testing.T) {
	splits := replica.SplitPolicy{MaxCellBytes: 4 << 20, MergeDelay: 3 * time.Second}
	config := Config{CellsPerRegion: 2, Retention: 5 * time.Second, Tuning: node.Tuning{Splits: splits}}
	runScenario(t, scenarioOptions{Config: config, meanDelay: 400 * time.Millisecond}, func(s *scenario) {
		const keyCount = 48
		s.splitAt(formatKey(s.cell, "requested"), s.Nodes...)
		expectedCount := len(s.ListCells()) + 1
		for index := range keyCount {
			s.requireAcknowledged(s.putRandomValue(formatKey(s.cell, 100+index), 256<<10, s.Nodes...))
			s.Scheduler.RunFor(100 * time.Millisecond)
		}
		s.WaitUntil(RecoveryTimeout, "the cell has split three times", func() bool {
			return len(s.ListCells()) >= expectedCount+2
		})
		kept := s.FindCell([]byte(formatKey(s.cell, 100+keyCount/2)))
		s.splitAt(string(kept.Range.Start), s.Nodes...)
		s.Scheduler.RunFor(3 * splits.MergeDelay)
		s.require(s.countLogLines("starting a merge") == 0, "a large cell has started a merge")
		pinner := s.NewClient("pinner", s.Nodes...)
		pin := Await(s.Cluster, func(done func(*checker.Pin)) {
			pinner.CreatePin("values", Target{AsOf: s.GetTrueTime()}, func(record *checker.Pin, _ error) { done(record) })
		})
		s.require(pin != nil, "the creation of the pin has failed")
		for index := range keyCount {
			s.requireAcknowledged(s.deleteKey(formatKey(s.cell, 100+index), s.Nodes...))
		}
		// A pin from before the deletions retains all values, which exceed the limit of an automatic merge.
		s.Scheduler.RunFor(3 * config.Retention)
		s.require(s.countLogLines("starting a merge") == 0, "a cell with pinned values has started a merge")
		s.requireSuccess(Await(s.Cluster, func(done func(error)) { pinner.DeletePin(pin, done) }))
		s.deletePins()
		s.WaitUntil(2*time.Minute-3*config.Retention, "the empty cells have merged", func() bool { return len(s.ListCells()) <= expectedCount })
		s.Scheduler.RunFor(30 * time.Second)
		s.require(len(s.ListCells()) == expectedCount && s.FindCell(kept.Range.Start).ID == kept.ID,
			"a requested boundary is gone: %v", s.ListCells())
	})
}

// The watch has a cursor for each former cell. Its consumer is slow, so the cursors pause and catch up separately.
func TestWatchFromBeforeMergeDividesNoTransaction(t *testing.T) {
	runSeeds(t, scenarioOptions{meanDelay: 400 * time.Millisecond}, func(s *scenario) {
		const txnCount = 300
		prefix := formatKey(s.cell, "group/")
		s.splitAt(prefix+"m", s.Nodes...)
		s.waitForHealth()
		start := checker.ByteString(prefix)
		watch := &checker.Feed{Kind: checker.FeedWatch, Start: start, End: start + "~"}
		reader := s.NewClient("watcher", s.Nodes[0]).StartFeed(watch, func() {})
		s.Scheduler.RunFor(2 * time.Second)
		s.mergeAt(prefix+"m", s.Nodes...)
		s.requireSuccess(Await(s.Cluster, func(done func(error)) {
			s.NewClient("operator", s.Nodes...).SetGroupDepth(prefix, uint32(strings.Count(prefix, "/")), done)
		}))
		reader.ResponseDelay = 20 * time.Millisecond
		store := s.newLeaseStore(s.Nodes...)
		for range txnCount {
			request := (&cutlinev1.PutRequest{Key: []byte(prefix + "a")}).BuildTxn()
			large := &cutlinev1.PutRequest{Key: []byte(prefix + "z"), Value: make([]byte, 2000)}
			request.Success = append(request.Success, large.BuildTxn().Success...)
			operation, _ := request.BuildOperation()
			_, err := store.executeUnrecorded(operation)
			s.requireSuccess(err)
		}
		s.WaitUntil(RecoveryTimeout, "the watch has every change", func() bool {
			changeCount := 0
			for _, batch := range watch.Batches {
				s.require(len(batch.Changes)%2 == 0, "a response divides a transaction")
				changeCount += len(batch.Changes)
			}
			return changeCount == 2*txnCount
		})
		s.require(len(reader.Errors) == 0, "the watch was resumed after %v", reader.Errors)
	})
}

func TestMergeAbortsWithoutEveryReplica(t *testing.T) {
	runScenario(t, scenarioOptions{meanDelay: 200 * time.Millisecond}, func(s *scenario) {
		boundary, writes := s.splitWithWrites()
		victim := excludeNodes(s.Nodes, s.FindLeader(s.cell.ID), s.FindLeader(s.FindCell([]byte(boundary)).ID))[0]
		s.runUntilMergeStep(boundary, cell.FreezeStep)
		victim.PowerLoss()
		s.waitForPut(failoverTimeout, string(writes[1].Key), excludeNodes(s.Nodes, victim)...)
		s.require(s.FindCell([]byte(boundary)).ID != s.cell.ID, "the merge has committed without %s", victim.Identity.Name)
	})
}

func TestFrozenCellResumesWhileItsExportStalls(t *testing.T) {
	runScenario(t, scenarioOptions{meanDelay: 200 * time.Millisecond}, func(s *scenario) {
		boundary, writes := s.splitWithWrites()
		s.runUntilMergeStep(boundary, cell.FreezeStep)
		defer stallExecutor(s.FindLeader(s.FindCell([]byte(boundary)).ID), node.ReadExecutor)()
		s.waitForPut(failoverTimeout, string(writes[1].Key), s.Nodes...)
	})
}

func TestAbsorbedCellIsDeletedFromCopiedDirectory(t *testing.T) {
	runScenario(t, scenarioOptions{meanDelay: 200 * time.Millisecond}, func(s *scenario) {
		boundary, _ := s.splitWithWrites()
		_, followers := s.getRoles(s.cell.ID)
		s.runUntilMergeStep(boundary, cell.CommitStep)
		followers[0].Kill()
		disk := followers[0].Machine.GetDisk()
		disk.RestoreFiles(disk.TakeSnapshot())
		s.Scheduler.RunFor(3 * time.Second)
		followers[0].Start()
		s.waitForHealth()
	})
}

// The recovered root lacks two splits and a merge. Only the left cell still knows the split of the absorbed one.
func TestRecoveredRootLearnsLostMerge(t *testing.T) {
	options := recoveryOptions
	options.CellsPerRegion, options.meanDelay = 1, 400*time.Millisecond
	runScenario(t, options, func(s *scenario) {
		survivors := s.ListRegionNodes(0)
		others := excludeNodes(s.Nodes, survivors...)
		s.partitionNodes(survivors...)
		var writes []*checker.Operation
		for _, name := range []string{"m", "t"} {
			s.splitAt(formatKey(s.cell, name), others...)
			writes = append(writes, s.waitForPut(failoverTimeout, formatKey(s.cell, name), others...))
		}
		s.mergeAt(formatKey(s.cell, "m"), others...)
		s.Scheduler.RunFor(2 * time.Second)
		startOthers := cutPower(others)
		s.Network.Heal()
		s.RecoverGroups(newRootRecovery(), survivors...)
		startOthers()
		s.waitForHealth()
		s.waitForValues(writes, survivors...)
	})
}

func TestSpanningCellsMerge(t *testing.T) {
	runForReplicaCounts(t, newSpanningOptions(), func(s *scenario, replicaCount int) {
		s.spanFirstCell(replicaCount)
		boundary, writes := s.splitWithWrites()
		s.mergeAt(boundary, s.Nodes...)
		s.require(s.countLogLines("aborted a merge") == 0, "a merge was aborted without a fault")
		s.waitForValues(writes, s.Nodes...)
	})
}
