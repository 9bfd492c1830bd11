package simulation

import (
	"fmt"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/internal/cell"
)

// Each transaction gets one attempt at the full offset, and only the time for the wait of its home and two round trips.
func TestTxnsCommitAtClockOffsetBelowSkewLimit(t *testing.T) {
	const offset = 4700 * time.Millisecond
	for _, prefixes := range [][]string{{"r02", "r01"}, {"r01", "r02"}, {"r02", "r01", "r02"}, {"r01", "r01", "r02"}, {"r01", "r01"}} {
		for _, gatewayRegion := range []int{0, 1} {
			t.Run(fmt.Sprint(prefixes, "gateway=", gatewayRegion), func(t *testing.T) {
				runTwoPhaseScenario(t, func(s *twoPhaseScenario) {
					s.moveRegionTime(offset, s.partNodes)
					s.Scheduler.RunFor(time.Second)
					var keys []string
					for index, prefix := range prefixes {
						keys = append(keys, fmt.Sprint(prefix, "/~", index))
					}
					gateway := s.ListRegionNodes(gatewayRegion)[0]
					result := s.executeUnrecorded(gateway, buildIncrements(keys...), offset)
					s.require(result.Error == nil, "the transaction ended with %v", result.Error)
					for _, key := range keys {
						read := s.executeUnrecorded(gateway, buildKeyOperation(cutlinev1.OperationType_OPERATION_TYPE_GET, key), 2*offset)
						s.require(string(read.Row.GetValue()) == "1", "the get of key %q ended with {%v}", key, read)
					}
				})
			})
		}
	}
}

// No call lasts as long as the wait of the home, as with the first attempts of the Go client.
func TestShortCallsCommitTxnOnceWhileVoteIsAhead(t *testing.T) {
	runTwoPhaseScenario(t, func(s *twoPhaseScenario) {
		s.moveRegionTime(4700*time.Millisecond, s.partNodes)
		s.Scheduler.RunFor(time.Second)
		operation := buildIncrements(s.homeKey, s.partKey)
		operation.RequestId, operation.Deadline = []byte("0123456789abcdef"), s.GetTrueTime()+(12*time.Second).Microseconds()
		callCount := 0
		s.WaitUntil(6*time.Second, "a call has the response", func() bool {
			callCount++
			return s.executeUnrecorded(s.Nodes[callCount%len(s.Nodes)], operation.CloneVT(), time.Second).Error == nil
		})
		s.requireCounters("1", failoverTimeout)
		s.Scheduler.RunFor(10 * time.Second)
		s.waitForCleanup()
		s.requireCounters("1", failoverTimeout)
	})
}

// It stores no response, so each call starts the wait of the home anew.
func TestKnownBugShortCallsOfReadOnlyTxnFailWhileVoteIsAhead(t *testing.T) {
	runTwoPhaseScenario(t, func(s *twoPhaseScenario) {
		s.moveRegionTime(4700*time.Millisecond, s.partNodes)
		s.Scheduler.RunFor(time.Second)
		operation, _ := client.Txn{Then: []client.Op{client.OpGet(s.homeKey), client.OpGet(s.partKey)}}.BuildOperation()
		for range 2 {
			failure := s.executeUnrecorded(s.homeNodes[0], operation.CloneVT(), 3*time.Second).Error
			s.require(failure != nil, "a short call has succeeded")
		}
		failure := s.executeUnrecorded(s.homeNodes[0], operation, 10*time.Second).Error
		s.require(failure == nil, "the long call ended with %v", failure)
	})
}

func TestKeysAreUnlockedAfterCoordinatorFailsWhileVoteIsAhead(t *testing.T) {
	runTwoPhaseScenario(t, func(s *twoPhaseScenario) {
		s.moveRegionTime(4*time.Second, s.partNodes)
		s.Scheduler.RunFor(time.Second)
		s.startTransfer(false)
		s.Scheduler.RunFor(1500 * time.Millisecond)
		s.coordinator.Kill()
		s.requireCounters("", 4*time.Second)
		s.waitForCleanup()
	})
}

// The home is ahead, so the revision of the transaction is seconds above the time at which the part is lost.
func TestLostIntervalOfPartIncludesTxnOfHomeThatIsAhead(t *testing.T) {
	runTwoPhaseScenario(t, func(s *twoPhaseScenario) {
		s.MirrorPrefix("r01", "r00")
		s.moveRegionTime(4700*time.Millisecond, s.homeNodes)
		s.Scheduler.RunFor(time.Second)
		s.blockLinks(s.partNodes, s.ListRegionNodes(0))
		revision := s.commitTransfer()
		for _, victim := range s.partNodes {
			victim.Destroy()
		}
		s.Network.Heal()
		lostAt := s.GetTrueTime()
		for _, group := range s.RecoverGroups(newPrefixRecovery("r01/~"), s.ListRegionNodes(0)...).Groups {
			s.require(group.LostThrough > max(revision, lostAt+cell.MaxVoteAge),
				"the recovery {%v} lacks revision %d, or a later one that the home would accept", group, revision)
		}
	})
}

// The part has no writes, so the home stores no decision, and each Settle returns a new revision.
func TestKeysWithoutWritesAreUnlockedWhileHomeIsAhead(t *testing.T) {
	for _, offset := range []time.Duration{2500 * time.Millisecond, 4700 * time.Millisecond} {
		for gatewayRegion := range 3 {
			t.Run(fmt.Sprint(offset, ",gateway=", gatewayRegion), func(t *testing.T) {
				runTwoPhaseScenario(t, func(s *twoPhaseScenario) {
					s.moveRegionTime(offset, s.homeNodes)
					s.Scheduler.RunFor(time.Second)
					txn := client.Txn{If: []client.Condition{client.KeyAbsent(s.partKey)}, Then: []client.Op{client.OpIncrement(s.homeKey, 1)}}
					operation, _ := txn.BuildOperation()
					committed := s.executeUnrecorded(s.ListRegionNodes(gatewayRegion)[0], operation, 10*time.Second)
					s.require(committed.Error == nil, "the transaction ended with %v", committed.Error)
					s.require(s.countIntents() == 1, "the part has %d intents; expected 1", s.countIntents())
					put := buildKeyOperation(cutlinev1.OperationType_OPERATION_TYPE_PUT, s.partKey)
					written := s.executeUnrecorded(s.partNodes[0], put, offset-500*time.Millisecond)
					s.require(written.Error == nil && written.Revision > committed.Revision,
						"the put ended with {%v}; expected a revision above %d", written, committed.Revision)
					s.waitForCleanup()
				})
			})
		}
	}
}

func TestKeysAreUnlockedAfterCoordinatorFailsWhileHomeIsAhead(t *testing.T) {
	const offset = 4700 * time.Millisecond
	for expected, isDecided := range map[string]bool{"": false, "1": true} {
		t.Run(fmt.Sprint("decided=", isDecided), func(t *testing.T) {
			runTwoPhaseScenario(t, func(s *twoPhaseScenario) {
				s.moveRegionTime(offset, s.homeNodes)
				s.Scheduler.RunFor(time.Second)
				s.startTransfer(isDecided)
				s.coordinator.Kill()
				s.requireCounters(expected, offset+time.Second)
				s.waitForCleanup()
			})
		})
	}
}
