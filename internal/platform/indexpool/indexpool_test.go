package indexpool

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestPoolTakesLowestFreeIndex(t *testing.T) {
	const maxUsedCount = 300
	random := rand.New(rand.NewPCG(1, 2))
	var pool Pool
	isUsed := make([]bool, maxUsedCount)
	usedCount := 0
	for step := range 50_000 {
		if index := random.IntN(3 * maxUsedCount / 2); index < maxUsedCount && isUsed[index] {
			pool.ReleaseIndex(uint32(index))
			isUsed[index] = false
			usedCount--
		} else if expected := slices.Index(isUsed, false); expected >= 0 {
			if actual := pool.TakeIndex(); int(actual) != expected {
				t.Fatalf("step %d takes index %d, expected %d", step, actual, expected)
			}
			isUsed[expected] = true
			usedCount++
		}
		if pool.GetUsedCount() != usedCount {
			t.Fatalf("%d indexes are in use after step %d, expected %d", pool.GetUsedCount(), step, usedCount)
		}
	}
}

func TestPeekIndexPredictsTakeIndex(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	for range 200 {
		var pool Pool
		usedCount := random.IntN(300)
		for range usedCount {
			pool.TakeIndex()
		}
		for _, index := range random.Perm(usedCount)[:random.IntN(usedCount/8+1)] {
			pool.ReleaseIndex(uint32(index))
		}
		skippedCount := random.IntN(80)
		peeked := pool.PeekIndex(skippedCount)
		for range skippedCount {
			pool.TakeIndex()
		}
		if taken := pool.TakeIndex(); taken != peeked {
			t.Fatalf("PeekIndex(%d) is %d, expected %d", skippedCount, peeked, taken)
		}
	}
}
