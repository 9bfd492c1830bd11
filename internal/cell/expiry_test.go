package cell

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/model/lease"
	"github.com/muralto/cutline/internal/model/record"
)

const second = 1_000_000

// expiryHarness applies one command per entry, at the time now.
type expiryHarness struct {
	t            testing.TB
	cell         *Cell
	now          int64
	requestCount int
	operation    *cutlinev1.Operation
	// result and deletions are the effects of the last command.
	result    *cutlinev1.Result
	deletions []string
	// hasCorrectedRules sets that flag in each command.
	hasCorrectedRules bool
}

func newExpiryHarness(t testing.TB) *expiryHarness {
	groups := keyspace.KeyGroups{Version: 1, Rules: []keyspace.GroupRule{{Prefix: []byte("t/"), Depth: 2}}}
	return &expiryHarness{t: t, cell: restoreState(t, &State{KeyGroups: groups}), now: 100 * second}
}

func (h *expiryHarness) HandleVersion(version *record.Record) {
	if version.Deleted {
		h.deletions = append(h.deletions, string(version.Key))
	}
}

func (h *expiryHarness) HandleOutcome(_ *RequestKey, outcome Outcome) {
	h.result = h.cell.BuildResult(outcome, h.operation, new(ResultBuffer)).Clone()
}

func (h *expiryHarness) applyOperation(operation *cutlinev1.Operation) *cutlinev1.Result {
	if operation.RequestId == nil {
		h.requestCount++
		operation.RequestId = fmt.Appendf(nil, "%016d", h.requestCount)
		operation.Deadline = distantDeadline
	}
	entry := encodeEntry(h.now, operation)
	if operation.Type.HasCostLimit() {
		entry = AppendBoundedTxn(encodeEntry(h.now), operation, NoCostLimit)
	}
	if h.hasCorrectedRules {
		EnableCorrectedRules(entry[len(encodeEntry(h.now)):])
	}
	h.operation = operation
	h.deletions = nil
	if err := h.cell.Apply(entry, h); err != nil {
		h.t.Fatal(err)
	}
	return h.result
}

// putKey uses a lease that was live at liveRevision.
func (h *expiryHarness) putKey(key string, request *cutlinev1.PutRequest, liveRevision int64) *cutlinev1.Result {
	request.Key = []byte(key)
	txn := request.BuildTxn()
	txn.LeaseChecks = []*cutlinev1.LeaseCheck{{Lease: request.Lease, LiveRevision: liveRevision}}
	encoded, _ := txn.MarshalVT()
	return h.applyOperation(
		&cutlinev1.Operation{Type: cutlinev1.OperationType_OPERATION_TYPE_TXN, Key: request.Key, Value: encoded},
	)
}

func (h *expiryHarness) applyLeaseCommand(
	operationType cutlinev1.OperationType,
	arguments lease.Arguments,
) *cutlinev1.Result {
	key := lease.BuildKey(arguments.ID)
	if operationType == cutlinev1.OperationReleaseKeys || operationType == cutlinev1.OperationExpire {
		key = h.cell.keys.Start
	}
	return h.applyOperation(&cutlinev1.Operation{Type: operationType, Key: key, Value: arguments.Encode()})
}

func (h *expiryHarness) expireAfter(duration int64) []string {
	h.now += duration
	h.applyLeaseCommand(cutlinev1.OperationExpire, lease.Arguments{Time: h.now})
	return h.deletions
}

func (h *expiryHarness) checkDeletions(expected ...string) {
	h.t.Helper()
	if !slices.Equal(h.deletions, expected) {
		h.t.Fatalf("the deleted keys are %q; expected %q", h.deletions, expected)
	}
}

func (h *expiryHarness) restartCell() {
	previous := h.cell
	h.cell = restoreState(h.t, previous.CaptureState())
	for row := range previous.table.Scan(previous.keys) {
		h.cell.LoadRecord(row)
	}
}

