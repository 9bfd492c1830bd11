package grpcapi

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	etcdpb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/internal/flow"
	"github.com/muralto/cutline/internal/frontend/access"
	"github.com/muralto/cutline/internal/frontend/etcdapi/v3lockpb"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/network/frames"
	"github.com/muralto/cutline/internal/platform/certificates"
	"github.com/muralto/cutline/internal/platform/certificates/certtest"
	"github.com/muralto/cutline/internal/policy"
)

const codeDenied = cutlinev1.ErrorCode_ERROR_CODE_PERMISSION_DENIED

// guardedFixture is a server with TLS. The principal "service" administers the prefix own/.
type guardedFixture struct {
	*Server
	t         *testing.T
	address   string
	authority certtest.Authority
	current   atomic.Pointer[directory.Directory]
}

// pinBackend has one pin and one schedule of all keys.
type pinBackend struct{ *fakeBackend }

func (pinBackend) FindPins(name string, _ time.Duration, done func([]*cutlinev1.Pin, error)) {
	done([]*cutlinev1.Pin{{Name: name, Temporary: true}}, nil)
}

func (pinBackend) ListPinSchedules(_ time.Duration, done func(*cutlinev1.ListPinSchedulesResponse, error)) {
	done(&cutlinev1.ListPinSchedulesResponse{Schedules: []*cutlinev1.PinSchedule{{}}}, nil)
}

// defaultNamespaceBackend has only the default namespace.
type defaultNamespaceBackend struct{ NamespaceBackend }

func (defaultNamespaceBackend) GetDirectory() *directory.Directory {
	return &directory.Directory{Namespaces: []directory.Namespace{{Name: directory.DefaultNamespaceName, ID: 1, State: directory.NamespaceOpen}}}
}

func startGuardedServer(t *testing.T, backend *fakeBackend) *guardedFixture {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	checkSuccess(t, err)
	f := &guardedFixture{t: t, address: listener.Addr().String(), authority: certtest.NewAuthority(t)}
	f.current.Store(&directory.Directory{ClusterID: "cluster"})
	f.updateAccess(&cutlinev1.UpdateAccessRequest{Grants: []*cutlinev1.Grant{{Principal: "service", Prefix: []byte("own/"), Level: access.Admin}}})
	startTime := time.Now()
	f.Server = NewGuardedServer(backend, 4, flow.NewNodeMemory(), access.NewGuard(f.authority.IssueStore(certificates.RoleNode, "n1"), f.current.Load,
		func() time.Duration { return time.Since(startTime) }, slog.New(slog.DiscardHandler)))
	f.setBackend(&storeBackend{
		keys: backend, root: pinBackend{backend}, clusterID: fakeClusterID, streams: backend.startStreams(t, f.memory), namespaces: defaultNamespaceBackend{},
		listRoutes: func(int) *cutlinev1.ListRoutesResponse { return new(cutlinev1.ListRoutesResponse) },
	})
	served := make(chan error, 1)
	go func() { served <- f.Serve(listener) }()
	t.Cleanup(func() {
		f.Stop(0)
		checkSuccess(t, <-served)
	})
	return f
}

func (f *guardedFixture) updateAccess(request *cutlinev1.UpdateAccessRequest) {
	next := f.current.Load().Clone()
	var err *cutlinev1.Error
	if next.Access, err = policy.UpdateAccess(&next.Access, directory.AdminPrincipalID, request, directory.SupportedFeatureLevel); err != nil {
		f.t.Fatal(err)
	}
	f.current.Store(next)
}

func (f *guardedFixture) openChannel(security grpc.DialOption) *grpc.ClientConn {
	channel, err := grpc.NewClient("passthrough:///"+f.address, security, grpc.WithNoProxy(), grpc.WithDefaultCallOptions(grpc.ForceCodecV2(cutlinev1.Codec{})))
	checkSuccess(f.t, err)
	f.t.Cleanup(func() { _ = channel.Close() })
	return channel
}

