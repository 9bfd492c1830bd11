package peer

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/network/transport"
	"github.com/muralto/cutline/internal/platform/clock"
	"github.com/muralto/cutline/internal/tools/simulation/environment"
)

// testNode is one of two nodes of a region. Its config stands for its disk.
type testNode struct {
	*Endpoint
	machine                 *environment.Machine
	sequence                uint64
	rollback                error
	messageCount, lossCount int
}

func (n *testNode) startProcess(id directory.NodeID, starts []Stamp) {
	n.machine.PowerLoss()
	process := n.machine.StartProcess()
	n.Endpoint = NewEndpoint(Config{
		Self: id, Network: process.GetNetwork(), Clock: clock.NewCluster(process, 0), Loop: process.NewExecutor("peer", 1),
		Logger: slog.New(slog.DiscardHandler), Starts: starts, GetSyncedSequence: func() uint64 { return n.sequence },
		IsStalled: func() bool { return false }, OnRollback: func(err error) { n.rollback = err },
	}, &directory.Directory{Nodes: []directory.Node{{ID: 1, PeerAddress: "first"}, {ID: 2, PeerAddress: "second"}}})
	n.Subscribe(KindGroup, func(directory.NodeID, []byte) { n.messageCount++ })
	n.SubscribeLoss(func(directory.NodeID) { n.lossCount++ })
	n.Serve(MethodStatus, func(_ directory.NodeID, request []byte, respond func([]byte, error)) {
		if string(request) == "fail" {
			respond(nil, cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_EXPIRED, "expired"))
		} else if string(request) != "ignore" {
			respond(request, nil)
		}
	})
	n.Start()
}

func startPair() (scheduler *environment.Scheduler, network *environment.Network, first, second *testNode) {
	scheduler = environment.NewScheduler(1)
	network = environment.NewNetwork(scheduler)
	first, second = &testNode{machine: network.AddMachine("first")}, &testNode{machine: network.AddMachine("second"), sequence: 10}
	first.startProcess(1, AppendStart(nil, 0, 1<<60))
	second.startProcess(2, AppendStart(nil, 0, 2<<60))
	scheduler.RunFor(time.Second)
	return scheduler, network, first, second
}

func TestWitnessAcceptsOnlyADiskThatHoldsWhatItSaw(t *testing.T) {
	for _, test := range []struct {
		name       string
		getStarts  func(seen []Stamp) []Stamp
		isAccepted bool
	}{
		{"restart", func(seen []Stamp) []Stamp { return AppendStart(seen, 10, 3<<60) }, true},
		{"two restarts", func(seen []Stamp) []Stamp { return AppendStart(AppendStart(seen, 11, 3<<60), 12, 4<<60) }, true},
		{"lost batch", func(seen []Stamp) []Stamp { return AppendStart(seen, 9, 3<<60) }, false},
		{"lost batch and two restarts", func(seen []Stamp) []Stamp { return AppendStart(AppendStart(seen, 9, 3<<60), 99, 4<<60) }, false},
		{"lost start", func([]Stamp) []Stamp { return AppendStart(nil, 0, 3<<60) }, false},
	} {
		scheduler, _, first, second := startPair()
		second.startProcess(2, test.getStarts(second.config.Starts))
		scheduler.RunFor(time.Second)
		second.Send(1, KindGroup, nil)
		scheduler.RunFor(time.Second)
		if (first.messageCount == 1) != test.isAccepted || (second.rollback == nil) != test.isAccepted || first.IsLive(2) != test.isAccepted || first.lossCount == 0 {
			t.Errorf("%s: %d messages, %d losses, IsLive %t, rollback error %v", test.name, first.messageCount, first.lossCount, first.IsLive(2), second.rollback)
		}
	}
}

func TestOneWayPartitionIsDownAtBothEnds(t *testing.T) {
	scheduler, network, first, second := startPair()
	for _, isBlocked := range []bool{true, false} {
		network.SetBlocked(first.machine, second.machine, isBlocked)
		scheduler.RunFor(regionalSilenceTimeout + 2*tickInterval)
		if first.IsLive(2) == isBlocked || second.IsLive(1) == isBlocked || first.lossCount != 1 {
			t.Fatalf("isBlocked %t: IsLive is %t and %t, after %d losses", isBlocked, first.IsLive(2), second.IsLive(1), first.lossCount)
		}
	}
}

func TestCallEndsOnceDespiteDuplicates(t *testing.T) {
	scheduler, network, first, _ := startPair()
	network.SetDefaultLink(environment.Link{Latency: time.Millisecond, DuplicateProbability: 1, ReorderDelay: time.Millisecond})
	for _, to := range []directory.NodeID{1, 2} {
		for request, expected := range map[string]string{"echo": "echo", "fail": "ERROR_CODE_EXPIRED", "ignore": "no response"} {
			var results []string
			first.Call(to, MethodStatus, []byte(request), time.Second, func(response []byte, err error) {
				if errors.Is(err, ErrNoResponse) {
					response = []byte("no response")
				} else if err != nil {
					response = []byte(cutlinev1.FindError(err).GetCode().String())
				}
				results = append(results, string(response))
			})
			if scheduler.RunFor(2 * time.Second); !slices.Equal(results, []string{expected}) || len(first.calls.pending) != 0 {
				t.Errorf("call %q to node %d has results %q, expected %q", request, to, results, expected)
			}
		}
	}
}

func TestOversizedCallFailsWithItsSize(t *testing.T) {
	scheduler, _, first, second := startPair()
	oversized := make([]byte, transport.MaxMessageBytes)
	second.Serve(MethodReadChanges, func(_ directory.NodeID, _ []byte, respond func([]byte, error)) {
		respond(oversized, nil)
	})
	for kind, request := range map[string][]byte{"request": oversized, "response": nil} {
		var failure error
		first.Call(2, MethodReadChanges, request, time.Minute, func(_ []byte, err error) { failure = err })
		scheduler.RunFor(time.Second)
		expected := fmt.Sprintf("the %s of peer method %d has %d bytes", kind, MethodReadChanges, len(oversized))
		if !strings.HasPrefix(cutlinev1.FindError(failure).GetMessage(), expected) {
			t.Errorf("the call ended with error %v; expected %q", failure, expected)
		}
	}
}

func FuzzHandleMessage(f *testing.F) {
	for kind := range kindCount + 1 {
		f.Add(byte(kind), []byte{})
		f.Add(byte(kind), append(make([]byte, 16), byte(MethodStatus)))
	}
	f.Fuzz(func(t *testing.T, kind byte, payload []byte) {
		scheduler, _, first, second := startPair()
		first.HandleMessage(2, payload, nil)
		first.HandleMessage(2, append(second.getStamp().appendTo([]byte{kind}), payload...), nil)
		if scheduler.RunFor(time.Second); !first.IsLive(2) {
			t.Fatalf("message %x of kind %d made its sender count as down", payload, kind)
		}
	})
}
