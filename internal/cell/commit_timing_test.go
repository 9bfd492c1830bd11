package cell

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/lease"
)

const millisecond = second / 1000

func (h *expiryHarness) reportCommits() {
	h.applyOperation(h.cell.NewCommitReport())
}

func newTimingHarness(t *testing.T) *expiryHarness {
	h := newExpiryHarness(t)
	h.reportCommits()
	return h
}

// commitSlowly runs write with entries of the current time, which the cell applies after commitDelay.
func (h *expiryHarness) commitSlowly(commitDelay int64, write func()) {
	h.cell.SetApplyTime(h.now + commitDelay)
	write()
	h.now += commitDelay
}

func (h *expiryHarness) putSlowly(key string, ttl, commitDelay int64) {
	h.commitSlowly(commitDelay, func() {
		h.putKey(key, &cutlinev1.PutRequest{Value: []byte("1"), TtlMs: uint64(ttl / millisecond)}, 0)
	})
}

// measureExpiries acts as a leader every 10 ms for duration, and returns the time at which each key was deleted.
func (h *expiryHarness) measureExpiries(duration int64) map[string]int64 {
	deletionTimes := map[string]int64{}
	for end := h.now + duration; h.now < end; h.now += 10 * millisecond {
		for hasDeleted := true; hasDeleted; hasDeleted = len(h.deletions) > 0 {
			h.applyOperation(&cutlinev1.Operation{Type: CommandExpire, Value: h.cell.SelectExpiry(h.now).Encode()})
			for _, key := range h.deletions {
				deletionTimes[key] = h.now
			}
		}
	}
	return deletionTimes
}

// checkExpiryTime requires that key was deleted ExpiryDelay after expectedTime, or at most maxDelay later.
func (h *expiryHarness) checkExpiryTime(deletionTimes map[string]int64, key string, expectedTime, maxDelay int64) {
	h.t.Helper()
	const samplingError = 20 * millisecond
	if delay := deletionTimes[key] - ExpiryDelay - expectedTime; delay < -TimingTolerance || delay > maxDelay+samplingError {
		h.t.Errorf("%q has expired %d µs after its time; expected 0 to %d", key, delay, maxDelay)
	}
}

func TestEachRecordExpiresAfterItsOwnCommitDelay(t *testing.T) {
	for seed := range uint64(10) {
		h, random, expectedTimes := newTimingHarness(t), rand.New(rand.NewPCG(seed, 0)), map[string]int64{}
		startTime := h.now
		for id := int64(1); id <= 300; id++ {
			key, ttl := fmt.Sprint("key", id), (3000+random.Int64N(3000))*millisecond
			commitDelay := random.Int64N(2) * random.Int64N(1800*millisecond)
			h.now = startTime + id*(millisecond+1) // Records with equal deadlines expire together.
			if id%2 == 0 {
				h.putSlowly(key, ttl, commitDelay)
			} else {
				key = string(lease.BuildKey(id))
				h.commitSlowly(commitDelay, func() {
					h.applyLeaseCommand(cutlinev1.OperationGrantLease, lease.Arguments{ID: id, TTL: ttl})
				})
			}
			expectedTimes[key] = h.now + ttl
		}
		h.now = startTime + 2100*millisecond
		h.reportCommits()
		deletionTimes := h.measureExpiries(8 * second)
		for key, expectedTime := range expectedTimes {
			h.checkExpiryTime(deletionTimes, key, expectedTime, 0)
		}
	}
}

// The alternating records need more ranges than one command holds.
func TestSelectionBeyondItsLimitsExpiresNothingEarly(t *testing.T) {
	h, expectedTimes := newTimingHarness(t), map[string]int64{}
	startTime := h.now
	for index := range int64(2 * maxExaminedCount) {
		key := fmt.Sprint("key", index)
		h.now = startTime + index*10
		h.putSlowly(key, 2*second, index%2*second)
		expectedTimes[key] = h.now + 2*second
	}
	deletionTimes := h.measureExpiries(4 * second)
	for key, expectedTime := range expectedTimes {
		h.checkExpiryTime(deletionTimes, key, expectedTime, second)
	}
}

