package twophase

import (
	"slices"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/keyspace"
)

// A write of an etcd namespace that takes several commands holds an intent too, which locks all rows of the namespace.
// It differs from that of a transaction in three ways:
//   - It has no home and never aborts. The last step of the write removes it.
//   - Its commit revision, Revision+1, is known from the start.
//   - Each step changes the live rows, so no read may pass its lock.

// NewNamespaceIntent returns the intent of a write at writeRevision to the namespace with prefix.
func NewNamespaceIntent(prefix []byte, writeRevision int64) *Intent {
	deletion := &cutlinev1.TxnOperation_Delete{Delete: &cutlinev1.TxnDelete{Key: prefix, End: keyspace.NewPrefixRange(prefix).End}}
	part, _ := (&cutlinev1.TxnRequest{Success: []*cutlinev1.TxnOperation{{Kind: deletion}}}).MarshalVT() // It has no failing path.
	prepare := Prepare{HomeKey: prefix, Part: part}
	intent, _, _ := NewIntent(&cutlinev1.Operation{Key: prefix, Value: prepare.Encode()}, writeRevision-1, nil) // part is valid.
	return intent
}

// FindNamespaceIntent returns the intent of the namespace with prefix, or nil.
func (s *State) FindNamespaceIntent(prefix []byte) *Intent { return s.FindIntent(AttemptID{}, prefix) }

// IsNamespaceWrite reports whether i is a result of NewNamespaceIntent. No transaction locks reservedKeys.
func (i *Intent) IsNamespaceWrite() bool {
	return i.Attempt == AttemptID{} && keyspace.FindNamespacePrefix(i.Key) != nil
}

// CanReadBefore reports whether a read that started at firstRevision may return the live rows under the locks of i, as
// those of i.Revision.
func (i *Intent) CanReadBefore(firstRevision int64) bool {
	return i.Revision > firstRevision && !i.IsNamespaceWrite()
}

// ListTxnIntents is ListIntents without those of namespaces.
func (s *State) ListTxnIntents() []*Intent {
	return slices.DeleteFunc(s.ListIntents(), (*Intent).IsNamespaceWrite)
}
