// Package etcdapi serves the etcd v3 API by translating its requests for the request handler
// of a node. docs/etcd.md has the compatibility table.
//
// The revision in a response header covers every write that was acknowledged before the call; see
// revisions.go. A request whose etcd semantics cannot be kept fails, and has no effect. All methods
// are safe for concurrent use.
package etcdapi

import (
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/cell/replica"
	"github.com/muralto/cutline/internal/frontend/feed"
	"github.com/muralto/cutline/internal/frontend/gateway"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
)

// raftTerm is in every header. Each cell has a term of its own.
const raftTerm = 1

// Member describes the node that serves a request.
type Member struct {
	ID          directory.NodeID
	Directory   *directory.Directory
	ClusterTime int64
	UsesTLS     bool
}

// Backend is the request handler of a node. Its methods block, check the rights of the caller
// of ctx, and fail with a *cutlinev1.Error.
type Backend interface {
	DescribeMember() (Member, error)
	GetMemoryBytes() int64
	// ListFullNodes returns the nodes that lack memory or disk space.
	ListFullNodes() []directory.NodeID
	// MayReachLeader returns false if the node is known to be disconnected from the cell that owns key.
	MayReachLeader(key []byte) bool
	// Execute returns a result without an error, which the caller owns.
	Execute(ctx context.Context, operation *cutlinev1.Operation) (*cutlinev1.Result, error)
	// GetTimeBounds estimates the clocks from earlier pings.
	GetTimeBounds() (gateway.TimeBounds, error)
	// SurveyTimeBounds asks all nodes. It fails with errors.ErrUnsupported until all are upgraded.
	SurveyTimeBounds(ctx context.Context) (gateway.TimeBounds, error)
	// GetTimeout returns the time that the node may spend on the call of ctx.
	GetTimeout(ctx context.Context) time.Duration
	// FindCellRange returns the keys of the cell that owns key. The cell may have split since.
	FindCellRange(key []byte) keyspace.Range
	// AdvanceCell raises the cell that owns key above revision. It has no caller, and checks no rights.
	AdvanceCell(key []byte, revision int64, timeout time.Duration) error
	// SelectRevision returns a revision that is at least minRevision and that of every acknowledged
	// write to keys, and starts to advance their cells to it.
	SelectRevision(ctx context.Context, keys keyspace.Range, minRevision int64) (int64, error)
	// ReadPages passes the pages of keys as of revision to handlePage, until that fails.
	ReadPages(ctx context.Context, keys keyspace.Range, revision int64, isCountOnly bool, handlePage func(*replica.Page) error) error
	CheckAnyGrant(ctx context.Context) error
	CheckRead(ctx context.Context, keys keyspace.Range) error
	// OpenWatchSession also returns a channel that is closed when the node stops.
	OpenWatchSession(ctx context.Context) (*feed.Session, <-chan struct{}, error)
}

// Service implements the supported methods of KV, Watch, Lease, Cluster and Maintenance.
type Service struct {
	pb.UnimplementedKVServer
	pb.UnimplementedWatchServer
	pb.UnimplementedLeaseServer
	pb.UnimplementedClusterServer
	pb.UnimplementedMaintenanceServer

	backend Backend
	leases  cutlinev1.LeasesServer
	// stopping is closed when the node stops.
	stopping <-chan struct{}
	// identity holds the constant fields of a header, once the node has started.
	identity atomic.Pointer[pb.ResponseHeader]
	// highestRevision is the highest revision that all clocks are known to have passed. It keeps the
	// calls through this node in order if an estimate moves backwards. A node that is cut off estimates all clocks from its own,
	// so it decreases once that has proved faulty.
	highestRevision atomic.Int64
	advancer        advancer
	// heldBytes is the size of the rows that running range reads have collected.
	heldBytes atomic.Int64
	// bufferedEventBytes is the total of the bufferedBytes of all watch streams.
	bufferedEventBytes atomic.Int64
}

func newService(backend Backend) *Service {
	return &Service{backend: backend, advancer: advancer{backend: backend, nextRounds: map[string]*advanceRound{}}}
}

// Register adds the services to server. gRPC answers all other methods with UNIMPLEMENTED.
func Register(
	server grpc.ServiceRegistrar, backend Backend, leases cutlinev1.LeasesServer, stopping <-chan struct{},
) *Service {
	service := newService(backend)
	service.leases = leases
	service.stopping = stopping
	pb.RegisterLeaseServer(server, service)
	pb.RegisterKVServer(server, service)
	pb.RegisterWatchServer(server, service)
	server.RegisterService(selectMethods(pb.Cluster_ServiceDesc, "MemberList"), service)
	server.RegisterService(selectMethods(pb.Maintenance_ServiceDesc, "Status", "Alarm"), service)
	return service
}

