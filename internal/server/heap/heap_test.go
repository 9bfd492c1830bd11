package heap

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"testing"
	"time"
)

const mebibyte = 1 << 20

func TestHeadroomFollowsDataAndAllocationRate(t *testing.T) {
	const liveBytes = 100 * mebibyte
	for name, test := range map[string]struct {
		usage       heapUsage
		expectedMiB int
	}{
		"idle":                  {heapUsage{machineBytes: 64 << 30}, 128},
		"much data":             {heapUsage{machineBytes: 64 << 30, arenaBytes: 1900 * mebibyte}, 500},
		"busy":                  {heapUsage{machineBytes: 64 << 30, allocatedBytesPerSecond: 70 * mebibyte}, 700},
		"busy on small machine": {heapUsage{machineBytes: 4 << 30, allocatedBytesPerSecond: 70 * mebibyte}, 256},
		"saturated":             {heapUsage{machineBytes: 64 << 30, allocatedBytesPerSecond: 1 << 30, arenaBytes: 32 << 30}, 1024},
	} {
		test.usage.liveBytes = liveBytes
		// One percent of liveBytes is 1 MiB, and the percentage is rounded up.
		if actual := test.usage.getGarbagePercent() - 1; actual != test.expectedMiB {
			t.Errorf("%s: the headroom is %d MiB; expected %d", name, actual, test.expectedMiB)
		}
	}
}

func TestOnlyGrowingHeapIsMappedAhead(t *testing.T) {
	for rateMiB, expectedMiB := range map[int64]int64{1: 0, 8: 316, 100: 400, 900: 1000} {
		usage := heapUsage{occupiedBytes: 300 * mebibyte, goalBytes: 1000 * mebibyte, allocatedBytesPerSecond: rateMiB * mebibyte}
		if actual := usage.getMappedBytes() / mebibyte; actual != expectedMiB {
			t.Errorf("%d MiB are mapped at %d MiB/s; expected %d", actual, rateMiB, expectedMiB)
		}
	}
}

func TestHeadroomRespectsMemoryBudget(t *testing.T) {
	for _, budgetMiB := range []int64{64, 256, 1024} {
		for _, liveMiB := range []int64{4, 64, 128} {
			usage := heapUsage{
				machineBytes: 64 << 30, allocatedBytesPerSecond: 1 << 30,
				budgetBytes: budgetMiB * mebibyte, liveBytes: liveMiB * mebibyte,
			}
			// A burst raises the live heap to 64 MiB before the next tuning.
			garbageMiB := max(liveMiB, 64) * int64(usage.getGarbagePercent()-1) / 100
			if garbageMiB != budgetMiB/2 {
				t.Errorf("the headroom is %d MiB at %d MiB live; expected %d", garbageMiB, liveMiB, budgetMiB/2)
			}
		}
	}
}

func TestDefaultBudgetKeepsHeadroom(t *testing.T) {
	for _, machineBytes := range []int64{4 << 30, 16 << 30, 256 << 30} {
		for liveBytes := int64(16 * mebibyte); liveBytes <= machineBytes/4; liveBytes *= 2 {
			usage := heapUsage{
				machineBytes: machineBytes, allocatedBytesPerSecond: 1 << 30,
				liveBytes: liveBytes, arenaBytes: liveBytes,
			}
			expected := usage.getGarbagePercent()
			usage.budgetBytes = machineBytes / 100 * 60
			if actual := usage.getGarbagePercent(); actual != expected {
				t.Errorf("the percentage for %+v is %d; expected %d", usage, actual, expected)
			}
		}
	}
}

// readGCPercent returns -1 if collections are disabled.
func readGCPercent() int {
	samples := []metrics.Sample{{Name: "/gc/gogc:percent"}}
	metrics.Read(samples)
	return int(samples[0].Value.Uint64())
}

func TestFirstCollectionEndsPostponement(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(123))
	previousLimit := debug.SetMemoryLimit(-1)
	runtime.GC()
	defer PostponeCollection(1024 * mebibyte)()
	if percent, limit := readGCPercent(), debug.SetMemoryLimit(-1); percent != -1 || limit >= previousLimit {
		t.Fatalf("the GC percentage is %d and the limit %d; expected -1 and below %d", percent, limit, previousLimit)
	}
	for deadline := time.Now().Add(time.Minute); debug.SetMemoryLimit(-1) != previousLimit; runtime.GC() {
		if time.Now().After(deadline) {
			t.Fatal("no collection restored the memory limit")
		}
	}
	if percent := readGCPercent(); percent != 123 {
		t.Errorf("the GC percentage is %d after a collection, expected 123", percent)
	}
}

func TestRuntimeLimitExcludesArenasAndLeavesRoomForGarbage(t *testing.T) {
	for name, test := range map[string]struct{ arenaMiB, liveMiB, expectedMiB int64 }{
		"empty":      {0, 10, 1700},
		"much data":  {1200, 100, 500},
		"over limit": {2000, 400, 504},
	} {
		usage := heapUsage{processBytes: 2000 * mebibyte, arenaBytes: test.arenaMiB * mebibyte, liveBytes: test.liveMiB * mebibyte}
		if actual := usage.getRuntimeLimit() / mebibyte; actual != test.expectedMiB {
			t.Errorf("%s: the limit is %d MiB; expected %d", name, actual, test.expectedMiB)
		}
	}
}
