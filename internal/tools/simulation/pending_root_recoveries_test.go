package simulation

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/muralto/cutline/internal/control/recovery"
	"github.com/muralto/cutline/internal/model/directory"
)

// pendingRootScenario has lost a majority of the root. The nodes of others have no root replica.
type pendingRootScenario struct {
	*scenario
	source                       *Node
	survivors, lostNodes, others []*Node
	startLostNodes               func()
}

func loseRootMajority(s *scenario) *pendingRootScenario {
	s.StopLoad()
	rootNodes := s.ListReplicaNodes(rootID)
	voters := slices.DeleteFunc(slices.Clone(rootNodes), func(holder *Node) bool {
		return !slices.Contains(directory.ListNodes(s.Initial.Root.Voters), holder.GetID())
	})
	lostNodes := voters[len(voters)/2:]
	p := &pendingRootScenario{
		scenario: s, survivors: excludeNodes(rootNodes, lostNodes...), lostNodes: lostNodes, others: excludeNodes(s.Nodes, rootNodes...),
	}
	p.startLostNodes = cutPower(p.lostNodes)
	s.Scheduler.RunFor(5 * time.Second)
	return p
}

// isolateSourceAtEpochStart leaves the source as the only node that knows of its epoch.
func (p *pendingRootScenario) isolateSourceAtEpochStart() {
	startRecovery(p.others[0], newRootRecovery())
	p.stepUntil(recoverTimeout, "the epoch has started", func() bool {
		index := slices.IndexFunc(p.survivors, func(survivor *Node) bool { return survivor.GetGroup(rootID).GetStartedEpoch() > 0 })
		p.source = p.survivors[max(0, index)]
		return index >= 0
	})
	p.partitionNodes(p.source)
	p.Scheduler.RunFor(time.Second)
}

func (p *pendingRootScenario) requireRootEpoch(expected directory.Epoch) {
	p.WaitUntil(RecoveryTimeout, "the root has a leader", func() bool { return p.FindLeader(rootID) != nil })
	epoch := p.FindLeader(rootID).GetGroup(rootID).GetMembership().GetEpoch()
	p.require(epoch == expected, "the root is in epoch %d, expected %d", epoch, expected)
}

func TestSurvivorsRememberPendingRecoveryOfRoot(t *testing.T) {
	runSeeds(t, recoveryOptions, func(s *scenario) {
		p := loseRootMajority(s)
		p.isolateSourceAtEpochStart()
		restartNodes(excludeNodes(excludeNodes(s.Nodes, p.lostNodes...), p.source)...)
		p.startLostNodes()
		for elapsed := time.Duration(0); elapsed < 2*recovery.PendingTimeout; elapsed += 5 * time.Second {
			s.requireNoEarlierEpoch(rootID, p.lostNodes)
		}
		// The cells do not wait for the root.
		s.waitForPut(failoverTimeout, formatKey(s.cell, "key"), p.others...)
		s.Network.Heal()
		s.RecoverGroups(newRootRecovery(), p.source)
		p.requireRootEpoch(1)
	})
}

func TestRootIsRecoveredAgainAfterLossOfPendingSource(t *testing.T) {
	runSeeds(t, recoveryOptions, func(s *scenario) {
		p := loseRootMajority(s)
		p.isolateSourceAtEpochStart()
		p.source.Kill()
		s.Network.Heal()
		p.startLostNodes()
		s.requireNoEarlierEpoch(rootID, p.lostNodes)
		request := newRootRecovery()
		_, err := s.requestRecovery(request, p.others[0])
		s.require(err != nil && strings.Contains(err.Error(), p.source.Identity.Name), "the command returned %v, expected a refusal", err)
		request.ReplaceSource = true
		s.RecoverGroups(request, p.others[0])
		p.requireRootEpoch(2)
		p.source.Start()
	})
}

