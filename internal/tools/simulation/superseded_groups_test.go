package simulation

import (
	"slices"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/node"
)

// sendRootChanges creates a pin and a rule with name through gateway, in one attempt each, and returns their errors.
func (s *scenario) sendRootChanges(name string, gateway *Node) []error {
	_, pinErr := awaitRequest(s, gateway, func(running *node.Node, respond func(*cutlinev1.Pin, error)) {
		snapshot := &cutlinev1.Snapshot{Selector: &cutlinev1.Snapshot_AsOf{AsOf: s.GetTrueTime() + time.Hour.Microseconds()}}
		running.Root.CreatePin(&cutlinev1.CreatePinRequest{Name: name, Snapshot: snapshot}, attemptTimeout, respond)
	})
	_, ruleErr := awaitRequest(s, gateway, func(running *node.Node, respond func(*cutlinev1.Rule, error)) {
		request := &cutlinev1.SetRuleRequest{Prefix: []byte(name), RetentionMs: new(uint64(time.Hour.Milliseconds()))}
		running.SetRule(request, attemptTimeout, respond)
	})
	return []error{pinErr, ruleErr}
}

func (s *scenario) requireRootRefusesChanges(name string, gateway *Node) {
	for _, err := range s.sendRootChanges(name, gateway) {
		s.require(cutlinev1.ConvertError(err).GetCode() == cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE,
			"a change of the root has returned %v; expected UNAVAILABLE", err)
	}
}

func (s *scenario) requireRootAcceptsChanges(name string, gateway *Node) {
	for _, err := range s.sendRootChanges(name, gateway) {
		s.requireSuccess(err)
	}
}

func TestRecoveredRootAcknowledgesNoChangeFromOneDisk(t *testing.T) {
	runSeeds(t, newSingleRegionRecoveryOptions(), func(s *scenario) {
		s.StopLoad()
		survivor := s.Nodes[2]
		setGrant(s.Cluster, survivor, cutlinev1.AccessLevel_ACCESS_LEVEL_WRITE)
		startLostNodes := cutPower(s.Nodes[:2])
		s.RecoverGroups(newRootRecovery(), survivor)
		s.requireRootRefusesChanges("refused", survivor)
		s.revokeWithoutRootReplica(survivor, "dns", "")
		s.require(!hasGrant(survivor), "the root with one voter has not applied a revocation")
		startLostNodes()
		s.waitForHealth()
		s.requireRootAcceptsChanges("accepted", survivor)
	})
}

func TestRootThatReturnsInIsolationAcknowledgesNoChange(t *testing.T) {
	options := recoveryOptions
	options.RegionCount = 2
	options.Tuning.Balancer = randomBalancerSettings
	runSeeds(t, options, func(s *scenario) {
		s.StopLoad()
		lostNodes, survivors := s.ListRegionNodes(0), s.ListRegionNodes(1)
		startLostNodes := cutPower(lostNodes)
		s.RecoverGroups(newRootRecovery(), survivors...)
		s.WaitUntil(RecoveryTimeout, "the root has three voters", func() bool {
			membership := survivors[0].GetRunning().GetDirectory().Root
			return len(membership.Voters) == 3 && membership.GetEpoch() == 1 && !membership.IsChanging()
		})
		s.requireRootAcceptsChanges("survivor", survivors[0])
		s.partitionNodes(lostNodes...)
		startLostNodes()
		s.waitForLeader(RecoveryTimeout, rootID, lostNodes...)
		s.requireRootRefusesChanges("refused", lostNodes[0])
		// The superseded root replaces its silent voter, which must not end the refusal.
		s.WaitUntil(2*RecoveryTimeout, "the superseded root has no replica in the other region", func() bool {
			cluster := lostNodes[0].GetRunning().GetDirectory()
			return !cluster.HasReplicaInRegion(cluster.Root, "r01")
		})
		s.requireRootRefusesChanges("refused", lostNodes[0])
	})
}

// confirmRoot names stoppedNodes as stopped, without accepting a loss.
func (s *scenario) confirmRoot(gateway *Node, stoppedNodes ...*Node) error {
	request := newRootRecovery()
	request.AcceptDataLoss = false
	for _, stopped := range stoppedNodes {
		request.StoppedNodes = append(request.StoppedNodes, stopped.Identity.Name)
	}
	_, err := s.requestRecovery(request, gateway)
	return err
}

