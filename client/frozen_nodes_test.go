package client

import (
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

// The clock of a fakeNode stands still, like that of a frozen machine, unless the test advances it.
func TestBoundedReadIsRepeatedAfterFreezeOfNode(t *testing.T) {
	t.Parallel()
	const bound, minRevision = 100 * time.Millisecond, 7
	node := startNode(t, &fakeNode{handleOperation: func(read *cutlinev1.Operation) *cutlinev1.Result {
		value := "stale"
		if read.MaxStalenessMs == 1 && read.MinRevision == minRevision && read.AfterRevision == minRevision && string(read.Key) == "key" {
			value = "current"
		}
		return &cutlinev1.Result{Revision: minRevision, Row: &cutlinev1.Row{Value: []byte(value), Revision: 1}}
	}})
	c := connectClient(t, node)
	requireValue := func(expected string) {
		t.Helper()
		row, err := c.Get(t.Context(), "key", MaxStaleness(bound), MinRevision(minRevision))
		if err != nil || string(row.Value) != expected {
			t.Fatalf("the get returns %q and the error %v; expected %q", row.Value, err, expected)
		}
	}
	_, err := c.GetClusterTime(t.Context())
	checkError(t, err, nil)
	time.Sleep(bound)
	requireValue("current")
	node.addedTime.Store(time.Hour.Microseconds())
	requireValue("stale")
}

func TestTimeFloorPermitsSlewAndLateResponses(t *testing.T) {
	const startTime = 1000 * time.Second
	for _, test := range []struct {
		name                                      string
		sentAt, receivedAt, nodeTime, expectedLag time.Duration
	}{
		{"slew", 10 * time.Second, 10 * time.Second, 9 * time.Second, 0},
		{"late response", time.Second, time.Minute, time.Second, 0},
		{"freeze", 21 * time.Second, 21 * time.Second, time.Second, 17900 * time.Millisecond},
	} {
		var floor timeFloor
		floor.addSample(startTime.Microseconds(), 0)
		floor.addSample((startTime + test.nodeTime).Microseconds(), test.receivedAt)
		if lag := max(0, floor.measureLag(test.sentAt)); lag != test.expectedLag {
			t.Errorf("the lag after a %s is %v; expected %v", test.name, lag, test.expectedLag)
		}
	}
}
