package linkemulation

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/network/transport"
	"github.com/muralto/cutline/internal/platform/clock"
	"github.com/muralto/cutline/internal/platform/executor"
)

// fixture is the inner network and the handler of node 1.
type fixture struct {
	transport.Network
	t          *testing.T
	path       string
	conditions Conditions
	network    *Network
	inner      transport.Handler
	sentTo     []directory.NodeID
	startedAt  time.Time

	mutex  sync.Mutex
	events []string
}

func (f *fixture) Start(_ transport.Local, handler transport.Handler) { f.inner = handler }
func (f *fixture) SetNodes([]directory.Node)                          {}

func (f *fixture) Send(to directory.NodeID, _ transport.Route, _, _ []byte) bool {
	f.sentTo = append(f.sentTo, to)
	return false
}

func (f *fixture) HandleMessage(from directory.NodeID, message []byte, _ executor.Loop) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.events = append(f.events, fmt.Sprintf("%d:%.10s@%v", from, message, time.Since(f.startedAt)))
}

func (*fixture) HandleChannelFailure(directory.NodeID, transport.Channel, bool) {}

func (f *fixture) HandleDisconnect(peer directory.NodeID) {
	f.HandleMessage(peer, []byte("disconnect"), nil)
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{t: t, path: filepath.Join(t.TempDir(), "links.json"), startedAt: time.Now(), conditions: Conditions{
		Regions: []string{"a", "b", "c"}, RoundTripMilliseconds: [][]float64{{0, 70, 2000}, {70, 0, 0}, {2000, 0, 0}},
	}}
	f.writeIsolated()
	var err error
	if f.network, err = Wrap(f, f.path, "a1", slog.New(slog.DiscardHandler)); err != nil {
		t.Fatal(err)
	}
	f.network.newAlarm = clock.NewRuntimeAlarm
	t.Cleanup(func() { _ = f.network.Close() })
	f.network.SetNodes([]directory.Node{
		{ID: 1, Name: "a1", Region: "a"}, {ID: 2, Name: "a2", Region: "a"}, {ID: 3, Name: "b1", Region: "b"}, {ID: 4, Name: "c1", Region: "c"},
	})
	f.network.Start(transport.Local{ClusterID: "cluster", ID: 1}, f)
	return f
}

func (f *fixture) writeIsolated(names ...string) {
	f.conditions.Isolated = names
	if err := WriteFile(f.path, f.conditions); err != nil {
		f.t.Fatal(err)
	}
}

func (f *fixture) checkEvents(expected ...string) {
	f.t.Helper()
	time.Sleep(2 * time.Second)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if !slices.Equal(f.events, expected) {
		f.t.Fatalf("events are %q, expected %q", f.events, expected)
	}
	f.events, f.startedAt = nil, time.Now()
}

func TestEventsAreDelayedInOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		f.inner.HandleMessage(4, []byte("far"), nil)
		f.inner.HandleMessage(3, []byte("first"), nil)
		f.inner.HandleMessage(3, []byte("second"), nil)
		time.Sleep(time.Millisecond)
		f.inner.HandleDisconnect(3)
		f.inner.HandleMessage(2, []byte("local"), nil)
		f.inner.HandleMessage(9, []byte("unlisted"), nil)
		f.checkEvents("2:local@1ms", "9:unlisted@1ms", "3:first@35ms", "3:second@35ms", "3:disconnect@36ms", "4:far@1s")
	})
}

func TestPartitionIsSilentAndHeals(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		f.inner.HandleMessage(4, []byte("in flight"), nil)
		f.writeIsolated("a1", "b")
		time.Sleep(PropagationDelay)
		for _, peer := range []directory.NodeID{2, 3, 4} {
			f.inner.HandleMessage(peer, []byte("message"), nil)
			f.inner.HandleDisconnect(peer)
			if isAccepted := f.network.Send(peer, transport.Route{}, nil, nil); isAccepted != (peer != 3) {
				t.Errorf("Send to node %d returned %v", peer, isAccepted)
			}
		}
		if !slices.Equal(f.sentTo, []directory.NodeID{3}) {
			t.Errorf("messages were sent to %v, expected only node 3", f.sentTo)
		}
		f.checkEvents("3:message@285ms", "3:disconnect@285ms")

		if err := os.WriteFile(f.path, []byte("{"), 0o600); err != nil {
			t.Fatal(err)
		}
		time.Sleep(PropagationDelay)
		f.inner.HandleMessage(2, []byte("dropped"), nil)
		f.writeIsolated()
		time.Sleep(PropagationDelay)
		f.inner.HandleMessage(2, []byte("healed"), nil)
		f.checkEvents("2:healed@500ms")
	})
}

func TestFullQueueDropsMessages(t *testing.T) {
	queue, message := &delayQueue{alarm: clock.NewRuntimeAlarm()}, make([]byte, 1<<20-eventOverheadBytes)
	const capacity = maxQueueBytes >> 20
	for range capacity + 10 {
		queue.pushEvent(event{message: message})
	}
	queue.popDueEvent()
	queue.pushEvent(event{message: message, from: 7})
	if len(queue.events) != capacity || queue.events[capacity-1].from != 7 {
		t.Fatalf("the queue has %d events, expected %d that end with the newest", len(queue.events), capacity)
	}
}

func TestInvalidConditionsAreRejected(t *testing.T) {
	for _, content := range []string{
		``, `{"regions": ["a"]}`, `{"regions": ["a"], "round_trip_ms": [[]]}`, `{"regions": ["a"], "round_trip_ms": [[-1]]}`,
	} {
		if _, err := DecodeConditions([]byte(content)); err == nil {
			t.Errorf("%q was accepted", content)
		}
	}
	if _, err := Wrap(nil, filepath.Join(t.TempDir(), "missing"), "a1", nil); err == nil {
		t.Error("Wrap accepted a missing file")
	}
}
