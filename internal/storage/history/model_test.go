package history

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/platform/codec"
	"github.com/muralto/cutline/internal/platform/filesystem"
	"github.com/muralto/cutline/internal/platform/filesystem/memoryfs"
)

// retention is what a reader may rely on.
type retention struct {
	floor  int64
	pinned []int64
}

type heldView struct {
	*View
	retention
	revision int64
}

// scenario is a seeded sequence of writes, reads, flushes, maintenance and faults.
type scenario struct {
	*harness
	retention
	random         *rand.Rand
	memory         memoryfs.FS
	failurePercent int
	views          []heldView
	pendingFlush   func() error
}

func (s *scenario) wrapDisk() filesystem.FS {
	return memoryfs.InjectErrors(s.memory, errorfs.InjectorFunc(func(errorfs.Op) error {
		if s.random.IntN(100) < s.failurePercent {
			return errorfs.ErrInjected
		}
		return nil
	}))
}

// generateKey returns keys that are prefixes of each other, contain 0x00 and 0xff, and
// differ only after 8 bytes. Short ones are hot.
func (s *scenario) generateKey() string {
	key := "k"
	for range s.random.IntN(4) {
		key += []string{"\x00", "a", "aaaaaaaaa", "b", "\xff"}[s.random.IntN(5)]
	}
	return key
}

func (s *scenario) writeBatch() {
	s.revision++
	for range 1 + s.random.IntN(1<<s.random.IntN(8)) {
		s.revision += int64(s.random.IntN(3)) // 0 repeats a revision, as a transaction does.
		value := ""
		if s.random.IntN(4) > 0 {
			value = fmt.Sprint(len(s.versions), strings.Repeat("v", s.random.IntN(1<<s.random.IntN(10))))
		}
		s.appendVersion(s.generateKey(), value)
	}
}

// choosePosition returns a revision near that of a version.
func (s *scenario) choosePosition() int64 {
	index := len(s.versions) - 1 - s.random.IntN(1+s.random.IntN(len(s.versions)))
	return s.versions[index].Revision - 1 + int64(s.random.IntN(3))
}

func (s *scenario) checkFailure(err error) {
	if err != nil && (s.failurePercent == 0 || !errors.Is(err, errorfs.ErrInjected) || errors.Is(err, codec.ErrCorrupt)) {
		s.Fatalf("unexpected error: %v", err)
	}
}

func (s *scenario) checkView(view heldView) {
	for _, position := range append([]int64{view.floor, view.revision, s.choosePosition(), s.choosePosition()}, view.pinned...) {
		position = min(position, view.revision)
		key := []byte(s.generateKey())
		keys := []keyspace.Range{
			{}, keyspace.NewKeyRange(key), keyspace.NewPrefixRange(key), {Start: key, End: []byte(s.generateKey())},
		}[s.random.IntN(4)]
		err := s.checkRead(view.View, keys, position)
		if isRetained := position >= view.floor || slices.Contains(view.pinned, position); isRetained || !errors.Is(err, ErrExpired) {
			s.checkFailure(err)
		}
	}
}

func (s *scenario) changeRetention() {
	position := min(s.choosePosition(), s.revision)
	switch s.random.IntN(5) {
	case 0:
		s.floor = s.revision
	case 1:
		s.floor = max(s.floor, position)
	case 2:
		if len(s.pinned) > 0 {
			index := s.random.IntN(len(s.pinned))
			s.pinned = slices.Concat(s.pinned[:index], s.pinned[index+1:])
		}
	default:
		if position >= s.floor && len(s.pinned) < 4 {
			s.pinned = slices.Compact(slices.Sorted(slices.Values(append([]int64{position}, s.pinned...))))
		}
	}
}

func (s *scenario) runStep() {
	switch choice := s.random.IntN(100); {
	case choice < 25:
		s.writeBatch()
	case choice < 30:
		s.revision += int64(s.random.IntN(100)) * second
	case choice < 55 && s.pendingFlush == nil:
		s.pendingFlush = s.startFlush()
	case choice < 55:
		s.checkFailure(s.pendingFlush())
		s.pendingFlush = nil
	case choice < 65:
		s.checkFailure(s.history.Maintain(newRetention(s.floor, s.pinned...)))
	case choice < 73:
		s.changeRetention()
	case choice < 88:
		s.views = append(s.views, heldView{s.history.NewView(), s.retention, s.revision})
		s.checkView(s.views[len(s.views)-1])
	case choice < 96 && len(s.views) > 0:
		s.checkView(s.views[0])
		s.views[0].Release()
		s.views = s.views[1:]
	case choice < 98:
		s.failurePercent = []int{0, 0, 2, 15}[s.random.IntN(4)]
	default:
		s.simulateCrash()
	}
}

func (s *scenario) simulateCrash() {
	durableRevision := s.history.GetFlushedRevision()
	s.memory = s.memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100 * s.random.IntN(2), RNG: rand.New(rand.NewPCG(0, 0))})
	s.failurePercent, s.views, s.pendingFlush = 0, nil, nil
	s.reopenHistory(s.wrapDisk())
	if s.history.GetFlushedRevision() < durableRevision {
		s.Fatalf("restart found revision %d after %d was durable", s.history.GetFlushedRevision(), durableRevision)
	}
}

func TestAgainstModel(t *testing.T) {
	for seed := range uint64(40) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			s := &scenario{random: rand.New(rand.NewPCG(seed, 0)), memory: memoryfs.NewCrashable()}
			config := Config{MinBaseIntervalBytes: 1 << (3 * s.random.IntN(8)), BlockBytes: 128 << s.random.IntN(6)}
			config.MaxInlineStateBytes = int(seed % 2) // 1 puts every state in a file.
			if seed%3 == 0 {
				config.Range = keyspace.Range{Start: []byte("ka"), End: []byte("kb\xff")}
			}
			s.harness = newHarness(t, s.wrapDisk(), config)
			s.writeBatch()
			for range 400 {
				s.runStep()
			}
			s.simulateCrash()
			s.flushHistory()
			s.runMaintenance(s.floor, s.pinned...)
			if size := s.history.GetUnflushedBytes(); size != 0 {
				t.Fatalf("%d bytes are unflushed after a flush", size)
			}
			if fileCount, _ := measureDisk(t, s.memory); fileCount != len(s.getManifest().Files)+1 {
				t.Fatalf("directory has %d files; the manifest lists %d", fileCount, len(s.getManifest().Files))
			}
		})
	}
}
