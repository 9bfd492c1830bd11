package cell

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"strconv"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/leasing"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/model/record"
	"github.com/muralto/cutline/internal/twophase"
)

// transaction evaluates a TxnRequest without changing the cell. Its records and rows
// alias the request and the table.
type transaction struct {
	// recordsRestoredBy is that field of the command.
	recordsRestoredBy bool
	cell              *Cell
	memory            *txnMemory
	principal         uint32
	// revision is that of the new versions.
	revision int64
	// blockingLock is set with errLocked.
	blockingLock     twophase.Lock
	writes           writeSet
	visitedRowCount  int
	cost, costLimit  int64
	seesReservedRows bool
	// hasLeaseFields is unset for the released command, which must go on ignoring them.
	hasLeaseFields bool
	leases         leasing.Txn
	leaseRejection leasing.Rejection
	// showsMovedDeadlines is unset for released commands, whose stored results must not change.
	showsMovedDeadlines bool
	// startsTTL is set once a put has a TTL.
	startsTTL bool
	// votesTTLs gives each version with a new TTL that TTL, negated, as its ExpiresAt. Only a vote may have those.
	votesTTLs bool
	// resolveDelay is the distance from revision to that of a Resolve with hasCorrectedRules, and otherwise 0.
	resolveDelay int64
}

// errLocked aborts the evaluation of a transaction whose blockingLock is set. It reaches no client.
var errLocked = new(cutlinev1.Error)

// applyTxn executes a TXN command and stores its result for retries, unless it exceeds its cost limit.
func (c *Cell) applyTxn(write *command, entryTime int64, observer Observer) Outcome {
	memory := acquireTxnMemory()
	defer memory.releaseMemory()
	pending := transaction{
		cell: c, principal: write.principal, revision: c.revision, costLimit: write.costLimit,
		memory: memory, recordsRestoredBy: write.recordsRestoredBy,
		hasLeaseFields: write.isBounded, seesReservedRows: write.seesReservedRows(),
		showsMovedDeadlines: write.flags&hasFingerprint != 0,
	}
	operation := &cutlinev1.Operation{Type: write.operationType, Key: write.key, Value: write.value}
	response, failure := pending.evaluateOperation(operation)
	if failure == errLocked {
		return c.reportLock(pending.blockingLock)
	}
	return pending.finishCommand(&write.request, response, failure, entryTime, observer)
}

// finishCommand commits the writes of an evaluation without failure, and stores its result for request unless that is
// nil. It has no effect if the cost exceeds the limit, or if the leases reject the writes.
func (t *transaction) finishCommand(
	request *RequestKey, response *cutlinev1.TxnResponse, failure *cutlinev1.Error, entryTime int64, observer Observer,
) Outcome {
	c := t.cell
	if failure == errLeaseRejection {
		return c.rejectCommand(t.leaseRejection)
	}
	if failure == errCostLimit {
		return t.estimateExcess(entryTime)
	}
	storedCode, unstoredCode := codeTxnExecuted, codeUnstoredResponse
	var result interface {
		SizeVT() int
		MarshalVT() ([]byte, error)
	} = response
	if failure != nil {
		c.expiry.leases.PrepareStoredError(failure)
		storedCode, unstoredCode = codeTxnFailed, codeUnstoredFailure
		result = failure
	}
	t.cost += int64(result.SizeVT())
	if t.cost > t.costLimit {
		return Outcome{revision: entryTime, detail: t.cost, code: codeOverCostLimit}
	}
	if failure == nil {
		if rejection := t.leases.AdmitWrites(t.writes.versions); rejection.Kind != 0 {
			return c.rejectCommand(rejection)
		}
	}
	// The response aliases the table, so it is encoded before the writes. That has no failing path.
	payload, _ := result.MarshalVT()
	if failure == nil {
		t.commitWrites(observer)
	}
	if request == nil {
		c.unstoredPayload = payload
		return Outcome{revision: c.revision, code: unstoredCode}
	}
	return c.results.addOutcomeWithPayload(request, t.principal, Outcome{revision: c.revision, code: storedCode}, payload)
}

