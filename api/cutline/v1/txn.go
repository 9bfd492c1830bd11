package cutlinev1

import (
	"bytes"
	"cmp"
	"slices"
)

// Limits of a transaction.
const (
	// MaxTxnOperations bounds the conditions, and the operations of each branch. Those of
	// nested transactions are included.
	MaxTxnOperations = 128
	// MaxTxnBytes bounds the encoded request, and the encoded response.
	MaxTxnBytes = 2 << 20
	// MaxTxnRows bounds the rows that the conditions, reads and deletes visit.
	MaxTxnRows = 10000
	// MaxTxnGroups bounds the key groups.
	MaxTxnGroups = 32
)

// The tags of the fields through which a TxnRequest nests.
const (
	conditionsTag = 1<<3 | bytesField
	successTag    = 2<<3 | bytesField
	failureTag    = 3<<3 | bytesField
	nestedTxnTag  = 5<<3 | bytesField
)

// Accepts reports whether c holds for operands whose cmp.Compare is order.
func (c Comparison) Accepts(order int) bool {
	switch c {
	case Comparison_COMPARISON_GREATER:
		return order > 0
	case Comparison_COMPARISON_LESS:
		return order < 0
	case Comparison_COMPARISON_NOT_EQUAL:
		return order != 0
	default:
		return order == 0
	}
}

// TxnAccess is a key, or the range [Key, End) if End is not empty, that a transaction may
// use. IsRead is set if the response can reveal its state.
type TxnAccess struct {
	Key, End        []byte
	IsRead, IsWrite bool
}

// Contains reports whether key is one of the keys of a.
func (a TxnAccess) Contains(key []byte) bool {
	if len(a.End) == 0 {
		return bytes.Equal(a.Key, key)
	}
	return bytes.Compare(a.Key, key) <= 0 && bytes.Compare(key, a.End) < 0
}

// ListAccesses returns the accesses of the conditions and of all branches.
func (t *TxnRequest) ListAccesses() []TxnAccess {
	return t.appendAccesses(make([]TxnAccess, 0, len(t.GetConditions())+len(t.GetSuccess())+len(t.GetFailure())))
}

func (t *TxnRequest) appendAccesses(accesses []TxnAccess) []TxnAccess {
	for _, condition := range t.GetConditions() {
		accesses = append(accesses, TxnAccess{Key: condition.Key, End: condition.End, IsRead: true})
	}
	for _, branch := range [...][]*TxnOperation{t.GetSuccess(), t.GetFailure()} {
		for _, operation := range branch {
			if nested := operation.GetTxn(); nested != nil {
				accesses = nested.appendAccesses(accesses)
			} else {
				accesses = append(accesses, operation.GetAccess())
			}
		}
	}
	return accesses
}

// GetAccess returns the keys of o. It is zero for a nested transaction.
func (o *TxnOperation) GetAccess() TxnAccess {
	switch kind := o.GetKind().(type) {
	case *TxnOperation_Read:
		return TxnAccess{Key: kind.Read.GetKey(), End: kind.Read.GetEnd(), IsRead: true}
	case *TxnOperation_Put:
		return TxnAccess{Key: kind.Put.GetKey(), IsRead: kind.Put.GetReturnPrevious(), IsWrite: true}
	case *TxnOperation_Delete:
		return TxnAccess{Key: kind.Delete.GetKey(), End: kind.Delete.GetEnd(), IsRead: kind.Delete.GetReturnPrevious(), IsWrite: true}
	case *TxnOperation_Increment:
		return TxnAccess{Key: kind.Increment.GetKey(), IsRead: true, IsWrite: true}
	}
	return TxnAccess{}
}

// CanGrow reports whether o, a valid write, may do more than delete keys.
func (o *Operation) CanGrow() bool {
	switch o.Type {
	case OperationType_OPERATION_TYPE_TXN:
		request, _ := o.DecodeTxn()
		return request.canGrow()
	case OperationType_OPERATION_TYPE_DELETE, OperationType_OPERATION_TYPE_DELETE_RANGE, OperationShrinkNamespace,
		OperationRenewNamespaceLeases:
		return false
	default:
		// A full node that refused renewals would end the leases of healthy holders.
		return o.Type == OperationGrantLease || !o.Type.HasLeaseArguments()
	}
}

