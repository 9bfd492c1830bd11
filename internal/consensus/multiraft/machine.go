// Package multiraft hosts the Raft groups of one node on a few event loops. It
// knows neither cells nor the root: each group applies its log to a Machine.
//
// All groups share one WAL, and each loop sends one message per peer for all of
// its groups. The host, not the Raft library, times elections, confirms reads and
// copies checkpoints:
//
//   - A response that promises durability is sent only after the WAL has synced it.
//   - A replica neither votes, acknowledges, confirms reads nor serves until its
//     group has admitted it (admission.go).
//   - The WAL decides which replicas exist and which directory holds the checkpoint
//     of each. A replica without a usable checkpoint keeps its log and its votes,
//     and fetches a checkpoint from a peer (recovery.go).
//
// A Group and its Machine belong to one event loop, except where a method says
// otherwise.
package multiraft

import (
	"errors"
	"fmt"

	"github.com/muralto/cutline/internal/storage/checkpoint"
)

// Errors of Propose and ConfirmRead.
var (
	ErrNotLeader   = errors.New("this replica is not the leader")
	ErrUnavailable = errors.New("no leader with a reachable majority")
	ErrOverloaded  = errors.New("too many entries are waiting for the log")
	// ErrLogBacklog is the ErrOverloaded of the WAL, which all groups of the node share.
	ErrLogBacklog = fmt.Errorf("%w of the node", ErrOverloaded)
	// ErrSoleVoter means that an entry would be committed on one disk.
	ErrSoleVoter = errors.New("it has one voter after a recovery, and accepts writes once a second zone has a copy")
)

// Loader builds a Machine from the manifest of store. It runs on a worker, and may
// call only those methods of group that are safe for concurrent use. After an
// error that wraps codec.ErrCorrupt the host fetches a checkpoint from a peer.
type Loader func(group *Group, store *checkpoint.Store) (Machine, error)

// Machine is the state machine of one replica. Its methods run on the event loop
// of the group.
type Machine interface {
	// Start precedes all other calls, except Close of a machine that is discarded.
	Start()
	// Apply applies a committed proposal. data is immutable, and valid only during the call.
	// An error stops the node.
	Apply(data []byte) error
	// Prefetch announces the data of a following Apply, so that the cache misses of
	// different groups can overlap. It must not affect any result. The calls for one group are
	// consecutive, and start at its next proposal. CancelPrefetch or Close may replace that Apply.
	Prefetch(data []byte)
	// Flush follows Group.RequestFlush, after the loop has run its queued tasks and
	// before it sends messages. It must stay within ScopeLoop, because other groups may be applying.
	Flush()
	// Tick runs about every 50 ms.
	Tick()
	// HandleLeadershipChange reports a new leader or term. Proposals that were not
	// applied yet may or may not commit.
	HandleLeadershipChange()
	// NeedsCheckpoint is polled on each tick. The host also starts checkpoints itself.
	NeedsCheckpoint() bool
	// Checkpoint captures the state after the last Apply, and stores it with metadata
	// on a worker. done may run on any goroutine. Checkpoints do not overlap, and a
	// failed one is retried.
	Checkpoint(metadata checkpoint.Metadata, done func(error))
	// Close fails everything that waits on the machine. No call follows it.
	Close()
}
