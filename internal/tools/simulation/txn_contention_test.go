package simulation

import (
	"fmt"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

// countContendedCommits returns how many transactions callerCount closed loops commit in one second. Each increments
// all of keys, in a random order.
func (s *scenario) countContendedCommits(callerCount int, keys []string) (commitCount int) {
	const timeout = 10 * time.Second
	endsAt, activeCount := s.Scheduler.GetTime()+time.Second, callerCount
	var sendTxn func(gateway *Node)
	sendTxn = func(gateway *Node) {
		s.random.Shuffle(len(keys), func(left, right int) { keys[left], keys[right] = keys[right], keys[left] })
		startUnrecorded(gateway, buildIncrements(keys...), timeout, func(result *cutlinev1.Result) {
			if s.Scheduler.GetTime() >= endsAt {
				activeCount--
				return
			}
			s.require(result.Error == nil, "a transaction has failed: %v", result.Error)
			commitCount++
			sendTxn(gateway)
		})
	}
	for index := range callerCount {
		sendTxn(s.Nodes[index%len(s.Nodes)])
	}
	s.WaitUntil(2*timeout, "the callers have stopped", func() bool { return activeCount == 0 })
	return commitCount
}

// The attempts abort each other, so many callers together commit less than a single one.
func TestKnownBugContendedTransactionsOfFourGroupsCollapse(t *testing.T) {
	options := scenarioOptions{Config: Config{CellsPerRegion: 4}}
	options.Budgets.DiskReserveBytes = 64 << 20
	runSeeds(t, options, func(s *scenario) {
		s.StopLoad()
		caller := s.NewClient("scenario", s.Nodes...)
		s.requireSuccess(Await(s.Cluster, func(done func(error)) { caller.DeclareCrossCell("r00/", done) }))
		s.Scheduler.RunFor(time.Second)
		var keys []string
		for index := range options.CellsPerRegion {
			keys = append(keys, fmt.Sprintf("r00/c%04d~/counter", index))
		}
		serialCount, contendedCount := s.countContendedCommits(1, keys), s.countContendedCommits(256, keys)
		t.Logf("1 caller commits %d transactions per second, and 256 callers %d", serialCount, contendedCount)
		s.require(contendedCount > 0, "no contended transaction has committed")
		s.require(2*contendedCount < serialCount, "256 callers reach half the rate of one, so the known bug is fixed")
	})
}
