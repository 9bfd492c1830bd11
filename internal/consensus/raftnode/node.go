// Package raftnode holds the Raft state of one replica: its log in memory, and etcd's Raft library
// with a cheaper path for appends. It performs no I/O, and is not safe for concurrent use.
//
// Nearly all inputs of a replica are proposals, appends and acknowledgements under a stable leader.
// A Node handles those itself while it is in the steady state (steady.go), without allocating. Before any
// other input it replays them to the library as one batch (replay.go). The library therefore decides
// every election, rejection, truncation and change of membership, and does so on the complete state.
// journal/append-path.md has the measurements.
package raftnode

import (
	"bytes"
	"fmt"
	"io"
	"log"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/muralto/cutline/internal/storage/arena"
)

const (
	maxMessageBytes = 1 << 20
	// maxUnappliedBytes bounds the proposals that a leader has accepted and not yet applied.
	maxUnappliedBytes = 64 << 20
)

// libraryLogger drops the library's log lines, and keeps its panics.
var libraryLogger = silentLogger{&raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)}}

type silentLogger struct{ raft.Logger }

// Infof does not format its line, which most replays log.
func (silentLogger) Infof(string, ...any) {}

// Config is the initial state of a Node.
type Config struct {
	ID uint64
	// Applied is the last applied entry, and Members is the configuration at that entry.
	Applied EntryID
	Members raftpb.ConfState
	// Entries follow Applied. The Node retains their data.
	Entries   []raftpb.Entry
	HardState raftpb.HardState
	// CheckQuorumTicks times CheckQuorum and leadership transfers. Each tick of a leader sends heartbeats.
	CheckQuorumTicks int
	// ReleaseChunk receives the memory of compacted entries. The caller recycles it once nothing, such
	// as a pending write, refers to the data of an earlier Output.
	ReleaseChunk func(*Chunk)
	// Beyond MaxHeapEntries applied entries, which is positive, the log moves its oldest ones to Memory.
	MaxHeapEntries int
	Memory         *arena.Arena
}

// Output is the work that a Node asks of its caller. Its slices are valid until the next
// CollectOutput, and the data of its entries until their Chunk is recycled.
type Output struct {
	// HardState and Leader are the current values, changed or not. The entries through HardState.Commit
	// may be applied at once, because they are durable on a majority.
	HardState raftpb.HardState
	Leader    uint64
	// MustSync is set if HardState and Entries must be written. Entries replace the log from their first index on.
	MustSync bool
	Entries  []raftpb.Entry
	// Messages may be sent at once.
	Messages []raftpb.Message
	// Responses may be delivered once this and all earlier writes are durable. Some are for the Node itself.
	// They include the requests for votes (requiresDurableState).
	Responses []raftpb.Message
}

// Node is the Raft state of one replica.
type Node struct {
	id     uint64
	steady steadyState
	log    entryLog
	// hardState and leader are those of the last Output.
	hardState      raftpb.HardState
	leader         uint64
	appliedIndex   uint64
	unappliedBytes int

	library        *raft.RawNode
	view           libraryView
	isJoint        bool
	compacted      EntryID
	releaseChunk   func(*Chunk)
	maxHeapEntries int
}

// New returns a follower without a leader.
func New(config Config) *Node {
	n := &Node{
		id:             config.ID,
		log:            entryLog{previous: config.Applied, last: config.Applied, archive: newArchive(config.Memory)},
		hardState:      config.HardState,
		appliedIndex:   config.Applied.Index,
		isJoint:        len(config.Members.VotersOutgoing) > 0,
		compacted:      config.Applied,
		releaseChunk:   config.ReleaseChunk,
		maxHeapEntries: config.MaxHeapEntries,
	}
	n.log.replaceSuffix(config.Entries)
	n.view = libraryView{log: &n.log, lastIndex: n.log.last.Index, hardState: config.HardState, members: config.Members}
	libraryConfig := newLibraryConfig(config, &n.view)
	// The caller reads committed entries from the log, so the library should load as few as it can.
	libraryConfig.MaxCommittedSizePerReady = 1
	library, err := raft.NewRawNode(libraryConfig)
	mustSucceed(err)
	n.library = library
	return n
}

func newLibraryConfig(config Config, storage raft.Storage) *raft.Config {
	return &raft.Config{
		ID: config.ID, Storage: storage, Applied: config.Applied.Index, Logger: libraryLogger,
		HeartbeatTick: 1, ElectionTick: config.CheckQuorumTicks,
		AsyncStorageWrites: true, PreVote: true, CheckQuorum: true,
		DisableProposalForwarding: true, StepDownOnRemoval: true,
		MaxSizePerMsg: maxMessageBytes, MaxInflightMsgs: 512, MaxInflightBytes: 16 << 20,
	}
}

// mustSucceed panics on an error of the library that only a violated invariant can cause.
func mustSucceed(err error) {
	if err != nil {
		panic(fmt.Sprintf("Raft library: %v", err))
	}
}

// Propose appends a copy of data to the log of a leader. After an error, data is never committed.
func (n *Node) Propose(data []byte) error {
	if len(data) > 0 && n.unappliedBytes > 0 && n.unappliedBytes+len(data) > maxUnappliedBytes {
		return raft.ErrProposalDropped
	}
	if !n.appendProposal(data) {
		if err := n.getLibrary().Propose(bytes.Clone(data)); err != nil {
			return err
		}
	}
	n.unappliedBytes += len(data)
	return nil
}

// Step handles m, and retains nothing of it. It fails only for a response of a replica that is no member.
func (n *Node) Step(m *raftpb.Message) error {
	if n.stepSteady(m) {
		return nil
	}
	owned := *m
	owned.Context = bytes.Clone(m.Context)
	owned.Entries = slices.Clone(m.Entries)
	for index := range owned.Entries {
		owned.Entries[index].Data = bytes.Clone(m.Entries[index].Data)
	}
	return n.getLibrary().Step(owned)
}

