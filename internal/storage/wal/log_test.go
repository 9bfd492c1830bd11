package wal

import (
	"errors"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/platform/clock"
	"github.com/muralto/cutline/internal/platform/codec"
	"github.com/muralto/cutline/internal/platform/executor"
	"github.com/muralto/cutline/internal/platform/filesystem"
)

func TestQueuedCallsShareOneWriteAndSync(t *testing.T) {
	f := newFixture(t, 1).createLog()
	f.writeBatch(1, 10)
	f.process.SetExecutorStalled("wal", true)
	for range 10 {
		f.writeBatch(1, 100)
	}
	if stall, pending := f.log.GetStallDuration(), f.log.GetPendingBytes(); stall != 500*time.Millisecond || pending != 1030 {
		t.Fatalf("stall duration %v and %d pending bytes, expected 500ms and 1030", stall, pending)
	}
	before := f.disk.GetModificationCount()
	f.process.SetExecutorStalled("wal", false)
	f.runUntilIdle()
	f.requireAllAcknowledged()
	if count := f.disk.GetModificationCount() - before; count != 3 || f.acknowledgedSequence != 2 {
		t.Fatalf("%d operations and sequence %d, expected a write, a sync and a marker, and sequence 2", count, f.acknowledgedSequence)
	}
	if stall, pending := f.log.GetStallDuration(), f.log.GetPendingBytes(); stall != 0 || pending != 0 {
		t.Fatalf("an idle log has stall duration %v and %d pending bytes", stall, pending)
	}
}

func TestBarrierCausesNoFileOperation(t *testing.T) {
	f := newFixture(t, 1).createLog()
	f.writeBatch(1, 10)
	before := f.disk.GetModificationCount()
	f.appendRecords()
	f.log.Append(nil, nil)
	f.runUntilIdle()
	f.requireAllAcknowledged()
	if count := f.disk.GetModificationCount() - before; count != 0 || f.log.GetSyncedSequence() != 1 {
		t.Fatalf("%d operations and sequence %d, expected 0 and 1", count, f.log.GetSyncedSequence())
	}
}

func TestAppendDoesNotRetainRecordSlice(t *testing.T) {
	f := newFixture(t, 1).createLog()
	records := []Record{{Group: 7, Payload: []byte("payload")}}
	f.calls, f.acknowledgedCount = [][]Record{slices.Clone(records)}, 1
	f.log.Append(records, nil)
	clear(records)
	f.runUntilIdle()
	f.openLog()
}

func TestBatchesOfEverySize(t *testing.T) {
	f := newFixture(t, 1).createLog()
	sizes := []int{0, maxBatchBytes + testSegmentBytes}
	for offset := range 8 {
		sizes = append(sizes, sectorPayloadBytes-offset, 8*sectorPayloadBytes-offset)
	}
	f.ignoresPressure = true
	for _, size := range sizes {
		f.writeBatch(1<<40, size)
		f.requireAllAcknowledged()
		f.process.PowerLoss()
		f.openLog()
		f.appendRecords(Record{Group: 1 << 40, IsBase: true})
	}
}

func TestSegmentsAreRecycledWithinTarget(t *testing.T) {
	f := newFixture(t, 1).createLog()
	f.writeBatch(9, 10)
	identities := map[string]bool{}
	for range 1000 {
		f.writeBatch(1, 400)
		for _, file := range f.disk.ListFiles() {
			identity, err := f.disk.GetFileIdentity(file.Path)
			f.requireNoError(err)
			identities[identity] = true
		}
	}
	// The manifest, the target, the segment that exceeds it, and the spare.
	if limit := 1 + testTargetBytes/testSegmentBytes + 2; len(identities) > limit {
		t.Fatalf("%d files were created, expected at most %d", len(identities), limit)
	}
	if !slices.Equal(f.pressures[0], []directory.GroupID{1, 9}) {
		t.Fatalf("first OnPressure(%v), expected groups 1 and 9", f.pressures[0])
	}
	sequence := f.log.GetSyncedSequence()
	if f.openLog(); f.log.GetSyncedSequence() != sequence {
		t.Fatalf("sequence is %d after Open, expected %d", f.log.GetSyncedSequence(), sequence)
	}
}

