package replica

import (
	"fmt"
	"slices"

	"github.com/muralto/cutline/internal/cell"
	"github.com/muralto/cutline/internal/consensus/multiraft"
	"github.com/muralto/cutline/internal/storage/checkpoint"
	"github.com/muralto/cutline/internal/storage/history"
)

// KeptReplica is a replica of a cell that no node runs.
type KeptReplica struct {
	Store *checkpoint.Store
	Tail  multiraft.LogTail
	// MayHaveUncommitted is set for a fenced replica. Its checkpoint includes entries that another leader may have
	// replaced, and does not tell the first of them.
	MayHaveUncommitted bool
}

// DeriveFromKeptReplica is multiraft.Donor.DeriveCheckpoint with kept as the donor. It blocks, and does not change kept.
func (m *Manager) DeriveFromKeptReplica(kept KeptReplica, request multiraft.Derivation) error {
	hashSeed := m.newRandom(0).Uint64()
	stored, donor, err := openHistory(history.Config{Store: kept.Store, Memory: m.memory, SkipsCompression: m.config.UsesTLS}, hashSeed)
	if err != nil {
		return err
	}
	defer stored.Close()
	defer donor.Release()
	if !donor.GetRange().Includes(request.Keys) {
		return fmt.Errorf("the kept checkpoint has the keys %v, which do not include %v", donor.GetRange(), request.Keys)
	}
	if kept.MayHaveUncommitted {
		donor.MarkHistoryLost()
	}
	// DeriveState knows how to pass a split or a merge, so the lost interval starts at the first one.
	committed := kept.Tail.Committed
	if index := slices.IndexFunc(committed, cell.IsLayoutEntry); index >= 0 {
		committed = committed[:index]
	}
	request.Uncommitted = slices.Concat(kept.Tail.Committed[len(committed):], kept.Tail.Uncommitted)
	versions, store, err := stored.Branch(donor.GetRange(), request.Path)
	if err != nil {
		return err
	}
	state := donor.CaptureState()
	return m.deriveFromBranch(versions, store, state, committed, hashSeed, request)
}
