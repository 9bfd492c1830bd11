package namespace

import (
	"bytes"
	"cmp"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/muralto/cutline/internal/model/keyspace"
)

// A write that deletes more keys than one command may is applied in steps, so that it delays no other cell for long.
//
//  1. Its command evaluates the comparisons and all checks, and executes until its budget ends. The state then records the
//     position of the next change, and either the lease that is ending or, in the pending row, the remaining operations.
//  2. The revision has not risen, so reads select their versions from before the write. Other writes of keys get
//     StatusPending, so the checks of step 1 stay true.
//  3. Each KindPurge, which the caller and the leader send, and each expiry of a lease, executes a further step.
//     The last one raises the revision, which is when
//     the write takes effect for etcd clients.
//  4. The response of step 1 has no rows for the remaining operations, only their snapshots. The caller waits for the
//     revision, and reads those.
//
// For native reads, all steps have the cell revision of the first, and wait for the last; see Store.AddIntent. The write
// cannot fail after its first step, so even a recovery, which keeps the intent, completes it at that revision.
const (
	// MaxAtomicKeyCount is the default of Target.StepKeyCount, and takes about 80 ms.
	MaxAtomicKeyCount = 10_000
	// laterStepDivisor makes the later steps shorter than the first, which decides whether native reads must wait for a write.
	laterStepDivisor = 5
	// maxStepBytes bounds the values that one step moves to the history.
	maxStepBytes = 32 << 20
	// UnknownCount is the DeletedCount of an operation that had not ended. The KeyCount of its pages is that number.
	UnknownCount = -1

	pendingSection = "pending"
)

// stepBudget bounds the deletions of one command.
type stepBudget struct {
	deletedCount, maxDeletedCount int
	// maxHistoryBytes is the value of state.historyBytes at which the step ends.
	maxHistoryBytes int64
}

func (v *view) isPending() bool { return v.state.changeIndex != 0 }

// startStep sets the budget of a command. stepKeyCount is that of Target.
func (e *editor) startStep(stepKeyCount int) {
	e.step = stepBudget{maxDeletedCount: cmp.Or(stepKeyCount, MaxAtomicKeyCount), maxHistoryBytes: e.state.historyBytes + maxStepBytes}
	if e.isPending() {
		e.step.maxDeletedCount = max(e.step.maxDeletedCount/laterStepDivisor, 1)
	}
}

// deleteKeys deletes the first of keys, which exist and do not alias the cell. It returns the rest once the budget has ended.
func (e *editor) deleteKeys(keys [][]byte) (remaining [][]byte) {
	for index, key := range keys {
		// A step makes progress, whatever earlier puts have added to the history.
		if e.step.deletedCount >= e.step.maxDeletedCount || e.step.deletedCount > 0 && e.state.historyBytes >= e.step.maxHistoryBytes {
			e.state.author = e.store.GetAuthor()
			return keys[index:]
		}
		e.deleteKey(key)
		e.step.deletedCount++
	}
	return nil
}

// deleteRange returns the number of keys that it has deleted, and the first one that is left for the next step, or nil.
func (e *editor) deleteRange(keys keyspace.Range) (deletedCount int64, nextKey []byte) {
	var found [][]byte
	for key := range e.scanExistingVersions(keys) {
		found = append(found, bytes.Clone(key))
		if len(found) > e.step.maxDeletedCount-e.step.deletedCount {
			break
		}
	}
	if remaining := e.deleteKeys(found); len(remaining) > 0 {
		return int64(len(found) - len(remaining)), remaining[0]
	}
	return int64(len(found)), nil
}

