package simulation

import (
	"fmt"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/cell/replica"
	"github.com/muralto/cutline/internal/consensus/multiraft"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/model/record"
	"github.com/muralto/cutline/internal/tools/checker"
)

// recoveryOptions gives s.cell the prefix and the region r02. The root has one voter in each region.
var recoveryOptions = scenarioOptions{
	Config: Config{RegionCount: 3, CellsPerRegion: 2, Retention: 2 * time.Minute, HasRecoveries: true}, seedCount: 2,
}

func (s *scenario) startAllLoads() {
	s.StartFeedLoad()
	s.StartTxnLoad()
	s.StartRowsLoad()
	s.StartLeaseLoad()
	s.StartNamespaceLoad()
	s.StartTransferLoad()
	s.StartBoundedLoad()
}

// replaceDisks restarts nodes at once, with empty disks.
func replaceDisks(nodes ...*Node) {
	startNodes := cutPower(nodes)
	for _, victim := range nodes {
		victim.Machine.GetDisk().Wipe()
	}
	startNodes()
}

func findRecovery(response *cutlinev1.RecoverResponse, id directory.GroupID) *cutlinev1.GroupRecovery {
	for _, group := range response.GetGroups() {
		if group.Id == uint64(id) {
			return group
		}
	}
	return nil
}

func (s *scenario) requireLostInterval(gateway *Node, target Target, keys keyspace.Range) {
	read := s.scanThrough(gateway, target, keys)
	s.require(read.Outcome == checker.OutcomeExpired && strings.Contains(read.Error, "lost interval"),
		"a scan at %+v ended as %s: %s", target, read.Outcome, read.Error)
}

func (s *scenario) requireAbsent(key string, gateways ...*Node) {
	read := s.getKey(key, gateways...)
	s.require(read.Revision != 0 && len(read.Rows) == 0,
		"a get of %q returned %v, and ended as %s: %s", key, read.Rows, read.Outcome, read.Error)
}

// hasFencedWrite reports whether the fenced replica of cell on holder has write.
func (s *scenario) hasFencedWrite(holder *Node, cell directory.GroupID, write *checker.Operation) (isFound bool) {
	files := listFiles(holder, fmt.Sprintf("/%s/%d-", multiraft.FencedDirectoryName, cell))
	s.require(len(files) > 0, "node %s has not kept its replica of cell %d", holder.Identity.Name, cell)
	fenced, err := replica.OpenFencedHistory(holder.GetProcess().GetFileSystem(), path.Dir(files[0].Path))
	s.requireSuccess(err)
	defer fenced.Close()
	s.requireSuccess(fenced.VisitChanges(write.Revision-1, func(version *record.Record) {
		isFound = isFound || checker.ByteString(version.Value) == write.Value
	}))
	return isFound
}

func TestDestroyedRegionIsRecoveredFromMirrors(t *testing.T) {
	runScenario(t, recoveryOptions, func(s *scenario) {
		s.MirrorPrefix("r02", "r01")
		s.startAllLoads()
		s.Scheduler.RunFor(2 * time.Second)
		lostNodes, survivors := s.ListRegionNodes(2), s.ListRegionNodes(1)
		write := s.waitForPut(failoverTimeout, formatKey(s.cell, "before"), lostNodes...)
		target := Target{Cut: s.waitForContainingCut(write, survivors...).Number}
		s.Scheduler.RunFor(200 * time.Millisecond)
		mirror, destroyedAt := s.findMirror(s.cell.ID), s.GetTrueTime()
		for _, victim := range lostNodes {
			victim.Destroy()
		}
		s.requireRowAt(survivors[0], target, write)

		recovered := findRecovery(s.RecoverGroups(newPrefixRecovery("r02"), survivors...), s.cell.ID)
		s.require(recovered.Source == mirror.Identity.Name, "the source is %s", recovered.Source)
		lostTime := time.Duration(destroyedAt-recovered.LostAfter) * time.Microsecond
		s.require(lostTime < time.Second, "the lost interval starts %v before the loss", lostTime)
		s.waitForPut(failoverTimeout, formatKey(s.cell, "after"), s.ListRegionNodes(0)...)
		s.requireValue(write, survivors...)
		s.requireRowAt(s.Nodes[0], target, write)
		s.requireLostInterval(survivors[0], Target{AsOf: recovered.LostAfter + 1}, s.cell.Range)

		operator := s.NewClient("operator", survivors...)
		for _, rule := range s.GetDirectory().Rules {
			if rule.Region == "r02" {
				s.requireSuccess(Await(s.Cluster, func(done func(error)) { operator.SetRegion(string(rule.Prefix), "r01", done) }))
			}
		}
		for _, victim := range lostNodes {
			s.requireSuccess(Await(s.Cluster, func(done func(error)) { operator.DecommissionNode(victim, done) }))
		}
	})
}

