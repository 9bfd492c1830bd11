package history

import (
	"slices"

	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/storage/checkpoint"
)

// After a split both cells keep the same files and segments. Each reads only its own keys
// from them, and omits the others from the files that it writes.

// GetStoredRange returns the keys that the last flush covers. After Narrow it is wider than
// the cell until the next flush, because a restart returns to the cell before the split.
// Maintenance must retain the history of all of it.
func (h *History) GetStoredRange() keyspace.Range { return *h.storedKeys.Load() }

// SetRange replaces Config.Range with the keys of the caller's stored state. It must
// precede LoadLatest and all calls from the event loop.
func (h *History) SetRange(keys keyspace.Range) {
	h.config.Range, h.ownedKeys = keys, keys
	h.storedKeys.Store(&keys)
}

// GetOwnedRange returns the keys that the next flush covers. It belongs to the event loop.
func (h *History) GetOwnedRange() keyspace.Range { return h.ownedKeys }

// Narrow makes the next flush give up the keys from end on. It belongs to the event loop.
func (h *History) Narrow(end []byte) { h.ownedKeys.End = end }

// Branch returns a History of keys with all versions of h, and its store, a branch at path.
// It belongs to the event loop, and does no I/O.
func (h *History) Branch(keys keyspace.Range, path string) (*History, *checkpoint.Store, error) {
	h.sealActiveSegment()
	view := h.NewView()
	files, err := decodeLayout(view.version.Manifest, view.layout)
	if err != nil {
		view.Release()
		return nil, nil, err
	}
	config := h.config
	config.Store, config.Range = view.version.Branch(path), keys
	child := &History{config: config, lastRevision: h.lastRevision, sealedRevision: h.sealedRevision, sealed: slices.Clip(view.segments)}
	for _, shared := range child.sealed {
		child.sealedBytes.Add(int64(shared.size))
	}
	child.setLayout(files)
	child.absorbed = h.absorbed
	child.SetRange(config.Range)
	return child, config.Store, nil
}
