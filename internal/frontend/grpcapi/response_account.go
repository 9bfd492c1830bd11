package grpcapi

import (
	"context"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	etcdpb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/stats"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/flow"
	"github.com/muralto/cutline/internal/frontend/etcdapi"
)

// gRPC queues the response of a unary call after its handler has returned, without a bound on the bytes. This file
// counts each such response until gRPC frees its buffer, and refuses large responses above a limit.

const (
	// minConnectionShareBytes is the lowest limit of the unsent responses of a connection.
	minConnectionShareBytes = 1 << 20
	// Smaller responses are neither counted nor refused. maxCallsPerConnection bounds them.
	minAccountedResponseBytes = 4 << 10
)

// isRowRead reports whether method is refused before its handler runs, while its connection is above the limit.
func isRowRead(method string) bool {
	return method == cutlinev1.Store_Get_FullMethodName || isListMethod(method) ||
		method == etcdpb.KV_Range_FullMethodName
}

// metadataReadMethods has the other methods without an effect whose responses can be large.
var metadataReadMethods = []string{
	cutlinev1.Store_GetCut_FullMethodName,
	cutlinev1.Store_ListPins_FullMethodName,
	cutlinev1.Store_ListPinSchedules_FullMethodName,
	cutlinev1.Leases_GetLease_FullMethodName,
	cutlinev1.Leases_ListLeases_FullMethodName,
	cutlinev1.Access_ListAccess_FullMethodName,
	cutlinev1.Bulk_ListBoundaries_FullMethodName,
	cutlinev1.Bulk_LocateCells_FullMethodName,
	cutlinev1.Bulk_ListRoutes_FullMethodName,
	cutlinev1.Bulk_GetSettings_FullMethodName,
	cutlinev1.Bulk_GetKeyLease_FullMethodName,
	cutlinev1.Placement_ListRules_FullMethodName,
	cutlinev1.Placement_CheckStop_FullMethodName,
	cutlinev1.Cluster_GetStatus_FullMethodName,
	cutlinev1.Cluster_DescribeNode_FullMethodName,
	etcdpb.Lease_LeaseTimeToLive_FullMethodName,
	etcdpb.Lease_LeaseLeases_FullMethodName,
	etcdpb.Cluster_MemberList_FullMethodName,
}

// getDiscardedResponseCode returns the code that replaces a response of method above the limit. OVERLOADED promises
// that the call had no effect, so an unlisted method does not get it.
func getDiscardedResponseCode(method string) cutlinev1.ErrorCode {
	if isRowRead(method) || slices.Contains(metadataReadMethods, method) {
		return cutlinev1.ErrorCode_ERROR_CODE_OVERLOADED
	}
	return cutlinev1.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN
}

// responseAccount is a stats.Handler that gives each connection its connectionAccounts.
type responseAccount struct{ memory *flow.NodeMemory }

type connectionAccountKey struct{}

// connectionAccounts are separate, so that slow scans cause no refusal of a unary call, and unread feeds none of a watch.
type connectionAccounts struct {
	unary, scans, feeds, watches connectionAccount
	// backupCalls holds the backupCall bits of the calls so far.
	backupCalls atomic.Uint32
}

// TagConn implements stats.Handler.
func (a *responseAccount) TagConn(ctx context.Context, _ *stats.ConnTagInfo) context.Context {
	openShare := func(use *flow.Account) connectionAccount {
		return connectionAccount{share: use.NewChild(minConnectionShareBytes, flow.Unlimited)}
	}
	return context.WithValue(ctx, connectionAccountKey{}, &connectionAccounts{
		unary: openShare(a.memory.UnaryResponses), scans: openShare(a.memory.ScanResponses),
		feeds: openShare(a.memory.FeedResponses), watches: openShare(a.memory.FeedResponses),
	})
}

// HandleConn implements stats.Handler. gRPC leaves the buffers of a closed connection to the garbage collector.
func (*responseAccount) HandleConn(ctx context.Context, event stats.ConnStats) {
	if _, hasEnded := event.(*stats.ConnEnd); hasEnded {
		accounts := getConnectionAccounts(ctx)
		for _, account := range []*connectionAccount{&accounts.unary, &accounts.scans, &accounts.feeds, &accounts.watches} {
			account.closeAccount()
		}
	}
}