func (f *guardedFixture) openClientChannel(name string) *grpc.ClientConn {
	return f.openChannel(f.authority.IssueStore(certificates.RoleClient, name).NewDialOption())
}

func (f *guardedFixture) listMethods() (methods []string) {
	for service, info := range f.grpcServer.GetServiceInfo() {
		for _, method := range info.Methods {
			methods = append(methods, "/"+service+"/"+method.Name)
		}
	}
	slices.Sort(methods)
	return methods
}

var foreignKey = []byte("secret")

// foreignRequests holds a request for keys outside own/ where the empty request is none.
var foreignRequests = map[string]proto.Message{
	cutlinev1.Store_Batch_FullMethodName:  buildBatch(typeGet, 1),
	cutlinev1.Store_Stream_FullMethodName: buildBatch(typeGet, 1),
	cutlinev1.Store_Txn_FullMethodName:    &cutlinev1.TxnRequest{Success: []*cutlinev1.TxnOperation{{Kind: &cutlinev1.TxnOperation_Read{Read: &cutlinev1.TxnRead{Key: foreignKey}}}}},
	cutlinev1.Store_GetCut_FullMethodName: &cutlinev1.GetCutRequest{Selector: &cutlinev1.GetCutRequest_Containing{Containing: &cutlinev1.WriteReference{Key: foreignKey}}},
	etcdpb.KV_Range_FullMethodName:        &etcdpb.RangeRequest{Key: foreignKey},
	etcdpb.KV_RangeStream_FullMethodName:  &etcdpb.RangeRequest{Key: foreignKey, RangeEnd: []byte{0}},
	etcdpb.KV_Put_FullMethodName:          &etcdpb.PutRequest{Key: foreignKey},
	etcdpb.KV_DeleteRange_FullMethodName:  &etcdpb.DeleteRangeRequest{Key: foreignKey},
	etcdpb.KV_Txn_FullMethodName:          &etcdpb.TxnRequest{Compare: []*etcdpb.Compare{{Key: foreignKey}}},
	v3lockpb.Lock_Unlock_FullMethodName:   &v3lockpb.UnlockRequest{Key: foreignKey},
	cutlinev1.Cluster_Join_FullMethodName: &cutlinev1.JoinRequest{Identity: &cutlinev1.NodeIdentity{Name: "service"}},
	cutlinev1.Access_UpdateAccess_FullMethodName: &cutlinev1.UpdateAccessRequest{
		Grants: []*cutlinev1.Grant{{Principal: "service", Prefix: foreignKey, Level: access.Read}},
	},
	cutlinev1.Bulk_RestoreLease_FullMethodName: &cutlinev1.RestoreLeaseRequest{
		Lease: &cutlinev1.LeaseDefinition{Owner: directory.AdminPrincipalID},
	},
}

// anyGrantMethods succeed with any grant, and return only what that grant covers.
var anyGrantMethods = []string{
	"WatchCuts", "ListPins", "ListPinSchedules", "ListBoundaries", "ListRoutes", "ListRules", "ListAccess", "ListNamespaces", "ServerReflectionInfo", "Feed/Watch",
	"GetSettings", "GetRestore",
	// The cell of a lease checks its owner; see TestLeasesApplyGrants.
	"GrantLease", "RenewLeases", "RevokeLease", "GetLease", "ListLeases",
}

// callMethod returns the first error of a call, which may be that of an operation.
func callMethod(ctx context.Context, channel *grpc.ClientConn, method string) error {
	ctx, cancel := context.WithTimeout(ctx, longTimeout)
	defer cancel()
	stream, err := channel.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, method)
	if err != nil {
		return err
	}
	request, _ := proto.Marshal(foreignRequests[method])
	_, _ = stream.SendMsg(cutlinev1.EncodedMessage(request)), stream.CloseSend() // RecvMsg reports a failure.
	return cutlinev1.ReceiveMessages(stream, func(message []byte) error {
		var response cutlinev1.BatchResponse
		if _, isBatch := foreignRequests[method].(*cutlinev1.BatchRequest); !isBatch || response.UnmarshalVT(message) != nil {
			return errors.New("the call returned a response")
		} else if len(response.Results) > 0 {
			return response.Results[0].Error.GRPCStatus().Err()
		}
		return nil
	})
}