func TestReturningMajorityIsFenced(t *testing.T) {
	runScenario(t, recoveryOptions, func(s *scenario) {
		s.MirrorPrefix("r02", "r01")
		s.startAllLoads()
		lostNodes, survivors, key := s.ListRegionNodes(2), s.ListRegionNodes(1), formatKey(s.cell, "fenced")
		s.blockLinks(lostNodes, []*Node{s.findMirror(s.cell.ID)})
		lostWrite := s.waitForPut(failoverTimeout, key, lostNodes...)
		lostCut := Target{Cut: s.waitForContainingCut(lostWrite, s.Nodes[0]).Number}
		startLostNodes := cutPower(lostNodes)
		s.RecoverGroups(newPrefixRecovery("r02"), survivors...)
		s.Scheduler.RunFor(time.Second)
		s.requireAbsent(key, survivors...)
		s.requireLostInterval(survivors[0], lostCut, s.cell.Range)
		write := s.waitForPut(failoverTimeout, key, survivors...)

		// The three voters of the earlier epoch reach each other, and at first no other node.
		s.partitionNodes(lostNodes...)
		startLostNodes()
		s.Scheduler.RunFor(5 * time.Second)
		s.require(s.putKey(key, lostNodes...).Outcome != checker.OutcomeOK, "the earlier epoch accepts a write")
		s.Heal()
		s.waitForHealth()
		s.requireValue(write, lostNodes...)
		s.requireLostInterval(lostNodes[0], lostCut, s.cell.Range)
		isKept := slices.ContainsFunc(lostNodes, func(holder *Node) bool {
			return s.hasFencedWrite(holder, s.cell.ID, lostWrite)
		})
		s.require(isKept, "no fenced replica has the lost write")
	})
}

// The operator's assertion is false here. Only the requests that the earlier epoch may have served are exempt from the checks.
func TestRunningMajorityIsFencedWhenItReconnects(t *testing.T) {
	runSeeds(t, recoveryOptions, func(s *scenario) {
		s.MirrorPrefix("r02", "r01")
		isolated, survivors, key := s.ListRegionNodes(2), s.ListRegionNodes(1), formatKey(s.cell, "contested")
		partitionedAt := s.GetTimestamp()
		s.partitionNodes(isolated...)
		s.RecoverGroups(newPrefixRecovery("r02"), survivors...)
		write := s.waitForPut(failoverTimeout, key, survivors...)
		isolated[0].GetRunning().SplitCell([]byte(key+"/child"), func(*cutlinev1.Error) {})
		s.Scheduler.RunFor(time.Second)
		s.require(s.countLogLines("split a cell") == len(isolated), "the earlier epoch has not split")
		lostWrite := s.waitForPut(failoverTimeout, key, isolated...)
		s.Heal()
		s.waitForHealth()
		fencedAt := s.GetTimestamp()
		s.requireLossOfLateWrites()
		s.requireValue(write, isolated...)
		s.require(s.hasFencedWrite(isolated[0], s.cell.ID, lostWrite), "the fenced replica lacks its last write")
		s.StopLoad()
		s.forgetResultsOfRegion(2, partitionedAt, fencedAt)
		lostWrite.Outcome = checker.OutcomeUnknown
		lostWrite.Revision = 0
		s.Finish(0)
	})
}

