package cell

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"testing"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/model/record"
	"github.com/muralto/cutline/internal/platform/codec"
	"github.com/muralto/cutline/internal/storage/arena"
)

const (
	get       = cutlinev1.OperationType_OPERATION_TYPE_GET
	list      = cutlinev1.OperationType_OPERATION_TYPE_LIST
	put       = cutlinev1.OperationType_OPERATION_TYPE_PUT
	remove    = cutlinev1.OperationType_OPERATION_TYPE_DELETE
	increment = cutlinev1.OperationType_OPERATION_TYPE_INCREMENT
	advance   = cutlinev1.OperationType_OPERATION_TYPE_ADVANCE

	succeeded       = cutlinev1.ErrorCode_ERROR_CODE_UNSPECIFIED
	invalid         = cutlinev1.ErrorCode_ERROR_CODE_INVALID
	notFound        = cutlinev1.ErrorCode_ERROR_CODE_NOT_FOUND
	conditionFailed = cutlinev1.ErrorCode_ERROR_CODE_CONDITION_FAILED
	unavailable     = cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE
	outcomeUnknown  = cutlinev1.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN

	distantDeadline = 1 << 40
)

// summary is the comparable part of a result.
type summary struct {
	code              cutlinev1.ErrorCode
	revision, counter int64
}

// harness observes a cell, and keeps the records that a restart loads.
type harness struct {
	t            testing.TB
	cell         *Cell
	records      map[string]record.Record
	lastRevision int64
	outcomes     []Outcome
	lastMessage  string
}

func newHarness(t testing.TB, keys keyspace.Range) *harness {
	created := &harness{t: t, cell: &Cell{keys: keys}, records: map[string]record.Record{}}
	created.restartCell(1)
	return created
}

func (h *harness) HandleVersion(version *record.Record) {
	if version.Revision <= h.lastRevision {
		h.t.Fatalf("revision %d follows revision %d", version.Revision, h.lastRevision)
	}
	h.lastRevision = version.Revision
	stored := *version
	stored.Key, stored.Value = bytes.Clone(version.Key), bytes.Clone(version.Value)
	h.records[string(version.Key)] = stored
}

func (h *harness) HandleOutcome(_ *RequestKey, outcome Outcome) {
	h.outcomes = append(h.outcomes, outcome)
}

func (h *harness) restartCell(hashSeed uint64) {
	var err error
	if h.cell, err = Restore(h.cell.CaptureState().Encode(), hashSeed, new(arena.Arena)); err != nil {
		h.t.Fatal(err)
	}
	for _, key := range slices.Sorted(maps.Keys(h.records)) {
		if row := h.records[key]; !row.Deleted {
			h.cell.LoadRecord(&row)
		}
	}
}

func (h *harness) applyEntry(entryTime int64, operations ...*cutlinev1.Operation) (summaries []summary) {
	h.outcomes = nil
	if err := h.cell.Apply(encodeEntry(entryTime, operations...), h); err != nil {
		h.t.Fatal(err)
	}
	for index, outcome := range h.outcomes {
		result := outcome.BuildResult(operations[index], new(ResultBuffer))
		if result.Revision > h.cell.GetRevision() || (result.Error != nil && result.Error.Revision != result.Revision) {
			h.t.Fatalf("result is %v at cell revision %d", result, h.cell.GetRevision())
		}
		summaries = append(summaries, summary{result.Error.GetCode(), result.Revision, result.Counter})
		h.lastMessage = result.Error.GetMessage()
	}
	return summaries
}

func (h *harness) checkWrite(entryTime int64, operation *cutlinev1.Operation, expected summary) {
	h.t.Helper()
	if actual := h.applyEntry(entryTime, operation)[0]; actual != expected {
		h.t.Fatalf("result of %v is %v, expected %v", operation, actual, expected)
	}
}

func encodeEntry(entryTime int64, operations ...*cutlinev1.Operation) []byte {
	entry := AppendEntryHeader(nil, entryTime)
	for _, operation := range operations {
		entry = AppendCommand(entry, operation)
	}
	return entry
}

func newWrite(operationType cutlinev1.OperationType, requestNumber int, key, value string) *cutlinev1.Operation {
	return &cutlinev1.Operation{
		Type: operationType, Key: []byte(key), Value: []byte(value), Delta: 1,
		RequestId: fmt.Appendf(nil, "%016d", requestNumber), Deadline: distantDeadline,
	}
}

