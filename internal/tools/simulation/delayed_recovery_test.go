package simulation

import (
	"testing"
	"time"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/node"
	"github.com/muralto/cutline/internal/root/state"
)

// A node abandons its pending recovery if GetCommittedDirectory lacks it, and then admits the lost majority.
func TestDelayedRecoveryHasNoEffectAfterCommittedDirectory(t *testing.T) {
	runSeeds(t, recoveryOptions, func(s *scenario) {
		const delay = 12 * time.Second
		s.StopLoad()
		region := s.ListRegionNodes(2)
		lostNodes := excludeNodes(region, s.ListReplicaNodes(rootID)...)
		source := excludeNodes(region, lostNodes...)[0]
		cutPower(lostNodes)
		s.Scheduler.RunFor(5 * time.Second)
		leader := s.FindLeader(rootID)
		gateway := excludeNodes(s.ListReplicaNodes(rootID), leader, source)[0]
		for _, receiver := range excludeNodes(s.Nodes, gateway) {
			link := s.Network.GetLink(gateway.Machine, receiver.Machine)
			link.Latency = delay
			s.Network.SetLink(gateway.Machine, receiver.Machine, link)
		}
		voter := s.cell.Membership.Voters[0]
		recovery := state.CellRecovery{
			Cell: s.cell.ID, Membership: directory.Epoch(1).NewMembership(voter),
			Recovery: directory.Recovery{SourceNode: voter.GetNode(), SourceCell: s.cell.ID},
		}
		gateway.GetRunning().Root.RecoverCells([]state.CellRecovery{recovery}, time.Second, func(*directory.Directory, error) {})
		s.Scheduler.RunFor(8 * time.Second)
		committed, err := awaitRequest(s, leader, func(running *node.Node, respond func(*directory.Directory, error)) {
			running.Root.GetCommittedDirectory(attemptTimeout, respond)
		})
		s.requireSuccess(err)
		s.require(committed.RecoveryVersion == 0, "the recovery has arrived before the delay of %v", delay)
		s.Scheduler.RunFor(delay)
		s.require(leader.GetRunning().GetDirectory().RecoveryVersion == 0, "the root has recorded the abandoned recovery")
	})
}