func (t *TxnRequest) canGrow() bool {
	return t != nil && slices.ContainsFunc(slices.Concat(t.Success, t.Failure), func(operation *TxnOperation) bool {
		return operation.GetPut() != nil || operation.GetIncrement() != nil || operation.GetTxn().canGrow()
	})
}

// BuildOperation returns the operation that executes t, without its options. It fails if t
// is invalid.
func (t *TxnRequest) BuildOperation() (*Operation, *Error) {
	request := &TxnRequest{Conditions: t.Conditions, Success: t.Success, Failure: t.Failure, unknownFields: t.unknownFields}
	request.FenceLease = t.FenceLease
	encoded, _ := request.MarshalVT() // It has no failing path.
	if err := validateTxnEncoding(encoded); err != nil {
		return nil, err
	}
	accesses, err := request.validateAccesses(nil)
	if err != nil {
		return nil, err
	}
	operation := &Operation{Type: OperationType_OPERATION_TYPE_READ_TXN, Key: accesses[0].Key, Value: encoded}
	operation.End = t.HomeKey
	if hasWrite(accesses) {
		operation.Type = OperationType_OPERATION_TYPE_TXN
	}
	return operation, nil
}

func hasWrite(accesses []TxnAccess) bool {
	return slices.ContainsFunc(accesses, func(access TxnAccess) bool { return access.IsWrite })
}

// IsTxn reports whether operations of this type hold a TxnRequest.
func (t OperationType) IsTxn() bool {
	return t == OperationType_OPERATION_TYPE_TXN || t == OperationType_OPERATION_TYPE_READ_TXN
}

// DecodeTxn returns the valid transaction in o.Value, which it references.
func (o *Operation) DecodeTxn() (*TxnRequest, *Error) {
	request, _, err := o.decodeNewTxn(nil)
	return request, err
}

func (o *Operation) decodeNewTxn(buffer *TxnBuffer) (*TxnRequest, []TxnAccess, *Error) {
	if err := validateTxnEncoding(o.Value); err != nil {
		return nil, nil, err
	}
	return o.unmarshalTxnValue(buffer, true)
}

// DecodeCommittedTxn is DecodeTxn for the log of a cell. It ignores unknown fields, as the release
// did that could commit them. Those of leases are among them unless hasLeaseFields is set.
// It also returns the result of ListAccesses.
func (o *Operation) DecodeCommittedTxn(buffer *TxnBuffer, hasLeaseFields bool) (*TxnRequest, []TxnAccess, *Error) {
	if err := checkTxnEncoding(o.Value); err != nil {
		return nil, nil, err
	}
	return o.unmarshalTxnValue(buffer, hasLeaseFields)
}

func (o *Operation) unmarshalTxnValue(buffer *TxnBuffer, hasLeaseFields bool) (*TxnRequest, []TxnAccess, *Error) {
	request, decodeErr := buffer.unmarshalRequest(o.Value)
	if decodeErr != nil {
		return nil, nil, newInvalid("value is not an encoded TxnRequest: %v", decodeErr)
	}
	if !hasLeaseFields {
		request.RemoveLeaseFields()
	}
	accesses, err := request.validateAccesses(buffer)
	switch {
	case err != nil:
		return nil, nil, err
	case request.Options != nil:
		return nil, nil, newInvalid("the TxnRequest in an operation must have no options; set those of the operation")
	case o.Type != OperationType_OPERATION_TYPE_TXN && hasWrite(accesses):
		return nil, nil, newInvalid("a transaction with writes needs the operation type TXN, not %v", o.Type)
	}
	return request, accesses, nil
}

