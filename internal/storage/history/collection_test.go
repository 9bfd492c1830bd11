package history

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/muralto/cutline/internal/model/cut"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/model/record"
	"github.com/muralto/cutline/internal/platform/codec"
	"github.com/muralto/cutline/internal/platform/filesystem/memoryfs"
)

func (h *harness) maintainRetention(retention *cut.Retention) {
	h.Helper()
	for callCount := 0; h.history.newPlanner(h.history.layout.Load(), retention).planJob() != nil; callCount++ {
		if requireSuccess(h, h.history.Maintain(retention)); callCount == 20 {
			h.Fatalf("maintenance with %+v does not converge", retention)
		}
	}
}

// windowScenario gives each of a few ranges its own floor, and pins arbitrary ranges.
type windowScenario struct {
	*scenario
	current *cut.Retention
	// previous holds older states, which a replica may still have after it has copied newer files.
	previous []*cut.Retention
}

func (s *windowScenario) chooseRange() keyspace.Range {
	key := []byte(s.generateKey())
	return []keyspace.Range{
		{}, keyspace.NewKeyRange(key), keyspace.NewPrefixRange(key), {Start: key}, {Start: key, End: []byte(s.generateKey())},
	}[s.random.IntN(5)]
}

func (s *windowScenario) changeWindows() {
	next := &cut.Retention{Floor: s.current.Floor.Clone(), Pins: slices.Clone(s.current.Pins)}
	position, keys := min(s.choosePosition(), s.revision), s.chooseRange()
	switch choice := s.random.IntN(10); {
	case choice < 6:
		// Ranges with a higher index have shorter windows, most of the time.
		for index := s.random.IntN(len(next.Floor.Values)); index < len(next.Floor.Values); index += 1 + s.random.IntN(2) {
			next.Floor.Values[index] = max(next.Floor.Values[index], []int64{position, s.revision}[choice/5])
		}
	case choice < 7 && len(next.Pins) > 0:
		index := s.random.IntN(len(next.Pins))
		next.Pins = slices.Delete(next.Pins, index, index+1)
	case len(next.Pins) < 6 && !keys.IsEmpty() && position > 0 && next.IsRetained(keys, position):
		next.Pins = append(next.Pins, cut.Pin{Positions: cut.NewUniformPositions(position).Limit(keys)})
	}
	s.previous, s.current = append(s.previous, s.current), next
}

func (s *windowScenario) checkReads() {
	view := s.history.NewView()
	defer view.Release()
	checkRead := func(keys keyspace.Range, position int64) {
		if err := s.checkRead(view, keys, position); err != nil && (!errors.Is(err, ErrExpired) || s.current.IsRetained(keys, position)) {
			s.Fatalf("read of %v at %d with %+v: %v", keys, position, s.current, err)
		}
	}
	for _, span := range s.current.ListSpans(keyspace.Range{}) {
		for _, position := range append(span.Pinned, span.Floor, max(span.Floor, min(s.choosePosition(), s.revision))) {
			checkRead(span.Keys, position)
			checkRead(s.chooseRange(), position)
		}
	}
	query := ChangeQuery{Range: s.chooseRange().Intersect(s.config.Range), After: min(s.choosePosition(), s.revision), MaxBytes: 4 << 10}
	if query.Range.IsEmpty() {
		return
	}
	changes, _, err := s.readAllChanges(query)
	if expected := s.versions.listChanges(query, s.revision); err == nil && !slices.Equal(changes, expected) {
		s.Fatalf("the changes of %+v are %v, expected %v", query, changes, expected)
	} else if err != nil && (!errors.Is(err, ErrExpired) || query.After >= s.current.GetFloor(query.Range)) {
		s.Fatalf("changes of %+v: %v", query, err)
	}
	key := keyspace.NewKeyRange([]byte(s.generateKey()))
	if s.config.Range.Contains(key.Start) {
		s.checkKeyVersions(view, key)
	}
}

func TestWindowsAgainstModel(t *testing.T) {
	for seed := range uint64(40) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			s := &windowScenario{scenario: &scenario{random: rand.New(rand.NewPCG(seed, 1)), memory: memoryfs.NewCrashable()}}
			config := Config{MinBaseIntervalBytes: 1 << (3 * s.random.IntN(6)), BlockBytes: 128 << s.random.IntN(4)}
			if seed%5 == 0 {
				config.Range = keyspace.Range{Start: []byte("ka"), End: []byte("kb\xff")}
			}
			if seed >= 30 {
				config.GetDiskPressure = func() float64 { return 1 }
			}
			s.harness = newHarness(t, s.wrapDisk(), config)
			s.current = &cut.Retention{Floor: cut.Positions{
				Starts: [][]byte{nil, []byte("ka"), []byte("kaa"), []byte("kb"), []byte("k\xff")}, Values: make([]int64, 5),
			}}
			s.previous = []*cut.Retention{{}}
			s.writeBatch()
			hasNarrowedFile := false
			for range 250 {
				switch choice := s.random.IntN(100); {
				case choice < 35:
					s.writeBatch()
					s.flushHistory()
				case choice < 45:
					s.revision += int64(s.random.IntN(100)) * second
				case choice < 70:
					s.changeWindows()
				case choice < 74:
					s.maintainRetention(s.previous[s.random.IntN(len(s.previous))])
				case choice < 90:
					s.maintainRetention(s.current)
					hasNarrowedFile = hasNarrowedFile || len(s.history.layout.Load().boundaries) > 0
					s.checkReads()
				case choice < 98:
					s.writeBatch()
				default:
					s.simulateCrash()
				}
			}
			if !hasNarrowedFile {
				t.Fatal("no file was narrowed")
			}
		})
	}
}

