package workload

import (
	"math"
	"math/rand/v2"
	"time"
)

// DrawStableKey draws the stable key of operation for a client in clientRegion, at
// elapsed since the start of warm-up.
func (k *KeySet) DrawStableKey(random *rand.Rand, operation Operation, clientRegion int, elapsed time.Duration) (region int, index uint64) {
	region = clientRegion
	if k.regionCount > 1 && random.Float64() < k.RemoteShare {
		region = (clientRegion + 1 + random.IntN(k.regionCount-1)) % k.regionCount
	}
	if hotSpot := k.HotSpot; hotSpot != nil && random.Float64() < hotSpot.RequestShare {
		size := min(uint64(hotSpot.KeyCount), k.StableCount)
		position := hashInteger(k.hotSpotSeed+uint64(region), uint64(elapsed/hotSpot.Period))
		return region, position%(k.StableCount-size+1) + random.Uint64N(size)
	}
	ranks := &k.readRanks
	if operation.IsWrite() {
		ranks = &k.writeRanks
	}
	return region, permuteIndex(k.rankSeed, ranks.drawRank(random)-1, k.StableCount)
}

// zipf draws rank k of 1..size with probability proportional to 1/k^theta, exactly
// and in constant expected time, for any theta >= 0. It uses the rejection-inversion
// method of Hörmann and Derflinger.
type zipf struct {
	size  uint64
	theta float64
	// The hat function's integral is inverted on (lowIntegral, highIntegral].
	lowIntegral, highIntegral float64
	// A point at most this far below its rank is accepted without the full test.
	acceptanceDistance float64
}

func newZipf(size uint64, theta float64) zipf {
	z := zipf{size: size, theta: theta}
	z.lowIntegral, z.highIntegral = z.integrateDensity(1.5)-1, z.integrateDensity(float64(size)+0.5)
	z.acceptanceDistance = 2 - z.invertIntegral(z.integrateDensity(2.5)-math.Pow(2, -theta))
	return z
}

func (z *zipf) drawRank(random *rand.Rand) uint64 {
	if z.theta == 0 {
		return 1 + random.Uint64N(z.size)
	}
	for {
		integral := z.highIntegral + random.Float64()*(z.lowIntegral-z.highIntegral)
		point := z.invertIntegral(integral)
		rank := min(max(math.Floor(point+0.5), 1), float64(z.size))
		if rank-point <= z.acceptanceDistance || integral >= z.integrateDensity(rank+0.5)-math.Pow(rank, -z.theta) {
			return uint64(rank)
		}
	}
}

// integrateDensity returns the integral of 1/x^theta from 1 to point.
func (z *zipf) integrateDensity(point float64) float64 {
	if z.theta == 1 {
		return math.Log(point)
	}
	return math.Expm1((1-z.theta)*math.Log(point)) / (1 - z.theta)
}

func (z *zipf) invertIntegral(integral float64) float64 {
	if z.theta == 1 {
		return math.Exp(integral)
	}
	return math.Exp(math.Log1p(max(integral*(1-z.theta), -1)) / (1 - z.theta))
}
