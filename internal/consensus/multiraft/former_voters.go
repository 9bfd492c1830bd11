package multiraft

import (
	"sync/atomic"

	"github.com/muralto/cutline/internal/model/directory"
)

// formerVoters holds the outgoing voters of a joint consensus that has ended, for as long as an election may need them.
//
// A voter of a release without jointExit that has the entry which ends joint consensus, but does not know that it is
// committed, still needs a majority of the outgoing voters to lead. So does the admission of a copied
// disk. Each later entry carries that commit index, and is synced with it. So once such
// an entry is committed, every voter that can win an election knows, also after a restart.
type formerVoters struct {
	// voters is nil once the log is applied beyond lastIndex. It is written on the loop, and read anywhere.
	voters    atomic.Pointer[[]directory.ReplicaID]
	lastIndex uint64
}

// GetFormerVoters returns the outgoing voters of a joint consensus that has ended on this
// replica, while other voters may not know that. It is safe for concurrent use.
func (g *Group) GetFormerVoters() []directory.ReplicaID {
	if voters := g.formerVoters.voters.Load(); voters != nil {
		return *voters
	}
	return nil
}

// retainVoters keeps outgoing until an entry after lastIndex is applied.
func (f *formerVoters) retainVoters(outgoing []directory.ReplicaID, lastIndex uint64) {
	f.lastIndex = lastIndex
	f.voters.Store(&outgoing)
}

// releaseVoters follows each rise of appliedIndex.
func (f *formerVoters) releaseVoters(appliedIndex uint64) {
	if f.lastIndex != 0 && appliedIndex > f.lastIndex {
		f.lastIndex = 0
		f.voters.Store(nil)
	}
}
