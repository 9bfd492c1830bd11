package access

import (
	"cmp"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/keyspace"
)

// CheckOperation returns an error unless the caller may execute operation. A type that is
// not listed here is left to administrators of all keys.
func (r *Rights) CheckOperation(operation *cutlinev1.Operation) *cutlinev1.Error {
	switch operation.Type {
	case cutlinev1.OperationType_OPERATION_TYPE_GET, cutlinev1.OperationType_OPERATION_TYPE_ADVANCE,
		cutlinev1.OperationType_OPERATION_TYPE_SNAPSHOT_GET:
		return r.CheckKey(Read, operation.Key)
	case cutlinev1.OperationType_OPERATION_TYPE_LIST:
		return r.CheckRange(Read, keyspace.Range{Start: operation.Key, End: operation.End})
	case cutlinev1.OperationType_OPERATION_TYPE_PUT, cutlinev1.OperationType_OPERATION_TYPE_DELETE, cutlinev1.OperationType_OPERATION_TYPE_INCREMENT:
		return r.CheckKey(Write, operation.Key)
	case cutlinev1.OperationType_OPERATION_TYPE_WRITE_ROWS, cutlinev1.OperationType_OPERATION_TYPE_RESTORE_ROWS:
		return r.checkRows(operation)
	case cutlinev1.OperationType_OPERATION_TYPE_DELETE_RANGE:
		return r.CheckRange(Write, keyspace.Range{Start: operation.Key, End: operation.End})
	case cutlinev1.OperationType_OPERATION_TYPE_TXN, cutlinev1.OperationType_OPERATION_TYPE_READ_TXN:
		return r.checkTxn(operation)
	case cutlinev1.OperationType_OPERATION_TYPE_DESCRIBE_CELL:
		if keys := (keyspace.Range{Start: operation.Key, End: operation.End}); len(keys.End) > 0 && !keys.IsEmpty() {
			return r.CheckRange(Read, keys)
		}
		// The result has the end of a cell, which can be any key.
		return r.CheckRange(Read, keyspace.Range{})
	default:
		if err := operation.Validate(); err != nil {
			return err
		}
		return r.CheckRange(Admin, keyspace.Range{})
	}
}

// checkRows leaves rows that name their writer to administrators of all keys, who could also grant
// that writer anything.
func (r *Rights) checkRows(operation *cutlinev1.Operation) *cutlinev1.Error {
	err := r.CheckKey(Write, operation.Key)
	for rows := cutlinev1.NewRowReader(operation.Value); err == nil && rows.ReadRow(); {
		if rows.Row.Principal != 0 {
			return r.CheckRange(Admin, keyspace.Range{})
		}
		err = r.CheckKey(Write, rows.Row.Key)
	}
	return err
}

// CheckPrincipalUse returns an error unless the caller may name the principal with id as the writer of a row or
// the owner of a lease. 0 names none.
func (r *Rights) CheckPrincipalUse(id uint32) *cutlinev1.Error {
	if id == 0 || id == r.id {
		return nil
	}
	return r.CheckRange(Admin, keyspace.Range{})
}

// checkTxn checks every branch, whichever will run.
func (r *Rights) checkTxn(operation *cutlinev1.Operation) *cutlinev1.Error {
	if err := r.CheckKey(Read, operation.Key); err != nil {
		return err
	}
	request, err := operation.DecodeTxn()
	if len(request.GetLeaseChecks()) > 0 {
		// They would let the caller attach keys to the lease of another principal.
		return r.NewDenial("may not set lease_checks")
	}
	for put := range request.ListPuts() {
		if denial := cmp.Or(r.CheckPrincipalUse(put.SourcePrincipal), r.CheckPrincipalUse(put.LeaseOwner)); denial != nil {
			return denial
		}
	}
	for _, used := range request.ListAccesses() {
		level, keys := Read, keyspace.Range{Start: used.Key, End: used.End}
		if used.IsWrite {
			level = Write
		}
		if len(used.End) == 0 {
			err = r.CheckKey(level, used.Key)
		} else {
			err = r.CheckRange(level, keys)
		}
		if err != nil {
			break
		}
	}
	return err
}

// AdmitOperations removes from operations, in place, those that the caller may not execute
// or that exceed its rate limit, and passes their results to refuse. It sets the principal of
// the others, and overwrites the memory of their request IDs.
func (c *Caller) AdmitOperations(operations []*cutlinev1.Operation, refuse func(*cutlinev1.Result)) []*cutlinev1.Operation {
	rights, admitted := c.GetRights(), operations[:0]
	allowedCount, refusal := c.takeOperations(rights, operations, false)
	allowedProbeCount, probeRefusal := c.takeOperations(rights, operations, true)
	for index, operation := range operations {
		err, firstRefusedIndex := refusal, allowedCount
		if isCacheProbe(operation) {
			err, firstRefusedIndex = probeRefusal, allowedProbeCount
		}
		if index < firstRefusedIndex {
			err = rights.CheckOperation(operation)
		}
		// A repeated advance is harmless.
		if err == nil && operation.Type.IsWrite() && operation.Type != cutlinev1.OperationType_OPERATION_TYPE_ADVANCE {
			err = c.CheckRetryDeadline(rights, operation.Deadline)
		}
		if err != nil {
			_ = c.RecordFailure(err)
			refuse(&cutlinev1.Result{Id: operation.Id, Error: err})
			continue
		}
		// A read-only transaction needs the principal for its fence, which only the owner of the lease may use.
		if operation.Type.IsWrite() || operation.Type.IsTxn() {
			operation.Principal = rights.id
			rights.ScopeRequestID(operation.RequestId)
		}
		admitted = append(admitted, operation)
	}
	return admitted
}
