package simulation

import (
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/node"
)

// The copy is admitted with the last entry of a voter that is then lost. It supports no candidate without that entry.
func TestCopyThatAwaitsLostEntryIsRecovered(t *testing.T) {
	runScenario(t, recoveryOptions, func(s *scenario) {
		leader, followers := s.getRoles(s.cell.ID)
		copied, key := followers[0], formatKey(s.cell, "key")
		s.blockLinks([]*Node{leader}, followers[1:])
		copied.Kill()
		s.putKey(key, leader)
		restartOnCopies(copied)
		s.stepUntil(failoverTimeout, "the copy is admitted", func() bool {
			replica := copied.GetGroup(s.cell.ID)
			return replica != nil && replica.IsAdmitted()
		})
		leader.PowerLoss()
		s.partitionNodes(leader)
		s.Scheduler.RunFor(failoverTimeout)
		s.require(s.FindLeader(s.cell.ID) == nil, "the survivors have elected a leader")
		s.RecoverGroups(newPrefixRecovery(key), followers...)
		s.waitForPut(failoverTimeout, key, followers...)
	})
}

// A mirror hears from the child of a split, but never receives the split. Every other trace of the child is then lost.
func TestEmptyChildOfLostSplitIsDiscarded(t *testing.T) {
	runScenario(t, recoveryOptions, func(s *scenario) {
		s.MirrorPrefix("r02", "r01")
		mirror, lostNodes := s.findMirror(s.cell.ID), s.ListRegionNodes(2)
		s.blockLinks(lostNodes, excludeNodes(s.Nodes, lostNodes...))
		s.waitForPut(failoverTimeout, formatKey(s.cell, "key"), lostNodes...)
		var child directory.GroupID
		s.ObserveSplits(func(_ *Node, split directory.Split) { child = split.Child })
		s.NewClient("splitter", lostNodes...).SplitCell([]byte(formatKey(s.cell, "child")), func(error) {})
		s.WaitUntil(failoverTimeout, "the cell has split", func() bool { return child != 0 })
		s.Scheduler.RunFor(200 * time.Millisecond)
		// The leaders hear no response, so they never send the missing entries.
		for _, sender := range lostNodes {
			s.Network.SetBlocked(sender.Machine, mirror.Machine, false)
		}
		s.stepUntil(failoverTimeout, "the mirror has the child", func() bool { return mirror.GetGroup(child) != nil })
		replaceDisks(lostNodes...)
		s.Network.Heal()
		s.RecoverGroups(newPrefixRecovery("r02"), mirror)
		s.WaitUntil(RecoveryTimeout, "the mirror has discarded the child", func() bool { return mirror.GetGroup(child) == nil })
		s.Scheduler.RunFor(time.Second)
		restartNodes(mirror)
	})
}

// The other voters of the child are gone, so they never admit its copy, and no tombstone names it.
func TestCopiedChildOfLostSplitIsFenced(t *testing.T) {
	t.Run("saved", func(t *testing.T) { checkCopiedChildIsFenced(t, true) })
	t.Run("unsaved", func(t *testing.T) { checkCopiedChildIsFenced(t, false) })
}

func checkCopiedChildIsFenced(t *testing.T, isSaved bool) {
	runScenario(t, recoveryOptions, func(s *scenario) {
		s.MirrorPrefix("r02", "r01")
		mirror, lostNodes, key := s.findMirror(s.cell.ID), s.ListRegionNodes(2), formatKey(s.cell, "child")
		s.partitionNodes(lostNodes...)
		s.ObserveSplits(func(_ *Node, split directory.Split) {
			lostNodes[0].GetProcess().SetExecutorStalled(node.FlushExecutor, !isSaved && split.Child != 0)
		})
		s.splitAt(key, lostNodes...)
		s.ObserveSplits(nil)
		child, lostWrite := s.FindCell([]byte(key)).ID, s.waitForPut(failoverTimeout, key, lostNodes...)
		s.Scheduler.RunFor(failoverTimeout)
		cutPower(lostNodes)
		s.Network.Heal()
		s.RecoverGroups(newPrefixRecovery("r02"), mirror)
		replaceDisks(lostNodes[1:]...)
		restartOnCopies(lostNodes[0])
		s.waitForHealth()
		s.require(s.hasFencedWrite(lostNodes[0], child, lostWrite), "the fenced child lacks its write")
	})
}

// The copied mirror admits the child of a split that it has not applied, and then repeats that split as the source.
func TestCopiedSourceLeadsChildOfRepeatedSplit(t *testing.T) {
	runScenario(t, recoveryOptions, func(s *scenario) {
		s.MirrorPrefix("r02", "r01")
		mirror, lostNodes, key := s.findMirror(s.cell.ID), s.ListRegionNodes(2), formatKey(s.cell, "child")
		mirror.Kill()
		// The log then no longer reaches back to the mirror, which therefore receives no entry.
		for range 64 {
			s.executeOperation(&cutlinev1.Operation{
				Type: cutlinev1.OperationType_OPERATION_TYPE_PUT, Key: []byte(key), Value: make([]byte, 4<<10),
			}, lostNodes...)
		}
		s.Scheduler.RunFor(failoverTimeout)
		s.splitAt(key, lostNodes...)
		s.waitForPut(failoverTimeout, key, lostNodes...)
		restartOnCopies(mirror)
		childID := s.FindCell([]byte(key)).ID
		s.stepUntil(failoverTimeout, "the child is admitted", func() bool {
			child := mirror.GetGroup(childID)
			return child != nil && child.IsAdmitted()
		})
		cutPower(lostNodes)
		s.partitionNodes(lostNodes...)
		s.RecoverGroups(newPrefixRecovery("r02"), mirror)
		s.waitForPut(failoverTimeout, key, mirror)
	})
}
