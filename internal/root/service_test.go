package root

import (
	"fmt"
	"reflect"
	"strings"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/cut"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
)

const (
	codeOK          = cutlinev1.ErrorCode_ERROR_CODE_UNSPECIFIED
	codeInvalid     = cutlinev1.ErrorCode_ERROR_CODE_INVALID
	codeNotFound    = cutlinev1.ErrorCode_ERROR_CODE_NOT_FOUND
	codeExpired     = cutlinev1.ErrorCode_ERROR_CODE_EXPIRED
	codeUnavailable = cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE
)

func assertEqual(t *testing.T, name string, actual, expected any) {
	t.Helper()
	if !reflect.DeepEqual(actual, expected) {
		t.Fatalf("%s is %v, expected %v", name, actual, expected)
	}
}

// runCall calls start, checks the code that done receives, and returns its value.
func runCall[Value any](c *testCluster, expectedCode cutlinev1.ErrorCode, start func(done func(Value, error))) (value Value) {
	c.t.Helper()
	var err error
	callCount := 0
	start(func(result Value, resultErr error) { value, err, callCount = result, resultErr, callCount+1 })
	c.scheduler.RunUntil(testTimeout+time.Second, func() bool { return callCount > 0 })
	if callCount != 1 || cutlinev1.ConvertError(err).GetCode() != expectedCode {
		c.t.Fatalf("done ran %d times with error %v, expected once with code %v", callCount, err, expectedCode)
	}
	return value
}

func (c *testCluster) assertCut(request *cutlinev1.GetCutRequest, expectedCode cutlinev1.ErrorCode, expectedNumber uint64) {
	c.t.Helper()
	found := runCall(c, expectedCode, func(done func(*cutlinev1.Cut, error)) { c.client.GetCut(request, testTimeout, done) })
	assertEqual(c.t, "cut number", found.GetNumber(), expectedNumber)
}

func (c *testCluster) createPin(name string, number, ttlMilliseconds uint64, expectedCode cutlinev1.ErrorCode) {
	c.t.Helper()
	request := &cutlinev1.CreatePinRequest{Name: name, TtlMs: ttlMilliseconds, Snapshot: &cutlinev1.Snapshot{Selector: &cutlinev1.Snapshot_Cut{Cut: number}}}
	runCall(c, expectedCode, func(done func(*cutlinev1.Pin, error)) { c.client.CreatePin(request, testTimeout, done) })
}

func (c *testCluster) runSync(knownVersion uint64) syncResult {
	c.t.Helper()
	return runCall(c, codeOK, func(done func(syncResult, error)) {
		c.client.Sync(knownVersion, testTimeout, func(cluster *directory.Directory, retention *cut.Retention, err error) {
			done(syncResult{directory: cluster, retention: retention}, err)
		})
	})
}

func selectNumber(number uint64) *cutlinev1.GetCutRequest {
	return &cutlinev1.GetCutRequest{Selector: &cutlinev1.GetCutRequest_Number{Number: number}}
}

func selectSealedBy(sealTime int64) *cutlinev1.GetCutRequest {
	return &cutlinev1.GetCutRequest{Selector: &cutlinev1.GetCutRequest_SealedBy{SealedBy: sealTime}}
}

func selectContaining(key string, revision int64) *cutlinev1.GetCutRequest {
	return &cutlinev1.GetCutRequest{Selector: &cutlinev1.GetCutRequest_Containing{Containing: &cutlinev1.WriteReference{Key: []byte(key), Revision: revision}}}
}

func TestLookUpsBeforeAndAfterExpiry(t *testing.T) {
	c := startCluster(t)
	times := []int64{c.getTime()}
	for number := range int64(20) {
		c.reportPosition(10 * (number + 1))
		times = append(times, c.getTime())
	}
	c.assertCut(&cutlinev1.GetCutRequest{}, codeOK, 20)
	c.assertCut(selectNumber(0), codeInvalid, 0)
	c.assertCut(selectContaining("a", 31), codeOK, 4)
	c.assertCut(selectContaining("z", 31), codeOK, 7)
	c.assertCut(&cutlinev1.GetCutRequest{Selector: &cutlinev1.GetCutRequest_CompleteThrough{CompleteThrough: 30}}, codeOK, 6)
	c.assertCut(selectSealedBy(times[9]), codeOK, 9)
	c.assertCut(selectSealedBy(times[0]-1), codeNotFound, 0)
	cuts := runCall(c, codeOK, func(done func([]*cutlinev1.Cut, error)) {
		c.client.ListCuts(3, &cutlinev1.KeyRange{}, testTimeout, done)
	})
	assertEqual(t, "listed cuts", []any{len(cuts), cuts[0].Number, cuts[17].Ranges[1].Position}, []any{18, uint64(3), int64(100)})
	packedCuts := runCall(c, codeOK, func(done func([]*cutlinev1.Cut, error)) {
		c.client.callListPackedCuts(3, &cutlinev1.KeyRange{}, testTimeout, done)
	})
	assertEqual(t, "packed cuts", fmt.Sprint(packedCuts), fmt.Sprint(cuts))
	c.createPin("kept", 3, 0, codeOK)
	c.createPin("temporary", 4, 2000, codeOK)

	c.scheduler.RunFor(time.Duration(times[0]-c.getTime())*time.Microsecond + testRetention - 100*time.Millisecond)
	c.assertCut(selectNumber(1), codeOK, 1)
	c.scheduler.RunFor(testRetention)
	c.assertCut(selectNumber(20), codeOK, 20)
	c.assertCut(selectNumber(3), codeOK, 3)
	c.assertCut(selectNumber(4), codeExpired, 0)
	c.assertCut(selectContaining("a", 31), codeExpired, 0)
	c.assertCut(selectSealedBy(times[9]), codeExpired, 0)
	c.createPin("late", 4, 0, codeExpired)
	c.createPin("again", 3, 0, codeOK)
	retention, keys := c.runSync(1).retention, keyspace.Range{End: []byte("m")}
	assertEqual(t, "floor and pins", []any{retention.GetFloor(keys), retention.ListSpans(keys)[0].Pinned}, []any{int64(200), []int64{30}})
}