// ValidateTxn is Validate for a TXN or a READ_TXN, and also returns the results of DecodeTxn and ListAccesses.
func (o *Operation) ValidateTxn(buffer *TxnBuffer) (*TxnRequest, []TxnAccess, *Error) {
	request, accesses, err := o.decodeNewTxn(buffer)
	if err != nil {
		return nil, nil, err
	}
	return request, accesses, o.validateDecodedTxn(request)
}

func (o *Operation) validateDecodedTxn(request *TxnRequest) *Error {
	if err := cmp.Or(request.validateNewTxn(), request.validateHomeKey(o.End)); err != nil {
		return err
	}
	if o.IfRevision != nil || o.Min != nil || o.Max != nil {
		return newInvalid("if_revision, min and max do not apply to a transaction; use its conditions")
	}
	if len(o.Key) == 0 {
		return ValidateKey(o.Key)
	}
	if err := ValidateBounds(o.Key); err != nil {
		return err
	}
	return o.validateWrite()
}

// TxnRowKey is the key of the row that holds a TxnResponse. The row of a get has no key.
const TxnRowKey = "txn"

// IsTxn reports whether r holds a TxnResponse.
func (r *Result) IsTxn() bool { return string(r.Row.GetKey()) == TxnRowKey }

// DecodeTxn returns a copy of the response in the result of a transaction that did not fail.
func (r *Result) DecodeTxn() (*TxnResponse, error) {
	response := &TxnResponse{Revision: r.Revision}
	if err := response.UnmarshalVT(r.Row.GetValue()); err != nil {
		return nil, Errorf(ErrorCode_ERROR_CODE_INTERNAL, "decode the response of a transaction: %v", err)
	}
	return response, nil
}

// unmarshalTxn decodes the request of a unary call. One that is too complex to decode safely
// is kept as unknown fields, so that BuildOperation names the limit that it exceeds.
func unmarshalTxn(request *TxnRequest, message []byte) error {
	if checkTxnCounts(message) != nil || checkElementCount(request, message) != nil {
		request.unknownFields = bytes.Clone(message)
		return nil
	}
	return request.UnmarshalVT(message)
}

// validateTxnEncoding is checkTxnEncoding, and also refuses unknown fields and too many lease checks.
func validateTxnEncoding(message []byte) *Error {
	if err := checkTxnEncoding(message); err != nil {
		return err
	}
	if err := cmp.Or(CheckTxnFields(message), checkElementCount((*TxnRequest)(nil), message)); err != nil {
		return newInvalid("transaction of %d bytes: %v", len(message), err)
	}
	return nil
}

// checkTxnEncoding checks the size and the counts of an encoded TxnRequest, which bounds
// the memory and the recursion of decoding it.
func checkTxnEncoding(message []byte) *Error {
	if len(message) > MaxTxnBytes {
		return newInvalid("transaction has %d bytes; the limit is %d", len(message), MaxTxnBytes)
	}
	return checkTxnCounts(message)
}

func checkTxnCounts(message []byte) *Error {
	var counts txnCounts
	switch err := counts.addRequest(message, nil); {
	case err != nil:
		return newInvalid("transaction of %d bytes: %v", len(message), err)
	case counts.conditionCount > MaxTxnOperations:
		return newInvalid("transaction has %d conditions; the limit is %d", counts.conditionCount, MaxTxnOperations)
	case max(counts.successCount, counts.failureCount) > MaxTxnOperations:
		return newInvalid("transaction has %d operations in one branch; the limit is %d", max(counts.successCount, counts.failureCount), MaxTxnOperations)
	}
	return nil
}

type txnCounts struct{ conditionCount, successCount, failureCount int }