// The node of the command dies after the survivors have stored the pending recovery, and before it reserves the epoch.
func TestPendingRecoveryOfRootWithoutStartIsAbandoned(t *testing.T) {
	runSeeds(t, recoveryOptions, func(s *scenario) {
		p := loseRootMajority(s)
		gateway, stalled := p.others[0], p.others[len(p.others)-1]
		stalled.GetProcess().SetExecutorStalled("control", true)
		startRecovery(gateway, newRootRecovery())
		s.Scheduler.RunFor(4 * time.Second)
		restartNodes(gateway, stalled)
		p.startLostNodes()
		s.requireNoEarlierEpoch(rootID, p.lostNodes)
		s.Scheduler.RunFor(recovery.PendingTimeout)
		p.requireRootEpoch(0)
	})
}

// Each write of the node record of one survivor ends after the call that waits for it.
func TestRepeatedRecoverySucceedsBesideSlowDisk(t *testing.T) {
	runSeeds(t, recoveryOptions, func(s *scenario) {
		s.MirrorPrefix("r02", "r01")
		s.StopLoad()
		others := excludeNodes(excludeNodes(s.Nodes, s.ListRegionNodes(2)...), s.ListReplicaNodes(rootID)...)
		gateway, slow := others[0], others[1]
		cutPower(s.ListRegionNodes(2))
		s.Scheduler.RunFor(5 * time.Second)
		slow.GetProcess().SetExecutorStalled("control", true)
		_, err := s.requestRecovery(newPrefixRecovery("r02"), gateway)
		s.require(err != nil && strings.Contains(err.Error(), slow.Identity.Name), "the first command returned %v", err)
		slow.GetProcess().SetExecutorStalled("control", false)
		s.Scheduler.RunFor(50 * time.Millisecond)
		slow.GetProcess().SetExecutorStalled("control", true)
		_, err = s.requestRecovery(newPrefixRecovery("r02"), gateway)
		s.requireSuccess(err)
		slow.GetProcess().SetExecutorStalled("control", false)
		s.RecoverGroups(newPrefixRecovery("r02"), gateway)
	})
}

// The directory of the first recovery lists only its source, which is then lost.
func TestNodesFindRootThatWasRecoveredFromFencedReplica(t *testing.T) {
	runSeeds(t, recoveryOptions, func(s *scenario) {
		p := loseRootMajority(s)
		startRecovery(p.others[0], newRootRecovery())
		s.stepUntil(recoverTimeout, "the root has a leader", func() bool { return s.FindLeader(rootID) != nil })
		source := s.FindLeader(rootID)
		// No learner can copy the root.
		for _, other := range excludeNodes(excludeNodes(s.Nodes, p.lostNodes...), source) {
			other.GetProcess().SetExecutorStalled("recovery", true)
		}
		s.stepUntil(recoverTimeout, "a node has the directory", func() bool { return p.others[0].GetRunning().GetDirectory().Root.GetEpoch() == 1 })
		cluster := p.others[0].GetRunning().GetDirectory()
		source.Kill()
		survivors := excludeNodes(excludeNodes(s.Nodes, p.lostNodes...), source)
		for _, survivor := range survivors {
			survivor.GetProcess().SetExecutorStalled("recovery", false)
		}
		p.startLostNodes()
		absent := p.others[1]
		absent.Kill()
		s.Scheduler.RunFor(10 * time.Second)
		request := newRootRecovery()
		request.ReplaceSource = true
		s.RecoverGroups(request, p.others[0])
		second := s.FindLeader(rootID)
		s.require(!cluster.Root.HasNode(second.GetID()), "the directory lists the second source %s", second.Identity.Name)
		absent.Start()
		for _, running := range excludeNodes(s.Nodes, source) {
			s.WaitUntil(2*RecoveryTimeout, running.Identity.Name+" has the directory", func() bool {
				return running.GetRunning() != nil && running.GetRunning().GetDirectory().Root.GetEpoch() == 2
			})
		}
		source.Start()
	})
}
