// Package etcdhttp serves etcd's HTTP/JSON gateway. It translates each request to a call on the gRPC connection of its
// client, and so makes no decision on access, limits or namespaces. Only invalid JSON, which becomes no call, is
// charged to the rate limit here.
package etcdhttp

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/etcdserverpb/gw"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/flow"
	"github.com/muralto/cutline/internal/frontend/access"
	"github.com/muralto/cutline/internal/frontend/etcdapi"
	"github.com/muralto/cutline/internal/frontend/etcdapi/v3electionpb"
	"github.com/muralto/cutline/internal/frontend/etcdapi/v3lockpb"
)

const healthTimeout = 5 * time.Second

// Connection holds what the requests of one HTTP connection share.
type Connection struct {
	// Channel reaches the gRPC server of the node with the identity of the HTTP client.
	Channel grpc.ClientConnInterface
	// Caller is nil without TLS.
	Caller *access.Caller
	// Input is charged for each message until it is decoded, and for its elements until its response.
	Input *flow.Account
}

type (
	connectionKey struct{}
	authorityKey  struct{}
)

// AttachConnection returns the context that the handler requires of each request of connection.
func AttachConnection(ctx context.Context, connection *Connection) context.Context {
	return context.WithValue(ctx, connectionKey{}, connection)
}

func getConnection(ctx context.Context) *Connection { return ctx.Value(connectionKey{}).(*Connection) }

// clientChannel passes each call to the Connection of its context, with the host of the request as its authority.
type clientChannel struct{}

func addAuthority(ctx context.Context, options []grpc.CallOption) []grpc.CallOption {
	return append(options, grpc.CallAuthority(ctx.Value(authorityKey{}).(string)))
}

func (clientChannel) Invoke(ctx context.Context, method string, request, reply any, options ...grpc.CallOption) error {
	return getConnection(ctx).Channel.Invoke(ctx, method, request, reply, addAuthority(ctx, options)...)
}

func (clientChannel) NewStream(
	ctx context.Context, description *grpc.StreamDesc, method string, options ...grpc.CallOption,
) (grpc.ClientStream, error) {
	return getConnection(ctx).Channel.NewStream(ctx, description, method, addAuthority(ctx, options)...)
}

// NewHandler returns the handler of /v3/, /version and /health.
func NewHandler() http.Handler {
	routes := runtime.NewServeMux(
		runtime.WithMarshalerOption(runtime.MIMEWildcard, newMarshaler()),
		runtime.WithIncomingHeaderMatcher(matchHeader),
		runtime.WithErrorHandler(writeError),
		runtime.WithStreamErrorHandler(func(ctx context.Context, err error) *status.Status {
			return status.Convert(findCause(ctx, err))
		}),
	)
	ctx := context.Background()
	var channel clientChannel
	if err := errors.Join(
		gw.RegisterKVHandlerClient(ctx, routes, pb.NewKVClient(channel)),
		gw.RegisterWatchHandlerClient(ctx, routes, pb.NewWatchClient(channel)),
		gw.RegisterLeaseHandlerClient(ctx, routes, pb.NewLeaseClient(channel)),
		gw.RegisterClusterHandlerClient(ctx, routes, pb.NewClusterClient(channel)),
		gw.RegisterMaintenanceHandlerClient(ctx, routes, pb.NewMaintenanceClient(channel)),
		gw.RegisterAuthHandlerClient(ctx, routes, pb.NewAuthClient(channel)),
		v3lockpb.RegisterLockHandlerClient(ctx, routes, v3lockpb.NewLockClient(channel)),
		v3electionpb.RegisterElectionHandlerClient(ctx, routes, v3electionpb.NewElectionClient(channel)),
		routes.HandlePath(http.MethodGet, "/version", serveVersion),
		routes.HandlePath(http.MethodGet, "/health", handler{routes}.serveHealth),
	); err != nil {
		panic(fmt.Sprintf("register the constant routes of the etcd gateway: %v", err))
	}
	return handler{routes}
}

// matchHeader forwards only the headers that the API uses, with or without the prefix Grpc-Metadata-.
func matchHeader(name string) (metadataName string, isForwarded bool) {
	metadataName = strings.ToLower(strings.TrimPrefix(name, runtime.MetadataHeaderPrefix))
	used := []string{cutlinev1.NamespaceHeader, cutlinev1.ClusterIDHeader, rpctypes.MetadataRequireLeaderKey}
	return metadataName, slices.Contains(used, metadataName)
}

