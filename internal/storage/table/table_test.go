package table

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/model/record"
	"github.com/muralto/cutline/internal/storage/arena"
)

// appendKey appends a 45-byte key. Keys sort by number.
func appendKey(buffer []byte, number int) []byte {
	buffer = append(buffer, "/region-1/policies/tenant/resource-0000000000"...)
	for index := len(buffer) - 1; number > 0; index, number = index-1, number/10 {
		buffer[index] = '0' + byte(number%10)
	}
	return buffer
}

func putRecord(table *Table, row *record.Record) {
	var previous record.Record
	table.Put(table.Find(row.Key, &previous), row)
}

func deleteKey(table *Table, key []byte) {
	var previous record.Record
	if entry := table.Find(key, &previous); entry.Exists() {
		table.Delete(entry)
	}
}

func areEqual(left, right *record.Record) bool {
	return bytes.Equal(left.Key, right.Key) && bytes.Equal(left.Value, right.Value) && left.Revision == right.Revision &&
		left.CreateRevision == right.CreateRevision && left.Version == right.Version && left.Principal == right.Principal
}

func checkScan(t *testing.T, table *Table, model map[string]*record.Record, keys keyspace.Range) {
	t.Helper()
	expected := slices.DeleteFunc(slices.Sorted(maps.Keys(model)), func(key string) bool { return !keys.Contains([]byte(key)) })
	rowCount := 0
	for row := range table.Scan(keys) {
		if rowCount == len(expected) || !areEqual(row, model[expected[rowCount]]) {
			t.Fatalf("scan of %v: row %d with key %q differs from the model", keys, rowCount, row.Key)
		}
		rowCount++
	}
	if rowCount != len(expected) {
		t.Fatalf("scan of %v has %d rows, expected %d", keys, rowCount, len(expected))
	}
	for row := range table.ScanReverse(keys) {
		if rowCount--; rowCount < 0 || !areEqual(row, model[expected[rowCount]]) {
			t.Fatalf("reverse scan of %v: row %d with key %q differs from the model", keys, rowCount, row.Key)
		}
	}
	if rowCount != 0 {
		t.Fatalf("reverse scan of %v omits %d rows", keys, rowCount)
	}
}

func TestTableMatchesModel(t *testing.T) {
	for seed, keyCount := range []int{3, 300, 30_000} {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(uint64(seed), 0))
			content := make([]byte, cutlinev1.MaxValueBytes)
			for index := range content {
				content[index] = byte(random.Uint32())
			}
			buildKey := func(number int) []byte {
				// Some keys are prefixes of others, and some have the maximum size.
				key := fmt.Appendf(nil, "prefix/%d", number)
				if number%100 == 2 {
					key = append(key, content[:cutlinev1.MaxKeyBytes-len(key)]...)
				}
				return key
			}
			memory := new(arena.Arena)
			table, model := New(uint64(seed), memory), map[string]*record.Record{}
			// The table grows, shrinks to nothing and grows again.
			for _, putPercent := range []int{95, 50, 5, 0, 70} {
				for range 2*keyCount + 500 {
					key := buildKey(random.IntN(keyCount))
					var found record.Record
					entry := table.Find(key, &found)
					expected, exists := model[string(key)]
					if entry.Exists() != exists || (exists && !areEqual(&found, expected)) {
						t.Fatalf("record of key %q differs from the model", key)
					}
					var hinted record.Record
					for _, hint := range []Hint{{id: entry.id}, {id: entry.hash % uint32(2*keyCount)}} {
						if table.FindHinted(key, hint, &hinted) != exists || exists && !areEqual(&hinted, expected) {
							t.Fatalf("record of key %q with hint %d differs from the model", key, hint.id)
						}
					}
					if random.IntN(100) < putPercent {
						size := random.IntN(1 << random.IntN(10))
						if random.IntN(keyCount+50) < 5 {
							size = cutlinev1.MaxValueBytes >> random.IntN(8)
						}
						row := &record.Record{
							Key: key, Value: content[random.IntN(len(content)-size+1):][:size], Revision: random.Int64(), CreateRevision: random.Int64(),
							Version: random.Uint64() >> random.IntN(64), Principal: random.Uint32() >> random.IntN(32),
						}
						table.Put(entry, row)
						model[string(key)] = row
					} else if exists {
						table.Delete(entry)
						delete(model, string(key))
					}
				}
				checkScan(t, table, model, keyspace.Range{})
				for range 3 {
					checkScan(t, table, model, keyspace.Range{Start: buildKey(random.IntN(keyCount)), End: buildKey(random.IntN(keyCount))})
				}
			}
			table.Release()
			checkScan(t, table, nil, keyspace.Range{})
			if size := memory.GetAllocatedBytes(); size != 0 {
				t.Fatalf("%d bytes of the arena are allocated after Release", size)
			}
		})
	}
}