// HasOutput reports whether CollectOutput would return true.
func (n *Node) HasOutput() bool {
	return n.steady.hasOutput || !n.steady.isActive && n.library.HasReady()
}

// CollectOutput replaces output, whose slices it reuses, and returns false if there is nothing to do.
// The caller repeats it until then.
func (n *Node) CollectOutput(output *Output) bool {
	switch {
	case n.steady.hasOutput:
		// This precedes the output of the library even if the steady state has ended meanwhile.
		n.collectSteadyOutput(output)
	case n.steady.isActive:
		return false
	case n.library.HasReady():
		n.collectLibraryOutput(output)
	default:
		// Only here does the library know the whole log, and have no message that refers to it.
		n.log.dropPrefix(n.compacted, n.releaseChunk)
		n.log.archiveEntries(n.appliedIndex, n.maxHeapEntries, n.releaseChunk)
		n.enterSteadyState()
		return false
	}
	output.HardState = n.hardState
	output.Leader = n.leader
	return true
}

func (n *Node) collectLibraryOutput(output *Output) {
	ready := n.library.Ready()
	if !raft.IsEmptyHardState(ready.HardState) {
		n.hardState = ready.HardState
	}
	if ready.SoftState != nil {
		n.leader = ready.Lead
		n.unappliedBytes = 0
	}
	n.log.replaceSuffix(ready.Entries)
	output.MustSync = ready.MustSync
	output.Entries = ready.Entries
	output.Responses = append(output.Responses[:0], n.acceptEntries(&ready)...)
	output.Messages = output.Messages[:0]
	for index := range ready.Messages {
		switch m := &ready.Messages[index]; {
		case requiresDurableState(m):
			output.Responses = append(output.Responses, *m)
		case !raft.IsLocalMsgTarget(m.To):
			output.Messages = append(output.Messages, *m)
		}
	}
}

// requiresDurableState reports whether m must wait for the disk, although the library would send it at once.
//
// The library delays only a candidate's own vote, and elects it by any majority. A candidate could therefore lead a
// term that its disk lacks, restart, and win that term again, because voters repeat their votes. Its two logs would
// have different entries with the same term and index.
func requiresDurableState(m *raftpb.Message) bool { return m.Type == raftpb.MsgVote }

// acceptEntries tells the library that the log holds the entries of ready, so that it drops its own
// copy. That promises no durability. Only the responses do, which acceptEntries returns.
func (n *Node) acceptEntries(ready *raft.Ready) (responses []raftpb.Message) {
	n.view.lastIndex = n.log.last.Index
	for index := range ready.Messages {
		if ready.Messages[index].Type == raftpb.MsgStorageAppend {
			responses = ready.Messages[index].Responses
		}
	}
	last := len(responses) - 1
	if last < 0 || responses[last].Type != raftpb.MsgStorageAppendResp {
		return responses
	}
	mustSucceed(n.library.Step(responses[last]))
	return responses[:last]
}

// RecordApplied follows the apply of the entries through index, which had byteCount bytes of data.
func (n *Node) RecordApplied(index uint64, byteCount int) {
	n.appliedIndex = index
	n.unappliedBytes = max(0, n.unappliedBytes-byteCount)
	if !n.steady.isActive {
		n.replayApplied()
	}
}

// GetLastEntry returns the end of the log as of the last Output.
func (n *Node) GetLastEntry() EntryID {
	if n.steady.hasOutput {
		return n.steady.collected
	}
	return n.log.last
}

// GetCompactedEntry returns the entry that precedes those of ListEntries.
func (n *Node) GetCompactedEntry() EntryID { return n.compacted }

// GetTerm returns the term of the entry at index, if that is from GetCompactedEntry through GetLastEntry.
func (n *Node) GetTerm(index uint64) (term uint64, isKnown bool) {
	if index < n.compacted.Index || index > n.GetLastEntry().Index {
		return 0, false
	}
	return n.log.getTerm(index), true
}

// ListEntries returns the entries in [low, high), which are valid for as long as those of an Output.
func (n *Node) ListEntries(low, high uint64) []raftpb.Entry { return n.log.listEntries(low, high) }

// GetEntryBytes returns the encoded size of the entry at index, which ListEntries could return.
func (n *Node) GetEntryBytes(index uint64) int { return n.log.getEntryBytes(index) }

// ReleaseMemory compacts the entries that are in Config.Memory. It must precede the disposal of n. It returns kept,
// which may be a result of ListEntries, with a copy of any data that it has released.
func (n *Node) ReleaseMemory(kept []raftpb.Entry) []raftpb.Entry {
	if n.log.archive.getLength() == 0 {
		return kept
	}
	lastIndex := n.log.getHeapIndex() - 1
	kept = slices.Clone(kept)
	for offset := 0; offset < len(kept) && kept[offset].Index <= lastIndex; offset++ {
		kept[offset].Data = bytes.Clone(kept[offset].Data)
	}
	n.CompactLog(lastIndex)
	n.log.dropPrefix(EntryID{Term: n.log.getTerm(lastIndex), Index: lastIndex}, n.releaseChunk)
	return kept
}

// CompactLog gives up the entries through index, which is applied. Their memory is released after the
// next input for the library, such as a heartbeat.
func (n *Node) CompactLog(index uint64) {
	if index > n.appliedIndex {
		panic(fmt.Sprintf("compaction index %d exceeds applied index %d", index, n.appliedIndex))
	}
	if index > n.compacted.Index {
		n.compacted = EntryID{Term: n.log.getTerm(index), Index: index}
	}
}
