package simulation

import (
	"slices"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/node"
)

// measureCutDelays asks each of readers every 50 ms for the next cut to be sealed, and returns its longest wait.
func (s *scenario) measureCutDelays(readers []*Node, duration time.Duration) map[*Node]time.Duration {
	const interval = 50 * time.Millisecond
	delays, pendingCount := map[*Node]time.Duration{}, 0
	for range duration / interval {
		sentAt := s.Scheduler.GetTime()
		for _, reader := range readers {
			pendingCount++
			Request(reader, 2*failoverTimeout, func(running *node.Node, respond func(*cutlinev1.Cut, error)) {
				selector := &cutlinev1.GetCutRequest_SealedBy{SealedBy: running.Gateway.GetClusterTime()}
				running.Root.GetCut(&cutlinev1.GetCutRequest{Selector: selector}, failoverTimeout, respond)
			}, func(_ *cutlinev1.Cut, err error) {
				s.requireSuccess(err)
				delays[reader] = max(delays[reader], s.Scheduler.GetTime()-sentAt)
				pendingCount--
			})
		}
		s.Scheduler.RunFor(interval)
	}
	s.WaitUntil(2*failoverTimeout, "all requests are answered", func() bool { return pendingCount == 0 })
	return delays
}

// moveRootReplica starts to move the root replica with index to another node of its region.
func (s *scenario) moveRootReplica(index int) (target *Node) {
	replicas, group := s.ListReplicaNodes(rootID), s.FindLeader(rootID).GetGroup(rootID)
	target = excludeNodes(s.ListRegionNodes(replicas[index].RegionIndex), replicas...)[1]
	current := group.GetMembership()
	nodes := directory.ListNodes(current.ListReplicas())
	nodes[index] = target.GetID()
	group.ChangeMembership(current.Generation, slices.Clip(nodes[:len(current.Voters)]), nodes[len(current.Voters):])
	return target
}

func TestMoveOfRootReplicaAddsLittleLag(t *testing.T) {
	options := scenarioOptions{seedCount: 1, meanDelay: 200 * time.Millisecond}
	options.Config = Config{RegionCount: 4, NodesPerRegion: 4, Tuning: node.Tuning{RetainedLogBytes: 1 << 20}}
	runSeeds(t, options, func(s *scenario) {
		s.StartTraffic(TrafficConfig{Rate: 400, Cells: s.Initial.Cells[:1], Gateways: s.ListRegionNodes(0)})
		s.measureCutDelays(s.Nodes, time.Second)
		baseline := s.measureCutDelays(s.Nodes, time.Second)
		for _, index := range []int{3, 1, 0} {
			maxRise := 80 * time.Millisecond
			if index == 0 {
				// The leader needs an election, and then a probe of each follower.
				maxRise = 330 * time.Millisecond
			}
			target := s.moveRootReplica(index)
			delays := s.measureCutDelays(s.Nodes, 4*time.Second)
			s.require(s.GetMembership(rootID).HasNode(target.GetID()), "replica %d has not moved", index)
			for _, reader := range s.Nodes {
				rise := delays[reader] - baseline[reader]
				s.require(rise < maxRise, "the move of replica %d has delayed a cut on %s by %v",
					index, reader.Identity.Name, rise)
			}
		}
	})
}