// TagRPC implements stats.Handler.
func (*responseAccount) TagRPC(ctx context.Context, _ *stats.RPCTagInfo) context.Context { return ctx }

// HandleRPC implements stats.Handler, also for accountedConn.
func (*responseAccount) HandleRPC(ctx context.Context, event stats.RPCStats) {
	if received, isReceived := event.(*stats.InPayload); isReceived {
		getAccountedCall(ctx).releaseMessage(received.WireLength)
	}
}

// connectionAccount is a share that ignores the buffers which are freed after the end of its connection.
type connectionAccount struct {
	share *flow.Account
	// mutex guards isClosed, and changes of share.
	mutex    sync.Mutex
	isClosed bool
}

func getConnectionAccounts(ctx context.Context) *connectionAccounts {
	return ctx.Value(connectionAccountKey{}).(*connectionAccounts)
}

func (c *connectionAccount) isFull() bool { return c.share.IsExceeded() }

func (c *connectionAccount) addBytes(byteCount int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.isClosed {
		c.share.AddBytes(int64(byteCount))
	}
}

func (c *connectionAccount) closeAccount() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isClosed = true
	c.share.SetHeldBytes(0)
}

// accountResponse must be the outermost unary interceptor, because its result may be an accountedResponse.
func accountResponse(ctx context.Context, request any, call *grpc.UnaryServerInfo, next grpc.UnaryHandler) (any, error) {
	account := &getConnectionAccounts(ctx).unary
	if isRowRead(call.FullMethod) && account.isFull() {
		return nil, newUnsentResponsesError(call.FullMethod)
	}
	ctx, reservation := newResultReservation(ctx, call.FullMethod)
	defer reservation.releaseBytes()
	response, err := next(ctx, request)
	if err != nil {
		return nil, err
	}
	encoded, err := cutlinev1.Codec{}.Marshal(response)
	if err != nil {
		return nil, cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_INTERNAL, "encode the response: %v", err)
	}
	if encoded.Len() >= minAccountedResponseBytes {
		if account.isFull() && !reservation.isAdmitted() {
			encoded.Free()
			return nil, newUnsentResponsesError(call.FullMethod)
		}
		for index, buffer := range encoded {
			encoded[index] = account.trackBuffer(buffer)
		}
	}
	return accountedResponse(encoded), nil
}

func newUnsentResponsesError(method string) error {
	code := getDiscardedResponseCode(method)
	if code == cutlinev1.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN && etcdapi.IsEtcdMethod(method) {
		return rpctypes.ErrGRPCTimeout
	}
	return etcdapi.ConvertGuardError(method, cutlinev1.Errorf(code,
		"the unsent responses of this connection exceed its share of the memory of the server; send fewer reads at once"))
}

// trackBuffer takes ownership of buffer, and counts it until the result is freed.
func (c *connectionAccount) trackBuffer(buffer mem.Buffer) mem.Buffer {
	data := buffer.ReadOnlyData()
	if mem.IsBelowBufferPoolingThreshold(cap(data)) {
		return buffer
	}
	c.addBytes(cap(data))
	owner := &bufferOwner{buffer: buffer, account: c}
	// gRPC does not free a response that it queues just after the cancellation of its call.
	owner.cleanup = runtime.AddCleanup(owner, c.addBytes, -cap(data))
	return mem.NewBuffer(&data, owner)
}

// bufferOwner is the mem.BufferPool of one tracked buffer.
type bufferOwner struct {
	mem.NopBufferPool
	buffer  mem.Buffer
	account *connectionAccount
	cleanup runtime.Cleanup
}

// Put implements mem.BufferPool.
func (o *bufferOwner) Put(data *[]byte) {
	o.cleanup.Stop()
	o.account.addBytes(-cap(*data))
	o.buffer.Free()
}

// accountedResponse is a response in wire format, whose buffers accountingCodec passes to gRPC.
type accountedResponse mem.BufferSlice

type accountingCodec struct{ cutlinev1.Codec }

// Marshal implements encoding.CodecV2.
func (c accountingCodec) Marshal(value any) (mem.BufferSlice, error) {
	if encoded, isEncoded := value.(accountedResponse); isEncoded {
		return mem.BufferSlice(encoded), nil
	}
	return c.Codec.Marshal(value)
}
