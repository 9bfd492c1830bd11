package wal

import (
	"errors"
	"fmt"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/muralto/cutline/internal/platform/codec"
	"github.com/muralto/cutline/internal/tools/simulation/environment"
)

var crashKinds = []environment.CrashKind{environment.CrashKill, environment.CrashPowerLoss}

// forEachIndex runs scenario with index 0, 1, ... until it returns false.
func forEachIndex(t *testing.T, scenario func(index int) (isReached bool)) {
	index := 0
	defer func() { t.Logf("last index: %d", index) }()
	for scenario(index) {
		index++
	}
	if index == 0 {
		t.Fatal("the scenario did not reach its first fault")
	}
}

// verifyRecovery checks that the result of Open is durable and that the log works.
func (f *fixture) verifyRecovery() {
	f.t.Helper()
	f.openLog()
	f.process.PowerLoss()
	f.openLog()
	f.runWorkload(10)
	f.requireAllAcknowledged()
	f.process.PowerLoss()
	f.openLog()
}

func TestCrashAtEveryOperation(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			forEachIndex(t, func(index int) bool {
				f := newFixture(t, seed).createLog()
				f.disk.ArmCrash(index+1, crashKinds[min(seed, 1)])
				if f.runWorkload(70); f.process.IsAlive() {
					return false
				}
				f.verifyRecovery()
				return true
			})
		})
	}
}

func TestRepeatedCrashesIncludingDuringOpen(t *testing.T) {
	for seed := range uint64(30) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			f := newFixture(t, seed).createLog()
			for range 200 {
				f.process.Kill()
				f.disk.ArmCrash(1+f.random.IntN(40), crashKinds[f.random.IntN(2)])
				f.openLogAfterCrashes()
				f.runWorkload(10)
			}
		})
	}
}

func TestCrashDuringCreate(t *testing.T) {
	forEachIndex(t, func(index int) bool {
		f := newFixture(t, uint64(index))
		f.disk.ArmCrash(index+1, environment.CrashPowerLoss)
		if _, err := Create(f.startProcess()); err == nil {
			return false
		}
		if err := f.tryOpenLog(); err != nil && !errors.Is(err, codec.ErrCorrupt) {
			t.Fatalf("Open of a partial log returns %v, expected ErrCorrupt", err)
		}
		f.createLog().verifyRecovery()
		return true
	})
}

func TestErrorAtEveryOperation(t *testing.T) {
	for _, injected := range []error{syscall.EIO, syscall.ENOSPC} {
		t.Run(injected.Error(), func(t *testing.T) {
			forEachIndex(t, func(index int) bool {
				f := newFixture(t, 1).createLog()
				f.disk.InjectFault(environment.Fault{Operations: environment.OperationModify, SkipCount: index, FailureCount: 1, Err: injected})
				if f.runWorkload(70); f.disk.HasFaults() {
					return false
				}
				f.scheduler.RunFor(time.Second)
				if f.failure == nil && errors.Is(injected, syscall.ENOSPC) {
					f.requireAllAcknowledged()
				} else {
					f.requireStopped(injected)
				}
				f.verifyRecovery()
				return true
			})
		})
	}
}

// requireStopped checks that the log has failed with cause and does no further I/O.
func (f *fixture) requireStopped(cause error) {
	f.t.Helper()
	before := f.disk.GetModificationCount()
	f.appendRecords()
	f.writeBatch(1, 10)
	f.scheduler.RunFor(time.Second)
	if count := f.disk.GetModificationCount() - before; !errors.Is(f.failure, cause) || count != 0 {
		f.t.Fatalf("failure %v and %d later operations, expected %v and none", f.failure, count, cause)
	}
}

func TestFailedSyncIsNotRetried(t *testing.T) {
	f := newFixture(t, 1).createLog()
	f.disk.InjectFault(environment.Fault{Operations: environment.OperationSync, FailureCount: 1})
	f.writeBatch(1, 1000)
	if f.requireStopped(syscall.EIO); f.acknowledgedCount != 0 || f.log.GetSyncedSequence() != 0 {
		t.Fatalf("%d calls are acknowledged at sequence %d, expected none", f.acknowledgedCount, f.log.GetSyncedSequence())
	}
	// The batch is readable from clean pages, so only a rewrite makes it durable.
	if f.openLog(); len(f.recovered[1]) != 1 {
		t.Fatalf("recovered %d records, expected 1", len(f.recovered[1]))
	}
	f.process.PowerLoss()
	f.openLog()
}

