package replica

import (
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
)

// AddBoundedRead is AddRead without a quorum round. It returns false, and does nothing, unless the local replica has
// applied minRevision and owns only keys of provenKeys.
//
// Both checks precede the evaluation. The source of a recovery raises its revision before it repeats the splits that it
// has missed, and so briefly has outdated keys of other cells. A read that waits for a lock passes the locks that are
// newer than its first evaluation, so that evaluation must already see every Prepare through minRevision.
func (r *Reader) AddBoundedRead(
	cellID directory.GroupID, read *Read, minRevision int64, provenKeys keyspace.Range,
) bool {
	queue := r.findQueue(cellID)
	if queue == nil || queue.target.position.Load() < minRevision {
		return false
	}
	if !provenKeys.Includes(queue.target.descriptor.Load().keys) {
		return false
	}
	r.addToQueue(queue, cellID, read, false)
	return true
}
