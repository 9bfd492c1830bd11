package replica

import (
	"slices"

	"github.com/muralto/cutline/internal/cell"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/storage/arena"
	"github.com/muralto/cutline/internal/storage/checkpoint"
	"github.com/muralto/cutline/internal/storage/history"
	"github.com/muralto/cutline/internal/twophase"
)

// Outline describes a replica of a cell without its records.
type Outline struct {
	Keys   keyspace.Range
	Splits []directory.Split
	// Position is at most the last committed revision.
	Position      int64
	LostIntervals []directory.LostInterval
	Lineage       directory.Lineage
	// LogTime is the revision that the log would have reached by now if the cell had kept running, or 0 if the replica
	// has applied no entry since it was loaded.
	LogTime int64
	// ResolvedRevision is the revision above which a recovery from this replica may lose writes.
	ResolvedRevision int64
	Intents          []*twophase.Intent
	// LacksHistory is set only by ReadOutline, for a checkpoint with a gap in its older history.
	LacksHistory bool
	// OpenMerge is cell.MergeState.Open.
	OpenMerge *directory.Merge
}

// GetOutline returns that of the local replica of a cell, or the zero Outline if none is loaded. On a restored disk,
// that includes a child which waits for its voters before it starts.
func (m *Manager) GetOutline(id directory.GroupID) Outline {
	child, isUnstarted := m.unstartedChildren.Load(id)
	hosted := m.registry.Load().byID[id]
	if hosted == nil && isUnstarted {
		hosted = child.(*replica)
	}
	if hosted == nil {
		return Outline{}
	}
	// The position is read first, so the other fields are at least as recent.
	position := hosted.position.Load()
	descriptor := hosted.descriptor.Load()
	hosted.cellMutex.RLock()
	defer hosted.cellMutex.RUnlock()
	return Outline{
		Keys: descriptor.keys, Splits: descriptor.splits, Position: position, LostIntervals: descriptor.lostIntervals,
		LogTime:          hosted.logClock.getTime(m.config.Clock.GetElapsed()),
		ResolvedRevision: min(position, hosted.cell.GetResolvedRevision(descriptor.keys)),
		Intents:          hosted.cell.GetCommitState().ListTxnIntents(),
		Lineage:          hosted.cell.GetLineage(),
		OpenMerge:        descriptor.merge.Open,
	}
}

// ReadOutline returns the Outline of the checkpoint in store.
func ReadOutline(store *checkpoint.Store) (Outline, error) {
	versions, restored, err := openHistory(history.Config{Store: store, Memory: new(arena.Arena)}, 0)
	if err != nil {
		return Outline{}, err
	}
	defer versions.Close()
	defer restored.Release()
	return Outline{
		Keys: restored.GetRange(), Splits: restored.ListSplits(), Position: restored.GetRevision(),
		LostIntervals:    restored.ListLostIntervals(),
		ResolvedRevision: restored.GetResolvedRevision(restored.GetRange()),
		Intents:          restored.GetCommitState().ListTxnIntents(),
		Lineage:          restored.GetLineage(),
		LacksHistory:     versions.GetGap().IsOpen(),
		OpenMerge:        restored.GetMergeState().Open,
	}, nil
}

// ReadSplits returns the splits of the checkpoint in store.
func ReadSplits(store *checkpoint.Store) ([]directory.Split, error) {
	outline, err := ReadOutline(store)
	return outline.Splits, err
}

// ApplyFork follows a committed fork entry, and ignores any other entry.
func (o *Outline) ApplyFork(data []byte) {
	if !cell.IsForkEntry(data) {
		return
	}
	if entry, err := cell.DecodeForkEntry(data); err == nil {
		o.Lineage = entry.Lineage
	}
}

// ApplyMerge follows a committed merge entry. It ignores the steps that open a merge, which commits only after each
// replica has a checkpoint with them.
func (o *Outline) ApplyMerge(data []byte) {
	entry, err := cell.DecodeMergeEntry(data)
	open := o.OpenMerge
	if err != nil || open == nil || entry.Merge.ID != open.ID && entry.Step != cell.ResetStep {
		return
	}
	isLeft := !o.Keys.Equal(open.Keys)
	switch step := entry.Step; {
	case step == cell.CommitStep && isLeft:
		o.Keys.End = open.Keys.End
		o.Splits = append(slices.Clip(o.Splits), open.NewSplit(o.Position))
		o.OpenMerge = nil
	case step == cell.AbortStep && isLeft || step == cell.ResumeStep || step == cell.ResetStep:
		o.OpenMerge = nil
	}
}

// ApplySplit narrows o by a committed split entry, and returns the child. children is the result of ReplaySplits for
// the log of entry. childID is 0 if the entry has no effect.
func (o *Outline) ApplySplit(entry []byte, children Children) (childID directory.GroupID, child Outline) {
	entryTime, split, err := cell.DecodeSplitEntry(entry)
	if err != nil || children[split.Child] == nil {
		return 0, Outline{}
	}
	child = *o
	child.Position = max(o.Position+1, entryTime)
	child.Keys.Start, child.Splits = split.Key, nil
	child.OpenMerge = nil
	split.Generation, split.Revision = uint32(len(o.Splits)+1), o.Position
	o.Keys.End, o.Splits = split.Key, append(slices.Clip(o.Splits), split)
	return split.Child, child
}
