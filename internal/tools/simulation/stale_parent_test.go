package simulation

import (
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
)

// One mirror has applied a split and has given up the child. The other has missed the split, and has the keys of both.
func TestKnownBugChildInStaleParentHasNoSource(t *testing.T) {
	runSeeds(t, getLightRecoveryOptions(), func(s *scenario) {
		s.MirrorPrefix("r02", "r00", "r01")
		s.StopLoad()
		lostNodes, childKey := s.ListRegionNodes(2), formatKey(s.cell, "child")
		childWrite := s.waitForPut(failoverTimeout, childKey, lostNodes...)
		s.Scheduler.RunFor(time.Second)
		mirrors := s.findNodes(s.GetMembership(s.cell.ID).ListMirrors())
		staleMirror := excludeNodes(mirrors, s.ListRegionNodes(1)...)[0]
		startStaleNodes := cutPower(s.ListRegionNodes(0))
		s.splitAt(childKey, lostNodes...)
		var child directory.Cell
		s.WaitUntil(RecoveryTimeout, "the directory has the split", func() bool {
			cluster := lostNodes[0].GetRunning().GetDirectory()
			child = cluster.Cells[cluster.FindCellIndex([]byte(childKey))]
			return child.ID != s.cell.ID
		})
		operator := s.NewClient("operator", lostNodes...)
		s.requireSuccess(Await(s.Cluster, func(done func(error)) { operator.SetMirrors(childKey, []string{"r00"}, done) }))
		s.WaitUntil(RecoveryTimeout, "region r01 has no replica of the child", func() bool {
			for _, holder := range s.ListRegionNodes(1) {
				if holder.GetRunning().Host.GetGroup(child.ID) != nil {
					return false
				}
			}
			return true
		})
		parentWrite := s.waitForPut(failoverTimeout, formatKey(s.cell, "a"), lostNodes...)
		s.Scheduler.RunFor(time.Second)
		cutPower(lostNodes)
		startStaleNodes()
		s.Scheduler.RunFor(5 * time.Second)
		response, err := s.requestRecovery(newPrefixRecovery("r02"), s.ListRegionNodes(1)...)
		s.requireSuccess(err)
		s.Scheduler.RunFor(failoverTimeout)
		s.requireValue(parentWrite, s.ListRegionNodes(1)...)
		state := findRecovery(response, child.ID).GetState()
		s.require(state == cutlinev1.RecoveryState_RECOVERY_STATE_NO_SOURCE, "the child has the state %v, so the known bug is fixed", state)
		s.require(s.hasFencedWrite(staleMirror, s.cell.ID, childWrite), "the fenced mirror lacks the key of the child")
	})
}
