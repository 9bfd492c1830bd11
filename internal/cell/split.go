package cell

import (
	"bytes"
	"fmt"
	"slices"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/platform/codec"
)

// A split entry is splitEntryType, its time, and a directory.Split whose generation and
// revision are assigned when it is applied. Without a child it only announces a split.
const splitEntryType = 0x80

// purgeBatchSize records are deleted in about 0.1 ms.
const purgeBatchSize = 128

// EncodeSplitEntry returns an entry that performs split, or announces it if split.Child is 0.
func EncodeSplitEntry(entryTime int64, split directory.Split) []byte {
	return split.AppendTo(codec.AppendInt([]byte{splitEntryType}, entryTime))
}

// DecodeSplitEntry is the inverse of EncodeSplitEntry. It requires IsSplitEntry.
func DecodeSplitEntry(data []byte) (entryTime int64, split directory.Split, _ error) {
	reader := codec.NewReader(data[1:])
	entryTime, split = reader.ReadInt(), directory.ReadSplit(reader)
	if entryTime > maxTime || split.Child != 0 && len(split.Membership.Voters) == 0 {
		reader.Fail()
	}
	if err := reader.Finish(); err != nil {
		return 0, directory.Split{}, fmt.Errorf("split entry of %d bytes: %w", len(data), err)
	}
	return entryTime, split, nil
}

// IsSplitEntry reports whether a log entry is for ApplySplit instead of Apply.
func IsSplitEntry(data []byte) bool { return len(data) > 0 && data[0] == splitEntryType }

// CheckSplitKey returns an INVALID error unless the cell can be split at key.
func (c *Cell) CheckSplitKey(key []byte) *cutlinev1.Error {
	switch {
	case !c.keys.Contains(key) || bytes.Equal(key, c.keys.Start):
		return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_INVALID, "split key %q is not inside the range of the cell", key)
	case c.keyGroups.IsInsideGroup(key):
		return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_INVALID, "split key %q is inside the key group %q", key, c.keyGroups.FindGroupPrefix(key))
	}
	return nil
}

// ApplySplit executes a split entry, and returns its split. That is zero if CheckSplitKey
// rejects the key, an intent spans it or a merge is open. The entry then only advances the revision, as an
// announcement does.
// After a split with a child, childState is the first state of that, which the caller must
// release. The records of the child stay in the table, invisibly, until PurgeBatch.
func (c *Cell) ApplySplit(data []byte) (split directory.Split, childState *State, err error) {
	entryTime, split, err := DecodeSplitEntry(data)
	if err != nil || c.isFrozen {
		return directory.Split{}, nil, err
	}
	c.expiry.observeEntryTime(c.revision, entryTime)
	c.revision = max(c.revision+1, entryTime)
	if c.CheckSplitKey(split.Key) != nil || c.merge.Open != nil {
		return directory.Split{}, nil, nil
	}
	// A recovery repeats a split that has happened, so the lost interval holds the Resolve of such an intent.
	if c.findDividedIntent(split.Key) != nil && !c.isFirstTimeOfEpoch(entryTime) {
		return directory.Split{}, nil, nil
	}
	if split.Child == 0 {
		return split, nil, nil
	}
	split.Generation, split.Revision = uint32(len(c.splits)+1), c.revision
	childState = c.captureChildState(keyspace.Range{Start: split.Key, End: c.keys.End})
	childState.merge.IsAutomaticChild = split.IsAutomatic
	c.keys.End, c.splits = split.Key, append(slices.Clip(c.splits), split)
	c.expiry.leases.RetainRange(c.keys)
	c.commits = c.commits.CaptureSnapshot().SelectRange(c.keys).BuildState()
	return split, childState, nil
}

// captureChildState is CaptureState for a new cell that owns only keys.
func (c *Cell) captureChildState(keys keyspace.Range) *State {
	childState := c.CaptureState()
	childState.Range = keys
	childState.Splits = nil
	childState.lineage = c.lineage.SelectRange(keys)
	childState.merge = MergeState{}
	childState.commits = childState.commits.SelectRange(keys)
	childState.expiry.leases.RetainRange(keys)
	return childState
}

// ListSplits returns the splits and merges of the cell, oldest first. The result is immutable.
func (c *Cell) ListSplits() []directory.Split { return c.splits }

// PurgeBatch deletes some records that splits have given away, and reports whether any may
// remain. No Divider may still need them.
func (c *Cell) PurgeBatch() (mayHaveMore bool) {
	if len(c.splits) == 0 || len(c.keys.End) == 0 {
		return false
	}
	maxRowCount := c.purgeIndexes()
	return c.table.DeleteFrom(c.keys.End, maxRowCount)
}

// GetTableBytes returns the size of the records and their indexes.
func (c *Cell) GetTableBytes() int64 { return c.table.GetMemoryBytes() + c.getIndexBytes() }

// FindMiddleKey returns a valid split key that divides the records about evenly, or nil.
func (c *Cell) FindMiddleKey() []byte {
	middle := c.table.FindMiddleKey()
	if middle == nil {
		return nil
	}
	return bytes.Clone(c.keyGroups.AlignSplitKey(middle, c.keys))
}

// FindSequenceSplitKey returns a valid split key at end, which is a key of an ascending sequence that has added at most
// maxNewCount records after it. If many other records follow, the key is among the first of those instead, so that no
// later child of the sequence has them. It returns nil if no such key exists.
func (c *Cell) FindSequenceSplitKey(end []byte, maxNewCount int) []byte {
	const maxTrailingDivisor = 8
	following := keyspace.Range{Start: end, End: c.keys.End}
	if c.table.CountRange(following) > maxNewCount+c.table.CountRange(c.keys)/maxTrailingDivisor {
		skippedCount := 0
		for row := range c.table.Scan(following) {
			if skippedCount++; skippedCount > maxNewCount {
				end = bytes.Clone(row.Key)
				break
			}
		}
	}
	return bytes.Clone(c.keyGroups.AlignSplitKey(end, c.keys))
}
