package node

import (
	"encoding/json"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/muralto/cutline/internal/control/recovery"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/storage/wal"
)

const pendingCheckInterval = 500 * time.Millisecond

// pendingRecoveries holds the recoveries that may have taken effect although the directory of this node lacks them.
// They come from a command, from the node record and from the replies of peers after a start. While one is unresolved,
// no replica that it blocks becomes admitted or vouches for another (isRecoveryPending).
//
// A directory with the recovery resolves it. After recovery.PendingTimeout, so does a directory without it that the root
// has committed, and for a recovery of the root the refusal of its source. The methods are safe for concurrent use.
type pendingRecoveries struct {
	mutex   sync.Mutex
	entries []*pendingEntry
}

type pendingEntry struct {
	recovery.Pending
	// expiresAt is the elapsed time by which the command has ended.
	expiresAt time.Duration
	// An entry with isAbandoned stays, so that the reply of a peer does not add it again.
	isAbandoned bool
	// isDurable is set once a node record has the entry. Every later record has it too, until it is resolved.
	isDurable atomic.Bool
}

// addEntry records pending, and returns its entry. Only a new command, with isCommand, renews a known entry.
func (p *pendingRecoveries) addEntry(pending recovery.Pending, now time.Duration, isCommand bool) *pendingEntry {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	added := &pendingEntry{Pending: pending, expiresAt: now + recovery.PendingTimeout}
	index := slices.IndexFunc(p.entries, func(known *pendingEntry) bool { return known.Pending == pending })
	switch {
	case index < 0:
		p.entries = append(p.entries, added)
		return added
	case isCommand && p.entries[index].isAbandoned:
		p.entries[index] = added
	case isCommand:
		p.entries[index].expiresAt = added.expiresAt
	}
	return p.entries[index]
}

// listUnresolved returns the recoveries that are neither abandoned nor in cluster.
func (p *pendingRecoveries) listUnresolved(cluster *directory.Directory) (unresolved []recovery.Pending) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, entry := range p.entries {
		if !entry.isAbandoned && !entry.IsResolvedBy(cluster) {
			unresolved = append(unresolved, entry.Pending)
		}
	}
	return unresolved
}

// listExpired returns the unresolved recoveries that have expired at now.
func (p *pendingRecoveries) listExpired(cluster *directory.Directory, now time.Duration) (expired []recovery.Pending) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, entry := range p.entries {
		if !entry.isAbandoned && entry.expiresAt <= now && !entry.IsResolvedBy(cluster) {
			expired = append(expired, entry.Pending)
		}
	}
	return expired
}

// abandonExpired resolves the recoveries that had expired at requestedAt, and whose failure a later response proves.
func (p *pendingRecoveries) abandonExpired(requestedAt time.Duration, hasFailed func(recovery.Pending) bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, entry := range p.entries {
		if entry.expiresAt <= requestedAt && hasFailed(entry.Pending) {
			entry.isAbandoned = true
		}
	}
}

// startPendingRecoveries must precede the start of the endpoint and of the host.
func (n *Node) startPendingRecoveries() {
	n.directoryOnDisk.Store(n.GetDirectory())
	n.adoptPendingRecoveries(n.record.PendingRecoveries)
	n.endpoint.SetPendingRecoveryHandlers(n.encodePendingRecoveries, func(encoded []byte) bool {
		var reported []recovery.Pending
		if json.Unmarshal(encoded, &reported) != nil {
			return false
		}
		n.adoptPendingRecoveries(reported)
		return true
	})
}

func (n *Node) adoptPendingRecoveries(recoveries []recovery.Pending) {
	for _, pending := range recoveries {
		// Without its source, nothing but a running root could resolve it.
		if !pending.IsRoot() || pending.Source != 0 {
			n.pendingRecoveries.addEntry(pending, n.clock.GetElapsed(), false)
		}
	}
	if len(recoveries) > 0 {
		n.controlLoop.Post(n.schedulePendingCheck)
	}
}

// listPendingRecoveries is recovery.Config.ListPending.
func (n *Node) listPendingRecoveries() []recovery.Pending {
	return n.pendingRecoveries.listUnresolved(n.GetDirectory())
}

