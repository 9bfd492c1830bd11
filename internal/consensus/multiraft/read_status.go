package multiraft

import (
	"sync/atomic"
	"unsafe"

	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sys/cpu"

	"github.com/muralto/cutline/internal/consensus/keylog"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/platform/cpucache"
)

// readStatus is what reads need to know of a replica (reads.go). The loop publishes each part before it sends or applies
// anything that follows from it: a term before any vote in it, an entry before its append, and a sample before its
// acknowledgement.
type readStatus struct {
	readEpoch
	_ cpu.CacheLinePad
	// readIndex is 0 unless the replica leads, and has committed in its term. No entry above it is committed in that term.
	readIndex atomic.Uint64
	// sample is the result of Group.getSample.
	sample      atomic.Uint64
	commitIndex atomic.Uint64
	// keys holds only entries of the term, which are therefore those of its leader.
	keys keylog.Log
}

// readEpoch changes whenever the replies to earlier probes may have become useless.
type readEpoch struct {
	term       uint64
	leader     directory.ReplicaID
	membership *directory.Membership
	// hasAppliedInTerm implies that the leader has a read index.
	hasAppliedInTerm bool
}

// prefetchIndexes adds the indexes, which change with each entry, to batch.
func (s *readStatus) prefetchIndexes(batch *cpucache.Batch) {
	cpucache.AddValue(batch, &s.readIndex)
	cpucache.AddPrefix(batch, &s.keys, 2*unsafe.Sizeof(s.readIndex))
}

// findRequiredIndex returns the index that the replica must apply before it answers a read of key with bound. The
// replica has applied appliedIndex. isExcluded, if set, reports whether key is unchanged in the entries that it lacks.
func (s *readStatus) findRequiredIndex(
	key keylog.Hash, appliedIndex, bound uint64, isExcluded func(key keylog.Hash, after, through uint64) bool,
) uint64 {
	if bound <= appliedIndex || key == keylog.AllKeys {
		return bound
	}
	heldIndex := max(s.keys.GetLastIndex(), appliedIndex)
	if heldIndex < bound && (isExcluded == nil || !isExcluded(key, heldIndex, bound)) {
		return bound
	}
	if heldIndex == appliedIndex {
		return appliedIndex
	}
	return s.keys.FindLastChange(key, appliedIndex, min(heldIndex, bound))
}

// logMarks are the entries from which a replica derives its sample and its sync notices.
type logMarks struct {
	// loadedEntry ended the log at the last restartRaft. The replica may have acknowledged any entry through it before.
	loadedEntry entryID
	// syncedEntry is the last entry that the replica has acknowledged since, to the leader of that entry's term.
	syncedEntry entryID
	// changeIndex is at least the index of the last change of membership in the log.
	changeIndex uint64
}

// recordChanges follows the append of entries.
func (g *Group) recordChanges(entries []raftpb.Entry) {
	for index := range entries {
		if entry := &entries[index]; entry.Type != raftpb.EntryNormal {
			g.changeIndex = max(g.changeIndex, entry.Index)
		}
	}
}

// recordAcknowledgement precedes the delivery of response, a successful MsgAppResp whose entries are durable.
func (g *Group) recordAcknowledgement(response *raftpb.Message) {
	entry := entryID{term: response.Term, index: response.Index}
	if entry.term == g.hardState.Term && !g.syncedEntry.isAtLeast(entry) && g.hasEntry(entry) {
		g.syncedEntry = entry
		g.publishReadStatus()
	}
}

// hasStableVoters reports whether this replica is a voter of a regional group that no entry of its log is about to change.
func (g *Group) hasStableVoters() bool {
	return g.changeIndex <= g.applied.index && !g.SpansRegions() && isSimpleVoter(g.membership.Load(), g.replicaID)
}

// getSample returns an index in the log of the leader of the current term that covers every entry which this replica
// has acknowledged, or 0 if it can name none.
func (g *Group) getSample() uint64 {
	sampled := g.syncedEntry
	if g.loadedEntry.isAtLeast(sampled) {
		sampled = g.loadedEntry
	}
	// A restored disk may have acknowledged any entry through its floor.
	if sampled.term != g.hardState.Term || !g.admission.isPreferred(sampled) || !g.hasStableVoters() {
		return 0
	}
	return sampled.index
}

// publishReadStatus follows each change of the hard state, the leader, the membership, the log or the logMarks.
func (g *Group) publishReadStatus() {
	previous := g.readStatus.Load()
	status := previous
	epoch := readEpoch{
		term:             g.hardState.Term,
		leader:           g.leader,
		membership:       g.membership.Load(),
		hasAppliedInTerm: g.applied.term == g.hardState.Term,
	}
	if previous == nil || previous.readEpoch != epoch {
		status = &readStatus{readEpoch: epoch}
	}
	last, commitIndex := g.getLastEntry(), g.hardState.Commit
	if last.term == epoch.term {
		g.publishKeys(&status.keys, last.index)
	}
	storeIfChanged(&status.commitIndex, commitIndex)
	storeIfChanged(&status.sample, g.getSample())
	if g.leader == g.replicaID && (status.readIndex.Load() != 0 || g.hasEntry(entryID{term: epoch.term, index: commitIndex})) {
		readIndex := commitIndex
		if g.hasCommitGrant() {
			// The two followers can commit these entries even before this replica has synced them.
			readIndex = g.findCommitLimit()
		}
		storeIfChanged(&status.readIndex, readIndex)
	}
	if status != previous {
		g.replaceReadStatus(status)
	}
}

// storeIfChanged leaves the cache line of an unchanged value with its readers.
func storeIfChanged(published *atomic.Uint64, value uint64) {
	if published.Load() != value {
		published.Store(value)
	}
}

// maxInitialKeyEntries bounds the entries whose keys a new readStatus lists.
const maxInitialKeyEntries = 64

// publishKeys adds the entries of the current term through lastIndex to keys.
func (g *Group) publishKeys(keys *keylog.Log, lastIndex uint64) {
	previousIndex := keys.GetLastIndex()
	if previousIndex == 0 {
		previousIndex = max(g.applied.index, lastIndex-min(lastIndex, maxInitialKeyEntries))
	}
	if previousIndex >= lastIndex {
		return
	}
	entries := g.listEntries(previousIndex+1, lastIndex+1)
	for index := range entries {
		if entry := &entries[index]; entry.Term == g.hardState.Term {
			changed, isComplete := g.listChangedKeys(entry)
			keys.AddEntry(entry.Index, changed, isComplete)
			g.followerCommit.recordEntry(entry, isComplete)
		}
	}
}

// listChangedKeys is GroupOptions.ListChangedKeys for any entry. keys is valid until the next call on the loop.
func (g *Group) listChangedKeys(entry *raftpb.Entry) (keys [][]byte, isComplete bool) {
	if entry.Type != raftpb.EntryNormal || g.options.ListChangedKeys == nil {
		return nil, false
	}
	if len(entry.Data) == 0 {
		return nil, true
	}
	clear(g.loop.keyBuffer)
	g.loop.keyBuffer, isComplete = g.options.ListChangedKeys(entry.Data, g.loop.keyBuffer[:0])
	return g.loop.keyBuffer, isComplete
}

func (g *Group) replaceReadStatus(status *readStatus) {
	g.readStatus.Store(status)
	g.host.statusVersion.Add(1)
	g.host.wakeConfirmers(^uint64(0))
}
