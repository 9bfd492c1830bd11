package simulation

import (
	"fmt"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/tools/checker"
	"github.com/muralto/cutline/internal/tools/simulation/environment"
)

// diskLoss damages the disk of a stopped node. witnessed is an image of it that all
// peers have seen it outgrow, and unwitnessed one that only replica A has.
type diskLoss func(s *scenario, victim *Node, witnessed, unwitnessed *environment.Snapshot)

var diskLosses = map[string]diskLoss{
	"empty_disk": func(_ *scenario, victim *Node, _, _ *environment.Snapshot) { victim.Machine.GetDisk().Wipe() },
	"old_copy": func(_ *scenario, victim *Node, _, unwitnessed *environment.Snapshot) {
		victim.Machine.GetDisk().RestoreFiles(unwitnessed)
	},
	"block_rollback": func(_ *scenario, victim *Node, witnessed, _ *environment.Snapshot) {
		victim.Machine.GetDisk().RestoreBlocks(witnessed)
	},
	"corrupt_wal": func(s *scenario, victim *Node, _, _ *environment.Snapshot) {
		s.damageFiles(victim, `/wal/\d+`, flipBits)
	},
}

// In this test writes commit on replicas A and B only. B then loses them while A is unreachable.
func TestDamagedReplicaFormsNoMajority(t *testing.T) {
	t.Parallel()
	for name, loseDisk := range diskLosses {
		for groupName, group := range map[string]directory.GroupID{"cell": directory.FirstCellID + 2, "root": rootID} {
			t.Run(groupName+"/"+name, func(t *testing.T) {
				options := scenarioOptions{Config: Config{RegionCount: 3}, meanDelay: 150 * time.Millisecond}
				options.Tuning.ReportInterval = 100 * time.Millisecond
				runScenario(t, options, func(s *scenario) { s.checkDiskLoss(group, loseDisk) })
			})
		}
	}
}

func (s *scenario) checkDiskLoss(group directory.GroupID, loseDisk diskLoss) {
	replicaA, followers := s.getRoles(group)
	replicaB, replicaC := followers[0], followers[1]
	lostID := replicaB.GetID()
	witnessed := replicaB.Machine.GetDisk().TakeSnapshot()
	s.Scheduler.RunFor(time.Second)
	s.partitionNodes(replicaA, replicaB)
	unwitnessed := replicaB.Machine.GetDisk().TakeSnapshot()

	// isReadable reports whether gateway returns the change that only A and B hold.
	var isReadable func(gateway *Node) bool
	if group == rootID {
		s.requireSuccess(s.createPin("minority", Target{Cut: s.getLatestCut(replicaA).Number}, replicaA))
		isReadable = func(gateway *Node) bool {
			err := s.getPinError("minority", gateway)
			s.require(checker.ClassifyError(err) != checker.OutcomeNotFound, "%s has lost an acknowledged pin", gateway.Identity.Name)
			return err == nil
		}
	} else {
		write := s.requireAcknowledged(s.putKey(formatKey(s.cell, "key"), replicaA))
		isReadable = func(gateway *Node) bool {
			read := s.getKey(string(write.Key), gateway)
			s.require(read.Outcome != checker.OutcomeNotFound, "%s has lost an acknowledged write", gateway.Identity.Name)
			return read.Outcome == checker.OutcomeOK && len(read.Rows) == 1
		}
	}

	replicaB.Kill()
	replicaB.MayLoseData = true
	loseDisk(s, replicaB, witnessed, unwitnessed)
	s.Network.Heal()
	s.partitionNodes(replicaA)
	replicaB.Start()
	term := s.GetTerm(group)
	hasLeader := s.Scheduler.RunUntil(6*time.Second, func() bool { return isLeader(replicaB, group) || isLeader(replicaC, group) })
	s.require(!hasLeader, "B and C have elected a leader of group %d", group)
	for _, gateway := range followers {
		s.require(!isReadable(gateway), "%s serves group %d without A", gateway.Identity.Name, group)
	}
	if group != rootID {
		write := s.putKey(formatKey(s.cell, "refused"), replicaC)
		s.require(write.Outcome == checker.OutcomeRefused, "a put without A ended as %s: %s", write.Outcome, write.Error)
	}
	s.require(s.GetTerm(group) == term, "group %d committed in term %d without A", group, s.GetTerm(group))

	s.Network.Heal()
	s.WaitUntil(RecoveryTimeout, "B has been replaced", func() bool { return replicaB.GetID() != lostID && s.IsHealthy() })
	s.require(!replicaA.GetGroup(group).GetMembership().HasNode(lostID), "node ID %d is still a member of group %d", lostID, group)
	for _, gateway := range s.ListReplicaNodes(group) {
		s.WaitUntil(failoverTimeout, gateway.Identity.Name+" returns the change", func() bool { return isReadable(gateway) })
	}
}

