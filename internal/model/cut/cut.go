// Package cut defines reports, positions by key range, cuts, the segments of the
// cut log and retention, with their binary encodings. It performs no I/O.
//
// A position P of a key range means that every write to the range with a revision
// of at most P is committed, and that no other ever will be. Positions only rise,
// so reports merge by maximum, and their loss, duplication and reordering are
// harmless.
//
// Positions, Cut and Retention values are immutable once shared. ReportTable and
// SegmentBuilder are not safe for concurrent use.
package cut

import (
	"slices"
	"time"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/platform/codec"
)

// LagThreshold is how far a position may be behind the seal time of its cut before
// the range counts as lagging.
const LagThreshold = 2 * time.Second

// Header holds the fixed-size fields of a cut. None of them decreases from one cut
// to the next.
type Header struct {
	Number   uint64
	SealedAt int64
	// Watermark is the lowest position.
	Watermark       int64
	HighestPosition int64
}

// AppendTo appends the binary encoding of h to buffer.
func (h Header) AppendTo(buffer []byte) []byte {
	buffer = codec.AppendInt(codec.AppendUint(buffer, h.Number), h.SealedAt)
	return codec.AppendInt(codec.AppendInt(buffer, h.Watermark-h.SealedAt), h.HighestPosition-h.SealedAt)
}

// ReadHeader decodes what Header.AppendTo wrote.
func ReadHeader(reader *codec.Reader) Header {
	number, sealedAt := reader.ReadUint(), reader.ReadInt()
	return Header{Number: number, SealedAt: sealedAt, Watermark: sealedAt + reader.ReadInt(), HighestPosition: sealedAt + reader.ReadInt()}
}

// Cut contains a write if and only if the revision of the write is at most the
// snapshot position of its key. Published cuts are numbered from 1.
type Cut struct {
	Header
	// Positions holds what the cells have reported.
	Positions Positions
	CrossCell
}

// New returns the cut with positions, which it retains.
func New(number uint64, sealedAt int64, positions Positions) *Cut {
	return &Cut{Header: newHeader(number, sealedAt, positions.Values), Positions: positions}
}

func newHeader(number uint64, sealedAt int64, values []int64) Header {
	return Header{Number: number, SealedAt: sealedAt, Watermark: slices.Min(values), HighestPosition: slices.Max(values)}
}

// Clone returns a copy of c that has its own position values.
func (c *Cut) Clone() *Cut {
	return &Cut{Header: c.Header, Positions: c.Positions.Clone(), CrossCell: c.CrossCell}
}

// AppendTo appends the binary encoding of c to buffer. It omits the range
// boundaries if they equal those of reference, which may be zero.
func (c *Cut) AppendTo(buffer []byte, reference Positions) []byte {
	return c.Positions.appendTo(c.AppendPreamble(buffer), reference)
}

// AppendPreamble appends all of c but its positions. The complement of the seal time, which is negative, announces
// CrossCell, so a cut without declared keys has the encoding of earlier releases.
func (c *Cut) AppendPreamble(buffer []byte) []byte {
	buffer = codec.AppendUint(buffer, c.Number)
	if len(c.CrossCellKeys) == 0 {
		return codec.AppendInt(buffer, c.SealedAt)
	}
	return c.CrossCell.AppendTo(codec.AppendInt(buffer, ^c.SealedAt))
}

// ReadWithPositions decodes what AppendPreamble wrote, and then the positions through decodePositions.
func ReadWithPositions(reader *codec.Reader, decodePositions func(sealedAt int64) Positions) *Cut {
	number, sealedAt := reader.ReadUint(), reader.ReadInt()
	var crossCell CrossCell
	if sealedAt < 0 {
		sealedAt = ^sealedAt
		crossCell = ReadCrossCell(reader)
	}
	decoded := New(number, sealedAt, decodePositions(sealedAt))
	decoded.CrossCell = crossCell
	return decoded
}

// Read decodes what Cut.AppendTo wrote with the same reference. The result is
// never nil, and does not alias the input.
func Read(reader *codec.Reader, reference Positions) *Cut {
	return ReadWithPositions(reader, func(int64) Positions { return readPositions(reader, reference) })
}

// Query is a set of lower bounds on a cut; a zero field does not restrict it. If a
// cut satisfies a query, so does every later cut.
type Query struct {
	MinNumber    uint64
	MinSealedAt  int64
	MinWatermark int64
	// MinPosition bounds the snapshot position of Key.
	MinPosition int64
	Key         []byte
}

// Evaluate reports what header alone implies about its cut: whether the cut may
// satisfy q, and whether it certainly does.
func (q *Query) Evaluate(header Header) (isPossible, isCertain bool) {
	isPossible = header.Number >= q.MinNumber && header.SealedAt >= q.MinSealedAt &&
		header.Watermark >= q.MinWatermark && header.HighestPosition >= q.MinPosition
	return isPossible, isPossible && header.Watermark >= q.MinPosition
}

// IsSatisfiedBy reports whether candidate meets all bounds of q.
func (q *Query) IsSatisfiedBy(candidate *Cut) bool {
	isPossible, isCertain := q.Evaluate(candidate.Header)
	return isCertain || isPossible && candidate.GetSnapshotPosition(q.Key, false) >= q.MinPosition
}

// NumbersPerEpoch separates the cut numbers of the epochs of the root. An epoch would use them up in 158 years.
const NumbersPerEpoch = directory.NumbersPerEpoch

// CanFollow reports whether the cut with number can be the one after that with previousNumber.
func CanFollow(number, previousNumber uint64) bool {
	return number == previousNumber+1 || SpansRecovery(previousNumber, number)
}

// SpansRecovery reports whether a recovery of the root, or a restore, has skipped numbers that are above after and
// below later. An epoch of a restored cluster does not start at a multiple of NumbersPerEpoch.
func SpansRecovery(after, later uint64) bool {
	return later > after && later-after >= NumbersPerEpoch/2
}