// readTxn evaluates a READ_TXN.
func (c *Cell) readTxn(operation *cutlinev1.Operation, buffer *ResultBuffer) *cutlinev1.Result {
	memory := acquireTxnMemory()
	defer memory.releaseMemory()
	pending := c.newPartTransaction(memory, 0, c.revision, NoCostLimit)
	response, failure := pending.evaluateOperation(operation)
	buffer.txnCost = pending.cost
	if failure == errLocked {
		return &cutlinev1.Result{Error: NewLockedError(pending.blockingLock)}
	}
	if failure == errLeaseRejection {
		failure = c.expiry.leases.BuildError(pending.leaseRejection)
	}
	if failure != nil {
		return newErrorResult(failure, c.revision)
	}
	payload, _ := response.MarshalVT() // It has no failing path.
	buffer.txnCost += int64(len(payload))
	return buffer.buildTxnResult(c.revision, payload)
}

// BuildResult is Outcome.BuildResult for any write, during HandleOutcome.
func (c *Cell) BuildResult(outcome Outcome, operation *cutlinev1.Operation, buffer *ResultBuffer) *cutlinev1.Result {
	if operation.Type == cutlinev1.OperationPrepare || operation.Type == cutlinev1.OperationDecide {
		return c.buildStepResult(outcome, operation, buffer)
	}
	return c.buildRequestResult(outcome, operation, buffer)
}

func (c *Cell) buildRequestResult(
	outcome Outcome, operation *cutlinev1.Operation, buffer *ResultBuffer,
) *cutlinev1.Result {
	if outcome.IsLocked() {
		return &cutlinev1.Result{Error: NewLockedError(c.blockingLock)}
	}
	if operation.Type == cutlinev1.OperationAttachToLease && outcome.code == codeSucceeded {
		return c.buildAttachmentResult(outcome, operation, buffer)
	}
	if outcome.code == codeLeaseRejection {
		rejection := leasing.Rejection{Kind: outcome.rejection, Lease: outcome.detail}
		return newErrorResult(c.expiry.leases.BuildError(rejection), outcome.revision)
	}
	if !outcome.code.hasPayload() {
		return outcome.BuildResult(operation, buffer)
	}
	payload := c.results.getPayload(operation.Deadline, outcome)
	if outcome.code == codeTxnExecuted {
		return buffer.buildTxnResult(outcome.revision, payload)
	}
	if outcome.code == codeResultStored {
		result := buffer.startResult(outcome.revision)
		if err := result.UnmarshalVT(payload); err != nil {
			result.Error = cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_INTERNAL, "decode a stored result: %v", err)
		}
		return result
	}
	return newErrorResult(decodeFailure(payload), outcome.revision)
}

func decodeFailure(payload []byte) *cutlinev1.Error {
	failure := new(cutlinev1.Error)
	if err := failure.UnmarshalVT(payload); err != nil {
		failure = cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_INTERNAL, "decode the stored error of a transaction: %v", err)
	}
	failure.RestoreReason()
	return failure
}

func (b *ResultBuffer) buildTxnResult(revision int64, response []byte) *cutlinev1.Result {
	result := b.startResult(revision)
	result.Row = b.setRow(0, &record.Record{Value: response}, []byte(cutlinev1.TxnRowKey))
	return result
}

// evaluateOperation returns the response of the transaction in operation.
func (t *transaction) evaluateOperation(operation *cutlinev1.Operation) (*cutlinev1.TxnResponse, *cutlinev1.Error) {
	request, accesses, failure := operation.DecodeCommittedTxn(&t.memory.request, t.hasLeaseFields)
	if failure == nil {
		failure = t.checkAccesses(operation.Key, accesses)
	}
	if failure == nil {
		failure = t.acceptLeaseChecks(request)
	}
	if failure != nil {
		return nil, failure
	}
	response, failure := t.executeRequest(request)
	if failure != nil {
		return nil, failure
	}
	if size := response.SizeVT(); size > cutlinev1.MaxTxnBytes {
		return nil, newResponseSizeError(size)
	}
	return response, nil
}

