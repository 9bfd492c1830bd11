// Package bench loads a workload into a store, runs its traffic, checks every
// answer and measures the run. README.md defines the results.
//
// A process runs one generator for each of its regions. A generator has
// workers, each a seeded source of requests. A request has no goroutine: its
// answer is checked and recorded in the callback of Connection.Submit, which never
// blocks. A check reports a wrong answer only if no correct store could give it.
package bench

import (
	"context"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/platform/executor"
)

// Store is the driver of the system under test.
type Store interface {
	// Connect returns a new client library instance in a workload region. The
	// driver spreads consecutive values of group over the nodes of that region.
	Connect(region, group int) (Connection, error)
	// ListSplitKeys returns the sorted boundaries between the store's independently
	// replicated key ranges. It may return nil.
	ListSplitKeys() [][]byte
}

// LoopConnector is implemented by a Store whose connections can use an event loop of the generator.
type LoopConnector interface {
	// ConnectOnLoop is Store.Connect for a connection that sends and receives on loop.
	ConnectOnLoop(region, group int, loop executor.Loop) (Connection, error)
}

// Connection is one client library instance. It is safe for concurrent use.
type Connection interface {
	// Submit starts a get, list, put, delete or increment with the semantics of the
	// Cutline API, and does not block. done runs once, on any goroutine, and may call
	// Submit. The revisions of a key increase; a store without them returns 0.
	// operation and its memory are reused once done starts, and done does not retain the result.
	Submit(operation *cutlinev1.Operation, timeout time.Duration, done func(*cutlinev1.Result))
	Close() error
}

// CutReader is implemented by the connections of a store that has snapshots. Scans
// require it, and without it no cut lag is measured.
type CutReader interface {
	// WaitForCut returns once a cut that contains the write is readable in the
	// region of the connection.
	WaitForCut(ctx context.Context, key []byte, revision int64) error
	// FindCutAfter returns the first cut with all writes that were acknowledged before
	// instant or have at most revision, which guards against clock skew.
	FindCutAfter(ctx context.Context, instant time.Time, revision int64) (uint64, error)
	// FindCutBefore returns the newest cut published at or before instant.
	FindCutBefore(ctx context.Context, instant time.Time) (uint64, error)
	// KeepCut keeps keys readable at cut until release is called.
	KeepCut(keys keyspace.Range, cut uint64) (release func())
	// DivideCut divides keys into at most partCount ranges, which depend only on the arguments.
	DivideCut(ctx context.Context, keys keyspace.Range, cut uint64, partCount int) ([]keyspace.Range, error)
	// Scan calls visit for each row of keys at cut, in key order. visit does not
	// retain its arguments. The caller keeps the cut readable with KeepCut.
	Scan(ctx context.Context, keys keyspace.Range, cut uint64, visit func(key, value []byte)) error
}
