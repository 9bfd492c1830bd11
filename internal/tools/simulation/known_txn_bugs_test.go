package simulation

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

// startContinuousTransfers keeps s.partKey locked by three closed loops, until stop.
func (s *twoPhaseScenario) startContinuousTransfers() (stop func()) {
	isStopped := false
	var sendTransfer func(*cutlinev1.Result)
	sendTransfer = func(previous *cutlinev1.Result) {
		s.require(previous.GetError() == nil, "a transaction has failed: %v", previous.GetError())
		if !isStopped {
			startUnrecorded(s.coordinator, buildIncrements(s.homeKey, s.partKey), 10*time.Second, sendTransfer)
		}
	}
	for range 3 {
		sendTransfer(nil)
	}
	s.Scheduler.RunFor(time.Second)
	return func() { isStopped = true }
}

func TestKnownBugContinuousTransactionsPostponeMerge(t *testing.T) {
	runTwoPhaseScenario(t, func(s *twoPhaseScenario) {
		s.splitAt(s.partKey, s.Nodes...)
		s.waitForHealth()
		stopTransfers := s.startContinuousTransfers()
		operator := s.NewClient("operator", s.Nodes...)
		for range 4 {
			err := Await(s.Cluster, func(done func(error)) { operator.MergeCell([]byte(s.partKey), done) })
			s.require(strings.Contains(fmt.Sprint(err), "has an unresolved transaction"), "the merge has the error %v", err)
		}
		stopTransfers()
		s.mergeAt(s.partKey, s.Nodes...)
	})
}

// The claims of coordinators queue only the transactions of one node.
func TestKnownBugTransactionsOfManyGroupsAbortThoseOfOtherNodes(t *testing.T) {
	const callerCount = 256
	runContentionScenario(t, Config{NodesPerRegion: 9, CellsPerRegion: 8}, func(s *scenario, keys []string) {
		oneNodeCount := s.countContendedCommits(callerCount, keys, s.Nodes[0])
		allNodesCount := s.countContendedCommits(callerCount, keys, s.Nodes...)
		t.Logf("1 node commits %d transactions per second, and %d nodes %d", oneNodeCount, len(s.Nodes), allNodesCount)
		s.require(4*allNodesCount < 3*oneNodeCount, "all nodes reach three quarters of the rate of one")
	})
}

// delayPartLinks adds delay to each message that leaves the region of the part.
func (s *twoPhaseScenario) delayPartLinks(delay time.Duration) {
	for _, sender := range s.partNodes {
		for _, receiver := range slices.Concat(s.ListRegionNodes(0), s.homeNodes) {
			link := s.Network.GetLink(sender.Machine, receiver.Machine)
			link.Latency += delay
			s.Network.SetLink(sender.Machine, receiver.Machine, link)
		}
	}
}

func TestKnownBugPrepareOfSlowPartTimesOut(t *testing.T) {
	runTwoPhaseScenario(t, func(s *twoPhaseScenario) {
		const delay = 5 * time.Second
		s.delayPartLinks(delay)
		failure := s.executeUnrecorded(s.coordinator, buildIncrements(s.homeKey, s.partKey), 20*time.Second).Error
		// The last attempt has timed out too, or has found the intent of an earlier one, whose cleanup is delayed as well.
		message := failure.GetMessage()
		isSlow := strings.Contains(message, "a cell did not answer in time") || failure.IsKeyLocked() && strings.Contains(message, s.partKey)
		s.require(failure.GetCode() == cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE && isSlow,
			"the transaction ended with %v; expected UNAVAILABLE for a timeout or a lock of key %q", failure, s.partKey)
		s.delayPartLinks(-delay)
	})
}
