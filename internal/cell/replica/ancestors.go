package replica

import (
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/storage/checkpoint"
)

// AcquireAncestorFiles returns the checkpoint of a local replica that has not yet applied the split which has led to
// child, or nil. The caller must release it.
func (m *Manager) AcquireAncestorFiles(child *directory.Cell) *checkpoint.Version {
	for _, hosted := range m.registry.Load().sorted {
		// Ranges only shrink, and a cell keeps its first key, so only an ancestor can own the first key of child.
		// A fenced replica may have applied entries that were never committed.
		isAncestor := func() bool {
			return hosted.id != child.ID && hosted.descriptor.Load().keys.Contains(child.Range.Start) && hosted.group.IsAdmitted()
		}
		if !isAncestor() {
			continue
		}
		// Between the first check and the acquisition, the replica may apply the split and flush.
		files := hosted.history.AcquireFiles()
		if isAncestor() {
			return files
		}
		m.config.ReadWorkers.Post(files.Release)
	}
	return nil
}
