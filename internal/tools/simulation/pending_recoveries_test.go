package simulation

import (
	"strings"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/control/recovery"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/node"
	"github.com/muralto/cutline/internal/tools/checker"
)

// stopSurvivorsAtDecision kills survivors once the root has recorded a recovery of prefix. None has saved that directory.
func (s *scenario) stopSurvivorsAtDecision(prefix string, survivors []*Node) {
	for _, survivor := range survivors {
		survivor.GetProcess().SetExecutorDelay("disk", 4*time.Second)
	}
	s.Scheduler.RunFor(time.Second)
	request := newPrefixRecovery(prefix)
	request.AcceptDataLoss = true
	s.WaitUntil(2*RecoveryTimeout, "the root has recorded the recovery", func() bool {
		_, err := s.requestRecovery(request, survivors[0])
		return err == nil
	})
	stopNodes(survivors...)
}

func TestSurvivorsRememberDecidedRecovery(t *testing.T) {
	t.Parallel()
	for name, isRootDown := range map[string]bool{"all_survivors": false, "only_source": true} {
		t.Run(name, func(t *testing.T) {
			runSeeds(t, recoveryOptions, func(s *scenario) {
				s.MirrorPrefix("r02", "r01")
				s.StopLoad()
				s.Scheduler.RunFor(3 * time.Second)
				source, lostNodes := s.findMirror(s.cell.ID), s.ListRegionNodes(2)
				survivors := excludeNodes(s.Nodes, lostNodes...)
				startLostNodes := cutPower(lostNodes)
				s.Scheduler.RunFor(3 * time.Second)
				s.stopSurvivorsAtDecision("r02", survivors)
				startLostNodes()
				if isRootDown {
					source.Start()
					for elapsed := time.Duration(0); elapsed < 2*recovery.PendingTimeout; elapsed += 5 * time.Second {
						s.requireNoEarlierEpoch(s.cell.ID, lostNodes)
					}
					survivors = excludeNodes(survivors, source)
				}
				restartNodes(survivors...)
				s.requireNoEarlierEpoch(s.cell.ID, lostNodes)
				s.RecoverGroups(newPrefixRecovery("r02"), source)
			})
		})
	}
}

// The node of the command dies after the source has stored the pending recovery, and before it calls the root.
func TestPendingRecoveryWithoutDecisionIsAbandoned(t *testing.T) {
	runSeeds(t, recoveryOptions, func(s *scenario) {
		s.MirrorPrefix("r02", "r01")
		s.StopLoad()
		write := s.waitForPut(failoverTimeout, formatKey(s.cell, "kept"), s.Nodes...)
		gateway, lostNodes := s.ListRegionNodes(0)[1], s.ListRegionNodes(2)
		startLostNodes := cutPower(lostNodes)
		s.Scheduler.RunFor(5 * time.Second)
		// The command waits for the response of this node.
		stalled := s.ListRegionNodes(0)[2]
		stalled.GetProcess().SetExecutorStalled("control", true)
		request := newPrefixRecovery("r02")
		request.AcceptDataLoss = true
		Request(gateway, recoverTimeout, func(running *node.Node, respond func(*cutlinev1.RecoverResponse, error)) {
			gateway.sendRecovery(running, request, respond)
		}, func(*cutlinev1.RecoverResponse, error) {})
		s.Scheduler.RunFor(4 * time.Second)
		restartNodes(gateway, stalled)
		startLostNodes()
		s.requireNoEarlierEpoch(s.cell.ID, lostNodes)
		s.Scheduler.RunFor(recovery.PendingTimeout)
		s.requireRecovery([]*checker.Operation{write})
		epoch := gateway.GetRunning().GetDirectory().GetMembership(s.cell.ID).GetEpoch()
		s.require(epoch == directory.Epoch(0), "the cell is in epoch %d, expected 0", epoch)
	})
}

// startRecovery sends request to gateway. The result is nil until the command has failed.
func startRecovery(gateway *Node, request *cutlinev1.RecoverRequest) *error {
	result := new(error)
	Request(gateway, recoverTimeout, func(running *node.Node, respond func(*cutlinev1.RecoverResponse, error)) {
		gateway.sendRecovery(running, request, respond)
	}, func(_ *cutlinev1.RecoverResponse, err error) { *result = err })
	return result
}

