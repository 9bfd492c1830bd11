package node

import (
	"encoding/json"
	"slices"
	"sync"
	"time"

	"github.com/muralto/cutline/internal/control/recovery"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/storage/wal"
)

const pendingCheckInterval = 500 * time.Millisecond

// pendingRecoveries holds the recoveries that the root may have recorded although the directory of this node lacks
// them. They come from a command, from the node record and from the replies of peers after a start. While one is
// unresolved, no cell replica of this node becomes admitted or vouches for another (isRecoveryPending).
//
// A directory with the recovery resolves it. So does a directory without it that the root has committed after
// recovery.PendingTimeout. The methods are safe for concurrent use.
type pendingRecoveries struct {
	mutex   sync.Mutex
	entries []pendingEntry
}

type pendingEntry struct {
	recovery.Pending
	// expiresAt is the elapsed time by which the command has ended.
	expiresAt time.Duration
	// An entry with isAbandoned stays, so that the reply of a peer does not add it again.
	isAbandoned bool
}

// addEntry records pending. Only a new command, with isCommand, renews a known entry.
func (p *pendingRecoveries) addEntry(pending recovery.Pending, now time.Duration, isCommand bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	added := pendingEntry{Pending: pending, expiresAt: now + recovery.PendingTimeout}
	if index := slices.IndexFunc(p.entries, func(known pendingEntry) bool { return known.Pending == pending }); index < 0 {
		p.entries = append(p.entries, added)
	} else if isCommand {
		p.entries[index] = added
	}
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

// hasExpired reports whether an unresolved recovery has expired at now.
func (p *pendingRecoveries) hasExpired(cluster *directory.Directory, now time.Duration) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return slices.ContainsFunc(p.entries, func(entry pendingEntry) bool {
		return !entry.isAbandoned && entry.expiresAt <= now && !entry.IsResolvedBy(cluster)
	})
}

// abandonExpired resolves the expired recoveries that committed lacks. The root has committed it after requestedAt.
func (p *pendingRecoveries) abandonExpired(committed *directory.Directory, requestedAt time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for index := range p.entries {
		if entry := &p.entries[index]; entry.expiresAt <= requestedAt && !entry.IsResolvedBy(committed) {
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
		n.pendingRecoveries.addEntry(pending, n.clock.GetElapsed(), false)
	}
	if len(recoveries) > 0 {
		n.controlLoop.Post(n.schedulePendingCheck)
	}
}

// isRecoveryPending is multiraft.Config.IsRecoveryPending. It holds for every cell, because a replica that has not
// loaded its keys cannot tell whether a recovery includes them. The root must run to resolve the recovery.
func (n *Node) isRecoveryPending(group directory.GroupID) bool {
	return group != directory.RootGroupID && len(n.pendingRecoveries.listUnresolved(n.GetDirectory())) > 0
}

// encodePendingRecoveries returns nil if the directory resolves all pending recoveries.
func (n *Node) encodePendingRecoveries() (encoded []byte) {
	if unresolved := n.pendingRecoveries.listUnresolved(n.GetDirectory()); len(unresolved) > 0 {
		// A recovery.Pending holds only integers.
		encoded, _ = json.Marshal(unresolved)
	}
	return encoded
}

// storePendingRecovery is recovery.Config.StorePending.
func (n *Node) storePendingRecovery(pending recovery.Pending, done func()) {
	n.pendingRecoveries.addEntry(pending, n.clock.GetElapsed(), true)
	n.controlLoop.Post(func() {
		n.record.PendingRecoveries = n.listUnsavedRecoveries()
		n.log.Append([]wal.Record{n.record.encodeRecord()}, done)
		n.schedulePendingCheck()
	})
}

// listUnsavedRecoveries returns the pending recoveries that a restart would forget without the node record.
func (n *Node) listUnsavedRecoveries() []recovery.Pending {
	return n.pendingRecoveries.listUnresolved(n.directoryOnDisk.Load())
}

// schedulePendingCheck runs on controlLoop, like checkPendingRecoveries.
func (n *Node) schedulePendingCheck() {
	if !n.isPendingCheckScheduled && len(n.pendingRecoveries.listUnresolved(n.GetDirectory())) > 0 {
		n.isPendingCheckScheduled = true
		n.controlLoop.PostAfter(pendingCheckInterval, n.checkPendingRecoveries)
	}
}

// checkPendingRecoveries asks the root for the outcome of the expired recoveries.
func (n *Node) checkPendingRecoveries() {
	finishCheck := func() {
		n.isPendingCheckScheduled = false
		n.schedulePendingCheck()
	}
	now := n.clock.GetElapsed()
	if !n.pendingRecoveries.hasExpired(n.GetDirectory(), now) {
		finishCheck()
		return
	}
	n.Root.GetCommittedDirectory(rootCallTimeout, func(committed *directory.Directory, err error) {
		n.controlLoop.Post(func() {
			if err == nil {
				n.setDirectory(committed)
				n.pendingRecoveries.abandonExpired(committed, now)
			} else {
				n.pendingWarning.Do(func() {
					n.config.Logger.Warn("new and restarted cell replicas wait for the root, "+
						"because a recover command has ended without a known outcome", "error", err)
				})
			}
			finishCheck()
		})
	})
}
