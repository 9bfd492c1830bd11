package grpcapi

import (
	"cmp"
	"context"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/peer"
	"google.golang.org/protobuf/proto"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/frontend/access"
	"github.com/muralto/cutline/internal/frontend/etcdapi"
	"github.com/muralto/cutline/internal/network/frames"
	"github.com/muralto/cutline/internal/network/socket"
)

// This file authenticates connections, and enforces the table in permissions.go.

// untrustedCloseDelay is how long a connection stays open after its certificate has lost its trust.
const untrustedCloseDelay = time.Second

// maxUnqueuedUnits is the size of the largest response of a stream that is charged at once.
const maxUnqueuedUnits = 8

var errNoCaller = cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_UNAUTHENTICATED, "the connection has no client certificate")

// splitListener separates frames from gRPC, after the handshake if there is a guard.
func (s *Server) splitListener(listener net.Listener) net.Listener {
	if s.guard == nil {
		return frames.SplitListener(listener, s.serveFrames)
	}
	config := s.guard.Certificates.NewServerConfig(frames.Protocol, "h2", "http/1.1")
	return frames.SplitTLSListener(listener, config, s.serveFrames, func(address net.Addr, err error) {
		s.guard.RecordRejection(address.String(), err)
	})
}

// openCaller returns nil without a guard. ctx must end with connection.
func (s *Server) openCaller(ctx context.Context, connection net.Conn) (*access.Caller, error) {
	if s.guard == nil {
		return nil, nil
	}
	secured, isTLS := connection.(*socket.TLSConn)
	if !isTLS {
		return nil, errNoCaller
	}
	return s.guard.OpenCaller(ctx, secured.GetState())
}

// listGuardOptions returns no option without a guard, so that its calls cost nothing more.
func (s *Server) listGuardOptions() []grpc.ServerOption {
	if s.guard == nil {
		return nil
	}
	return []grpc.ServerOption{grpc.ChainUnaryInterceptor(s.interceptUnary), grpc.ChainStreamInterceptor(s.interceptStream)}
}

// callerCredentials attaches the caller and the request account to a connection whose handshake is complete.
type callerCredentials struct {
	credentials.TransportCredentials
	server *Server
}

// callerInfo has, under TLS, either a caller or the refusal that ends every call of the connection.
type callerInfo struct {
	caller     *access.Caller
	refusal    error
	connection *accountedConn
}

func (callerInfo) AuthType() string { return "tls" }

// cancelingConn ends a context when it is closed.
type cancelingConn struct {
	net.Conn
	cancel context.CancelFunc
}

func (c cancelingConn) Close() error {
	c.cancel()
	return c.Conn.Close()
}

// chargedConn charges its input to caller.
type chargedConn struct {
	net.Conn
	caller *access.Caller
}

func (c chargedConn) Read(buffer []byte) (int, error) {
	byteCount, err := c.Conn.Read(buffer)
	if refusal := c.caller.ChargeInput(byteCount); refusal != nil {
		return 0, refusal
	}
	return byteCount, err
}

func (c callerCredentials) ServerHandshake(connection net.Conn) (net.Conn, credentials.AuthInfo, error) {
	finishHandshake := func(connection net.Conn, info callerInfo) (net.Conn, credentials.AuthInfo, error) {
		info.connection = newAccountedConn(connection, c.server.memory, info.caller)
		return info.connection, info, nil
	}
	if c.server.guard == nil {
		return finishHandshake(connection, callerInfo{})
	}
	ctx, cancel := context.WithCancel(context.Background())
	client := connection.(cancelingConn).Conn.(*clientConn) // handshakeListener has wrapped it.
	caller, err := c.server.openCaller(ctx, client.accepted)
	if cutlinev1.FindError(err).GetCode() == cutlinev1.ErrorCode_ERROR_CODE_PERMISSION_DENIED {
		// After a failed handshake, a joining node would retry without learning the cause.
		time.AfterFunc(untrustedCloseDelay, func() { _ = connection.Close() })
		return finishHandshake(cancelingConn{connection, cancel}, callerInfo{refusal: err})
	}
	if err != nil {
		cancel()
		return nil, nil, err
	}
	// New calls are refused at once. Those in progress get time to send their outcome.
	context.AfterFunc(caller.Trusted, func() { time.AfterFunc(untrustedCloseDelay, func() { _ = connection.Close() }) })
	return finishHandshake(cancelingConn{chargedConn{connection, caller}, cancel}, callerInfo{caller: caller})
}

// getCaller returns nil if the server has no guard; otherwise no handler runs without a caller.
func (s *Server) getCaller(ctx context.Context) *access.Caller {
	if s.guard == nil {
		return nil
	}
	return getCallerInfo(ctx).caller
}

