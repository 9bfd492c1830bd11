// Package etcdapi serves the etcd v3 API. It validates each request, passes it to the cell of its namespace, and builds
// the response; package namespace has the semantics. docs/etcd.md has the compatibility table. All methods of Service are
// safe for concurrent use.
package etcdapi

import (
	"context"
	"slices"
	"strings"
	"sync"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/flow"
	"github.com/muralto/cutline/internal/frontend/etcdapi/v3electionpb"
	"github.com/muralto/cutline/internal/frontend/etcdapi/v3lockpb"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
)

// Member describes the node that serves a request.
type Member struct {
	ID          directory.NodeID
	Directory   *directory.Directory
	ClusterTime int64
	UsesTLS     bool
}

// Backend is the request handler of a node. The caller of a method with a ctx is that of the gRPC call.
type Backend interface {
	DescribeMember() (Member, error)
	// IsServing returns false while the node starts, or refuses its clients because it leaves the cluster.
	IsServing() bool
	// ListFullNodes returns the nodes that lack memory or disk space.
	ListFullNodes() []directory.NodeID
	// MayReachLeader returns false if the node is known to be disconnected from the cell that owns key.
	MayReachLeader(key []byte) bool
	// ShouldDiscardValues returns namespace.Target.DiscardsValues for the namespace with prefix.
	ShouldDiscardValues(prefix []byte) bool
	SelectNamespace(ctx context.Context) (*directory.Namespace, error)
	// IsNameClosed reports whether the root has no open namespace with name.
	IsNameClosed(ctx context.Context, name string) (bool, error)
	// FindNamespaceAuthority returns the host and the port that the caller has dialed if they select a namespace, or "".
	FindNamespaceAuthority(ctx context.Context) string
	// CheckAccess fails unless the caller has level on all keys with prefix.
	CheckAccess(ctx context.Context, prefix []byte, level cutlinev1.AccessLevel) error
	// DescribeCaller returns the principal 0 without TLS, or for a ctx without a caller.
	DescribeCaller(ctx context.Context) (principalID uint32, hasRateLimit bool)
	// AdmitCall charges a call with request to the rate limit, or refuses it. ChargeBytes charges a response, and WaitForLimit delays the
	// further pages of an admitted call.
	AdmitCall(ctx context.Context, request proto.Message) error
	ChargeBytes(ctx context.Context, byteCount int)
	WaitForLimit(ctx context.Context)
	// Execute checks no rights, and accepts a ctx without a caller. It returns a result without an error, which the caller owns.
	Execute(ctx context.Context, operation *cutlinev1.Operation) (*cutlinev1.Result, error)
	// ReadApplied evaluates a read on the replica of this node without asking a majority. It returns nil without one.
	ReadApplied(operation *cutlinev1.Operation) *cutlinev1.Result
	// ReadSnapshot returns the first native rows of keys as of cellRevision, and the start of the others or nil. It checks no rights.
	ReadSnapshot(ctx context.Context, keys keyspace.Range, cellRevision int64) (rows []*cutlinev1.Row, nextKey []byte, _ error)
	// WatchNamespace reports the changes of the namespace with prefix to listener, until ctx ends.
	WatchNamespace(ctx context.Context, prefix []byte, listener Listener)
}

// Listener follows a namespace. Its methods do not block.
type Listener interface {
	// HandleApply reports that the replica of this node is applying a revision.
	HandleApply()
	// HandleRevision reports that the namespace has reached revision, possibly only on other nodes.
	HandleRevision(revision int64)
	// HandleInterruption reports that a call of HandleRevision may be missing, or that the namespace has closed.
	HandleInterruption()
}

// Service implements the supported methods of KV, Watch, Lease, Cluster and Maintenance.
type Service struct {
	pb.UnimplementedKVServer
	pb.UnimplementedWatchServer
	pb.UnimplementedLeaseServer
	pb.UnimplementedClusterServer
	pb.UnimplementedMaintenanceServer

	backend Backend
	// stopping ends when the node stops.
	stopping context.Context
	// heldBytes is the size of the rows and events that running calls have collected from several pages.
	heldBytes *flow.Account
	// watchUnits counts the watches, by countWatchUnits.
	watchUnits *flow.Account
	// tails holds the tail of each namespace with watches, by its ID.
	tailsMutex sync.RWMutex
	tails      map[uint64]*tail
	// steps holds, by the ID of its namespace, a channel for each run of call.startSteps, which closes it at its end.
	steps sync.Map
}

func newService(stopping context.Context, backend Backend, memory *flow.NodeMemory) *Service {
	return &Service{
		backend: backend, stopping: stopping, tails: map[uint64]*tail{},
		heldBytes: memory.NewUse(maxHeldBytes), watchUnits: flow.NewAccount(maxWatchUnits),
	}
}

// Register adds the services to server. gRPC answers all other methods with UNIMPLEMENTED.
func Register(stopping context.Context, server grpc.ServiceRegistrar, backend Backend, memory *flow.NodeMemory) {
	service := newService(stopping, backend, memory)
	pb.RegisterLeaseServer(server, service)
	pb.RegisterKVServer(server, service)
	pb.RegisterWatchServer(server, service)
	v3lockpb.RegisterLockServer(server, lockService{service: service})
	v3electionpb.RegisterElectionServer(server, electionService{service: service})
	server.RegisterService(selectMethods(pb.Cluster_ServiceDesc, "MemberList"), service)
	server.RegisterService(selectMethods(pb.Maintenance_ServiceDesc, "Status", "Alarm"), service)
}

func selectMethods(description grpc.ServiceDesc, names ...string) *grpc.ServiceDesc {
	description.Streams = nil
	description.Methods = slices.DeleteFunc(slices.Clone(description.Methods), func(method grpc.MethodDesc) bool {
		return !slices.Contains(names, method.MethodName)
	})
	return &description
}

// IsEtcdMethod reports whether the gRPC method belongs to a service of etcd.
func IsEtcdMethod(method string) bool {
	protoPackage, _, _ := strings.Cut(method, ".")
	return protoPackage == "/etcdserverpb" || protoPackage == "/v3lockpb" || protoPackage == "/v3electionpb"
}

// IsResumableStream reports whether clients reopen the streams of method after a failover. The rate limit delays
// those, because after a refusal clientv3 would end the watches that were already admitted.
func IsResumableStream(method string) bool {
	return method == pb.Watch_Watch_FullMethodName || method == pb.Lease_LeaseKeepAlive_FullMethodName
}