// validateHeaders refuses a forwarded value that gRPC cannot carry. The routes would omit it, which selects a default.
func validateHeaders(headers http.Header) error {
	isUnprintable := func(character rune) bool { return character < ' ' || character > '~' }
	for name, values := range headers {
		if _, isForwarded := matchHeader(name); !isForwarded {
			continue
		}
		for _, value := range values {
			if strings.ContainsFunc(value, isUnprintable) {
				return status.Errorf(codes.InvalidArgument, "cutline: header %s is %+.256q; expected printable ASCII", name, value)
			}
		}
	}
	return nil
}

func writeError(
	ctx context.Context, routes *runtime.ServeMux, marshaler runtime.Marshaler, writer http.ResponseWriter,
	request *http.Request, err error,
) {
	runtime.DefaultHTTPErrorHandler(ctx, routes, marshaler, writer, request, findCause(ctx, err))
}

type handler struct{ routes *runtime.ServeMux }

func (h handler) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	if request.Header.Get("Origin") != "" {
		// Any web page could otherwise write to a node without TLS that the browser reaches.
		http.Error(writer, "cutline: the etcd gateway refuses requests with the header Origin", http.StatusForbidden)
		return
	}
	if err := validateHeaders(request.Header); err != nil {
		writeError(request.Context(), h.routes, newMarshaler(), writer, request, err)
		return
	}
	if request.ContentLength == 0 && request.URL.Path == "/v3/watch" {
		// The stream would never have a response.
		err := status.Error(codes.InvalidArgument, "cutline: the body is empty; expected a create_request")
		writeError(request.Context(), h.routes, newMarshaler(), writer, request, err)
		return
	}
	controller := http.NewResponseController(writer)
	if request.ContentLength < 0 || request.URL.Path == "/v3/watch" || request.URL.Path == "/v3/lease/keepalive" {
		// A stream still reads requests after its first response, and possibly after its handler has returned.
		_ = controller.EnableFullDuplex() // It cannot fail for HTTP/1.
		writer.Header().Set("Connection", "close")
		defer func() { _ = controller.SetReadDeadline(time.Now()) }()
	}
	ctx, cancel := context.WithCancelCause(context.WithValue(request.Context(), authorityKey{}, request.Host))
	defer cancel(nil)
	request = request.WithContext(ctx)
	body := &requestBody{ReadCloser: request.Body, connection: getConnection(ctx), fail: cancel}
	defer body.releaseDecodedBytes()
	request.Body = body
	// Every body is JSON, and the routes would log a line for each request with an invalid type.
	request.Header.Del("Content-Type")
	h.routes.ServeHTTP(timedWriter{writer}, request)
	_ = controller.SetWriteDeadline(time.Now().Add(writeTimeout)) // It covers the end of the response.
}

func writeJSON(writer http.ResponseWriter, statusCode int, fields map[string]string) {
	writer.Header().Set("Content-Type", "application/json")
	writer.WriteHeader(statusCode)
	_ = newMarshaler().NewEncoder(writer).Encode(fields) // It fails only if the client has disconnected.
}

func serveVersion(writer http.ResponseWriter, _ *http.Request, _ map[string]string) {
	const version = etcdapi.Version
	writeJSON(writer, http.StatusOK, map[string]string{"etcdserver": version, "etcdcluster": version, "storage": version})
}

// serveHealth reports whether a linearizable read of the namespace succeeds.
func (h handler) serveHealth(writer http.ResponseWriter, request *http.Request, _ map[string]string) {
	ctx, cancel := context.WithTimeout(request.Context(), healthTimeout)
	defer cancel()
	ctx, err := runtime.AnnotateContext(ctx, h.routes, request, pb.Maintenance_Status_FullMethodName)
	if err == nil {
		_, err = pb.NewMaintenanceClient(clientChannel{}).Status(ctx, new(pb.StatusRequest))
	}
	if err != nil {
		reason := status.Convert(err).Message()
		writeJSON(writer, http.StatusServiceUnavailable, map[string]string{"health": "false", "reason": reason})
		return
	}
	writeJSON(writer, http.StatusOK, map[string]string{"health": "true", "reason": ""})
}