// newPolicyRetention gives the keys with the prefix policy/ another floor than the others.
func newPolicyRetention(policyFloor, otherFloor int64) *cut.Retention {
	return &cut.Retention{Floor: cut.Positions{
		Starts: [][]byte{nil, []byte("policy/"), []byte("policy0")}, Values: []int64{max(0, otherFloor), max(0, policyFloor), max(0, otherFloor)},
	}}
}

func TestLongWindowCostsOnlyItsOwnVersions(t *testing.T) {
	const minute, policyMinutes, policyCount, rowBytes = 60 * second, 600, 50, 250
	fileSystem := memoryfs.New()
	h := newHarness(t, fileSystem, Config{MinBaseIntervalBytes: 16 << 10})
	for index := range policyCount {
		h.writeKey(fmt.Sprint("policy/", index), h.drawValue(200))
	}
	runMinute := func() (fileCount int, size int64) {
		for index := range 60 {
			h.history.Append(h.newVersion(fmt.Sprint("vm/", index), h.drawValue(200)))
		}
		h.revision += minute
		h.flushHistory()
		h.maintainRetention(newPolicyRetention(h.revision-policyMinutes*minute, h.revision-2*minute))
		return measureDisk(t, fileSystem)
	}
	// The window holds its versions and as many bytes of bases; the other keys hold a few minutes.
	const otherBytes = 10 * 110 * rowBytes
	for index := range 2 * policyMinutes {
		h.writeKey(fmt.Sprint("policy/", index%policyCount), h.drawValue(200))
		if fileCount, size := runMinute(); size > 2*(policyMinutes+2*policyCount)*rowBytes+otherBytes || fileCount > policyMinutes/8 {
			t.Fatalf("minute %d: %d files have %d bytes", index, fileCount, size)
		}
	}
	view := h.history.NewView()
	requireSuccess(t, h.checkRead(view, keyspace.NewPrefixRange([]byte("policy/")), h.revision-policyMinutes*minute))
	view.Release()

	// Deleted policies are freed once their window has passed, although nothing more is written to them.
	for index := range policyCount {
		h.writeKey(fmt.Sprint("policy/", index), "")
	}
	for range policyMinutes + 10 {
		runMinute()
	}
	files := h.history.layout.Load()
	narrowed := slices.DeleteFunc(slices.Concat(files.bases, files.deltas), func(file *tableFile) bool { return file.coverage == nil })
	if size := sumUncompressedSizes(narrowed); size > policyCount*rowBytes/4 {
		t.Fatalf("%d files with %d bytes remain for the deleted policies", len(narrowed), size)
	}
}

func TestOldFilesAreVerifiedAfterOpen(t *testing.T) {
	fileSystem := memoryfs.New()
	h := newHarness(t, fileSystem, Config{MinBaseIntervalBytes: 1, OpenVerifyBytes: 1})
	for range 5 {
		h.writeKey("key", h.drawValue(1<<len(h.versions)<<8))
		h.flushHistory()
		h.runMaintenance(0)
	}
	file, err := fileSystem.OpenReadWrite(fmt.Sprintf("%s/%08d.data", storePath, h.history.layout.Load().bases[0].number))
	requireSuccess(t, err)
	_, err = file.WriteAt([]byte("damage"), 40)
	requireSuccess(t, errors.Join(err, file.Close()))

	h.reopenHistory(fileSystem)
	if err := h.checkPosition(1); !errors.Is(err, codec.ErrCorrupt) {
		t.Fatalf("a read of the damaged file returned %v", err)
	}
	for size := int64(1); !errors.Is(err, codec.ErrCorrupt); size, err = h.history.VerifyNextFile() {
		if size == 0 {
			t.Fatalf("the verification ended with %v", err)
		}
	}
}

// newVersion returns a write at the next revision that the model does not keep.
func (h *harness) newVersion(key, value string) *record.Record {
	h.revision++
	return &record.Record{Key: []byte(key), Value: []byte(value), Revision: h.revision}
}
