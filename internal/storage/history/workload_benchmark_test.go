package history

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/model/record"
	"github.com/muralto/cutline/internal/platform/filesystem"
	"github.com/muralto/cutline/internal/storage/checkpoint"
	"github.com/muralto/cutline/internal/tools/workload"
)

const (
	flushBytes = 16 << 20
	// tableOverheadBytes approximates the memory of a live record beyond its key and its value.
	tableOverheadBytes = 40
)

// workloadCell is a cell with the keys and values of one class of the control-plane workload.
type workloadCell struct {
	benchmarkCell
	keySet *workload.KeySet
}

func loadWorkload(b *testing.B) *workload.Workload {
	definition, err := workload.Load("../../../workloads/control-plane.json")
	requireSuccess(b, err)
	return definition
}

// loadWorkloadCell returns a cell with benchmarkKeyCount keys of class, loaded in key order.
func loadWorkloadCell(b *testing.B, definition workload.Workload, class workload.Class) *workloadCell {
	class.KeyShare = 1
	definition.Classes = []workload.Class{class}
	definition.KeyCount = benchmarkKeyCount * int64(definition.RegionCount)
	definition.Scans = nil
	dataset, err := workload.NewDataset(&definition)
	requireSuccess(b, err)
	store, err := checkpoint.Create(filesystem.System, b.TempDir(), checkpoint.Manifest{State: NewInitialState(nil)})
	requireSuccess(b, err)
	cell := &workloadCell{keySet: dataset.KeySets[0]}
	cell.random = rand.New(rand.NewPCG(1, uint64(definition.Seed)))
	cell.version = record.Record{Revision: 1 << 50, Version: 1}
	cell.history, err = Open(Config{Store: store})
	requireSuccess(b, err)
	for index := range uint64(benchmarkKeyCount) {
		cell.keys = append(cell.keys, cell.keySet.AppendKey(nil, 0, index))
	}
	slices.SortFunc(cell.keys, bytes.Compare)
	var liveBytes int64
	for _, key := range cell.keys {
		cell.writeValue(b, key)
		liveBytes += int64(len(key) + len(cell.version.Value) + tableOverheadBytes)
	}
	cell.history.SetLiveBytes(liveBytes)
	cell.flushHistory(b)
	return cell
}

func (c *workloadCell) writeValue(b *testing.B, key []byte) {
	c.version.Value = c.keySet.AppendInitialValue(c.version.Value[:0], key, 0, c.random.Uint64N(1<<32))
	c.version.CreateRevision = c.version.Revision + 1
	c.writeKey(key)
	if c.history.GetUnflushedBytes() >= flushBytes {
		c.flushHistory(b)
	}
}

// writeUniform writes count random keys in duration, which is in revisions.
func (c *workloadCell) writeUniform(b *testing.B, count, duration int64) {
	start := c.version.Revision
	for index := range count {
		c.version.Revision = start + (index+1)*duration/count - 1
		c.writeValue(b, c.keys[c.random.IntN(len(c.keys))])
	}
}

// measureCPU reports the CPU time of operation, divided by itemCount.
func measureCPU(b *testing.B, name string, itemCount int, operation func(*testing.B)) {
	b.Run(name, func(b *testing.B) {
		start := getCPUTime()
		for b.Loop() {
			operation(b)
		}
		b.ReportMetric(float64(getCPUTime()-start)/float64(b.N*itemCount), "cpu-ns/item")
	})
}

// BenchmarkWorkloadFiles measures the files of each class, after a load and updates of a quarter of its size.
func BenchmarkWorkloadFiles(b *testing.B) {
	definition := loadWorkload(b)
	incompressible := definition.Classes[2]
	incompressible.KeyTemplate = strings.Replace(incompressible.KeyTemplate, "policy", "random", 1)
	incompressible.Value = new(*incompressible.Value)
	incompressible.Value.CompressibleShare = 0
	for _, class := range append(definition.Classes, incompressible) {
		name, _, _ := strings.Cut(class.KeyTemplate, "/")
		b.Run(name, func(b *testing.B) { loadWorkloadCell(b, *definition, class).measureFiles(b) })
	}
}

func (c *workloadCell) measureFiles(b *testing.B) {
	c.writeUniform(b, benchmarkKeyCount/4, 60*second)
	for _, rowCount := range []int{1, 200, 4000} {
		measureCPU(b, fmt.Sprint("rows=", rowCount), 1, func(b *testing.B) {
			keys := keyspace.NewKeyRange(c.keys[c.random.IntN(benchmarkKeyCount-rowCount)])
			if rowCount > 1 {
				keys.End = nil
			}
			if actual := c.countRows(b, keys, rowCount); actual != rowCount {
				b.Fatalf("read %d rows, expected %d", actual, rowCount)
			}
		})
	}
	measureCPU(b, "open_and_load", benchmarkKeyCount, func(b *testing.B) {
		opened, err := Open(c.history.config)
		requireSuccess(b, err)
		requireSuccess(b, opened.LoadLatest(func(*record.Record) {}))
	})
	version := c.history.config.Store.Acquire()
	defer version.Release()
	head, _ := c.history.layout.Load().findHeadChain()
	b.Run("write_base", func(b *testing.B) {
		start := getCPUTime()
		var size int64
		for b.Loop() {
			part := filePart{sources: listFileSources(version, head.listFiles())}
			file, err := c.history.writeFile(description{isBase: true, revision: c.version.Revision}, part)
			requireSuccess(b, err)
			size = file.Size
			c.history.config.Store.DiscardFiles([]checkpoint.File{file})
		}
		b.ReportMetric(float64(getCPUTime()-start)/float64(b.N*benchmarkKeyCount), "cpu-ns/item")
		b.ReportMetric(float64(size)/benchmarkKeyCount, "file-bytes/key")
	})
}