func getCallerInfo(ctx context.Context) (info callerInfo) {
	if source, isKnown := peer.FromContext(ctx); isKnown {
		info, _ = source.AuthInfo.(callerInfo)
	}
	return info
}

// guardedCall is a call of a method under its permission.
type guardedCall struct {
	permission
	ctx    context.Context
	server *Server
	caller *access.Caller
	// hasCheckedPin is set once a request has been passed to resolveSnapshotPin.
	hasCheckedPin bool
	isLockCheck   bool
}

func (s *Server) startCall(ctx context.Context, method string) (guardedCall, error) {
	call := guardedCall{permission: permissions[method], ctx: ctx, server: s, caller: s.getCaller(ctx)}
	call.isLockCheck = method == cutlinev1.Store_Get_FullMethodName && isLockCheck(ctx)
	switch {
	case call.caller == nil:
		return call, cmp.Or[error](getCallerInfo(ctx).refusal, errNoCaller)
	case call.check == nil:
		return call, call.caller.RecordFailure(call.caller.GetRights().NewDenial("cannot call %s, which has no permission", method))
	case call.isUnmetered || call.countsOperations:
		return call, nil
	case etcdapi.IsResumableStream(method):
		call.waitForLimit()
		call.chargeUnits(1)
		return call, nil
	case call.isLockCheck:
		markMetered(ctx)
		return call, call.caller.RecordFailure(call.caller.AdmitLockCheck())
	case call.isRenewal:
		markMetered(ctx)
		return call, call.caller.RecordFailure(call.caller.AdmitRenewal())
	default:
		markMetered(ctx)
		return call, call.caller.RecordFailure(call.caller.AdmitCall())
	}
}

func (c *guardedCall) waitForLimit() {
	switch {
	case c.isRenewal:
		c.caller.WaitForRenewalLimit(c.ctx)
	case c.usesSpareUnits:
		c.caller.WaitForSpareUnits(c.ctx)
	default:
		c.caller.WaitForLimit(c.ctx)
	}
}

func (c *guardedCall) chargeUnits(unitCount int) {
	switch {
	case c.isLockCheck:
		c.caller.ChargeLockCheck(unitCount)
	case c.isRenewal:
		c.caller.ChargeRenewal(unitCount)
	default:
		c.caller.ChargeUnits(unitCount)
	}
}

// checkRequest returns the rights with which request has passed.
func (c *guardedCall) checkRequest(request any) (*access.Rights, error) {
	if c.caller.Trusted.Err() != nil {
		return nil, access.ErrNotTrusted
	}
	checked := &checkedCall{Rights: c.caller.GetRights(), ctx: c.ctx, server: c.server}
	denial := c.check(checked, request)
	if denial == nil && request != nil && !c.hasCheckedPin {
		// Later checks must not need the root, or the pin.
		c.hasCheckedPin = true
		denial = checked.resolveSnapshotPin(request)
	}
	if checked.pinScope != nil {
		c.ctx = context.WithValue(c.ctx, checkedScopeKey{}, checked.pinScope)
	}
	return checked.Rights, c.caller.RecordFailure(denial)
}

// prepareResponse filters response, and charges its size but at least minUnits.
func (c *guardedCall) prepareResponse(rights *access.Rights, request, response any, minUnits int) any {
	if c.filter != nil {
		response = c.filter(rights, request, response)
	}
	if !c.isUnmetered && !c.chargesResponses && !c.isFeed && rights.HasRateLimit() {
		c.chargeUnits(max(countUnpaidUnits(response), minUnits))
	}
	return response
}

// chargeRequest charges the size of request beyond its first unit.
func (c *guardedCall) chargeRequest(request any) {
	if !c.isUnmetered && !c.countsOperations && c.caller.GetRights().HasRateLimit() {
		c.chargeUnits(countUnits(request) - 1)
	}
}

// countUnpaidUnits is countUnits, except that each operation of a batch has paid one unit for its result.
func countUnpaidUnits(response any) int {
	batch, isBatch := response.(*cutlinev1.BatchResponse)
	if !isBatch {
		return countUnits(response)
	}
	unpaidBytes := 0
	for _, result := range batch.GetResults() {
		unpaidBytes += access.GetUnpaidBytes(result.SizeVT())
	}
	return unpaidBytes / access.UnitBytes
}

// countUnits returns the size of message in whole units of the rate limit.
func countUnits(message any) int {
	if sized, isSized := message.(interface{ SizeVT() int }); isSized {
		return sized.SizeVT() / access.UnitBytes
	}
	standard, _ := message.(proto.Message)
	return proto.Size(standard) / access.UnitBytes
}