func TestRetryReturnsFirstResultThroughDeadline(t *testing.T) {
	for _, deadline := range []int64{1<<bucketBits - 1, 1 << bucketBits, 1<<bucketBits + 1} {
		subject := newHarness(t, keyspace.Range{})
		write := newWrite(increment, 1, "counter", "")
		write.Deadline = deadline
		subject.checkWrite(10, write, summary{succeeded, 10, 1})
		subject.applyEntry(deadline - 1)
		// A retry is answered even if the cell no longer owns its key.
		subject.cell.keys = keyspace.Range{Start: []byte("z")}
		subject.restartCell(2)
		subject.checkWrite(0, write, summary{succeeded, 10, 1})
		subject.checkWrite(0, write, summary{outcomeUnknown, deadline + 1, 0})
		subject.applyEntry(deadline + 1<<bucketBits)
		if byteCount := subject.cell.results.getMemoryBytes(); byteCount != 0 {
			t.Fatalf("results use %d bytes after deadline %d", byteCount, deadline)
		}
	}
}

func TestErrorMessagesNameValues(t *testing.T) {
	subject := newHarness(t, keyspace.Range{})
	subject.applyEntry(10, newWrite(put, 1, "text", "abc"), newWrite(put, 2, "counter", "5"))
	for expected, operation := range map[string]*cutlinev1.Operation{
		`key "text" is not a counter`:                      {Type: increment, Key: []byte("text")},
		`is 5; adding 9223372036854775807 overflows`:       {Type: increment, Key: []byte("counter"), Delta: math.MaxInt64},
		`would be 7, which is above max 6`:                 {Type: increment, Key: []byte("counter"), Delta: 2, Max: new(int64(6))},
		`would be -1, which is below min 0`:                {Type: increment, Key: []byte("counter"), Delta: -6, Min: new(int64(0))},
		`has revision 10; expected revision 9`:             {Type: put, Key: []byte("text"), IfRevision: new(int64(9))},
		`exists with revision 10; expected it to be`:       {Type: put, Key: []byte("text"), IfRevision: new(int64(0))},
		`key "absent" does not exist; expected revision 9`: {Type: remove, Key: []byte("absent"), IfRevision: new(int64(9))},
		`after_revision is 9223372036854775807`:            {Type: advance, AfterRevision: math.MaxInt64},
	} {
		operation.RequestId, operation.Deadline = []byte(expected[len(expected)-16:]), distantDeadline+int64(len(expected))
		if subject.applyEntry(20, operation); !strings.Contains(subject.lastMessage, expected) {
			t.Errorf("message is %q, expected it to contain %q", subject.lastMessage, expected)
		}
	}
	if revision := subject.cell.GetRevision(); revision != 27 {
		t.Fatalf("revision is %d, expected 27", revision)
	}
}

func TestCapturedStateIgnoresLaterEntries(t *testing.T) {
	subject := newHarness(t, keyspace.Range{})
	var states []*State
	var expected [][]byte
	for number := range 1000 {
		subject.applyEntry(0, newWrite(increment, number, "counter", ""))
		states = append(states, subject.cell.CaptureState())
		expected = append(expected, states[number].Encode())
	}
	subject.applyEntry(2 * distantDeadline)
	// These results would overwrite the expired ones if their pages were free.
	for number := range 1000 {
		write := newWrite(increment, number, "other", "")
		write.Deadline = 3 * distantDeadline
		subject.applyEntry(0, write)
	}
	for index, state := range states {
		if !bytes.Equal(state.Encode(), expected[index]) {
			t.Fatalf("state %d changed after its capture", index)
		}
		state.Release()
	}
	subject.cell.Release()
	if size := subject.cell.results.memory.GetAllocatedBytes(); size != 0 {
		t.Fatalf("%d bytes of the arena are allocated after Release", size)
	}
}

func TestListPagination(t *testing.T) {
	subject := newHarness(t, keyspace.Range{Start: []byte("b"), End: []byte("m")})
	subject.applyEntry(1, newWrite(put, 1, "c", "1234"), newWrite(put, 2, "d", "1234"), newWrite(put, 3, "e", "1234"))
	for _, testCase := range []struct {
		start, end                    string
		limit                         uint32
		pageBytes                     int
		expectedKeys, expectedNextKey string
	}{
		{"b", "", 0, 100, "cde", "m"},
		{"b", "n", 3, 100, "cde", "m"},
		{"b", "m", 3, 100, "cde", ""},
		{"b", "m", 2, 100, "cd", "e"},
		{"d", "e", 1, 100, "d", ""},
		{"b", "", 0, 1, "c", "d"},
		{"e", "c", 0, 100, "", ""},
	} {
		result := subject.cell.Read(&cutlinev1.Operation{Type: list, Key: []byte(testCase.start), End: []byte(testCase.end), Limit: testCase.limit}, testCase.pageBytes, new(ResultBuffer))
		var keys []byte
		for _, row := range result.Rows {
			keys = append(keys, row.Key...)
		}
		if string(keys) != testCase.expectedKeys || string(result.NextKey) != testCase.expectedNextKey || result.Revision != 3 {
			t.Errorf("%+v: result is %v", testCase, result)
		}
	}
}

