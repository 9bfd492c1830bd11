package multiraft

import (
	"sync/atomic"

	"golang.org/x/sys/cpu"
)

// applyProgress is written on the loop, and read by confirmers.
type applyProgress struct {
	_            cpu.CacheLinePad
	appliedIndex atomic.Uint64
	// waitingConfirmers has the bit of each Confirmer to run once appliedIndex rises.
	waitingConfirmers atomic.Uint64
	_                 cpu.CacheLinePad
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
