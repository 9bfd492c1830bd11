package workload

import (
	"bytes"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

func newDataset(t testing.TB, w *Workload) *Dataset {
	t.Helper()
	dataset, err := NewDataset(w)
	if err != nil {
		t.Fatal(err)
	}
	return dataset
}

func newControlPlane(t testing.TB, keyCount int64) *Dataset {
	t.Helper()
	loaded := loadWorkload(t, "control-plane")
	loaded.KeyCount = keyCount
	return newDataset(t, loaded)
}

func TestKeysMatchTheirRanges(t *testing.T) {
	for _, keyCount := range []int64{1, 50, 100_000} {
		for _, keys := range newControlPlane(t, keyCount).KeySets {
			stableCounts := map[string]uint64{}
			for index := range keys.LoadedCount {
				key := keys.AppendKey(nil, 3, index)
				if parsed, isValid := keys.ParseKey(key, 3); !isValid || parsed != index {
					t.Fatalf("key %q parses as index %d, %v; expected %d", key, parsed, isValid, index)
				}
				if _, isValid := keys.ParseKey(key, 4); isValid {
					t.Fatalf("key %q parses in region 4", key)
				}
				if index < keys.StableCount {
					stableCounts[string(key[:len(key)-idBytes])]++
				}
			}
			for index := range keys.StableCount {
				tenant := keys.GetListRange(keys.AppendKey(nil, 3, index), 3, index)
				if tenant.StableCount != stableCounts[string(tenant.Prefix)] || index-tenant.FirstStableIndex >= tenant.StableCount {
					t.Fatalf("index %d has range %+v; expected %d stable keys", index, tenant, stableCounts[string(tenant.Prefix)])
				}
			}
		}
	}
}

func TestTenantSkewMatchesTheFormat(t *testing.T) {
	keys := newControlPlane(t, 900_000_000).KeySets[0]
	if share := float64(keys.findFirstIndex(keys.tenantCount/100)) / float64(keys.StableCount); math.Abs(share-0.22) > 0.01 {
		t.Fatalf("the largest 1%% of tenants own %v of the keys; expected 0.22", share)
	}
}

func TestDrawScanCoversThePrefix(t *testing.T) {
	dataset, random := newControlPlane(t, 50_000), rand.New(rand.NewPCG(1, 2))
	for prefix, expectedCount := range map[string]int{"": 24, "p": 6, "policy/": 6, "vm/{region}": 1, "vm/{region}/{tenant}/pl": 1} {
		ranges := dataset.DrawScan(random, prefix)
		if len(ranges) != expectedCount {
			t.Errorf("prefix %q has %d ranges; expected %d", prefix, len(ranges), expectedCount)
		}
		for _, part := range ranges {
			var stableCount uint64
			for index := range part.KeySet.StableCount {
				if bytes.HasPrefix(part.KeySet.AppendKey(nil, part.Region, index), part.Prefix) {
					stableCount++
				}
			}
			if stableCount != part.StableCount {
				t.Errorf("prefix %q has %d stable keys; the range says %d", part.Prefix, stableCount, part.StableCount)
			}
		}
	}
}

func TestPermuteIndexIsABijection(t *testing.T) {
	for _, size := range []uint64{1, 2, 3, 64, 65, 1000} {
		seen := map[uint64]bool{}
		for index := range size {
			if permuted := permuteIndex(mixBits(size), index, size); permuted < size {
				seen[permuted] = true
			}
		}
		if uint64(len(seen)) != size {
			t.Errorf("a permutation of %d indexes has %d distinct results", size, len(seen))
		}
	}
}

func TestZipfMatchesTheDistribution(t *testing.T) {
	const drawCount = 50_000
	random := rand.New(rand.NewPCG(1, 2))
	for _, size := range []uint64{1, 2, 50} {
		for _, theta := range []float64{0, 1e-9, 0.5, 0.99, 1, 1 + 1e-12, 2, 10, maxTheta} {
			ranks, counts, weightSum := newZipf(size, theta), make([]float64, size+1), 0.0
			for range drawCount {
				counts[ranks.drawRank(random)]++
			}
			for rank := range size {
				weightSum += math.Pow(float64(rank+1), -theta)
			}
			for rank := uint64(1); rank <= size; rank++ {
				if expected := drawCount * math.Pow(float64(rank), -theta) / weightSum; math.Abs(counts[rank]-expected) > 5*math.Sqrt(expected)+1 {
					t.Errorf("size %d, theta %v: rank %d has %v draws; expected %v", size, theta, rank, counts[rank], expected)
				}
			}
		}
	}
}

func TestHotSpotsMoveAndRemoteDrawsSpread(t *testing.T) {
	keys, random := newControlPlane(t, 9_000_000).KeySets[0], rand.New(rand.NewPCG(1, 2))
	keys.HotSpot.RequestShare, keys.HotSpot.KeyCount, keys.RemoteShare = 1, 10, 0.5
	windowStarts := map[uint64]bool{}
	for _, elapsed := range []time.Duration{0, 59 * time.Second, time.Minute} {
		indexes := make([][]uint64, 6)
		for range 10_000 {
			region, index := keys.DrawStableKey(random, Put, 2, elapsed)
			indexes[region] = append(indexes[region], index)
		}
		for region, expectedCount := range []float64{1000, 1000, 5000, 1000, 1000, 1000} {
			first, last := slices.Min(indexes[region]), slices.Max(indexes[region])
			if last-first != 9 || math.Abs(float64(len(indexes[region]))-expectedCount) > 200 {
				t.Errorf("region %d has %d draws in %d..%d", region, len(indexes[region]), first, last)
			}
			windowStarts[first] = true
		}
	}
	if len(windowStarts) != 12 {
		t.Errorf("6 regions have %d windows in 2 periods", len(windowStarts))
	}
}

func TestValueSizesMatchTheFormat(t *testing.T) {
	const sampleCount = 20_000
	dataset := newControlPlane(t, 1000)
	for classIndex, expectedMean := range []float64{383, 82, 300} {
		var byteCount float64
		for writeID := range uint64(sampleCount) {
			byteCount += float64(len(dataset.KeySets[classIndex].AppendValue(nil, nil, writeID)))
		}
		if mean := byteCount / sampleCount; math.Abs(mean/expectedMean-1) > 0.03 {
			t.Errorf("class %d has a mean value of %v bytes; expected %v", classIndex, mean, expectedMean)
		}
	}
}

func TestVerifyValueDetectsEveryChange(t *testing.T) {
	keys, key := newControlPlane(t, 1000).KeySets[1], []byte("key")
	for writeID := range uint64(50) {
		value := keys.AppendValue(nil, key, writeID)
		if err := keys.VerifyValue(key, value); err != nil {
			t.Fatal(err)
		}
		if keys.VerifyValue([]byte("other"), value) == nil {
			t.Fatalf("the value of write %d is valid for another key", writeID)
		}
		for offset := range value {
			changed := slices.Clone(value)
			changed[offset] ^= 1
			if keys.VerifyValue(key, changed) == nil || keys.VerifyValue(key, value[:offset]) == nil {
				t.Fatalf("the value of write %d is valid when changed or truncated at offset %d", writeID, offset)
			}
		}
	}
}
