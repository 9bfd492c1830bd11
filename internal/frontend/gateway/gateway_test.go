package gateway

import (
	"log/slog"
	"math"
	"math/rand/v2"
	"reflect"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/cell/replica"
	"github.com/muralto/cutline/internal/consensus/multiraft"
	"github.com/muralto/cutline/internal/flow"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/network/peer"
	"github.com/muralto/cutline/internal/network/transport"
	"github.com/muralto/cutline/internal/platform/clock"
	"github.com/muralto/cutline/internal/platform/codec"
	"github.com/muralto/cutline/internal/platform/executor"
	"github.com/muralto/cutline/internal/platform/filesystem/memoryfs"
	"github.com/muralto/cutline/internal/tools/simulation/environment"
)

const (
	unavailable = cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE
	unknown     = cutlinev1.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN
	overloaded  = cutlinev1.ErrorCode_ERROR_CODE_OVERLOADED
)

// fixture is a gateway on node 1, and the network to node 2, which has the only cell.
type fixture struct {
	*Gateway
	transport.Network
	scheduler *environment.Scheduler
	// answer returns the result of an attempt on node 2, or nil for no reply.
	answer func(attemptIndex int) *cutlinev1.Result
	// sendOther, if set, takes the messages that hold no forwarded operations.
	sendOther  func(kind peer.Kind, body []byte) bool
	leaderHint uint64
	lastTarget directory.NodeID
	attempts   []*cutlinev1.Operation
	results    []*cutlinev1.Result
}

// newFixture adds a replica of the cell on each of followers.
func newFixture(t *testing.T, followers ...directory.NodeID) *fixture {
	f := &fixture{scheduler: environment.NewScheduler(1), answer: func(int) *cutlinev1.Result { return nil }}
	process := environment.NewNetwork(f.scheduler).AddMachine("node").StartProcess()
	nodeClock, loop, random := clock.NewCluster(process, 0), process.NewExecutor("loop", 1), rand.New(rand.NewPCG(1, 1))
	nodeClock.Adjust([]clock.Reading{nodeClock.GetReading()}, nil)
	cluster := &directory.Directory{
		Nodes: []directory.Node{{ID: 1}, {ID: 2}}, Cells: []directory.Cell{{ID: 2, Membership: directory.Membership{Voters: []directory.ReplicaID{2}}}},
	}
	for _, node := range followers {
		cluster.Nodes = append(cluster.Nodes, directory.Node{ID: node})
		cluster.Cells[0].Membership.Voters = append(cluster.Cells[0].Membership.Voters, directory.ReplicaID(node))
	}
	f.Network = process.GetNetwork()
	endpoint := peer.NewEndpoint(peer.Config{
		Self: 1, Network: f, Clock: nodeClock, Loop: loop, Starts: []peer.Stamp{{StartID: 1}}, GetSyncedSequence: func() uint64 { return 0 },
	}, cluster)
	host, err := multiraft.NewHost(multiraft.Config{FS: memoryfs.New(), Directory: "/groups", Endpoint: endpoint, Random: random}, nil)
	if err != nil {
		t.Fatal(err)
	}
	replicas := replica.NewManager(replica.Config{Clock: nodeClock, Logger: slog.New(slog.DiscardHandler)})
	background := flow.NewThrottle(flow.ThrottleConfig{GetElapsed: nodeClock.GetElapsed, PostAfter: loop.PostAfter})
	f.Gateway = New(Config{
		Background: background, Endpoint: endpoint, Host: host, Replicas: replicas, Clock: nodeClock,
		Loop: loop, GetLoops: []executor.Executor{loop}, Random: random,
	}, cluster)
	return f
}

// Send implements transport.Network, and answers as node 2.
func (f *fixture) Send(to directory.NodeID, _ transport.Lane, header, body []byte) bool {
	startID, _, calls, err := decodeForwarded(body)
	if err != nil || peer.GetKind(header) != peer.KindForward {
		return f.sendOther != nil && f.sendOther(peer.GetKind(header), body)
	}
	f.lastTarget = to
	for _, forwarded := range calls {
		if result := f.answer(len(f.attempts)); result != nil {
			result.Id = forwarded.id
			f.scheduler.Schedule(time.Millisecond, func() { f.handleReplies(to, encodeReply(startID, f.leaderHint, result)) })
		}
		f.attempts = append(f.attempts, forwarded.operation)
	}
	return true
}

func encodeReply(startID, leaderHint uint64, result *cutlinev1.Result) []byte {
	return appendSized(codec.AppendUint(codec.AppendUint(nil, startID), leaderHint), result)
}

func (f *fixture) startPut() {
	put := &cutlinev1.Operation{Id: 7, Type: cutlinev1.OperationType_OPERATION_TYPE_PUT, Key: []byte("key"), TimeoutMs: 3000}
	f.Execute([]*cutlinev1.Operation{put}, func(result *cutlinev1.Result) { f.results = append(f.results, result) })
}

// awaitResults requires expectedCount results, and that no call remains admitted.
func (f *fixture) awaitResults(t *testing.T, expectedCount int) {
	t.Helper()
	if f.scheduler.RunFor(10 * time.Second); len(f.results) != expectedCount || f.getLink(2).inFlightBytes != 0 || f.retries.sizeBytes != 0 {
		t.Fatalf("%d results, expected %d; %d bytes are admitted, %d await a retry", len(f.results), expectedCount, f.getLink(2).inFlightBytes, f.retries.sizeBytes)
	}
}