func TestPressureRepeatsUntilGroupIsRemoved(t *testing.T) {
	f := newFixture(t, 1).createLog()
	f.ignoresPressure = true
	f.writeBatch(9, 10)
	f.writeBatch(1, testTargetBytes)
	f.appendRecords(Record{Group: 1, IsBase: true})
	f.scheduler.RunFor(3500 * time.Millisecond)
	if len(f.pressures) != 4 || !slices.Equal(f.pressures[3], []directory.GroupID{9}) {
		t.Fatalf("OnPressure calls are %v, expected 4, the last for group 9", f.pressures)
	}
	f.appendRecords(Record{Group: 9, IsRemoval: true})
	f.scheduler.RunFor(3 * time.Second)
	if len(f.pressures) != 4 || f.log.GetSizeBytes() != testSegmentBytes {
		t.Fatalf("%d OnPressure calls and %d bytes, expected 4 and one segment", len(f.pressures), f.log.GetSizeBytes())
	}
	f.openLog()
}

func TestCreateReplacesExistingLog(t *testing.T) {
	f := newFixture(t, 1).createLog()
	f.runWorkload(50)
	f.createLog().process.PowerLoss()
	f.calls, f.acknowledgedCount, f.acknowledgedSequence = nil, 0, 0
	f.openLog()
}

func TestCreateRejectsInvalidSegmentBytes(t *testing.T) {
	for _, segmentBytes := range []int64{-1024, sectorBytes, 5000} {
		config := newFixture(t, 1).startProcess()
		config.SegmentBytes = segmentBytes
		if _, err := Create(config); err == nil {
			t.Errorf("Create accepts SegmentBytes %d", segmentBytes)
		}
	}
}

func TestOpenRejectsNewerFormat(t *testing.T) {
	f := newFixture(t, 1).createLog()
	f.overwriteBytes(f.log.segments.getManifestPath(), 0, codec.Seal(paddedFormatVersion+1, f.log.segments.manifest.encodePayload()))
	if err := f.tryOpenLog(); !errors.Is(err, codec.ErrNewerFormat) || errors.Is(err, codec.ErrCorrupt) {
		t.Fatalf("Open returns %v, expected ErrNewerFormat", err)
	}
}

// createRealLog returns a log on the file system of the operating system.
func createRealLog(t testing.TB, executors *executor.Goroutines, segmentBytes int64) (*Log, Config) {
	config := Config{FS: filesystem.System, Directory: t.TempDir() + "/wal", Executor: executors.NewExecutor("wal", 1),
		Clock: clock.System{}, SegmentBytes: segmentBytes, OnFailure: func(err error) { panic(err) }}
	log, err := Create(config)
	if err != nil {
		t.Fatal(err)
	}
	return log, config
}

func TestConcurrentAppendsOnRealFileSystem(t *testing.T) {
	var executors executor.Goroutines
	log, config := createRealLog(t, &executors, 64<<10)
	expected := groupRecords{}
	var calls sync.WaitGroup
	for group := range directory.GroupID(8) {
		records := make([]Record, 500)
		for index := range records {
			records[index] = Record{Group: group, IsBase: index%100 == 0, Payload: codec.AppendUint(make([]byte, index), uint64(group))}
		}
		expected[group] = records[400:]
		calls.Go(func() {
			for index := range records {
				calls.Add(1)
				log.Append(records[index:index+1], calls.Done)
				log.GetStallDuration()
			}
		})
	}
	calls.Wait()
	executors.Stop()
	verifyRealLog(t, log, config, expected)
}

// verifyRealLog closes log, and requires Open to recover expected.
func verifyRealLog(t *testing.T, log *Log, config Config, expected groupRecords) {
	t.Helper()
	if err := log.Close(); err != nil {
		t.Fatal(err)
	}
	log, actual, err := Open(config)
	if err != nil || !areGroupsEqual(actual, expected) {
		t.Fatalf("Open returns error %v or unexpected records", err)
	}
	if err := log.Close(); err != nil {
		t.Fatal(err)
	}
}
