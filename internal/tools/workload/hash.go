package workload

import "math/bits"

// The constants of SplitMix64, and the inverses of its multipliers modulo 2^64.
const (
	goldenGamma             = 0x9e3779b97f4a7c15
	firstMultiplier         = 0xbf58476d1ce4e5b9
	secondMultiplier        = 0x94d049bb133111eb
	firstMultiplierInverse  = 0x96de1b173f119089
	secondMultiplierInverse = 0x319642b2d24d8ec3
)

// mixBits is the SplitMix64 finalizer, a bijection.
func mixBits(value uint64) uint64 {
	value = (value ^ value>>30) * firstMultiplier
	value = (value ^ value>>27) * secondMultiplier
	return value ^ value>>31
}

// unmixBits inverts mixBits.
func unmixBits(value uint64) uint64 {
	value = (value ^ value>>31 ^ value>>62) * secondMultiplierInverse
	value = (value ^ value>>27 ^ value>>54) * firstMultiplierInverse
	return value ^ value>>30 ^ value>>60
}

// hashInteger returns an independent hash for each pair of seed and value.
func hashInteger(seed, value uint64) uint64 { return mixBits(mixBits(seed) + (value+1)*goldenGamma) }

// convertToUnit maps hash to [0, 1).
func convertToUnit(hash uint64) float64 { return float64(hash>>11) / (1 << 53) }

// permuteIndex is a seeded permutation of 0..size-1. It repeats a bijection on the
// next power of two until the result is in range: under two times on average.
func permuteIndex(seed, index, size uint64) uint64 {
	width := bits.Len64(size - 1)
	mask, shift := uint64(1)<<width-1, width/2+1
	for {
		for round := range 3 {
			index = (index + bits.RotateLeft64(seed, 21*round)) * firstMultiplier & mask
			index ^= index >> shift
		}
		if index < size {
			return index
		}
	}
}
