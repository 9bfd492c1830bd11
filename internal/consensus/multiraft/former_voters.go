package multiraft

import (
	"sync/atomic"

	"github.com/muralto/cutline/internal/model/directory"
)

// The library uses a membership once it is applied. A voter that has the entry which ends joint
// consensus, but does not know that it is committed, still needs a majority of the outgoing
// voters to lead. Each later entry carries that commit index, and is synced with it. So once such
// an entry is committed, every voter that can win an election knows, also after a restart.

type formerVoterState struct {
	// formerVoters is nil once the log is applied beyond formerVotersIndex.
	formerVoters      atomic.Pointer[[]directory.ReplicaID]
	formerVotersIndex uint64
}

// GetFormerVoters returns the outgoing voters of a joint consensus that has ended on this
// replica, while other voters may not know that. It is safe for concurrent use.
func (g *Group) GetFormerVoters() []directory.ReplicaID {
	if voters := g.formerVoters.Load(); voters != nil {
		return *voters
	}
	return nil
}

func (g *Group) retainFormerVoters(outgoing []directory.ReplicaID) {
	g.formerVotersIndex = g.getLastEntry().index
	g.formerVoters.Store(&outgoing)
	// If the library drops this empty entry, the next entry of any leader serves instead.
	if g.IsLeader() && g.node.Propose(nil) == nil {
		g.markDirty()
	}
}

func (g *Group) releaseFormerVoters() {
	if g.formerVotersIndex != 0 && g.applied.index > g.formerVotersIndex {
		g.formerVotersIndex = 0
		g.formerVoters.Store(nil)
	}
}
