package client

import (
	"cmp"
	"context"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

// Relay runs the requests of the gRPC API through a Client, with its batching, routes, retries and resumption. It is for
// servers of that API, such as `cutline proxy`. A write keeps its own request ID and deadline, and otherwise gets them.
//
// A method may modify its request. One that takes visit passes it each response until it returns false.
type Relay struct{ client *Client }

// NewRelay returns a Relay that uses c.
func NewRelay(c *Client) Relay { return Relay{c} }

// RelayRead calls the unary method, which has no effect or may take effect twice, and repeats it after any failure of a node.
func RelayRead[Response any](ctx context.Context, r Relay, method string, request any) (*Response, error) {
	return callUnary[Response](ctx, r.client, method, request)
}

// RelayChange calls the unary method, and repeats it only after a refusal.
func RelayChange[Response any](ctx context.Context, r Relay, method string, request any) (*Response, error) {
	return callChange[Response](ctx, r.client, method, request)
}

// CheckConnection returns an error unless a node is ready for operations. It does not wait, but starts to connect.
func (r Relay) CheckConnection() error {
	c := r.client
	c.mutex.Lock()
	defer c.unlockAndFlush()
	c.requestTicks(c.getElapsed())
	if c.primary != nil {
		return nil
	}
	return ConvertError(cmp.Or(c.findRejection(), c.describeConnectionFailure()))
}

// GetClusterTime waits for a node, and returns an estimate of its cluster time.
func (r Relay) GetClusterTime(ctx context.Context) (int64, error) {
	state := rpc{client: r.client, timeout: r.client.getTimeout(ctx)}
	return state.awaitClusterTime(ctx)
}

// ExecuteOperation runs operation. The error of its result becomes the error of the call.
func (r Relay) ExecuteOperation(ctx context.Context, operation *cutlinev1.Operation) (*cutlinev1.Result, error) {
	return r.client.executeOperation(ctx, operation)
}

// Get is Store.Get.
func (r Relay) Get(ctx context.Context, request *cutlinev1.GetRequest) (*cutlinev1.GetResponse, error) {
	if failure := request.Validate(); failure != nil {
		return nil, ConvertError(failure)
	}
	operation, snapshot := request.BuildOperation(), request.Snapshot
	if request.Replica != "" || snapshot != nil && snapshot.GetCut() == 0 && snapshot.GetAsOf() <= 0 {
		response, err := RelayRead[cutlinev1.GetResponse](ctx, r, cutlinev1.Store_Get_FullMethodName, request)
		r.client.observeRevision(max(response.GetRevision(), response.GetRow().GetRevision()))
		return response, err
	}
	if snapshot != nil {
		operation.Type = cutlinev1.OperationType_OPERATION_TYPE_SNAPSHOT_GET
		operation.Value, _ = snapshot.MarshalVT() // It fails only for a nested message, and Snapshot has none.
	}
	response := new(cutlinev1.GetResponse)
	err := r.client.awaitOperation(ctx, operation, func(result *cutlinev1.Result) {
		response.Revision = result.Revision
		if response.Row = result.Row.Clone(); response.Row != nil {
			response.Row.Key = request.Key
		}
	})
	if err != nil {
		return nil, err
	}
	return response, nil
}

// Txn is Store.Txn. The outgoing metadata of ctx holds the headers of a fencing token.
func (r Relay) Txn(ctx context.Context, request *cutlinev1.TxnRequest) (*cutlinev1.TxnResponse, error) {
	return r.client.executeTxnWithOptions(ctx, request, cmp.Or(request.Options, new(cutlinev1.WriteOptions)))
}

// ListRange is Ranges.ListRange.
func (r Relay) ListRange(ctx context.Context, request *cutlinev1.ListRangeRequest) (*cutlinev1.ListRangeResponse, error) {
	keys := resolvePrefix(request.Range)
	if request.CountOnly {
		request.Limit = 0
	}
	list := &cutlinev1.Operation{
		Type: cutlinev1.OperationType_OPERATION_TYPE_LIST, Key: keys.Start, End: keys.End, Limit: request.Limit,
		MaxStalenessMs: request.MaxStalenessMs, MinRevision: request.MinRevision,
	}
	return r.client.callListRange(ctx, list, request)
}

// GetCut is Store.GetCut.
func (r Relay) GetCut(ctx context.Context, request *cutlinev1.GetCutRequest) (*cutlinev1.Cut, error) {
	return r.client.fetchCutMessage(ctx, request)
}

// GrantLease is Leases.GrantLease. For a request with its own ID, the outgoing metadata of ctx names the region.
func (r Relay) GrantLease(ctx context.Context, request *cutlinev1.GrantLeaseRequest) (*cutlinev1.Lease, error) {
	request.Options = cmp.Or(request.Options, new(cutlinev1.WriteOptions))
	return callWrite[cutlinev1.Lease](ctx, r.client, cutlinev1.Leases_GrantLease_FullMethodName, request)
}

// RevokeLease is Leases.RevokeLease.
func (r Relay) RevokeLease(ctx context.Context, request *cutlinev1.RevokeLeaseRequest) (revision int64, err error) {
	request.Options = cmp.Or(request.Options, new(cutlinev1.WriteOptions))
	return r.client.sendRevocation(ctx, request)
}

// resolvePrefix returns keys, which may be nil, as a start and an end.
func resolvePrefix(keys *cutlinev1.KeyRange) *cutlinev1.KeyRange {
	return convertKeyRange(keys).buildMessage()
}

func convertKeyRange(keys *cutlinev1.KeyRange) Range {
	return Prefix(string(keys.GetPrefix())).Intersect(Between(string(keys.GetStart()), string(keys.GetEnd())))
}

// Scan is Store.Scan with the Reverse, KeysOnly and WithLimit of options. A response is valid only during visit.
func (r Relay) Scan(ctx context.Context, request *cutlinev1.ScanRequest, visit func(*cutlinev1.ScanResponse) bool, options ...ReadOption) error {
	request.Range = resolvePrefix(request.Range)
	return r.client.readScan(ctx, request, collectReadOptions(options), visit)
}

// Digest returns the last response of Store.Digest.
func (r Relay) Digest(ctx context.Context, request *cutlinev1.ScanRequest) (*cutlinev1.DigestResponse, error) {
	request.Range = resolvePrefix(request.Range)
	digest, err := r.client.fetchDigest(ctx, request, readSettings{})
	if err != nil {
		return nil, err
	}
	return &cutlinev1.DigestResponse{Digest: digest.Hash[:], RowCount: digest.RowCount, Snapshot: digest.Snapshot.buildMessage()}, nil
}

// CountRange is Ranges.CountRange.
func (r Relay) CountRange(ctx context.Context, request *cutlinev1.ScanRequest, visit func(*cutlinev1.CountResponse) bool) error {
	request.Range = resolvePrefix(request.Range)
	return r.client.readCounts(ctx, request, readSettings{}, visit)
}

// Diff is Ranges.Diff.
func (r Relay) Diff(ctx context.Context, request *cutlinev1.DiffRequest, visit func(*cutlinev1.DiffResponse) bool) error {
	request.Range = resolvePrefix(request.Range)
	return r.client.readDiff(ctx, request, readSettings{}, visit)
}

// WatchCuts is Store.WatchCuts.
func (r Relay) WatchCuts(ctx context.Context, request *cutlinev1.WatchCutsRequest, visit func(*cutlinev1.Cut) bool) error {
	return r.client.readCuts(ctx, request, visit)
}

// Watch is one watch of Feed.Watch. visit owns each update, which has no ID.
func (r Relay) Watch(ctx context.Context, request *cutlinev1.StartWatch, visit func(*cutlinev1.WatchUpdate) bool) error {
	request.Range = resolvePrefix(request.Range)
	return r.client.readWatch(ctx, request, func(update *cutlinev1.WatchUpdate) bool {
		r.observeChanges(update.Changes)
		return visit(update)
	})
}

// Changes is Feed.Changes.
func (r Relay) Changes(ctx context.Context, request *cutlinev1.ChangesRequest, visit func(*cutlinev1.ChangesResponse) bool) error {
	keys := convertKeyRange(request.Range)
	request.Range = keys.buildMessage()
	read := changeRead{client: r.client, request: request, visit: func(response *cutlinev1.ChangesResponse) bool {
		for _, part := range response.Cuts {
			r.observeChanges(part.Changes)
		}
		return visit(response)
	}}
	return read.readChanges(ctx, keys)
}

// History is Feed.History.
func (r Relay) History(ctx context.Context, request *cutlinev1.HistoryRequest, visit func(*cutlinev1.HistoryResponse) bool) error {
	return r.client.readHistory(ctx, request, func(response *cutlinev1.HistoryResponse) bool {
		r.observeChanges(response.Changes)
		return visit(response)
	})
}

// observeChanges makes later writes follow changes.
func (r Relay) observeChanges(changes []*cutlinev1.Change) {
	for _, change := range changes {
		r.client.observeRevision(change.Revision)
	}
}
