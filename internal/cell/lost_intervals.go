package cell

import (
	"fmt"
	"slices"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/platform/codec"
)

// A loss entry is lossEntryType and the end of a lost interval. It starts the log of an epoch.
const lossEntryType = 0x83

// lostIntervalsMarker is not a format version of a State.
const lostIntervalsMarker = 0x80

// EncodeLossEntry returns an entry that marks the revisions from the resolved one through lostThrough as lost.
func EncodeLossEntry(lostThrough int64) []byte {
	return codec.AppendInt([]byte{lossEntryType}, lostThrough)
}

// IsLossEntry reports whether data is a result of EncodeLossEntry. Such an entry takes no revision.
func IsLossEntry(data []byte) bool { return len(data) > 0 && data[0] == lossEntryType }

func (c *Cell) applyLossEntry(data []byte) error {
	reader := codec.NewReader(data[1:])
	// The lost entries may have resolved an intent, at any revision above that of its Prepare.
	lost := directory.LostInterval{After: c.GetResolvedRevision(c.keys), Through: reader.ReadInt()}
	if err := reader.Finish(); err != nil {
		return fmt.Errorf("loss entry of %d bytes: %w", len(data), err)
	}
	c.addLostInterval(lost)
	return nil
}

// addLostInterval ignores an empty interval. Only a cell from DeriveState is still inside its last interval, which
// lost then extends.
func (c *Cell) addLostInterval(lost directory.LostInterval) {
	if lost.Through <= lost.After {
		return
	}
	earlier := c.lostIntervals
	if last := len(earlier) - 1; last >= 0 && earlier[last].Through >= lost.After {
		lost = directory.LostInterval{After: earlier[last].After, Through: max(lost.Through, earlier[last].Through)}
		earlier = earlier[:last]
	}
	c.lostIntervals = append(slices.Clip(earlier), lost)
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
	for _, lost := range intervals {
		buffer = codec.AppendInt(codec.AppendInt(buffer, lost.After), lost.Through)
	}
	return append(buffer, state...)
}

// cutLostIntervals is the inverse of prependLostIntervals. state is empty if the intervals are malformed.
func cutLostIntervals(encoded []byte) (intervals []directory.LostInterval, state []byte) {
	if len(encoded) == 0 || encoded[0] != lostIntervalsMarker {
		return nil, encoded
	}
	reader := codec.NewReader(encoded[1:])
	for range reader.ReadCount() {
		intervals = append(intervals, directory.LostInterval{After: reader.ReadInt(), Through: reader.ReadInt()})
	}
	if reader.Err() != nil {
		return nil, nil
	}
	return intervals, reader.ReadRest()
}
