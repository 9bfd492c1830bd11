package simulation

import (
	"slices"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/node"
	"github.com/muralto/cutline/internal/tools/checker"
)

// clientAttemptTimeout is the timeout of the first two attempts of the Go client.
const clientAttemptTimeout = 2 * time.Second

// addOutputDelay adds delay to each message that sender sends.
func (s *scenario) addOutputDelay(sender *Node, delay time.Duration) {
	for _, receiver := range excludeNodes(s.Nodes, sender) {
		link := s.Network.GetLink(sender.Machine, receiver.Machine)
		link.Latency += delay
		s.Network.SetLink(sender.Machine, receiver.Machine, link)
	}
}

func (s *scenario) getCutError(gateway *Node, request *cutlinev1.GetCutRequest) error {
	_, err := awaitRequest(s, gateway, func(running *node.Node, respond func(*cutlinev1.Cut, error)) {
		running.Root.GetCut(request, clientAttemptTimeout, respond)
	})
	return err
}

// findRootFollower returns a follower of the root that is the only replica of its region, and the other nodes of that region.
func (s *scenario) findRootFollower() (follower *Node, neighbors []*Node) {
	_, followers := s.getRoles(directory.RootGroupID)
	follower = followers[0]
	return follower, slices.DeleteFunc(excludeNodes(s.Nodes, follower), func(other *Node) bool {
		return other.Identity.Region != follower.Identity.Region
	})
}

func TestCutLookupsAvoidRootReplicaWithSlowNetwork(t *testing.T) {
	runScenario(t, scenarioOptions{Config: Config{RegionCount: 3}, seedCount: 2}, func(s *scenario) {
		slow, gateways := s.findRootFollower()
		s.addOutputDelay(slow, 3*time.Second)
		s.Scheduler.RunFor(12 * time.Second)
		for range 12 {
			for _, gateway := range gateways {
				s.requireSuccess(s.getCutError(gateway, new(cutlinev1.GetCutRequest)))
			}
			s.Scheduler.RunFor(time.Second)
		}
		s.addOutputDelay(slow, -3*time.Second)
	})
}

func TestCutLookupsAvoidStalledCutLog(t *testing.T) {
	config := Config{RegionCount: 3, Retention: time.Hour}
	config.Tuning.SegmentCutCount = 4
	runScenario(t, scenarioOptions{Config: config, seedCount: 2}, func(s *scenario) {
		s.Scheduler.RunFor(45 * time.Second)
		stalled, gateways := s.findRootFollower()
		// A replica returns a pinned cut from its state, without a read of the cut log.
		number := uint64(10)
		for slices.ContainsFunc(s.History.Pins, func(pin *checker.Pin) bool { return pin.Cut == number }) {
			number++
		}
		// These lookups evict the cut from the cache of the cut log, which has 16 entries.
		for offset := range uint64(16) {
			s.requireSuccess(s.getCutError(stalled, &cutlinev1.GetCutRequest{Selector: &cutlinev1.GetCutRequest_Number{Number: 100 + offset}}))
		}
		stalled.GetProcess().SetExecutorStalled(node.ReadExecutor, true)
		request := &cutlinev1.GetCutRequest{Selector: &cutlinev1.GetCutRequest_Number{Number: number}}
		// The first attempts start together, before a read of the load can reveal the stall to their nodes.
		gateways = append(gateways, stalled)
		timeoutCount := 0
		for _, gateway := range gateways {
			Request(gateway, 2*clientAttemptTimeout, func(running *node.Node, respond func(*cutlinev1.Cut, error)) {
				running.Root.GetCut(request, clientAttemptTimeout, respond)
			}, func(_ *cutlinev1.Cut, err error) {
				if err != nil {
					timeoutCount++
				}
			})
		}
		s.Scheduler.RunFor(clientAttemptTimeout + pollInterval)
		for _, gateway := range gateways {
			s.requireSuccess(s.getCutError(gateway, request))
		}
		s.require(timeoutCount > 1, "the stall has failed the first attempt on %d nodes; expected at least 2", timeoutCount)
		stalled.GetProcess().SetExecutorStalled(node.ReadExecutor, false)
	})
}

func TestRemoteGetsAvoidNodeWithSlowNetwork(t *testing.T) {
	runScenario(t, scenarioOptions{Config: Config{RegionCount: 3}, seedCount: 2}, func(s *scenario) {
		key := formatKey(s.cell, "key")
		s.requireAcknowledged(s.putKey(key, s.Nodes...))
		_, followers := s.getRoles(s.cell.ID)
		s.addOutputDelay(followers[0], 6*time.Second)
		s.Scheduler.RunFor(12 * time.Second)
		for range 12 {
			for _, gateway := range excludeNodes(s.Nodes, followers[0]) {
				startedAt := s.Scheduler.GetTime()
				_, err := awaitRequest(s, gateway, func(running *node.Node, respond func(*cutlinev1.GetResponse, error)) {
					running.Gateway.Get(&cutlinev1.GetRequest{Key: []byte(key)}, clientAttemptTimeout, respond)
				})
				latency := s.Scheduler.GetTime() - startedAt
				s.require(err == nil && latency < clientAttemptTimeout, "a get through %s took %v, with error %v", gateway.Identity.Name, latency, err)
			}
			s.Scheduler.RunFor(time.Second)
		}
		s.addOutputDelay(followers[0], -6*time.Second)
	})
}