func TestEveryMethodIsGuarded(t *testing.T) {
	backend := &fakeBackend{}
	f := startGuardedServer(t, backend)
	trusting := f.authority.IssueStore(certificates.RoleClient, "admin").NewClientConfig(f.address, "")
	withoutCertificate, withForeignCertificate := trusting.Clone(), trusting.Clone()
	withoutCertificate.GetClientCertificate = nil
	withForeignCertificate.GetClientCertificate = certtest.NewAuthority(t).IssueStore(certificates.RoleClient, "admin").NewClientConfig("", "").GetClientCertificate
	unauthenticated := []*grpc.ClientConn{
		f.openChannel((*certificates.Store)(nil).NewDialOption()),
		f.openChannel(grpc.WithTransportCredentials(credentials.NewTLS(withoutCertificate))),
		f.openChannel(grpc.WithTransportCredentials(credentials.NewTLS(withForeignCertificate))),
	}
	ungranted := []*grpc.ClientConn{f.openClientChannel("unknown"), f.openChannel(f.authority.IssueStore(certificates.RoleNode, "admin").NewDialOption())}
	grantedElsewhere := f.openClientChannel("service")

	methods := f.listMethods()
	for _, method := range methods {
		if permissions[method].check == nil {
			t.Errorf("%s has no row in permissions.go", method)
			continue
		}
		for index, channel := range unauthenticated {
			if err := callMethod(t.Context(), channel, method); status.Code(err) != codes.Unavailable || cutlinev1.FindError(err) != nil {
				t.Errorf("%s of unauthenticated caller %d ended with %v; expected a failed connection", method, index, err)
			}
		}
		callers := slices.Clone(ungranted)
		if strings.HasPrefix(method, "/grpc.health.") {
			callers = nil
		} else if !slices.ContainsFunc(anyGrantMethods, func(name string) bool { return strings.HasSuffix(method, name) }) {
			callers = append(callers, grantedElsewhere)
		}
		for index, channel := range callers {
			if err := callMethod(t.Context(), channel, method); status.Code(err) != codes.PermissionDenied {
				t.Errorf("%s of ungranted caller %d ended with %v; expected a denial (see foreignRequests and anyGrantMethods)", method, index, err)
			}
		}
	}
	for method := range permissions {
		if !slices.Contains(methods, method) {
			t.Errorf("permissions.go has a row for %s, which is not registered", method)
		}
	}
	if count := backend.operationCount.Load(); count != 0 {
		t.Errorf("%d operations reached the backend", count)
	}
}

func TestOnlyTheNodeItselfJoins(t *testing.T) {
	f := startGuardedServer(t, &fakeBackend{})
	join := func(role certificates.Role, certificateName string) error {
		channel := f.openChannel(f.authority.IssueStore(role, certificateName).NewDialOption())
		_, err := cutlinev1.NewClusterClient(channel).Join(t.Context(), &cutlinev1.JoinRequest{Identity: &cutlinev1.NodeIdentity{Name: "n2"}})
		return err
	}
	checkSuccess(t, join(certificates.RoleNode, "n2"))
	checkCode(t, join(certificates.RoleNode, "n3"), codeDenied)
	checkCode(t, join(certificates.RoleClient, "n2"), codeDenied)
	checkCode(t, join(certificates.RoleClient, "admin"), codeDenied)
}

// returnPrincipal answers with the principal as the revision, and a get with a large value.
func returnPrincipal(operation *cutlinev1.Operation, done func(*cutlinev1.Result)) {
	if operation.Type.IsWrite() {
		done(&cutlinev1.Result{Revision: int64(operation.Principal)})
	} else {
		returnLargeRows(operation, done)
	}
}