func TestReportsSurviveLeaderChangeAndWakeWaiter(t *testing.T) {
	c := startCluster(t)
	c.dropsProposals = true
	c.reportPosition(10)
	c.assertCut(selectNumber(1), codeUnavailable, 0)
	c.scheduler.Schedule(2*time.Second, func() {
		c.dropsProposals = false
		c.setLeader(3)
	})
	startedAt := c.scheduler.GetTime()
	c.assertCut(selectContaining("a", 10), codeOK, 1)
	if delay := c.scheduler.GetTime() - startedAt - 2*time.Second; delay > 400*time.Millisecond {
		t.Fatalf("the waiter returned %v after the leader change", delay)
	}
}

func TestPinChangesTakeEffectOnce(t *testing.T) {
	c := startCluster(t)
	c.reportPosition(10)
	c.createPin("audit", 1, 0, codeOK)
	c.createPin("audit", 1, 0, cutlinev1.ErrorCode_ERROR_CODE_CONDITION_FAILED)
	runCall(c, codeOK, func(done func(any, error)) {
		c.client.DeletePin("audit", nil, testTimeout, func(err error) { done(nil, err) })
	})
	c.scheduler.RunFor(time.Second)
	runCall(c, codeNotFound, func(done func(*cutlinev1.Pin, error)) { c.client.GetPin("audit", testTimeout, done) })
	c.createPin("", 1, 0, codeInvalid)
	c.createPin("future", 2, 0, codeUnavailable)

	c.dropsProposals = true
	c.createPin("unknown", 1, 0, cutlinev1.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN)
	c.scheduler.RunFor(time.Second)
	c.scheduler.Schedule(time.Second, func() {
		c.dropsProposals = false
		c.setLeader(2)
	})
	c.createPin("retried", 1, 0, codeOK)
	pins := runCall(c, codeOK, func(done func([]*cutlinev1.Pin, error)) { c.client.ListPins(testTimeout, done) })
	assertEqual(t, "pins", []any{len(pins), pins[0].Name, pins[0].Snapshot.GetCut()}, []any{1, "retried", uint64(1)})
}

func TestIsolatedRegionReadsOldCutsAndRefusesChanges(t *testing.T) {
	c := startCluster(t)
	c.reportPosition(10)
	c.nodes[1].isIsolated = true
	c.reportPosition(20)
	c.assertCut(&cutlinev1.GetCutRequest{}, codeOK, 1)
	c.assertCut(selectNumber(2), codeUnavailable, 0)
	c.createPin("audit", 1, 0, codeUnavailable)
	assertEqual(t, "root index", c.runSync(0).retention.RootIndex, uint64(1))
	c.nodes[1].isAdmitted = false
	c.assertCut(selectNumber(1), codeUnavailable, 0)
}

func TestClientLeavesReplicaThatReceivesNoEntries(t *testing.T) {
	c := startCluster(t)
	c.reportPosition(10)
	c.nodes[1].isRemoved = true
	c.scheduler.RunFor(maxSilence)
	identity := &cutlinev1.NodeIdentity{Name: "new", DiskId: "disk", Region: "a", PeerAddress: "new:1"}
	joined := runCall(c, codeOK, func(done func(*directory.Directory, error)) { c.client.Join(identity, 0, testTimeout, done) })
	c.reportPosition(20)
	assertEqual(t, "directory", c.runSync(1).directory, joined)
	assertEqual(t, "directory at the known version", c.runSync(2).directory, (*directory.Directory)(nil))
	c.assertCut(selectNumber(2), codeOK, 2)
	c.nodes[2].machine.Close()
	c.assertCut(selectNumber(2), codeOK, 2)
}

func FuzzDecodeResponse(f *testing.F) {
	f.Add((&response{leader: 1, isPending: true, err: newOverloaded()}).encodeResponse())
	f.Add((&response{rootIndex: 7, body: []byte{2, 8, 1}}).encodeResponse())
	f.Fuzz(func(_ *testing.T, encoded []byte) {
		if decoded, err := decodeResponse(encoded); err == nil {
			_, _ = decodeCuts(decoded.body)
			_, _ = new(Client).decodeSyncResult(decoded.body, new(directory.Directory))
		}
	})
}

func TestFutureCutIsReportedAsUnpublished(t *testing.T) {
	c := startCluster(t)
	c.reportPosition(c.getTime())
	request := &cutlinev1.GetCutRequest{Selector: &cutlinev1.GetCutRequest_Number{Number: maxCutLead}}
	for _, timeout := range []time.Duration{3 * testLatency, maxWait / 2, maxWait, attemptTimeout, testTimeout} {
		startedAt := c.scheduler.GetTime()
		message := runCall(c, codeUnavailable, func(done func(string, error)) {
			c.client.GetCut(request, timeout, func(_ *cutlinev1.Cut, err error) { done(cutlinev1.ConvertError(err).GetMessage(), err) })
		})
		if duration := c.scheduler.GetTime() - startedAt; duration < timeout || !strings.Contains(message, "not yet published") {
			t.Errorf("with timeout %v, the call ended after %v with %q", timeout, duration, message)
		}
	}
}