// The region is cut off once the root has the recovery, and the voter that has kept running has only the pending recovery.
func TestRunningVoterAdmitsNoneDuringPendingRecovery(t *testing.T) {
	runSeeds(t, recoveryOptions, func(s *scenario) {
		s.MirrorPrefix("r02", "r01")
		s.StopLoad()
		region, rootNodes := s.ListRegionNodes(2), s.ListReplicaNodes(directory.RootGroupID)
		survivor := excludeNodes(region, rootNodes...)[0]
		lostNodes := excludeNodes(region, survivor)
		startLostNodes := cutPower(lostNodes)
		s.Scheduler.RunFor(5 * time.Second)
		gateway := s.FindLeader(directory.RootGroupID)
		startRecovery(gateway, newPrefixRecovery("r02"))
		s.stepUntil(recoverTimeout, "the root has recorded the recovery", func() bool {
			return gateway.GetRunning().GetDirectory().RecoveryVersion != 0
		})
		s.partitionNodes(region...)
		startLostNodes()
		for elapsed := time.Duration(0); elapsed < 2*recovery.PendingTimeout; elapsed += 5 * time.Second {
			s.requireNoEarlierEpoch(s.cell.ID, lostNodes)
		}
		s.require(survivor.GetRunning().GetDirectory().RecoveryVersion == 0, "the directory has reached the survivor")
		s.Network.Heal()
		s.RecoverGroups(newPrefixRecovery("r02"), gateway)
		s.waitForPut(RecoveryTimeout, formatKey(s.cell, "key"), region...)
	})
}

// requireUnchangedEpoch waits for the end of the command with result, which must fail with a text that contains expected.
func (s *scenario) requireUnchangedEpoch(gateway *Node, result *error, expected string) {
	s.WaitUntil(recoverTimeout, "the command has failed", func() bool { return *result != nil })
	s.require(strings.Contains((*result).Error(), expected), "the command returned %v, expected %q", *result, expected)
	s.Scheduler.RunFor(recovery.PendingTimeout)
	s.require(gateway.GetRunning().GetDirectory().RecoveryVersion == 0, "the root has recorded a recovery")
}

// The lost voters start too late for the second survey, and get replies that name no pending recovery.
func TestRecoveryFailsIfVotersStartBeforePendingRecovery(t *testing.T) {
	runSeeds(t, recoveryOptions, func(s *scenario) {
		s.MirrorPrefix("r02", "r01")
		s.StopLoad()
		gateway := excludeNodes(s.ListRegionNodes(0), s.ListReplicaNodes(directory.RootGroupID)...)[0]
		lostNodes := s.ListRegionNodes(2)
		startLostNodes := cutPower(lostNodes)
		s.Scheduler.RunFor(5 * time.Second)
		// After this plan, the surveys of gateway do not wait for lostNodes.
		request := newPrefixRecovery("r02")
		request.AcceptDataLoss = false
		_, err := s.requestRecovery(request, gateway)
		s.requireSuccess(err)
		for _, lost := range lostNodes {
			s.Network.SetBlocked(lost.Machine, gateway.Machine, true)
		}
		result := startRecovery(gateway, newPrefixRecovery("r02"))
		s.Scheduler.RunFor(2200 * time.Millisecond)
		startLostNodes()
		s.requireUnchangedEpoch(gateway, result, "has started during the command")
		s.Network.Heal()
		s.waitForPut(RecoveryTimeout, formatKey(s.cell, "key"), lostNodes...)
	})
}

// A survivor without the pending recovery would tell returning nodes that it knows all recoveries.
func TestRecoveryFailsIfSurvivorMissesPendingRecovery(t *testing.T) {
	runSeeds(t, recoveryOptions, func(s *scenario) {
		s.MirrorPrefix("r02", "r01")
		s.StopLoad()
		others := excludeNodes(excludeNodes(s.Nodes, s.ListRegionNodes(2)...), s.ListReplicaNodes(directory.RootGroupID)...)
		gateway, isolated := others[1], others[0]
		cutPower(s.ListRegionNodes(2))
		s.Scheduler.RunFor(5 * time.Second)
		result := startRecovery(gateway, newPrefixRecovery("r02"))
		s.Scheduler.RunFor(time.Second)
		s.partitionNodes(isolated)
		s.requireUnchangedEpoch(gateway, result, isolated.Identity.Name+" has not stored")
		s.Network.Heal()
		s.RecoverGroups(newPrefixRecovery("r02"), gateway)
	})
}