// executeOperations continues with the operation of state.changeIndex, which is the first of operations. It returns
// their results, and raises the revision unless a further step is needed.
func (e *editor) executeOperations(operations []*pb.RequestOp) (results []OperationResult) {
	firstNumber := e.state.changeIndex >> operationShift
	executeAll := func() {
		for index, operation := range operations {
			e.state.changeIndex = max(e.state.changeIndex, (firstNumber+int64(index))<<operationShift)
			result, nextKey := e.executeOperation(operation)
			if nextKey != nil {
				results = append(results, e.deferOperations(operations[index:], nextKey)...)
				return
			}
			results = append(results, result)
		}
		if e.hasPendingRow {
			e.store.DeleteRow(e.buildKey(pendingSection, nil))
		}
		e.finishRevision()
	}
	if mayChangeKeyTwice(operations) {
		e.store.CoalesceWrites(executeAll)
	} else {
		executeAll()
	}
	return results
}

// deferOperations stores operations for the next step, in which the first, a deletion, continues at nextKey. It returns
// results that name their snapshots.
func (e *editor) deferOperations(operations []*pb.RequestOp, nextKey []byte) (results []OperationResult) {
	firstNumber := e.state.changeIndex >> operationShift
	for index, operation := range operations {
		snapshot := Position{Revision: e.state.revision + 1, Index: (firstNumber + int64(index)) << operationShift}
		result := OperationResult{Revision: snapshot.Revision, Page: Page{Remainder: newOperationScan(operation, snapshot)}}
		if deletion := operation.GetRequestDeleteRange(); deletion != nil {
			result.DeletedCount = UnknownCount
			counting := &Scan{Keys: ConvertRange(deletion.Key, deletion.RangeEnd), Snapshot: snapshot}
			result.Page.Remainder = cmp.Or(result.Page.Remainder, counting)
		}
		results = append(results, result)
	}
	continued := &pb.DeleteRangeRequest{Key: nextKey, RangeEnd: operations[0].GetRequestDeleteRange().RangeEnd}
	remaining := slices.Clone(operations)
	remaining[0] = &pb.RequestOp{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: continued}}
	// The encoding is in the order of the field numbers, and cannot fail.
	encoded, _ := proto.MarshalOptions{Deterministic: true}.Marshal(&pb.TxnRequest{Success: remaining})
	e.store.PutRow(e.buildKey(pendingSection, nil), encoded, 0)
	return results
}

// executeNextStep continues the pending write, under its own author.
func (e *editor) executeNextStep() {
	defer e.store.SetAuthor(e.store.GetAuthor())
	e.store.SetAuthor(e.state.author)
	// Under an intent the state row keeps its revision, so a discontinued namespace stays so.
	e.state.phase = phaseOpen
	if e.state.endingLease != 0 {
		e.endLease(e.state.endingLease)
		return
	}
	var pending pb.TxnRequest
	if e.hasPendingRow = e.rows.FindRow(e.buildKey(pendingSection, nil), &e.found); e.hasPendingRow {
		_ = proto.Unmarshal(e.found.Value, &pending) // deferOperations has encoded it.
	}
	e.budget = budget{}
	e.executeOperations(pending.Success)
}

// finishCommand saves the state, and holds an intent exactly while a write is pending.
func (e *editor) finishCommand() {
	wasOpen := e.savedState.phase == phaseOpen
	e.saveState()
	switch hasIntent := e.store.HasIntent(); {
	case !hasIntent && e.isPending() && e.state.phase == phaseOpen && e.hasCorrectedRules:
		e.store.AddIntent()
	case hasIntent && !e.isPending():
		e.store.RemoveIntent()
		if wasOpen {
			// limitEventAges takes the time of the last step from these rows.
			e.rewriteRow(e.buildKey(stateSection, nil))
			e.rewriteRow(e.buildEventKey(e.lastPosition))
		}
	}
}

// rewriteRow gives the row with key, if it exists, the current revision of the cell.
func (e *editor) rewriteRow(key []byte) {
	if e.rows.FindRow(key, &e.found) {
		e.value = append(e.value[:0], e.found.Value...)
		e.store.PutRow(key, e.value, 0)
	}
}
