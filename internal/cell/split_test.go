package cell

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/model/record"
)

func encodeSplit(entryTime int64, key string) []byte {
	membership := directory.Membership{Generation: 1, Voters: []directory.ReplicaID{directory.NewReplicaID(1, 1)}}
	return EncodeSplitEntry(entryTime, directory.Split{Parent: directory.FirstCellID, Key: []byte(key), Child: directory.FirstChildID, Membership: membership})
}

// dividingObserver passes the versions of a cell to a Divider, if there is one.
type dividingObserver struct {
	discardingObserver
	divider *Divider
}

func (o dividingObserver) HandleVersion(version *record.Record) {
	if o.divider != nil {
		o.divider.HandleVersion(version)
	}
}

// narrowRange returns the model of the half of m that has keys.
func (m *naiveCell) narrowRange(keys keyspace.Range) *naiveCell {
	half := &naiveCell{keys: keys, revision: m.revision, rows: maps.Clone(m.rows), results: maps.Clone(m.results)}
	maps.DeleteFunc(half.rows, func(key string, _ *cutlinev1.Row) bool { return !keys.Contains([]byte(key)) })
	return half
}

// checkAllRows is checkRows for more than one page.
func checkAllRows(t *testing.T, subject *Cell, model *naiveCell) {
	t.Helper()
	result := subject.Read(&cutlinev1.Operation{Type: list, Key: model.keys.Start, Limit: 1000}, 1<<30, new(ResultBuffer))
	isExpected := func(row *cutlinev1.Row, key string) bool { return proto.Equal(row, model.rows[key]) }
	if !slices.EqualFunc(result.Rows, slices.Sorted(maps.Keys(model.rows)), isExpected) || result.Revision != model.revision || !bytes.Equal(result.NextKey, model.keys.End) {
		t.Fatalf("the list of %v has %d rows and differs from the %d of the model", model.keys, len(result.Rows), len(model.rows))
	}
}

// The copy starts before, at or after the split, and overlaps with writes.
func TestHalvesOfSplitMatchModel(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			keys, childKeys := keyspace.Range{Start: []byte("b"), End: []byte("y")}, keyspace.Range{Start: []byte("k"), End: []byte("y")}
			model, parent := &naiveCell{keys: keys, rows: map[string]*cutlinev1.Row{}, results: map[RequestKey]summary{}}, newHarness(t, keys)
			var divider *Divider
			var sent []*cutlinev1.Operation
			now := int64(100 << bucketBits)
			const stepCount = 60
			for step, startStep := 0, stepCount-int(seed%4)*15; step < stepCount; step++ {
				if now += random.Int64N(100_000); step == startStep {
					divider = parent.cell.NewDivider(childKeys, seed)
				}
				entry, operations := AppendEntryHeader(nil, now), make([]*cutlinev1.Operation, 100)
				for index := range operations {
					operation := model.generateWrite(random, now)
					if operation.Key = fmt.Append(operation.Key, random.IntN(30)); operation.Type == put && random.IntN(2) == 0 {
						operation.Value = make([]byte, 16<<10)
					}
					entry, operations[index] = AppendCommand(entry, operation), operation
				}
				model.applyEntry(now, operations)
				if sent = append(sent, operations...); parent.cell.Apply(entry, dividingObserver{divider: divider}) != nil {
					t.Fatalf("step %d failed", step)
				}
				if divider != nil && step%3 == 0 {
					divider.CopyBatch()
				}
			}
			split, state, err := parent.cell.ApplySplit(encodeSplit(now, "k"))
			if model.applyEntry(now, nil); err != nil || split.Generation != 1 || split.Revision != model.revision {
				t.Fatalf("the split is %+v with error %v; expected generation 1 and revision %d", split, err, model.revision)
			}
			if divider == nil {
				divider = parent.cell.NewDivider(childKeys, seed)
			}
			divider.SetState(state)
			parentModel, childModel := model.narrowRange(keyspace.Range{Start: keys.Start, End: childKeys.Start}), model.narrowRange(childKeys)
			retryWrites := func(half *harness, halfModel *naiveCell) {
				checkAllRows(t, half.cell, halfModel)
				retried := sent[len(sent)-3000:]
				if actual, expected := half.applyEntry(now, retried...), halfModel.applyEntry(now, retried); !slices.Equal(actual, expected) {
					t.Fatalf("the retries in %v have other results than expected", halfModel.keys)
				}
				checkAllRows(t, half.cell, halfModel)
			}
			retryWrites(parent, parentModel)
			for !divider.CopyBatch() {
			}
			retryWrites(&harness{t: t, cell: divider.Finish(), records: map[string]record.Record{}}, childModel)
			for parent.cell.PurgeBatch() {
			}
			checkAllRows(t, parent.cell, parentModel)
			for row := range parent.cell.table.Scan(childKeys) {
				t.Fatalf("key %q was not purged", row.Key)
			}
			if parent.restartCell(seed); !bytes.Equal(parent.cell.ListSplits()[0].AppendTo(nil), split.AppendTo(nil)) {
				t.Fatalf("the splits after a restart are %+v, expected %+v", parent.cell.ListSplits(), split)
			}
		})
	}
}

