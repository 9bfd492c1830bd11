// Package revert turns the differences between two snapshots into conditional writes.
//
// Each write requires the revision that its key has in the snapshot "from", so it replaces no later write. A key that is
// absent there must have no later version: the diff searches for one through Reverter.SearchedRevision, and the leader
// of the key from that revision through the write.
//
// The put of a row with a TTL has a deadline below that of the row, so the cell rejects it once it would only delete the key.
//
// A key whose condition fails is read: either an earlier run has reverted it, or it is a conflict. A revert therefore
// keeps no state, and may be repeated with the same snapshots from any key.
package revert

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"sync"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/model/record"
	"github.com/muralto/cutline/internal/platform/clock"
)

const (
	// A round has twice as many operations as the previous one has completed, within these bounds.
	minRoundSize = 64
	maxRoundSize = cutlinev1.MaxBatchOperations
	// refusalDelay follows a round with a refused operation.
	refusalDelay = 20 * time.Millisecond

	outcomePending = cutlinev1.RevertOutcome_REVERT_OUTCOME_UNSPECIFIED
)

// Backend executes operations with the rights of the caller. It has the contract of gateway.Gateway.
type Backend interface {
	GetClusterTime() int64
	Execute(operations []*cutlinev1.Operation, done func(*cutlinev1.Result))
}

// Reverter is one revert. It is not safe for concurrent use.
type Reverter struct {
	Backend  Backend
	IsDryRun bool
	// Timeout limits each operation, and the time without progress.
	Timeout time.Duration
	// Difference.IsWrittenLater covers all writes through SearchedRevision.
	SearchedRevision int64
	// ExcessBytes has the usage above the quota of each prefix that has reached it. A dry run subtracts what its writes
	// would free, and fails at one that would grow a prefix whose excess is not negative.
	ExcessBytes map[string]int64

	roundSize      int
	mayHaveWritten bool
}

// task is the revert of one key.
type task struct {
	entry *cutlinev1.RevertEntry
	// needsRead is set if the next operation is a get, and no write may follow.
	needsRead bool
	// failure is that of the last operation, if that has decided nothing.
	failure *cutlinev1.Error
	// hasExpired is set once the row to restore can no longer be written.
	hasExpired bool
	// writeDeadline is that of the last put of a row with a TTL.
	writeDeadline int64
	// unknownOutcome is the failure of that put if its deadline was that of the row. The following read decides it.
	unknownOutcome *cutlinev1.Error
}

// MayHaveWritten reports whether any write of r may have taken effect.
func (r *Reverter) MayHaveWritten() bool { return r.mayHaveWritten }

// RevertPage reverts differences, which lead to the target state and are followed by nextKey. It passes their entries
// to report in key order, each time with the key from which the revert would resume.
func (r *Reverter) RevertPage(
	ctx context.Context, differences []*cutlinev1.Difference, nextKey []byte,
	report func(entries []*cutlinev1.RevertEntry, nextKey []byte) error,
) error {
	tasks := r.planTasks(differences)
	for progressAt := time.Now(); ctx.Err() == nil; {
		failure := r.runRound(tasks)
		var entries []*cutlinev1.RevertEntry
		for ; len(tasks) > 0 && tasks[0].entry.Outcome != outcomePending; tasks = tasks[1:] {
			entries = append(entries, tasks[0].entry)
		}
		if len(tasks) == 0 {
			return report(entries, nextKey)
		}
		if len(entries) > 0 {
			if err := report(entries, tasks[0].entry.Difference.Key); err != nil {
				return err
			}
			progressAt = time.Now()
		}
		if failure == nil {
			continue
		}
		if failure.Code != cutlinev1.ErrorCode_ERROR_CODE_OVERLOADED || time.Since(progressAt) > r.Timeout {
			return failure
		}
		time.Sleep(refusalDelay)
	}
	return ctx.Err()
}

func (r *Reverter) planTasks(differences []*cutlinev1.Difference) []task {
	tasks := make([]task, len(differences))
	now := r.Backend.GetClusterTime()
	for index, difference := range differences {
		planned := &tasks[index]
		planned.entry = &cutlinev1.RevertEntry{Difference: difference}
		planned.needsRead = r.IsDryRun || difference.IsWrittenLater || difference.IsHistoryExpired
		if planned.checkExpiry(now); !planned.hasExpired {
			planned.entry.Outcome = findEarlyOutcome(difference)
		}
	}
	return tasks
}

// getLastWriteTime returns the highest revision at which the row to restore is live, or 0 if it has no TTL.
func (t *task) getLastWriteTime() int64 { return max(t.entry.Difference.Row.GetExpiresAt()-1, 0) }

func (t *task) checkExpiry(now int64) {
	if lastWriteTime := t.getLastWriteTime(); lastWriteTime != 0 && now > lastWriteTime {
		t.hasExpired = true
		t.needsRead = true
	}
}

