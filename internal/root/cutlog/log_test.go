package cutlog

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/muralto/cutline/internal/model/cut"
	"github.com/muralto/cutline/internal/platform/codec"
	"github.com/muralto/cutline/internal/storage/checkpoint"
	"github.com/muralto/cutline/internal/tools/simulation/environment"
)

const storePath = "/root"

// fixture holds a Log and its model, which is the list of all cuts.
type fixture struct {
	t         *testing.T
	scheduler *environment.Scheduler
	machine   *environment.Machine
	random    *rand.Rand
	log       *Log

	cuts             []*cut.Cut // by number
	floorNumber      uint64
	isCheckpointing  bool
	pendingScanCount int
	mergeFileCount   int
	mergeErr         error
}

func newFixture(t *testing.T, seed uint64) *fixture {
	scheduler := environment.NewScheduler(seed)
	f := &fixture{
		t: t, scheduler: scheduler, machine: environment.NewNetwork(scheduler).AddMachine("node"), random: scheduler.NewRandom(),
		cuts: []*cut.Cut{cut.New(0, 0, cut.Positions{Starts: [][]byte{nil, {1}, {2}}, Values: make([]int64, 3)})},
	}
	_, err := checkpoint.Create(f.machine.StartProcess().GetFileSystem(), storePath, checkpoint.Manifest{})
	f.assertNoError(err)
	f.restartLog()
	return f
}

func (f *fixture) assertNoError(err error) {
	f.t.Helper()
	if err != nil {
		f.t.Fatal(err)
	}
}

// restartLog loses power, opens the last checkpoint and replays the later cuts. The
// manifest holds the latest cut number as Index, and the floor as Term.
func (f *fixture) restartLog() {
	f.machine.PowerLoss()
	process := f.machine.StartProcess()
	store, err := checkpoint.Open(process.GetFileSystem(), storePath)
	f.assertNoError(err)
	version := store.Acquire()
	defer version.Release()
	process.SetExecutorDelay("flush", 3*time.Millisecond)
	process.SetExecutorDelay("read", time.Millisecond)
	f.log, err = Open(Config{
		Store: store, Loop: process.NewExecutor("loop", 1), FlushWorkers: process.NewExecutor("flush", 1),
		ReadWorkers: process.NewExecutor("read", 4), SegmentCutCount: 1 + f.random.IntN(8),
		MergeFileCount: f.mergeFileCount, OnMergeError: func(err error) { f.mergeErr = err },
	}, version.Manifest.Term, f.cuts[version.Manifest.Index])
	f.assertNoError(err)
	for _, replayed := range f.cuts[version.Manifest.Index+1:] {
		f.log.Append(replayed)
	}
	f.log.SetFloor(f.floorNumber)
	f.isCheckpointing, f.pendingScanCount = false, 0
}

func (f *fixture) getLatest() *cut.Cut { return f.cuts[len(f.cuts)-1] }

// appendCut advances the ranges at different rates, and occasionally splits one.
func (f *fixture) appendCut() {
	latest := f.getLatest()
	positions := latest.Positions.Clone()
	if count := len(positions.Values); f.random.IntN(200) == 0 {
		positions.Starts = append(slices.Clip(positions.Starts), []byte{byte(count)})
		positions.Values = append(positions.Values, positions.Values[count-1])
	}
	sealedAt := latest.SealedAt + f.random.Int64N(3)
	for index := range positions.Values {
		if f.random.IntN(1+index*15) == 0 {
			positions.Values[index] = sealedAt
		}
	}
	f.cuts = append(f.cuts, cut.New(latest.Number+1, sealedAt, positions))
	f.log.Append(f.getLatest())
}

func (f *fixture) startCheckpoint() {
	if !f.isCheckpointing {
		f.isCheckpointing = true
		metadata := checkpoint.Metadata{Index: f.getLatest().Number, Term: f.floorNumber}
		f.log.Checkpoint(metadata, func() []byte { return nil }, func(error) { f.isCheckpointing = false })
	}
}

func (f *fixture) finishWork() {
	if !f.scheduler.RunUntil(time.Minute, func() bool { return !f.isCheckpointing && !f.log.isMerging && f.pendingScanCount == 0 }) {
		f.t.Fatal("a checkpoint or a scan did not finish")
	}
}

func (f *fixture) startRandomScan() {
	target, key := f.cuts[f.floorNumber+f.random.Uint64N(uint64(len(f.cuts))-f.floorNumber)], []byte{byte(f.random.IntN(4))}
	query := []cut.Query{
		{MinNumber: target.Number}, {MinSealedAt: target.SealedAt}, {MinWatermark: target.Watermark},
		{Key: key, MinPosition: target.Positions.GetPosition(key)},
	}[f.random.IntN(4)]
	first := slices.IndexFunc(f.cuts, func(candidate *cut.Cut) bool {
		return candidate.Number >= max(query.MinNumber, 1) && candidate.SealedAt >= query.MinSealedAt &&
			slices.Min(candidate.Positions.Values) >= query.MinWatermark && candidate.Positions.GetPosition(key) >= query.MinPosition
	})
	if first < max(int(f.floorNumber), 1) {
		return
	}
	expected := f.cuts[first:min(len(f.cuts), first+1+f.random.IntN(20))]
	var visited []*cut.Cut
	f.pendingScanCount++
	f.log.Scan(query, func(current *cut.Cut) bool {
		visited = append(visited, current.Clone())
		return len(visited) < len(expected)
	}, func(err error) {
		if f.pendingScanCount--; err != nil || !reflect.DeepEqual(visited, expected) {
			f.t.Fatalf("scan of %+v returned %d cuts and error %v, expected %d cuts from %d", query, len(visited), err, len(expected), first)
		}
	})
}

