package cell

import (
	"fmt"
	"testing"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
)

// listRange evaluates request for [start, end) in the participant, and formats its rows, its count and its next key.
func (h *stepHarness) listRange(request *cutlinev1.ListRangeRequest, start, end string, firstRevision int64) string {
	request.Range = &cutlinev1.KeyRange{Start: []byte(start), End: []byte(end)}
	encoded, _ := request.MarshalVT()
	operation := &cutlinev1.Operation{Type: cutlinev1.OperationListRange, Key: []byte("n"), Value: encoded}
	result := h.part.cell.RepeatRead(operation, firstRevision, cutlinev1.PageBytes, new(ResultBuffer))
	if result.Error.IsKeyLocked() {
		return "locked"
	}
	var keys []string
	for _, row := range result.Rows {
		keys = append(keys, string(row.Key))
	}
	return fmt.Sprintf("%v %d %q", keys, result.Counter, result.NextKey)
}

func TestLocksEndReversePagesAndCounts(t *testing.T) {
	h := newStepHarness(t)
	for _, key := range []string{"n", "o", "t/1/a", "t/1/b", "z"} {
		h.putKey(key, "1")
	}
	beforeLocks := h.part.cell.GetRevision()
	h.startRequest(client.Txn{Then: []client.Op{
		client.OpIncrement("a", 1), client.OpIncrement("o", 1), client.OpDeleteRange(client.Between("t/1/a", "t/1/c")),
	}}).prepareParts()
	afterLocks := h.part.cell.GetRevision()
	reverse, count := &cutlinev1.ListRangeRequest{Reverse: true}, &cutlinev1.ListRangeRequest{CountOnly: true}
	for _, page := range []struct{ actual, expected string }{
		{h.listRange(reverse, "m", "", afterLocks), `[z] 0 "t/1/c"`},
		{h.listRange(reverse, "m", "t/1/c", afterLocks), "locked"},
		{h.listRange(reverse, "m", "t/1/c", beforeLocks), `[t/1/b t/1/a] 0 "t/1/a"`},
		{h.listRange(reverse, "m", "t/1/a", afterLocks), `[] 0 "o\x00"`},
		{h.listRange(reverse, "m", "o\x00", afterLocks), "locked"},
		{h.listRange(reverse, "m", "o", afterLocks), `[n] 0 ""`},
		{h.listRange(count, "m", "", afterLocks), `[] 1 "o"`},
		{h.listRange(count, "o", "", afterLocks), "locked"},
		{h.listRange(count, "o", "", beforeLocks), `[] 1 "o\x00"`},
	} {
		h.require(page.actual == page.expected, "the page is %s; expected %s", page.actual, page.expected)
	}
}
