package history

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/model/record"
	"github.com/muralto/cutline/internal/platform/filesystem"
	"github.com/muralto/cutline/internal/platform/filesystem/memoryfs"
	"github.com/muralto/cutline/internal/storage/checkpoint"
)

const (
	// An hour of a cell at 1,250 writes/s has about 80 files.
	longFileCount = 100 * 80
	// A base is due after about deltasPerBase deltas.
	deltasPerBase = 6
)

// writeInterval writes a base of all keys and deltaCount deltas, all of full size. It returns
// the revision in the middle of each delta.
func (c *benchmarkCell) writeInterval(b *testing.B, deltaCount int) (positions []int64) {
	for _, key := range c.keys {
		c.writeKey(key)
	}
	c.flushHistory(b)
	requireSuccess(b, c.history.Maintain(newRetention(0)))
	for range deltaCount {
		c.writeSkewed(versionsPerFlush)
		c.flushHistory(b)
		positions = append(positions, c.version.Revision-versionsPerFlush/2)
	}
	return positions
}

// reopenHistory continues on fileSystem at path.
func (c *benchmarkCell) reopenHistory(b *testing.B, fileSystem filesystem.FS, path string) {
	store, err := checkpoint.Open(fileSystem, path)
	requireSuccess(b, err)
	c.history, err = Open(Config{Store: store, MinBaseIntervalBytes: 1})
	requireSuccess(b, err)
}

// BenchmarkLongHistory compares reads at the oldest and the latest position of a cell with 100
// times the usual files. The files at both ends have their full size. Those between are small,
// and are built in memory, since full ones would take 200 GB. A position needs a base and 1 to
// deltasPerBase deltas, of which the newest is in memory for the latest position.
func BenchmarkLongHistory(b *testing.B) {
	cell, memory, path := newBenchmarkCell(b), memoryfs.New(), b.TempDir()
	_, err := checkpoint.Create(memory, storePath, checkpoint.Manifest{State: NewInitialState(nil)})
	requireSuccess(b, err)
	cell.reopenHistory(b, memory, storePath)
	oldest := cell.writeInterval(b, deltasPerBase)
	cell.version.Deleted = true
	cell.writeInterval(b, 0)
	cell.version.Deleted = false
	for fileCount := 0; fileCount < longFileCount; fileCount, _ = cell.history.GetFileUsage() {
		cell.writeKey(cell.keys[0])
		cell.flushHistory(b)
		requireSuccess(b, cell.history.Maintain(newRetention(0)))
	}
	cell.writeInterval(b, 0)
	_, err = vfs.Clone(memory.FS, vfs.Default, storePath, path)
	requireSuccess(b, err)

	b.Run("open", func(b *testing.B) {
		for b.Loop() {
			cell.reopenHistory(b, filesystem.System, path)
		}
	})
	cell.reopenHistory(b, filesystem.System, path)
	b.Run("plan", func(b *testing.B) {
		retention := newRetention(oldest[0])
		for b.Loop() {
			cell.history.newPlanner(cell.history.layout.Load(), retention).planJob()
		}
	})
	b.Run("update_manifest", func(b *testing.B) {
		for b.Loop() {
			cell.flushHistory(b)
		}
		b.ReportMetric(float64(len(cell.history.layout.Load().manifest.Encode())), "manifest-bytes")
	})
	for deltaCount := 1; deltaCount <= deltasPerBase; deltaCount++ {
		cell.writeSkewed(versionsPerFlush / 2)
		if deltaCount == 1 || deltaCount == deltasPerBase/2 || deltaCount == deltasPerBase {
			for _, rowCount := range []int{1, 200, 4000} {
				name := fmt.Sprintf("deltas=%d/rows=%d", deltaCount, rowCount)
				b.Run("oldest/"+name, func(b *testing.B) { cell.measureReads(b, oldest[deltaCount-1], rowCount) })
				b.Run("latest/"+name, func(b *testing.B) { cell.measureReads(b, cell.version.Revision, rowCount) })
			}
		}
		cell.writeSkewed(versionsPerFlush / 2)
		cell.flushHistory(b)
	}
}

func (c *benchmarkCell) measureReads(b *testing.B, position int64, rowCount int) {
	read := func() {
		keys, readCount := keyspace.NewKeyRange(c.keys[c.random.IntN(benchmarkKeyCount-rowCount)]), 0
		if rowCount > 1 {
			keys.End = nil
		}
		view := c.history.NewView()
		defer view.Release()
		requireSuccess(b, view.Read(keys, position, func(*record.Record) bool {
			readCount++
			return readCount < rowCount
		}))
		if readCount != rowCount {
			b.Fatalf("read %d rows, expected %d", readCount, rowCount)
		}
	}
	read() // It loads the indexes.
	for b.Loop() {
		read()
	}
}
