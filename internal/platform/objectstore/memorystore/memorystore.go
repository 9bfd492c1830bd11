// Package memorystore is an objectstore.Store in memory, with injectable faults. It starts no goroutine and reads no
// clock, so a deterministic simulation can use it.
package memorystore

import (
	"bytes"
	"context"
	"fmt"
	"strings"
	"sync"

	"github.com/tidwall/btree"

	"github.com/muralto/cutline/internal/platform/objectstore"
)

// Operation is a kind of call. Create counts as OperationPut.
type Operation string

// These are the operations of a Store.
const (
	OperationPut    Operation = "write"
	OperationGet    Operation = "read"
	OperationList   Operation = "list"
	OperationDelete Operation = "delete"
)

// Fault is the outcome of a call. The zero value lets the call proceed.
type Fault struct {
	// Err fails the call. It should be one of the errors of package objectstore.
	Err error
	// IsApplied lets a write or a deletion take effect in spite of Err, as if its response were lost.
	IsApplied bool
}

// Store implements objectstore.Store. Its zero value is empty and has no faults. To damage an object, replace it with Put.
type Store struct {
	mutex       sync.Mutex
	objects     btree.Map[string, []byte]
	chooseFault func(Operation, string) Fault
}

// SetFaults makes each later call ask chooseFault, with the name or prefix of the call. chooseFault runs under the
// lock of the store, so it may count calls, but must not use the store. nil removes the faults.
func (s *Store) SetFaults(chooseFault func(operation Operation, name string) Fault) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.chooseFault = chooseFault
}

// GetURL implements objectstore.Store.
func (s *Store) GetURL() string { return "memory:" }

func (s *Store) runOperation(operation Operation, name string, operate func() error) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var fault Fault
	if s.chooseFault != nil {
		fault = s.chooseFault(operation, name)
	}
	if fault.Err == nil {
		fault.Err = operate()
	} else if fault.IsApplied && (operation == OperationPut || operation == OperationDelete) {
		_ = operate() // The caller receives fault.Err in either case.
	}
	if fault.Err != nil {
		return fmt.Errorf("%s %s/%s: %w", operation, s.GetURL(), name, fault.Err)
	}
	return nil
}

func (s *Store) writeObject(name string, content []byte, mayReplace bool) error {
	return s.runOperation(OperationPut, name, func() error {
		if err := objectstore.CheckName(name); err != nil {
			return err
		}
		if _, exists := s.objects.Get(name); exists && !mayReplace {
			return objectstore.ErrExists
		}
		s.objects.Set(name, bytes.Clone(content))
		return nil
	})
}

// Put implements objectstore.Store.
func (s *Store) Put(_ context.Context, name string, content []byte) error {
	return s.writeObject(name, content, true)
}

// Create implements objectstore.Store.
func (s *Store) Create(_ context.Context, name string, content []byte) error {
	return s.writeObject(name, content, false)
}

// Get implements objectstore.Store.
func (s *Store) Get(_ context.Context, name string, offset, maxBytes int64) (content []byte, err error) {
	err = s.runOperation(OperationGet, name, func() error {
		stored, exists := s.objects.Get(name)
		if !exists {
			return objectstore.ErrNotFound
		}
		stored = stored[min(offset, int64(len(stored))):]
		content = bytes.Clone(stored[:min(maxBytes, int64(len(stored)))])
		return nil
	})
	return content, err
}

// List implements objectstore.Store.
func (s *Store) List(_ context.Context, prefix, startAfter string, limit int) (objects []objectstore.Object, err error) {
	err = s.runOperation(OperationList, prefix, func() error {
		s.objects.Ascend(max(prefix, startAfter+"\x00"), func(name string, content []byte) bool {
			if !strings.HasPrefix(name, prefix) {
				return false
			}
			objects = append(objects, objectstore.Object{Name: name, SizeBytes: int64(len(content))})
			return len(objects) < limit
		})
		return nil
	})
	return objects, err
}

// Delete implements objectstore.Store.
func (s *Store) Delete(_ context.Context, name string) error {
	return s.runOperation(OperationDelete, name, func() error {
		s.objects.Delete(name)
		return nil
	})
}
