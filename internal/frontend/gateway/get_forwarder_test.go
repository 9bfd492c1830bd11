package gateway

import (
	"slices"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/cell/replica"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/network/peer"
	"github.com/muralto/cutline/internal/platform/codec"
)

// getFixture records the KindGets and KindGetResults messages of node 1. Node 2 answers an
// ordinary call with retriedRevision.
type getFixture struct {
	*fixture
	forwarder  *getForwarder
	messages   [][]byte
	isRefusing bool
	revisions  []int64
}

const retriedRevision = 99

func newGetFixture(t *testing.T) *getFixture {
	f := &getFixture{fixture: newFixture(t)}
	f.forwarder = f.newGetForwarder(f.config.Loop)
	f.answer = func(int) *cutlinev1.Result { return &cutlinev1.Result{Revision: retriedRevision} }
	f.sendOther = func(kind peer.Kind, body []byte) bool {
		if kind == peer.KindGets || kind == peer.KindGetResults {
			f.messages = append(f.messages, slices.Clone(body))
		}
		return !f.isRefusing
	}
	return f
}

func (f *getFixture) FinishGet(_ *replica.Get, result *cutlinev1.Result) {
	f.revisions = append(f.revisions, result.Revision)
}

// startGet returns the origin and the ID under which the get was sent.
func (f *getFixture) startGet(t *testing.T) (getOrigin, uint64) {
	found, now := f.routes.Load().findRoute(nil), f.config.Clock.GetElapsed()
	found.leaderHint.Store(2)
	if !f.forwarder.acceptGet(found, replica.Get{Key: []byte("key"), Handler: f, Deadline: now + 5*time.Second}, now) {
		t.Fatal("the get was not accepted")
	}
	f.forwarder.sendRequests()
	reader := codec.NewReader(f.messages[len(f.messages)-1])
	origin := readGetOrigin(reader)
	id, _, _ := readForwardedGet(reader)
	return origin, id
}

func (f *getFixture) deliverResult(from directory.NodeID, origin getOrigin, result *cutlinev1.Result) {
	f.handleGetResults(from, cutlinev1.AppendResult(origin.appendTo(nil), result))
	f.scheduler.RunFor(time.Millisecond)
}

func (f *getFixture) checkRevisions(t *testing.T, name string, expected ...int64) {
	t.Helper()
	if usedCount := len(f.forwarder.slots) - len(f.forwarder.freeIndexes); !slices.Equal(f.revisions, expected) || usedCount != 0 {
		t.Errorf("%s: the results have revisions %v, expected %v; %d slots are in use", name, f.revisions, expected, usedCount)
	}
}

func TestForwardedGetTakesOnlyItsOwnResult(t *testing.T) {
	f := newGetFixture(t)
	origin, firstID := f.startGet(t)
	f.deliverResult(2, origin, &cutlinev1.Result{Id: firstID, Revision: 1})
	f.deliverResult(2, origin, &cutlinev1.Result{Id: firstID, Revision: 2})
	_, secondID := f.startGet(t)
	f.deliverResult(2, origin, &cutlinev1.Result{Id: firstID, Revision: 3})
	f.deliverResult(2, getOrigin{origin.startID + 1, origin.index}, &cutlinev1.Result{Id: secondID, Revision: 4})
	f.deliverResult(2, getOrigin{origin.startID, origin.index + 1}, &cutlinev1.Result{Id: secondID, Revision: 5})
	f.deliverResult(3, origin, &cutlinev1.Result{Id: secondID, Revision: 6})
	f.deliverResult(2, origin, &cutlinev1.Result{Id: secondID, Revision: 7})
	if f.checkRevisions(t, "duplicates", 1, 7); len(f.forwarder.slots) != 1 {
		t.Errorf("two sequential gets used %d slots", len(f.forwarder.slots))
	}
}

func TestFailedForwardedGetContinuesAsACall(t *testing.T) {
	const retryTime = 20 * time.Millisecond
	for name, fail := range map[string]func(*getFixture){
		"unavailable": func(f *getFixture) {
			origin, id := f.startGet(t)
			f.deliverResult(2, origin, &cutlinev1.Result{Id: id, Error: newFailure(unavailable, "").Error})
		},
		"not sent":  func(f *getFixture) { f.isRefusing = true; f.startGet(t) },
		"peer loss": func(f *getFixture) { f.startGet(t); f.handlePeerLoss(2) },
		"no result": func(f *getFixture) { f.startGet(t); f.scheduler.RunFor(replicaTimeout + forwardCheckInterval) },
	} {
		f := newGetFixture(t)
		fail(f)
		f.scheduler.RunFor(retryTime)
		if f.checkRevisions(t, name, retriedRevision); len(f.attempts) != 1 || string(f.attempts[0].Key) != "key" {
			t.Errorf("%s: the further attempts are %v, expected one get of the key", name, f.attempts)
		}
	}
}

func encodeGet(id uint64, key string) []byte {
	return codec.AppendBytes(codec.AppendUint(codec.AppendUint(getOrigin{5, 1}.appendTo(nil), id), 2), []byte(key))
}

func TestGetWithoutAReplicaIsRefused(t *testing.T) {
	f := newGetFixture(t)
	f.handleGets(2, encodeGet(7, "key"))
	f.scheduler.RunFor(time.Millisecond)
	reader, buffer := codec.NewReader(slices.Concat(f.messages...)), new(cutlinev1.ResponseBuffer)
	origin, err := readGetOrigin(reader), buffer.Decode(reader.ReadRest())
	if results := buffer.Response.Results; err != nil || origin != (getOrigin{5, 1}) || len(results) != 1 || results[0].Id != 7 || results[0].Error.GetCode() != unavailable {
		t.Errorf("the response has origin %v, results %v and error %v; expected UNAVAILABLE for get 7", origin, results, err)
	}
}

func FuzzHandleGetMessages(f *testing.F) {
	f.Add(encodeGet(7, "key"))
	f.Add(cutlinev1.AppendResult(getOrigin{1, 0}.appendTo(nil), &cutlinev1.Result{Revision: 1}))
	f.Fuzz(func(t *testing.T, payload []byte) {
		receiver := newGetFixture(t)
		receiver.startGet(t)
		receiver.handleGets(2, payload)
		receiver.handleGetResults(2, payload)
		if receiver.scheduler.RunFor(10 * time.Second); len(receiver.revisions) != 1 || receiver.getServers[0].waitingCount != 0 {
			t.Fatalf("the get has %d results, and %d gets of the peer are unanswered", len(receiver.revisions), receiver.getServers[0].waitingCount)
		}
	})
}
