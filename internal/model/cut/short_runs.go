package cut

import (
	"encoding/binary"
	"math/bits"
)

// Rounded positions alternate at random among three values, in short runs. The general code of a
// column mispredicts two branches for each such run. These fast paths have the same encoding.

// appendShortRuns encodes the following runs for as long as they alternate among the three most
// recent values and are short. It returns the rest of values.
func (m *columnModel) appendShortRuns(writer *bitWriter, values []int64) []int64 {
	first, second, third := m.recent[0], m.recent[1], m.recent[2]
	for isShort := !m.afterLiteral; isShort && len(values) > 64; {
		// Bit i of ends is set if a run ends with values[i].
		var ends uint64
		for index := 63; index >= 0; index-- {
			ends = ends<<1 | convertBool(values[index] != values[index+1])
		}
		for isShort = ends != 0; ends != 0; {
			value, length := values[0], uint64(bits.TrailingZeros64(ends)+1)
			isThird := convertBool(value != second)
			if isShort = isThird&convertBool(value != third) == 0 && length <= maxShortRunLength; !isShort {
				break
			}
			// The gamma codes of 1 and 3 are the bits 1 and 110.
			codeBitCount, zeroCount := 1+2*int(isThird), bits.Len64(length)-1
			writer.writeBits((2*length+1)<<(zeroCount+codeBitCount)|(1+5*isThird), codeBitCount+2*zeroCount+1)
			first, second, third = value, first, second^third^value
			values, ends = values[length:], ends>>length
		}
	}
	m.recent[0], m.recent[1], m.recent[2] = first, second, third
	return values
}

// convertBool compiles without a branch.
func convertBool(isSet bool) (bit uint64) {
	if isSet {
		bit = 1
	}
	return bit
}

// readShortRuns decodes the following runs for as long as they alternate among the three most
// recent values and are short. It returns the rest of values.
func (m *columnModel) readShortRuns(source *bitReader, values []int64) []int64 {
	if m.afterLiteral {
		return values
	}
	first, second, third, bitOffset := m.recent[0], m.recent[1], m.recent[2], source.bitOffset
	for len(values) >= maxShortRunLength && bitOffset/8+8 <= len(source.data) {
		run := shortRuns[uint8(binary.LittleEndian.Uint64(source.data[bitOffset/8:])>>(bitOffset&7))]
		if run.bitCount == 0 {
			break
		}
		// thirdMask is all ones if the run names the third value.
		thirdMask := int64(run.thirdMask)
		value := second ^ (second^third)&thirdMask
		first, second, third = value, first, second^third^value
		// The next runs overwrite the excess.
		*(*[maxShortRunLength]int64)(values) = [maxShortRunLength]int64{value, value, value, value, value, value, value}
		values, bitOffset = values[run.length:], bitOffset+int(run.bitCount)
	}
	m.recent[0], m.recent[1], m.recent[2], source.bitOffset = first, second, third, bitOffset
	return values
}

// maxShortRunLength is the longest run that fits in 8 bits with the code of the third value.
const maxShortRunLength = 7

type shortRun struct {
	// bitCount is 0 unless the bits start with a short run.
	bitCount, length uint8
	thirdMask        int8
}

// shortRuns is indexed by the next 8 bits of a column, after a run that was not a literal.
var shortRuns = func() (runs [256]shortRun) {
	for prefix := range runs {
		source := bitReader{data: []byte{byte(prefix)}}
		code, length := source.readGamma(), source.readGamma()
		if (code == 1 || code == 3) && length != 0 && length <= maxShortRunLength && source.bitOffset <= 8 {
			runs[prefix] = shortRun{bitCount: uint8(source.bitOffset), length: uint8(length), thirdMask: -int8(code / 3)}
		}
	}
	return runs
}()
