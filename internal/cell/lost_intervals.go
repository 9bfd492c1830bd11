package cell

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/platform/codec"
	"github.com/muralto/cutline/internal/twophase"
)

// A loss entry is lossEntryType and the end of a lost interval. It starts the log of an epoch. From
// directory.FeatureLevelCorrectedApply, directory.LostInterval.IsDeferred follows.
const lossEntryType = 0x83

// These markers are no format versions of a State. The second one adds the fields of
// directory.FeatureLevelCorrectedApply to each interval.
const (
	lostIntervalsMarker      = 0x80
	exactLostIntervalsMarker = 0x8f
)

// maxInDoubtRangeCount bounds directory.LostInterval.InDoubt, which the directory holds too.
const maxInDoubtRangeCount = 32

// EncodeLossEntry returns an entry that marks the revisions from the resolved one through lostThrough as lost.
func EncodeLossEntry(lostThrough int64) []byte {
	return codec.AppendInt([]byte{lossEntryType}, lostThrough)
}

// EncodeExactLossEntry is EncodeLossEntry for an interval that starts at the revision of the cell, except for the keys
// in doubt. It needs directory.FeatureLevelCorrectedApply.
func EncodeExactLossEntry(lostThrough int64, isDeferred bool) []byte {
	return codec.AppendBool(EncodeLossEntry(lostThrough), isDeferred)
}

// IsLossEntry reports whether data is a result of EncodeLossEntry, EncodeExactLossEntry or ForkEntry.Encode. Such an entry
// changes the lost intervals, and takes no revision.
func IsLossEntry(data []byte) bool {
	return len(data) > 0 && data[0] == lossEntryType || IsForkEntry(data)
}

func (c *Cell) applyLossEntry(data []byte) error {
	reader := codec.NewReader(data[1:])
	lostThrough := reader.ReadInt()
	lost := c.startLostInterval(c.keys, reader.HasMore())
	lost.Through = lostThrough
	lost.IsDeferred = reader.HasMore() && reader.ReadBool()
	if err := reader.Finish(); err != nil {
		return fmt.Errorf("loss entry of %d bytes: %w", len(data), err)
	}
	c.addLostInterval(lost)
	return nil
}

// startLostInterval returns the interval of keys that starts at the current state, without its end. The lost entries
// may have resolved an intent, at any revision above that of its Prepare. With isExact, that affects only its keys.
func (c *Cell) startLostInterval(keys keyspace.Range, isExact bool) directory.LostInterval {
	lost := directory.LostInterval{After: c.GetResolvedRevision(keys)}
	if isExact {
		lost.SourceRevision = c.revision
		lost.InDoubt = c.listKeysInDoubt(keys)
	}
	return lost
}

// listKeysInDoubt returns at most maxInDoubtRangeCount ranges that cover the exclusive locks in keys.
func (c *Cell) listKeysInDoubt(keys keyspace.Range) (covering []keyspace.Range) {
	var locked []keyspace.Range
	for _, intent := range c.commits.ListIntents() {
		for _, access := range intent.Locks {
			if accessed := twophase.GetAccessedKeys(access); access.IsWrite && accessed.Overlaps(keys) {
				locked = append(locked, accessed)
			}
		}
	}
	slices.SortStableFunc(locked, func(left, right keyspace.Range) int { return bytes.Compare(left.Start, right.Start) })
	for neighbours := range slices.Chunk(locked, len(locked)/maxInDoubtRangeCount+1) {
		hull := neighbours[0]
		for _, next := range neighbours[1:] {
			hull = hull.Extend(next)
		}
		covering = append(covering, keyspace.Range{Start: bytes.Clone(hull.Start), End: bytes.Clone(hull.End)})
	}
	return covering
}

