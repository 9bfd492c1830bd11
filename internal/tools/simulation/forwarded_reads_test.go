package simulation

import (
	"testing"
	"time"

	"github.com/muralto/cutline/internal/platform/executor"
	"github.com/muralto/cutline/internal/tools/checker"
)

// runForwardingScenario calls run with a node that has no replica of the cell, and a key that it has read.
// Only run sends requests, so that node keeps the leader that it has learned.
func runForwardingScenario(t *testing.T, run func(s *scenario, outsider *Node, key string)) {
	runScenario(t, scenarioOptions{Config: Config{NodesPerRegion: 6}, seedCount: 2}, func(s *scenario) {
		s.StopLoad()
		leader, _ := s.getRoles(s.cell.ID)
		outsider := s.findSubstitute(leader)
		key := s.formatNumberedKey(5)
		s.putNumberedKeys(10, 16)
		s.requireValue(s.requireAcknowledged(s.putKey(key, outsider)), outsider)
		run(s, outsider, key)
	})
}

// readFromDeposedLeader writes key through a new leader, and reads it through outsider. The client loops of
// the previous leader keep answering, from the status that its stalled consensus loop has published.
func (s *scenario) readFromDeposedLeader(outsider *Node, key string) {
	cell := s.FindCell([]byte(key)).ID
	deposed, _ := s.getRoles(cell)
	var followers []*Node
	for _, candidate := range excludeNodes(s.Nodes, deposed) {
		if s.GetMembership(cell).HasNode(candidate.GetID()) {
			followers = append(followers, candidate)
		}
	}
	defer stallExecutor(deposed, executor.ConsensusLoopName)()
	s.blockLinks([]*Node{deposed}, followers)
	write := s.waitForPut(failoverTimeout, key, s.waitForLeader(failoverTimeout, cell, followers...))
	s.require(isLeader(deposed, cell), "%s has stepped down", deposed.Identity.Name)
	s.Scheduler.RunFor(time.Millisecond)
	// The check of the history rejects a stale value. The read may also fail.
	s.getKey(string(write.Key), outsider)
}

func TestForwardedReadTakesOneRoundTripBetweenNodes(t *testing.T) {
	const roundTrip = 8 * time.Millisecond
	runForwardingScenario(t, func(s *scenario, outsider *Node, key string) {
		for _, from := range s.Nodes {
			for _, to := range s.Nodes {
				link := s.Network.GetLink(from.Machine, to.Machine)
				link.Latency = roundTrip / 2
				s.Network.SetLink(from.Machine, to.Machine, link)
			}
		}
		for range 10 {
			read := s.requireAcknowledged(s.getKey(key, outsider))
			latency := time.Duration(read.Return - read.Call)
			s.require(latency >= roundTrip && latency < 2*roundTrip, "a get took %v; a round trip takes %v", latency, roundTrip)
		}
	})
}

func TestHistoryOfForwardedReadsOnDeposedLeader(t *testing.T) {
	runForwardingScenario(t, (*scenario).readFromDeposedLeader)
}

// A removed voter stays in the term of the deposed leader, and the routes of the reader still name it.
func TestHistoryOfForwardedReadsWithRemovedVoter(t *testing.T) {
	runForwardingScenario(t, func(s *scenario, outsider *Node, key string) {
		_, followers := s.getRoles(s.cell.ID)
		removed := followers[0]
		defer stallExecutor(outsider, "control")()
		defer stallExecutor(removed, executor.ConsensusLoopName)()
		s.require(s.RequestMove(s.cell.ID, removed, s.findSubstitute(removed)), "the move was not requested")
		s.WaitUntil(RecoveryTimeout, "the voter is removed", func() bool {
			return !s.GetMembership(s.cell.ID).HasNode(removed.GetID())
		})
		s.Scheduler.RunFor(200 * time.Millisecond)
		routed := outsider.GetRunning().Gateway.GetRoutedDirectory()
		isOutdated := routed.Cells[routed.FindCellIndex([]byte(key))].Membership.HasNode(removed.GetID())
		s.require(isOutdated, "%s has learned of the move", outsider.Identity.Name)
		s.readFromDeposedLeader(outsider, key)
	})
}

// The reader samples the terms of the parent, while the key belongs to its child.
func TestHistoryOfForwardedReadsAfterSplit(t *testing.T) {
	runForwardingScenario(t, func(s *scenario, outsider *Node, key string) {
		defer stallExecutor(outsider, "control")()
		members := s.ListReplicaNodes(s.cell.ID)
		stop := s.startPuts(time.Millisecond, func() string { return key }, func(*checker.Operation) {
			s.NewClient("reader", outsider).Get(key, func(*checker.Operation) {})
		})
		s.splitAt(key, members...)
		stop()
		s.Scheduler.RunFor(100 * time.Millisecond)
		s.requireValue(s.requireAcknowledged(s.putKey(key, members...)), outsider)
		s.readFromDeposedLeader(outsider, key)
	})
}
