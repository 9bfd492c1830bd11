package workload

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"

	"github.com/zeebo/xxh3"
)

// FirstRunWriteID is above the write ID of every initial value.
const FirstRunWriteID = 1 << 62

// AppendInitialValue appends the value that key, which has index in region, is
// loaded with. A counter is a decimal number in ASCII.
func (k *KeySet) AppendInitialValue(buffer, key []byte, region int, index uint64) []byte {
	writeID := k.firstWriteID + uint64(region)*k.LoadedCount + index
	if k.IsCounter() {
		return strconv.AppendUint(buffer, hashInteger(k.valueSeed, writeID)%(uint64(k.CounterLimit)+1), 10)
	}
	return k.AppendValue(buffer, key, writeID)
}

// AppendValue appends the value of the write with writeID to key; writeID
// determines its size. The class must not be a counter class.
func (k *KeySet) AppendValue(buffer, key []byte, writeID uint64) []byte {
	seed := hashInteger(k.valueSeed, writeID)
	size := k.getValueSize(seed)
	buffer = binary.LittleEndian.AppendUint64(slices.Grow(buffer, size), writeID)
	buffer = binary.LittleEndian.AppendUint64(buffer, computeChecksum(key, writeID, size))
	compressibleSize := k.getCompressibleSize(size)
	buffer = append(buffer, k.compressibleBytes[:compressibleSize]...)
	return appendRandomBytes(buffer, seed, size-MinValueBytes-compressibleSize)
}

// VerifyValue returns an error unless some write of the workload stores value in
// key. It checks every byte.
func (k *KeySet) VerifyValue(key, value []byte) error {
	if k.IsCounter() {
		counter, err := strconv.ParseInt(string(value), 10, 64)
		if err != nil {
			return fmt.Errorf("counter %q has value %.32q, which is not a decimal integer", key, value)
		}
		return k.VerifyCounter(key, counter)
	}
	if len(value) < MinValueBytes || len(value) > k.Value.MaxBytes {
		return fmt.Errorf("value of key %q has %d bytes, outside %d..%d", key, len(value), MinValueBytes, k.Value.MaxBytes)
	}
	writeID := binary.LittleEndian.Uint64(value)
	if binary.LittleEndian.Uint64(value[8:]) != computeChecksum(key, writeID, len(value)) {
		return fmt.Errorf("value of key %q (write ID %#x, %d bytes) has a wrong checksum", key, writeID, len(value))
	}
	randomBytes, hasPrefix := bytes.CutPrefix(value[MinValueBytes:], k.compressibleBytes[:k.getCompressibleSize(len(value))])
	if !hasPrefix || !matchRandomBytes(randomBytes, hashInteger(k.valueSeed, writeID)) {
		return fmt.Errorf("value of key %q (write ID %#x, %d bytes) has wrong contents", key, writeID, len(value))
	}
	return nil
}

// VerifyCounter returns an error if counter is outside the bounds of the class.
func (k *KeySet) VerifyCounter(key []byte, counter int64) error {
	if counter < 0 || counter > k.CounterLimit {
		return fmt.Errorf("counter %q is %d, outside 0..%d", key, counter, k.CounterLimit)
	}
	return nil
}

// DrawDelta returns the amount of an increment: +1 or -1.
func DrawDelta(random *rand.Rand) int64 { return 2*random.Int64N(2) - 1 }

func (k *KeySet) getValueSize(seed uint64) int {
	size := k.Value.MedianBytes
	if k.Value.Sigma > 0 {
		normal := math.Sqrt2 * math.Erfinv(2*convertToUnit(seed)-1)
		size *= math.Exp(k.Value.Sigma * normal)
	}
	return int(min(max(math.Round(size), MinValueBytes), float64(k.Value.MaxBytes)))
}

func (k *KeySet) getCompressibleSize(size int) int {
	return int(float64(size-MinValueBytes) * k.Value.CompressibleShare)
}

func computeChecksum(key []byte, writeID uint64, size int) uint64 {
	return hashInteger(xxh3.Hash(key)+uint64(size), writeID)
}

// appendRandomBytes appends size bytes of the SplitMix64 sequence after state.
func appendRandomBytes(buffer []byte, state uint64, size int) []byte {
	for ; size >= 8; size -= 8 {
		state += goldenGamma
		buffer = binary.LittleEndian.AppendUint64(buffer, mixBits(state))
	}
	for word := mixBits(state + goldenGamma); size > 0; size, word = size-1, word>>8 {
		buffer = append(buffer, byte(word))
	}
	return buffer
}

// matchRandomBytes reports whether appendRandomBytes yields data for state.
func matchRandomBytes(data []byte, state uint64) bool {
	for ; len(data) >= 8; data = data[8:] {
		state += goldenGamma
		if binary.LittleEndian.Uint64(data) != mixBits(state) {
			return false
		}
	}
	var tail [8]byte
	return bytes.Equal(data, appendRandomBytes(tail[:0], state, len(data)))
}