// isRecoveryPending is multiraft.Config.IsRecoveryPending.
func (n *Node) isRecoveryPending(group directory.GroupID, epoch directory.Epoch) bool {
	return slices.ContainsFunc(n.listPendingRecoveries(), func(pending recovery.Pending) bool { return pending.Blocks(group, epoch) })
}

// encodePendingRecoveries returns nil if the directory resolves all pending recoveries.
func (n *Node) encodePendingRecoveries() (encoded []byte) {
	if unresolved := n.listPendingRecoveries(); len(unresolved) > 0 {
		// A recovery.Pending holds only integers.
		encoded, _ = json.Marshal(unresolved)
	}
	return encoded
}

// storePendingRecovery is recovery.Config.StorePending. A repeated command finds the entry durable, and so succeeds
// even if each write of this node outlasts the call.
func (n *Node) storePendingRecovery(pending recovery.Pending, confirmsRoot bool, done func()) {
	entry := n.pendingRecoveries.addEntry(pending, n.clock.GetElapsed(), true)
	if confirmsRoot {
		n.confirmRoot()
	}
	if entry.isDurable.Load() {
		done()
		return
	}
	n.controlLoop.Post(func() {
		n.record.PendingRecoveries = n.listUnsavedRecoveries()
		n.log.Append([]wal.Record{n.record.encodeRecord()}, func() {
			entry.isDurable.Store(true)
			done()
		})
		n.schedulePendingCheck()
	})
}

// listUnsavedRecoveries returns the pending recoveries that a restart would forget without the node record.
func (n *Node) listUnsavedRecoveries() []recovery.Pending {
	return n.pendingRecoveries.listUnresolved(n.directoryOnDisk.Load())
}

// schedulePendingCheck runs on controlLoop, like checkPendingRecoveries.
func (n *Node) schedulePendingCheck() {
	if !n.isPendingCheckScheduled && len(n.listPendingRecoveries()) > 0 {
		n.isPendingCheckScheduled = true
		n.controlLoop.PostAfter(pendingCheckInterval, n.checkPendingRecoveries)
	}
}

// checkPendingRecoveries asks for the outcome of the expired recoveries.
func (n *Node) checkPendingRecoveries() {
	n.isPendingCheckScheduled = false
	n.schedulePendingCheck()
	for _, pending := range n.listPendingRecoveries() {
		if pending.IsRoot() {
			n.adoptDirectoryOfLeader()
			n.Recovery.FetchRecoveredDirectory(pending.Source)
		}
	}
	now := n.clock.GetElapsed()
	expired := n.pendingRecoveries.listExpired(n.GetDirectory(), now)
	for _, pending := range expired {
		if pending.IsRoot() {
			n.Recovery.AbandonRootEpoch(pending, func() {
				n.pendingRecoveries.abandonExpired(now, func(other recovery.Pending) bool { return other == pending })
			})
		}
	}
	if len(expired) == 0 || n.isPendingQueryRunning {
		return
	}
	n.isPendingQueryRunning = true
	n.Root.GetCommittedDirectory(rootCallTimeout, func(committed *directory.Directory, err error) {
		n.controlLoop.Post(func() {
			n.isPendingQueryRunning = false
			if err != nil {
				n.warnOfPendingRecoveries(err)
				return
			}
			n.setDirectory(committed)
			n.pendingRecoveries.abandonExpired(now, func(pending recovery.Pending) bool { return !pending.IsResolvedBy(committed) })
		})
	})
}

// warnOfPendingRecoveries logs once what the replicas wait for. The root has answered with err.
func (n *Node) warnOfPendingRecoveries(err error) {
	const reason = "because a recover command has ended without a known outcome"
	for _, pending := range n.listPendingRecoveries() {
		if source := n.GetDirectory().GetNode(pending.Source); source != nil {
			n.pendingRootWarning.Do(func() {
				n.config.Logger.Warn("restarted root replicas wait for the source of a recovery, "+reason+
					"; start that node, or repeat `recover --root`", "source", source.Name)
			})
		} else if !pending.IsRoot() {
			n.pendingWarning.Do(func() {
				n.config.Logger.Warn("new and restarted cell replicas wait for the root, "+reason, "error", err)
			})
		}
	}
}