func TestDiskIsLostTwiceDuringReplacement(t *testing.T) {
	t.Parallel()
	// A replacement adds a learner, removes the lost voter and promotes the learner.
	// The first two steps can pass before the new node has started.
	for name, step := range map[string]struct {
		generation uint32
		isStarted  bool
	}{
		"joined": {1, false}, "started": {1, true}, "learner_added": {2, false}, "learner_started": {2, true},
		"voter_removed": {3, false}, "learner_promoted": {4, false},
	} {
		for groupName, group := range map[string]directory.GroupID{"cell": directory.FirstCellID, "root": rootID} {
			t.Run(groupName+"/"+name, func(t *testing.T) {
				runScenario(t, scenarioOptions{meanDelay: 100 * time.Millisecond}, func(s *scenario) {
					victim, survivors := s.getRoles(group)
					victim.MayLoseData = true
					wipeDisk := func() {
						victim.Kill()
						victim.Machine.GetDisk().Wipe()
						victim.Start()
					}
					firstID, secondID := victim.GetID(), directory.NodeID(len(s.Nodes)+1)
					wipeDisk()
					s.stepUntil(RecoveryTimeout, "the replacement has reached step "+name, func() bool {
						generation, hasJoined := uint32(0), false
						for _, survivor := range survivors {
							generation = max(generation, survivor.GetGroup(group).GetMembership().Generation)
							hasJoined = hasJoined || survivor.GetRunning().GetDirectory().GetNode(secondID) != nil
						}
						return hasJoined && generation == step.generation
					})
					s.stepUntil(RecoveryTimeout, "the new node has started", func() bool { return !step.isStarted || victim.GetID() == secondID })
					wipeDisk()
					s.waitForContainingCut(s.waitForPut(failoverTimeout, formatKey(s.cell, "key"), survivors...), survivors...)
					s.WaitUntil(RecoveryTimeout, "the second disk has been replaced", func() bool { return victim.GetID() > secondID && s.IsHealthy() })
					membership := victim.GetGroup(group).GetMembership()
					s.require(!membership.HasNode(firstID) && !membership.HasNode(secondID), "membership %v has lost node %d or %d", membership, firstID, secondID)
					// The new replica must count toward a majority.
					survivors[0].PowerLoss()
					s.waitForContainingCut(s.waitForPut(failoverTimeout, formatKey(s.cell, "key"), victim), victim)
				})
			})
		}
	}
}

func TestAllNodesResumeFromCopies(t *testing.T) {
	runScenario(t, scenarioOptions{Config: Config{CellsPerRegion: 2}, seedCount: 3}, func(s *scenario) {
		write := s.requireAcknowledged(s.putKey(formatKey(s.cell, "key"), s.Nodes...))
		for _, stopped := range s.Nodes {
			stopped.Kill()
			stopped.Machine.GetDisk().RestoreFiles(stopped.Machine.GetDisk().TakeSnapshot())
		}
		s.Nodes[0].Start()
		s.Nodes[1].Start()
		confirmCopies(s.Nodes[:2]...)
		s.Scheduler.RunFor(2 * time.Second)
		for _, group := range s.ListGroups() {
			s.require(!s.Nodes[0].GetGroup(group).IsAdmitted(), "group %d admitted a copy before every voter had answered", group)
		}
		s.Nodes[2].Start()
		s.waitForHealth()
		s.requireValue(write, s.Nodes...)

		// Once the copies are accepted, a majority is enough again.
		s.Scheduler.RunFor(time.Second)
		s.Nodes[0].PowerLoss()
		restartNodes(s.Nodes[1:]...)
		s.waitForPut(failoverTimeout, formatKey(s.cell, "key"), s.Nodes[1:]...)
	})
}

func TestIntactReplicaResumesWithoutFailedOne(t *testing.T) {
	runScenario(t, scenarioOptions{seedCount: 3}, func(s *scenario) {
		replicaA, followers := s.getRoles(s.cell.ID)
		replicaB, replicaC := followers[0], followers[1]
		s.partitionNodes(replicaC)
		write := s.requireAcknowledged(s.putKey(formatKey(s.cell, "key"), replicaA))
		cutPower([]*Node{replicaA, replicaB})
		s.Network.Heal()
		s.Scheduler.RunFor(time.Second)
		s.require(s.getKey(string(write.Key), replicaC).Outcome == checker.OutcomeRefused, "C did not refuse a get without a majority")
		replicaB.Start()
		s.waitForContainingCut(s.waitForPut(failoverTimeout, formatKey(s.cell, "later"), followers...), followers...)
		s.requireValue(write, replicaC)
	})
}

func TestNewNodeJoins(t *testing.T) {
	runScenario(t, scenarioOptions{Config: Config{RegionCount: 2}, seedCount: 2}, func(s *scenario) {
		const name = "added"
		founders := s.Nodes
		added := newNode(s.Cluster, 1, &cutlinev1.NodeIdentity{Name: name, Region: formatRegion(1), Zone: "z0", PeerAddress: name + ":peer", ClientAddress: name + ":client"})
		s.Nodes = append(s.Nodes, added)
		s.ResetLinks()
		added.Start()
		s.waitForHealth()
		expectedID := directory.NodeID(len(s.Nodes))
		for _, founder := range founders {
			s.WaitUntil(failoverTimeout, founder.Identity.Name+" knows the new node", func() bool { return founder.GetRunning().GetDirectory().GetNode(expectedID) != nil })
		}
		for round := range 2 {
			s.require(added.GetID() == expectedID, "the new node has ID %d; expected %d", added.GetID(), expectedID)
			for _, cell := range s.Initial.Cells {
				write := s.waitForPut(failoverTimeout, formatKey(cell, fmt.Sprint(round)), added)
				s.requireValue(write, added)
				s.waitForContainingCut(write, added)
			}
			restartNodes(added)
			s.waitForHealth()
		}
	})
}
