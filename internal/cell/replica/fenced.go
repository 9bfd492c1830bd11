package replica

import (
	"github.com/muralto/cutline/internal/model/record"
	"github.com/muralto/cutline/internal/platform/filesystem"
	"github.com/muralto/cutline/internal/storage/arena"
	"github.com/muralto/cutline/internal/storage/checkpoint"
	"github.com/muralto/cutline/internal/storage/history"
	"github.com/muralto/cutline/internal/twophase"
)

// initialFencedPageBytes is doubled until a page holds a whole revision.
const initialFencedPageBytes = 1 << 20

// FencedHistory reads the checkpoint that a fenced replica has left. No node uses that directory.
type FencedHistory struct {
	store    *checkpoint.Store
	versions *history.History
	intents  []*twophase.Intent
}

// OpenFencedHistory opens the checkpoint at path. The caller must close the result.
func OpenFencedHistory(fileSystem filesystem.FS, path string) (*FencedHistory, error) {
	store, err := checkpoint.Open(fileSystem, path)
	if err != nil {
		return nil, err
	}
	versions, restored, err := openHistory(history.Config{Store: store, Memory: new(arena.Arena)}, 0)
	if err != nil {
		store.Close()
		return nil, err
	}
	defer restored.Release()
	return &FencedHistory{store: store, versions: versions, intents: restored.GetCommitState().ListIntents()}, nil
}

// ListIntents returns the prepared parts of transactions, oldest first. Their writes may have been acknowledged.
func (h *FencedHistory) ListIntents() []*twophase.Intent { return h.intents }

// Close releases h.
func (h *FencedHistory) Close() {
	h.versions.Close()
	h.store.Close()
}

// VisitRows passes the last live records to visit, in key order. A record is valid only during the call.
func (h *FencedHistory) VisitRows(visit func(*record.Record)) error {
	return h.versions.LoadLatest(visit)
}

// VisitChanges passes the versions above afterRevision to visit, in order. A record is valid only during the call.
func (h *FencedHistory) VisitChanges(afterRevision int64, visit func(*record.Record)) error {
	view := h.versions.NewView()
	defer view.Release()
	query := history.ChangeQuery{
		Range: h.versions.GetStoredRange(), After: afterRevision, MaxBytes: initialFencedPageBytes,
	}
	for query.After < h.versions.GetFlushedRevision() {
		page, err := view.ReadChanges(query, h.versions.GetFlushedRevision())
		if err != nil {
			return err
		}
		err = page.VisitVersions(false, func(version, _ *record.Record) {
			// The next page repeats a revision within which this one ends.
			if version.Revision <= page.Position {
				visit(version)
			}
		})
		if err != nil {
			return err
		}
		if page.Position == query.After {
			query.MaxBytes *= 2
		}
		query.After = page.Position
	}
	return nil
}
