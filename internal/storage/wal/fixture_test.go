package wal

import (
	"bytes"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/tools/simulation/environment"
)

const (
	testDirectory    = "/data/wal"
	testSegmentBytes = 8 * sectorBytes
	testTargetBytes  = 5 * testSegmentBytes
)

type groupRecords = map[directory.GroupID][]Record

// fixture runs a log on a simulated machine, and keeps a model of what it must hold.
type fixture struct {
	t         *testing.T
	scheduler *environment.Scheduler
	machine   *environment.Machine
	disk      *environment.Disk
	process   *environment.Process
	random    *rand.Rand
	log       *Log

	segmentBytes    int64
	targetBytes     int64
	ignoresPressure bool
	pressures       [][]directory.GroupID
	failure         error

	// recovered is the result of the last Open, and calls are the appends since then.
	recovered            groupRecords
	calls                [][]Record
	acknowledgedCount    int
	acknowledgedSequence uint64
}

func newFixture(t *testing.T, seed uint64) *fixture {
	scheduler := environment.NewScheduler(seed)
	machine := environment.NewNetwork(scheduler).AddMachine("node")
	return &fixture{t: t, scheduler: scheduler, machine: machine, disk: machine.GetDisk(), random: scheduler.NewRandom(),
		segmentBytes: testSegmentBytes, targetBytes: testTargetBytes, recovered: groupRecords{}}
}

// startProcess kills the running process, if any, and returns the Config of a new one.
func (f *fixture) startProcess() Config {
	if f.process != nil {
		f.process.Kill()
	}
	f.process, f.failure = f.machine.StartProcess(), nil
	return Config{
		FS: f.process.GetFileSystem(), Directory: testDirectory, Executor: f.process.NewExecutor("wal", 1), Clock: f.process,
		SegmentBytes: f.segmentBytes, TargetBytes: f.targetBytes,
		OnPressure: f.handlePressure,
		OnFailure: func(err error) {
			if f.failure != nil {
				f.t.Fatalf("OnFailure(%v) follows OnFailure(%v)", err, f.failure)
			}
			f.failure = err
		},
	}
}

func (f *fixture) handlePressure(groups []directory.GroupID) {
	if len(groups) == 0 || !slices.IsSorted(groups) {
		f.t.Fatalf("OnPressure(%v): expected a sorted, non-empty list", groups)
	}
	f.pressures = append(f.pressures, groups)
	if !f.ignoresPressure {
		for _, group := range groups {
			f.appendRecords(Record{Group: group, IsBase: true, Payload: f.newPayload(16)})
		}
	}
}

func (f *fixture) requireNoError(err error) {
	f.t.Helper()
	if err != nil {
		f.t.Fatal(err)
	}
}

func (f *fixture) createLog() *fixture {
	f.t.Helper()
	var err error
	f.log, err = Create(f.startProcess())
	f.requireNoError(err)
	return f
}

// tryOpenLog restarts the process. If Open succeeds, its result must be that of a
// prefix of the calls that includes every acknowledged one.
func (f *fixture) tryOpenLog() error {
	f.t.Helper()
	log, actual, err := Open(f.startProcess())
	if err != nil {
		return err
	}
	if log.GetSyncedSequence() < f.acknowledgedSequence {
		f.t.Fatalf("synced sequence is %d, expected at least %d", log.GetSyncedSequence(), f.acknowledgedSequence)
	}
	expected := maps.Clone(f.recovered)
	for callCount := 0; callCount < f.acknowledgedCount || !areGroupsEqual(actual, expected); callCount++ {
		if callCount == len(f.calls) {
			f.t.Fatalf("the recovered records match no prefix of %d to %d calls", f.acknowledgedCount, len(f.calls))
		}
		for _, record := range f.calls[callCount] {
			switch {
			case record.IsRemoval:
				delete(expected, record.Group)
			case record.IsBase:
				expected[record.Group] = []Record{record}
			default:
				expected[record.Group] = append(slices.Clip(expected[record.Group]), record)
			}
		}
	}
	f.log, f.recovered, f.calls = log, actual, nil
	f.acknowledgedCount, f.acknowledgedSequence = 0, log.GetSyncedSequence()
	return nil
}