// The writes of a batch invalidate each other's guesses, because they share few leaves.
func TestPrefetchedWritesMatchModel(t *testing.T) {
	const keyCount, batchSize = 30_000, 40
	random := rand.New(rand.NewPCG(1, 0))
	table, model := New(1, new(arena.Arena)), map[string]*record.Record{}
	var prefetcher Prefetcher
	for _, putPercent := range []int{90, 50, 0, 60} {
		for range 2 * keyCount / batchSize {
			rows := make([]record.Record, batchSize)
			firstNumber := random.IntN(keyCount)
			for index := range rows {
				row := &rows[index]
				row.Key = appendKey(nil, firstNumber+index+random.IntN(1<<random.IntN(8)))
				row.Value = bytes.Repeat([]byte{byte(index)}, random.IntN(100))
				row.Deleted = random.IntN(100) >= putPercent
				if row.Deleted {
					prefetcher.AddDelete(table, row.Key)
				} else {
					prefetcher.AddPut(table, row.Key, len(row.Value))
				}
			}
			prefetcher.LoadBatch()
			for _, row := range rows {
				if row.Deleted {
					deleteKey(table, row.Key)
					delete(model, string(row.Key))
				} else {
					putRecord(table, &row)
					model[string(row.Key)] = &row
				}
			}
		}
		checkScan(t, table, model, keyspace.Range{})
	}
}

// The order of the puts decides whether the records that a deletion renumbers are adjacent.
func TestBatchedDeletionsMatchModel(t *testing.T) {
	const keyCount = 20_000
	for _, runLength := range []int{1, 50, keyCount} {
		random := rand.New(rand.NewPCG(1, uint64(runLength)))
		memory := new(arena.Arena)
		table, model := New(1, memory), map[string]*record.Record{}
		for _, run := range random.Perm(keyCount / runLength) {
			for number := run * runLength; number < (run+1)*runLength; number++ {
				row := &record.Record{Key: appendKey(nil, number), Value: make([]byte, number%40), Revision: int64(number)}
				putRecord(table, row)
				model[string(row.Key)] = row
			}
		}
		var found record.Record
		for step := 0; len(model) > 0; step++ {
			var entries []Entry
			start, stride := random.IntN(keyCount+600)-600, 1+random.IntN(2)
			for number := max(start, 0); number < start+600; number += stride {
				if entry := table.Find(appendKey(nil, number), &found); entry.Exists() {
					entries = append(entries, entry)
					delete(model, string(found.Key))
				}
			}
			table.Delete(entries...)
			if step%20 != 0 {
				continue
			}
			checkScan(t, table, model, keyspace.Range{})
			for _, expected := range model {
				if !table.Find(expected.Key, &found).Exists() || !areEqual(&found, expected) {
					t.Fatalf("with runs of %d puts, key %q differs from the model at step %d", runLength, expected.Key, step)
				}
			}
		}
		if size := memory.GetAllocatedBytes(); size != 0 {
			t.Fatalf("with runs of %d puts, the empty table holds %d bytes of the arena", runLength, size)
		}
	}
}

