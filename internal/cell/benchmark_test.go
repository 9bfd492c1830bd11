package cell

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"runtime"
	"syscall"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/record"
	"github.com/muralto/cutline/internal/platform/executor"
	"github.com/muralto/cutline/internal/storage/arena"
)

const (
	benchmarkCellCount = 96
	// writesPerTurn is the number of writes that one turn of an event loop applies.
	writesPerTurn = 192
	// otherBytesPerTurn is the memory with which the rest of a turn evicts the cells from the CPU cache.
	otherBytesPerTurn = 1 << 20
)

func getCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // The arguments are valid.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// appendBenchmarkKey appends a 43-byte key. Keys sort by number.
func appendBenchmarkKey(buffer []byte, number int) []byte {
	appendDigits := func(buffer []byte, value int) []byte {
		for shift := 28; shift >= 0; shift -= 4 {
			buffer = append(buffer, "0123456789abcdef"[value>>shift&15])
		}
		return buffer
	}
	buffer = append(appendDigits(append(buffer, "vm/r00/"...), number/400), "/placements/"...)
	return appendDigits(appendDigits(buffer, number), number*7919)
}

// benchmarkNode holds the cells of a node. Loaded keys have even numbers.
type benchmarkNode struct {
	cells       []*Cell
	observers   []Observer
	memory      *arena.Arena
	keysPerCell int
	random      *rand.Rand
	values      [][]byte
	now         int64
	operation   cutlinev1.Operation
	liveBytes   int64
}

func newBenchmarkNode(b *testing.B, keysPerCell int, valueBytes, sigma float64) *benchmarkNode {
	var executors executor.Goroutines
	b.Cleanup(executors.Stop)
	// An arena with workers uses huge pages, as that of a server does.
	memory := arena.New(executors.NewExecutor("arena", 1))
	node := &benchmarkNode{keysPerCell: keysPerCell, random: rand.New(rand.NewPCG(1, 1)), now: 1 << 50, memory: memory}
	node.operation.RequestId = make([]byte, cutlinev1.RequestIDBytes)
	content := make([]byte, 8192)
	for range 4096 {
		node.values = append(node.values, content[:min(int(valueBytes*math.Exp(sigma*node.random.NormFloat64())), len(content))])
	}
	start := getCPUTime()
	row := record.Record{Version: 1}
	for range benchmarkCellCount {
		loaded, err := Restore((&State{}).Encode(), node.random.Uint64(), node.memory)
		if err != nil {
			b.Fatal(err)
		}
		for index := range keysPerCell {
			row.Key, row.Value = appendBenchmarkKey(row.Key[:0], 2*index), node.drawValue()
			loaded.LoadRecord(&row)
			node.liveBytes += int64(len(row.Key) + len(row.Value))
		}
		node.cells, node.observers = append(node.cells, loaded), append(node.observers, discardingObserver{})
	}
	b.Logf("load: %d CPU ns per key", int(getCPUTime()-start)/max(benchmarkCellCount*keysPerCell, 1))
	return node
}

func (n *benchmarkNode) drawValue() []byte { return n.values[n.random.IntN(len(n.values))] }

// runWrites applies entries of writesPerEntry writes at a simulated rate per second.
// setWrite chooses the type and the key number of each write to a cell.
func (n *benchmarkNode) runWrites(
	b *testing.B, writesPerEntry, rate int, setWrite func(cellIndex int) (cutlinev1.OperationType, int),
) {
	var (
		entries       = make([][]byte, writesPerTurn/writesPerEntry)
		targets       = make([]int, len(entries))
		otherMemory   = make([]byte, otherBytesPerTurn)
		applyDuration time.Duration
		batch         EntryBatch
	)
	b.ReportAllocs()
	start := getCPUTime()
	for range b.N/writesPerTurn + 1 {
		clear(otherMemory)
		for index := range entries {
			cellIndex := n.random.IntN(len(n.cells)/len(entries))*len(entries) + index
			n.now += int64(writesPerEntry * 1_000_000 / rate)
			targets[index], entries[index] = cellIndex, AppendEntryHeader(entries[index][:0], n.now)
			for range writesPerEntry {
				write := &n.operation
				operationType, number := setWrite(cellIndex)
				write.Type, write.Key, write.Value, write.Deadline = operationType, appendBenchmarkKey(write.Key[:0], number), n.drawValue(), n.now+5_000_000
				binary.BigEndian.PutUint64(write.RequestId, n.random.Uint64())
				entries[index] = AppendCommand(entries[index], write)
			}
		}
		applyStart := time.Now()
		for index, target := range targets {
			batch.AddEntry(n.cells[target], entries[index])
		}
		for index, target := range targets {
			if err := batch.TakeEntry(n.cells[target], entries[index]).Apply(n.observers[target]); err != nil {
				b.Fatal(err)
			}
		}
		applyDuration += time.Since(applyStart)
	}
	b.ReportMetric(float64(getCPUTime()-start)/float64(b.N), "cpu-ns/op")
	b.ReportMetric(float64(applyDuration)/float64(b.N), "apply-ns/op")
}

// BenchmarkLargeNode has 12M keys with uniformly random accesses, and values whose
// sizes are drawn again for each write. Only apply-ns/op excludes encoding the entries.
func BenchmarkLargeNode(b *testing.B) {
	node := newBenchmarkNode(b, 125_000, 170, 0.6)
	// Each cell inserts and deletes the keys with odd numbers in the same scattered order.
	var insertCounts, deleteCounts [benchmarkCellCount]int
	setWrite := func(cellIndex int) (cutlinev1.OperationType, int) {
		switch choice := node.random.IntN(100); {
		case choice < 6:
			insertCounts[cellIndex]++
			return put, insertCounts[cellIndex]*7919%node.keysPerCell*2 + 1
		case choice < 12 && deleteCounts[cellIndex]+50 < insertCounts[cellIndex]:
			deleteCounts[cellIndex]++
			return remove, deleteCounts[cellIndex]*7919%node.keysPerCell*2 + 1
		}
		return put, 2 * node.random.IntN(node.keysPerCell)
	}
	for index := range node.observers {
		node.observers[index] = newStoredCell(b, node.memory)
	}
	b.Run("write", func(b *testing.B) { node.runWrites(b, 2, 120_000, setWrite) })
	runtime.GC()
	start := getCPUTime()
	runtime.GC()
	elapsed := getCPUTime() - start
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	b.Logf("collection: %v of CPU, %d objects; heap: %.3f times the keys and values",
		elapsed, statistics.HeapObjects, float64(statistics.HeapAlloc)/float64(node.liveBytes))
}

// newSkewedPuts returns a setWrite function of puts with a Zipf distribution.
func (n *benchmarkNode) newSkewedPuts() func(int) (cutlinev1.OperationType, int) {
	skew := rand.NewZipf(n.random, 1.01, 1, uint64(n.keysPerCell-1))
	numbers := make([]int32, 1<<20)
	for index := range numbers {
		numbers[index] = int32(2 * (int(skew.Uint64()) * 7919 % n.keysPerCell))
	}
	writeCount := 0
	return func(int) (cutlinev1.OperationType, int) {
		writeCount++
		return put, int(numbers[writeCount%len(numbers)])
	}
}

// BenchmarkSaturatedNode has 1M keys with skewed puts of 128 bytes, in large entries.
func BenchmarkSaturatedNode(b *testing.B) {
	node := newBenchmarkNode(b, 10_400, 128, 0)
	setWrite := node.newSkewedPuts()
	b.Run("put", func(b *testing.B) { node.runWrites(b, 64, 1_000_000, setWrite) })
}
