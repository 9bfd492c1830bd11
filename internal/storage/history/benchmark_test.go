package history

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/model/record"
	"github.com/muralto/cutline/internal/platform/filesystem"
	"github.com/muralto/cutline/internal/storage/checkpoint"
)

const (
	benchmarkKeyCount = 375_000
	skewedKeyCount    = 1 << 20
	keyBytes          = 38
	// versionsPerFlush is about 16 MiB.
	versionsPerFlush = 60_000
)

func getCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // The arguments are valid.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// benchmarkCell has 38-byte keys and 200-byte values, on the real file system.
type benchmarkCell struct {
	history *History
	keys    [][]byte
	random  *rand.Rand
	// skewedKeys holds a sequence of keys with a Zipf distribution.
	skewedKeys []byte
	version    record.Record
}

func newBenchmarkCell(b *testing.B) *benchmarkCell {
	store, err := checkpoint.Create(filesystem.System, b.TempDir(), checkpoint.Manifest{State: NewInitialState(nil)})
	requireSuccess(b, err)
	cell := &benchmarkCell{random: rand.New(rand.NewPCG(1, 1)), version: record.Record{Value: make([]byte, 200), Revision: 1 << 50}}
	skew := rand.NewZipf(cell.random, 1.01, 1, benchmarkKeyCount-1)
	cell.history, err = Open(Config{Store: store})
	requireSuccess(b, err)
	for index := range benchmarkKeyCount {
		cell.keys = append(cell.keys, fmt.Appendf(nil, "/tenants/%08d/resources/%010d", index/200, index))
	}
	for range skewedKeyCount {
		cell.skewedKeys = append(cell.skewedKeys, cell.keys[skew.Uint64()*7919%benchmarkKeyCount]...)
	}
	return cell
}

func (c *benchmarkCell) writeKey(key []byte) {
	c.version.Key = key
	c.version.Revision++
	c.history.Append(&c.version)
}

func (c *benchmarkCell) writeSkewed(count int) {
	for range count {
		offset := int(c.version.Revision%skewedKeyCount) * keyBytes
		c.writeKey(c.skewedKeys[offset : offset+keyBytes])
	}
}

func (c *benchmarkCell) flushHistory(b *testing.B) {
	requireSuccess(b, c.history.StartFlush(c.version.Revision).Run(checkpoint.Metadata{}, strings.NewReader("")))
}

func (c *benchmarkCell) countRows(b *testing.B, keys keyspace.Range, limit int) (rowCount int) {
	view := c.history.NewView()
	defer view.Release()
	requireSuccess(b, view.Read(keys, c.version.Revision, func(*record.Record) bool {
		rowCount++
		return rowCount < limit
	}))
	return rowCount
}

// BenchmarkWrite measures the cost of a version: append, flush and maintenance.
func BenchmarkWrite(b *testing.B) {
	cell := newBenchmarkCell(b)
	b.ReportAllocs()
	start := getCPUTime()
	for b.Loop() {
		cell.writeSkewed(versionsPerFlush)
		cell.flushHistory(b)
		requireSuccess(b, cell.history.Maintain(newRetention(cell.version.Revision)))
	}
	b.ReportMetric(float64(getCPUTime()-start)/float64(b.N*versionsPerFlush), "cpu-ns/version")
}

// BenchmarkRead reads a base, 5 deltas and half a flush in memory.
func BenchmarkRead(b *testing.B) {
	cell := newBenchmarkCell(b)
	for _, key := range cell.keys {
		cell.writeKey(key)
	}
	cell.flushHistory(b)
	requireSuccess(b, cell.history.Maintain(newRetention(cell.version.Revision)))
	for range 5 {
		cell.writeSkewed(versionsPerFlush)
		cell.flushHistory(b)
	}
	cell.writeSkewed(versionsPerFlush / 2)
	for _, rowCount := range []int{1, 200, 4000} {
		b.Run(fmt.Sprint("rows=", rowCount), func(b *testing.B) {
			b.ReportAllocs()
			start := getCPUTime()
			for b.Loop() {
				cell.writeSkewed(1)
				keys := keyspace.NewKeyRange(cell.keys[cell.random.IntN(benchmarkKeyCount-rowCount)])
				if rowCount > 1 {
					keys.End = nil
				}
				if actual := cell.countRows(b, keys, rowCount); actual != rowCount {
					b.Fatalf("read %d rows, expected %d", actual, rowCount)
				}
			}
			b.ReportMetric(float64(getCPUTime()-start)/float64(b.N), "cpu-ns/op")
		})
	}
	b.Run("open_and_load", func(b *testing.B) {
		start := getCPUTime()
		for b.Loop() {
			opened, err := Open(cell.history.config)
			requireSuccess(b, err)
			requireSuccess(b, opened.LoadLatest(func(*record.Record) {}))
		}
		b.ReportMetric(float64(getCPUTime()-start)/float64(b.N*benchmarkKeyCount), "cpu-ns/key")
	})
}

// BenchmarkReplay reads one delta in pages of 64 KiB: the oldest and the newest of 30, which stand for half an hour.
func BenchmarkReplay(b *testing.B) {
	const deltaCount = 30
	cell := newBenchmarkCell(b)
	cell.history.config.SkipsCompression = true
	for range deltaCount {
		cell.writeSkewed(versionsPerFlush)
		cell.flushHistory(b)
	}
	view := cell.history.NewView()
	defer view.Release()
	for _, test := range []struct {
		age, limitMiB int64
		withPrevious  bool
	}{{1, 0, false}, {1, 1, false}, {1, 4, false}, {1, 32, false}, {deltaCount - 1, 32, false}, {1, 32, true}} {
		name := fmt.Sprintf("age=%d/limit=%dMiB/previous=%v", test.age, test.limitMiB, test.withPrevious)
		measureCPU(b, name, versionsPerFlush, func(b *testing.B) {
			cell.history.config.ReplayBuffer = newReplayBuffer(test.limitMiB << 20)
			query := ChangeQuery{After: cell.version.Revision - test.age*versionsPerFlush, MaxBytes: 64 << 10, WithPrevious: test.withPrevious}
			for end := query.After + versionsPerFlush; query.After < end; {
				page, err := view.ReadChanges(query, end)
				requireSuccess(b, err)
				query.After = page.Position
			}
		})
	}
}
