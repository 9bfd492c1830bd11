package client

import (
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/platform/executor"
)

// stall is an interval in which a node does not respond.
type stall struct{ start, end time.Duration }

// simulateLiveness drives the ticks of a Client whose primary has an unanswered write. It
// returns when the primary is left, or 0 if it is not. nodeStalls has one element per node.
func simulateLiveness(roundTrip time.Duration, clientStall stall, nodeStalls ...stall) time.Duration {
	c := &Client{connectionsChanged: make(chan struct{}), random: processRandom}
	c.getElapsed = func() time.Duration { return 0 }
	var connections []*connection
	for range nodeStalls {
		// isSending keeps the pings from being sent.
		opened := &connection{endpoint: new(endpoint), cancel: func() {}, roundTrip: roundTrip, hasResponded: true, isSending: true}
		opened.endpoint.connection, opened.clock.isValid = opened, true
		c.endpoints, connections = append(c.endpoints, opened.endpoint), append(connections, opened)
		c.rankConnection(opened)
	}
	c.primary.rpcCount++
	responseAt := make([]time.Duration, len(connections))
	for now := time.Millisecond; now < 3*time.Second; now += time.Millisecond {
		if now >= clientStall.start && now < clientStall.end {
			continue
		}
		// After a stall of the client, its timer runs before it reads the responses.
		if elapsed := now - c.lastTickAt; elapsed >= busyTickInterval {
			c.lastTickAt = now
			for _, checked := range connections {
				c.checkLiveness(checked, elapsed, now)
			}
		}
		if connections[0].isClosed {
			return now
		}
		for index, source := range connections {
			if source.isPingDue {
				source.isPingDue, responseAt[index] = false, now+roundTrip
			}
			if pause := nodeStalls[index]; responseAt[index] != 0 && now >= responseAt[index] && (now < pause.start || now >= pause.end) {
				responseAt[index] = 0
				source.recordResponse(&cutlinev1.BatchResponse{ClusterTime: fakeClusterTime}, now)
			}
		}
	}
	return 0
}

func TestLivenessSeparatesFailuresFromStalls(t *testing.T) {
	const millisecond = time.Millisecond
	for start := time.Second; start < time.Second+300*millisecond; start += 7 * millisecond {
		failure, short, long := stall{start, time.Hour}, stall{start, start + 150*millisecond}, stall{start, start + 600*millisecond}
		medium := stall{start, start + 450*millisecond}
		for _, test := range []struct {
			name        string
			roundTrip   time.Duration
			clientStall stall
			nodeStalls  []stall
			// maxDelay is 0 if the client must stay.
			maxDelay time.Duration
		}{
			{"silent failure", millisecond, stall{}, []stall{failure, {}}, 350 * millisecond},
			{"silent failure of a distant node", 200 * millisecond, stall{}, []stall{failure, {}}, 1050 * millisecond},
			{"silent failure without a standby", millisecond, stall{}, []stall{failure}, 900 * millisecond},
			{"stall of the node", millisecond, stall{}, []stall{short, {}}, 0},
			{"stall of a distant node", 200 * millisecond, stall{}, []stall{short, {}}, 0},
			{"stall of a node 200 ms away each way", 400 * millisecond, stall{}, []stall{short, {}}, 0},
			{"stall of both nodes", millisecond, stall{}, []stall{long, long}, 0},
			{"stall of both nodes that ends first on the standby", millisecond, stall{}, []stall{long, medium}, 0},
			{"silent failure during a stall of the standby", millisecond, stall{}, []stall{failure, medium}, 950 * millisecond},
			{"silent failure after a short stall of the standby", millisecond, stall{}, []stall{failure, short}, 350 * millisecond},
			{"stall of the client", millisecond, long, []stall{{}, {}}, 0},
			{"stall of the machine", millisecond, long, []stall{long, long}, 0},
		} {
			leftAt := simulateLiveness(test.roundTrip, test.clientStall, test.nodeStalls...)
			if (leftAt == 0) != (test.maxDelay == 0) || leftAt-start > test.maxDelay {
				t.Fatalf("%s at %v: the client left at %v; expected a delay of at most %v", test.name, start, leftAt, test.maxDelay)
			}
		}
	}
}

// The Client cannot tell this stall of its own network from the loss of both nodes.
func TestKnownBugEqualStallOfAllConnectionsCausesFailover(t *testing.T) {
	shared := stall{time.Second, 2 * time.Second}
	if simulateLiveness(time.Millisecond, stall{}, shared, shared) == 0 {
		t.Fatal("the client has kept its primary connection, so the known bug is fixed")
	}
}

// stalledLoop collects its tasks.
type stalledLoop struct {
	executor.Loop
	tasks []func()
}

func (l *stalledLoop) Post(task func()) { l.tasks = append(l.tasks, task) }

func TestLateLoopDoesNotCountAgainstNode(t *testing.T) {
	c := newTestClient(t, Config{Endpoints: []string{"127.0.0.1:1"}})
	loop := new(stalledLoop)
	pinged := &connection{endpoint: new(endpoint), cancel: func() {}, hasResponded: true, isPinged: true}
	pinged.transport = &loopTransport{loop: loop}
	for _, isStalled := range []bool{true, false} {
		for now := time.Duration(0); now < 2*pingTimeout; now += busyTickInterval {
			if !isStalled {
				loop.tasks[len(loop.tasks)-1]()
			}
			c.checkLiveness(pinged, busyTickInterval, now)
		}
		if pinged.isClosed == isStalled {
			t.Fatalf("isClosed is %t after a silence in which isStalled was %t", pinged.isClosed, isStalled)
		}
	}
}

func TestBusyClientPingsSlowNodeBeforeIdleInterval(t *testing.T) {
	t.Parallel()
	slow := new(fakeNode)
	slow.isSlow.Store(true)
	c := connectClient(t, startNode(t, slow), startNode(t, &fakeNode{handleOperation: ignoreOperation}))
	c.Submit(newSmallPut(), 0, func(*cutlinev1.Result) {})
	c.mutex.Lock()
	defer c.unlockAndFlush()
	checked := c.standby
	if !checked.isSlow || !c.primary.isBusy() {
		t.Fatal("expected a slow standby connection, and a busy primary one")
	}
	checked.silence = 0
	checked.isPinged = false
	c.checkLiveness(checked, slowPingInterval, c.getElapsed())
	if !checked.isPinged {
		t.Fatalf("the slow node has no ping after %v of silence", slowPingInterval)
	}
}