func TestErrorAtEveryOperationOfOpen(t *testing.T) {
	forEachIndex(t, func(index int) bool {
		f := newFixture(t, 1).createLog()
		f.runWorkload(70)
		f.disk.InjectFault(environment.Fault{Operations: environment.OperationSync, FailureCount: 1})
		f.writeBatch(1, 1000)
		f.disk.InjectFault(environment.Fault{Operations: ^environment.Operation(0), SkipCount: index, FailureCount: 1})
		err := f.tryOpenLog()
		if f.disk.HasFaults() {
			return false
		}
		if !errors.Is(err, syscall.EIO) || errors.Is(err, codec.ErrCorrupt) {
			t.Fatalf("Open returns %v, expected EIO", err)
		}
		f.verifyRecovery()
		return true
	})
}

// Two torn batches of equal size at one position may together cover every sector.
func TestTornBatchesAreNeverCombined(t *testing.T) {
	tearConsecutiveBatches(t, testSegmentBytes, 100)
	// Open clears the rest of the tail's block, so only a batch that continues in another block leaves remains.
	tearConsecutiveBatches(t, 8*testSegmentBytes, 1000)
}

func tearConsecutiveBatches(t *testing.T, segmentBytes int64, seedCount uint64) {
	for seed := range seedCount {
		f := newFixture(t, seed)
		f.segmentBytes = segmentBytes
		f.createLog()
		for range 10 {
			f.writeBatch(1, 10)
			// Within a segment, operation 2 is the fsync and operation 3 is the marker.
			for _, operationCount := range []int{2, 2, 2, 3, 3} {
				f.disk.ArmCrash(operationCount, environment.CrashPowerLoss)
				f.writeBatch(1, 900)
				f.openLog()
			}
		}
	}
}

// newDamageFixture returns a stopped log that has recycled segments and ends with a
// batch of three sectors, and an image of its disk.
func newDamageFixture(t *testing.T, keepsMarker bool) (*fixture, *environment.Snapshot) {
	f := newFixture(t, 1).createLog()
	f.runWorkload(100)
	f.ignoresPressure = true
	f.writeBatch(1, 2*testSegmentBytes)
	f.writeBatch(1, 1000)
	f.requireAllAcknowledged()
	if f.process.Kill(); !keepsMarker {
		f.disk.SetDropsAllUnsynced(true)
		f.process.PowerLoss()
	}
	return f, f.disk.TakeSnapshot()
}

func (f *fixture) requireCorrupt(format string, arguments ...any) {
	f.t.Helper()
	if _, _, err := Open(f.startProcess()); !errors.Is(err, codec.ErrCorrupt) {
		f.t.Fatalf("Open after %s returns %v, expected ErrCorrupt", fmt.Sprintf(format, arguments...), err)
	}
}

func TestBitFlipInEverySyncedSectorIsDetected(t *testing.T) {
	for _, keepsMarker := range []bool{true, false} {
		f, snapshot := newDamageFixture(t, keepsMarker)
		segments := f.log.segments
		verifyFlip := func(path string, bitIndex int64) {
			f.disk.RestoreBlocks(snapshot)
			f.requireNoError(f.disk.FlipBit(path, bitIndex))
			f.requireCorrupt("a flip of bit %d in %s", bitIndex, path)
		}
		for position := segments.manifest.start.position; position < f.log.tail.position; position++ {
			for bitIndex := int64(0); bitIndex < 8*sectorBytes; bitIndex += 1 + f.random.Int64N(100) {
				verifyFlip(segments.getPath(segments.getNumber(position)), 8*segments.getOffset(position)+bitIndex)
			}
		}
		for bitIndex := range int64(8 * len(codec.Seal(formatVersion, segments.manifest.encodePayload()))) {
			verifyFlip(segments.getManifestPath(), bitIndex)
		}
	}
}

func TestLossOfEverySyncedSectorIsDetected(t *testing.T) {
	f, snapshot := newDamageFixture(t, true)
	segments := f.log.segments
	for position := segments.manifest.start.position; position < f.log.tail.position; position++ {
		f.disk.RestoreBlocks(snapshot)
		f.overwriteBytes(segments.getPath(segments.getNumber(position)), segments.getOffset(position), make([]byte, sectorBytes))
		f.requireCorrupt("zeroing position %d", position)
	}
}