func TestRootAcceptsChangesAfterRestartsWithoutOneNode(t *testing.T) {
	runSeeds(t, newSingleRegionRecoveryOptions(), func(s *scenario) {
		s.StopLoad()
		s.Nodes[2].PowerLoss()
		restartNodes(s.Nodes[:2]...)
		s.waitForPut(2*failoverTimeout, formatKey(s.cell, "key"), s.Nodes[:2]...)
		err := s.confirmRoot(s.Nodes[0], s.Nodes[1:]...)
		s.require(cutlinev1.ConvertError(err).GetCode() == cutlinev1.ErrorCode_ERROR_CODE_CONDITION_FAILED,
			"a confirmation that names a running node has returned %v; expected CONDITION_FAILED", err)
		s.requireRootRefusesChanges("refused", s.Nodes[0])
		s.requireSuccess(s.confirmRoot(s.Nodes[0], s.Nodes[2]))
		s.requireRootAcceptsChanges("accepted", s.Nodes[0])
		for _, restarted := range s.Nodes[:2] {
			restartNodes(restarted)
			s.Scheduler.RunFor(2 * failoverTimeout)
		}
		s.requireRootAcceptsChanges("restarted", s.Nodes[0])
		s.require(s.Nodes[0].GetRunning().GetDirectory().RecoveryVersion == 0, "the confirmation has recovered a group")
	})
}

func TestRootAcceptsChangesAfterRollingRestartWithoutOtherRegion(t *testing.T) {
	options := recoveryOptions
	options.RegionCount = 2
	runSeeds(t, options, func(s *scenario) {
		s.StopLoad()
		s.Scheduler.RunFor(time.Second)
		nodes := s.ListRegionNodes(0)
		cutPower(s.ListRegionNodes(1))
		for _, restarted := range nodes {
			restartNodes(restarted)
			s.Scheduler.RunFor(4 * time.Second)
		}
		s.waitForLeader(RecoveryTimeout, rootID, nodes...)
		s.requireRootAcceptsChanges("accepted", nodes[0])
	})
}

func TestRestartedRootAcceptsChangesOnceLostRegionIsDecommissioned(t *testing.T) {
	runSeeds(t, recoveryOptions, func(s *scenario) {
		s.StopLoad()
		lostNodes := s.ListRegionNodes(2)
		survivors := excludeNodes(s.Nodes, lostNodes...)
		cutPower(s.Nodes)
		restartNodes(survivors...)
		s.waitForLeader(RecoveryTimeout, rootID, survivors...)
		s.requireRootRefusesChanges("refused", survivors[0])
		operator := s.NewClient("operator", survivors...)
		s.requireSuccess(Await(s.Cluster, func(done func(error)) { operator.SetRegion("r02", "r01", done) }))
		for _, lost := range lostNodes {
			s.requireSuccess(Await(s.Cluster, func(done func(error)) { operator.DecommissionNode(lost, done) }))
		}
		s.requireRootAcceptsChanges("accepted", survivors[0])
	})
}

func TestMirroredSpanningCellAwaitsSilentVoter(t *testing.T) {
	runSeeds(t, newSpanningOptions(), func(s *scenario) {
		s.spanFirstCell(3)
		s.MirrorPrefix("", "r03")
		s.StopLoad()
		survivors := s.ListRegionNodes(2)
		lostNodes := excludeNodes(s.Nodes, survivors...)
		s.Scheduler.RunFor(time.Second)
		startLostNodes := cutPower(lostNodes)
		s.RecoverGroups(newRootRecovery(), survivors...)
		s.RecoverGroups(newPrefixRecovery("r00"), survivors...)
		s.partitionNodes(survivors...)
		startLostNodes()
		s.requireNoAdmission(10*time.Second, s.cell.ID, lostNodes)
	})
}

// returnAfterEmptyRecovery restarts the voters and the mirror of s.cell in isolation, after a recovery without its keys.
func (s *scenario) returnAfterEmptyRecovery() (returned []*Node) {
	s.MirrorPrefix("r02", "r01")
	s.StopLoad()
	returned = append(append(returned, s.ListRegionNodes(1)...), s.ListRegionNodes(2)...)
	survivors := excludeNodes(s.Nodes, returned...)
	s.Scheduler.RunFor(time.Second)
	startLostNodes := cutPower(returned)
	s.runRecovery(newRootRecovery(), true, survivors)
	request := newPrefixRecovery("r02")
	request.AllowEmpty = true
	s.RecoverGroups(request, survivors...)
	s.partitionNodes(returned...)
	startLostNodes()
	return returned
}

func newEmptyRecoveryOptions(regionCount int) scenarioOptions {
	options := recoveryOptions
	options.RegionCount, options.seedCount = regionCount, 1
	return options
}

