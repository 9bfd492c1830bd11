package simulation

import (
	"slices"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/node"
	"github.com/muralto/cutline/internal/tools/checker"
	"github.com/muralto/cutline/internal/tools/simulation/environment"
)

// newSingleRegionRecoveryOptions gives three nodes the root and one cell.
func newSingleRegionRecoveryOptions() scenarioOptions {
	options := recoveryOptions
	options.RegionCount = 1
	options.CellsPerRegion = 1
	return options
}

func (s *scenario) recoverAllGroups(survivors ...*Node) {
	s.RecoverGroups(newRootRecovery(), survivors...)
	s.RecoverGroups(newPrefixRecovery(""), survivors...)
}

// requireNoAdmission requires that none of nodes admits its replica of group for duration.
func (s *scenario) requireNoAdmission(duration time.Duration, group directory.GroupID, nodes []*Node) {
	s.Scheduler.RunUntil(duration, func() bool {
		for _, returning := range nodes {
			replica := returning.GetGroup(group)
			s.require(replica == nil || !replica.IsAdmitted(), "%s serves the earlier epoch", returning.Identity.Name)
		}
		return false
	})
}

func TestReturningNodesAwaitInterruptedSurvivor(t *testing.T) {
	t.Parallel()
	for name, interruptNode := range map[string]func(*Node){
		"pause": func(survivor *Node) { survivor.GetProcess().Pause() },
		"kill":  (*Node).Kill,
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, newSingleRegionRecoveryOptions(), func(s *scenario) {
				survivor, lostNodes := s.Nodes[2], s.Nodes[:2]
				startLostNodes := cutPower(lostNodes)
				s.recoverAllGroups(survivor)
				s.Scheduler.RunFor(time.Second)
				interruptNode(survivor)
				startLostNodes()
				s.requireNoAdmission(1500*time.Millisecond, s.cell.ID, lostNodes)
			})
		})
	}
}

func TestTwoReturningRegionsAwaitMirrors(t *testing.T) {
	runSeeds(t, recoveryOptions, func(s *scenario) {
		s.MirrorPrefix("r02", "r00")
		survivors := s.ListRegionNodes(0)
		lostNodes := excludeNodes(s.Nodes, survivors...)
		startLostNodes := cutPower(lostNodes)
		s.RecoverGroups(newRootRecovery(), survivors...)
		s.RecoverGroups(newPrefixRecovery("r02"), survivors...)
		write := s.waitForPut(failoverTimeout, formatKey(s.cell, "recovered"), survivors...)
		s.partitionNodes(lostNodes...)
		startLostNodes()
		s.requireNoAdmission(10*time.Second, s.cell.ID, lostNodes)
		s.Heal()
		s.waitForHealth()
		s.requireValue(write, lostNodes...)
	})
}

func TestRecoveredCellAcknowledgesNoWriteFromOneDisk(t *testing.T) {
	runScenario(t, newSingleRegionRecoveryOptions(), func(s *scenario) {
		survivor, key := s.Nodes[2], formatKey(s.cell, "key")
		write := s.waitForPut(failoverTimeout, key, survivor)
		s.Scheduler.RunFor(100 * time.Millisecond)
		cutPower(s.Nodes[:2])
		s.recoverAllGroups(survivor)
		recoveredAt := s.GetTimestamp()
		s.Scheduler.RunFor(2 * time.Second)
		refused := s.putKey(key, survivor)
		s.require(refused.Outcome == checker.OutcomeRefused, "a put on one disk ended as %s", refused.Outcome)
		s.require(s.countAcknowledgedWrites(recoveredAt) == 0, "a write of the load is on one disk")
		s.requireValue(write, survivor)
		replaceDisks(s.Nodes[0])
		s.waitForPut(failoverTimeout, key, survivor)
	})
}

// writeDependentValues puts "10", replaces it by "20" under a condition on its revision, and increments it.
func (s *scenario) writeDependentValues(key string, gateway *Node) (last *checker.Operation) {
	const put = cutlinev1.OperationType_OPERATION_TYPE_PUT
	first := &cutlinev1.Operation{Type: put, Key: []byte(key), Value: []byte("10")}
	revision := s.requireAcknowledged(s.executeOperation(first, gateway)).Revision
	second := &cutlinev1.Operation{Type: put, Key: []byte(key), Value: []byte("20"), IfRevision: &revision}
	s.requireAcknowledged(s.executeOperation(second, gateway))
	third := &cutlinev1.Operation{Type: cutlinev1.OperationType_OPERATION_TYPE_INCREMENT, Key: []byte(key), Delta: 1}
	return s.requireAcknowledged(s.executeOperation(third, gateway))
}

func (s *scenario) preventSaveOfChildren(victim *Node) {
	s.ObserveSplits(func(_ *Node, split directory.Split) {
		victim.InjectDiskFault(environment.Fault{
			Operations: environment.OperationMetadata, PathSubstring: formatGroupPath(split.Child),
		})
	})
}

func (s *scenario) recoverAfterPowerLoss(survivor *Node) {
	cutPower(s.Nodes)
	survivor.ClearDiskFaults()
	survivor.Start()
	s.recoverAllGroups(survivor)
	s.Heal()
	s.waitForHealth()
}

// Without a load, no later entry of the parent writes the commit index of the split.
func TestRecoveryKeepsLogOfUnsavedChild(t *testing.T) {
	runSeeds(t, newSingleRegionRecoveryOptions(), func(s *scenario) {
		s.StopLoad()
		survivor, key := s.Nodes[2], formatKey(s.cell, "quota")
		s.preventSaveOfChildren(survivor)
		s.splitAt(key, s.Nodes...)
		last := s.writeDependentValues(key, survivor)
		s.Scheduler.RunFor(10 * time.Millisecond)
		s.recoverAfterPowerLoss(survivor)
		s.requireValue(last, survivor)
	})
}

