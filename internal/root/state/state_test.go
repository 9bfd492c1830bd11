package state

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/cut"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
)

const (
	retentionMicroseconds = 200

	codeOK       = cutlinev1.ErrorCode_ERROR_CODE_UNSPECIFIED
	codeInvalid  = cutlinev1.ErrorCode_ERROR_CODE_INVALID
	codeExpired  = cutlinev1.ErrorCode_ERROR_CODE_EXPIRED
	codeNotFound = cutlinev1.ErrorCode_ERROR_CODE_NOT_FOUND
)

func assertEqual(t testing.TB, name string, actual, expected any) {
	t.Helper()
	if !reflect.DeepEqual(actual, expected) {
		t.Fatalf("%s is %+v, expected %+v", name, actual, expected)
	}
}

func newDirectory(cellCount int) *directory.Directory {
	membership := directory.Membership{Generation: 1, Voters: []directory.ReplicaID{directory.NewReplicaID(1, 1)}}
	cluster := &directory.Directory{
		ClusterID: "test", Version: directory.InitialVersion, Root: membership, Retention: retentionMicroseconds * time.Microsecond,
		Nodes: []directory.Node{{ID: 1, DiskID: "first", Name: "n1", Region: "r", Zone: "z", PeerAddress: "n1:1"}},
	}
	var start []byte
	for index := range cellCount {
		var end []byte
		if index < cellCount-1 {
			end = fmt.Appendf(nil, "key%04d", index)
		}
		cluster.Cells = append(cluster.Cells, directory.Cell{
			ID: directory.FirstCellID + directory.GroupID(index), Range: keyspace.Range{Start: start, End: end}, Membership: membership,
		})
		start = end
	}
	return cluster
}

func applyEntry(t testing.TB, root *State, entry []byte) Outcome {
	t.Helper()
	outcome, err := root.Apply(entry)
	if err != nil {
		t.Fatal(err)
	}
	return outcome
}

func applyChange(t *testing.T, root *State, now int64, change Change) cutlinev1.ErrorCode {
	t.Helper()
	return applyEntry(t, root, EncodeChangeEntry(now, &change)).Result.Error.GetCode()
}

func reloadState(t *testing.T, root *State) *State {
	t.Helper()
	reloaded, err := Decode(root.Encode())
	assertEqual(t, "Decode error", err, nil)
	return reloaded
}

// model keeps every cut and every result.
type model struct {
	time        int64
	cuts        []*cut.Cut // by number
	floorNumber uint64
	pins        map[string]Pin
	results     map[RequestID]cutlinev1.ErrorCode
}

func (m *model) advanceTime(now int64) {
	m.time = max(m.time, now)
	maps.DeleteFunc(m.pins, func(_ string, pin Pin) bool { return pin.ExpiresAt != 0 && pin.ExpiresAt <= m.time })
}

func (m *model) mergeReports(reports []cut.Report) {
	latest := m.cuts[len(m.cuts)-1]
	positions := latest.Positions.Clone()
	for _, report := range reports {
		if index := int(report.Cell - directory.FirstCellID); index < len(positions.Values) {
			positions.Values[index] = max(positions.Values[index], report.Position)
		}
	}
	if !slices.Equal(positions.Values, latest.Positions.Values) {
		m.cuts = append(m.cuts, cut.New(latest.Number+1, m.time, positions))
	}
}

func (m *model) changePin(change *Change) cutlinev1.ErrorCode {
	if change.DeletePin != nil {
		if _, isFound := m.pins[*change.DeletePin]; !isFound {
			return codeNotFound
		}
		delete(m.pins, *change.DeletePin)
		return codeOK
	}
	request := change.CreatePin
	isPinned := slices.ContainsFunc(slices.Collect(maps.Values(m.pins)), func(pin Pin) bool {
		return pin.CutNumber == request.CutNumber && pin.AsOf == request.AsOf
	})
	isRetained := request.CutNumber >= m.floorNumber
	if request.AsOf != 0 {
		isRetained = request.AsOf >= slices.Max(m.cuts[m.floorNumber].Positions.Values)
	}
	switch _, exists := m.pins[request.Name]; {
	case exists:
		return cutlinev1.ErrorCode_ERROR_CODE_CONDITION_FAILED
	case !isRetained && !isPinned:
		return codeExpired
	}
	pin := Pin{Name: request.Name, CutNumber: request.CutNumber, AsOf: request.AsOf, CreatedAt: m.time}
	if request.CutNumber != 0 {
		pin.cut = m.cuts[request.CutNumber]
	}
	if request.TTL != 0 {
		pin.ExpiresAt = max(m.time, pin.AsOf) + request.TTL.Microseconds()
	}
	m.pins[pin.Name] = pin
	return codeOK
}