func TestMirroredCellAwaitsMajorityOfRoot(t *testing.T) {
	runSeeds(t, newEmptyRecoveryOptions(5), func(s *scenario) {
		s.cell = s.Initial.Cells[s.Initial.FindCellIndex([]byte("r02/c0001"))]
		s.requireNoAdmission(10*time.Second, s.cell.ID, s.returnAfterEmptyRecovery())
	})
}

func TestEmptiedMirroredCellAwaitsRegionOfRecoveredRoot(t *testing.T) {
	runSeeds(t, newEmptyRecoveryOptions(3), func(s *scenario) {
		s.requireNoAdmission(RecoveryTimeout, s.cell.ID, s.returnAfterEmptyRecovery())
	})
}

func TestMirroredCellServesOnceSilentRegionIsConfirmedAsStopped(t *testing.T) {
	runSeeds(t, recoveryOptions, func(s *scenario) {
		s.MirrorPrefix("r02", "r01")
		s.StopLoad()
		key, voters, stopped := formatKey(s.cell, "key"), s.ListRegionNodes(2), s.ListRegionNodes(0)
		write := s.waitForPut(failoverTimeout, key, voters...)
		s.Scheduler.RunFor(time.Second)
		cutPower(s.Nodes)
		restartNodes(excludeNodes(s.Nodes, stopped...)...)
		s.waitForLeader(RecoveryTimeout, rootID, excludeNodes(s.Nodes, stopped...)...)
		s.require(s.confirmRoot(voters[0], excludeNodes(stopped, s.ListReplicaNodes(rootID)...)...) != nil,
			"a confirmation that omits the silent root replicas has succeeded")
		s.requireNoAdmission(5*time.Second, s.cell.ID, voters)
		s.requireSuccess(s.confirmRoot(voters[0], stopped...))
		s.waitForPut(RecoveryTimeout, formatKey(s.cell, "confirmed"), voters...)
		restartNodes(voters...)
		s.waitForPut(RecoveryTimeout, formatKey(s.cell, "restarted"), voters...)
		s.requireValue(write, voters...)
	})
}

func TestRootThatReturnsWithoutOnlySurvivingZoneAcknowledgesNoChange(t *testing.T) {
	runSeeds(t, newSingleRegionRecoveryOptions(), func(s *scenario) {
		s.StopLoad()
		survivor, majority := s.Nodes[2], s.Nodes[:2]
		startMajority := cutPower(majority)
		s.RecoverGroups(newRootRecovery(), survivor)
		s.partitionNodes(survivor)
		startMajority()
		s.waitForPut(2*failoverTimeout, formatKey(s.cell, "key"), majority...)
		s.requireRootRefusesChanges("refused", majority[0])
	})
}

func TestRootThatReplacesOnlySurvivorAcknowledgesNoChange(t *testing.T) {
	options := newSingleRegionRecoveryOptions()
	options.NodesPerRegion = 6
	options.Tuning.Balancer = randomBalancerSettings
	runSeeds(t, options, func(s *scenario) {
		s.StopLoad()
		s.Scheduler.RunFor(time.Second)
		survivor := s.ListReplicaNodes(rootID)[2]
		lostNodes := excludeNodes(s.Nodes, survivor)
		startLostNodes := cutPower(lostNodes)
		s.RecoverGroups(newRootRecovery(), survivor)
		s.partitionNodes(survivor)
		startLostNodes()
		s.WaitUntil(2*RecoveryTimeout, "the superseded root has no replica on the survivor", func() bool {
			return !slices.ContainsFunc(lostNodes, func(lost *Node) bool {
				return lost.GetRunning() == nil || lost.GetRunning().GetDirectory().Root.HasNode(survivor.GetID())
			})
		})
		s.Scheduler.RunFor(2 * time.Second)
		s.requireRootRefusesChanges("replaced", lostNodes[0])
		restartNodes(lostNodes...)
		s.waitForLeader(RecoveryTimeout, rootID, lostNodes...)
		s.requireRootRefusesChanges("restarted", lostNodes[0])
	})
}