func (f *fixture) openLog() {
	f.t.Helper()
	f.requireNoError(f.tryOpenLog())
}

// openLogAfterCrashes opens the log, also if an armed crash interrupts Open.
func (f *fixture) openLogAfterCrashes() {
	f.t.Helper()
	if err := f.tryOpenLog(); errors.Is(err, environment.ErrCrashed) {
		f.openLog()
	} else {
		f.requireNoError(err)
	}
}

func areGroupsEqual(left, right groupRecords) bool {
	return maps.EqualFunc(left, right, areRecordsEqual)
}

func areRecordsEqual(left, right []Record) bool {
	return slices.EqualFunc(left, right, func(a, b Record) bool {
		return a.Group == b.Group && a.IsBase == b.IsBase && a.IsRemoval == b.IsRemoval && bytes.Equal(a.Payload, b.Payload)
	})
}

func (f *fixture) newPayload(size int) []byte {
	var seed [32]byte
	for index := range 8 {
		seed[index] = byte(f.random.Uint32())
	}
	payload := make([]byte, size)
	_, err := rand.NewChaCha8(seed).Read(payload)
	f.requireNoError(err)
	return payload
}

func (f *fixture) appendRecords(records ...Record) {
	index := len(f.calls)
	f.calls = append(f.calls, records)
	f.log.Append(records, func() {
		if index != f.acknowledgedCount || f.failure != nil {
			f.t.Fatalf("call %d is acknowledged after %d calls and failure %v", index, f.acknowledgedCount, f.failure)
		}
		f.acknowledgedCount, f.acknowledgedSequence = index+1, f.log.GetSyncedSequence()
	})
}

// writeBatch appends one record and waits until the log is idle.
func (f *fixture) writeBatch(group directory.GroupID, payloadBytes int) {
	f.appendRecords(Record{Group: group, Payload: f.newPayload(payloadBytes)})
	f.runUntilIdle()
}

func (f *fixture) runUntilIdle() { f.scheduler.RunFor(50 * time.Millisecond) }

func (f *fixture) requireAllAcknowledged() {
	f.t.Helper()
	if f.acknowledgedCount != len(f.calls) || f.failure != nil {
		f.t.Fatalf("%d of %d calls are acknowledged, failure %v", f.acknowledgedCount, len(f.calls), f.failure)
	}
}

// runWorkload makes callCount random calls, unless the log fails. Some batches hold
// several calls, and some exceed a segment.
func (f *fixture) runWorkload(callCount int) {
	for ; callCount > 0 && f.failure == nil && f.process.IsAlive(); callCount-- {
		records := make([]Record, f.random.IntN(4))
		for index := range records {
			size := f.random.IntN(700)
			if f.random.IntN(25) == 0 {
				size = f.random.IntN(2 * testSegmentBytes)
			}
			records[index] = Record{Group: directory.GroupID(f.random.IntN(4)), Payload: f.newPayload(size)}
			switch kind := f.random.IntN(40); {
			case kind == 0:
				records[index].IsRemoval = true
			case kind < 5:
				records[index].IsBase = true
			}
		}
		f.appendRecords(records...)
		f.scheduler.RunFor(time.Duration(f.random.IntN(30)) * time.Microsecond)
	}
	f.runUntilIdle()
}

// overwriteBytes durably replaces a part of the file at path, from outside the log.
func (f *fixture) overwriteBytes(path string, offset int64, data []byte) {
	f.t.Helper()
	file, err := f.startProcess().FS.OpenReadWrite(path)
	f.requireNoError(err)
	_, err = file.WriteAt(data, offset)
	f.requireNoError(errors.Join(err, file.Sync(), file.Close()))
}