func TestInvalidSplitKeyChangesNoRange(t *testing.T) {
	keys := keyspace.Range{Start: []byte("b"), End: []byte("y")}
	subject := newHarness(t, keys)
	subject.applyEntry(1, NewKeyGroupsOperation(keyspace.KeyGroups{Version: 1, Rules: []keyspace.GroupRule{{Prefix: []byte("t/"), Depth: 2}}}))
	for _, key := range []string{"", "a", "b", "y", "z", "t/1/quota"} {
		if split, state, err := subject.cell.ApplySplit(encodeSplit(1, key)); split.Key != nil || state != nil || err != nil || !subject.cell.GetRange().Equal(keys) {
			t.Errorf("the split at %q is %+v, with error %v and range %v", key, split, err, subject.cell.GetRange())
		}
	}
	if _, state, _ := subject.cell.ApplySplit(encodeSplit(1, "t/1/")); state == nil || state.KeyGroups.Version != 1 {
		t.Errorf("the split at the start of a group has the child %+v, expected one with the key groups", state)
	}
}

func FuzzApplySplit(f *testing.F) {
	f.Add(encodeSplit(1, "k")[1:])
	f.Fuzz(func(t *testing.T, data []byte) {
		subject := newHarness(t, keyspace.Range{Start: []byte("b"), End: []byte("y")})
		if _, state, _ := subject.cell.ApplySplit(append([]byte{splitEntryType}, data...)); state != nil && state.Range.IsEmpty() || subject.cell.GetRange().IsEmpty() {
			t.Fatal("a half is empty")
		}
		subject.restartCell(1)
	})
}

// BenchmarkSplitSteps measures the longest tasks that the split of a cell with a million records
// puts on an event loop, and their sums, which a split in one step would take.
func BenchmarkSplitSteps(b *testing.B) {
	const rowCount = 1_000_000
	formatKey := func(number int) string { return fmt.Sprintf("vm/r00/%08d/placements/%012d", number/200, number) }
	timeSteps := func(name string, runStep func() (isDone bool)) {
		var durations []time.Duration
		start := time.Now()
		for isDone := false; !isDone; {
			stepStart := time.Now()
			isDone = runStep()
			durations = append(durations, time.Since(stepStart))
		}
		b.ReportMetric(time.Since(start).Seconds()*1000, name+"-total-ms")
		slices.Sort(durations)
		b.ReportMetric(float64(durations[len(durations)/2].Microseconds()), name+"-median-µs")
		b.ReportMetric(float64(durations[len(durations)-1].Microseconds()), name+"-max-µs")
	}
	for b.Loop() {
		parent := newHarness(b, keyspace.Range{}).cell
		for _, number := range rand.New(rand.NewPCG(1, 0)).Perm(rowCount) {
			parent.LoadRecord(&record.Record{Key: []byte(formatKey(number)), Value: make([]byte, 200)})
		}
		timeSteps("middle", func() bool { return parent.FindMiddleKey() != nil })
		_, state, _ := parent.ApplySplit(encodeSplit(1, formatKey(rowCount/2)))
		divider := parent.NewDivider(state.Range, 1)
		divider.SetState(state)
		timeSteps("copy", divider.CopyBatch)
		timeSteps("purge", func() bool { return !parent.PurgeBatch() })
	}
}

func TestSequenceSplitKeySeparatesFollowingRecords(t *testing.T) {
	formatKey := func(number int) string { return fmt.Sprintf("%04d", number) }
	const rowCount, maxNewCount = 1000, 20
	parent := newHarness(t, keyspace.Range{}).cell
	for number := range rowCount {
		parent.LoadRecord(&record.Record{Key: []byte(formatKey(number))})
	}
	for end, expected := range map[int]int{990: 990, 900: 900, 600: 600 + maxNewCount} {
		if actual := string(parent.FindSequenceSplitKey([]byte(formatKey(end)), maxNewCount)); actual != formatKey(expected) {
			t.Errorf("the split key for the end %d is %q; expected %q", end, actual, formatKey(expected))
		}
	}
}
