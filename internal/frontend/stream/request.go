package stream

import (
	"slices"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

// maxRetainedOperations bounds the memory that a decodedRequest keeps after a large batch.
const maxRetainedOperations = 512

// decodedRequest is a reusable BatchRequest that references its message. The ID of each
// operation is its index in elements and callerIDs.
type decodedRequest struct {
	source     *session
	elements   [][]byte
	callerIDs  []uint64
	buffers    []cutlinev1.OperationBuffer
	operations []*cutlinev1.Operation
}

// decodeMessage requires an empty r, and returns the sum of getRequestBytes.
func (r *decodedRequest) decodeMessage(source *session, message []byte) (byteCount int, err error) {
	r.source = source
	if r.elements, err = cutlinev1.SplitBatchRequest(r.elements, message); err != nil {
		return 0, err
	}
	r.buffers = slices.Grow(r.buffers, len(r.elements))[:len(r.elements)]
	for index, element := range r.elements {
		if err := r.buffers[index].Decode(element); err != nil {
			return 0, err
		}
		operation := &r.buffers[index].Operation
		r.callerIDs, r.operations = append(r.callerIDs, operation.Id), append(r.operations, operation)
		operation.Id, operation.Principal = uint64(index), 0
		byteCount += r.getRequestBytes(operation.Id)
	}
	return byteCount, nil
}

// getRequestBytes returns what an operation counts towards the limit of its session.
func (r *decodedRequest) getRequestBytes(index uint64) int {
	if operation := &r.buffers[index].Operation; operation.Type == cutlinev1.OperationType_OPERATION_TYPE_GET {
		return len(operation.Key)
	}
	return len(r.elements[index])
}

// clearOperations empties r, and drops its references to the message.
func (r *decodedRequest) clearOperations() {
	clear(r.elements)
	clear(r.buffers)
	if cap(r.buffers) > maxRetainedOperations {
		r.buffers, r.operations = nil, nil
	}
	*r = decodedRequest{elements: r.elements[:0], callerIDs: r.callerIDs[:0], buffers: r.buffers[:0], operations: r.operations[:0]}
}