// addRequest counts an encoded TxnRequest. The operations of a nested one count towards
// outerCount, that of the top-level branch.
func (c *txnCounts) addRequest(message []byte, outerCount *int) error {
	reader := fieldReader{data: message}
	for reader.readField() {
		count := outerCount
		switch {
		case reader.tag == conditionsTag:
			c.conditionCount++
			continue
		case reader.tag != successTag && reader.tag != failureTag:
			continue
		case count == nil && reader.tag == successTag:
			count = &c.successCount
		case count == nil:
			count = &c.failureCount
		}
		*count++
		fields := fieldReader{data: reader.content}
		for *count <= MaxTxnOperations && fields.readField() {
			if fields.tag == nestedTxnTag && fields.err == nil {
				fields.err = c.addRequest(fields.content, count)
			}
		}
		if fields.err != nil {
			return fields.err
		}
	}
	return reader.err
}

// validateAccesses returns the accesses of t, of which there is at least one.
func (t *TxnRequest) validateAccesses(buffer *TxnBuffer) ([]TxnAccess, *Error) {
	writes, accesses := buffer.allocateLists(t)
	if _, err := t.validateBranches(writes); err != nil {
		return nil, err
	}
	accesses = t.appendAccesses(accesses)
	if len(accesses) == 0 {
		return nil, newInvalid("transaction has no condition and no operation on keys")
	}
	for _, access := range accesses {
		err := ValidateKey(access.Key)
		if len(access.Key) > 0 && len(access.End) > 0 {
			err = ValidateBounds(access.Key, access.End)
		}
		if err != nil {
			return nil, err
		}
	}
	return accesses, nil
}

// validateBranches appends the writes of both branches to writes.
func (t *TxnRequest) validateBranches(writes []*TxnOperation) (_ []*TxnOperation, err *Error) {
	for index, condition := range t.Conditions {
		if _, isKnown := Comparison_name[int32(condition.GetComparison())]; !isKnown || condition.GetTarget() == nil {
			return nil, newInvalid("condition %d has no target, or its comparison %d is not supported", index, condition.GetComparison())
		}
	}
	for _, branch := range [...][]*TxnOperation{t.Success, t.Failure} {
		branchStart := len(writes)
		for index, operation := range branch {
			addedStart := len(writes)
			writes, err = operation.validateWrites(writes, index)
			if err != nil {
				return nil, err
			}
			for _, write := range writes[addedStart:] {
				for _, earlier := range writes[branchStart:addedStart] {
					if err := checkDistinctKeys(earlier, write); err != nil {
						return nil, err
					}
				}
			}
		}
	}
	return writes, nil
}

// validateWrites appends the writes of o, which has index in its branch, to writes.
func (o *TxnOperation) validateWrites(writes []*TxnOperation, index int) ([]*TxnOperation, *Error) {
	put, increment := o.GetPut(), o.GetIncrement()
	switch {
	case o.GetRead() != nil:
		return writes, nil
	case o.GetTxn().GetOptions() != nil:
		return nil, newInvalid("the nested transaction at index %d must have no options", index)
	case o.GetTxn() != nil:
		return o.GetTxn().validateBranches(writes)
	case put == nil && increment == nil && o.GetDelete() == nil:
		return nil, newInvalid("operation %d of the transaction is empty", index)
	case len(put.GetValue()) > MaxValueBytes:
		return nil, newInvalid("value has %d bytes; the limit is %d", len(put.Value), MaxValueBytes)
	case put.GetKeepValue() && len(put.Value) > 0:
		return nil, newInvalid("the put of key %q has both keep_value and a value", put.Key)
	case increment != nil && increment.Min != nil && increment.Max != nil && *increment.Min > *increment.Max:
		return nil, newInvalid("min %d exceeds max %d", *increment.Min, *increment.Max)
	}
	return append(writes, o), nil
}

// duplicateKeyMessage starts the error of a transaction that may write a key twice.
const duplicateKeyMessage = "transaction writes a key more than once"

// checkDistinctKeys fails if two writes could give a key two versions at one revision.
func checkDistinctKeys(first, second *TxnOperation) *Error {
	if second.GetDelete() != nil {
		first, second = second, first
	}
	if key := second.GetAccess().Key; second.GetDelete() == nil && first.GetAccess().Contains(key) {
		return newInvalid("%s: %q", duplicateKeyMessage, key)
	}
	return nil
}
