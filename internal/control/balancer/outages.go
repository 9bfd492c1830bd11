package balancer

import (
	"maps"
	"slices"
	"time"

	"github.com/muralto/cutline/internal/model/directory"
)

// outageTable holds the elapsed time since which each watched node is down. Every node times
// the outages of its own peers, so a new balancer or leader need not start again.
type outageTable map[directory.NodeID]time.Duration

// updateOutages watches the members of the local groups, and any node that is down until it returns.
func (s *Service) updateOutages() {
	watched, cluster := make(map[directory.NodeID]bool), s.config.GetDirectory()
	for node := range s.outages {
		if described := cluster.GetNode(node); described == nil || described.Retired {
			continue
		}
		watched[node] = true
	}
	for _, group := range s.config.Host.ListGroups() {
		for _, member := range group.GetMembership().ListReplicas() {
			watched[member.GetNode()] = true
		}
	}
	maps.DeleteFunc(s.outages, func(node directory.NodeID, _ time.Duration) bool { return !watched[node] })
	for node := range watched {
		s.watchNode(node)
	}
}

// watchNode records whether node is down, and returns for how long.
func (s *Service) watchNode(node directory.NodeID) time.Duration {
	if s.config.Endpoint.IsLive(node) {
		delete(s.outages, node)
		return 0
	}
	now := s.config.Clock.GetElapsed()
	if _, isKnown := s.outages[node]; !isKnown {
		s.outages[node] = now
	}
	return now - s.outages[node]
}

func (s *Service) isDead(node directory.NodeID) bool {
	since, isDown := s.outages[node]
	return isDown && s.config.Clock.GetElapsed()-since >= s.config.ReplacementDelay
}

func (s *Service) listDeadNodes() []directory.NodeID {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(s.outages)), func(node directory.NodeID) bool { return !s.isDead(node) })
}