// Deletions, splits and keys out of sequence invalidate the insertion hints of the leaves.
func TestNearlySequentialInsertsMatchModel(t *testing.T) {
	const sequenceCount, sequenceLength = 5, 1_000_000
	random := rand.New(rand.NewPCG(1, 0))
	table, model := New(1, new(arena.Arena)), map[string]*record.Record{}
	var offsets [sequenceCount]int
	for range 50_000 {
		sequence := random.IntN(sequenceCount)
		offsets[sequence] += 2
		number := (sequence+1)*sequenceLength + offsets[sequence]
		if random.IntN(5) == 0 {
			number += random.IntN(40) - 20
		}
		row := &record.Record{Key: appendKey(nil, number), Revision: int64(number)}
		if model[string(row.Key)] != nil {
			deleteKey(table, row.Key)
			delete(model, string(row.Key))
		} else {
			putRecord(table, row)
			model[string(row.Key)] = row
		}
	}
	checkScan(t, table, model, keyspace.Range{})
}

func TestAscendingInsertsWithSlidingWindow(t *testing.T) {
	const windowSize = 20_000
	table, model := New(1, new(arena.Arena)), map[string]*record.Record{}
	var fullBytes int64
	for number := range 4 * windowSize {
		row := &record.Record{Key: appendKey(nil, number), Revision: int64(number)}
		putRecord(table, row)
		model[string(row.Key)] = row
		if number >= windowSize {
			deleteKey(table, appendKey(nil, number-windowSize))
			delete(model, string(appendKey(nil, number-windowSize)))
		} else {
			fullBytes = table.GetMemoryBytes()
		}
	}
	checkScan(t, table, model, keyspace.Range{})
	if actual := table.GetMemoryBytes(); actual > fullBytes*105/100 {
		t.Fatalf("memory grew from %d to %d bytes at a constant key count", fullBytes, actual)
	}
}

func TestSizeClassesAreTight(t *testing.T) {
	for size := keyOffset; size <= 2*cutlinev1.MaxValueBytes; size++ {
		classIndex := getClassIndex(size)
		if int(getSlotBytes(classIndex)) < size || int(getSlotBytes(classIndex-1)) >= size {
			t.Fatalf("size %d has class %d with slots of %d bytes", size, classIndex, getSlotBytes(classIndex))
		}
	}
}

func getHeapBytes() int64 {
	runtime.GC()
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	return int64(statistics.HeapAlloc)
}

func TestMemoryFollowsLiveData(t *testing.T) {
	const keyCount = 50_000
	random := rand.New(rand.NewPCG(1, 1))
	content := make([]byte, 2000)
	initialHeapBytes := getHeapBytes()
	memory := new(arena.Arena)
	table := New(1, memory)
	// Each pass rewrites every key with sizes from another range.
	for _, meanBytes := range []int{200, 1000, 50, 200} {
		var liveBytes int64
		for _, number := range random.Perm(keyCount) {
			row := record.Record{Key: appendKey(nil, number), Value: content[:meanBytes/2+random.IntN(meanBytes)], Version: 1}
			putRecord(table, &row)
			liveBytes += int64(len(row.Key) + len(row.Value))
		}
		heapBytes, reportedBytes := getHeapBytes()-initialHeapBytes-memory.GetFreeBytes(), table.GetMemoryBytes()
		t.Logf("mean value of %d bytes: heap is %.3f times the keys and values", meanBytes, float64(heapBytes)/float64(liveBytes))
		if meanBytes >= 200 && heapBytes > liveBytes*135/100 {
			t.Errorf("%d bytes of keys and values use %d bytes of heap", liveBytes, heapBytes)
		}
		if reportedBytes < heapBytes*95/100 || reportedBytes > heapBytes*105/100 {
			t.Errorf("GetMemoryBytes is %d, but the heap grew by %d", reportedBytes, heapBytes)
		}
	}
}

