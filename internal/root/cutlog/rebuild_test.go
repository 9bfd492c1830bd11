package cutlog

import (
	"errors"
	"reflect"
	"testing"

	"github.com/muralto/cutline/internal/model/cut"
	"github.com/muralto/cutline/internal/platform/codec"
	"github.com/muralto/cutline/internal/storage/checkpoint"
	"github.com/muralto/cutline/internal/tools/simulation/environment"
)

// newReplicaFixture returns a log of cuts, with one file for each cutsPerFile of them.
func newReplicaFixture(t *testing.T, cuts []*cut.Cut, cutsPerFile int) *fixture {
	f := newFixture(t, 2)
	for index, next := range cuts {
		f.cuts = append(f.cuts, next)
		if f.log.Append(next); (index+1)%cutsPerFile == 0 || index == len(cuts)-1 {
			f.startCheckpoint()
			f.finishWork()
		}
	}
	return f
}

// importCorruptFiles copies the checkpoint of source with a flipped bit at offsetPercent of each file, rebuilds those
// from local, and returns the cuts of the reopened copy.
func importCorruptFiles(source, local *fixture, offsetPercent int) (cuts []*cut.Cut, err error) {
	version := source.log.config.Store.Acquire()
	defer version.Release()
	fileSystem := environment.NewDisk(1).Mount()
	imported, err := checkpoint.NewImport(fileSystem, storePath, version.Manifest)
	source.assertNoError(err)
	imported.SetRebuild(func(corrupt checkpoint.CorruptFile, writer *checkpoint.FileWriter) (checkpoint.File, error) {
		return RebuildFile(local.log.config.Store, corrupt, writer)
	})
	for _, file := range version.Manifest.Files {
		content, err := version.ReadFile(file.Number)
		source.assertNoError(err)
		content[(len(content)-1)*offsetPercent/100] ^= 1
		if err := imported.WriteChunk(content); err != nil {
			return nil, err
		}
		// A further round of the copy must keep the rebuilt file.
		source.assertNoError(imported.Continue(version.Manifest))
	}
	_, err = imported.Finish()
	source.assertNoError(err)
	store, err := checkpoint.Open(fileSystem, storePath)
	source.assertNoError(err)
	copied := &view{version: store.Acquire(), caches: new(fileCaches)}
	for _, file := range copied.version.Manifest.Files {
		source.assertNoError(copied.version.VerifyFile(file.Number))
	}
	source.assertNoError(copied.scanCuts(&cut.Query{}, func(current *cut.Cut) bool {
		cuts = append(cuts, current.Clone())
		return true
	}))
	return cuts, nil
}

func generateCuts(t *testing.T, seed uint64, cutCount int) []*cut.Cut {
	f := newFixture(t, seed)
	for range cutCount {
		f.appendCut()
	}
	return f.cuts[1:]
}

// These offsets are in the first segment of a file, and in its index.
const firstSegmentPercent, indexPercent = 0, 100

func TestCorruptFilesOfCopyAreRebuiltFromLocalFiles(t *testing.T) {
	expected := generateCuts(t, 1, 2000)
	for _, offsetPercent := range []int{firstSegmentPercent, 50, indexPercent} {
		source, local := newReplicaFixture(t, expected, 700), newReplicaFixture(t, expected, 130)
		cuts, err := importCorruptFiles(source, local, offsetPercent)
		if err != nil || !reflect.DeepEqual(cuts, expected) {
			t.Fatalf("the copy with offsetPercent %d returned error %v and %d cuts, which differ from the %d expected",
				offsetPercent, err, len(cuts), len(expected))
		}
	}
}

func TestRebuildKeepsIntactSegmentsOfCorruptFile(t *testing.T) {
	expected := generateCuts(t, 1, 300)
	damaged := newReplicaFixture(t, expected, 50)
	damaged.assertNoError(damaged.machine.GetDisk().FlipBit(storePath+"/00000003.data", 100))
	for name, local := range map[string]*fixture{"lagging": newReplicaFixture(t, expected[:299], 50), "damaged": damaged} {
		cuts, err := importCorruptFiles(newReplicaFixture(t, expected, 300), local, firstSegmentPercent)
		if err != nil || !reflect.DeepEqual(cuts, expected) {
			t.Errorf("the copy with %s local files returned error %v and %d cuts, which differ from the %d expected",
				name, err, len(cuts), len(expected))
		}
	}
}

func TestRebuildFailsWithoutIntactCopyOfCut(t *testing.T) {
	cuts := generateCuts(t, 1, 300)
	collected := newReplicaFixture(t, cuts, 50)
	collected.log.SetFloor(60)
	collected.startCheckpoint()
	collected.finishWork()
	damaged := newReplicaFixture(t, cuts, 50)
	damaged.assertNoError(damaged.machine.GetDisk().FlipBit(storePath+"/00000001.data", 100))
	for name, local := range map[string]*fixture{
		"empty": newFixture(t, 1), "lagging": newReplicaFixture(t, cuts[:1], 50), "collected": collected, "damaged": damaged,
		"diverged": newReplicaFixture(t, generateCuts(t, 3, 300), 50),
	} {
		for _, offsetPercent := range []int{firstSegmentPercent, indexPercent} {
			_, err := importCorruptFiles(newReplicaFixture(t, cuts, 300), local, offsetPercent)
			if !errors.Is(err, codec.ErrCorrupt) {
				t.Errorf("the copy with %s local files and offsetPercent %d returned %v, expected ErrCorrupt",
					name, offsetPercent, err)
			}
		}
	}
}
