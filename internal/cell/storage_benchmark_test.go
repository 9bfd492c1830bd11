package cell

import (
	"errors"
	"runtime"
	"runtime/debug"
	"testing"

	"golang.org/x/sync/errgroup"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/cut"
	"github.com/muralto/cutline/internal/model/record"
	"github.com/muralto/cutline/internal/platform/filesystem"
	"github.com/muralto/cutline/internal/storage/arena"
	"github.com/muralto/cutline/internal/storage/checkpoint"
	"github.com/muralto/cutline/internal/storage/history"
)

// storedCell connects a cell to its history, as a replica does.
type storedCell struct {
	discardingObserver
	store    *checkpoint.Store
	versions *history.History
}

func newStoredCell(b *testing.B, memory *arena.Arena) *storedCell {
	store, err := checkpoint.Create(filesystem.System, b.TempDir(), checkpoint.Manifest{State: history.NewInitialState(nil)})
	if err != nil {
		b.Fatal(err)
	}
	versions, err := history.Open(history.Config{Store: store, Memory: memory})
	if err != nil {
		b.Fatal(err)
	}
	return &storedCell{store: store, versions: versions}
}

func (s *storedCell) HandleVersion(version *record.Record) { s.versions.Append(version) }

// flushState writes a delta and any base that is due, and retains only the head.
func (s *storedCell) flushState(b *testing.B, state *State) {
	defer state.Release()
	if err := errors.Join(s.versions.StartFlush(state.Revision).Run(checkpoint.Metadata{}, state), s.versions.Maintain(&cut.Retention{Floor: cut.NewUniformPositions(state.Revision)})); err != nil {
		b.Fatal(err)
	}
}

// BenchmarkSaturatedStorage adds history, flushes and bases to BenchmarkSaturatedNode.
// It needs about 20M iterations.
func BenchmarkSaturatedStorage(b *testing.B) {
	node := newBenchmarkNode(b, 10_400, 128, 0)
	setWrite := node.newSkewedPuts()
	stored := make([]*storedCell, benchmarkCellCount)
	for index := range stored {
		stored[index] = newStoredCell(b, node.memory)
		node.observers[index] = stored[index]
	}
	b.Run("put", func(b *testing.B) {
		node.runWrites(b, 64, 1_000_000, func(cellIndex int) (cutlinev1.OperationType, int) {
			if stored[cellIndex].versions.GetUnflushedBytes() > 12<<20+cellIndex<<15 {
				stored[cellIndex].flushState(b, node.cells[cellIndex].CaptureState())
			}
			return setWrite(cellIndex)
		})
	})
}

// BenchmarkRestart loads 30M keys into 96 cells on all CPUs, each from a base and from
// three deltas of 40,000 versions. All cells read the same files.
func BenchmarkRestart(b *testing.B) {
	const keysPerCell = 312_500
	node := newBenchmarkNode(b, 0, 170, 0.6)
	stored := newStoredCell(b, node.memory)
	row := record.Record{Version: 1}
	for _, versionCount := range []int{keysPerCell, 40_000, 40_000, 40_000} {
		for range versionCount {
			row.Revision++
			row.Key, row.Value = appendBenchmarkKey(row.Key[:0], int(row.Revision*7919%keysPerCell)), node.drawValue()
			stored.versions.Append(&row)
		}
		stored.flushState(b, &State{Revision: row.Revision})
	}
	for b.Loop() {
		b.StopTimer()
		debug.FreeOSMemory()
		b.StartTimer()
		var loaders errgroup.Group
		loaders.SetLimit(runtime.GOMAXPROCS(0))
		memory, start := new(arena.Arena), getCPUTime()
		for range benchmarkCellCount {
			loaders.Go(func() error {
				versions, err := history.Open(history.Config{Store: stored.store})
				if err != nil {
					return err
				}
				loaded, err := Restore((&State{}).Encode(), 1, memory)
				if err != nil {
					return err
				}
				return versions.LoadLatest(loaded.LoadRecord)
			})
		}
		if err := loaders.Wait(); err != nil {
			b.Fatal(err)
		}
		b.ReportMetric(float64(getCPUTime()-start)/(benchmarkCellCount*keysPerCell), "cpu-ns/key")
	}
}
