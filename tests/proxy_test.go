package tests

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/internal/tools/devcluster"
)

func newPrefixRange(prefix string) *cutlinev1.KeyRange {
	return &cutlinev1.KeyRange{Prefix: []byte(prefix)}
}

func newTimeSnapshot(revision int64) *cutlinev1.Snapshot {
	return &cutlinev1.Snapshot{Selector: &cutlinev1.Snapshot_AsOf{AsOf: revision}}
}

func (g generatedClient) putValue(t *testing.T, key string, value []byte) int64 {
	t.Helper()
	response, err := g.store.Put(newContext(t, waitTimeout), &cutlinev1.PutRequest{Key: []byte(key), Value: value})
	requireNoError(t, err)
	return response.Revision
}

// newWriteOptions returns a request ID with its deadline.
func (g generatedClient) newWriteOptions(t *testing.T) *cutlinev1.WriteOptions {
	t.Helper()
	response, err := g.store.Batch(newContext(t, waitTimeout), new(cutlinev1.BatchRequest))
	requireNoError(t, err)
	return &cutlinev1.WriteOptions{RequestId: []byte(rand.Text()[:cutlinev1.RequestIDBytes]), Deadline: response.ClusterTime + (55 * time.Second).Microseconds()}
}

func addFenceHeaders(ctx context.Context, token *cutlinev1.FencingToken) context.Context {
	return metadata.AppendToOutgoingContext(ctx,
		cutlinev1.FenceKeyHeader, string(token.Key), cutlinev1.FenceRevisionHeader, strconv.FormatInt(token.Revision, 10))
}

// mergeResponses joins the responses of a stream, whose division into pages is arbitrary.
func mergeResponses[Response any, Message interface {
	*Response
	proto.Message
}](responses []*Response, err error) (proto.Message, error) {
	merged := Message(new(Response))
	for _, response := range responses {
		proto.Merge(merged, Message(response))
	}
	if field := merged.ProtoReflect().Descriptor().Fields().ByName("next_key"); field != nil {
		merged.ProtoReflect().Clear(field)
	}
	return merged, err
}