// BenchmarkWorkloadDisk replays 7 minutes of the workload's writes at a retention of 2 minutes, in virtual
// time, on a sample of cells. It scales the size of their files to one of 12 servers of a region.
func BenchmarkWorkloadDisk(b *testing.B) {
	const cellsPerClass, replicasPerServer = 6, 100
	const step, stepCount, retention = 5 * second, 84, 120 * second
	definition := loadWorkload(b)
	for b.Loop() {
		gigabytes := make([]float64, stepCount+1)
		for _, class := range definition.Classes {
			writesPerStep := int64(getCellWriteRate(definition, &class)) * step / second
			for range cellsPerClass {
				definition.Seed++
				cell := loadWorkloadCell(b, *definition, class)
				for index := range gigabytes {
					requireSuccess(b, cell.history.Maintain(newRetention(cell.version.Revision-retention)))
					_, size := cell.history.GetFileUsage()
					gigabytes[index] += float64(size) / 1e9 * class.KeyShare * replicasPerServer / cellsPerClass
					cell.writeUniform(b, writesPerStep, step)
					if index%12 == 11 {
						cell.flushHistory(b)
					}
				}
				cell.history.Close()
			}
		}
		b.ReportMetric(gigabytes[0], "loaded-GB")
		b.ReportMetric(gigabytes[12], "first-minute-GB")
		b.ReportMetric(slices.Max(gigabytes), "peak-GB")
	}
}

// BenchmarkWorkloadMaintenance measures merges and bases at the write rates of the workload, with the flush interval
// that the WAL of a node imposes at those rates.
func BenchmarkWorkloadMaintenance(b *testing.B) {
	const flushInterval, retention = 7 * second, 120 * second
	definition := loadWorkload(b)
	for _, class := range definition.Classes {
		name, _, _ := strings.Cut(class.KeyTemplate, "/")
		b.Run(name, func(b *testing.B) {
			cell := loadWorkloadCell(b, *definition, class)
			writesPerFlush := int64(getCellWriteRate(definition, &class)) * flushInterval / second
			var maintenanceTime time.Duration
			var headFileCount int
			var diskBytes int64
			for b.Loop() {
				cell.writeUniform(b, writesPerFlush, flushInterval)
				cell.flushHistory(b)
				start := getCPUTime()
				requireSuccess(b, cell.history.Maintain(newRetention(cell.version.Revision-retention)))
				maintenanceTime += getCPUTime() - start
				head, _ := cell.history.layout.Load().findHeadChain()
				headFileCount += len(head.listFiles())
				_, fileBytes := cell.history.GetFileUsage()
				diskBytes += fileBytes
			}
			b.ReportMetric(float64(maintenanceTime)/float64(int64(b.N)*writesPerFlush), "merge-ns/version")
			b.ReportMetric(float64(headFileCount)/float64(b.N), "head-files")
			b.ReportMetric(float64(diskBytes)/1e6/float64(b.N), "mean-MB")
		})
	}
}

// getCellWriteRate returns the writes per second to benchmarkKeyCount keys of class.
func getCellWriteRate(definition *workload.Workload, class *workload.Class) float64 {
	var writeWeight float64
	for operation, weight := range class.Mix {
		if workload.Operation(operation).IsWrite() {
			writeWeight += weight
		}
	}
	cellCount := float64(definition.KeyCount) * class.KeyShare / benchmarkKeyCount
	return definition.BaseRate * writeWeight / definition.GetWeight() / cellCount
}

// BenchmarkWorkloadFlush measures flushes and maintenance of each class, and of write-only.json with its skew.
func BenchmarkWorkloadFlush(b *testing.B) {
	definition := loadWorkload(b)
	writeOnly, err := workload.Load("../../../workloads/write-only.json")
	requireSuccess(b, err)
	for _, class := range append(definition.Classes, writeOnly.Classes...) {
		name, _, _ := strings.Cut(class.KeyTemplate, "/")
		b.Run(name, func(b *testing.B) { loadWorkloadCell(b, *definition, class).measureFlushes(b, class.WriteTheta) })
	}
}

func (c *workloadCell) measureFlushes(b *testing.B, theta float64) {
	var flushTime, maintenanceTime time.Duration
	versionCount := 0
	for b.Loop() {
		for ; c.history.GetUnflushedBytes() < flushBytes*7/8; versionCount++ {
			// This inverts the continuous approximation of a Zipf distribution.
			rank := math.Pow(1+c.random.Float64()*(math.Pow(benchmarkKeyCount, 1-theta)-1), 1/(1-theta))
			c.writeValue(b, c.keys[int(rank)*7919%benchmarkKeyCount])
		}
		start := getCPUTime()
		c.flushHistory(b)
		flushEnd := getCPUTime()
		requireSuccess(b, c.history.Maintain(newRetention(c.version.Revision)))
		flushTime += flushEnd - start
		maintenanceTime += getCPUTime() - flushEnd
	}
	b.ReportMetric(float64(flushTime)/float64(versionCount), "flush-ns/version")
	b.ReportMetric(float64(maintenanceTime)/float64(versionCount), "merge-ns/version")
}
