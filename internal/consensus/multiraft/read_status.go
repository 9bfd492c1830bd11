package multiraft

import (
	"sync/atomic"

	"golang.org/x/sys/cpu"

	"github.com/muralto/cutline/internal/model/directory"
)

// readStatus is what reads need to know of a replica. The loop publishes it before it
// sends or applies anything that follows from it, so before any vote in a new term. Only
// readIndex changes afterwards.
type readStatus struct {
	readEpoch
	_ cpu.CacheLinePad
	// readIndex is the commit index of a leader that has committed in its term, else 0.
	readIndex atomic.Uint64
}

// readEpoch changes whenever the replies to earlier probes may have become useless.
type readEpoch struct {
	term       uint64
	leader     directory.ReplicaID
	membership *directory.Membership
	// hasAppliedInTerm implies that the leader has a read index.
	hasAppliedInTerm bool
}

// applyProgress is written on the loop, and read by confirmers.
type applyProgress struct {
	_            cpu.CacheLinePad
	appliedIndex atomic.Uint64
	// waitingConfirmers has the bit of each Confirmer to run once appliedIndex rises.
	waitingConfirmers atomic.Uint64
	_                 cpu.CacheLinePad
}

// publishReadStatus follows each change of the hard state, the leader or the membership.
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
	commit := g.hardState.Commit
	if g.leader == g.replicaID && (status.readIndex.Load() != 0 || g.hasEntry(entryID{term: epoch.term, index: commit})) {
		status.readIndex.Store(commit)
	}
	if status != previous {
		g.replaceReadStatus(status)
	}
}

func (g *Group) replaceReadStatus(status *readStatus) {
	g.readStatus.Store(status)
	g.host.statusVersion.Add(1)
	g.host.wakeConfirmers(^uint64(0))
}

// publishApplied follows each change of applied.
func (g *Group) publishApplied() {
	g.appliedIndex.Store(g.applied.index)
	if g.waitingConfirmers.Load() != 0 {
		g.host.wakeConfirmers(g.waitingConfirmers.Swap(0))
	}
}

// watchAppliedIndex reports whether index is applied. If not, the next applied entry wakes the Confirmer
// with confirmerBit. It is safe for concurrent use.
func (p *applyProgress) watchAppliedIndex(index, confirmerBit uint64) bool {
	if index <= p.appliedIndex.Load() {
		return true
	}
	if p.waitingConfirmers.Load()&confirmerBit == 0 {
		p.waitingConfirmers.Or(confirmerBit)
	}
	// The loop may have applied the entry, and found no bit, between the two steps above.
	return index <= p.appliedIndex.Load()
}

// wakeConfirmers runs the confirmers that have a bit in mask. It is safe for concurrent use.
func (h *Host) wakeConfirmers(mask uint64) {
	for _, confirmer := range h.confirmers {
		if mask&confirmer.bit != 0 {
			confirmer.wakeSignal.Raise()
		}
	}
}