// TestProxyAnswersLikeNode sends each request to a node and to the proxy. The proxy uses a node of another region, so
// it reads the parts of a large range from several nodes.
func TestProxyAnswersLikeNode(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{RegionCount: 2, NoDelay: true})
	p := launchProxy(t, c.ListEndpoints("r01"), c.GetAdminFiles())
	node := dialGeneratedClient(t, c.ListEndpoints("r00")[0])
	for _, key := range []string{"r00/k30", "r00/k45"} {
		c.runCommand("cell", "split", key).requireExitCode(t, 0)
	}
	firstRevision := p.putValue(t, "r00/small", []byte("first"))
	for index := range 60 {
		p.putValue(t, fmt.Sprintf("r00/k%02d", index), bytes.Repeat([]byte{byte(index)}, 100<<10))
	}
	lastRevision := p.putValue(t, "r00/small", []byte("second"))
	cut, err := p.store.GetCut(newContext(t, waitTimeout), &cutlinev1.GetCutRequest{Selector: &cutlinev1.GetCutRequest_CompleteThrough{CompleteThrough: lastRevision}})
	requireNoError(t, err)
	atCut := &cutlinev1.Snapshot{Selector: &cutlinev1.Snapshot_Cut{Cut: cut.Number}}
	_, err = p.store.CreatePin(newContext(t, waitTimeout), &cutlinev1.CreatePinRequest{Name: "pin", Snapshot: atCut})
	requireNoError(t, err)
	atPin := &cutlinev1.Snapshot{Selector: &cutlinev1.Snapshot_Pin{Pin: "pin"}}
	keys, small, ctx := newPrefixRange("r00/"), []byte("r00/small"), newContext(t, 2*waitTimeout)
	fenced := addFenceHeaders(ctx, &cutlinev1.FencingToken{Key: small, Revision: 1})
	withUnknownField := func(message proto.Message) { message.ProtoReflect().SetUnknown([]byte{15 << 3, 1}) }

	type call = func(generatedClient) (proto.Message, error)
	get := func(request *cutlinev1.GetRequest) call {
		return func(g generatedClient) (proto.Message, error) {
			response, err := g.store.Get(ctx, request)
			if response != nil && request.Snapshot == nil {
				response.Revision = 0
			}
			return response, err
		}
	}
	put := func(ctx context.Context, request *cutlinev1.PutRequest) call {
		return func(g generatedClient) (proto.Message, error) { return g.store.Put(ctx, request) }
	}
	scanRange := func(request *cutlinev1.ScanRangeRequest) call {
		return func(g generatedClient) (proto.Message, error) {
			return mergeResponses(receiveAll(g.ranges.ScanRange(ctx, request)))
		}
	}
	unknownPut, unknownTTLPut := &cutlinev1.PutRequest{Key: small}, &cutlinev1.PutRequest{Key: small, TtlMs: 1}
	withUnknownField(unknownPut)
	withUnknownField(unknownTTLPut)
	increment := &cutlinev1.IncrementRequest{Key: []byte("counter"), Delta: 5, Options: p.newWriteOptions(t)}
	lease, err := p.leases.GrantLease(ctx, &cutlinev1.GrantLeaseRequest{TtlMs: 600_000})
	requireNoError(t, err)
	const none, invalid = cutlinev1.ErrorCode_ERROR_CODE_UNSPECIFIED, cutlinev1.ErrorCode_ERROR_CODE_INVALID
	const notFound, conditionFailed = cutlinev1.ErrorCode_ERROR_CODE_NOT_FOUND, cutlinev1.ErrorCode_ERROR_CODE_CONDITION_FAILED
	for _, testCase := range []struct {
		name         string
		expectedCode cutlinev1.ErrorCode
		call         call
	}{
		{"get", none, get(&cutlinev1.GetRequest{Key: small})},
		{"get of an absent key", none, get(&cutlinev1.GetRequest{Key: []byte("absent")})},
		{"get with a bound", none, get(&cutlinev1.GetRequest{Key: small, MinRevision: lastRevision})},
		{"get at a time", none, get(&cutlinev1.GetRequest{Key: small, Snapshot: newTimeSnapshot(firstRevision)})},
		{"get at a cut", none, get(&cutlinev1.GetRequest{Key: small, Snapshot: atCut})},
		{"get at a pin", none, get(&cutlinev1.GetRequest{Key: small, Snapshot: atPin})},
		{"get with a bound and a snapshot", invalid, get(&cutlinev1.GetRequest{Key: small, Snapshot: atCut, MaxStalenessMs: 1})},
		{"get without a key", invalid, get(new(cutlinev1.GetRequest))},
		{"put of an existing key", conditionFailed, put(ctx, &cutlinev1.PutRequest{Key: small, IfRevision: new(int64(0))})},
		{"put with a TTL of an existing key", conditionFailed, put(ctx, &cutlinev1.PutRequest{Key: small, IfRevision: new(int64(0)), TtlMs: 1})},
		{"put of an oversized value", invalid, put(ctx, &cutlinev1.PutRequest{Key: small, Value: make([]byte, 5<<20)})},
		{"put with an absent lease", notFound, put(ctx, &cutlinev1.PutRequest{Key: small, Lease: lease.Id + 1})},
		{"put with an unknown field", invalid, put(ctx, unknownPut)},
		{"put with a TTL and an unknown field", invalid, put(ctx, unknownTTLPut)},
		{"put with only the headers of a fence", invalid, put(fenced, &cutlinev1.PutRequest{Key: small})},
		{"put with a TTL and only the headers of a fence", invalid, put(fenced, &cutlinev1.PutRequest{Key: small, TtlMs: 1})},
		{"put with only the field of a fence", invalid, put(ctx, &cutlinev1.PutRequest{Key: small, FenceLease: lease.Id})},
		{"put with a lease and a request ID", none, put(ctx, &cutlinev1.PutRequest{Key: []byte("leased"), Lease: lease.Id, Options: p.newWriteOptions(t)})},
		{"put with a TTL and a request ID", none, put(ctx, &cutlinev1.PutRequest{Key: []byte("timed"), TtlMs: 600_000, Options: p.newWriteOptions(t)})},
		{"put with a deadline and no request ID", invalid, put(ctx, &cutlinev1.PutRequest{Key: small, Options: &cutlinev1.WriteOptions{Deadline: 1}})},
		{"increment with a request ID", none, func(g generatedClient) (proto.Message, error) { return g.store.Increment(ctx, increment) }},
		{"delete of an absent key", notFound, func(g generatedClient) (proto.Message, error) {
			return g.store.Delete(ctx, &cutlinev1.DeleteRequest{Key: []byte("absent")})
		}},
		{"batch with the headers of a fence", invalid, func(g generatedClient) (proto.Message, error) {
			return g.store.Batch(fenced, &cutlinev1.BatchRequest{Operations: []*cutlinev1.Operation{{Type: cutlinev1.OperationType_OPERATION_TYPE_PUT, Key: small}}})
		}},
		{"batch", none, func(g generatedClient) (proto.Message, error) {
			response, err := g.store.Batch(ctx, &cutlinev1.BatchRequest{Operations: []*cutlinev1.Operation{
				{Id: 7, Type: cutlinev1.OperationType_OPERATION_TYPE_GET, Key: small}, {Id: 7, Type: cutlinev1.OperationType_OPERATION_TYPE_GET},
			}})
			for _, result := range response.GetResults() {
				result.Revision = 0
			}
			return &cutlinev1.BatchResponse{Results: response.GetResults()}, err
		}},
		{"grant with a request ID and no region", invalid, func(g generatedClient) (proto.Message, error) {
			return g.leases.GrantLease(ctx, &cutlinev1.GrantLeaseRequest{TtlMs: 1000, Options: p.newWriteOptions(t)})
		}},
		{"renewal", none, func(g generatedClient) (proto.Message, error) {
			response, err := g.leases.RenewLeases(ctx, &cutlinev1.RenewLeasesRequest{Ids: []int64{lease.Id, lease.Id + 1}})
			requireNoError(t, err)
			response.Renewals[1].Error.Revision = 0
			return response, nil
		}},
		{"list", none, func(g generatedClient) (proto.Message, error) {
			response, err := g.store.List(ctx, &cutlinev1.ListRequest{Range: &cutlinev1.KeyRange{Prefix: []byte("r00/k"), Start: []byte("r00/k50")}, Limit: 3})
			return &cutlinev1.ListResponse{Rows: response.GetRows(), NextKey: response.GetNextKey()}, err
		}},
		{"reverse list", none, func(g generatedClient) (proto.Message, error) {
			response, err := g.ranges.ListRange(ctx, &cutlinev1.ListRangeRequest{Range: keys, Limit: 3, Reverse: true, KeysOnly: true})
			return &cutlinev1.ListResponse{Rows: response.GetRows(), NextKey: response.GetNextKey()}, err
		}},
		{"scan", none, func(g generatedClient) (proto.Message, error) {
			return mergeResponses(receiveAll(g.store.Scan(ctx, &cutlinev1.ScanRequest{Range: keys, Snapshot: atPin})))
		}},
		{"scan of a disjoint prefix and interval", none, func(g generatedClient) (proto.Message, error) {
			disjoint := &cutlinev1.KeyRange{Prefix: []byte("r00/k0"), Start: small}
			return mergeResponses(receiveAll(g.store.Scan(ctx, &cutlinev1.ScanRequest{Range: disjoint, Snapshot: atCut})))
		}},
		{"reverse scan", none, scanRange(&cutlinev1.ScanRangeRequest{Range: keys, Snapshot: atCut, Reverse: true})},
		{"scan with a limit", none, scanRange(&cutlinev1.ScanRangeRequest{Range: keys, Snapshot: atCut, Limit: 47})},
		{"scan of keys", none, scanRange(&cutlinev1.ScanRangeRequest{Range: keys, Snapshot: atCut, KeysOnly: true})},
		{"digest", none, func(g generatedClient) (proto.Message, error) {
			return mergeResponses(receiveAll(g.store.Digest(ctx, &cutlinev1.ScanRequest{Range: keys, Snapshot: atCut})))
		}},
		{"count", none, func(g generatedClient) (proto.Message, error) {
			responses, err := receiveAll(g.ranges.CountRange(ctx, &cutlinev1.ScanRequest{Range: keys, Snapshot: atCut}))
			total := new(cutlinev1.CountResponse)
			for _, response := range responses {
				total.RowCount += response.RowCount
			}
			return total, err
		}},
		{"diff", none, func(g generatedClient) (proto.Message, error) {
			return mergeResponses(receiveAll(g.ranges.Diff(ctx, &cutlinev1.DiffRequest{Range: keys, From: newTimeSnapshot(firstRevision), To: atCut})))
		}},
		{"history", none, func(g generatedClient) (proto.Message, error) {
			return mergeResponses(receiveAll(g.feed.History(ctx, &cutlinev1.HistoryRequest{Key: small})))
		}},
		{"changes", none, func(g generatedClient) (proto.Message, error) {
			responses, err := receiveAll(g.feed.Changes(ctx, &cutlinev1.ChangesRequest{Range: keys, FromCut: new(uint64(0)), ToCut: &cut.Number}))
			all := new(cutlinev1.CutChanges)
			for _, response := range responses {
				all.Cut = response.CompletedCut
				for _, part := range response.Cuts {
					all.Changes = append(all.Changes, part.Changes...)
				}
			}
			return all, err
		}},
		{"first watched cut", none, func(g generatedClient) (proto.Message, error) {
			stream, err := g.store.WatchCuts(ctx, &cutlinev1.WatchCutsRequest{From: cut.Number, Ranges: keys})
			requireNoError(t, err)
			return stream.Recv()
		}},
		{"pin with a name in use", conditionFailed, func(g generatedClient) (proto.Message, error) {
			return g.store.CreatePin(ctx, &cutlinev1.CreatePinRequest{Name: "pin", Snapshot: newTimeSnapshot(lastRevision)})
		}},
	} {
		expected, expectedErr := testCase.call(node)
		actual, err := testCase.call(p.generatedClient)
		requireDetailCode(t, testCase.name+" on a node", expectedErr, testCase.expectedCode)
		requireDetailCode(t, testCase.name, err, testCase.expectedCode)
		if status.Code(err) != status.Code(expectedErr) || err == nil && !proto.Equal(actual, expected) {
			t.Errorf("%s returned %.500v and %v; expected %.500v and %v", testCase.name, actual, err, expected, expectedErr)
		}
	}

	// A caller resumes at next_key, so only the last response may lack one, although the proxy reads several streams.
	for _, isReverse := range []bool{false, true} {
		pages, err := receiveAll(p.ranges.ScanRange(ctx, &cutlinev1.ScanRangeRequest{Range: keys, Snapshot: atCut, Reverse: isReverse}))
		requireNoError(t, err)
		requireEqual(t, "index of the first page of a scan without next_key",
			slices.IndexFunc(pages, func(page *cutlinev1.ScanResponse) bool { return len(page.NextKey) == 0 }), len(pages)-1)
	}
	pages, err := receiveAll(p.ranges.Diff(ctx, &cutlinev1.DiffRequest{Range: keys, From: newTimeSnapshot(firstRevision), To: atCut}))
	requireNoError(t, err)
	requireEqual(t, "index of the first page of a diff without next_key",
		slices.IndexFunc(pages, func(page *cutlinev1.DiffResponse) bool { return len(page.NextKey) == 0 }), len(pages)-1)

	_, unknownErr := cutlinev1.NewPlacementClient(p.connection).ListRules(ctx, new(cutlinev1.ListRulesRequest))
	_, revertErr := receiveAll(p.ranges.Revert(ctx, new(cutlinev1.RevertRequest)))
	for _, err := range []error{unknownErr, revertErr} {
		requireDetailCode(t, "a method that the proxy does not serve", err, invalid)
		requireEqual(t, "it names the cause", status.Code(err) == codes.Unimplemented && strings.Contains(err.Error(), "the proxy does not serve"), true)
	}
	_, err = p.store.Put(metadata.AppendToOutgoingContext(ctx, cutlinev1.RestoreAttemptHeader, "1"), &cutlinev1.PutRequest{Key: small})
	requireDetailCode(t, "a put with an unsupported header", err, invalid)
	_, err = p.store.Put(metadata.AppendToOutgoingContext(ctx, cutlinev1.ClusterIDHeader, "other"), &cutlinev1.PutRequest{Key: small})
	requireDetailCode(t, "a put for another cluster", err, cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE)
	row, err := c.client.Get(ctx, string(small))
	requireNoError(t, err)
	requireEqual(t, "revision of the key that only failed writes have named", row.Revision, lastRevision)
}

