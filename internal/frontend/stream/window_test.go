package stream

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/platform/executor"
)

// Each line of a script is one turn: an event, its two numbers, and the expected response.
//
//	request OPERATIONS RESPONSE_LIMIT
//	finish  OPERATIONS VALUE_BYTES, which finishes the newest operations
//	oldest  OPERATIONS 0, which finishes the oldest ones
//	tick    RECEIPT_TICKS 0
//	busy    OTHER_SESSIONS 0
//	interval RECEIPT_TICKS 0, which sets the frame interval of the loop
//	put     0 RESPONSE_LIMIT
//	close   0 0, which closes the sending side
var windowScripts = map[string]string{
	"a result carries the receipt": `
		request 1 2 -> none
		finish 1 0  -> 1 results, limit 5
		tick 3 0    -> none`,
	"a client that may still send gets no receipt": `
		request 1 2 -> none
		tick 3 0    -> none`,
	"slow operations do not block their client": `
		busy 16 0   -> none
		request 0 0 -> 0 results, limit 1
		request 5 2 -> none
		tick 1 0    -> none
		tick 1 0    -> 0 results, limit 2
		tick 3 0    -> none`,
	"a result cancels a pending receipt": `
		busy 16 0   -> none
		request 0 0 -> 0 results, limit 1
		request 5 2 -> none
		finish 1 0  -> 1 results, limit 2
		tick 3 0    -> none`,
	"the result of an earlier request carries no receipt": `
		request 1 2 -> none
		request 1 2 -> none
		oldest 1 0  -> 1 results, limit 5
		finish 1 0  -> 1 results, limit 6`,
	"a window that shrinks does not block its client": `
		request 1 2 -> none
		request 1 2 -> none
		busy 16 0   -> none
		oldest 1 0  -> 1 results, limit 2
		tick 2 0    -> 0 results, limit 3`,
	"earlier results wait for a receipt, but not for a slow request": `
		busy 16 0   -> none
		request 3 9 -> none
		finish 1 0  -> 1 results, limit 2
		request 1 9 -> none
		oldest 1 0  -> none
		finish 1 0  -> 2 results, limit 3
		request 1 9 -> none
		oldest 1 0  -> none
		tick 2 0    -> 1 results, limit 4`,
	"results beyond the limit share the next response": `
		request 9 1 -> none
		finish 1 0  -> 1 results, limit 5
		finish 1 0  -> none
		finish 2 0  -> none
		request 0 2 -> 3 results, limit 5
		request 0 3 -> none`,
	"the last result and a full batch do not wait": `
		request 3 1    -> none
		finish 1 0     -> 1 results, limit 5
		finish 1 70000 -> 1 results, limit 5
		finish 1 0     -> 1 results, limit 5`,
	"a ping removes the limit": `
		request 9 1 -> none
		finish 1 0  -> 1 results, limit 5
		finish 1 0  -> none
		request 0 0 -> 1 results, limit 5
		finish 1 0  -> 1 results, limit 5`,
	"a client that can send no higher limit has none": `
		request 9 1 -> none
		finish 1 0  -> 1 results, limit 5
		finish 1 0  -> none
		close 0 0   -> 1 results, limit 5`,
	"with an interval, the reads of a request share a response": `
		interval 2 0 -> none
		put 0 9      -> none
		request 3 9  -> none
		finish 2 0   -> none
		finish 1 0   -> 3 results, limit 6, 4000 us
		finish 1 0   -> 1 results, limit 6, 4000 us`,
	"with an interval, a write joins the response to the next request": `
		interval 2 0 -> none
		put 0 9      -> none
		put 0 9      -> none
		request 1 9  -> none
		finish 1 0   -> 1 results, limit 7, 4000 us
		finish 1 0   -> none
		request 1 9  -> none
		finish 1 0   -> 2 results, limit 8, 4000 us`,
	"a slow operation holds other results for one interval": `
		interval 2 0 -> none
		request 3 9  -> none
		finish 1 0   -> none
		tick 1 0     -> none
		finish 1 0   -> none
		tick 1 0     -> 2 results, limit 5, 4000 us`,
	"a client without a window gets each result and no receipt": `
		busy 16 0   -> none
		request 0 0 -> 0 results, limit 1
		request 9 0 -> none
		tick 3 0    -> none
		finish 1 0  -> 1 results, limit 2
		finish 1 0  -> 1 results, limit 2`,
}

