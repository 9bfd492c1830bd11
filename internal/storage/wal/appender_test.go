package wal

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/platform/codec"
	"github.com/muralto/cutline/internal/platform/executor"
	"github.com/muralto/cutline/internal/platform/filesystem"
)

// loopWriterTestName is the test whose fixtures append through a simulatedRing.
const loopWriterTestName = "TestLoopWriter"

// simulatedRing writes on an executor of its own, and reports the result on a loop.
type simulatedRing struct {
	kernel, loop executor.Executor
	appender     *Appender
	result       error
	writeCount   int
}

// attachRing gives the log of f an Appender with a simulatedRing.
func (f *fixture) attachRing() {
	f.ring = &simulatedRing{kernel: f.process.NewExecutor("kernel", 1), loop: f.process.NewExecutor("loop", 1)}
	f.ring.appender = f.log.NewAppender(f.ring.loop)
	f.ring.appender.setWriter(f.ring)
}

func (r *simulatedRing) StartWrite(file filesystem.File, data []byte, offset int64) bool {
	r.writeCount++
	// Like the kernel, it sometimes refuses a request.
	if r.writeCount%16 == 0 {
		return false
	}
	r.kernel.Post(func() {
		_, r.result = file.WriteAt(data, offset)
		r.kernel.Post(func() {
			if r.result == nil {
				r.result = file.SyncData()
			}
			r.loop.Post(r.appender.handleResult)
		})
	})
	return true
}

func (r *simulatedRing) TakeResult() (bool, error) { return true, r.result }
func (*simulatedRing) Close() error                { return nil }

// TestLoopWriter repeats the fault tests with a loop that submits the writes.
func TestLoopWriter(t *testing.T) {
	for name, test := range map[string]func(*testing.T){
		"CrashAtEveryOperation":   TestCrashAtEveryOperation,
		"RepeatedCrashes":         TestRepeatedCrashesIncludingDuringOpen,
		"ErrorAtEveryOperation":   TestErrorAtEveryOperation,
		"FailedSync":              TestFailedSyncIsNotRetried,
		"TornBatches":             TestTornBatchesAreNeverCombined,
		"BitFlips":                TestBitFlipInEverySyncedSectorIsDetected,
		"LostSectors":             TestLossOfEverySyncedSectorIsDetected,
		"MissingFiles":            TestMissingAndTruncatedFiles,
		"BaseRecordsOnFullDisk":   TestBaseRecordsFreeSpaceOnFullDisk,
		"FullDiskStalls":          TestFullDiskStallsUntilSpaceIsFreed,
		"RandomCapacities":        TestRandomCapacitiesWithCrashes,
		"Barrier":                 TestBarrierCausesNoFileOperation,
		"BatchesOfEverySize":      TestBatchesOfEverySize,
		"SegmentsAreRecycled":     TestSegmentsAreRecycledWithinTarget,
		"NeedsNoExecutorToAppend": verifyLoopNeedsNoExecutor,
	} {
		t.Run(name, test)
	}
}

func verifyLoopNeedsNoExecutor(t *testing.T) {
	f := newFixture(t, 1).createLog()
	f.process.SetExecutorStalled("wal", true)
	for range testSegmentBytes/sectorBytes - 1 {
		f.writeBatch(1, 100)
	}
	f.requireAllAcknowledged()
	f.process.PowerLoss()
	f.openLog()
}

func TestConcurrentLoopsOnRealFileSystem(t *testing.T) {
	var executors executor.Goroutines
	log, config := createRealLog(t, &executors, 256<<10)
	expected := groupRecords{}
	var loops sync.WaitGroup
	for group := range directory.GroupID(3) {
		random := rand.New(rand.NewPCG(uint64(group), 0))
		records := make([]Record, 300)
		for index := range records {
			payload := codec.AppendUint(make([]byte, random.IntN(10_000)), random.Uint64())
			records[index] = Record{Group: group, IsBase: index%100 == 0, Payload: payload}
		}
		expected[group] = records[200:]
		loop := executors.NewLoop(fmt.Sprint("loop", group))
		appender := log.NewAppender(loop)
		var appendNext func()
		appendNext = func() {
			if len(records) == 0 {
				loops.Done()
				return
			}
			appender.Append(records[:1], appendNext)
			records = records[1:]
		}
		loops.Add(1)
		loop.Post(appendNext)
	}
	loops.Wait()
	executors.Stop()
	verifyRealLog(t, log, config, expected)
}

func TestAppenderDoesNotAllocate(t *testing.T) {
	var executors executor.Goroutines
	log, config := createRealLog(t, &executors, 1<<20)
	records := []Record{{IsBase: true, Payload: make([]byte, 1000)}}
	appendAndWait := newSynchronousAppend(log, executors.NewLoop("loop"), records)
	if count := testing.AllocsPerRun(100, appendAndWait); count != 0 {
		t.Errorf("an append allocates %v times, expected 0", count)
	}
	executors.Stop()
	verifyRealLog(t, log, config, groupRecords{0: records})
}

// newSynchronousAppend returns a function that appends records on loop and waits until they are durable.
func newSynchronousAppend(log *Log, loop executor.Executor, records []Record) func() {
	appender := log.NewAppender(loop)
	durable := make(chan struct{}, 1)
	done := func() { durable <- struct{}{} }
	appendRecords := func() { appender.Append(records, done) }
	return func() {
		loop.Post(appendRecords)
		<-durable
	}
}