func TestUpdateThatKeepsDeadlineKeepsItsCommitDelay(t *testing.T) {
	h := newTimingHarness(t)
	startTime := h.now
	h.putSlowly("fast", 4*second, 0)
	h.putSlowly("slow", 4*second, second)
	h.commitSlowly(0, func() { h.applyOperation(&cutlinev1.Operation{Type: increment, Key: []byte("slow"), Delta: 1}) })
	h.commitSlowly(second, func() { h.applyOperation(&cutlinev1.Operation{Type: increment, Key: []byte("fast"), Delta: 1}) })
	deletionTimes := h.measureExpiries(5 * second)
	h.checkExpiryTime(deletionTimes, "fast", startTime+4*second, 0)
	h.checkExpiryTime(deletionTimes, "slow", startTime+5*second, 0)
}

func TestSecondTTLWithSameDeadlineRunsFromItsCommit(t *testing.T) {
	h := newTimingHarness(t)
	h.now += second
	h.putSlowly("key", 4*second, 0)
	h.now += second
	h.putSlowly("key", 3*second, second)
	expectedTime := h.now + 3*second
	h.checkExpiryTime(h.measureExpiries(5*second), "key", expectedTime, 0)
}

func TestRestartedReplicaGivesGracePeriod(t *testing.T) {
	for name, test := range map[string]struct {
		commitDelay, downtime, maxDelay int64
		isReported                      bool
	}{
		"fast commit":               {maxDelay: minGracePeriod, isReported: true},
		"commit within the minimum": {commitDelay: minGracePeriod, isReported: true},
		"reported commit":           {commitDelay: 1500 * millisecond, isReported: true},
		"unreported commit":         {commitDelay: second, downtime: second / 2, maxDelay: second / 2},
		"outage":                    {commitDelay: second, downtime: 60 * second, maxDelay: minGracePeriod},
	} {
		t.Run(name, func(t *testing.T) {
			const ttl = 10 * second
			h := newTimingHarness(t)
			h.putSlowly("key", ttl, test.commitDelay)
			expectedTime := h.now + ttl
			if test.isReported {
				h.reportCommits()
			}
			h.now += test.downtime
			if test.downtime > maxEntryInterval {
				expectedTime += test.downtime
			}
			// No further restart and election may add to the grace period.
			for range 10 {
				h.restartCell()
				h.reportCommits()
				h.now += second / 2
			}
			h.checkExpiryTime(h.measureExpiries(ttl), "key", expectedTime, test.maxDelay)
		})
	}
}

func TestChildKeepsCommitDelays(t *testing.T) {
	h := newTimingHarness(t)
	startTime := h.now
	h.putSlowly("x", 4*second, 0)
	h.putSlowly("y", 3*second, second)
	_, state, err := h.cell.ApplySplit(encodeSplit(h.now, "m"))
	if err != nil {
		t.Fatal(err)
	}
	divider := h.cell.NewDivider(state.Range, 0)
	divider.SetState(state)
	for !divider.CopyBatch() {
	}
	h.cell = divider.Finish()
	h.reportCommits()
	deletionTimes := h.measureExpiries(5 * second)
	h.checkExpiryTime(deletionTimes, "x", startTime+4*second, 0)
	h.checkExpiryTime(deletionTimes, "y", startTime+4*second, 0)
}

func TestFirstReportKeepsLegacyCommitDelays(t *testing.T) {
	h := newExpiryHarness(t)
	deadline := h.putKey("slow", &cutlinev1.PutRequest{TtlMs: 3000}, 0).Revision + 3*second
	delays := lease.CommitDelays{{FirstDeadline: deadline, LastDeadline: deadline, Delay: second}}
	h.applyLeaseCommand(cutlinev1.OperationExpire, lease.Arguments{Time: h.now, CommitDelays: delays})
	h.restartCell()
	h.reportCommits()
	h.checkExpiryTime(h.measureExpiries(5*second), "slow", deadline+second, 0)
}

func TestLegacyExpireWaitsForCommitDelay(t *testing.T) {
	h := newExpiryHarness(t)
	h.putSlowly("slow", second, second)
	for _, expectedDeletions := range [][]string{nil, {"slow"}} {
		h.now += 3 * second / 4
		h.applyLeaseCommand(cutlinev1.OperationExpire, lease.Arguments{Time: h.cell.FindLegacyExpiryTime(h.cell.SelectExpiry(h.now))})
		h.checkDeletions(expectedDeletions...)
	}
}