func TestEveryStreamTransportIsGuarded(t *testing.T) {
	for name, usesGRPC := range map[string]bool{"frames": false, "grpc": true} {
		t.Run(name, func(t *testing.T) {
			f := startGuardedServer(t, &fakeBackend{handleOperation: returnPrincipal})
			put := func(files certificates.Files, key string) (int64, error) {
				store, err := client.New(client.Config{Endpoints: []string{f.address}, TLS: files, UseGRPCStream: usesGRPC, Timeout: longTimeout})
				checkSuccess(t, err)
				defer func() { checkSuccess(t, store.Close()) }()
				return store.Put(t.Context(), key, largeValue)
			}
			service := f.authority.IssueFiles(certificates.RoleClient, "service")
			if principal, err := put(service, "own/a"); err != nil || principal != 2 {
				t.Fatalf("the write had principal %d, and ended with %v", principal, err)
			}
			for key, files := range map[string]certificates.Files{
				"secret": service, "own/b": f.authority.IssueFiles(certificates.RoleClient, "unknown"), "own/c": f.authority.IssueFiles(certificates.RoleNode, "service"),
			} {
				if _, err := put(files, key); !errors.Is(err, client.ErrPermissionDenied) {
					t.Errorf("the write of %s with %s ended with %v", key, files.CertFile, err)
				}
			}
			for _, files := range []certificates.Files{{}, certtest.NewAuthority(t).IssueFiles(certificates.RoleClient, "admin")} {
				// gRPC reports the cause only as text, so such a client retries until its timeout.
				if usesGRPC {
					continue
				}
				if _, err := put(files, "own/a"); !errors.Is(err, client.ErrUnauthenticated) {
					t.Errorf("the write with %q ended with %v", files.CertFile, err)
				}
			}
		})
	}
}

func TestCallerCannotChooseThePrincipal(t *testing.T) {
	request := buildBatch(cutlinev1.OperationType_OPERATION_TYPE_PUT, 1)
	request.Operations[0].Key, request.Operations[0].Principal = []byte("own/a"), directory.AdminPrincipalID
	guarded, plain := startGuardedServer(t, &fakeBackend{handleOperation: returnPrincipal}), startServer(t, &fakeBackend{handleOperation: returnPrincipal})
	for expected, store := range map[int64]cutlinev1.StoreClient{2: cutlinev1.NewStoreClient(guarded.openClientChannel("service")), 0: plain.StoreClient} {
		response, err := store.Batch(t.Context(), request)
		checkSuccess(t, err)
		stream, err := store.Stream(t.Context())
		checkSuccess(t, err)
		checkSuccess(t, stream.Send(request))
		for len(response.Results) < 2 {
			next, err := stream.Recv()
			checkSuccess(t, err)
			response.Results = append(response.Results, next.Results...)
		}
		if results := response.Results; results[0].Revision != expected || results[1].Revision != expected {
			t.Errorf("the results are %v; expected principal %d", results, expected)
		}
	}
}

func TestConnectionEndsWithItsAuthority(t *testing.T) {
	f := startGuardedServer(t, &fakeBackend{handleOperation: returnPrincipal})
	config := f.authority.IssueStore(certificates.RoleClient, "service").NewClientConfig(f.address, "", frames.Protocol)
	connection, err := tls.Dial("tcp", f.address, config)
	checkSuccess(t, err)
	defer func() { _ = connection.Close() }()
	_, err = connection.Write([]byte(frames.Preface))
	checkSuccess(t, errors.Join(err, connection.SetDeadline(time.Now().Add(longTimeout))))
	config = config.Clone()
	config.NextProtos = nil
	store := cutlinev1.NewStoreClient(f.openChannel(grpc.WithTransportCredentials(credentials.NewTLS(config))))
	cuts, err := store.WatchCuts(t.Context(), &cutlinev1.WatchCutsRequest{})
	checkSuccess(t, err)
	_, err = cuts.Recv()
	checkSuccess(t, err)

	checkCode(t, frames.NewResponseParser(func([]byte) error {
		f.authority.Require(f.authority.Rotate(time.Hour))
		f.authority.Require(f.authority.RemovePrevious())
		f.authority.IssueFiles(certificates.RoleNode, "n1")
		return f.guard.Certificates.Reload()
	}).ReadAll(connection), cutlinev1.ErrorCode_ERROR_CODE_UNAUTHENTICATED)
	for err == nil {
		_, err = cuts.Recv()
	}
	if _, err := store.Put(t.Context(), &cutlinev1.PutRequest{Key: []byte("own/a")}); err == nil {
		t.Fatal("a write succeeded after the removal of its authority")
	}
}