func (m *model) pickCut(random *rand.Rand) *cut.Cut {
	return m.cuts[max(1, len(m.cuts)-1-random.IntN(40))]
}

func (m *model) generateChange(random *rand.Rand) *Change {
	change, name := &Change{ID: RequestID{random.Uint64()}}, fmt.Sprint("pin", random.IntN(8))
	request := &PinRequest{Name: name, TTL: time.Duration(random.IntN(3)*300) * time.Microsecond}
	switch random.IntN(3) {
	case 0:
		change.DeletePin = &name
	case 1:
		change.CreatePin, request.AsOf = request, (m.time+100-random.Int64N(600))/50*50
	default:
		pinned := m.pickCut(random)
		change.CreatePin, request.CutNumber = request, pinned.Number
		request.SetCut(New(newDirectory(1)), pinned)
	}
	return change
}

// The entries include clock regressions, stale and unknown reports, premature floors
// and delayed duplicates of changes.
func TestStateMatchesModel(t *testing.T) {
	for seed := range uint64(5) {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) { compareWithModel(t, rand.New(rand.NewPCG(seed, 0))) })
	}
}

func compareWithModel(t *testing.T, random *rand.Rand) {
	root := New(newDirectory(4))
	expected := &model{time: 1000, cuts: []*cut.Cut{root.Latest}, pins: map[string]Pin{}, results: map[RequestID]cutlinev1.ErrorCode{}}
	var changes []*Change
	for range 1500 {
		now := expected.time + random.Int64N(20) - 5
		if root.Index == 0 {
			now = expected.time
		}
		expected.advanceTime(now)
		snapshot := *root
		encodedSnapshot := snapshot.Encode()
		switch choice := random.IntN(10); {
		case choice < 5 || len(expected.cuts) == 1:
			reports := make([]cut.Report, random.IntN(4))
			for index := range reports {
				reports[index] = cut.Report{Cell: directory.FirstCellID + directory.GroupID(random.IntN(5)), Position: now - random.Int64N(100)}
			}
			entry := encodeReports(root, now, reports)
			if entry == nil {
				entry = appendValues(appendEntryHeader(nil, entryReports, now), 0, root.Latest.Positions.Values, now)
			}
			isNew := encodeReports(root, now, reports) != nil
			assertEqual(t, "a cut is sealed", applyEntry(t, root, entry).Cut != nil, isNew)
			expected.mergeReports(reports)
		case choice < 6:
			floor := expected.pickCut(random)
			applyEntry(t, root, root.EncodeFloorEntry(now, floor))
			if floor.SealedAt+retentionMicroseconds <= expected.time {
				expected.floorNumber = max(expected.floorNumber, floor.Number)
			}
		default:
			changes = append(changes, expected.generateChange(random))
			change := changes[len(changes)-1-random.IntN(2)*random.IntN(len(changes))]
			if _, isDuplicate := expected.results[change.ID]; !isDuplicate {
				expected.results[change.ID] = expected.changePin(change)
			}
			assertEqual(t, "result", applyChange(t, root, now, *change), expected.results[change.ID])
		}
		if random.IntN(20) == 0 {
			assertEqual(t, "snapshot from before the entry", snapshot.Encode(), encodedSnapshot)
			root = reloadState(t, root)
		}
		assertEqual(t, "latest cut", root.Latest, expected.cuts[len(expected.cuts)-1])
		assertEqual(t, "floor", root.Floor, expected.cuts[expected.floorNumber])
		assertEqual(t, "pin count", len(root.Pins), len(expected.pins))
		for _, pin := range root.Pins {
			assertEqual(t, "pin", pin, expected.pins[pin.Name])
		}
	}
	assertEqual(t, "number of distinct result codes", len(slices.Compact(slices.Sorted(maps.Values(expected.results)))), 4)
}

func TestPinLimitAndDuplicateWithDroppedResult(t *testing.T) {
	root := New(newDirectory(1))
	applyEntry(t, root, encodeReports(root, 10, []cut.Report{{Cell: directory.FirstCellID, Position: 7}}))
	newCreate := func(index uint64) Change {
		return Change{ID: RequestID{index}, PinChangeCount: root.PinChangeCount, CreatePin: &PinRequest{Name: fmt.Sprint(index)}}
	}
	first := newCreate(0)
	for index := range uint64(MaxPinCount) {
		assertEqual(t, "create", applyChange(t, root, 10, newCreate(index)), codeOK)
	}
	assertEqual(t, "create beyond the limit", applyChange(t, root, 10, newCreate(MaxPinCount)), cutlinev1.ErrorCode_ERROR_CODE_NO_SPACE)
	assertEqual(t, "delete", applyChange(t, root, 10, Change{ID: RequestID{0, 1}, PinChangeCount: root.PinChangeCount, DeletePin: new("0")}), codeOK)
	root = reloadState(t, root)
	assertEqual(t, "duplicate", applyChange(t, root, 10, first), cutlinev1.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN)
	_, err := root.GetPin("0")
	assertEqual(t, "deleted pin", err.GetCode(), codeNotFound)
	assertEqual(t, "result count", len(root.PinResults), maxPinResultCount)

	copying := newCreate(2 * MaxPinCount)
	copying.CreatePin.SourcePin = "5"
	assertEqual(t, "copy of a pin", applyChange(t, root, 10, copying), codeOK)
	assertEqual(t, "pinned positions", root.BuildRetention().Pins[0].Positions.Values, []int64{7})
}

