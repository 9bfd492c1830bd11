package simulation

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
)

func (s *scenario) isReportedReplicated(group directory.GroupID, gateway *Node, voters []*Node) bool {
	status := s.getStatus(gateway)
	names := status.Root.Voters
	if group != directory.RootGroupID {
		names = status.Cells[slices.IndexFunc(status.Cells, func(cell *cutlinev1.CellStatus) bool { return cell.Id == uint64(group) })].Replicas
	}
	return !slices.ContainsFunc(voters, func(voter *Node) bool { return !slices.Contains(names, voter.Identity.Name) })
}

// startReplacement replaces a destroyed follower, and returns once the leader has applied step (1 to 3).
func (s *scenario) startReplacement(group directory.GroupID, step uint32) (leader *Node, others []*Node) {
	leader, followers := s.getRoles(group)
	target, generation := s.findSubstitute(followers[0]), s.GetMembership(group).Generation+step
	followers[0].PowerLoss()
	s.RequestMove(group, followers[0], target)
	s.stepUntil(RecoveryTimeout, "the step is applied", func() bool { return s.GetMembership(group).Generation == generation })
	return leader, []*Node{followers[1], target}
}

// Until the other voters know that joint consensus has ended, they cannot elect a leader without the present one.
func TestReplacementIsNotReportedWhileItNeedsTheLeader(t *testing.T) {
	t.Parallel()
	for step, stepName := range map[uint32]string{2: "joint", 3: "removed"} {
		t.Run(stepName, func(t *testing.T) {
			runScenario(t, spareZoneOptions, func(s *scenario) {
				leader, others := s.startReplacement(s.cell.ID, step)
				for _, voter := range others {
					voter.SetDiskStalled(true)
				}
				var status *cutlinev1.Status
				var stop *cutlinev1.CheckStopResponse
				running := leader.GetRunning()
				running.Gateway.GetStatus(100*time.Millisecond, func(received *cutlinev1.Status, _ error) { status = received })
				running.CheckStop([]string{leader.Identity.Name}, 100*time.Millisecond, func(received *cutlinev1.CheckStopResponse, _ error) { stop = received })
				s.WaitUntil(time.Second, "the leader has answered", func() bool { return status != nil && stop != nil })
				for _, cell := range status.Cells {
					s.require(cell.Id != uint64(s.cell.ID) || cell.State == cutlinev1.CellState_CELL_STATE_DEGRADED, "the cell is %v", cell)
				}
				s.require(slices.ContainsFunc(stop.Problems, func(problem string) bool { return strings.HasPrefix(problem, fmt.Sprintf("cell %d ", s.cell.ID)) }),
					"the problems of stopping the leader are %q", stop.Problems)
				for _, voter := range others {
					voter.SetDiskStalled(false)
				}
			})
		})
	}
}

// All voters lose power as soon as the status lists the new one, and the leader stays down.
func TestReportedReplacementSurvivesLossOfLeader(t *testing.T) {
	t.Parallel()
	options := spareZoneOptions
	options.seedCount = 3
	for _, groupName := range []string{"cell", "root"} {
		t.Run(groupName, func(t *testing.T) {
			runScenario(t, options, func(s *scenario) {
				group := map[string]directory.GroupID{"cell": s.cell.ID, "root": directory.RootGroupID}[groupName]
				leader, others := s.startReplacement(group, 2)
				deadline := s.GetTrueTime() + RecoveryTimeout.Microseconds()
				for !s.isReportedReplicated(group, leader, others) {
					s.require(s.GetTrueTime() < deadline, "the status does not list the new voter")
				}
				leader.PowerLoss()
				restartNodes(others...)
				s.waitForLeader(RecoveryTimeout, group, others...)
			})
		})
	}
}
