package replica

import (
	"time"

	"github.com/zeebo/xxh3"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

// admittedDeletes holds the rows for which a cell above maxFullCellResultBytes has recently admitted a delete. Such a
// row stays in the table until that delete is applied, and must not admit further results meanwhile.
type admittedDeletes struct {
	keyHashes map[uint64]struct{}
	// expiresAt is the elapsed time at which keyHashes is dropped.
	expiresAt time.Duration
}

func (d *admittedDeletes) dropExpired(now time.Duration) {
	if now >= d.expiresAt {
		d.keyHashes = nil
	}
}

// admitFreeingDelete reports whether operation is a delete that frees a row for its result, or repeats one that has a result.
func (r *replica) admitFreeingDelete(operation *cutlinev1.Operation) bool {
	if operation.Type != cutlinev1.OperationType_OPERATION_TYPE_DELETE && operation.Type != cutlinev1.OperationType_OPERATION_TYPE_DELETE_RANGE {
		return false
	}
	if r.cell.HasResult(operation) {
		return true
	}
	key := r.cell.FindDeletedKey(operation)
	admitted, keyHash := &r.writes.admittedDeletes, xxh3.Hash(key)
	if _, isAdmitted := admitted.keyHashes[keyHash]; key == nil || isAdmitted {
		return false
	}
	if admitted.keyHashes == nil {
		*admitted = admittedDeletes{keyHashes: make(map[uint64]struct{}), expiresAt: r.config.Clock.GetElapsed() + proposalTimeout}
	}
	admitted.keyHashes[keyHash] = struct{}{}
	return true
}
