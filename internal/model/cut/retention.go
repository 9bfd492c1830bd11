package cut

import (
	"bytes"
	"slices"
	"time"

	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/platform/codec"
)

// Retention states which history must stay readable, as of one root state. Its
// zero value retains everything.
type Retention struct {
	// RootIndex orders the states of the root. It is the same on every replica.
	RootIndex uint64
	// Floor holds the position of each key in the oldest cut that is retained for it.
	Floor Positions
	Pins  []Pin
	// Summary is for display only.
	Summary RetentionSummary
}

// Pin is a pinned snapshot. Its position is 0 for the keys that it does not keep.
type Pin struct {
	Name      string
	Positions Positions
}

// RetentionSummary describes the retention of the whole cluster.
type RetentionSummary struct {
	// DefaultWindow is the current window of the keys whose rules set no retention.
	DefaultWindow time.Duration
	// ShrunkBy names the node whose disk has shortened DefaultWindow, if any.
	ShrunkBy string
	// OldestCut is the oldest cut that is retained for any key.
	OldestCut Header
}

// Span is a range whose keys have the same floor and pins.
type Span struct {
	Keys  keyspace.Range
	Floor int64
	// Pinned holds the sorted distinct pinned positions below Floor.
	Pinned []int64
}

// AppendTo appends the binary encoding of s to buffer.
func (s Span) AppendTo(buffer []byte) []byte {
	buffer = codec.AppendBytes(codec.AppendBytes(buffer, s.Keys.Start), s.Keys.End)
	buffer = codec.AppendUint(codec.AppendInt(buffer, s.Floor), uint64(len(s.Pinned)))
	for _, position := range s.Pinned {
		buffer = codec.AppendInt(buffer, position)
	}
	return buffer
}

// ReadSpan decodes what Span.AppendTo wrote. The result does not alias the input.
func ReadSpan(reader *codec.Reader) Span {
	keys := keyspace.Range{Start: bytes.Clone(reader.ReadBytes()), End: bytes.Clone(reader.ReadBytes())}
	span := Span{Keys: keys, Floor: reader.ReadInt()}
	for range reader.ReadCount() {
		span.Pinned = append(span.Pinned, reader.ReadInt())
	}
	return span
}

// GetFloor returns the lowest position from which the history of all of keys is retained.
func (r *Retention) GetFloor(keys keyspace.Range) int64 {
	if values := r.Floor.listValues(keys); len(values) > 0 {
		return slices.Max(values)
	}
	return 0
}

// IsRetained reports whether a window or a pin keeps each of keys readable at position.
// The empty state at position 0 needs neither.
func (r *Retention) IsRetained(keys keyspace.Range, position int64) bool {
	return position == 0 || position >= r.GetFloor(keys) || !slices.ContainsFunc(r.ListSpans(keys), func(span Span) bool {
		return position < span.Floor && !slices.Contains(span.Pinned, position)
	})
}

// ListSpans divides keys into spans, in key order.
func (r *Retention) ListSpans(keys keyspace.Range) []Span {
	if len(r.Floor.Starts) == 0 {
		return []Span{{Keys: keys}}
	}
	highestFloor, boundaries := r.GetFloor(keys), r.Floor.appendStarts(nil, keys)
	var pins []Positions
	for _, pin := range r.Pins {
		if slices.ContainsFunc(pin.Positions.listValues(keys), func(position int64) bool { return 0 < position && position < highestFloor }) {
			pins, boundaries = append(pins, pin.Positions), pin.Positions.appendStarts(boundaries, keys)
		}
	}
	var spans []Span
	for _, part := range keys.Divide(boundaries) {
		span := Span{Keys: part, Floor: r.Floor.GetPosition(part.Start)}
		for _, positions := range pins {
			if position := positions.GetPosition(part.Start); 0 < position && position < span.Floor {
				span.Pinned = append(span.Pinned, position)
			}
		}
		slices.Sort(span.Pinned)
		span.Pinned = slices.Compact(span.Pinned)
		if last := len(spans) - 1; last >= 0 && spans[last].Floor == span.Floor && slices.Equal(spans[last].Pinned, span.Pinned) {
			spans[last].Keys.End = part.End
		} else {
			spans = append(spans, span)
		}
	}
	return spans
}

// FollowsRootRecovery reports whether r is from a recovered root. Cells may have collected history above its floors.
func (r *Retention) FollowsRootRecovery() bool { return SpansRecovery(0, r.RootIndex) }

// Restrict returns a smaller Retention that retains the same as r on kept. Elsewhere its
// floor either equals that of r or is 0, so it never permits more collection than r.
// It omits the pins that the windows still cover. After a root recovery it omits nothing, because
// a replica can then no longer tell from its floor that pins are missing.
func (r *Retention) Restrict(kept []keyspace.Range) *Retention {
	if r.FollowsRootRecovery() {
		return r
	}
	restricted := &Retention{RootIndex: r.RootIndex, Floor: r.Floor.restrictRanges(kept), Summary: r.Summary}
	highestFloor := slices.Max(restricted.Floor.Values)
	for _, pin := range r.Pins {
		if !slices.ContainsFunc(pin.Positions.Values, func(position int64) bool { return 0 < position && position < highestFloor }) {
			continue
		}
		var needed Positions
		for index, position := range pin.Positions.Values {
			if position >= restricted.GetFloor(pin.Positions.GetRange(index)) {
				position = 0
			}
			needed.appendRange(pin.Positions.Starts[index], position)
		}
		if slices.Max(needed.Values) > 0 {
			restricted.Pins = append(restricted.Pins, Pin{Name: pin.Name, Positions: needed})
		}
	}
	return restricted
}

// AppendTo appends the binary encoding of r to buffer. Floor must not be zero.
func (r *Retention) AppendTo(buffer []byte) []byte {
	buffer = r.Floor.appendTo(codec.AppendUint(buffer, r.RootIndex), Positions{})
	buffer = codec.AppendUint(buffer, uint64(len(r.Pins)))
	for _, pin := range r.Pins {
		buffer = pin.Positions.appendTo(codec.AppendBytes(buffer, []byte(pin.Name)), r.Floor)
	}
	buffer = codec.AppendBytes(codec.AppendInt(buffer, int64(r.Summary.DefaultWindow)), []byte(r.Summary.ShrunkBy))
	return r.Summary.OldestCut.AppendTo(buffer)
}

// ReadRetention decodes what Retention.AppendTo wrote.
func ReadRetention(reader *codec.Reader) *Retention {
	retention := &Retention{RootIndex: reader.ReadUint(), Floor: readPositions(reader, Positions{})}
	for range reader.ReadCount() {
		retention.Pins = append(retention.Pins, Pin{Name: string(reader.ReadBytes()), Positions: readPositions(reader, retention.Floor)})
	}
	retention.Summary = RetentionSummary{
		DefaultWindow: time.Duration(reader.ReadInt()), ShrunkBy: string(reader.ReadBytes()), OldestCut: ReadHeader(reader),
	}
	return retention
}
