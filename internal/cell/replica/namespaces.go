package replica

import (
	"sync"

	"github.com/muralto/cutline/internal/cell"
	"github.com/muralto/cutline/internal/cell/namespace"
	"github.com/muralto/cutline/internal/model/directory"
)

// namespaceListeners holds the listeners of each namespace, by its prefix. The zero value is empty.
type namespaceListeners struct {
	mutex    sync.RWMutex
	byPrefix map[string]*func()
}

// ListenToNamespace calls notify during the apply of each command that raises the revision of the namespace with
// prefix, until stop is called or another listener replaces it. notify must not block. It follows the namespace through
// splits and moves, but a replica that copies a checkpoint does not call it.
func (m *Manager) ListenToNamespace(prefix []byte, notify func()) (stop func()) {
	listeners := &m.namespaceListeners
	listeners.mutex.Lock()
	defer listeners.mutex.Unlock()
	if listeners.byPrefix == nil {
		listeners.byPrefix = map[string]*func(){}
	}
	listeners.byPrefix[string(prefix)] = &notify
	return func() {
		listeners.mutex.Lock()
		defer listeners.mutex.Unlock()
		if listeners.byPrefix[string(prefix)] == &notify {
			delete(listeners.byPrefix, string(prefix))
		}
	}
}

var _ cell.NamespaceObserver = (*replica)(nil)

// HandleNamespaceRevision implements cell.NamespaceObserver.
func (r *replica) HandleNamespaceRevision(prefix []byte) {
	listeners := &r.manager.namespaceListeners
	listeners.mutex.RLock()
	notify := listeners.byPrefix[string(prefix)]
	listeners.mutex.RUnlock()
	if notify != nil {
		(*notify)()
	}
}

// ReadAppliedNamespace is cell.Cell.ReadNamespace on the local replica of the cell with id. It runs on the calling
// goroutine and asks no majority, so its response is committed but may be outdated. It returns nil without a replica
// that owns prefix.
func (m *Manager) ReadAppliedNamespace(id directory.GroupID, prefix, request []byte) (response []byte) {
	r := m.registry.Load().byID[id]
	if r == nil {
		return nil
	}
	r.cellMutex.RLock()
	defer r.cellMutex.RUnlock()
	if r.isClosed.Load() || !r.cell.GetRange().Contains(prefix) {
		return nil
	}
	return r.cell.ReadNamespace(prefix, request)
}

// IsNamespaceStepDue is that method of the cell with id, if this node leads it. It does not wait for a running apply, and
// then returns false.
func (m *Manager) IsNamespaceStepDue(id directory.GroupID, target *namespace.Target) bool {
	r := m.registry.Load().byID[id]
	if r == nil || !r.group.IsLeader() || !r.cellMutex.TryRLock() {
		return false
	}
	defer r.cellMutex.RUnlock()
	return !r.isClosed.Load() && r.cell.GetRange().Contains(target.Prefix) && r.cell.IsNamespaceStepDue(target)
}
