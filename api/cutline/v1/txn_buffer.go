package cutlinev1

// The tags of the kinds of a TxnOperation for which a TxnBuffer has memory.
const (
	txnPutTag       = 2<<3 | bytesField
	txnIncrementTag = 4<<3 | bytesField
)

// bufferedOperationCount is the number of operations of a transaction that need no allocation.
const bufferedOperationCount = 16

// TxnBuffer is the reusable memory of one decoded transaction. Each use invalidates the results of the previous one.
// The zero TxnBuffer is ready, and a nil one allocates results that stay valid.
type TxnBuffer struct {
	request        TxnRequest
	operationCount int
	operations     [bufferedOperationCount]bufferedOperation
	arrays         txnArrays
}

// txnArrays holds the initial arrays of the branches of a request, and those of validateAccesses.
type txnArrays struct {
	success, failure, writes [bufferedOperationCount]*TxnOperation
	accesses                 [bufferedOperationCount]TxnAccess
}

type bufferedOperation struct {
	operation     TxnOperation
	putKind       TxnOperation_Put
	incrementKind TxnOperation_Increment
	put           TxnPut
	increment     TxnIncrement
}

// unmarshalRequest returns what UnmarshalVTUnsafe of a new TxnRequest returns for message.
func (b *TxnBuffer) unmarshalRequest(message []byte) (*TxnRequest, error) {
	if b != nil && b.unmarshalFields(message) {
		return &b.request, nil
	}
	// Replicas store the text of the error, so it must be that of the generated decoder.
	request := new(TxnRequest)
	return request, request.UnmarshalVTUnsafe(message)
}

// unmarshalFields reports whether message is well-formed. The generated decoder merges each field into its target.
func (b *TxnBuffer) unmarshalFields(message []byte) bool {
	// Each stale element could retain another message of MaxTxnBytes.
	b.arrays = txnArrays{}
	b.request = TxnRequest{Success: b.arrays.success[:0], Failure: b.arrays.failure[:0]}
	clear(b.operations[:b.operationCount])
	b.operationCount = 0
	reader := fieldReader{data: message}
	for reader.err == nil && reader.readField() {
		switch reader.tag {
		case successTag:
			reader.err = b.appendOperation(&b.request.Success, reader.content)
		case failureTag:
			reader.err = b.appendOperation(&b.request.Failure, reader.content)
		default:
			reader.err = b.request.UnmarshalVTUnsafe(message[:len(message)-len(reader.data)])
		}
		message = reader.data
	}
	return reader.err == nil
}

func (b *TxnBuffer) appendOperation(branch *[]*TxnOperation, encoded []byte) error {
	operation := b.allocateOperation(encoded)
	*branch = append(*branch, operation)
	return operation.UnmarshalVTUnsafe(encoded)
}

// allocateOperation returns an operation that is empty, except that it may have the kind of the first field of encoded.
func (b *TxnBuffer) allocateOperation(encoded []byte) *TxnOperation {
	if b.operationCount == len(b.operations) || len(encoded) == 0 {
		return new(TxnOperation)
	}
	buffered := &b.operations[b.operationCount]
	b.operationCount++
	switch uint64(encoded[0]) {
	case txnPutTag:
		buffered.putKind.Put = &buffered.put
		buffered.operation.Kind = &buffered.putKind
	case txnIncrementTag:
		buffered.incrementKind.Increment = &buffered.increment
		buffered.operation.Kind = &buffered.incrementKind
	}
	return &buffered.operation
}

// allocateLists returns empty slices for the writes and the accesses of request.
func (b *TxnBuffer) allocateLists(request *TxnRequest) ([]*TxnOperation, []TxnAccess) {
	operationCount := len(request.Success) + len(request.Failure)
	accessCount := operationCount + len(request.Conditions)
	if b == nil || accessCount > bufferedOperationCount {
		return make([]*TxnOperation, 0, operationCount), make([]TxnAccess, 0, accessCount)
	}
	return b.arrays.writes[:0], b.arrays.accesses[:0]
}