// forgetResultsOfRegion makes the outcome unknown of each request of the load in a region that overlaps [start, end].
func (s *scenario) forgetResultsOfRegion(regionIndex int, start, end checker.Timestamp) {
	for _, operation := range s.History.Operations {
		if strings.HasPrefix(operation.Client, fmt.Sprintf("writer-%d-", regionIndex)) && operation.Return >= start && operation.Call <= end {
			operation.Outcome = checker.OutcomeUnknown
			operation.Revision = 0
			operation.Counter = 0
			operation.Rows = nil
		}
	}
	s.History.SnapshotReads = slices.DeleteFunc(s.History.SnapshotReads, func(read *checker.SnapshotRead) bool {
		return read.Client == fmt.Sprint("reader-", regionIndex) && read.Return >= start && read.Call <= end
	})
}

func TestTwoLostDisksAreRecoveredInPlace(t *testing.T) {
	runScenario(t, recoveryOptions, func(s *scenario) {
		s.startAllLoads()
		nodes := s.ListRegionNodes(2)
		survivor := chooseElement(s.random, nodes)
		write := s.waitForPut(failoverTimeout, formatKey(s.cell, "kept"), nodes...)
		s.Scheduler.RunFor(100 * time.Millisecond)
		replaceDisks(excludeNodes(nodes, survivor)...)
		lostAt := s.GetTimestamp()
		response := s.RecoverGroups(newPrefixRecovery(""), s.Nodes...)
		s.require(len(response.Groups) == 2, "expected the 2 cells of one region: %v", response)
		s.require(response.Groups[0].Source == survivor.Identity.Name, "the source is not the survivor: %v", response)
		s.waitForHealth()
		s.requireValue(write, nodes...)
		for _, operation := range s.History.Operations {
			isUnaffected := operation.Kind == checker.KindPut && operation.Key < "r01" &&
				operation.Client == "writer-0-0"
			s.require(!isUnaffected || operation.Call < lostAt || operation.Error == "",
				"a put to another cell failed: %s", operation.Error)
		}
	})
}

func TestRootIsRecoveredFromMinority(t *testing.T) {
	options := recoveryOptions
	options.RegionCount = 5
	runScenario(t, options, func(s *scenario) {
		s.startAllLoads()
		write := s.waitForPut(failoverTimeout, formatKey(s.cell, "pinned"), s.Nodes...)
		pinned := Target{Cut: s.waitForContainingCut(write, s.Nodes...).Number}
		s.requireSuccess(s.createPin("kept", pinned, s.Nodes...))
		s.Scheduler.RunFor(time.Second)
		voters := s.findNodes(s.GetMembership(rootID).Voters)
		s.require(len(voters) == 5, "the root has %d voters", len(voters))
		victims := voters[:3]
		survivors := excludeNodes(s.Nodes, victims...)
		replaceDisks(victims...)
		during := s.waitForPut(failoverTimeout, formatKey(s.cell, "during"), survivors...)

		recovered := s.RecoverGroups(newRootRecovery(), survivors...).Groups[0]
		s.require(s.waitForContainingCut(during, survivors...).Number > uint64(recovered.LostThrough),
			"a cut number of the lost interval is used again")
		s.waitForHealth()
		s.requireRowAt(victims[0], Target{Cut: pinned.Cut, Pin: "kept"}, write)
		s.requireLostInterval(victims[0], Target{Cut: uint64(recovered.LostAfter) + 1000}, s.cell.Range)

		feed := &checker.Feed{
			Kind: checker.FeedChanges, Start: during.Key, End: during.Key + "\x00",
			FromCut: uint64(recovered.LostThrough),
		}
		hasChanges := func(batch checker.FeedBatch) bool { return len(batch.Changes) > 0 }
		reader := s.NewClient("scenario", survivors...).StartFeed(feed, func() {})
		s.WaitUntil(failoverTimeout, "a feed from the end of the interval has the write from within it", func() bool {
			return slices.ContainsFunc(feed.Batches, hasChanges)
		})
		reader.Stop()
	})
}

