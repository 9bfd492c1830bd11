package revert

import (
	"cmp"
	"math"
	"testing"
	"testing/synctest"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

const (
	startTime   = 1_000_000_000
	rowDeadline = startTime + 5_000_000
)

// fakeCell is a Backend with one key. Its clock runs only within writes.
type fakeCell struct {
	now, revision int64
	current       *cutlinev1.Row
	// writeDelay passes before the cell applies or refuses a write.
	writeDelay time.Duration
	// writeError is the result of each write, which then has no effect.
	writeError *cutlinev1.Error
	writeCount int
}

func (c *fakeCell) GetClusterTime() int64 { return c.now }

func (c *fakeCell) Execute(operations []*cutlinev1.Operation, done func(*cutlinev1.Result)) {
	for _, operation := range operations {
		result := &cutlinev1.Result{Id: operation.Id, Row: c.current}
		if operation.Type.IsWrite() {
			c.now += c.writeDelay.Microseconds()
			result.Error = c.writeError
		}
		if operation.Type.IsWrite() && c.writeError == nil {
			c.revision = c.now
			if c.revision > cmp.Or(operation.Deadline, math.MaxInt64) {
				result.Error = cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN, "the deadline has passed")
			} else {
				c.writeCount++
			}
		}
		result.Revision = c.revision
		done(result)
	}
}

func TestRowIsNotRestoredAfterItsDeadline(t *testing.T) {
	const (
		expired   = cutlinev1.RevertOutcome_REVERT_OUTCOME_EXPIRED
		unchanged = cutlinev1.RevertOutcome_REVERT_OUTCOME_UNCHANGED
	)
	live := &cutlinev1.Row{Value: []byte("new"), Revision: 7}
	overloaded := cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_OVERLOADED, "the rate limit is exceeded")
	unknown := cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN, "the leader has not answered")
	for name, test := range map[string]struct {
		cell     fakeCell
		previous *cutlinev1.Row
		// expected is outcomePending if the revert must fail.
		expected cutlinev1.RevertOutcome
	}{
		"slow write":      {fakeCell{now: startTime, current: live, writeDelay: 6 * time.Second}, live, expired},
		"write at expiry": {fakeCell{now: startTime, current: live, writeDelay: 5 * time.Second}, live, expired},
		"slow creation":   {fakeCell{now: startTime, writeDelay: 6 * time.Second}, nil, unchanged},
		"refused writes":  {fakeCell{now: startTime, current: live, writeDelay: time.Second, writeError: overloaded}, live, expired},
		"undecided write": {fakeCell{now: startTime, current: live, writeDelay: 6 * time.Second, writeError: unknown}, live, outcomePending},
		"created later":   {fakeCell{now: rowDeadline, current: live}, nil, expired},
		"deleted later":   {fakeCell{now: rowDeadline}, live, unchanged},
	} {
		synctest.Test(t, func(t *testing.T) {
			reverter := Reverter{Backend: &test.cell, Timeout: 10 * time.Second}
			target := &cutlinev1.Row{Value: []byte("old"), ExpiresAt: rowDeadline}
			differences := []*cutlinev1.Difference{{Key: []byte("key"), Previous: test.previous, Row: target}}
			var outcome cutlinev1.RevertOutcome
			err := reverter.RevertPage(t.Context(), differences, nil, func(entries []*cutlinev1.RevertEntry, _ []byte) error {
				outcome = entries[0].Outcome
				return nil
			})
			if outcome != test.expected || test.cell.writeCount > 0 || (err == nil) != (test.expected != outcomePending) {
				t.Errorf("%s: the outcome is %v after %d writes, with error %v; expected %v and no write",
					name, outcome, test.cell.writeCount, err, test.expected)
			}
		})
	}
}

func TestDryRunFailsAtGrowthOfFullPrefix(t *testing.T) {
	current := &cutlinev1.Row{Value: []byte("now"), Revision: 7}
	for value, expected := range map[string]cutlinev1.ErrorCode{"old": 0, "longer": cutlinev1.ErrorCode_ERROR_CODE_NO_SPACE} {
		reverter := Reverter{Backend: &fakeCell{current: current}, IsDryRun: true, ExcessBytes: map[string]int64{"k": 0}}
		differences := []*cutlinev1.Difference{{Key: []byte("key"), Previous: current, Row: &cutlinev1.Row{Value: []byte(value)}}}
		err := reverter.RevertPage(t.Context(), differences, nil, func([]*cutlinev1.RevertEntry, []byte) error { return nil })
		if cutlinev1.FindError(err).GetCode() != expected {
			t.Errorf("the revert to %q has the error %v; expected %v", value, err, expected)
		}
	}
}

func TestDryRunCountsWhatItsDeletionsFree(t *testing.T) {
	current := &cutlinev1.Row{Value: []byte("now"), Revision: 7}
	reverter := Reverter{Backend: &fakeCell{current: current}, IsDryRun: true, ExcessBytes: map[string]int64{"k": 2}}
	differences := []*cutlinev1.Difference{
		{Key: []byte("k1"), Previous: current},
		{Key: []byte("k2"), Previous: current, Row: &cutlinev1.Row{Value: []byte("longer")}},
	}
	if err := reverter.RevertPage(t.Context(), differences, nil, func([]*cutlinev1.RevertEntry, []byte) error { return nil }); err != nil {
		t.Errorf("the dry run has failed: %v", err)
	}
}