// The marker may be in the block of the tail or in a later one, and a segment need not consist of whole blocks.
func TestMarkerProvesTheLastBatchAtEveryPosition(t *testing.T) {
	for _, sectorsPerSegment := range []int64{3, 24} {
		f := newFixture(t, 1)
		f.segmentBytes = sectorsPerSegment * sectorBytes
		f.ignoresPressure = true
		files := f.createLog().log.segments.segmentFiles
		for position := range uint64(2 * sectorsPerSegment) {
			f.writeBatch(1, 100)
			f.process.Kill()
			snapshot := f.disk.TakeSnapshot()
			f.overwriteBytes(files.getPath(files.getNumber(position)), files.getOffset(position), zeroSector[:])
			f.requireCorrupt("zeroing the last batch at position %d", position)
			f.disk.RestoreBlocks(snapshot)
			f.openLog()
		}
	}
}

func TestMissingAndTruncatedFiles(t *testing.T) {
	f, snapshot := newDamageFixture(t, false)
	var sparePaths []string
	for _, number := range f.log.segments.spares {
		sparePaths = append(sparePaths, f.log.segments.getPath(number))
	}
	for _, file := range f.disk.ListFiles() {
		for _, size := range []int64{-1, 0, file.Size / 2, file.Size - 1} {
			if f.disk.RestoreBlocks(snapshot); size < 0 {
				f.requireNoError(f.startProcess().FS.Remove(file.Path))
			} else {
				f.requireNoError(f.disk.TruncateFile(file.Path, size))
			}
			if !slices.Contains(sparePaths, file.Path) {
				f.requireCorrupt("truncating %s to %d bytes", file.Path, size)
				continue
			}
			branch := *f
			branch.verifyRecovery()
			branch.process.Kill()
		}
	}
	f.disk.Wipe()
	f.requireCorrupt("wiping the disk")
}

func TestBaseRecordsFreeSpaceOnFullDisk(t *testing.T) {
	f := newFixture(t, 1)
	f.targetBytes = 1 << 30
	f.createLog().disk.SetCapacity(f.disk.GetUsedBytes())
	for round := range 500 {
		if f.writeBatch(1, 400); round%97 == 0 {
			f.process.PowerLoss()
			f.openLog()
		}
		f.requireAllAcknowledged()
	}
	if len(f.pressures) < 50 {
		t.Fatalf("%d OnPressure calls, expected one for each of more than 50 segments", len(f.pressures))
	}
}

func TestFullDiskStallsUntilSpaceIsFreed(t *testing.T) {
	f := newFixture(t, 1).createLog()
	f.ignoresPressure = true
	f.disk.SetCapacity(0)
	for round := range 2 {
		for range 20 {
			f.appendRecords(Record{Group: 1, Payload: f.newPayload(400)})
		}
		f.scheduler.RunFor(2 * time.Second)
		if f.failure != nil || !f.log.IsDiskFull() || f.log.GetStallDuration() != 2*time.Second || len(f.pressures) == 0 {
			t.Fatalf("failure %v, IsDiskFull %v, stall duration %v, %d OnPressure calls",
				f.failure, f.log.IsDiskFull(), f.log.GetStallDuration(), len(f.pressures))
		}
		if round == 0 {
			if f.acknowledgedCount < 15 {
				t.Fatalf("%d calls are acknowledged, expected the 15 or more that fit", f.acknowledgedCount)
			}
			f.openLog()
		}
	}
	f.disk.SetCapacity(-1)
	f.scheduler.RunFor(time.Second)
	if f.requireAllAcknowledged(); f.log.IsDiskFull() {
		t.Fatal("IsDiskFull is true although the disk has space")
	}
	f.verifyRecovery()
}

func TestRandomCapacitiesWithCrashes(t *testing.T) {
	for seed := range uint64(20) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			f := newFixture(t, seed).createLog()
			for range 100 {
				f.disk.SetCapacity(f.random.Int64N(testTargetBytes))
				f.runWorkload(20)
				if f.random.IntN(2) == 0 {
					f.process.PowerLoss()
					f.openLog()
					continue
				}
				f.disk.SetCapacity(-1)
				f.scheduler.RunFor(time.Second)
				f.requireAllAcknowledged()
			}
		})
	}
}