func newResponseSizeError(size int) *cutlinev1.Error {
	const format = "the response of the transaction would have %d bytes; the limit is %d"
	return newInvalidError(format, size, cutlinev1.MaxTxnBytes)
}

func newRowLimitError() *cutlinev1.Error {
	return newInvalidError("the ranges of the transaction hold more than the limit of %d rows", cutlinev1.MaxTxnRows)
}

// checkAccesses fails unless all accesses are in the group of key, and conflict with no lock.
func (t *transaction) checkAccesses(key []byte, accesses []cutlinev1.TxnAccess) *cutlinev1.Error {
	if failure := t.cell.checkKeyGroup(key, accesses); failure != nil {
		return failure
	}
	if lock, isLocked := t.cell.commits.FindConflict(accesses...); isLocked {
		t.blockingLock = lock
		return errLocked
	}
	return nil
}

// commitWrites applies the writes in key order.
func (t *transaction) commitWrites(observer Observer) {
	c := t.cell
	if t.startsTTL {
		c.timing.ttlRevision = c.revision
		c.timing.ttlAge = t.getTTLAge()
	}
	for _, version := range t.writes.sortVersions() {
		c.version = version
		var current record.Record
		entry := c.table.Find(c.version.Key, &current)
		if c.version.Expiry.IsSet() {
			c.expiry.markUsed(c.revision)
		}
		c.commitVersion(entry, &current, observer)
	}
	t.leases.FinishCommit()
}

// executeRequest runs a branch of request. Conditions, also nested ones, see the state
// before the transaction.
func (t *transaction) executeRequest(request *cutlinev1.TxnRequest) (*cutlinev1.TxnResponse, *cutlinev1.Error) {
	areConditionsMet, failure := t.evaluateConditions(request)
	if failure != nil {
		return nil, failure
	}
	results, failure := t.executeOperations(selectBranch(areConditionsMet).ListOperations(request))
	if failure != nil {
		return nil, failure
	}
	return &cutlinev1.TxnResponse{Succeeded: areConditionsMet, Results: results}, nil
}

// evaluateConditions stops at the first condition of request that does not hold.
func (t *transaction) evaluateConditions(request *cutlinev1.TxnRequest) (areMet bool, _ *cutlinev1.Error) {
	for _, condition := range request.Conditions {
		if isMet, failure := t.evaluateCondition(condition); failure != nil || !isMet {
			return false, failure
		}
	}
	return true, nil
}

// executeOperations returns the results of the operations that precede the first failure.
func (t *transaction) executeOperations(
	operations []*cutlinev1.TxnOperation,
) (results []*cutlinev1.TxnResult, failure *cutlinev1.Error) {
	block := t.memory.results.allocateSlice(len(operations))
	results = t.memory.resultPointers.allocateSlice(len(operations))[:0]
	for index, operation := range operations {
		result := &block[index]
		switch kind := operation.Kind.(type) {
		case *cutlinev1.TxnOperation_Read:
			failure = t.executeRead(kind.Read, result)
		case *cutlinev1.TxnOperation_Put:
			failure = t.executePut(kind.Put, result)
		case *cutlinev1.TxnOperation_Delete:
			failure = t.executeDelete(kind.Delete, result)
		case *cutlinev1.TxnOperation_Increment:
			failure = t.executeIncrement(kind.Increment, result)
		case *cutlinev1.TxnOperation_Txn:
			result.Txn, failure = t.executeRequest(kind.Txn)
		}
		if failure != nil {
			break
		}
		results = append(results, result)
	}
	return results, failure
}

// evaluateCondition visits all rows, also after one that fails, because they count towards MaxTxnRows.
func (t *transaction) evaluateCondition(condition *cutlinev1.TxnCondition) (isMet bool, failure *cutlinev1.Error) {
	isMet = true
	hasRows := false
	failure = t.visitStoredRows(condition.Key, condition.End, func(row *record.Record) {
		hasRows = true
		isMet = isMet && isConditionMet(condition, row)
	})
	if !hasRows {
		_, isValue := condition.Target.(*cutlinev1.TxnCondition_Value)
		isMet = !isValue && isConditionMet(condition, new(record.Record))
	}
	return isMet, failure
}

