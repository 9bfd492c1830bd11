// Package auditlog stores the audit records that have left the state of one root replica.
//
// The state seals its records into a segment once they reach a size. A segment stays in memory until the next
// checkpoint, which lists it as one immutable file beside those of the cut log. Copies, repairs and recoveries of the
// root therefore carry it. A file is dropped only once all its records have passed state.AuditRetention.
package auditlog

import (
	"fmt"
	"slices"

	"github.com/muralto/cutline/internal/root/state"
	"github.com/muralto/cutline/internal/storage/checkpoint"
)

// Archive holds the segments of one replica. It belongs to the event loop of that replica.
type Archive struct {
	store *checkpoint.Store
	// unwritten is oldest first. Workers read copies of the slice, so its elements are never modified.
	unwritten []*state.AuditLog
}

// New returns the archive in the checkpoint of store.
func New(store *checkpoint.Store) *Archive { return &Archive{store: store} }

// AppendSegment adds a segment that the state has sealed.
func (a *Archive) AppendSegment(segment *state.AuditLog) { a.unwritten = append(a.unwritten, segment) }

// HasUnwrittenSegments reports whether a checkpoint would free memory.
func (a *Archive) HasUnwrittenSegments() bool { return len(a.unwritten) > 0 }

// Flush is the part of an Archive in one checkpoint.
type Flush struct {
	archive  *Archive
	segments []*state.AuditLog
	now      int64
	// ReplacesCorruptFiles makes WriteFiles verify all files, and give up the records of the corrupt ones. It requires
	// that no peer can repair them.
	ReplacesCorruptFiles bool
}

// StartFlush captures the segments for the checkpoint of a state with the cluster time now.
func (a *Archive) StartFlush(now int64) Flush {
	return Flush{archive: a, segments: a.unwritten, now: now}
}

// WriteFiles is a cutlog.AttachFunc. It runs on a worker.
func (f Flush) WriteFiles(listed []checkpoint.File) ([]checkpoint.File, error) {
	store := f.archive.store
	var written []checkpoint.File
	for _, segment := range f.segments {
		file, err := writeFile(store, segment)
		if err != nil {
			store.DiscardFiles(written)
			return nil, fmt.Errorf("write audit log file: %w", err)
		}
		written = append(written, file)
	}
	retained := slices.DeleteFunc(slices.Clone(listed), func(file checkpoint.File) bool {
		summary, err := decodeSummary(file)
		return err == nil && summary.LastTime < f.now-state.AuditRetention.Microseconds()
	})
	if f.ReplacesCorruptFiles {
		if replacements, err := replaceCorruptFiles(store, retained); err != nil {
			store.DiscardFiles(append(written, replacements...))
			return nil, err
		}
	}
	return append(retained, written...), nil
}

// ReleaseSegments follows the success of the checkpoint, on the event loop.
func (f Flush) ReleaseSegments() {
	// A new array lets the collector free the written segments.
	f.archive.unwritten = append([]*state.AuditLog(nil), f.archive.unwritten[len(f.segments):]...)
}