// The leader applies entries late, and its follower restarts before each one.
func TestExpiryDependsOnNoCommitDelayOfFollower(t *testing.T) {
	for seed := range uint64(10) {
		leader, follower, random := newTimingHarness(t), newTimingHarness(t), rand.New(rand.NewPCG(seed, 0))
		deletionCount := 0
		for step := range 600 {
			leader.now += random.Int64N(second / 20)
			leader.cell.SetApplyTime(leader.now + random.Int64N(2)*random.Int64N(second))
			operation := &cutlinev1.Operation{Type: CommandExpire, Value: leader.cell.SelectExpiry(leader.now).Encode()}
			if choice := random.IntN(8); choice == 0 {
				operation = leader.cell.NewCommitReport()
			} else if choice < 4 {
				put := &cutlinev1.PutRequest{Key: fmt.Append(nil, random.IntN(50)), TtlMs: 1 + random.Uint64N(500)}
				operation, _ = put.BuildTxn().BuildOperation()
			}
			follower.now = leader.now
			follower.restartCell()
			leader.applyOperation(operation)
			follower.applyOperation(operation)
			deletionCount += len(leader.deletions)
			if !slices.Equal(leader.deletions, follower.deletions) ||
				!bytes.Equal(leader.cell.CaptureState().Encode(), follower.cell.CaptureState().Encode()) {
				t.Fatalf("seed %d: the replicas differ at step %d, with the deletions %q and %q", seed, step, leader.deletions, follower.deletions)
			}
		}
		if deletionCount == 0 {
			t.Fatalf("seed %d: no key has expired", seed)
		}
	}
}

func (h *expiryHarness) skipFutureTime(length int64) {
	h.applyLeaseCommand(cutlinev1.OperationExpire, lease.Arguments{StepStart: h.now, StepEnd: h.now + length})
}

// A leader may exclude future time. An outage or a step within that time is not excluded again.
func TestTTLThatStartsInExcludedTimeIsNotShortened(t *testing.T) {
	const ttl = 3 * second
	for name, writeKey := range map[string]func(h *expiryHarness){
		"outage during the commit": func(h *expiryHarness) { h.putSlowly("key", ttl, 2600*millisecond) },
		"step after the commit": func(h *expiryHarness) {
			h.putSlowly("key", ttl, 0)
			h.skipFutureTime(900 * millisecond)
			h.now += 900 * millisecond
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := newTimingHarness(t)
			h.hasCorrectedRules = true
			h.putSlowly("earlier", 60*second, 0)
			h.skipFutureTime(second)
			h.now += 50 * millisecond
			writeKey(h)
			expectedTime := h.now + ttl
			h.reportCommits()
			h.checkExpiryTime(h.measureExpiries(2*ttl), "key", expectedTime, second)
		})
	}
}

func TestCommandOfRelease04SubtractsExcludedFutureTime(t *testing.T) {
	h := newTimingHarness(t)
	h.putSlowly("earlier", 60*second, 0)
	h.skipFutureTime(second)
	h.putSlowly("key", 3*second, 0)
	if deadline, _ := h.cell.GetNextDeadline(); deadline != h.cell.GetRevision()+3*second {
		t.Fatalf("the deadline is %d at revision %d; expected a difference of 3 s", deadline, h.cell.GetRevision())
	}
}

// The exclusion of a stall moves the measured time back, below that of an earlier write which no report covers.
func TestGracePeriodCoversWriteAfterExclusionOfStall(t *testing.T) {
	const ttl, commitDelay = 3 * second, 500 * millisecond
	// The logs of release 0.4 keep their result.
	for hasCorrectedRules, expectedGracePeriod := range map[bool]int64{true: commitDelay, false: minGracePeriod} {
		h := newTimingHarness(t)
		h.hasCorrectedRules = hasCorrectedRules
		h.now += second
		h.putSlowly("earlier", 60*second, 0)
		h.applyLeaseCommand(cutlinev1.OperationExpire, lease.Arguments{Action: lease.ActionExcludeStall, Time: h.cell.GetSkippedTime() + second})
		h.putSlowly("key", ttl, commitDelay)
		expectedTime := h.now - commitDelay + expectedGracePeriod + ttl
		h.reportCommits()
		h.checkExpiryTime(h.measureExpiries(ttl+second), "key", expectedTime, 0)
	}
}
