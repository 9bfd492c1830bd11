package cutlinev1

import (
	"bytes"
	"encoding/binary"
)

const (
	minRevisionTag  = 16<<3 | varintField
	maxStalenessTag = 17<<3 | varintField
)

// HasReadBounds reports whether the operation accepts a result that is not linearizable.
func (o *Operation) HasReadBounds() bool {
	return o.GetMaxStalenessMs() != 0 || o.GetMinRevision() != 0
}

func (o *Operation) validateReadBounds() *Error {
	isList := o.Type == OperationType_OPERATION_TYPE_LIST || o.Type == OperationListRange
	if o.Type != OperationType_OPERATION_TYPE_GET && !isList {
		return newInvalid("max_staleness_ms and min_revision do not apply to operation type %v", o.Type)
	}
	if o.MinRevision < 0 {
		return newInvalid("min_revision is %d; it must not be negative", o.MinRevision)
	}
	return nil
}

func appendReadBounds(buffer []byte, maxStalenessMs uint32, minRevision int64) []byte {
	buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, maxStalenessTag), uint64(maxStalenessMs))
	if minRevision == 0 {
		return buffer
	}
	return binary.AppendUvarint(binary.AppendUvarint(buffer, minRevisionTag), uint64(minRevision))
}

// Validate checks the key of the request, and that its fields can be combined.
func (r *GetRequest) Validate() *Error {
	hasBounds := r.MaxStalenessMs != 0 || r.MinRevision != 0
	if hasBounds && (r.Snapshot != nil || r.Replica != "") {
		return newInvalid("max_staleness_ms and min_revision cannot be combined with a snapshot or a replica")
	}
	return ValidateKey(r.Key)
}

// BuildOperation returns the operation of a request without a snapshot.
func (r *GetRequest) BuildOperation() *Operation {
	return &Operation{
		Type: OperationType_OPERATION_TYPE_GET, Key: r.Key,
		MaxStalenessMs: r.MaxStalenessMs, MinRevision: r.MinRevision, AfterRevision: r.MinRevision,
	}
}

// LimitCellEnd removes a next_key outside [key, end) from the result of a DESCRIBE_CELL, because the caller may have
// no grant for it.
func (o *Operation) LimitCellEnd(result *Result) {
	isLimited := o.Type == OperationType_OPERATION_TYPE_DESCRIBE_CELL && len(o.End) > 0
	if isLimited && bytes.Compare(result.NextKey, o.End) >= 0 {
		result.NextKey = nil
	}
}

// GetRequiredRevision returns the revision whose loss in a recovery fails the read o, or 0. That is its after_revision,
// or else a min_revision without max_staleness_ms. Beside that bound, the Go client sends a min_revision of its own, which
// may be from any cell and which the client of 0.4 never lowers.
func (o *Operation) GetRequiredRevision() int64 {
	if o.AfterRevision != 0 || o.MaxStalenessMs != 0 {
		return o.AfterRevision
	}
	return o.MinRevision
}
