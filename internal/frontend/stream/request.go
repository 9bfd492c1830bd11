package stream

import (
	"slices"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

// decodedRequest is a reusable BatchRequest whose keys and values reference its message.
type decodedRequest struct {
	operations    []*cutlinev1.Operation
	responseLimit uint64
	// elements holds the encoded operations, and buffers the memory of the decoded ones.
	elements [][]byte
	buffers  []cutlinev1.OperationBuffer
}

// decodeMessage requires that r is empty.
func (r *decodedRequest) decodeMessage(message []byte) *cutlinev1.Error {
	err := r.decodeOperations(message)
	if err == nil {
		return nil
	}
	if failure := cutlinev1.FindError(err); failure != nil {
		return failure
	}
	return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_INVALID, "request of %d bytes: %v", len(message), err)
}

func (r *decodedRequest) decodeOperations(message []byte) (err error) {
	r.elements, r.responseLimit, err = cutlinev1.SplitBatchRequest(r.elements, message)
	if err != nil {
		return err
	}
	r.buffers = slices.Grow(r.buffers, len(r.elements))[:len(r.elements)]
	for index, element := range r.elements {
		buffer := &r.buffers[index]
		if err := buffer.Decode(element); err != nil {
			return err
		}
		// Only the node may name the principal of an operation.
		buffer.Operation.Principal = 0
		r.operations = append(r.operations, &buffer.Operation)
	}
	return nil
}

// clearOperations empties r, and drops its references to the message.
func (r *decodedRequest) clearOperations() {
	if len(r.elements) > cutlinev1.MaxBatchOperations {
		// Only an invalid request needs this much memory.
		*r = decodedRequest{}
		return
	}
	clear(r.elements)
	clear(r.buffers)
	r.elements = r.elements[:0]
	r.buffers = r.buffers[:0]
	r.operations = r.operations[:0]
}
