package twophase

import (
	"bytes"
	"slices"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/keyspace"
)

// These approximate the memory of the structs and index entries of a State.
const (
	intentOverheadBytes   = 512
	lockOverheadBytes     = 384
	decisionOverheadBytes = 192
	partKeyOverheadBytes  = 32
)

// Intent is a prepared part. It is immutable, and safe to use from any goroutine.
type Intent struct {
	Attempt AttemptID
	// Key routes the Resolve.
	Key []byte
	// Revision is that of the Prepare.
	Revision  int64
	Principal uint32
	Priority  Priority
	HomeKey   []byte
	// Part is a valid encoded TxnRequest.
	Part []byte
	// Locks has the accesses of the conditions and of both branches. Those with IsWrite are exclusive.
	Locks []cutlinev1.TxnAccess
	// IsOnlyPrepare is that field of the Prepare.
	IsOnlyPrepare bool

	// encodedPrepare is the memory of HomeKey, Part and Locks.
	encodedPrepare []byte
}

// NewIntent returns the intent of the OperationPrepare operation at revision, and its decoded part. Neither aliases
// operation, and only the part aliases buffer.
func NewIntent(
	operation *cutlinev1.Operation, revision int64, buffer *cutlinev1.TxnBuffer,
) (*Intent, *cutlinev1.TxnRequest, error) {
	content := slices.Concat(operation.Key, operation.Value)
	key, encodedPrepare := slices.Clip(content[:len(operation.Key)]), content[len(operation.Key):]
	prepare, err := DecodePrepare(encodedPrepare)
	if err != nil {
		return nil, nil, err
	}
	part, accesses, err := DecodePart(prepare.Part, buffer)
	if err != nil {
		return nil, nil, err
	}
	intent := &Intent{
		Key:            key,
		Revision:       revision,
		Principal:      operation.Principal,
		Priority:       Priority{Deadline: operation.Deadline, RequestID: prepare.RequestID},
		HomeKey:        prepare.HomeKey,
		Part:           prepare.Part,
		Locks:          slices.Clone(accesses),
		IsOnlyPrepare:  prepare.IsOnlyPrepare,
		encodedPrepare: encodedPrepare,
	}
	copy(intent.Attempt[:], operation.RequestId)
	return intent, part, nil
}

// DecodePart returns the transaction in i.Part, which aliases buffer.
func (i *Intent) DecodePart(buffer *cutlinev1.TxnBuffer) *cutlinev1.TxnRequest {
	part, _, _ := DecodePart(i.Part, buffer) // NewIntent has validated it.
	return part
}

func (i *Intent) getMemoryBytes() int64 {
	return int64(intentOverheadBytes + len(i.Key) + len(i.encodedPrepare) + lockOverheadBytes*len(i.Locks))
}

// LocksKey reports whether i holds a lock on key.
func (i *Intent) LocksKey(key []byte) bool {
	return slices.ContainsFunc(i.Locks, func(access cutlinev1.TxnAccess) bool { return access.Contains(key) })
}

// IsWithin reports whether keys has the routing key and all locked keys of i.
func (i *Intent) IsWithin(keys keyspace.Range) bool {
	return keys.Contains(i.Key) && IncludesAccesses(keys, i.Locks)
}

// GetAccessedKeys returns the keys of access, which the result aliases.
func GetAccessedKeys(access cutlinev1.TxnAccess) keyspace.Range {
	if len(access.End) == 0 {
		return keyspace.NewKeyRange(access.Key)
	}
	return keyspace.Range{Start: access.Key, End: access.End}
}

// IncludesAccesses reports whether keys has all keys of accesses.
func IncludesAccesses(keys keyspace.Range, accesses []cutlinev1.TxnAccess) bool {
	for _, access := range accesses {
		if !keys.Contains(access.Key) || len(keys.End) > 0 && bytes.Compare(access.End, keys.End) > 0 {
			return false
		}
	}
	return true
}

// Decision records a committed attempt until its parts have applied it. It is immutable, and safe to use from any
// goroutine.
type Decision struct {
	Resolve
	HomeKey []byte
	// PartKeys has the Intent.Key of each part that writes.
	PartKeys [][]byte
}

func (d *Decision) getMemoryBytes() int64 {
	sizeBytes := decisionOverheadBytes + len(d.HomeKey)
	for _, key := range d.PartKeys {
		sizeBytes += partKeyOverheadBytes + len(key)
	}
	return int64(sizeBytes)
}
