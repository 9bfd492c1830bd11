package simulation

import (
	"fmt"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
)

// countContendedCommits returns how many transactions callerCount closed loops commit in one second. Each increments
// all of keys, in a random order.
func (s *scenario) countContendedCommits(callerCount int, keys []string, gateways ...*Node) (commitCount int) {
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
		sendTxn(gateways[index%len(gateways)])
	}
	s.WaitUntil(2*timeout, "the callers have stopped", func() bool { return activeCount == 0 })
	return commitCount
}

// runContentionScenario passes one cross-cell key of each cell of an idle cluster to run.
func runContentionScenario(t *testing.T, config Config, run func(s *scenario, keys []string)) {
	options := scenarioOptions{Config: config}
	options.Budgets.DiskReserveBytes = 64 << 20
	runSeeds(t, options, func(s *scenario) {
		s.StopLoad()
		caller := s.NewClient("scenario", s.Nodes...)
		s.requireSuccess(Await(s.Cluster, func(done func(error)) { caller.DeclareCrossCell("r00/", done) }))
		s.Scheduler.RunFor(time.Second)
		var keys []string
		for index := range config.CellsPerRegion {
			keys = append(keys, fmt.Sprintf("r00/c%04d~/counter", index))
		}
		run(s, keys)
	})
}

// Without the claims of their coordinators, the attempts abort each other, and commit a quarter of the serial rate.
func TestContendedTransactionsOfFourGroupsKeepTheirRate(t *testing.T) {
	runContentionScenario(t, Config{CellsPerRegion: 4}, func(s *scenario, keys []string) {
		serialCount := s.countContendedCommits(1, keys, s.Nodes...)
		contendedCount := s.countContendedCommits(256, keys, s.Nodes...)
		t.Logf("1 caller commits %d transactions per second, and 256 callers %d", serialCount, contendedCount)
		s.require(contendedCount > 0, "no contended transaction has committed")
		s.require(2*contendedCount >= serialCount, "256 callers reach less than half the rate of one")
	})
}

// The key has voters in three regions, and is nearly always locked. A get must wait only for the holder that it finds.
func TestTransactionsStarveNoGetOfSpanningCell(t *testing.T) {
	const callerCount, getCount, getTimeout = 4, 100, 2 * time.Second
	runSeeds(t, scenarioOptions{Config: Config{RegionCount: 3}}, func(s *scenario) {
		s.StopLoad()
		caller := s.NewClient("scenario", s.Nodes...)
		s.requireSuccess(Await(s.Cluster, func(done func(error)) { caller.DeclareCrossCell("", done) }))
		s.setVoters("r02", 3, "r02", "r00", "r01")
		s.Scheduler.RunFor(time.Second)
		const lockedKey = "r02/counter"
		reader := s.ListRegionNodes(0)[0]
		var commitCount, finishedCount, failedCount int
		var sendTxn func(callerIndex int)
		sendTxn = func(callerIndex int) {
			writer := s.ListRegionNodes(callerIndex % 2)[0]
			homeKey := fmt.Sprint(writer.Identity.Region, "/counter-", callerIndex)
			startUnrecorded(writer, buildIncrements(homeKey, lockedKey), 5*getTimeout, func(result *cutlinev1.Result) {
				if finishedCount == getCount {
					return
				}
				s.require(result.Error == nil, "a transaction has failed: %v", result.Error)
				commitCount++
				sendTxn(callerIndex)
			})
		}
		for callerIndex := range callerCount {
			sendTxn(callerIndex)
		}
		for range getCount {
			s.Scheduler.RunFor(37 * time.Millisecond)
			get := &cutlinev1.Operation{Type: cutlinev1.OperationType_OPERATION_TYPE_GET, Key: []byte(lockedKey)}
			startUnrecorded(reader, get, getTimeout, func(result *cutlinev1.Result) {
				finishedCount++
				if result.Error != nil {
					failedCount++
				}
			})
		}
		s.WaitUntil(2*getTimeout, "the gets have ended", func() bool { return finishedCount == getCount })
		s.require(commitCount > callerCount, "only %d transactions have committed", commitCount)
		s.require(failedCount == 0, "%d of %d gets with a timeout of %v have failed", failedCount, getCount, getTimeout)
	})
}

// The home has voters in three regions, so each lock lasts long, and the next holder follows at once.
func TestContinuousTransactionsStarveNoGet(t *testing.T) {
	const getCount, getTimeout = 300, time.Second
	runTwoPhaseScenario(t, func(s *twoPhaseScenario) {
		s.setVoters("r02", 3, "r02", "r00", "r01")
		s.startContinuousTransfers()
		successCount := 0
		for range getCount {
			s.Scheduler.RunFor(17 * time.Millisecond)
			get := buildKeyOperation(cutlinev1.OperationType_OPERATION_TYPE_GET, s.partKey)
			startUnrecorded(s.homeNodes[0], get, getTimeout, func(result *cutlinev1.Result) {
				if result.Error == nil {
					successCount++
				}
			})
		}
		s.Scheduler.RunFor(2 * getTimeout)
		s.require(successCount == getCount, "%d of %d gets have succeeded within %v", successCount, getCount, getTimeout)
	})
}

func TestTwoPhaseWritesOfManyComparedKeysStarveNoTxn(t *testing.T) {
	runTwoPhaseScenario(t, func(s *twoPhaseScenario) {
		const keyCount, maxDuration = 12, 4 * time.Second
		formatKey := func(index int) string { return fmt.Sprint([]string{s.partKey, s.homeKey}[index%2], "-compared", index) }
		stopWrites := s.startClosedLoops(keyCount, []*Node{s.partNodes[0], s.homeNodes[0]}, func(caller int) *cutlinev1.Operation {
			return buildKeyOperation(cutlinev1.OperationType_OPERATION_TYPE_INCREMENT, formatKey(caller))
		})
		startedAt := make([]time.Duration, 16)
		stopTxns := s.startClosedLoops(len(startedAt), s.Nodes, func(caller int) *cutlinev1.Operation {
			now := s.Scheduler.GetTime()
			s.require(startedAt[caller] == 0 || now-startedAt[caller] < maxDuration, "a transaction took %v", now-startedAt[caller])
			startedAt[caller] = now
			txn := client.Txn{Then: []client.Op{client.OpIncrement(fmt.Sprint(s.homeKey, caller), 1)}}
			for index := range keyCount {
				txn.Then = append(txn.Then, client.OpGet(formatKey(index)))
			}
			operation, _ := txn.BuildOperation()
			return operation
		})
		s.Scheduler.RunFor(12 * time.Second)
		stopTxns()
		stopWrites()
	})
}