func TestIsolatedRestartWaitsOnlyForMirroredCells(t *testing.T) {
	options := recoveryOptions
	options.RegionCount = 2
	runScenario(t, options, func(s *scenario) {
		// The region r00 has a majority of the root.
		s.MirrorPrefix("r00/c0001", "r01")
		nodes := s.ListRegionNodes(0)
		s.partitionNodes(nodes...)
		for _, restarted := range nodes {
			restartNodes(restarted)
			s.Scheduler.RunFor(3 * time.Second)
			s.waitForPut(failoverTimeout, "r00/c0001/mirrored", nodes...)
		}
		restartNodes(nodes...)
		s.waitForPut(2*failoverTimeout, "other", nodes...)
		s.require(s.putKey("r00/c0001/mirrored", nodes...).Outcome != checker.OutcomeOK, "the mirrored cell serves")
		operator := s.NewClient("operator", nodes...)
		s.requireSuccess(Await(s.Cluster, func(done func(error)) { operator.SetMirrors("r00/c0001", nil, done) }))
		s.waitForPut(failoverTimeout, "r00/c0001/mirrored", nodes...)
	})
}

func TestCopiedDirectoryBecomesSource(t *testing.T) {
	runScenario(t, recoveryOptions, func(s *scenario) {
		nodes := s.ListRegionNodes(2)
		write := s.waitForPut(failoverTimeout, formatKey(s.cell, "kept"), nodes...)
		s.Scheduler.RunFor(100 * time.Millisecond)
		replaceDisks(nodes[:2]...)
		// A copy needs a reply from every voter, so it does not even load its data.
		nodes[2].Kill()
		disk := nodes[2].Machine.GetDisk()
		disk.RestoreFiles(disk.TakeSnapshot())
		nodes[2].Start()
		s.Scheduler.RunFor(time.Second)
		s.RecoverGroups(newPrefixRecovery("r02"), s.Nodes[0])
		s.waitForHealth()
		s.requireValue(write, nodes...)
	})
}

func TestConcurrentRecoveriesAgreeOnOneSource(t *testing.T) {
	runScenario(t, recoveryOptions, func(s *scenario) {
		s.MirrorPrefix("", "r02")
		survivors := s.ListRegionNodes(2)
		cutPower(excludeNodes(s.Nodes, survivors...))
		s.Scheduler.RunFor(3 * time.Second)
		for _, request := range []*cutlinev1.RecoverRequest{newRootRecovery(), newPrefixRecovery("")} {
			for _, gateway := range survivors[1:] {
				gateway.sendRecovery(gateway.GetRunning(), request, func(*cutlinev1.RecoverResponse, error) {})
			}
			s.RecoverGroups(request, survivors[0])
		}
		s.waitForPut(failoverTimeout, "r00/after", survivors...)
	})
}

func TestLoneRestartedNodeRecoversRootAndCells(t *testing.T) {
	options := recoveryOptions
	options.RegionCount = 1
	runScenario(t, options, func(s *scenario) {
		s.startAllLoads()
		survivor := chooseElement(s.random, s.Nodes)
		write := s.waitForPut(failoverTimeout, formatKey(s.cell, "kept"), s.Nodes...)
		s.Scheduler.RunFor(100 * time.Millisecond)
		replaceDisks(excludeNodes(s.Nodes, survivor)...)
		restartNodes(survivor)
		s.Scheduler.RunFor(time.Second)
		_, err := s.requestRecovery(newPrefixRecovery(""), survivor)
		s.require(checker.ClassifyError(err) == checker.OutcomeConditionFailed, "without a root: %v", err)
		s.RecoverGroups(newRootRecovery(), survivor)
		s.RecoverGroups(newPrefixRecovery(""), survivor)
		s.waitForHealth()
		s.requireValue(write, s.Nodes...)
	})
}

func TestRecoveryChangesNothingWithMajorityOrWithoutConsent(t *testing.T) {
	runScenario(t, recoveryOptions, func(s *scenario) {
		s.MirrorPrefix("r02", "r01")
		nodes, mirror := s.ListRegionNodes(2), s.findMirror(s.cell.ID)
		nodes[0].PowerLoss()
		s.Scheduler.RunFor(3 * time.Second)
		for _, request := range []*cutlinev1.RecoverRequest{newRootRecovery(), newPrefixRecovery("")} {
			_, err := s.requestRecovery(request, mirror)
			s.require(checker.ClassifyError(err) == checker.OutcomeConditionFailed, "with a majority: %v", err)
		}

		// The majority is alive, and the region of the mirrors cannot reach it.
		s.blockLinks(nodes, s.ListRegionNodes(1))
		s.Scheduler.RunFor(5 * time.Second)
		_, err := s.requestRecovery(newPrefixRecovery("r02"), mirror)
		s.require(checker.ClassifyError(err) == checker.OutcomeConditionFailed, "with a hidden majority: %v", err)

		cutPower(nodes)
		s.Scheduler.RunFor(5 * time.Second)
		request := newPrefixRecovery("r02")
		request.AcceptDataLoss = false
		response, err := s.requestRecovery(request, mirror)
		s.requireSuccess(err)
		s.require(findRecovery(response, s.cell.ID).GetSource() == mirror.Identity.Name, "the plan is %v", response)
		s.Heal()
		s.waitForHealth()
		s.require(s.GetDirectory().RecoveryVersion == 0, "a group has a new epoch")
	})
}