// The directory of the replaced node lacks the root replica of the survivor.
func TestNodeWithOutdatedRootMembershipDoesNotOpenSupersededRoot(t *testing.T) {
	options := newSingleRegionRecoveryOptions()
	options.NodesPerRegion = 6
	options.Tuning.Balancer = randomBalancerSettings
	runSeeds(t, options, func(s *scenario) {
		s.StopLoad()
		s.Scheduler.RunFor(time.Second)
		formerRootNodes := s.ListReplicaNodes(rootID)
		replaced, voter := formerRootNodes[2], formerRootNodes[0]
		replaced.PowerLoss()
		s.WaitUntil(2*RecoveryTimeout, "the root has replaced its replica", func() bool {
			membership := voter.GetRunning().GetDirectory().Root
			return !membership.HasNode(replaced.GetID()) && !membership.IsChanging()
		})
		s.Scheduler.RunFor(2 * time.Second)
		survivor := excludeNodes(s.ListReplicaNodes(rootID), formerRootNodes...)[0]
		startLostNodes := cutPower(excludeNodes(s.Nodes, survivor, replaced))
		s.RecoverGroups(newRootRecovery(), survivor)
		s.partitionNodes(survivor)
		startLostNodes()
		replaced.Start()
		s.waitForLeader(RecoveryTimeout, rootID, formerRootNodes[:2]...)
		restartNodes(formerRootNodes[:2]...)
		s.waitForLeader(RecoveryTimeout, rootID, formerRootNodes[:2]...)
		s.requireRootRefusesChanges("refused", voter)
	})
}

// The two recoveries have no common node, so each runs in its own simulation of the same cluster.
func TestRootRecoveryWithoutSurvivorOfEarlierOneRepeatsNoCutNumber(t *testing.T) {
	t.Parallel()
	const delay = 10 * time.Second
	getCutAfterRecovery := func(survivorIndex int, downtime, uptime time.Duration) uint64 {
		c := StartCluster(t, Config{Seed: 1, RegionCount: 1, CellsPerRegion: 1, HasRecoveries: true})
		s := &scenario{Cluster: c, cell: c.Initial.Cells[0]}
		s.waitForPut(failoverTimeout, "first", s.Nodes...)
		survivor := s.Nodes[survivorIndex]
		cutPower(excludeNodes(s.Nodes, survivor))
		s.Scheduler.RunFor(downtime)
		s.recoverAllGroups(survivor)
		s.Scheduler.RunFor(uptime)
		return s.getLatestCut(survivor).Number
	}
	if last, first := getCutAfterRecovery(2, 0, delay), getCutAfterRecovery(0, 2*delay, 0); first <= last {
		t.Errorf("the later recovery has cut %d, and the earlier one had reached %d", first, last)
	}
}

func TestConfirmedCopiesDoNotOpenSupersededRoot(t *testing.T) {
	runSeeds(t, recoveryOptions, func(s *scenario) {
		s.StopLoad()
		survivors := s.ListRegionNodes(2)
		lostNodes, copies := excludeNodes(s.Nodes, survivors...), excludeNodes(s.ListRegionNodes(1), s.ListReplicaNodes(rootID)...)
		s.Scheduler.RunFor(time.Second)
		stopNodes(lostNodes...)
		s.RecoverGroups(newRootRecovery(), survivors...)
		s.partitionNodes(survivors...)
		restartNodes(excludeNodes(lostNodes, copies...)...)
		for _, copied := range copies {
			startOnCopy(copied)
		}
		createConfirmationFiles(node.ConfirmationFileName, copies...)
		s.waitForPut(RecoveryTimeout, "r01/key", lostNodes...)
		s.requireRootRefusesChanges("refused", lostNodes[0])
	})
}

func TestConfirmedCopiesWithoutRootLeaderBlockNoOtherRegion(t *testing.T) {
	runSeeds(t, recoveryOptions, func(s *scenario) {
		s.StopLoad()
		intact, copies := s.ListRegionNodes(0), s.ListRegionNodes(1)
		s.Scheduler.RunFor(time.Second)
		cutPower(excludeNodes(s.ListReplicaNodes(rootID), append(slices.Clone(intact), copies...)...))
		stopNodes(copies...)
		for _, copied := range copies {
			startOnCopy(copied)
		}
		createConfirmationFiles(node.ConfirmationFileName, copies...)
		s.Scheduler.RunFor(15 * time.Second)
		restartNodes(intact...)
		s.waitForPut(2*failoverTimeout, "r00/key", intact...)
	})
}

// selectBystander returns a node of region r00 without a replica of the root or of the cell.
func (s *scenario) selectBystander() *Node {
	return excludeNodes(s.ListRegionNodes(0), slices.Concat(s.ListReplicaNodes(rootID), s.ListReplicaNodes(s.cell.ID))...)[0]
}

func TestCutOffBystanderAdmitsNoSupersededMirroredCell(t *testing.T) {
	runSeeds(t, recoveryOptions, func(s *scenario) {
		s.MirrorPrefix("r02", "r01")
		s.StopLoad()
		lostNodes := s.ListRegionNodes(2)
		s.partitionNodes(append(slices.Clone(lostNodes), s.selectBystander())...)
		startLostNodes := cutPower(lostNodes)
		s.RecoverGroups(newPrefixRecovery("r02"), s.ListRegionNodes(1)...)
		startLostNodes()
		s.requireNoAdmission(RecoveryTimeout, s.cell.ID, lostNodes)
	})
}