// Scans overlap with checkpoints, which fail or are interrupted by a power loss.
func TestLogMatchesModel(t *testing.T) {
	for seed := range uint64(20) {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			f := newFixture(t, seed)
			f.mergeFileCount = int(seed % 2)
			for range 3000 {
				switch choice := f.random.IntN(100); {
				case choice < 40:
					f.appendCut()
				case choice < 70:
					f.startRandomScan()
				case choice < 76:
					f.startCheckpoint()
				case choice < 78:
					f.floorNumber = max(f.floorNumber, f.getLatest().Number-min(f.getLatest().Number, f.random.Uint64N(500)))
					f.log.SetFloor(f.floorNumber)
				case choice < 79:
					f.machine.GetDisk().InjectFault(environment.Fault{Operations: environment.OperationModify, SkipCount: f.random.IntN(10), FailureCount: 1})
				case choice < 80:
					f.machine.GetDisk().ClearFaults()
					f.restartLog()
				default:
					f.scheduler.RunFor(time.Millisecond)
				}
			}
			f.finishWork()
		})
	}
}

func TestMemoryAndFilesStayLevel(t *testing.T) {
	const retainedCutCount, cutsPerCheckpoint = 200, 50
	f := newFixture(t, 1)
	for range 40 {
		for range cutsPerCheckpoint {
			f.appendCut()
		}
		f.floorNumber = max(f.getLatest().Number, retainedCutCount) - retainedCutCount
		f.log.SetFloor(f.floorNumber)
		f.startCheckpoint()
		f.finishWork()
	}
	// The files are those of the window, the one that ends with the floor, and the manifest.
	if fileCount, expected := len(f.machine.GetDisk().ListFiles()), retainedCutCount/cutsPerCheckpoint+2; fileCount != expected {
		t.Errorf("the store has %d files, expected %d", fileCount, expected)
	}
	if f.log.GetUnwrittenBytes() != 0 || len(f.log.unwritten) > 0 || len(f.log.recent) > f.log.config.SegmentCutCount {
		t.Errorf("the log holds %d unwritten bytes, %d segments and %d decoded cuts", f.log.GetUnwrittenBytes(), len(f.log.unwritten), len(f.log.recent))
	}
}

// Every cut stays readable through two levels of merges, which the floor and restarts interrupt.
func TestLongLogNeedsFewFiles(t *testing.T) {
	const checkpointCount, retainedCutCount = 1200, 3000
	f := newFixture(t, 1)
	f.mergeFileCount = 8
	f.restartLog()
	for round := range checkpointCount {
		for range 3 {
			f.appendCut()
		}
		f.floorNumber = max(f.getLatest().Number, retainedCutCount) - retainedCutCount
		f.log.SetFloor(f.floorNumber)
		f.startCheckpoint()
		for range 4 {
			f.startRandomScan()
			f.scheduler.RunFor(time.Millisecond)
		}
		if round%97 == 96 {
			f.restartLog()
		}
		f.finishWork()
		f.assertNoError(f.mergeErr)
		if fileCount := len(f.machine.GetDisk().ListFiles()); fileCount > 2*maxMergeInputs+8 {
			t.Fatalf("after %d checkpoints the store has %d files", round+1, fileCount)
		}
	}
	for _, number := range []uint64{f.floorNumber, f.floorNumber, f.floorNumber + 1} {
		var found *cut.Cut
		f.log.Find(cut.Query{MinNumber: number}, func(result *cut.Cut, _ error) { found = result })
		if f.scheduler.RunFor(time.Second); !reflect.DeepEqual(found, f.cuts[number]) {
			t.Fatalf("cut %d is %+v, expected %+v", number, found, f.cuts[number])
		}
	}
}

func TestDamageIsReportedAsCorruption(t *testing.T) {
	f := newFixture(t, 1)
	for range 30 {
		f.appendCut()
	}
	f.startCheckpoint()
	f.finishWork()
	for _, file := range f.machine.GetDisk().ListFiles() {
		if !strings.HasSuffix(file.Path, "manifest") {
			f.assertNoError(f.machine.GetDisk().FlipBit(file.Path, 40))
		}
	}
	var findErr error
	f.log.Find(cut.Query{MinNumber: 1}, func(_ *cut.Cut, err error) { findErr = err })
	f.scheduler.RunFor(time.Second)
	_, openErr := Open(f.log.config, 0, f.cuts[29])
	if !errors.Is(findErr, codec.ErrCorrupt) || !errors.Is(openErr, codec.ErrCorrupt) {
		t.Fatalf("Find returned %v and Open with another latest cut returned %v, expected corruption errors", findErr, openErr)
	}
}

func FuzzDecodeIndex(f *testing.F) {
	f.Add((&logFile{segmentCount: 1, indexBytes: 20}).encodeDescription(), codec.AppendInt(cut.Header{Number: 9}.AppendTo(nil), 80))
	f.Fuzz(func(t *testing.T, description, index []byte) {
		file, _ := decodeFile(checkpoint.File{Number: 1, Size: 100, Description: description})
		segments, _ := decodeIndex(index, &file)
		for _, entry := range segments {
			if entry.location.size < 0 || entry.location.offset+entry.location.size > 100 {
				t.Fatalf("segment %+v lies outside its file", entry)
			}
		}
	})
}