func TestReadResults(t *testing.T) {
	subject := newHarness(t, keyspace.Range{End: []byte("m")})
	subject.applyEntry(5, newWrite(put, 1, "key", "old"))
	var buffer ResultBuffer
	getKey := func(key string) *cutlinev1.Result {
		return subject.cell.Read(&cutlinev1.Operation{Type: get, Key: []byte(key)}, 100, &buffer)
	}
	if page := subject.cell.Read(&cutlinev1.Operation{Type: list}, 100, &buffer); string(page.Rows[0].Value) != "old" {
		t.Errorf("the page is %v", page)
	}
	subject.applyEntry(9, newWrite(put, 2, "key", "new"))
	if found := getKey("key"); string(found.Row.Value) != "new" || found.Row.Key != nil || found.Rows != nil {
		t.Errorf("the result in a reused buffer is %v", found)
	}
	if result := getKey("absent"); result.Row != nil || result.Error != nil || result.Revision != 9 {
		t.Errorf("result of an absent key is %v", result)
	}
	if result := getKey("m"); result.Error.GetCode() != unavailable {
		t.Errorf("result of a key outside the range is %v", result)
	}
}

func TestUnknownVersionsAreErrors(t *testing.T) {
	subject := newHarness(t, keyspace.Range{})
	if err := subject.cell.Apply([]byte{entryFormatVersion + 1, 0}, subject); !errors.Is(err, codec.ErrNewerFormat) {
		t.Errorf("Apply returned %v", err)
	}
	if _, err := Restore([]byte{latestStateFormatVersion + 1, 0, 0, 0}, 1, new(arena.Arena)); !errors.Is(err, codec.ErrNewerFormat) {
		t.Errorf("Restore returned %v", err)
	}
}

func FuzzApply(f *testing.F) {
	bounded := newWrite(increment, 2, "key", "")
	bounded.Min, bounded.Max, bounded.IfRevision = new(int64(0)), new(int64(9)), new(int64(1))
	entry := encodeEntry(1, newWrite(put, 1, "key", "1"), bounded, newWrite(remove, 3, "key", ""), newWrite(advance, 4, "", ""))
	for length := range len(entry) + 1 {
		f.Add(entry[:length])
	}
	f.Fuzz(func(t *testing.T, entry []byte) {
		if IsLossEntry(entry) {
			t.Skip("a loss entry takes no revision; see FuzzLossEntry")
		}
		subject := newHarness(t, keyspace.Range{})
		err := subject.cell.Apply(entry, subject)
		if revision := subject.cell.GetRevision(); (err == nil) != (revision > 0) || (err != nil && len(subject.outcomes) > 0) {
			t.Fatalf("Apply returned %v with revision %d and %d outcomes", err, revision, len(subject.outcomes))
		}
		subject.restartCell(2)
	})
}

func FuzzRestore(f *testing.F) {
	subject := newHarness(f, keyspace.Range{Start: []byte("a"), End: []byte("z")})
	subject.applyEntry(7, newWrite(increment, 1, "key", ""), newWrite(remove, 2, "absent", ""))
	f.Add(subject.cell.CaptureState().Encode())
	f.Add(prependLostIntervals(subject.cell.CaptureState().Encode(), []directory.LostInterval{{After: 1, Through: 5}}))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		first, err := Restore(encoded, 1, new(arena.Arena))
		if err != nil {
			return
		}
		canonical := first.CaptureState().Encode()
		if second, err := Restore(canonical, 2, new(arena.Arena)); err != nil || !bytes.Equal(second.CaptureState().Encode(), canonical) {
			t.Fatalf("state %x does not survive a round trip: %v", canonical, err)
		}
	})
}

type discardingObserver struct{}

func (discardingObserver) HandleVersion(*record.Record)       {}
func (discardingObserver) HandleOutcome(*RequestKey, Outcome) {}
