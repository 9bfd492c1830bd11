package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/muralto/cutline/internal/node"
)

// A replica applies committed entries before its own WAL has synced them. While only its WAL is
// stalled, its checkpoints, splits and removal therefore get ahead of the log that a power loss leaves.
func TestPowerLossAfterApplyingUnsyncedEntries(t *testing.T) {
	t.Parallel()
	actions := map[string]func(s *scenario, victim *Node){
		"checkpoint": func(s *scenario, victim *Node) {
			files := listFiles(victim, formatGroupPath(s.cell.ID))
			s.stepUntil(time.Second, "the victim has begun a checkpoint", func() bool { return !slices.Equal(files, listFiles(victim, formatGroupPath(s.cell.ID))) })
		},
		"split": func(s *scenario, victim *Node) {
			s.splitAt(formatKey(s.cell, "middle"), s.Nodes...)
			child := s.FindCell([]byte(formatKey(s.cell, "middle"))).ID
			s.stepUntil(time.Second, "the victim has created the child", func() bool { return victim.GetGroup(child) != nil })
		},
		"removal": func(s *scenario, victim *Node) {
			s.require(s.RequestMove(s.cell.ID, victim, s.findSubstitute(victim)), "cell %d did not start a move", s.cell.ID)
			s.stepUntil(failoverTimeout, "the victim is removed", func() bool { return !s.GetMembership(s.cell.ID).HasNode(victim.GetID()) })
		},
	}
	options := scenarioOptions{Config: Config{NodesPerRegion: 6, Tuning: node.Tuning{FlushInterval: 100 * time.Millisecond}}, meanDelay: 100 * time.Millisecond}
	for name, runAction := range actions {
		for index, role := range []string{"leader", "follower"} {
			t.Run(name+"/"+role, func(t *testing.T) {
				runScenario(t, options, func(s *scenario) {
					leader, followers := s.getRoles(s.cell.ID)
					victim := []*Node{leader, followers[0]}[index]
					victim.GetProcess().SetExecutorStalled("wal", true)
					first := s.requireAcknowledged(s.putKey(formatKey(s.cell, "first"), victim))
					s.requireValue(first, victim)
					runAction(s, victim)
					second := s.waitForPut(failoverTimeout, formatKey(s.cell, "second"), s.Nodes...)
					s.Scheduler.RunFor(chooseDuration(s.random, 100*time.Millisecond, 500*time.Millisecond))
					restartNodes(chooseElement(s.random, [][]*Node{{victim}, s.Nodes})...)
					s.waitForHealth()
					s.requireValue(first, victim)
					s.requireValue(second, victim)
					s.requireEqualReplicas()
				})
			})
		}
	}
}
