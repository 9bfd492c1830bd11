package history

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sort"
	"strings"
	"testing"

	"github.com/muralto/cutline/internal/model/cut"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/model/record"
	"github.com/muralto/cutline/internal/platform/filesystem"
	"github.com/muralto/cutline/internal/storage/checkpoint"
)

const (
	storePath = "/cell"
	second    = int64(1_000_000)
)

func requireSuccess(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// model is the naive history: every version, in append order.
type model []record.Record

func formatRow(row *record.Record) string {
	return fmt.Sprintf("%q=%s@%d/%d/%d/%d", row.Key, row.Value, row.Revision, row.CreateRevision, row.Version, row.Principal)
}

func (m model) listRows(keys keyspace.Range, position int64) (rows []string) {
	newest := map[string]*record.Record{}
	for index := range m {
		if m[index].Revision <= position && keys.Contains(m[index].Key) {
			newest[string(m[index].Key)] = &m[index]
		}
	}
	for _, key := range slices.Sorted(maps.Keys(newest)) {
		if !newest[key].Deleted {
			rows = append(rows, formatRow(newest[key]))
		}
	}
	return rows
}

// findVersion returns the last version of key through position, or nil.
func (m model) findVersion(key string, position int64) *record.Record {
	for index := len(m) - 1; index >= 0; index-- {
		if m[index].Revision <= position && string(m[index].Key) == key {
			return &m[index]
		}
	}
	return nil
}

func readRows(view *View, keys keyspace.Range, position int64) (rows []string, err error) {
	err = view.Read(keys, position, func(row *record.Record) bool {
		rows = append(rows, formatRow(row))
		return true
	})
	return rows, err
}

func formatState(revision int64) string { return fmt.Sprint("revision ", revision) }

// harness applies each write to a History and to the model.
type harness struct {
	testing.TB
	history  *History
	config   Config
	versions model
	revision int64
	// appliedRevisions holds those of the late versions, by index in versions.
	appliedRevisions map[int]int64
	// unresolvedSpan is the distance from revision back to the resolved revision.
	unresolvedSpan int64
}

func (h *harness) getAppliedRevision(index int) int64 {
	return max(h.appliedRevisions[index], h.versions[index].Revision)
}

func newHarness(t testing.TB, fileSystem filesystem.FS, config Config) *harness {
	_, err := checkpoint.Create(fileSystem, storePath, checkpoint.Manifest{State: NewInitialState([]byte(formatState(0)))})
	requireSuccess(t, err)
	h := &harness{TB: t, config: config}
	h.reopenHistory(fileSystem)
	return h
}

// reopenHistory restarts on fileSystem, checks that the metadata, the state and the rows
// belong to one flush, and replays the later versions as a WAL would.
func (h *harness) reopenHistory(fileSystem filesystem.FS) {
	h.Helper()
	var err error
	h.config.Store, err = checkpoint.Open(fileSystem, storePath)
	requireSuccess(h, err)
	h.history, err = Open(h.config)
	requireSuccess(h, err)
	flushedRevision, index := h.history.GetFlushedRevision(), h.getManifest().Index
	state, err := h.history.ReadState()
	requireSuccess(h, err)
	if string(state) != formatState(flushedRevision) || len(state) != h.history.GetStateBytes() || index != uint64(flushedRevision) {
		h.Fatalf("state %q and index %d differ from the flushed revision %d", state, index, flushedRevision)
	}
	var rows []string
	requireSuccess(h, h.history.LoadLatest(func(row *record.Record) { rows = append(rows, formatRow(row)) }))
	flushedCount := sort.Search(len(h.versions), func(index int) bool { return h.getAppliedRevision(index) > flushedRevision })
	if expected := h.versions[:flushedCount].listRows(h.config.Range, flushedRevision); !slices.Equal(rows, expected) {
		h.Fatalf("loaded %v at revision %d, expected %v", rows, flushedRevision, expected)
	}
	for index := flushedCount; index < len(h.versions); index++ {
		h.history.AppendApplied(&h.versions[index], h.getAppliedRevision(index))
	}
}

func (h *harness) getManifest() *checkpoint.Manifest {
	version := h.config.Store.Acquire()
	defer version.Release()
	return version.Manifest
}

// appendVersion writes at the current revision. An empty value is a tombstone.
func (h *harness) appendVersion(key, value string) {
	createRevision := h.revision
	if previous := h.versions.findVersion(key, h.revision-1); previous != nil && !previous.Deleted {
		createRevision = previous.CreateRevision
	}
	h.versions = append(h.versions, record.Record{
		Key: []byte(key), Value: []byte(value), Deleted: value == "",
		Revision: h.revision, CreateRevision: createRevision, Version: uint64(len(h.versions)), Principal: uint32(len(key)),
	})
	h.history.Append(&h.versions[len(h.versions)-1])
}

// drawValue returns an incompressible value of size bytes, which differs after each write.
func (h *harness) drawValue(size int) string {
	random := rand.NewPCG(1, uint64(len(h.versions)))
	value := make([]byte, size)
	for index := range value {
		value[index] = byte(random.Uint64())
	}
	return string(value)
}

// writeKey is appendVersion at the next revision.
func (h *harness) writeKey(key, value string) {
	h.revision++
	h.appendVersion(key, value)
}

func (h *harness) startFlush() func() error {
	flush, revision := h.history.StartResolvedFlush(h.revision, h.revision-h.unresolvedSpan), h.revision
	return func() error {
		return flush.Run(checkpoint.Metadata{Index: uint64(revision)}, strings.NewReader(formatState(revision)))
	}
}

func (h *harness) flushHistory() { requireSuccess(h, h.startFlush()()) }

// newRetention returns a retention with the same floor and pins for all keys.
func newRetention(floor int64, pinned ...int64) *cut.Retention {
	retention := &cut.Retention{Floor: cut.NewUniformPositions(floor)}
	for _, position := range pinned {
		retention.Pins = append(retention.Pins, cut.Pin{Positions: cut.NewUniformPositions(position)})
	}
	return retention
}

func (h *harness) runMaintenance(floor int64, pinned ...int64) {
	h.Helper()
	requireSuccess(h, h.history.Maintain(newRetention(floor, pinned...)))
	if h.history.newPlanner(h.history.layout.Load(), newRetention(floor, pinned...)).planJob() != nil {
		h.Fatalf("maintenance at floor %d with pins %v did not converge", floor, pinned)
	}
}

// checkRead fails the test if the read gives a wrong row, or an incomplete result
// without an error. It returns the read's error.
func (h *harness) checkRead(view *View, keys keyspace.Range, position int64) error {
	h.Helper()
	rows, err := readRows(view, keys, position)
	expected := h.versions.listRows(keys.Intersect(h.config.Range), position)
	if err != nil {
		expected = expected[:min(len(rows), len(expected))]
	}
	if !slices.Equal(rows, expected) {
		h.Fatalf("read of %v at %d gave %v, error %v; expected %v", keys, position, rows, err, expected)
	}
	return err
}

func (h *harness) checkPosition(position int64) error {
	h.Helper()
	view := h.history.NewView()
	defer view.Release()
	return h.checkRead(view, keyspace.Range{}, position)
}

// measureDisk returns the number and the total size of the files in the directory.
func measureDisk(t testing.TB, fileSystem filesystem.FS) (fileCount int, size int64) {
	names, err := fileSystem.List(storePath)
	requireSuccess(t, err)
	for _, name := range names {
		info, err := fileSystem.Stat(filepath.Join(storePath, name))
		requireSuccess(t, err)
		size += info.Size()
	}
	return len(names), size
}
