package replica

import (
	"fmt"
	"slices"

	"github.com/muralto/cutline/internal/cell"
	"github.com/muralto/cutline/internal/consensus/multiraft"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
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
	// IsFenced is set if it has applied such entries itself, so that its last term is not that of a leader.
	IsFenced bool
}

// divideTail returns the committed entries before the first split, and all later ones. Those belong to the lost interval,
// because the writes of the child are in another log.
func (k *KeptReplica) divideTail() (committed, remaining [][]byte) {
	committed = k.Tail.Committed
	if index := slices.IndexFunc(committed, cell.IsSplitEntry); index >= 0 {
		committed = committed[:index]
	}
	return committed, slices.Concat(k.Tail.Committed[len(committed):], k.Tail.Uncommitted)
}

// ReadOutline returns the Outline of the checkpoint, with the keys and the forks that committed entries have added since.
func (k *KeptReplica) ReadOutline() (Outline, error) {
	outline, err := ReadOutline(k.Store)
	committed, _ := k.divideTail()
	for _, entry := range committed {
		if cell.IsMergeEntry(entry) {
			outline.ApplyMerge(entry)
		}
	}
	for _, entry := range k.Tail.Committed {
		outline.ApplyFork(entry)
	}
	return outline, err
}

// replayEntries applies entries, which are committed and have no split, to a private cell. absorb receives each merge.
func replayEntries(target *cell.Cell, entries [][]byte, observer cell.Observer, absorb func(*cell.Export)) error {
	for _, data := range entries {
		if !cell.IsMergeEntry(data) {
			if err := target.Apply(data, observer); err != nil {
				return err
			}
			continue
		}
		entry, err := cell.DecodeMergeEntry(data)
		if err != nil {
			return err
		}
		absorbed, err := target.ApplyMerge(entry)
		if err != nil {
			return err
		}
		if absorbed != nil {
			absorb(absorbed)
		}
	}
	return nil
}

// openKeptDonor is openHistory for kept, which must have keys.
func (m *Manager) openKeptDonor(kept KeptReplica, keys keyspace.Range) (*history.History, *cell.Cell, error) {
	outline, err := kept.ReadOutline()
	if err != nil {
		return nil, nil, err
	}
	if !outline.Keys.Includes(keys) {
		return nil, nil, fmt.Errorf("the kept replica has the keys %v, which do not include %v", outline.Keys, keys)
	}
	config := history.Config{Store: kept.Store, Memory: m.memory, SkipsCompression: m.config.UsesTLS}
	return openHistory(config, m.newRandom(0).Uint64())
}

// completeDerivation adds the log of k to request, and returns the entries that precede request.Uncommitted.
func (k *KeptReplica) completeDerivation(request *multiraft.Derivation) (committed [][]byte) {
	committed, request.Uncommitted = k.divideTail()
	if k.MayHaveUncommitted {
		request.SharedRevision = directory.MinSharedRevision
	}
	return committed
}

// DeriveFromKeptReplica is multiraft.Donor.DeriveCheckpoint with kept as the donor. It blocks, and does not change kept.
func (m *Manager) DeriveFromKeptReplica(kept KeptReplica, request multiraft.Derivation) error {
	stored, donor, err := m.openKeptDonor(kept, request.Keys)
	if err != nil {
		return err
	}
	defer stored.Close()
	defer donor.Release()
	committed := kept.completeDerivation(&request)
	versions, store, err := stored.Branch(donor.GetRange(), request.Path)
	if err != nil {
		return err
	}
	state := donor.CaptureState()
	return m.deriveFromBranch(versions, store, state, committed, m.newRandom(0).Uint64(), request)
}
