package replica

import (
	"slices"

	"github.com/muralto/cutline/internal/cell"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/record"
	"github.com/muralto/cutline/internal/storage/arena"
	"github.com/muralto/cutline/internal/storage/checkpoint"
	"github.com/muralto/cutline/internal/storage/history"
)

// Children holds the first states of the cells that the splits of a log create. The owner must release each.
type Children map[directory.GroupID]*cell.Cell

// ReplaySplits returns the children that the committed entries create. The entries follow the checkpoint in store, or
// inherited if store is nil. Key groups and intents can reject a split, and depend on the records, so a log with a split
// is applied to a temporary copy of the whole cell. It must run on a worker.
func ReplaySplits(store *checkpoint.Store, inherited *cell.Cell, entries [][]byte) (Children, error) {
	if !slices.ContainsFunc(entries, cell.IsSplitEntry) {
		return nil, nil
	}
	parent := inherited
	if store != nil {
		versions, restored, err := openHistory(history.Config{Store: store, Memory: new(arena.Arena)}, 0)
		if err != nil {
			return nil, err
		}
		defer versions.Close()
		defer restored.Release()
		if err := versions.LoadLatest(restored.LoadRecord); err != nil {
			return nil, err
		}
		parent = restored
	}
	children := make(Children)
	for _, entry := range entries {
		if err := children.applyEntry(parent, entry); err != nil {
			for _, child := range children {
				child.Release()
			}
			return nil, err
		}
	}
	return children, nil
}

// applyEntry applies data to parent, and adds the child if that creates one.
func (c Children) applyEntry(parent *cell.Cell, data []byte) error {
	switch {
	case cell.IsMergeEntry(data):
		entry, err := cell.DecodeMergeEntry(data)
		if err == nil {
			_, err = parent.ApplyMerge(entry)
		}
		return err
	case cell.IsSplitEntry(data):
		split, childState, err := parent.ApplySplit(data)
		if childState != nil {
			divider := parent.NewDivider(childState.Range, 0)
			divider.SetState(childState)
			for !divider.CopyBatch() {
			}
			c[split.Child] = divider.Finish()
		}
		return err
	default:
		return parent.Apply(data, discardingObserver{})
	}
}

type discardingObserver struct{}

func (discardingObserver) HandleVersion(*record.Record)                 {}
func (discardingObserver) HandleOutcome(*cell.RequestKey, cell.Outcome) {}