func TestDirectoryChangesAreIdempotent(t *testing.T) {
	initial := newDirectory(2)
	root := New(initial)
	newJoin := func(diskID, zone string) Change {
		return Change{Join: &directory.Node{DiskID: diskID, Name: "n1", Region: "r", Zone: zone, PeerAddress: "n1:1"}}
	}
	newUpdate := func(group directory.GroupID, node directory.NodeID, generation uint32) Change {
		return Change{UpdateMembership: &MembershipUpdate{Group: group, Membership: directory.Membership{
			Generation: generation, Voters: []directory.ReplicaID{directory.NewReplicaID(node, generation)},
		}}}
	}
	for index, step := range []struct {
		change          Change
		expectedCode    cutlinev1.ErrorCode
		expectedVersion uint64
	}{
		{newJoin("second", "other"), codeInvalid, 1},
		{newJoin("", "z"), codeInvalid, 1},
		{newJoin("second", "z"), codeOK, 2},
		{newJoin("second", "z"), codeOK, 2},
		{newJoin("first", "z"), codeOK, 2},
		{newUpdate(3, 2, 3), codeOK, 3},
		{newUpdate(3, 1, 2), codeOK, 3},
		{newUpdate(3, 9, 4), codeInvalid, 3},
		{newUpdate(9, 2, 4), codeInvalid, 3},
		{newUpdate(directory.RootGroupID, 2, 2), codeOK, 4},
	} {
		assertEqual(t, fmt.Sprint("result of step ", index), applyChange(t, root, 0, step.change), step.expectedCode)
		root = reloadState(t, root)
		assertEqual(t, fmt.Sprint("version after step ", index), root.Directory.Version, step.expectedVersion)
	}
	assertEqual(t, "ID of n1", root.Directory.FindNodeByName("n1").ID, directory.NodeID(2))
	assertEqual(t, "generation of cell 3", root.Directory.GetMembership(3).Generation, uint32(3))
	assertEqual(t, "initial directory", initial, newDirectory(2))
}

func FuzzApply(f *testing.F) {
	f.Add(encodeReports(New(newDirectory(2)), 5, []cut.Report{{Cell: 2, Position: 4}}))
	f.Add(New(newDirectory(2)).EncodeFloorEntry(500, New(newDirectory(2)).Latest))
	f.Add(EncodeChangeEntry(5, &Change{CreatePin: &PinRequest{Name: "a", CutNumber: 1}}))
	f.Add(New(newDirectory(2)).Encode()[1:])
	f.Fuzz(func(t *testing.T, encoded []byte) {
		_, _ = decodePayload(encoded)
		root := New(newDirectory(2))
		applyEntry(t, root, encodeReports(root, 1, []cut.Report{{Cell: 2, Position: 1}}))
		before := root.Encode()
		if _, err := root.Apply(encoded); err != nil {
			assertEqual(t, "state after an error", root.Encode(), before)
		}
		reloadState(t, root)
	})
}

// BenchmarkSealCut applies entries in which each of 2,400 cells advances, and adds
// the cuts to segments.
func BenchmarkSealCut(b *testing.B) {
	root, random := New(newDirectory(2400)), rand.New(rand.NewPCG(1, 0))
	reports, builder := make([]cut.Report, 2400), cut.NewSegmentBuilder(root.Latest)
	var entry []byte
	var encoder ReportEncoder
	for now := int64(1e15); b.Loop(); now += 5000 {
		for index := range reports {
			reports[index] = cut.Report{Cell: directory.FirstCellID + directory.GroupID(index), Position: now - random.Int64N(5000)}
		}
		entry = encoder.EncodeEntry(root, now, reports)
		if sealed := applyEntry(b, root, entry).Cut; sealed.Number%256 == 0 {
			builder = cut.NewSegmentBuilder(sealed)
		} else {
			builder.Append(sealed)
		}
	}
	b.ReportMetric(float64(len(entry)), "entry-bytes")
	b.ReportMetric(float64(len(builder.GetSegment()))/float64(root.Latest.Number%256+1), "stored-bytes/cut")
}

func encodeReports(current *State, now int64, reports []cut.Report) []byte {
	return new(ReportEncoder).EncodeEntry(current, now, reports)
}
