package cell

import (
	"fmt"
	"slices"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/platform/codec"
)

const (
	forkEntryType = 0x85
	// lineageMarker is not a format version of a State.
	lineageMarker = 0x8e
)

// ForkEntry follows the loss entry of a recovery and the writes that it repeats. It takes no revision, and needs
// directory.FeatureLevelLineages.
type ForkEntry struct {
	// Lineage replaces that of the cell.
	Lineage directory.Lineage
	// SharedRevision is directory.Recovery.SharedRevision.
	SharedRevision int64
}

// IsForkEntry reports whether data is a result of ForkEntry.Encode.
func IsForkEntry(data []byte) bool { return len(data) > 0 && data[0] == forkEntryType }

// Encode returns the log entry.
func (e ForkEntry) Encode() []byte {
	return e.Lineage.AppendTo(codec.AppendInt([]byte{forkEntryType}, e.SharedRevision))
}

// DecodeForkEntry is the inverse of ForkEntry.Encode. It requires IsForkEntry.
func DecodeForkEntry(data []byte) (ForkEntry, error) {
	reader := codec.NewReader(data[1:])
	entry := ForkEntry{SharedRevision: reader.ReadInt(), Lineage: directory.ReadLineage(reader)}
	if err := reader.Finish(); err != nil {
		return ForkEntry{}, fmt.Errorf("fork entry of %d bytes: %w", len(data), err)
	}
	return entry, nil
}

// GetLineage returns the recoveries that have led to the state of the cell. It may also have some of other keys.
func (c *Cell) GetLineage() directory.Lineage { return c.lineage }

func (c *Cell) applyForkEntry(data []byte) error {
	entry, err := DecodeForkEntry(data)
	if err == nil {
		c.lineage = entry.Lineage
		c.lostIntervals = extendLastInterval(c.lostIntervals, entry.SharedRevision)
	}
	return err
}

// extendLastInterval returns intervals with a last one that has all revisions above sharedRevision, unless that is 0.
// An interval that starts at 0 keeps its end, because that tells when the cell has started again without rows.
func extendLastInterval(intervals []directory.LostInterval, sharedRevision int64) []directory.LostInterval {
	first := slices.IndexFunc(intervals, func(lost directory.LostInterval) bool {
		return lost.After != 0 && lost.Through > sharedRevision
	})
	if sharedRevision == 0 || first < 0 {
		return intervals
	}
	last := intervals[len(intervals)-1]
	if sharedRevision >= max(last.After, last.SourceRevision) {
		return intervals
	}
	extended := directory.LostInterval{After: min(sharedRevision, intervals[first].After), Through: last.Through, IsDeferred: last.IsDeferred}
	if first > 0 {
		extended.After = max(extended.After, intervals[first-1].Through)
	}
	return append(slices.Clip(intervals[:first]), extended)
}

// prependLineage puts lineage, unless it is empty, before the start of an encoded State.
func prependLineage(state []byte, lineage directory.Lineage) []byte {
	if len(lineage) == 0 {
		return state
	}
	return append(lineage.AppendTo([]byte{lineageMarker}), state...)
}

// cutLineage is the inverse of prependLineage. state is empty if lineage is malformed.
func cutLineage(encoded []byte) (lineage directory.Lineage, state []byte) {
	if len(encoded) == 0 || encoded[0] != lineageMarker {
		return nil, encoded
	}
	reader := codec.NewReader(encoded[1:])
	if lineage = directory.ReadLineage(reader); reader.Err() != nil {
		return nil, nil
	}
	return lineage, reader.ReadRest()
}
