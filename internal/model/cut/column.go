package cut

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/muralto/cutline/internal/platform/codec"
)

// A column is a sequence of absolute positions, in which 0 means "no position". It is
// encoded as runs of equal values, in a bit string. A run names its value by an index in
// the list of recent values, or as a literal, which is the difference from the previous
// literal. Rounded positions repeat, and take under 2 bits each; exact ones take 2 bytes.

const (
	recentValueCount = 7
	// literalLowBitCount bits of a literal are stored as they are. They cover the usual
	// difference between exact positions, of 2 ms in either direction.
	literalLowBitCount = 12
	// maxGammaZeroCount is that of the high part of a 64-bit literal.
	maxGammaZeroCount = 64 - literalLowBitCount
)

// columnModel is the state that the encoder and the decoder share.
type columnModel struct {
	// recent holds the value of the previous run first. It always contains 0.
	recent       [recentValueCount]int64
	lastLiteral  int64
	afterLiteral bool
}

// getLiteralCode returns the code of a literal. It is the shortest after a literal.
// The other codes, from 1 to recentValueCount, name recent[1:] in order.
func (m *columnModel) getLiteralCode() uint64 {
	if m.afterLiteral {
		return 1
	}
	return 2
}

// moveToFront stores value in recent[0], and removes the element at index.
func (m *columnModel) moveToFront(value int64, index int) {
	for ; index > 0; index-- {
		m.recent[index] = m.recent[index-1]
	}
	m.recent[0], m.afterLiteral = value, false
}

func (m *columnModel) addLiteral(value int64) {
	evicted := recentValueCount - 1
	if m.recent[evicted] == 0 && !slices.Contains(m.recent[:evicted], 0) {
		evicted--
	}
	m.moveToFront(value, evicted)
	m.lastLiteral, m.afterLiteral = value, true
}

// AppendColumn appends the encoding of values, without their count. It is shortest if
// base is near the values.
func AppendColumn(buffer []byte, values []int64, base int64) []byte {
	writer, model := bitWriter{buffer: buffer}, columnModel{lastLiteral: base}
	for len(values) > 0 {
		if values[0] != 0 && (values[0] == model.recent[1] || values[0] == model.recent[2]) {
			values = model.appendShortRuns(&writer, values)
		}
		value, end := values[0], 1
		for end < len(values) && values[end] == value {
			end++
		}
		if index := 1 + slices.Index(model.recent[1:], value); index > 0 {
			code := uint64(index)
			if code >= model.getLiteralCode() {
				code++
			}
			writer.writeGamma(code)
			model.moveToFront(value, index)
		} else {
			difference := value - model.lastLiteral
			zigzag := uint64(difference<<1) ^ uint64(difference>>63)
			writer.writeGamma(model.getLiteralCode())
			writer.writeGamma(zigzag>>literalLowBitCount + 1)
			writer.writeBits(zigzag, literalLowBitCount)
			model.addLiteral(value)
		}
		writer.writeGamma(uint64(end))
		values = values[end:]
	}
	writer.writeBits(0, 7)
	writer.flushBytes()
	return writer.buffer
}

// ReadColumn fills values with what AppendColumn wrote for the same count and base.
func ReadColumn(reader *codec.Reader, values []int64, base int64) {
	lookahead := *reader
	source, model := bitReader{data: lookahead.ReadRest()}, columnModel{lastLiteral: base}
	for len(values) > 0 {
		if values = model.readShortRuns(&source, values); len(values) == 0 {
			break
		}
		switch code := source.readGamma(); {
		case code == 0 || code > recentValueCount:
			reader.Fail()
			return
		case code == model.getLiteralCode():
			zigzag := (source.readGamma() - 1) << literalLowBitCount
			zigzag |= source.readBits(literalLowBitCount)
			model.addLiteral(model.lastLiteral + (int64(zigzag>>1) ^ -int64(zigzag&1)))
		case code > model.getLiteralCode():
			model.moveToFront(model.recent[code-1], int(code-1))
		default:
			model.moveToFront(model.recent[code], int(code))
		}
		runLength := source.readGamma()
		if runLength == 0 || runLength > uint64(len(values)) {
			reader.Fail()
			return
		}
		for index := range values[:runLength] {
			values[index] = model.recent[0]
		}
		values = values[runLength:]
	}
	reader.ReadFixed((source.bitOffset + 7) / 8)
}

// bitWriter appends complete bytes to buffer, least significant bit first.
type bitWriter struct {
	buffer       []byte
	pending      uint64
	pendingCount int
}

// writeBits writes the low bitCount bits of value. bitCount is at most 56.
func (w *bitWriter) writeBits(value uint64, bitCount int) {
	if w.pendingCount+bitCount >= 64 {
		w.flushBytes()
	}
	w.pending |= (value & (1<<bitCount - 1)) << w.pendingCount
	w.pendingCount += bitCount
}

// flushBytes leaves at most 7 bits pending.
func (w *bitWriter) flushBytes() {
	for ; w.pendingCount >= 8; w.pendingCount -= 8 {
		w.buffer, w.pending = append(w.buffer, byte(w.pending)), w.pending>>8
	}
}

// writeGamma writes the Elias gamma code of value, which is from 1 to 2^maxGammaZeroCount.
func (w *bitWriter) writeGamma(value uint64) {
	zeroCount := bits.Len64(value) - 1
	w.writeBits(1<<zeroCount, zeroCount+1)
	w.writeBits(value, zeroCount)
}

// bitReader reads zeros after the end of data.
type bitReader struct {
	data      []byte
	bitOffset int
}

// peekBits returns at least 57 bits.
func (r *bitReader) peekBits() uint64 {
	rest := r.data[min(r.bitOffset/8, len(r.data)):]
	if len(rest) >= 8 {
		return binary.LittleEndian.Uint64(rest) >> (r.bitOffset & 7)
	}
	var padded [8]byte
	copy(padded[:], rest)
	return binary.LittleEndian.Uint64(padded[:]) >> (r.bitOffset & 7)
}

func (r *bitReader) readBits(bitCount int) uint64 {
	value := r.peekBits() & (1<<bitCount - 1)
	r.bitOffset += bitCount
	return value
}

// readGamma returns 0 if the input is malformed, and so does every later call.
func (r *bitReader) readGamma() uint64 {
	zeroCount := bits.TrailingZeros64(r.peekBits())
	if zeroCount > maxGammaZeroCount {
		r.data = nil
		return 0
	}
	r.bitOffset += zeroCount + 1
	return 1<<zeroCount | r.readBits(zeroCount)
}
