package simulation

import (
	"testing"
	"time"
)

func TestUnstartedChildOfCopyIsSourceOfGrandchild(t *testing.T) {
	runSeeds(t, recoveryOptions, func(s *scenario) {
		s.MirrorPrefix("r02", "r01")
		s.StopLoad()
		mirror, lostNodes, key := s.findMirror(s.cell.ID), s.ListRegionNodes(2), formatKey(s.cell, "z")
		write := s.waitForPut(failoverTimeout, key, lostNodes...)
		s.Scheduler.RunFor(2 * time.Second)
		mirror.Kill()
		// The parent gets two rounds of replies from all voters, and the child only the reply of the leader. The leader
		// answers the first round before the splits.
		leader, followers := s.getRoles(s.cell.ID)
		s.blockLinks([]*Node{mirror}, excludeNodes(followers, mirror))
		startOnCopy(mirror)
		s.Scheduler.RunFor(time.Second)
		s.partitionNodes(mirror)
		s.splitAt(formatKey(s.cell, "y"), lostNodes...)
		s.splitAt(key, lostNodes...)
		s.Network.Heal()
		s.blockLinks([]*Node{mirror}, []*Node{leader})
		s.Scheduler.RunFor(4 * time.Second)
		s.Network.Heal()
		s.blockLinks([]*Node{mirror}, excludeNodes(followers, mirror))
		splitCount := s.countLogLines("split a cell")
		s.WaitUntil(failoverTimeout, "the mirror has split", func() bool { return s.countLogLines("split a cell") > splitCount })
		child := mirror.GetGroup(s.FindCell([]byte(formatKey(s.cell, "y"))).ID)
		s.require(child == nil || !child.IsAdmitted(), "the child is admitted on the mirror")
		cutPower(lostNodes)
		request := newPrefixRecovery("r02")
		request.AllowEmpty = true
		s.RecoverGroups(request, mirror)
		s.waitForPut(RecoveryTimeout, key+"later", mirror)
		s.requireValue(write, mirror)
	})
}

// The copy has missed the split, so its replica of the child has no data. That replica waits for the lost voter all the same.
func TestChildIsRecoveredIfItsSecondVoterIsEmptyOnCopy(t *testing.T) {
	runSeeds(t, getLightRecoveryOptions(), func(s *scenario) {
		s.StopLoad()
		source, followers := s.getRoles(s.cell.ID)
		copied, lost, key := followers[0], followers[1], formatKey(s.cell, "z")
		copied.Kill()
		s.splitAt(key, source)
		write := s.waitForPut(failoverTimeout, key, source)
		lost.Destroy()
		startOnCopy(copied)
		confirmCopies(copied)
		s.Scheduler.RunFor(failoverTimeout)
		s.RecoverGroups(newPrefixRecovery(""), source)
		s.waitForPut(RecoveryTimeout, key+"later", source)
		s.requireValue(write, source)
	})
}
