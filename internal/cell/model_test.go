package cell

import (
	"bytes"
	"fmt"
	"maps"
	"math"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/keyspace"
)

// naiveCell states the semantics of Cell directly, and never drops a result.
type naiveCell struct {
	keys     keyspace.Range
	revision int64
	rows     map[string]*cutlinev1.Row
	results  map[RequestKey]summary
}

func (m *naiveCell) applyEntry(entryTime int64, operations []*cutlinev1.Operation) (summaries []summary) {
	if len(operations) == 0 {
		m.revision = max(m.revision+1, entryTime)
	}
	for _, operation := range operations {
		m.revision = max(m.revision+1, entryTime, operation.AfterRevision+1)
		request := RequestKey{ID: GetRequestKey(operation).ID, Deadline: operation.Deadline}
		result, isRetry := m.results[request]
		switch {
		case m.revision > operation.Deadline:
			result = summary{code: outcomeUnknown, revision: m.revision}
		case isRetry:
		case !m.keys.Contains(operation.Key):
			result = summary{code: unavailable}
		default:
			result = summary{revision: m.revision}
			result.code, result.counter = m.executeWrite(operation)
			m.results[request] = result
		}
		summaries = append(summaries, result)
	}
	return summaries
}

func (m *naiveCell) executeWrite(operation *cutlinev1.Operation) (code cutlinev1.ErrorCode, counter int64) {
	if operation.Type == advance {
		return succeeded, 0
	}
	current, value := m.rows[string(operation.Key)], operation.Value
	if operation.IfRevision != nil && *operation.IfRevision != current.GetRevision() {
		return conditionFailed, 0
	}
	switch operation.Type {
	case remove:
		if current == nil {
			return notFound, 0
		}
		delete(m.rows, string(operation.Key))
		return succeeded, 0
	case increment:
		sum := new(big.Int)
		if current != nil {
			if _, isNumber := sum.SetString(string(current.Value), 10); !isNumber || !sum.IsInt64() {
				return invalid, 0
			}
		}
		if !sum.Add(sum, big.NewInt(operation.Delta)).IsInt64() {
			return invalid, 0
		}
		counter, value = sum.Int64(), []byte(sum.String())
		if (operation.Min != nil && counter < *operation.Min) || (operation.Max != nil && counter > *operation.Max) {
			return conditionFailed, 0
		}
	}
	row := &cutlinev1.Row{Key: operation.Key, Value: value, Revision: m.revision, CreateRevision: m.revision, Version: 1}
	if current != nil {
		row.CreateRevision, row.Version = current.CreateRevision, current.Version+1
	}
	m.rows[string(operation.Key)] = row
	return succeeded, counter
}

func (m *naiveCell) generateWrite(random *rand.Rand, now int64) *cutlinev1.Operation {
	values := []string{"", "text", "0", "-3", "1.5", "9223372036854775807", "-9223372036854775808", "9223372036854775808"}
	deltas := []int64{0, 1, 1, -1, 7, math.MaxInt64, math.MinInt64}
	operation := &cutlinev1.Operation{
		Type: []cutlinev1.OperationType{put, put, remove, increment, increment, increment, advance}[random.IntN(7)],
		Key:  []byte{'a' + byte(random.IntN(26))}, Value: []byte(values[random.IntN(len(values))]),
		Delta: deltas[random.IntN(len(deltas))],
		// IDs repeat with other deadlines, and deadlines often lie at a bucket boundary.
		RequestId: fmt.Appendf(nil, "%016d", random.IntN(2000)),
		Deadline:  (now>>bucketBits+random.Int64N(4))<<bucketBits - random.Int64N(1<<random.IntN(bucketBits)+1),
	}
	switch random.IntN(12) {
	case 0:
		operation.IfRevision = new(int64(0))
	case 1:
		operation.IfRevision = new(m.rows[string(operation.Key)].GetRevision())
	case 2:
		operation.IfRevision = new(m.revision)
	case 3:
		operation.Min, operation.Max = new(int64(-2)), new(int64(2))
	case 4:
		operation.AfterRevision = now + random.Int64N(20_000)
	}
	return operation
}

func TestCellMatchesModelAcrossRestarts(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			keys := keyspace.Range{Start: []byte("b"), End: []byte("y")}
			model := &naiveCell{keys: keys, rows: map[string]*cutlinev1.Row{}, results: map[RequestKey]summary{}}
			continuous, restarted := newHarness(t, keys), newHarness(t, keys)
			var sent []*cutlinev1.Operation
			now := int64(100 << bucketBits)
			for step := range 2000 {
				// Entry times may decrease, as after a change of leader.
				now += random.Int64N(40_000) - 10_000
				operations := make([]*cutlinev1.Operation, random.IntN(1<<random.IntN(7)))
				for index := range operations {
					if len(sent) > 0 && random.IntN(4) == 0 {
						operations[index] = sent[len(sent)-1-random.IntN(min(len(sent), 2000))]
					} else {
						operations[index] = model.generateWrite(random, now)
						sent = append(sent, operations[index])
					}
				}
				expected := model.applyEntry(now, operations)
				for _, subject := range []*harness{continuous, restarted} {
					if actual := subject.applyEntry(now, operations...); !slices.Equal(actual, expected) {
						t.Fatalf("step %d: results are %v, expected %v", step, actual, expected)
					}
				}
				if random.IntN(20) == 0 {
					restarted.restartCell(random.Uint64())
					checkRows(t, restarted.cell, model)
					checkRows(t, continuous.cell, model)
					if !bytes.Equal(restarted.cell.CaptureState().Encode(), continuous.cell.CaptureState().Encode()) {
						t.Fatalf("step %d: the states of the two cells differ", step)
					}
				}
			}
		})
	}
}

func checkRows(t *testing.T, subject *Cell, model *naiveCell) {
	t.Helper()
	expected := &cutlinev1.Result{Revision: model.revision, NextKey: model.keys.End}
	for _, key := range slices.Sorted(maps.Keys(model.rows)) {
		expected.Rows = append(expected.Rows, model.rows[key])
	}
	if actual := subject.Read(&cutlinev1.Operation{Type: list, Key: model.keys.Start}, cutlinev1.PageBytes, new(ResultBuffer)); !proto.Equal(actual, expected) {
		t.Fatalf("list is %v, expected %v", actual, expected)
	}
}