func TestRecoveryRepeatsSplitsThatItsSourceLacks(t *testing.T) {
	runScenario(t, recoveryOptions, func(s *scenario) {
		s.MirrorPrefix("r02", "r01")
		lostNodes, mirror := s.ListRegionNodes(2), s.findMirror(s.cell.ID)
		var writes []*checker.Operation
		for index := range 4 {
			writes = append(writes, s.waitForPut(failoverTimeout, formatKey(s.cell, index), lostNodes...))
		}
		s.Scheduler.RunFor(time.Second)
		s.blockLinks(lostNodes, []*Node{mirror})
		for _, index := range []int{2, 3, 1} {
			s.splitAt(formatKey(s.cell, index), lostNodes...)
		}
		s.Scheduler.RunFor(time.Second)
		cutPower(lostNodes)
		response := s.RecoverGroups(newPrefixRecovery("r02"), mirror)
		s.require(len(response.Groups) == 5, "expected 2 cells and 3 children: %v", response)
		s.Scheduler.RunFor(time.Second)
		for _, write := range writes {
			s.requireValue(write, mirror)
		}
	})
}

func TestCellWithoutReplicaStartsEmptyOnlyOnRequest(t *testing.T) {
	options := recoveryOptions
	options.meanDelay = 300 * time.Millisecond
	runScenario(t, options, func(s *scenario) {
		write := s.waitForPut(failoverTimeout, formatKey(s.cell, "lost"), s.Nodes...)
		replaceDisks(s.ListRegionNodes(2)...)
		s.Scheduler.RunFor(5 * time.Second)
		request := newPrefixRecovery("r02")
		response, err := s.requestRecovery(request, s.Nodes[0])
		s.requireSuccess(err)
		state := findRecovery(response, s.cell.ID).GetState()
		s.require(state == cutlinev1.RecoveryState_RECOVERY_STATE_NO_SOURCE, "the state is %v", state)
		request.AllowEmpty = true
		s.RecoverGroups(request, s.Nodes...)
		s.waitForHealth()
		s.requireAbsent(string(write.Key), s.Nodes...)
		s.requireLostInterval(s.Nodes[0], Target{AsOf: write.Revision}, s.cell.Range)
	})
}

func TestLostSourceIsReplacedByFencedReplica(t *testing.T) {
	runScenario(t, recoveryOptions, func(s *scenario) {
		s.MirrorPrefix("r02", "r01")
		nodes := s.ListRegionNodes(2)
		write := s.waitForPut(failoverTimeout, formatKey(s.cell, "kept"), nodes...)
		s.Scheduler.RunFor(time.Second)
		// The mirrors fall behind, and the first source cannot replace them.
		s.blockLinks(nodes, s.ListRegionNodes(1))
		s.Scheduler.RunFor(time.Second)
		cutPower(nodes[1:])
		first := findRecovery(s.RecoverGroups(newPrefixRecovery("r02"), s.Nodes[0]), s.cell.ID)
		s.require(first.Source == nodes[0].Identity.Name, "the first source is %s", first.Source)
		nodes[0].PowerLoss()
		s.Scheduler.RunFor(3 * time.Second)
		request := newPrefixRecovery("r02")
		_, err := s.requestRecovery(request, s.Nodes[0])
		s.require(err != nil && strings.Contains(err.Error(), "replace_source"), "a repetition has returned %v", err)
		request.ReplaceSource = true
		s.RecoverGroups(request, s.Nodes[0])
		s.Heal()
		s.waitForHealth()
		s.requireValue(write, nodes...)
	})
}
