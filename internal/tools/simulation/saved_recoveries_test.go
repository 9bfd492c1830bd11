package simulation

import (
	"slices"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/node"
	"github.com/muralto/cutline/internal/platform/executor"
)

// stopSurvivorsAtEpochStart sends request, and kills survivors once one of them has the new epoch of group in its WAL.
// The tasks that save the directory wait for savingDelay on slowNodes.
func (s *scenario) stopSurvivorsAtEpochStart(
	request *cutlinev1.RecoverRequest, group directory.GroupID, survivors, slowNodes []*Node,
) {
	const savingDelay = 4 * time.Second
	for _, slow := range slowNodes {
		slow.GetProcess().SetExecutorDelay("disk", savingDelay)
	}
	s.Scheduler.RunFor(time.Second)
	request.AcceptDataLoss = true
	Request(survivors[0], 2*recoverTimeout, func(running *node.Node, respond func(*cutlinev1.RecoverResponse, error)) {
		survivors[0].sendRecovery(running, request, respond)
	}, func(*cutlinev1.RecoverResponse, error) {})
	s.WaitUntil(2*RecoveryTimeout, "the epoch has started", func() bool {
		return slices.ContainsFunc(survivors, func(survivor *Node) bool {
			return survivor.GetGroup(group) != nil && survivor.GetGroup(group).GetMembership().GetEpoch() > 0
		})
	})
	s.Scheduler.RunFor(50 * time.Millisecond)
	stopNodes(survivors...)
}

// requireNoEarlierEpoch requires that none of nodes admits a replica of epoch 0 of group.
func (s *scenario) requireNoEarlierEpoch(group directory.GroupID, nodes []*Node) {
	s.Scheduler.RunUntil(5*time.Second, func() bool {
		for _, returning := range nodes {
			replica := returning.GetGroup(group)
			if replica == nil || !replica.IsAdmitted() {
				continue
			}
			// A new learner knows no voters at first.
			isEarlier := replica.GetMembership().GetEpoch() == 0 && len(replica.GetMembership().Voters) > 0
			s.require(!isEarlier, "%s serves the earlier epoch", returning.Identity.Name)
		}
		return false
	})
}

func TestSurvivorsRememberStartedEpochOfCell(t *testing.T) {
	t.Parallel()
	for name, isSourceDown := range map[string]bool{"slow_source": false, "slow_root": true} {
		t.Run(name, func(t *testing.T) {
			runSeeds(t, recoveryOptions, func(s *scenario) {
				s.MirrorPrefix("r02", "r01")
				s.StopLoad()
				s.Scheduler.RunFor(3 * time.Second)
				source, lostNodes := s.findMirror(s.cell.ID), s.ListRegionNodes(2)
				survivors := excludeNodes(s.Nodes, lostNodes...)
				startLostNodes := cutPower(lostNodes)
				s.Scheduler.RunFor(3 * time.Second)
				slowNodes := survivors
				if isSourceDown {
					slowNodes = excludeNodes(survivors, source)
				}
				s.stopSurvivorsAtEpochStart(newPrefixRecovery("r02"), s.cell.ID, survivors, slowNodes)
				startLostNodes()
				if isSourceDown {
					survivors = slowNodes
				}
				restartNodes(survivors...)
				s.requireNoEarlierEpoch(s.cell.ID, lostNodes)
				source.Start()
				s.RecoverGroups(newPrefixRecovery("r02"), source)
			})
		})
	}
}

func TestSurvivorRemembersStartedEpochOfRoot(t *testing.T) {
	runSeeds(t, newSingleRegionRecoveryOptions(), func(s *scenario) {
		s.StopLoad()
		survivors, lostNodes := s.Nodes[2:], s.Nodes[:2]
		startLostNodes := cutPower(lostNodes)
		s.stopSurvivorsAtEpochStart(newRootRecovery(), rootID, survivors, survivors)
		survivors[0].Start()
		// The replica has not applied its log when the other nodes ask.
		survivors[0].GetProcess().SetExecutorStalled(executor.ConsensusLoopName, true)
		startLostNodes()
		s.requireNoEarlierEpoch(rootID, lostNodes)
		survivors[0].GetProcess().SetExecutorStalled(executor.ConsensusLoopName, false)
		s.RecoverGroups(newRootRecovery(), survivors...)
	})
}