func TestWindowScripts(t *testing.T) {
	for name, script := range windowScripts {
		t.Run(name, func(t *testing.T) {
			opened := newFixture(t).openSession(nil)
			for line := range strings.SplitSeq(strings.TrimSpace(script), "\n") {
				event, expected, _ := strings.Cut(line, "-> ")
				if actual := runEvent(t, opened, event); actual != expected {
					t.Fatalf("%q gives %q; expected %q", strings.TrimSpace(event), actual, expected)
				}
			}
		})
	}
}

// runEvent returns a description of the response to event.
func runEvent(t *testing.T, opened *fakeCarrier, event string) string {
	var kind string
	var count, argument int
	_, err := fmt.Sscan(event, &kind, &count, &argument)
	checkSuccess(t, err)
	f := opened.fixture
	opened.responseCount = 0
	switch kind {
	case "request":
		opened.sendGets(count, uint64(argument))
	case "finish":
		f.result.Row = &cutlinev1.Row{Value: make([]byte, argument)}
		f.finishOperations(count)
	case "oldest":
		slices.Reverse(f.running)
		f.finishOperations(count)
		slices.Reverse(f.running)
	case "tick":
		for range count {
			f.runTurn(receiptTickInterval)
		}
	case "busy":
		for range count {
			f.openSession(nil).sendGets(1, 0)
			// The operations of other sessions never finish.
			f.running = f.running[:len(f.running)-1]
		}
	case "interval":
		interval := time.Duration(count) * receiptTickInterval
		f.frameIntervals = map[executor.Traffic]time.Duration{executor.ClientTraffic: interval}
	case "put":
		put := &cutlinev1.Operation{Type: cutlinev1.OperationType_OPERATION_TYPE_PUT, Key: []byte("own/a")}
		opened.handleRequest(cutlinev1.AppendResponseLimit(cutlinev1.AppendOperation(nil, put), uint64(argument)))
		f.runTurn(0)
	case "close":
		opened.endRequests(io.EOF)
		f.runTurn(0)
	default:
		t.Fatalf("the event %q is unknown", kind)
	}
	if opened.responseCount == 0 {
		return "none"
	}
	if opened.responseCount > 1 {
		return fmt.Sprintf("%d responses", opened.responseCount)
	}
	last := opened.decodeLastResponse()
	description := fmt.Sprintf("%d results, limit %d", len(last.Results), last.RequestLimit)
	if last.RequestIntervalUs > 0 {
		description += fmt.Sprintf(", %d us", last.RequestIntervalUs)
	}
	return description
}

func TestBusiestFittingSessionIsRedirectedOnce(t *testing.T) {
	f := newFixture(t)
	var sessions []*fakeCarrier
	for _, getCount := range []int{3000, 300, 30} {
		sessions = append(sessions, f.openSession(nil))
		sessions[len(sessions)-1].sendGets(getCount, 0)
	}
	f.runTurn(time.Second)
	if rate := f.server.MeasureClients(); rate != 3330 {
		t.Fatalf("the rate is %v; expected 3330", rate)
	}
	f.server.RedirectClients(100, "other:7400")
	f.runTurn(0)
	if sessions[0].responseCount+sessions[2].responseCount > 0 || sessions[1].decodeLastResponse().Redirect == "" {
		t.Fatal("the redirect did not reach exactly the session with the requested rate")
	}
	sessions[1].sendGets(0, 0)
	if redirect := sessions[1].decodeLastResponse().Redirect; redirect != "" {
		t.Fatalf("the next response repeats the redirect to %s", redirect)
	}
}