func TestCutOffBystanderConfirmsNoSupersededRoot(t *testing.T) {
	runSeeds(t, recoveryOptions, func(s *scenario) {
		s.StopLoad()
		survivors := s.ListRegionNodes(1)
		lostNodes := excludeNodes(s.Nodes, append(slices.Clone(survivors), s.selectBystander())...)
		s.partitionNodes(survivors...)
		startLostNodes := cutPower(lostNodes)
		s.RecoverGroups(newRootRecovery(), survivors...)
		startLostNodes()
		s.waitForLeader(RecoveryTimeout, rootID, lostNodes...)
		s.Scheduler.RunFor(failoverTimeout)
		s.requireRootRefusesChanges("refused", lostNodes[0])
	})
}

func TestConfirmedRootAdmitsMirroredCellWithoutFormerRootNode(t *testing.T) {
	options := recoveryOptions
	options.NodesPerRegion = 4
	options.Tuning.Balancer = randomBalancerSettings
	runSeeds(t, options, func(s *scenario) {
		s.MirrorPrefix("r02", "r01")
		s.StopLoad()
		dead := excludeNodes(s.ListReplicaNodes(rootID), excludeNodes(s.Nodes, s.ListRegionNodes(0)...)...)[0]
		dead.PowerLoss()
		others, voters := excludeNodes(s.Nodes, dead), s.ListRegionNodes(2)
		s.WaitUntil(2*RecoveryTimeout, "the root has replaced the dead node", func() bool {
			root := voters[0].GetRunning().GetDirectory().Root
			return !root.HasNode(dead.GetID()) && !root.IsChanging()
		})
		s.Scheduler.RunFor(failoverTimeout)
		cutPower(others)()
		s.waitForPut(RecoveryTimeout, formatKey(s.cell, "first"), voters...)
		s.requireSuccess(s.confirmRoot(voters[0], dead))
		s.Scheduler.RunFor(time.Second)
		cutPower(s.ListRegionNodes(1))
		cutPower(voters)()
		s.waitForPut(RecoveryTimeout, formatKey(s.cell, "second"), voters...)
	})
}

func TestSupersededRootIsNotConfirmedByItsNewReplica(t *testing.T) {
	options := recoveryOptions
	options.Tuning.Balancer = randomBalancerSettings
	runSeeds(t, options, func(s *scenario) {
		s.StopLoad()
		survivors, bystander := s.ListRegionNodes(1), s.selectBystander()
		lostNodes := excludeNodes(s.Nodes, append(slices.Clone(survivors), bystander)...)
		s.partitionNodes(survivors...)
		cutPower(lostNodes)
		s.RecoverGroups(newRootRecovery(), survivors...)
		// The bystander is the only node that can take a further replica.
		returned := slices.DeleteFunc(slices.Clone(lostNodes), func(lost *Node) bool {
			return lost.RegionIndex == 0 && !slices.Contains(directory.ListNodes(s.Initial.Root.Voters), lost.GetID())
		})
		restartNodes(returned...)
		s.WaitUntil(3*RecoveryTimeout, "the superseded root has a replica on the bystander", func() bool {
			return bystander.GetRunning().GetDirectory().Root.HasNode(bystander.GetID())
		})
		s.Scheduler.RunFor(2 * failoverTimeout)
		s.requireRootRefusesChanges("refused", returned[0])
	})
}

func TestUnrecordedMirrorAdmitsNoSupersededCell(t *testing.T) {
	options := recoveryOptions
	options.Tuning.Balancer = randomBalancerSettings
	runSeeds(t, options, func(s *scenario) {
		s.MirrorPrefix("r02", "r01")
		s.StopLoad()
		lostNodes := s.ListRegionNodes(2)
		bystander := excludeNodes(s.ListRegionNodes(1), slices.Concat(s.ListReplicaNodes(rootID), s.ListReplicaNodes(s.cell.ID))...)[0]
		s.partitionNodes(append(slices.Clone(lostNodes), bystander)...)
		s.WaitUntil(3*RecoveryTimeout, "the cell has moved its mirror", func() bool { return bystander.GetGroup(s.cell.ID) != nil })
		s.Scheduler.RunFor(failoverTimeout)
		startLostNodes := cutPower(lostNodes)
		s.RecoverGroups(newPrefixRecovery(string(s.cell.Range.Start)), s.ListRegionNodes(0)...)
		startLostNodes()
		s.requireNoAdmission(RecoveryTimeout, s.cell.ID, lostNodes)
	})
}