func TestWriteIsRefusedOnlyIfEveryAttemptWas(t *testing.T) {
	conditionFailed := &cutlinev1.Result{Revision: 5, Error: &cutlinev1.Error{Code: cutlinev1.ErrorCode_ERROR_CODE_CONDITION_FAILED}}
	for name, test := range map[string]struct {
		first, later *cutlinev1.Result
		expected     cutlinev1.ErrorCode
	}{
		"all refused":              {newFailure(unavailable, ""), newFailure(unavailable, ""), unavailable},
		"unknown, then refused":    {newFailure(unknown, ""), newFailure(unavailable, ""), unknown},
		"no reply, then overload":  {nil, newFailure(overloaded, ""), unknown},
		"no reply, then success":   {nil, &cutlinev1.Result{Revision: 5}, 0},
		"unknown, then cell error": {newFailure(unknown, ""), conditionFailed, conditionFailed.Error.Code},
	} {
		f := newFixture(t)
		f.answer = func(attemptIndex int) *cutlinev1.Result {
			return proto.CloneOf([]*cutlinev1.Result{test.first, test.later}[min(attemptIndex, 1)])
		}
		f.startPut()
		f.awaitResults(t, 1)
		if result := f.results[0]; result.Id != 7 || result.Error.GetCode() != test.expected {
			t.Errorf("%s: result is %v, expected code %v", name, result, test.expected)
		}
		if last := f.attempts[len(f.attempts)-1]; len(f.attempts) < 2 || !proto.Equal(last, f.attempts[0]) {
			t.Errorf("%s: attempt %d is %v, and the first %v", name, len(f.attempts), last, f.attempts[0])
		}
	}
}

func TestAdmissionRefusesExcessAndRecovers(t *testing.T) {
	f := newFixture(t)
	f.getLink(2).inFlightBytes = maxInFlightBytes - 2*callOverheadBytes
	f.startPut()
	f.startPut()
	if len(f.results) != 1 || f.results[0].Error.GetCode() != overloaded {
		t.Fatalf("immediate results are %v, expected one OVERLOADED", f.results)
	}
	f.getLink(2).inFlightBytes -= maxInFlightBytes - 2*callOverheadBytes
	f.awaitResults(t, 2)
}

func TestUnknownLeaderHintIsIgnored(t *testing.T) {
	f := newFixture(t)
	f.leaderHint, f.answer = 1000, func(int) *cutlinev1.Result { return newFailure(unavailable, "") }
	f.startPut()
	if f.awaitResults(t, 1); len(f.links) > 3 {
		t.Fatalf("the gateway has %d links for 2 nodes", len(f.links))
	}
}

func TestForwardedOperationsAreAcceptedOnceAndInOrder(t *testing.T) {
	var origin link
	for _, step := range []struct {
		startID, firstID uint64
		isAccepted       bool
	}{{5, 0, true}, {5, 0, false}, {5, 4, true}, {5, 2, false}, {6, 0, true}, {5, 6, false}} {
		if isAccepted := origin.acceptForwarded(step.startID, step.firstID, 2); isAccepted != step.isAccepted {
			t.Fatalf("step %+v has isAccepted %t", step, isAccepted)
		}
	}
}

func FuzzHandleReplies(f *testing.F) {
	f.Add(encodeReply(1, 1000, newFailure(unavailable, "")))
	f.Add(encodeReply(1, 2, &cutlinev1.Result{Id: math.MaxUint64}))
	f.Fuzz(func(t *testing.T, payload []byte) {
		origin := newFixture(t)
		origin.startPut()
		origin.scheduler.RunFor(time.Millisecond)
		origin.handleReplies(2, payload)
		if origin.awaitResults(t, 1); len(origin.links) > 3 {
			t.Fatalf("the gateway has %d links for 2 nodes", len(origin.links))
		}
	})
}

func FuzzHandleForwarded(f *testing.F) {
	for _, scope := range []callScope{scopeOrigin, scopeRegion, scopeReplica} {
		f.Add(appendSized([]byte{1, 0, byte(scope), 100}, &cutlinev1.Operation{Type: cutlinev1.OperationType_OPERATION_TYPE_GET, Key: []byte("key")}))
	}
	f.Fuzz(func(t *testing.T, payload []byte) {
		receiver := newFixture(t)
		receiver.handleForwarded(2, payload)
		receiver.awaitResults(t, 0)
	})
}

func FuzzDecodePageRequest(f *testing.F) {
	f.Add(encodePageRequest(replica.PageRequest{Cell: 2, Position: 3, DigestOnly: true, Range: keyspace.NewPrefixRange([]byte("key"))}))
	f.Fuzz(func(t *testing.T, payload []byte) {
		if request, err := decodePageRequest(payload); err == nil {
			if repeated, err := decodePageRequest(encodePageRequest(request)); err != nil || !reflect.DeepEqual(repeated, request) {
				t.Fatalf("%+v became %+v, error %v", request, repeated, err)
			}
		}
	})
}

func FuzzDecodePage(f *testing.F) {
	f.Add(encodePage(&replica.Page{}))
	f.Add(encodePage(&replica.Page{Rows: []*cutlinev1.Row{{Key: []byte("a")}}, Digest: [2]uint64{1, 2}, RowCount: 1, NextKey: []byte("b")}))
	f.Fuzz(func(t *testing.T, payload []byte) {
		if page, err := decodePage(payload); err == nil {
			if repeated, err := decodePage(encodePage(page)); err != nil || string(encodePage(repeated)) != string(encodePage(page)) {
				t.Fatalf("%+v became %+v, error %v", page, repeated, err)
			}
		}
	})
}