// addLostInterval ignores an empty interval. Only a cell from DeriveState is still inside its last interval, which
// lost then extends.
func (c *Cell) addLostInterval(lost directory.LostInterval) {
	if lost.Through <= lost.After {
		return
	}
	earlier := c.lostIntervals
	if last := len(earlier) - 1; last >= 0 && earlier[last].Through >= lost.After {
		if earlier[last].Through < lost.SourceRevision {
			// An intent has outlasted the last interval, which already has the earlier revisions of its keys.
			lost.After = earlier[last].Through
		} else {
			lostThrough := max(lost.Through, earlier[last].Through)
			lost, earlier = earlier[last], earlier[:last]
			lost.Through = lostThrough
		}
	}
	c.lostIntervals = append(slices.Clip(earlier), lost)
}

// listPastLostIntervals returns the lost intervals that affect the results of commands. A command that a recovery
// repeats does not see the interval of that recovery, so it gets the result that it had in its own epoch.
func (c *Cell) listPastLostIntervals() []directory.LostInterval {
	if last := len(c.lostIntervals) - 1; last >= 0 && c.lostIntervals[last].IsDeferred &&
		c.revision <= c.lostIntervals[last].Through {
		return c.lostIntervals[:last]
	}
	return c.lostIntervals
}

// precedesLoss reports whether revision is before the end of one of listPastLostIntervals.
func (c *Cell) precedesLoss(revision int64) bool {
	_, isFound := directory.FindNextLostInterval(c.listPastLostIntervals(), revision)
	return isFound
}

// isFirstTimeOfEpoch reports whether entryTime is that of the entries with which the last recovery starts its epoch.
func (c *Cell) isFirstTimeOfEpoch(entryTime int64) bool {
	count := len(c.lostIntervals)
	return count > 0 && entryTime == c.lostIntervals[count-1].Through+1
}

// ListLostIntervals returns the revisions at which the history of the cell may differ from what an earlier
// epoch has shown to clients, in order. The result is immutable.
func (c *Cell) ListLostIntervals() []directory.LostInterval { return c.lostIntervals }

// prependLostIntervals puts intervals, if there are any, before the start of an encoded State. A release without
// recoveries takes lostIntervalsMarker for a newer format version.
func prependLostIntervals(state []byte, intervals []directory.LostInterval) []byte {
	if len(intervals) == 0 {
		return state
	}
	buffer := codec.AppendUint([]byte{lostIntervalsMarker}, uint64(len(intervals)))
	isExact := slices.ContainsFunc(intervals, func(lost directory.LostInterval) bool {
		return lost.SourceRevision != 0 || lost.IsDeferred
	})
	if isExact {
		buffer[0] = exactLostIntervalsMarker
	}
	for _, lost := range intervals {
		buffer = codec.AppendInt(codec.AppendInt(buffer, lost.After), lost.Through)
		if isExact {
			buffer = codec.AppendBool(codec.AppendInt(buffer, lost.SourceRevision), lost.IsDeferred)
			buffer = codec.AppendUint(buffer, uint64(len(lost.InDoubt)))
			for _, keys := range lost.InDoubt {
				buffer = codec.AppendBytes(codec.AppendBytes(buffer, keys.Start), keys.End)
			}
		}
	}
	return append(buffer, state...)
}

// cutLostIntervals is the inverse of prependLostIntervals. state is empty if the intervals are malformed.
func cutLostIntervals(encoded []byte) (intervals []directory.LostInterval, state []byte) {
	if len(encoded) == 0 || encoded[0] != lostIntervalsMarker && encoded[0] != exactLostIntervalsMarker {
		return nil, encoded
	}
	reader := codec.NewReader(encoded[1:])
	for range reader.ReadCount() {
		lost := directory.LostInterval{After: reader.ReadInt(), Through: reader.ReadInt()}
		if encoded[0] == exactLostIntervalsMarker {
			lost.SourceRevision = reader.ReadInt()
			lost.IsDeferred = reader.ReadBool()
			for range reader.ReadCount() {
				keys := keyspace.Range{Start: bytes.Clone(reader.ReadBytes()), End: bytes.Clone(reader.ReadBytes())}
				lost.InDoubt = append(lost.InDoubt, keys)
			}
		}
		intervals = append(intervals, lost)
	}
	if reader.Err() != nil {
		return nil, nil
	}
	return intervals, reader.ReadRest()
}
