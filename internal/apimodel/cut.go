package apimodel

import (
	"slices"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/cut"
)

// maxUnmergedLaggingCount keeps every answer about a cut small while a region is cut off
// (journal/bugs/lagging-list-overloads-root.md).
const maxUnmergedLaggingCount = 32

// BuildCutMessage returns c in its public form. If ranges is not nil, the message
// lists the ranges that overlap it.
func BuildCutMessage(c *cut.Cut, ranges *cutlinev1.KeyRange) *cutlinev1.Cut {
	message := &cutlinev1.Cut{Number: c.Number, Watermark: c.Watermark, SealedAt: c.SealedAt, Horizon: c.Horizon}
	if c.Watermark < c.SealedAt-cut.LagThreshold.Microseconds() {
		message.Lagging = listLagging(c)
	}
	if ranges == nil {
		return message
	}
	requested := ConvertRange(ranges)
	for index, end := c.Positions.FindOverlap(requested); index < end; index++ {
		message.Ranges = append(message.Ranges, buildRangeMessage(c, index))
	}
	if slices.ContainsFunc(c.CrossCellKeys, requested.Overlaps) {
		for keys, position := range c.IterateSnapshotRanges(requested) {
			part := &cutlinev1.RangePosition{Start: keys.Start, End: keys.End, Position: position}
			message.SnapshotRanges = append(message.SnapshotRanges, part)
		}
	}
	return message
}

// listLagging returns the lagging ranges. If there are more than maxUnmergedLaggingCount,
// adjacent ones become one, with the lowest of their positions.
func listLagging(c *cut.Cut) (lagging []*cutlinev1.RangePosition) {
	threshold, values, laggingCount := c.SealedAt-cut.LagThreshold.Microseconds(), c.Positions.Values, 0
	for _, position := range values {
		if position < threshold {
			laggingCount++
		}
	}
	for index, position := range values {
		switch {
		case position >= threshold:
		case laggingCount > maxUnmergedLaggingCount && index > 0 && values[index-1] < threshold:
			merged := lagging[len(lagging)-1]
			merged.End, merged.Position = c.Positions.GetRange(index).End, min(merged.Position, position)
		default:
			lagging = append(lagging, buildRangeMessage(c, index))
		}
	}
	return lagging
}

func buildRangeMessage(c *cut.Cut, index int) *cutlinev1.RangePosition {
	keys := c.Positions.GetRange(index)
	return &cutlinev1.RangePosition{Start: keys.Start, End: keys.End, Position: c.Positions.Values[index]}
}
