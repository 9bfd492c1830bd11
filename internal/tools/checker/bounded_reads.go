package checker

import (
	"math"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

// ReadBounds is what a read has required. A field of 0 requires nothing.
type ReadBounds struct {
	MaxStaleness time.Duration `json:"max_staleness,omitempty"`
	// MinRevision includes the revision of an own write, which the client library promises to add.
	MinRevision int64 `json:"min_revision,omitempty"`
}

// RecordBoundedRead records request, a get or a list with bounds, and its result.
func (h *History) RecordBoundedRead(
	client string, request *cutlinev1.Operation, result *cutlinev1.Result, calledAt, returnedAt Timestamp,
) *SnapshotRead {
	read := &SnapshotRead{
		Client: client, Start: ByteString(request.Key), End: ByteString(request.End),
		Call: calledAt, Return: returnedAt, Outcome: OutcomeOK, AsOf: result.Revision, Rows: ConvertRows(result.Rows...),
		Bounds: &ReadBounds{
			MaxStaleness: time.Duration(request.MaxStalenessMs) * time.Millisecond, MinRevision: request.MinRevision,
		},
	}
	if request.Type == cutlinev1.OperationType_OPERATION_TYPE_GET {
		read.End = read.Start + "\x00"
	}
	switch {
	case result.Error != nil:
		read.Outcome = ClassifyError(result.Error)
		read.Error = result.Error.Message
	case result.Row != nil:
		read.Rows = ConvertRows(result.Row)
		read.Rows[0].Key = read.Start
	case len(result.NextKey) > 0:
		read.End = ByteString(result.NextKey)
	}
	h.SnapshotReads = append(h.SnapshotReads, read)
	return read
}

// getOldestAllowedTime returns the time before which every acknowledged write must be in the result of r.
func (r *SnapshotRead) getOldestAllowedTime() Timestamp {
	if r.Bounds == nil || r.Bounds.MaxStaleness == 0 {
		return math.MinInt64
	}
	return r.Call - Timestamp(r.Bounds.MaxStaleness)
}

// checkReadBounds checks the revision of each read with bounds. checkRevisionOrder checks that its rows are the state
// at that revision.
func (v *verifier) checkReadBounds(key *keyHistory) {
	var saved revisionMaximum
	for _, read := range key.reads {
		if read.snapshot == nil || read.snapshot.Bounds == nil {
			continue
		}
		if saved == nil {
			saved = key.listSavedRevisions()
		}
		required := max(read.snapshot.Bounds.MinRevision, saved.getBefore(read.snapshot.getOldestAllowedTime()))
		v.report.checkPromise(PromiseBoundedRead, read.position >= required,
			"the bounds require revision %d of key %q, and %v", required, key.key, read)
	}
}