func isConditionMet(condition *cutlinev1.TxnCondition, row *record.Record) bool {
	var order int
	switch target := condition.Target.(type) {
	case *cutlinev1.TxnCondition_Value:
		order = bytes.Compare(row.Value, target.Value)
	case *cutlinev1.TxnCondition_Revision:
		order = cmp.Compare(row.Revision, target.Revision)
	case *cutlinev1.TxnCondition_CreateRevision:
		order = cmp.Compare(row.CreateRevision, target.CreateRevision)
	case *cutlinev1.TxnCondition_Version:
		order = cmp.Compare(int64(row.Version), target.Version)
	case *cutlinev1.TxnCondition_Lease:
		order = cmp.Compare(row.Expiry.Lease, target.Lease)
	}
	return condition.Comparison.Accepts(order)
}

// visitStoredRows visits the rows of key, or of [key, end), before the transaction.
func (t *transaction) visitStoredRows(key, end []byte, visit func(*record.Record)) *cutlinev1.Error {
	if len(end) == 0 {
		var found record.Record
		if t.cell.findRow(key, &found) {
			visit(&found)
		}
		return nil
	}
	for row := range t.cell.scanRows(keyspace.Range{Start: key, End: end}, t.seesReservedRows) {
		t.visitedRowCount++
		if t.visitedRowCount > cutlinev1.MaxTxnRows {
			return newRowLimitError()
		}
		if failure := t.addCost(rowCost); failure != nil {
			return failure
		}
		visit(row)
	}
	return nil
}

// listRows returns the first limit rows of key, or of [key, end), after the writes so far, and the
// number of all rows.
func (t *transaction) listRows(key, end []byte, limit uint64) ([]record.Record, uint64, *cutlinev1.Error) {
	if version := t.writes.findVersion(key); version != nil && len(end) == 0 {
		if version.Deleted {
			return nil, 0, nil
		}
		return []record.Record{*version}[:min(limit, 1)], 1, nil
	}
	var rows []record.Record
	var rowCount uint64
	failure := t.visitStoredRows(key, end, func(row *record.Record) {
		if t.writes.findVersion(row.Key) != nil {
			return
		}
		rowCount++
		if rowCount <= limit {
			rows = append(rows, *row)
		}
	})
	if len(end) == 0 {
		return rows, rowCount, failure
	}
	if failure := cmp.Or(failure, t.addCost(pendingWriteCost*len(t.writes.versions))); failure != nil {
		return nil, 0, failure
	}
	storedCount := len(rows)
	for _, version := range t.writes.versions {
		if !version.Deleted && (cutlinev1.TxnAccess{Key: key, End: end}).Contains(version.Key) {
			rows = append(rows, version)
			rowCount++
		}
	}
	if len(rows) > storedCount {
		slices.SortFunc(rows, func(left, right record.Record) int { return bytes.Compare(left.Key, right.Key) })
	}
	return rows[:min(limit, rowCount)], rowCount, nil
}

func (t *transaction) convertRows(records []record.Record, hasValues bool) []*cutlinev1.Row {
	rows := make([]*cutlinev1.Row, len(records))
	for index := range records {
		source := &records[index]
		rows[index] = new(cutlinev1.Row)
		if setRowFields(rows[index], source, source.Key, nil); hasValues {
			rows[index].Value = source.Value
		}
		if t.showsMovedDeadlines && (!t.votesTTLs || source.Expiry.ExpiresAt >= 0) {
			rows[index].ExpiresAt = t.cell.getCurrentDeadline(&source.Expiry)
		}
	}
	return rows
}

func (t *transaction) executeRead(read *cutlinev1.TxnRead, result *cutlinev1.TxnResult) *cutlinev1.Error {
	limit := uint64(cmp.Or(read.Limit, math.MaxUint32))
	if read.CountOnly {
		limit = 0
	}
	rows, rowCount, failure := t.listRows(read.Key, read.End, limit)
	result.Count = rowCount
	result.Rows = t.convertRows(rows, !read.KeysOnly)
	return failure
}