// The survivor has the log of the child, and a parent from before the split, which waits to install a copy.
func TestRepeatedSplitDiscardsLogOfChild(t *testing.T) {
	options := newSingleRegionRecoveryOptions()
	options.Tuning = node.Tuning{RetainedLogBytes: 4 << 10}
	runSeeds(t, options, func(s *scenario) {
		s.StopLoad()
		leader, followers := s.getRoles(s.cell.ID)
		survivor, key := followers[0], formatKey(s.cell, "quota")
		survivor.Kill()
		s.splitAt(key, leader)
		s.fillLog(formatKey(s.cell, ""), leader)
		child := s.FindCell([]byte(key)).ID
		s.writeDependentValues(key, leader)
		survivor.InjectDiskFault(environment.Fault{
			Operations: environment.OperationMetadata, PathSubstring: formatGroupPath(child),
		})
		survivor.Start()
		s.WaitUntil(failoverTimeout, "the survivor has the log of the child", func() bool {
			replica := survivor.GetGroup(child)
			return replica != nil && replica.IsLogAtLeast(leader.GetGroup(child))
		})
		s.Scheduler.RunFor(100 * time.Millisecond)
		s.recoverAfterPowerLoss(survivor)
		s.requireAbsent(key, survivor)
	})
}

func TestMirroredCellResumesWithRebuiltMirrorRegion(t *testing.T) {
	options := recoveryOptions
	options.RegionCount = 2
	runSeeds(t, options, func(s *scenario) {
		s.MirrorPrefix("r00/c0001", "r01")
		nodes, mirrorNodes := s.ListRegionNodes(0), s.ListRegionNodes(1)
		cutPower(mirrorNodes)
		restartNodes(nodes...)
		s.Scheduler.RunFor(failoverTimeout)
		replaceDisks(mirrorNodes...)
		s.waitForPut(2*failoverTimeout, "r00/c0001/mirrored", nodes...)
	})
}

// confirmSilentReplicas requires that s.cell waits for stoppedNodes, which may have recovered it, and then confirms that
// they have not.
func (s *scenario) confirmSilentReplicas(running []*Node, stoppedNodes ...*Node) {
	s.requireNoPut(2*failoverTimeout, "", formatKey(s.cell, "key"), running...)
	s.requireSuccess(s.confirmRoot(running[0], stoppedNodes...))
}

func TestMirroredCellResumesAfterClusterRestartWithoutOneNode(t *testing.T) {
	runScenario(t, recoveryOptions, func(s *scenario) {
		s.MirrorPrefix("r02", "r01")
		for _, rootNode := range s.ListReplicaNodes(rootID) {
			rootNode.PowerLoss()
			others := excludeNodes(s.Nodes, rootNode)
			restartNodes(others...)
			if s.GetMembership(s.cell.ID).HasNode(rootNode.GetID()) {
				s.confirmSilentReplicas(others, rootNode)
			}
			s.waitForPut(2*failoverTimeout, formatKey(s.cell, "key"), others...)
			s.Heal()
			s.waitForHealth()
		}
	})
}

func TestPrefixMovesOutOfCellWithOneVoter(t *testing.T) {
	runScenario(t, recoveryOptions, func(s *scenario) {
		gateways, prefix := s.ListRegionNodes(1), formatKey(s.cell, "moved/")
		cutPower(s.ListRegionNodes(2)[1:])
		s.RecoverGroups(newPrefixRecovery("r02"), gateways...)
		operator := s.NewClient("operator", gateways...)
		s.requireSuccess(Await(s.Cluster, func(done func(error)) { operator.SetRegion(prefix, "r01", done) }))
		s.waitForPut(RecoveryTimeout, prefix+"key", gateways...)
	})
}

func TestMirroredCellsResumeAfterClusterRestartWithoutMinorities(t *testing.T) {
	options := recoveryOptions
	options.RegionCount = 5
	options.NodesPerRegion = 6
	options.seedCount = 1
	runSeeds(t, options, func(s *scenario) {
		s.MirrorPrefix("r04", "r01")
		rootNodes := s.ListReplicaNodes(rootID)
		findRootNode := func(regionIndex int) *Node {
			return rootNodes[slices.IndexFunc(rootNodes, func(holder *Node) bool { return holder.RegionIndex == regionIndex })]
		}
		deadNodes := slices.DeleteFunc(slices.Clone(s.ListRegionNodes(4)), func(other *Node) bool {
			return other.Identity.Zone != findRootNode(4).Identity.Zone
		})
		others := excludeNodes(s.Nodes, append(deadNodes, findRootNode(2))...)
		cutPower(s.Nodes)
		restartNodes(others...)
		s.confirmSilentReplicas(others, excludeNodes(s.Nodes, others...)...)
		s.waitForPut(2*failoverTimeout, formatKey(s.cell, "key"), others...)
	})
}

func TestReturningRegionAwaitsMirrorRegionOfOneZone(t *testing.T) {
	options := recoveryOptions
	options.RegionCount = 1
	runSeeds(t, options, func(s *scenario) {
		nodes := slices.Clone(s.Nodes)
		mirrorNodes := []*Node{s.AddNode(1, "z0"), s.AddNode(1, "z0")}
		s.waitForHealth()
		s.MirrorPrefix("", "r01")
		s.partitionNodes(mirrorNodes...)
		restartNodes(nodes...)
		s.requireNoAdmission(10*time.Second, s.cell.ID, nodes)
	})
}