func TestSmallTableUsesLittleMemory(t *testing.T) {
	table := New(1, new(arena.Arena))
	for number := range 10 {
		putRecord(table, &record.Record{Key: appendKey(nil, number), Value: make([]byte, 50*number)})
	}
	if actual := table.GetMemoryBytes(); actual > 16<<10 {
		t.Fatalf("10 records use %d bytes", actual)
	}
}

func TestClassHasAtMostOneHeapSlab(t *testing.T) {
	const keyCount, keptCount = 1000, 5
	table := New(1, new(arena.Arena))
	checkHeapSlabs := func(expected int) {
		t.Helper()
		if actual := len(table.records.heapSlabs) - len(table.records.unusedHeapIndexes); actual != expected {
			t.Errorf("%d records have %d heap slabs, expected %d", table.records.getLastID(), actual, expected)
		}
	}
	for number := range keyCount {
		putRecord(table, &record.Record{Key: appendKey(nil, number), Value: make([]byte, 100)})
		if number == keptCount {
			checkHeapSlabs(1)
		}
	}
	checkHeapSlabs(0)
	for number := keptCount; number < keyCount; number++ {
		table.Delete(table.Find(appendKey(nil, number), new(record.Record)))
	}
	checkHeapSlabs(1)
}

// BenchmarkNode uses uniformly random keys over the tables of a whole node.
func BenchmarkNode(b *testing.B) {
	const tableCount, keysPerTable = 400, 25_000
	random := rand.New(rand.NewPCG(1, 1))
	content := make([]byte, 300)
	var row, found record.Record
	setRow := func(number int) {
		row = record.Record{Key: appendKey(row.Key[:0], number), Value: content[:100+random.IntN(200)], Version: 1}
	}
	memory := new(arena.Arena)
	loadTable := func() *Table {
		table := New(1, memory)
		for number := range keysPerTable {
			setRow(2 * number)
			putRecord(table, &row)
		}
		return table
	}
	tables := make([]*Table, tableCount)
	for index := range tables {
		tables[index] = loadTable()
	}
	runRandomKeys := func(name string, keyOffset int, operation func(*Table)) {
		for _, batchSize := range []int{1, 4, PrefetchBatchSize} {
			b.Run(fmt.Sprintf("%s/batch=%d", name, batchSize), func(b *testing.B) {
				var prefetcher Prefetcher
				batchTables, keyNumbers := make([]*Table, batchSize), make([]int, batchSize)
				for range b.N / batchSize {
					for index := range batchSize {
						batchTables[index], keyNumbers[index] = tables[random.IntN(tableCount)], 2*random.IntN(keysPerTable)+keyOffset
						if batchSize > 1 {
							prefetcher.AddKey(batchTables[index], appendKey(row.Key[:0], keyNumbers[index]))
						}
					}
					prefetcher.LoadBatch()
					for index, table := range batchTables {
						setRow(keyNumbers[index])
						operation(table)
					}
				}
			})
		}
	}
	runRandomKeys("get", 0, func(table *Table) {
		table.Find(row.Key, &found)
		copy(content, found.Value)
	})
	runRandomKeys("put", 0, func(table *Table) { putRecord(table, &row) })
	runRandomKeys("insert_and_delete", 1, func(table *Table) {
		putRecord(table, &row)
		deleteKey(table, row.Key)
	})
	runRandomKeys("list_20", 0, func(table *Table) {
		rowCount := 0
		for listed := range table.Scan(keyspace.Range{Start: row.Key}) {
			copy(content, listed.Value)
			if rowCount++; rowCount == 20 {
				break
			}
		}
	})
	b.Run("load", func(b *testing.B) {
		for b.Loop() {
			loadTable()
		}
		b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*keysPerTable), "ns/key")
		b.ReportMetric(float64(tables[0].GetMemoryBytes())/keysPerTable, "bytes/key")
	})
}