// addVersion records version as the successor of current, which is zero if the key is absent. The
// key and the value of version must not alias the table.
func (t *transaction) addVersion(current *record.Record, version record.Record) {
	version.Revision = t.revision
	version.CreateRevision = cmp.Or(current.CreateRevision, version.Revision)
	version.Version = current.Version + 1
	version.Principal = t.principal
	if t.writes.versions == nil {
		t.writes.versions = t.memory.versions.allocateSlice(initialWriteCount)[:0]
	}
	t.writes.setVersion(&version)
}

// executePut reads the table directly, because no other operation writes its key.
func (t *transaction) executePut(put *cutlinev1.TxnPut, result *cutlinev1.TxnResult) *cutlinev1.Error {
	var current record.Record
	exists, value := t.cell.table.Find(put.Key, &current).Exists(), put.Value
	if !exists && (put.KeepValue || put.MustExist) {
		return Outcome{code: codeNotFound}.buildError(&cutlinev1.Operation{Key: put.Key})
	}
	if put.KeepValue {
		if failure := t.addCost(len(current.Value)); failure != nil {
			return failure
		}
		value = bytes.Clone(current.Value)
	}
	if exists && put.ReturnPrevious {
		result.Rows = t.convertRows([]record.Record{current}, true)
	}
	expiry, failure := t.computeExpiry(put, &current)
	if failure != nil {
		return failure
	}
	if put.SourceRevision >= t.cell.revision {
		return newInvalidError("source_revision %d of key %q is above after_revision", put.SourceRevision, put.Key)
	}
	t.addVersion(&current, record.Record{Key: put.Key, Value: value, SourceRevision: put.SourceRevision, Expiry: expiry})
	if !exists && put.HasRestoreFields() {
		t.restoreOrigin(put)
	}
	if t.recordsRestoredBy && (put.SourceRevision != 0 || put.HasRestoreFields()) {
		attributeRestoredVersion(t.writes.findVersion(put.Key), t.principal, put.SourcePrincipal)
	}
	return nil
}

func (t *transaction) executeDelete(deletion *cutlinev1.TxnDelete, result *cutlinev1.TxnResult) *cutlinev1.Error {
	rows, rowCount, failure := t.listRows(deletion.Key, deletion.End, math.MaxUint32)
	result.Count = rowCount
	if deletion.ReturnPrevious {
		result.Rows = t.convertRows(rows, true)
	}
	for index := range rows {
		if failure := t.addCost(len(rows[index].Key)); failure != nil {
			return failure
		}
		t.addVersion(&rows[index], record.Record{Key: bytes.Clone(rows[index].Key), Deleted: true})
	}
	return failure
}

func (t *transaction) executeIncrement(increment *cutlinev1.TxnIncrement, result *cutlinev1.TxnResult) *cutlinev1.Error {
	write := command{delta: increment.Delta, min: increment.GetMin(), max: increment.GetMax()}
	if increment.Min != nil {
		write.flags |= hasMin
	}
	if increment.Max != nil {
		write.flags |= hasMax
	}
	var current record.Record
	exists := t.cell.table.Find(increment.Key, &current).Exists()
	code, counter := computeIncrement(&write, current.Value, exists)
	if code != codeSucceeded {
		operation := &cutlinev1.Operation{Key: increment.Key, Delta: increment.Delta, Min: increment.Min, Max: increment.Max}
		return Outcome{code: code, detail: counter}.buildError(operation)
	}
	result.Counter = counter
	value := strconv.AppendInt(t.memory.counters.allocateSlice(1)[0][:0], counter, 10)
	t.addVersion(&current, record.Record{Key: increment.Key, Value: value, Expiry: current.Expiry})
	return nil
}

func newInvalidError(format string, arguments ...any) *cutlinev1.Error {
	return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_INVALID, format, arguments...)
}
