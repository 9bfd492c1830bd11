// Package heap keeps the garbage collector and the page faults of the Go heap from delaying
// requests (journal/scheduling.md).
package heap

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"strings"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/muralto/cutline/internal/storage/arena"
)

const (
	// Between collections the heap may grow by a quarter of the node's live memory, or by what
	// it allocates in collectionInterval, within these bounds. Each collection delays requests.
	// Large buffers do not count: a bulk load would touch a gigabyte of new pages instead of
	// reusing them (journal/bulk-writes.md).
	minGarbageBytes    = 128 << 20
	maxGarbageBytes    = 1024 << 20
	collectionInterval = 10 * time.Second
	// The allocation rate may claim at most the memory of the machine divided by memoryDivisor.
	memoryDivisor = 16
	// Garbage may take at most the memory budget divided by budgetDivisor. The runtime takes a percentage of
	// the live heap, so the bound must also hold after a burst has raised a small live heap to burstLiveBytes.
	budgetDivisor  = 2
	burstLiveBytes = 64 << 20
	// The runtime and the arenas may take runtimePercent of the limit of the process. The remainder is for the executable,
	// sockets and dirty pages.
	runtimePercent = 85
	// Beyond that, garbage may still take the live heap divided by minHeadroomDivisor, and burstLiveBytes.
	minHeadroomDivisor = 10
	// minGarbagePercent is the lowest percentage that the budget can require.
	minGarbagePercent = 25
	// maxGarbagePercent bounds the growth after a sudden rise of the live heap, until the next tuning.
	maxGarbagePercent = 100 * maxGarbageBytes / burstLiveBytes
	tuningInterval    = 250 * time.Millisecond
	// averagedTuningCount is the time constant of the allocation rate.
	averagedTuningCount = 8
	// hugeHeapBytes covers the usual live heap and its garbage.
	hugeHeapBytes = 2 << 30
	// From minMappingBytesPerSecond on, the heap is mapped ahead of its growth by what it allocates in mappingLead,
	// and by at least minLeadBytes.
	minMappingBytesPerSecond = 4 << 20
	mappingLead              = time.Second
	minLeadBytes             = 16 << 20
)

// addressRange is memory that the runtime owns. A slice would keep it from being reused.
type addressRange struct{ start, size uintptr }

// reserveHugeHeap makes the kernel back the start of the heap with huge pages. The runtime has no
// setting for that, but it reuses its lowest addresses first, and they keep their advice. This
// saves TLB misses, and a killed node closes its sockets only after the kernel has freed its
// pages.
func reserveHugeHeap(size int64) addressRange {
	// If the allocation starts on a page that was in use, make would clear all of it, and so make it
	// resident. A Builder allocates without clearing.
	var builder strings.Builder
	builder.Grow(int(size))
	builder.WriteByte(0)
	memory := unsafe.Slice(unsafe.StringData(builder.String()), size)
	arena.EnableHugePages(memory)
	reserved := addressRange{uintptr(unsafe.Pointer(unsafe.SliceData(memory))), uintptr(size)}
	debug.FreeOSMemory()
	return reserved
}

// MapHugeHeap backs the next hugeBytes of the heap with huge pages, and takes the page faults of the first mappedBytes
// of them now. It is for a process that does not call StartTuning.
func MapHugeHeap(hugeBytes, mappedBytes int64) {
	mapPages(addressRange{reserveHugeHeap(hugeBytes).start, uintptr(min(mappedBytes, hugeBytes))})
}

// PostponeCollection lets the memory of the runtime grow by headroomBytes before the next collection. Any GC percentage
// would also start one every two minutes. That collection restores the present settings, and so does restore.
// It is for a process that does not call StartTuning.
func PostponeCollection(headroomBytes int64) (restore func()) {
	samples := []metrics.Sample{{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}}
	metrics.Read(samples)
	usedBytes := int64(samples[0].Value.Uint64() - samples[1].Value.Uint64())
	previousLimit := debug.SetMemoryLimit(-1)
	debug.SetMemoryLimit(min(previousLimit, usedBytes+headroomBytes))
	previousPercent := debug.SetGCPercent(-1)
	restore = sync.OnceFunc(func() {
		debug.SetGCPercent(previousPercent)
		debug.SetMemoryLimit(previousLimit)
	})
	// An object with a pointer shares its allocation with no other, so the next collection frees it.
	runtime.AddCleanup(new(*byte), func(struct{}) { restore() }, struct{}{})
	return restore
}

// heapUsage is what the tuning depends on.
type heapUsage struct {
	// liveBytes excludes arenaBytes, which the runtime does not count.
	liveBytes, arenaBytes int64
	// occupiedBytes includes garbage, and a collection starts before it reaches goalBytes.
	occupiedBytes, goalBytes                int64
	allocatedBytes, allocatedBytesPerSecond int64
	machineBytes, processBytes              int64
	// budgetBytes is the memory budget of the node; 0 is no bound.
	budgetBytes int64
	// largeBytes and largeBytesPerSecond are the part of the allocations that has no size class.
	largeBytes, largeBytesPerSecond int64
}

