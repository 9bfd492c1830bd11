package replica

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"github.com/muralto/cutline/internal/cell"
	"github.com/muralto/cutline/internal/model/directory"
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
	// tail holds the versions that follow the checkpoint, in order.
	tail versionList
}

// versionList is a cell.Observer that copies each version.
type versionList []*record.Record

func (l *versionList) HandleVersion(version *record.Record) {
	copied := *version
	copied.Key, copied.Value = bytes.Clone(version.Key), bytes.Clone(version.Value)
	*l = append(*l, &copied)
}

func (*versionList) HandleOutcome(*cell.RequestKey, cell.Outcome) {}

// OpenFencedHistory opens the checkpoint at path. The caller must close the result.
func OpenFencedHistory(fileSystem filesystem.FS, path string) (*FencedHistory, error) {
	store, err := checkpoint.Open(fileSystem, path)
	if err != nil {
		return nil, err
	}
	return OpenKeptHistory(KeptReplica{Store: store})
}

// OpenKeptHistory is OpenFencedHistory with the writes of kept.Tail. It takes over kept.Store.
func OpenKeptHistory(kept KeptReplica) (*FencedHistory, error) {
	versions, restored, err := openHistory(history.Config{Store: kept.Store, Memory: new(arena.Arena)}, 0)
	if err != nil {
		kept.Store.Close()
		return nil, err
	}
	defer restored.Release()
	h := &FencedHistory{store: kept.Store, versions: versions}
	if err := h.replayTail(restored, kept); err != nil {
		h.Close()
		return nil, err
	}
	h.intents = restored.GetCommitState().ListTxnIntents()
	return h, nil
}

func (h *FencedHistory) replayTail(restored *cell.Cell, kept KeptReplica) error {
	committed, remaining := kept.divideTail()
	if len(committed)+len(remaining) == 0 {
		return nil
	}
	if err := h.versions.LoadLatest(restored.LoadRecord); err != nil {
		return err
	}
	err := replayEntries(restored, committed, &h.tail, func(absorbed *cell.Export) {
		absorbed.ScanVersions(func(version *record.Record) bool {
			h.tail.HandleVersion(version)
			return true
		})
	})
	if err != nil {
		return err
	}
	state, err := restored.DeriveState(restored.GetRange(), remaining, 0, directory.SupportedFeatureLevel, &h.tail)
	if err == nil {
		state.Release()
	}
	slices.SortStableFunc(h.tail, func(left, right *record.Record) int { return cmp.Compare(left.Revision, right.Revision) })
	return err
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
	latest := make(map[string]*record.Record)
	for _, version := range h.tail {
		latest[string(version.Key)] = version
	}
	changedKeys := slices.Sorted(maps.Keys(latest))
	visitNextChanged := func() {
		if changed := latest[changedKeys[0]]; !changed.Deleted {
			visit(changed)
		}
		changedKeys = changedKeys[1:]
	}
	err := h.versions.LoadLatest(func(stored *record.Record) {
		for len(changedKeys) > 0 && changedKeys[0] < string(stored.Key) {
			visitNextChanged()
		}
		if latest[string(stored.Key)] == nil {
			visit(stored)
		}
	})
	for err == nil && len(changedKeys) > 0 {
		visitNextChanged()
	}
	return err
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
	for _, version := range h.tail {
		if version.Revision > afterRevision {
			visit(version)
		}
	}
	return nil
}
