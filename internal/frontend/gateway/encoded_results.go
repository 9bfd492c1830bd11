package gateway

import cutlinev1 "github.com/muralto/cutline/api/cutline/v1"

// EncodedReceiver is a Receiver that can copy the result of a peer, which then is neither decoded nor encoded again.
type EncodedReceiver interface {
	// FinishEncoded replaces FinishOperation for the operation with id, unless it returns false. It borrows result.
	FinishEncoded(tag, id uint64, result cutlinev1.EncodedResult) bool
}

// passResult ends c with message, a result of a peer, if that is final and needs no change. It reports whether it has.
func (f *FrontEnd) passResult(c *call, message []byte) bool {
	receiver, acceptsEncoded := c.caller.Receiver.(EncodedReceiver)
	if !acceptsEncoded || !endsWithFirstSuccess(c.operation.Type) || c.boundedStage == stageLinearizable {
		return false
	}
	result, revision := cutlinev1.ParseEncodedResult(message)
	if result == nil || !receiver.FinishEncoded(c.caller.Tag, c.id, result) {
		return false
	}
	c.recordOutcome(revision, 0)
	f.memory.releaseCall(c)
	return true
}

// endsWithFirstSuccess reports whether continueCall ignores the successful results of operationType.
func endsWithFirstSuccess(operationType cutlinev1.OperationType) bool {
	switch operationType {
	case cutlinev1.OperationType_OPERATION_TYPE_GET, cutlinev1.OperationType_OPERATION_TYPE_PUT,
		cutlinev1.OperationType_OPERATION_TYPE_DELETE, cutlinev1.OperationType_OPERATION_TYPE_INCREMENT,
		cutlinev1.OperationType_OPERATION_TYPE_SNAPSHOT_GET:
		return true
	default:
		return false
	}
}
