package multiraft

import (
	"testing"

	"github.com/muralto/cutline/internal/platform/filesystem/memoryfs"
	"github.com/muralto/cutline/internal/storage/checkpoint"
)

func TestRejectedCopyKeepsDegradedMachine(t *testing.T) {
	createStore := func() *checkpoint.Store {
		store, err := checkpoint.Create(memoryfs.New(), "/store", checkpoint.Manifest{})
		if err != nil {
			t.Fatal(err)
		}
		return store
	}
	g := newTestGroup(Config{})
	g.host.config.Workers = postFunc(func(func()) {})
	g.setStorageState(storageLoaded, idleMachine{})
	g.recovery.store = createStore()
	g.markStoreCorrupt()
	copied := loadedMachine{machine: idleMachine{}, store: createStore(), storeNumber: g.storeNumber + 1, metadata: g.base}
	if err := g.recovery.checkReplacement(&copied); err != nil {
		t.Fatalf("a copy at the index of the local checkpoint was rejected: %v", err)
	}
	copied.metadata.Index--
	if g.recovery.finishAttempt(copied); !g.recovery.isDegraded() || g.recovery.failureCount != 1 {
		t.Fatalf("after an obsolete copy, the machine is %v and failureCount is %d", g.machine, g.recovery.failureCount)
	}
}

// idleMachine ignores its entries.
type idleMachine struct{ scriptMachine }

func (idleMachine) Apply([]byte) error { return nil }