// findEarlyOutcome returns the outcome of a key that must not be written, or outcomePending.
func findEarlyOutcome(difference *cutlinev1.Difference) cutlinev1.RevertOutcome {
	switch {
	case difference.HasOtherWriter:
		return cutlinev1.RevertOutcome_REVERT_OUTCOME_OTHER_WRITER
	case difference.Previous.GetLease() != 0 || difference.Row.GetLease() != 0:
		return cutlinev1.RevertOutcome_REVERT_OUTCOME_LEASED
	default:
		return outcomePending
	}
}

// runRound executes one operation for each of the first pending tasks. Of their failures, it prefers to return one
// that is not OVERLOADED.
func (r *Reverter) runRound(tasks []task) (failure *cutlinev1.Error) {
	tasks = tasks[:min(len(tasks), max(r.roundSize, minRoundSize))]
	var operations []*cutlinev1.Operation
	now := r.Backend.GetClusterTime()
	for index := range tasks {
		if tasks[index].entry.Outcome == outcomePending {
			tasks[index].checkExpiry(now)
			operation := tasks[index].buildOperation(now + r.Timeout.Microseconds() + 2*clock.MaxRevisionLead)
			if operation.Type.IsWrite() && tasks[index].entry.Difference.Previous == nil {
				operation.SetAbsentSince(r.SearchedRevision)
			}
			operation.Id = uint64(index)
			operation.TimeoutMs = uint32(r.Timeout.Milliseconds())
			operations = append(operations, operation)
		}
	}
	var running sync.WaitGroup
	running.Add(len(operations))
	if len(operations) > 0 {
		r.Backend.Execute(operations, func(result *cutlinev1.Result) {
			tasks[result.Id].handleResult(result, r.IsDryRun)
			running.Done()
		})
	}
	running.Wait()
	for _, operation := range operations {
		r.checkQuotas(&tasks[operation.Id])
	}
	completedCount := 0
	for _, finished := range tasks {
		code := finished.failure.GetCode()
		if finished.entry.Revision != 0 || code == cutlinev1.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN || finished.unknownOutcome != nil {
			r.mayHaveWritten = true
		}
		if finished.failure == nil {
			completedCount++
		} else if failure == nil || code != cutlinev1.ErrorCode_ERROR_CODE_OVERLOADED {
			failure = finished.failure
		}
	}
	if failure != nil {
		r.roundSize = completedCount
	} else {
		r.roundSize = min(max(r.roundSize, 2*completedCount), maxRoundSize)
	}
	return failure
}

// checkQuotas fails checked if it is the write of a dry run that its cell would refuse.
func (r *Reverter) checkQuotas(checked *task) {
	difference := checked.entry.Difference
	if !r.IsDryRun || checked.entry.Outcome != cutlinev1.RevertOutcome_REVERT_OUTCOME_REVERTED {
		return
	}
	getRowBytes := func(row *cutlinev1.Row) int64 {
		if row == nil {
			return 0
		}
		return int64(len(difference.Key) + len(row.Value))
	}
	addedBytes := getRowBytes(difference.Row) - getRowBytes(difference.Previous)
	for prefix, excessBytes := range r.ExcessBytes {
		switch {
		case !bytes.HasPrefix(difference.Key, []byte(prefix)):
		case addedBytes <= 0:
			r.ExcessBytes[prefix] += addedBytes
		case excessBytes >= 0:
			checked.entry.Outcome = outcomePending
			checked.failure = cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_NO_SPACE,
				"the write of key %.200q would be refused, because a prefix of it has reached its quota", difference.Key)
		}
	}
}

// buildOperation gives the put of a row with a TTL a deadline of at most maxDeadline.
func (t *task) buildOperation(maxDeadline int64) *cutlinev1.Operation {
	difference := t.entry.Difference
	if t.needsRead {
		return &cutlinev1.Operation{Type: cutlinev1.OperationType_OPERATION_TYPE_GET, Key: difference.Key}
	}
	expectedRevision := difference.Previous.GetRevision()
	if difference.Row.GetExpiresAt() != 0 {
		put := buildExpiringPut(difference, expectedRevision)
		t.writeDeadline = min(maxDeadline, t.getLastWriteTime())
		put.Deadline = t.writeDeadline
		put.RequestId = make([]byte, cutlinev1.RequestIDBytes)
		_, _ = rand.Read(put.RequestId) // It has no failing path.
		return put
	}
	write := &cutlinev1.Operation{
		Type: cutlinev1.OperationType_OPERATION_TYPE_PUT, Key: difference.Key, Value: difference.Row.GetValue(),
		IfRevision: &expectedRevision,
	}
	if difference.Row == nil {
		write.Type = cutlinev1.OperationType_OPERATION_TYPE_DELETE
	}
	return write
}

