package simulation

import (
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
			running.Recover(request, recoverTimeout, respond)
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