func TestWritesReplaceOrKeepTTL(t *testing.T) {
	h := newExpiryHarness(t)
	for _, key := range []string{"deleted", "extended", "imported", "incremented", "replaced"} {
		h.putKey(key, &cutlinev1.PutRequest{Value: []byte("1"), TtlMs: 1000}, 0)
	}
	h.applyOperation(&cutlinev1.Operation{Type: remove, Key: []byte("deleted")})
	h.putKey("extended", &cutlinev1.PutRequest{TtlMs: 2000}, 0)
	h.applyOperation(&cutlinev1.Operation{Type: increment, Key: []byte("incremented"), Delta: 1})
	h.applyOperation(&cutlinev1.Operation{Type: put, Key: []byte("replaced")})
	rows := cutlinev1.AppendBatchRow(nil, []byte("imported"), nil, 0)
	rows = cutlinev1.AppendRestoredRow(rows, &cutlinev1.Row{Key: []byte("restored"), ExpiresAt: h.now + 2*second})
	h.applyOperation(
		&cutlinev1.Operation{
			Type:  cutlinev1.OperationType_OPERATION_TYPE_RESTORE_ROWS,
			Key:   []byte("imported"),
			Value: rows,
		},
	)

	h.expireAfter(second + ExpiryDelay - 1)
	h.checkDeletions()
	h.expireAfter(second / 2)
	h.checkDeletions("incremented")
	h.expireAfter(second)
	h.checkDeletions("restored", "extended")
	if deadline, exists := h.cell.GetNextDeadline(); exists {
		t.Fatalf("the index still has the deadline %d", deadline)
	}
}

func TestReleasedTxnCommandIgnoresTTL(t *testing.T) {
	h := newTxnHarness(t)
	operation, _ := (&cutlinev1.PutRequest{Key: []byte("a"), TtlMs: 1}).BuildTxn().BuildOperation()
	operation.Deadline = distantDeadline
	h.executeTxn(operation)
	if len(h.versions) != 1 || h.cell.CaptureState().Encode()[0] != initialStateFormatVersion {
		t.Fatalf("the versions are %q, and HasExpiries is %v", h.versions, h.cell.HasExpiries())
	}
}

func TestLateCommandsOfEndedLeaseHaveNoEffect(t *testing.T) {
	h := newExpiryHarness(t)
	const id = 7
	grant := lease.Arguments{ID: id, TTL: 60 * second}
	firstRevision := h.applyLeaseCommand(cutlinev1.OperationGrantLease, grant).Revision
	h.applyLeaseCommand(cutlinev1.OperationAttachToLease, lease.Arguments{ID: id, Key: []byte("old")})
	putRevision := h.putKey("old", &cutlinev1.PutRequest{Lease: id}, firstRevision).Revision
	firstPut := h.operation
	end := lease.Arguments{ID: id, EndRevision: h.applyLeaseCommand(cutlinev1.OperationEndLease, grant).Revision}
	if result := h.applyLeaseCommand(cutlinev1.OperationGrantLease, grant); result.Error.GetCode() != conditionFailed {
		t.Fatalf("a grant before the release has the result %v", result)
	}
	h.applyLeaseCommand(cutlinev1.OperationReleaseKeys, end)
	h.checkDeletions("old")
	h.applyLeaseCommand(cutlinev1.OperationRemoveLease, end)
	h.restartCell()

	secondRevision := h.applyLeaseCommand(cutlinev1.OperationGrantLease, grant).Revision
	if result := h.putKey("new", &cutlinev1.PutRequest{Lease: id}, secondRevision); result.Error != nil {
		t.Fatal(result.Error)
	}
	if result := h.putKey("late", &cutlinev1.PutRequest{Lease: id}, firstRevision); result.Error.GetReason() != cutlinev1.ErrorReason_ERROR_REASON_STALE_LEASE_CHECK {
		t.Fatalf("a late put has the result %v", result)
	}
	if result := h.applyOperation(firstPut); result.Error != nil || result.Revision != putRevision {
		t.Fatalf("a retry has the result %v; expected revision %d", result, putRevision)
	}
	for _, operationType := range []cutlinev1.OperationType{cutlinev1.OperationReleaseKeys, cutlinev1.OperationRemoveLease} {
		h.applyLeaseCommand(operationType, end)
		h.checkDeletions()
	}
}

func TestReleaseCompletesKeyGroup(t *testing.T) {
	h := newExpiryHarness(t)
	const groupSize = deletionBatchSize * 3 / 4
	for index := range 3 * groupSize {
		h.putKey(fmt.Sprintf("t/%d/%04d", index/groupSize, index), &cutlinev1.PutRequest{Lease: -1}, 1)
	}
	result := h.applyLeaseCommand(cutlinev1.OperationReleaseKeys, lease.Arguments{ID: -1, EndRevision: 2})
	if len(h.deletions) != 2*groupSize || !bytes.HasPrefix(result.NextKey, []byte("t/2/")) {
		t.Fatalf("the release deleted %d keys, and has the result %v", len(h.deletions), result)
	}
}