// buildExpiringPut restores a row with its deadline, which only a transaction can set.
func buildExpiringPut(difference *cutlinev1.Difference, expectedRevision int64) *cutlinev1.Operation {
	put := &cutlinev1.TxnPut{Key: difference.Key, Value: difference.Row.Value, ExpiresAt: difference.Row.ExpiresAt}
	request := &cutlinev1.TxnRequest{
		Conditions: []*cutlinev1.TxnCondition{
			{Key: difference.Key, Target: &cutlinev1.TxnCondition_Revision{Revision: expectedRevision}},
		},
		Success: []*cutlinev1.TxnOperation{{Kind: &cutlinev1.TxnOperation_Put{Put: put}}},
	}
	encoded, _ := request.MarshalVT() // It has no failing path.
	return &cutlinev1.Operation{Type: cutlinev1.OperationType_OPERATION_TYPE_TXN, Key: difference.Key, Value: encoded}
}

// handleResult borrows result, which is that of buildOperation.
func (t *task) handleResult(result *cutlinev1.Result, isDryRun bool) {
	t.failure = nil
	isConditionMet := result.Error.GetCode() != cutlinev1.ErrorCode_ERROR_CODE_CONDITION_FAILED
	if result.Error == nil && !t.needsRead && t.entry.Difference.Row.GetExpiresAt() != 0 {
		response, _ := result.DecodeTxn() // After a malformed response, the read decides the outcome.
		isConditionMet = response.GetSucceeded()
	}
	switch {
	case !isConditionMet:
		t.needsRead = true
	case !t.needsRead && result.Error.GetCode() == cutlinev1.ErrorCode_ERROR_CODE_EXPIRED:
		t.entry.Difference.IsHistoryExpired = true
		t.needsRead = true
	case !t.needsRead && result.Error.GetCode() == cutlinev1.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN && t.isLastWrite():
		t.unknownOutcome = result.Error.CloneVT()
		t.hasExpired = true
		t.needsRead = true
	case result.Error != nil:
		t.failure = result.Error.CloneVT()
	case t.unknownOutcome != nil && result.Revision <= t.writeDeadline:
		t.failure = t.unknownOutcome // The put can still take effect.
	case t.hasExpired:
		t.entry.Outcome = classifyExpiredRow(t.entry.Difference, result.Row)
		t.entry.ReadAt = result.Revision
	case t.needsRead:
		t.entry.Outcome = classifyCurrentRow(t.entry.Difference, result.Row, isDryRun)
		t.entry.ReadAt = result.Revision
	default:
		t.entry.Outcome = cutlinev1.RevertOutcome_REVERT_OUTCOME_REVERTED
		t.entry.Revision = result.Revision
	}
}

// isLastWrite reports whether the deadline of the last put was that of its row.
func (t *task) isLastWrite() bool {
	return t.writeDeadline != 0 && t.writeDeadline == t.getLastWriteTime()
}

// classifyExpiredRow is classifyCurrentRow if the row to restore has expired.
func classifyExpiredRow(difference *cutlinev1.Difference, current *cutlinev1.Row) cutlinev1.RevertOutcome {
	if current == nil || record.HaveSameContent(convertRow(current), convertRow(difference.Row)) {
		return cutlinev1.RevertOutcome_REVERT_OUTCOME_UNCHANGED
	}
	return cmp.Or(findEarlyOutcome(difference), cutlinev1.RevertOutcome_REVERT_OUTCOME_EXPIRED)
}

// classifyCurrentRow returns the outcome of a key that is not written. current is nil if the key is absent.
func classifyCurrentRow(
	difference *cutlinev1.Difference, current *cutlinev1.Row, isDryRun bool,
) cutlinev1.RevertOutcome {
	switch {
	case record.HaveSameContent(convertRow(current), convertRow(difference.Row)):
		return cutlinev1.RevertOutcome_REVERT_OUTCOME_UNCHANGED
	case difference.IsHistoryExpired && current == nil:
		return cutlinev1.RevertOutcome_REVERT_OUTCOME_UNVERIFIED
	case isDryRun && !difference.IsWrittenLater && current.GetRevision() == difference.Previous.GetRevision():
		return cutlinev1.RevertOutcome_REVERT_OUTCOME_REVERTED
	default:
		return cutlinev1.RevertOutcome_REVERT_OUTCOME_MODIFIED
	}
}

func convertRow(row *cutlinev1.Row) *record.Record {
	if row == nil {
		return nil
	}
	return &record.Record{Value: row.Value, Expiry: record.Expiry{ExpiresAt: row.ExpiresAt, Lease: row.Lease}}
}

// CheckRequest returns an error for a request that no state of the cluster makes valid.
func CheckRequest(request *cutlinev1.RevertRequest, keys keyspace.Range) *cutlinev1.Error {
	const invalid = cutlinev1.ErrorCode_ERROR_CODE_INVALID
	switch {
	case request.To.GetSelector() == nil:
		return cutlinev1.Errorf(invalid, "to must name a cut, a time or a pin")
	case !keys.IsEmpty() && keyspace.NewPrefixRange([]byte(cutlinev1.NamespaceKeyPrefix)).Includes(keys):
		return cutlinev1.Errorf(invalid, "only the etcd API writes the keys with the prefix %q", cutlinev1.NamespaceKeyPrefix)
	default:
		return cutlinev1.CheckKnownFields(request)
	}
}