func (s *Server) interceptUnary(ctx context.Context, request any, info *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (_ any, err error) {
	defer func() { err = etcdapi.ConvertGuardError(info.FullMethod, err) }()
	call, err := s.startCall(ctx, info.FullMethod)
	if err != nil {
		return nil, err
	}
	call.chargeRequest(request)
	rights, err := call.checkRequest(request)
	if err != nil {
		return nil, err
	}
	response, err := handler(call.ctx, request)
	if !call.hasEffect {
		// A read can wait for a cut or a cell until after a revocation.
		var denial error
		rights, denial = call.checkRequest(request)
		err = cmp.Or(denial, err)
	}
	if err != nil {
		return nil, err
	}
	return call.prepareResponse(rights, request, response, 0), nil
}

func (s *Server) interceptStream(service any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handler grpc.StreamHandler) (err error) {
	defer func() { err = etcdapi.ConvertGuardError(info.FullMethod, err) }()
	call, err := s.startCall(stream.Context(), info.FullMethod)
	if err == nil && info.IsClientStream {
		_, err = call.checkRequest(nil)
	}
	switch {
	case err != nil:
		return err
	case info.IsClientStream && call.isUnmetered:
		return handler(service, stream)
	}
	isScan := slices.Contains(scanMethods, info.FullMethod) && !call.isFeed
	// Scans have their own account, so that they end no feed.
	waiting := s.memory.WaitingFeeds
	if isScan {
		waiting = s.memory.WaitingScans
	}
	guarded := &guardedStream{
		ServerStream: stream, call: call, isClientStream: info.IsClientStream,
		reservation: call.caller.NewWaitReservation(waiting), revocationCount: call.caller.GetRevocationCount(),
	}
	guarded.ctx = context.WithValue(stream.Context(), guardedStreamKey{}, guarded)
	defer guarded.reservation.ReleaseBytes()
	if err := guarded.checkWaitingShare(isScan); err != nil {
		return err
	}
	return handler(service, guarded)
}

// guardedStream checks its call before each response, and paces responses to the rate limit.
type guardedStream struct {
	grpc.ServerStream
	call           guardedCall
	isClientStream bool
	// request is the only request, unless isClientStream.
	request any
	// changesHeartbeat repeats the position of the last response of Changes.
	changesHeartbeat *cutlinev1.ChangesResponse
	ctx              context.Context
	reservation      *access.WaitReservation
	// revocationCount is that of the caller before the handler has started.
	revocationCount uint64
	// namespacePrefix is nil unless the stream belongs to an etcd namespace.
	namespacePrefix atomic.Pointer[[]byte]
}

type guardedStreamKey struct{}

// findGuardedStream returns nil for a unary call, and without a guard.
func findGuardedStream(ctx context.Context) *guardedStream {
	stream, _ := ctx.Value(guardedStreamKey{}).(*guardedStream)
	return stream
}

func (g *guardedStream) Context() context.Context { return g.ctx }

func (g *guardedStream) RecvMsg(message any) error {
	if err := g.ServerStream.RecvMsg(message); err != nil {
		return err
	}
	if g.isClientStream {
		g.call.waitForLimit()
		g.call.chargeUnits(1)
		g.call.chargeRequest(message)
		return nil
	}
	g.call.chargeRequest(message)
	g.request = message
	_, err := g.call.checkRequest(message)
	return err
}

func (g *guardedStream) SendMsg(response any) error {
	isCharged, err := g.paceResponse(response)
	if err != nil {
		return err
	}
	rights, err := g.checkResponse(response)
	if err != nil {
		return err
	}
	if !isCharged {
		response = g.call.prepareResponse(rights, g.request, response, 1)
	}
	return g.ServerStream.SendMsg(response)
}

// guardedKeys executes only the operations that its caller may.
type guardedKeys struct {
	keyBackend
	caller *access.Caller
}

func (g guardedKeys) Execute(operations []*cutlinev1.Operation, done func(*cutlinev1.Result)) {
	if admitted := g.caller.AdmitOperations(slices.Clone(operations), done); len(admitted) > 0 {
		g.ExecuteAs(g.caller.GetRights().GetPrincipalID(), admitted, done)
	}
}

func (g guardedKeys) Get(get *cutlinev1.GetRequest, timeout time.Duration, done func(*cutlinev1.GetResponse, error)) {
	g.GetAs(g.caller.GetRights().GetPrincipalID(), get, timeout, done)
}

// getCallBackend returns the backend for the caller of ctx.
func (s *Server) getCallBackend(ctx context.Context) (*storeBackend, error) {
	backend, err := s.getBackend()
	if caller := s.getCaller(ctx); caller != nil && err == nil {
		markMetered(ctx)
		guarded := *backend
		guarded.keys = guardedKeys{backend.keys, caller}
		return &guarded, nil
	}
	return backend, err
}
