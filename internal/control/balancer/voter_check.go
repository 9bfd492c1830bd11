package balancer

import (
	"fmt"
	"slices"

	"github.com/muralto/cutline/internal/model/directory"
)

// CheckVoters is CheckStop from the view of a remaining node: it fails if the voters of this node would not count once
// another node stops. From its first success on, a voter must lag for as long as status tolerates, so that a burst of
// writes fails no probe. done runs once, on any goroutine.
func (s *Service) CheckVoters(done func(error)) {
	var groups []directory.GroupID
	asked, isFull := []directory.NodeID{s.self}, s.config.GetSpace().IsFull
	for _, group := range s.config.Host.ListGroups() {
		voters := directory.ListNodes(group.GetMembership().ListVoters())
		if !slices.Contains(voters, s.self) {
			continue
		}
		groups = append(groups, group.GetID())
		if isFull {
			asked = append(asked, voters...)
		} else if leader := group.GetLeader(); leader != 0 {
			asked = append(asked, leader)
		}
	}
	slices.Sort(asked)
	s.collectReports(slices.Compact(asked), callTimeout, func(reports reportTable) {
		leaders := reports.indexLeaders()
		for _, group := range groups {
			led, hasLeader := leaders[group]
			if !hasLeader && s.hasCaughtUp {
				continue
			}
			if !hasLeader || s.isOwnVoterBehind(led) {
				done(fmt.Errorf("the replica of group %d has not caught up with a leader", group))
				return
			}
			if isFull && s.isNeededAfterStop(led, reports) {
				done(fmt.Errorf("the disk or the memory of the node is full, so cell %d would refuse puts if another node stopped", group))
				return
			}
		}
		s.hasCaughtUp = true
		done(nil)
	})
}

func (s *Service) isOwnVoterBehind(led leaderReport) bool {
	if s.hasCaughtUp {
		return slices.Contains(directory.ListNodes(led.LaggingVoters), s.self)
	}
	return slices.Contains(led.listLaggingVoters(), s.self)
}

// isNeededAfterStop reports whether the stop of one other voter of led would leave it without a majority with space.
func (s *Service) isNeededAfterStop(led leaderReport, reports reportTable) bool {
	return slices.ContainsFunc(directory.ListNodes(led.Membership.ListVoters()), func(other directory.NodeID) bool {
		return other != s.self && reports.findNeededFullNode(led, []directory.NodeID{other}) != 0
	})
}