// One replica keeps the records that a split has given away, one purges them gradually, and one restarts.
func TestExpiryAfterSplitIsTheSameOnAllReplicas(t *testing.T) {
	var expected []string
	for _, maintainCell := range []func(*expiryHarness){
		(*expiryHarness).restartCell, func(*expiryHarness) {}, func(h *expiryHarness) { h.cell.PurgeBatch() },
	} {
		h := newExpiryHarness(t)
		random := rand.New(rand.NewPCG(1, 0))
		for index := range 2000 {
			h.putKey(fmt.Sprintf("%04d", index), &cutlinev1.PutRequest{TtlMs: 1 + random.Uint64N(3000)}, 0)
		}
		h.applyLeaseCommand(cutlinev1.OperationGrantLease, lease.Arguments{ID: 1, TTL: second})
		if _, _, err := h.cell.ApplySplit(encodeSplit(h.now, "1000")); err != nil {
			t.Fatal(err)
		}
		var actual []string
		for step := range 6 {
			maintainCell(h)
			for _, key := range h.expireAfter(second) {
				actual = append(actual, fmt.Sprint(step, key))
			}
		}
		if expected == nil {
			expected = actual
		}
		if len(actual) != 1000 || !slices.Equal(actual, expected) {
			t.Fatalf("%d keys have expired, or in another order than on the first replica", len(actual))
		}
	}
}

func FuzzLeaseCommand(f *testing.F) {
	for typeOffset := range byte(cutlinev1.OperationExpire - cutlinev1.OperationGrantLease + 1) {
		f.Add(
			typeOffset,
			(&lease.Arguments{ID: 1, TTL: 5, Key: []byte("a"), EndRevision: 1 << 50, Time: 1 << 50}).Encode(),
		)
		f.Add(typeOffset, []byte{0x80})
	}
	f.Fuzz(func(t *testing.T, typeOffset byte, arguments []byte) {
		operationType := cutlinev1.OperationGrantLease + cutlinev1.OperationType(typeOffset)
		if !operationType.HasLeaseArguments() {
			return
		}
		h := newExpiryHarness(t)
		h.applyLeaseCommand(cutlinev1.OperationGrantLease, lease.Arguments{ID: 1, TTL: second})
		h.applyOperation(&cutlinev1.Operation{Type: put, Key: []byte("permanent")})
		operation := &cutlinev1.Operation{Type: operationType, Key: lease.BuildKey(1), Value: arguments}
		if operationType.IsWrite() {
			h.applyOperation(operation)
		} else {
			h.cell.Read(operation, cutlinev1.PageBytes, new(ResultBuffer))
		}
		h.restartCell()
		if rows := h.cell.Read(
			&cutlinev1.Operation{Type: list},
			cutlinev1.PageBytes,
			new(ResultBuffer),
		).Rows; len(
			rows,
		) != 1 {
			t.Fatalf("the rows are %v; expected only the permanent one", rows)
		}
	})
}

// BenchmarkRenewal renews a million leases in turn, 16 in each entry, each every 10 s.
func BenchmarkRenewal(b *testing.B) {
	const leaseCount, batchSize = 1_000_000, 16
	h := newExpiryHarness(b)
	buildEntries := func(operationType cutlinev1.OperationType) (entries [][]byte) {
		random := rand.New(rand.NewPCG(1, 0))
		for range leaseCount / batchSize {
			var commands []byte
			for range batchSize {
				arguments := lease.Arguments{ID: lease.NewID("r00", random.Uint64()), TTL: 30 * second}
				operation := &cutlinev1.Operation{Type: operationType, Key: lease.BuildKey(arguments.ID), Value: arguments.Encode()}
				operation.RequestId = fmt.Appendf(nil, "%d%x", operationType, arguments.ID)
				operation.Deadline = distantDeadline + int64(operationType)<<bucketBits
				commands = AppendCommand(commands, operation)
			}
			entries = append(entries, commands)
		}
		return entries
	}
	var entry []byte
	applyCommands := func(commands []byte) {
		h.now += 10 * second * batchSize / leaseCount
		entry = append(AppendEntryHeader(entry[:0], h.now), commands...)
		if err := h.cell.Apply(entry, discardingObserver{}); err != nil {
			b.Fatal(err)
		}
	}
	for _, commands := range buildEntries(cutlinev1.OperationGrantLease) {
		applyCommands(commands)
	}
	renewals := buildEntries(cutlinev1.OperationRenewLease)
	for index := 0; b.Loop(); index++ {
		applyCommands(renewals[index%len(renewals)])
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*batchSize), "ns/renewal")
	b.ReportMetric(float64(h.cell.GetTableBytes())/leaseCount, "bytes/lease")
}
