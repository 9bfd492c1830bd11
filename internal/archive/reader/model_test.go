package reader

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/zeebo/xxh3"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/archive/format"
	"github.com/muralto/cutline/internal/model/cut"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/model/record"
	"github.com/muralto/cutline/internal/platform/filesystem/memoryfs"
	"github.com/muralto/cutline/internal/platform/objectstore"
	"github.com/muralto/cutline/internal/platform/objectstore/memorystore"
	"github.com/muralto/cutline/internal/storage/checkpoint"
	"github.com/muralto/cutline/internal/storage/history"
)

const (
	clusterID = "cluster"
	keyCount  = 100
	// A chain gets a new base, with other boundaries and perhaps in the other region, every rebaseRoundCount rounds.
	rebaseRoundCount = 3
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// model writes the archives of two regions, and keeps all versions and cuts.
type model struct {
	*testing.T
	random     *rand.Rand
	valueBytes int
	stores     [2]*memorystore.Store
	history    *history.History
	revision   int64
	versions   []record.Record
	// cuts[i] has the number i.
	cuts   []*cut.Cut
	chains [2][]format.Chain
	pins   []*cutlinev1.Pin
	// editDirectory, unless it is nil, changes the directory of each manifest.
	editDirectory func(*directory.Directory)
}

func getRegionName(index int) string { return fmt.Sprint("r0", index) }

func newModel(t *testing.T, seed uint64, roundCount, valueBytes int) *model {
	files, err := checkpoint.Create(memoryfs.New(), "/cell", checkpoint.Manifest{State: history.NewInitialState(nil)})
	requireNoError(t, err)
	m := &model{T: t, random: rand.New(rand.NewPCG(seed, 0)), valueBytes: valueBytes, stores: [2]*memorystore.Store{{}, {}}}
	m.history, err = history.Open(history.Config{Store: files, BlockBytes: 512, SkipsCompression: true})
	requireNoError(t, err)
	t.Cleanup(m.history.Close)
	m.cuts = []*cut.Cut{cut.New(0, 0, cut.Positions{Starts: [][]byte{nil, []byte("k30"), []byte("k60")}, Values: make([]int64, 3)})}
	m.chains[0] = []format.Chain{{}}
	for index, store := range m.stores {
		identity := fmt.Sprintf(`{"format_version":1,"cluster_id":%q,"region":%q}`, clusterID, getRegionName(index))
		requireNoError(t, store.Put(t.Context(), format.IdentityName, []byte(identity)))
	}
	for round := range roundCount {
		m.writeRound(round%rebaseRoundCount == rebaseRoundCount-1)
	}
	return m
}

func (m *model) openReader() *Reader {
	opened, err := Open(m.Context(), m.stores[0], m.stores[1])
	requireNoError(m.T, err)
	return opened
}

func (m *model) chooseKey() []byte { return fmt.Appendf(nil, "k%02d", m.random.IntN(keyCount)) }

func (m *model) chooseRange() keyspace.Range {
	if m.random.IntN(3) == 0 {
		return keyspace.Range{}
	}
	bounds := slices.SortedFunc(slices.Values([][]byte{m.chooseKey(), m.chooseKey()}), bytes.Compare)
	return keyspace.Range{Start: bounds[0], End: bounds[1]}
}

// writeCut appends versions, and a cut in which some ranges lag. The keys from k20 to k70 have a horizon.
func (m *model) writeCut() *cut.Cut {
	for range m.random.IntN(8) {
		m.revision++
		first := m.chooseKey()
		for _, key := range [][]byte{first, append(slices.Clone(first), '/')}[:1+m.random.IntN(2)] {
			version := record.Record{Key: key, Revision: m.revision, CreateRevision: 1, Version: 1, Deleted: m.random.IntN(5) == 0}
			if !version.Deleted {
				version.Value = fmt.Append([]byte(strings.Repeat("v", m.random.IntN(m.valueBytes))), m.revision)
			}
			m.versions = append(m.versions, version)
			m.history.Append(&version)
		}
	}
	previous := m.cuts[len(m.cuts)-1]
	positions := previous.Positions.Clone()
	for index := range positions.Values {
		if m.random.IntN(3) > 0 {
			positions.Values[index] = m.revision
		}
	}
	declared := keyspace.Set{{Start: []byte("k20"), End: []byte("k70")}}
	m.cuts = append(m.cuts, previous.NewSuccessor(previous.Number+1, m.revision, positions, declared))
	return m.cuts[len(m.cuts)-1]
}

func (m *model) writeObject(region int, prefix string, payload []byte) string {
	name := format.TimedObject{Prefix: prefix, Time: m.revision, ID: m.random.Uint64()}.GetName()
	requireNoError(m.T, format.WriteObject(m.Context(), m.stores[region], name, payload))
	return name
}

// exportTables adds the base of chain if hasBase is set, and its versions through position.
func (m *model) exportTables(region int, chain *format.Chain, hasBase bool, position int64) {
	exporter := history.Exporter{TableBytes: 20 * m.valueBytes, StoreTable: func(table history.ExportedTable, content []byte) error {
		name := format.TimedObject{Prefix: format.DataPrefix, Time: m.revision, ID: m.random.Uint64()}.GetName()
		chain.Tables = append(chain.Tables, format.Table{Name: name, ExportedTable: table})
		return m.stores[region].Put(m.Context(), name, content)
	}}
	view := m.history.NewView()
	defer view.Release()
	if hasBase {
		requireNoError(m.T, exporter.ExportBase(view, chain.Keys, chain.From))
	}
	for chain.Through < position {
		var err error
		chain.Through, err = exporter.ExportChanges(view, chain.Keys, chain.Through, position)
		requireNoError(m.T, err)
	}
}

// writeRound archives 10 cuts. Without replacesChains, some chains stay behind.
func (m *model) writeRound(replacesChains bool) {
	first := m.writeCut()
	segment := cut.NewSegmentBuilder(first)
	for range 9 {
		segment.Append(m.writeCut())
	}
	for region := range m.chains {
		m.chains[region] = slices.DeleteFunc(m.chains[region], func(chain format.Chain) bool { return chain.IsClosed })
		for index := range m.chains[region] {
			if chain := &m.chains[region][index]; replacesChains || m.random.IntN(3) > 0 {
				m.exportTables(region, chain, false, m.revision)
				chain.IsClosed = replacesChains
			}
		}
	}
	if replacesChains {
		for _, keys := range (keyspace.Range{}).Divide([][]byte{m.chooseKey(), m.chooseKey(), m.chooseKey()}) {
			chain, region := format.Chain{Keys: keys, From: m.revision, Through: m.revision}, m.random.IntN(2)
			m.exportTables(region, &chain, true, m.revision)
			m.chains[region] = append(m.chains[region], chain)
		}
	}
	lastCut := first.Number + 9
	for region, store := range m.stores {
		name := format.CutsObject{First: first.Number, Last: lastCut}.GetName()
		requireNoError(m.T, format.WriteObject(m.Context(), store, name, format.EncodeCuts(clusterID, []cut.Segment{segment.GetSegment()})))
		m.writeManifest(region, format.Manifest{Chains: m.chains[region], ArchivedCut: lastCut})
	}
}

// writeManifest completes manifest with the current time, and with a directory whose only cell is in region r01.
func (m *model) writeManifest(region int, manifest format.Manifest) {
	voters := directory.Membership{Voters: []directory.ReplicaID{directory.NewReplicaID(1, 1)}}
	settings := format.Settings{Pins: m.pins, Directory: &directory.Directory{
		ClusterID: clusterID, Retention: time.Hour, Nodes: []directory.Node{{ID: 1}}, Root: voters,
		Cells: []directory.Cell{{ID: directory.FirstCellID, Region: getRegionName(1), Membership: voters}},
	}}
	if m.editDirectory != nil {
		m.editDirectory(settings.Directory)
	}
	manifest.Identity = format.NewIdentity(clusterID, getRegionName(region))
	manifest.Time = m.revision
	manifest.SettingsName = m.writeObject(region, format.DataPrefix, settings.Encode())
	m.writeObject(region, format.ManifestPrefix, manifest.Encode())
}

func (m *model) listObjects(region int) []objectstore.Object {
	objects, err := m.stores[region].List(m.Context(), "", "", 1<<20)
	requireNoError(m.T, err)
	return objects
}

func formatRow(key, value []byte, revision int64) string {
	return fmt.Sprintf("%s %d %x", key, revision, xxh3.Hash(value))
}

func (m *model) listExpectedRows(keys keyspace.Range, getPosition func(key []byte) int64) (rows []string) {
	live := map[string]string{}
	for _, version := range m.versions {
		if keys.Contains(version.Key) && version.Revision <= getPosition(version.Key) {
			if live[string(version.Key)] = formatRow(version.Key, version.Value, version.Revision); version.Deleted {
				delete(live, string(version.Key))
			}
		}
	}
	for _, key := range slices.Sorted(maps.Keys(live)) {
		rows = append(rows, live[key])
	}
	return rows
}

// listExpectedChanges returns the changes of the cuts above from and through to, and a line for the end of each cut.
func (m *model) listExpectedChanges(keys keyspace.Range, from, to uint64, asReported bool) (lines []string) {
	for number := from + 1; number <= to; number++ {
		added := slices.DeleteFunc(slices.Clone(m.versions), func(version record.Record) bool {
			return !keys.Contains(version.Key) || version.Revision > m.cuts[number].GetSnapshotPosition(version.Key, asReported) ||
				version.Revision <= m.cuts[number-1].GetSnapshotPosition(version.Key, asReported)
		})
		slices.SortFunc(added, func(left, right record.Record) int {
			return cmp.Or(cmp.Compare(left.Revision, right.Revision), bytes.Compare(left.Key, right.Key))
		})
		for _, version := range added {
			lines = append(lines, fmt.Sprint(number, formatRow(version.Key, version.Value, version.Revision), version.Deleted))
		}
		lines = append(lines, fmt.Sprint("end of ", number))
	}
	return lines
}