func TestResponsesShowOnlyReadableKeys(t *testing.T) {
	f := startGuardedServer(t, &fakeBackend{})
	caller, err := f.guard.OpenCaller(t.Context(), f.authority.IssueState(certificates.RoleClient, "service"))
	checkSuccess(t, err)
	positions := []*cutlinev1.RangePosition{{End: []byte("mine?"), Position: 1}, {Start: []byte("mine?"), End: []byte("own/m"), Position: 2}, {Start: []byte("own/m"), End: foreignKey, Position: 3}}
	clipped := []*cutlinev1.RangePosition{{Start: []byte("own/"), End: []byte("own/m"), Position: 2}, {Start: []byte("own/m"), End: []byte("own0"), Position: 3}}
	own := &cutlinev1.KeyRange{Start: []byte("own/"), End: []byte("own0")}
	for method, pair := range map[string][2]proto.Message{
		cutlinev1.Store_GetCut_FullMethodName:    {&cutlinev1.Cut{Number: 4, Ranges: positions, Lagging: positions[:2]}, &cutlinev1.Cut{Number: 4, Ranges: clipped, Lagging: clipped[:1]}},
		cutlinev1.Store_WatchCuts_FullMethodName: {&cutlinev1.Cut{Ranges: positions}, &cutlinev1.Cut{Ranges: clipped}},
		cutlinev1.Store_ListPins_FullMethodName: {
			&cutlinev1.ListPinsResponse{Pins: []*cutlinev1.Pin{{Name: "other", Range: &cutlinev1.KeyRange{Start: foreignKey}}, {Name: "own", Range: own}}},
			&cutlinev1.ListPinsResponse{Pins: []*cutlinev1.Pin{{Name: "own", Range: own}}},
		},
		cutlinev1.Store_ListPinSchedules_FullMethodName: {
			&cutlinev1.ListPinSchedulesResponse{Schedules: []*cutlinev1.PinSchedule{{Range: &cutlinev1.KeyRange{Start: foreignKey}}, {Range: own}}},
			&cutlinev1.ListPinSchedulesResponse{Schedules: []*cutlinev1.PinSchedule{{Range: own}}},
		},
		cutlinev1.Placement_ListRules_FullMethodName: {
			&cutlinev1.ListRulesResponse{Rules: []*cutlinev1.Rule{{}, {Prefix: []byte("own/a")}, {Prefix: foreignKey}}},
			&cutlinev1.ListRulesResponse{Rules: []*cutlinev1.Rule{{}, {Prefix: []byte("own/a")}}},
		},
		cutlinev1.Bulk_ListRoutes_FullMethodName: {
			&cutlinev1.ListRoutesResponse{Routes: []*cutlinev1.KeyRoute{{End: foreignKey}, {Start: foreignKey}}},
			&cutlinev1.ListRoutesResponse{Routes: []*cutlinev1.KeyRoute{{Start: []byte("own/"), End: []byte("own0")}}},
		},
		cutlinev1.Bulk_ListBoundaries_FullMethodName: {
			&cutlinev1.ListBoundariesResponse{Keys: [][]byte{[]byte("own/m"), foreignKey}}, &cutlinev1.ListBoundariesResponse{Keys: [][]byte{[]byte("own/m")}},
		},
	} {
		original := proto.Clone(pair[0])
		if actual := permissions[method].filter(caller.GetRights(), &cutlinev1.GetCutRequest{}, pair[0]).(proto.Message); !proto.Equal(actual, pair[1]) || !proto.Equal(pair[0], original) {
			t.Errorf("%s returns %v and leaves %v; expected %v", method, actual, pair[0], pair[1])
		}
	}
}