func (u heapUsage) getGarbagePercent() int {
	rateBytes := min((u.allocatedBytesPerSecond-u.largeBytesPerSecond)*int64(collectionInterval/time.Second), u.machineBytes/memoryDivisor)
	garbageBytes := min(max((u.liveBytes+u.arenaBytes)/4, rateBytes, minGarbageBytes), maxGarbageBytes)
	percent := 100 * garbageBytes / max(1, u.liveBytes)
	if u.budgetBytes > 0 {
		// Below minGarbagePercent, a node that exceeds its budget would do little else than collect.
		budgetPercent := 100 * min(u.budgetBytes/budgetDivisor, maxGarbageBytes) / max(u.liveBytes, burstLiveBytes)
		percent = min(percent, max(budgetPercent, minGarbagePercent))
	}
	return int(min(1+percent, maxGarbagePercent))
}

// getMappedBytes returns the size of the start of the heap that must be mapped now.
func (u heapUsage) getMappedBytes() int64 {
	if u.allocatedBytesPerSecond < minMappingBytesPerSecond {
		return 0
	}
	leadBytes := max(u.allocatedBytesPerSecond*int64(mappingLead/time.Second), minLeadBytes)
	return min(u.occupiedBytes+leadBytes, u.goalBytes)
}

// getRuntimeLimit returns the soft memory limit of the runtime. It leaves room for garbage even if the live heap exceeds
// the limit of the process, because the runtime would otherwise collect continuously.
func (u heapUsage) getRuntimeLimit() int64 {
	return max(u.processBytes/100*runtimePercent-u.arenaBytes, u.liveBytes+u.liveBytes/minHeadroomDivisor+burstLiveBytes)
}

// Limits are the sizes that bound the heap.
type Limits struct {
	// MachineBytes is the memory of the machine or of the control group. The process may use ProcessBytes of it, and
	// the data of the node BudgetBytes.
	MachineBytes, ProcessBytes, BudgetBytes int64
}

// tunedLimits is nil until the first call of StartTuning.
var tunedLimits atomic.Pointer[Limits]

// StartTuning keeps the collector's headroom in proportion for the rest of the process's life,
// unless GOGC is set. It also takes the page faults of a growing heap, each of which would stop an
// event loop for up to 15 ms in a virtual machine. Unless GOMEMLIMIT is set, it keeps the
// process within limits.ProcessBytes. Further calls only replace the limits.
func StartTuning(limits Limits) {
	if tunedLimits.Swap(&limits) == nil {
		go tuneHeap()
	}
}

func tuneHeap() {
	reserved := reserveHugeHeap(min(hugeHeapBytes, tunedLimits.Load().MachineBytes/4))
	var usage heapUsage
	usage.readMetrics()
	usage.allocatedBytesPerSecond, usage.largeBytesPerSecond = 0, 0
	var mappedBytes uintptr
	var runtimeLimit int64
	for percent := 0; ; time.Sleep(tuningInterval) {
		limits := tunedLimits.Load()
		usage.machineBytes, usage.processBytes, usage.budgetBytes = limits.MachineBytes, limits.ProcessBytes, limits.BudgetBytes
		usage.readMetrics()
		if next := usage.getRuntimeLimit(); next != runtimeLimit && os.Getenv("GOMEMLIMIT") == "" {
			runtimeLimit = next
			debug.SetMemoryLimit(runtimeLimit)
		}
		// SetGCPercent stops the world, so small changes are skipped.
		if next := usage.getGarbagePercent(); (next > percent*11/10 || next < percent*9/10) && os.Getenv("GOGC") == "" {
			percent = next
			debug.SetGCPercent(percent)
		}
		// The runtime unmaps what exceeds its goal.
		mappedBytes = min(mappedBytes, alignDown(usage.goalBytes))
		if dueBytes := min(reserved.size, alignDown(usage.getMappedBytes())); dueBytes > mappedBytes {
			mapPages(addressRange{reserved.start + mappedBytes, dueBytes - mappedBytes})
			mappedBytes = dueBytes
		}
	}
}

func alignDown(size int64) uintptr { return uintptr(size) &^ uintptr(os.Getpagesize()-1) }

// readMetrics is called once per tuningInterval.
func (u *heapUsage) readMetrics() {
	samples := []metrics.Sample{
		{Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/goal:bytes"}, {Name: "/gc/heap/allocs:bytes"},
		{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/memory/classes/heap/unused:bytes"}, {Name: "/gc/heap/allocs-by-size:bytes"},
	}
	metrics.Read(samples)
	getSample := func(index int) int64 { return int64(samples[index].Value.Uint64()) }
	rate := (getSample(2) - u.allocatedBytes) * int64(time.Second/tuningInterval)
	u.liveBytes, u.goalBytes, u.allocatedBytes, u.occupiedBytes = getSample(0), getSample(1), getSample(2), getSample(3)+getSample(4)
	u.arenaBytes = arena.GetMappedBytes()
	u.allocatedBytesPerSecond += (rate - u.allocatedBytesPerSecond) / averagedTuningCount
	largeBytes := u.allocatedBytes - sumSizeClasses(samples[5].Value.Float64Histogram())
	largeRate := (largeBytes - u.largeBytes) * int64(time.Second/tuningInterval)
	u.largeBytes, u.largeBytesPerSecond = largeBytes, u.largeBytesPerSecond+(largeRate-u.largeBytesPerSecond)/averagedTuningCount
}

// sumSizeClasses returns the bytes of all buckets of sizes but the last, which is unbounded.
// A bucket ends one byte above the size of its class.
func sumSizeClasses(sizes *metrics.Float64Histogram) (byteCount int64) {
	for index, count := range sizes.Counts[:len(sizes.Counts)-1] {
		byteCount += int64(count) * (int64(sizes.Buckets[index+1]) - 1)
	}
	return byteCount
}