// holdLock returns the first response of a HoldLock stream, the error with which it ends, and its cancellation.
func (g generatedClient) holdLock(t *testing.T, request *cutlinev1.HoldLockRequest) (_ *cutlinev1.FencingToken, end <-chan error, cancel func()) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 2*waitTimeout)
	t.Cleanup(cancel)
	stream, err := g.holds.HoldLock(ctx, request)
	requireNoError(t, err)
	first, err := stream.Recv()
	requireNoError(t, err)
	ended := make(chan error, 1)
	go func() {
		_, err := receiveAll(stream, nil)
		ended <- err
	}()
	return first.Token, ended, cancel
}

func (g generatedClient) putFenced(t *testing.T, token *cutlinev1.FencingToken) error {
	_, err := g.store.Put(addFenceHeaders(newContext(t, waitTimeout), token), &cutlinev1.PutRequest{Key: []byte("fenced"), FenceLease: token.Lease})
	return err
}

func TestProxyHoldsLocksAndLeases(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{})
	p := launchProxy(t, c.ListEndpoints(), c.GetAdminFiles())
	ctx := newContext(t, 2*waitTimeout)
	// No lease expires during this test, so each release is a revocation.
	const longTTLMs = 3_600_000
	request := &cutlinev1.HoldLockRequest{Key: []byte("lock"), Value: []byte("holder"), TtlMs: longTTLMs}
	first, _, cancelFirst := p.holdLock(t, request)
	requireNoError(t, p.putFenced(t, first))
	for _, waitMs := range []uint64{0, 200} {
		_, err := receiveAll(p.holds.HoldLock(ctx, &cutlinev1.HoldLockRequest{Key: request.Key, WaitMs: &waitMs}))
		requireDetailCode(t, "a limited wait for a held lock", err, cutlinev1.ErrorCode_ERROR_CODE_CONDITION_FAILED)
	}
	for _, invalid := range []*cutlinev1.HoldLockRequest{{}, {Key: request.Key, TtlMs: 999}, {Key: request.Key, TtlMs: 1 << 63}} {
		_, err := receiveAll(p.holds.HoldLock(ctx, invalid))
		requireDetailCode(t, invalid.String(), err, cutlinev1.ErrorCode_ERROR_CODE_INVALID)
	}

	time.AfterFunc(200*time.Millisecond, cancelFirst)
	caller := dialGeneratedClient(t, "unix:"+p.socketPath)
	second, _, _ := caller.holdLock(t, request)
	requireEqual(t, "the next token is higher", second.Revision > first.Revision, true)
	requireDetailCode(t, "a write of the former holder", p.putFenced(t, first), cutlinev1.ErrorCode_ERROR_CODE_CONDITION_FAILED)

	requireNoError(t, caller.connection.Close())
	third, thirdEnd, _ := p.holdLock(t, &cutlinev1.HoldLockRequest{Key: request.Key, TtlMs: 9000})
	_, err := c.client.RevokeLease(ctx, client.LeaseID(third.Lease))
	requireNoError(t, err)
	requireDetailCode(t, "the stream of a broken lock", <-thirdEnd, cutlinev1.ErrorCode_ERROR_CODE_NOT_FOUND)

	leaseContext, cancelLease := context.WithCancel(ctx)
	defer cancelLease()
	stream, err := p.holds.HoldLease(leaseContext, &cutlinev1.HoldLeaseRequest{TtlMs: longTTLMs})
	requireNoError(t, err)
	held, err := stream.Recv()
	requireNoError(t, err)
	requireEqual(t, "remaining_ms is within the TTL", held.RemainingMs > longTTLMs/2 && held.RemainingMs <= longTTLMs, true)
	_, err = p.store.Put(ctx, &cutlinev1.PutRequest{Key: []byte("host"), Lease: held.Lease})
	requireNoError(t, err)
	cancelLease()
	waitUntil(t, "the key of the lease is deleted", func() error {
		if response, err := p.store.Get(ctx, &cutlinev1.GetRequest{Key: []byte("host")}); err != nil || response.Row != nil {
			return fmt.Errorf("the get returned %v and %w", response, err)
		}
		return nil
	})
}
