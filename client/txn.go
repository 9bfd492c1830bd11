package client

import (
	"cmp"
	"context"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

// Txn is a transaction. It runs Then if all conditions of If hold, and otherwise Else, in
// order and at one revision. Its keys must be in one key group, or in prefixes that are
// declared for transactions across cells. A branch may write each key once.
type Txn struct {
	If         []Condition
	Then, Else []Op
	// HomeKey is one of the keys, or empty. A transaction across key groups never locks the group of that key. The default
	// is the first key with a lease, or else the first that is incremented, or else the first that is written.
	HomeKey string
}

// Comparison relates a field of a row to the operand of a Condition.
type Comparison = cutlinev1.Comparison

// The comparisons.
const (
	Equal    = cutlinev1.Comparison_COMPARISON_EQUAL
	NotEqual = cutlinev1.Comparison_COMPARISON_NOT_EQUAL
	Greater  = cutlinev1.Comparison_COMPARISON_GREATER
	Less     = cutlinev1.Comparison_COMPARISON_LESS
)

// Condition is a predicate on the state before a transaction.
type Condition struct{ message *cutlinev1.TxnCondition }

// KeyAbsent holds if key does not exist.
func KeyAbsent(key string) Condition { return CompareRevision(key, Equal, 0) }

// KeyExists holds if key exists.
func KeyExists(key string) Condition { return CompareRevision(key, NotEqual, 0) }

// CompareValue compares the value of key bytewise. It never holds for an absent key.
func CompareValue(key string, comparison Comparison, value []byte) Condition {
	return Condition{&cutlinev1.TxnCondition{Key: []byte(key), Comparison: comparison, Target: &cutlinev1.TxnCondition_Value{Value: value}}}
}

// CompareRevision compares the revision of key, which is 0 for an absent key.
func CompareRevision(key string, comparison Comparison, revision int64) Condition {
	return Condition{&cutlinev1.TxnCondition{Key: []byte(key), Comparison: comparison, Target: &cutlinev1.TxnCondition_Revision{Revision: revision}}}
}

// CompareCreateRevision compares the create revision of key, which is 0 for an absent key.
func CompareCreateRevision(key string, comparison Comparison, revision int64) Condition {
	return Condition{&cutlinev1.TxnCondition{Key: []byte(key), Comparison: comparison, Target: &cutlinev1.TxnCondition_CreateRevision{CreateRevision: revision}}}
}

// CompareVersion compares the version of key, which is 0 for an absent key.
func CompareVersion(key string, comparison Comparison, version int64) Condition {
	return Condition{&cutlinev1.TxnCondition{Key: []byte(key), Comparison: comparison, Target: &cutlinev1.TxnCondition_Version{Version: version}}}
}

// Op is an operation of a transaction.
type Op struct {
	message *cutlinev1.TxnOperation
	// err is why the arguments have no message.
	err error
}

// OpGet reads key, including an earlier write of the transaction.
func OpGet(key string) Op {
	return Op{message: &cutlinev1.TxnOperation{Kind: &cutlinev1.TxnOperation_Read{Read: &cutlinev1.TxnRead{Key: []byte(key)}}}}
}

// OpList reads the rows of keys: at most limit, or all if limit is 0.
func OpList(keys Range, limit uint32) Op {
	read := &cutlinev1.TxnRead{Key: []byte(keys.Start), End: []byte(keys.End), Limit: limit}
	return Op{message: &cutlinev1.TxnOperation{Kind: &cutlinev1.TxnOperation_Read{Read: read}}, err: checkBounded(keys)}
}

// OpPut stores value under key. Its options are WithTTL and WithLease.
func OpPut(key string, value []byte, options ...WriteOption) Op {
	settings := applyWriteOptions(new(cutlinev1.Operation), options)
	if settings.SizeVT() != 0 || settings.fence.Lease != 0 {
		return Op{err: newInvalidError("only WithTTL and WithLease apply to OpPut")}
	}
	put := &cutlinev1.TxnPut{Key: []byte(key), Value: value, TtlMs: settings.ttlMs, Lease: int64(settings.lease)}
	return Op{message: &cutlinev1.TxnOperation{Kind: &cutlinev1.TxnOperation_Put{Put: put}}, err: settings.err}
}

// OpDelete deletes key if it exists.
func OpDelete(key string) Op {
	return Op{message: &cutlinev1.TxnOperation{Kind: &cutlinev1.TxnOperation_Delete{Delete: &cutlinev1.TxnDelete{Key: []byte(key)}}}}
}

// OpDeleteRange deletes the rows of keys.
func OpDeleteRange(keys Range) Op {
	deletion := &cutlinev1.TxnDelete{Key: []byte(keys.Start), End: []byte(keys.End)}
	return Op{message: &cutlinev1.TxnOperation{Kind: &cutlinev1.TxnOperation_Delete{Delete: deletion}}, err: checkBounded(keys)}
}

// OpIncrement adds delta to the counter at key. Its options are WithMin and WithMax; if one
// is not met, the whole transaction fails with ErrConditionFailed.
func OpIncrement(key string, delta int64, options ...WriteOption) Op {
	settings := applyWriteOptions(new(cutlinev1.Operation), options)
	if settings.IfRevision != nil || settings.AfterRevision != 0 || settings.expirySettings != (expirySettings{}) {
		return Op{err: newInvalidError("only WithMin and WithMax apply to OpIncrement")}
	}
	increment := &cutlinev1.TxnIncrement{Key: []byte(key), Delta: delta, Min: settings.Min, Max: settings.Max}
	return Op{message: &cutlinev1.TxnOperation{Kind: &cutlinev1.TxnOperation_Increment{Increment: increment}}}
}

func checkBounded(keys Range) error {
	if keys.End == "" {
		return newInvalidError("the range from %q has no end, so it is not within one key group", keys.Start)
	}
	return nil
}

// TxnResult is the result of a transaction.
type TxnResult struct {
	// Succeeded is set if Then ran, and unset if Else did.
	Succeeded bool
	// Revision is that of all writes and reads.
	Revision int64
	// Results has one element for each operation that ran.
	Results []OpResult
}

// OpResult is the result of an Op.
type OpResult struct {
	// Rows holds the rows of OpGet or OpList.
	Rows []Row
	// Count is the number of rows in the range of a read, or of deleted rows.
	Count uint64
	// Counter is the value after OpIncrement.
	Counter int64
}

// BuildOperation returns t as an operation for Submit. DecodeTxn decodes its result. Submit does not
// accept WithLease.
func (t Txn) BuildOperation() (*cutlinev1.Operation, error) {
	request, err := t.buildRequest()
	if err != nil {
		return nil, err
	}
	operation, failure := request.BuildOperation()
	return operation, ConvertError(failure)
}

func (t Txn) buildRequest() (*cutlinev1.TxnRequest, error) {
	request := new(cutlinev1.TxnRequest)
	if t.HomeKey != "" {
		request.HomeKey = []byte(t.HomeKey)
	}
	for _, condition := range t.If {
		request.Conditions = append(request.Conditions, condition.message)
	}
	var err error
	convertBranch := func(branch []Op) (messages []*cutlinev1.TxnOperation) {
		for _, op := range branch {
			messages, err = append(messages, op.message), cmp.Or(err, op.err)
		}
		return messages
	}
	request.Success = convertBranch(t.Then)
	request.Failure = convertBranch(t.Else)
	return request, err
}

// Txn executes txn atomically and at most once. If a condition does not hold and Else is
// empty, it fails with ErrConditionFailed. Its options are AfterRevision and WithFence.
func (c *Client) Txn(ctx context.Context, txn Txn, options ...WriteOption) (TxnResult, error) {
	request, err := txn.buildRequest()
	if err != nil {
		return TxnResult{}, err
	}
	settings := applyWriteOptions(new(cutlinev1.Operation), options)
	if settings.IfRevision != nil || settings.Min != nil || settings.Max != nil || settings.hasExpiry() {
		return TxnResult{}, newInvalidError("only AfterRevision and WithFence apply to Txn; use its conditions")
	}
	if settings.err != nil {
		return TxnResult{}, settings.err
	}
	request.FenceLease = int64(settings.fence.Lease)
	request.Options = &cutlinev1.WriteOptions{AfterRevision: settings.AfterRevision}
	response, err := c.ExecuteTxn(settings.addFenceRevision(ctx), request)
	if err != nil {
		return TxnResult{}, err
	}
	if !response.Succeeded && len(txn.Else) == 0 {
		failure := cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_CONDITION_FAILED, "a condition of the transaction does not hold at revision %d", response.Revision)
		failure.Revision = response.Revision
		return TxnResult{}, ConvertError(failure)
	}
	converted := TxnResult{Succeeded: response.Succeeded, Revision: response.Revision, Results: make([]OpResult, len(response.Results))}
	for index, source := range response.Results {
		target := &converted.Results[index]
		target.Count, target.Counter = source.Count, source.Counter
		for _, row := range source.Rows {
			target.Rows = append(target.Rows, convertRow(string(row.Key), row))
		}
	}
	return converted, nil
}