func selectMethods(description grpc.ServiceDesc, names ...string) *grpc.ServiceDesc {
	description.Streams = nil
	description.Methods = slices.DeleteFunc(slices.Clone(description.Methods), func(method grpc.MethodDesc) bool {
		return !slices.Contains(names, method.MethodName)
	})
	return &description
}

func (s *Service) newHeader(revision int64) *pb.ResponseHeader {
	identity := s.identity.Load()
	if identity == nil {
		if member, err := s.backend.DescribeMember(); err == nil {
			identity = &pb.ResponseHeader{ClusterId: xxh3.HashString(member.Directory.ClusterID), MemberId: uint64(member.ID)}
			s.identity.Store(identity)
		}
	}
	return &pb.ResponseHeader{ClusterId: identity.GetClusterId(), MemberId: identity.GetMemberId(), Revision: revision, RaftTerm: raftTerm}
}

// describeMember fails until the node has a cluster time.
func (s *Service) describeMember() (Member, error) {
	member, err := s.backend.DescribeMember()
	if err == nil && member.ClusterTime == 0 {
		return member, rpctypes.ErrGRPCNoLeader
	}
	return member, convertError(err)
}

// clientv3 recognizes an error of etcd by its exact text, so these lose their message.
var etcdErrors = map[cutlinev1.ErrorCode]error{
	cutlinev1.ErrorCode_ERROR_CODE_NOT_FOUND:         rpctypes.ErrGRPCKeyNotFound,
	cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE:       rpctypes.ErrGRPCNoLeader,
	cutlinev1.ErrorCode_ERROR_CODE_OVERLOADED:        rpctypes.ErrGRPCRequestTooManyRequests,
	cutlinev1.ErrorCode_ERROR_CODE_NO_SPACE:          rpctypes.ErrGRPCNoSpace,
	cutlinev1.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN:   rpctypes.ErrGRPCTimeout,
	cutlinev1.ErrorCode_ERROR_CODE_EXPIRED:           rpctypes.ErrGRPCCompacted,
	cutlinev1.ErrorCode_ERROR_CODE_PERMISSION_DENIED: rpctypes.ErrGRPCPermissionDenied,
}

// convertError returns the error of etcd that corresponds to err, or else err.
func convertError(err error) error {
	if cutlinev1.FindError(err).IsLeaseNotFound() {
		return rpctypes.ErrGRPCLeaseNotFound
	}
	if converted := etcdErrors[cutlinev1.FindError(err).GetCode()]; converted != nil {
		return converted
	}
	return err
}

// ConvertGuardError returns the error of etcd for err if that is a denial or the refusal of a rate limit, and
// the gRPC method is one of etcd. Otherwise it returns err.
func ConvertGuardError(method string, err error) error {
	code := cutlinev1.FindError(err).GetCode()
	isGuardError := code == cutlinev1.ErrorCode_ERROR_CODE_PERMISSION_DENIED || code == cutlinev1.ErrorCode_ERROR_CODE_OVERLOADED
	if isGuardError && strings.HasPrefix(method, "/etcdserverpb.") {
		return convertError(err)
	}
	return err
}

func newUnsupportedError(format string, arguments ...any) error {
	return status.Errorf(codes.Unimplemented, "cutline: "+format, arguments...)
}

// isUnboundedEnd reports whether rangeEnd is etcd's notation for the end of all keys.
func isUnboundedEnd(rangeEnd []byte) bool { return len(rangeEnd) == 1 && rangeEnd[0] == 0 }

// convertRange returns the keys that key and rangeEnd select.
func convertRange(key, rangeEnd []byte) keyspace.Range {
	switch {
	case len(rangeEnd) == 0:
		return keyspace.NewKeyRange(key)
	case isUnboundedEnd(rangeEnd):
		return keyspace.Range{Start: key}
	}
	return keyspace.Range{Start: key, End: rangeEnd}
}

// validateKeys checks the key and the range_end of a request.
func validateKeys(key, rangeEnd []byte) error {
	switch {
	case len(key) == 0:
		return rpctypes.ErrGRPCEmptyKey
	case cutlinev1.ValidateBounds(key, rangeEnd) != nil || (len(rangeEnd) == 0 && cutlinev1.ValidateKey(key) != nil):
		return rpctypes.ErrGRPCRequestTooLarge
	}
	return nil
}

// convertRow returns a KeyValue that references key and the value of row.
func convertRow(key []byte, row *cutlinev1.Row) *mvccpb.KeyValue {
	return &mvccpb.KeyValue{
		Key: key, Value: row.Value, CreateRevision: row.CreateRevision, ModRevision: row.Revision,
		Version: int64(row.Version), Lease: row.Lease,
	}
}

func convertRows(rows []*cutlinev1.Row) []*mvccpb.KeyValue {
	converted := make([]*mvccpb.KeyValue, len(rows))
	for index, row := range rows {
		converted[index] = convertRow(row.Key, row)
	}
	return converted
}
