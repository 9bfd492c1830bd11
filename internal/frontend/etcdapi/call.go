package etcdapi

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/cell/namespace"
	"github.com/muralto/cutline/internal/flow"
	"github.com/muralto/cutline/internal/model/directory"
)

const (
	readLevel  = cutlinev1.AccessLevel_ACCESS_LEVEL_READ
	writeLevel = cutlinev1.AccessLevel_ACCESS_LEVEL_WRITE

	// The delays between the attempts of an overloaded request double between these bounds, for overloadTimeout in all.
	// With longer delays, new requests would take the capacity that becomes free until the oldest ones failed.
	minOverloadDelay = 5 * time.Millisecond
	maxOverloadDelay = 160 * time.Millisecond
	overloadTimeout  = 5 * time.Second

	// raftTerm is in every header. Each cell has a term of its own.
	raftTerm = 1
	// maxHeldBytes bounds Service.heldBytes.
	maxHeldBytes = 2 * maxResponseBytes
	// maxResponseBytes bounds the rows or the events of one response.
	maxResponseBytes = 256 << 20
)

// call is a gRPC call in its namespace. It belongs to one goroutine.
type call struct {
	service  *Service
	ctx      context.Context
	selected *directory.Namespace
	target   namespace.Target
	memberID directory.NodeID
	// lastCellRevision is the revision of the cell in the last response. firstCellRevision is its value after
	// executeOnce, and firstRevision that of the namespace then.
	lastCellRevision, firstCellRevision, firstRevision int64
	// pendingRevision is that of the write that was pending during a read, or 0. The native history already has it at
	// firstCellRevision, with the versions that it has replaced.
	pendingRevision int64
	// heldBytes is the share of this call in Service.heldBytes.
	heldBytes int64
	// budgetPrincipal is nil until the first reservation. It keeps the ID with which that is released.
	budgetPrincipal *uint32
}

// startCall is startStream for a call that the guard has not charged to the rate limit. message is its request.
func (s *Service) startCall(ctx context.Context, level cutlinev1.AccessLevel, message proto.Message) (*call, error) {
	switch {
	case isCleanup(ctx):
	case findSessionCall(ctx) != nil:
		s.backend.WaitForLimit(ctx)
	default:
		if err := s.backend.AdmitCall(ctx, message); err != nil {
			return nil, convertError(err)
		}
	}
	return s.startStream(ctx, level)
}

// startStream selects the namespace of ctx, in which its caller must have level.
func (s *Service) startStream(ctx context.Context, level cutlinev1.AccessLevel) (*call, error) {
	member, err := s.backend.DescribeMember()
	if err != nil {
		return nil, convertError(err)
	}
	selected, err := s.selectNamespace(ctx)
	if err != nil {
		return nil, convertError(err)
	}
	started := &call{
		service: s, ctx: ctx, selected: selected, memberID: member.ID,
		target: namespace.NewTarget(selected),
	}
	if err := started.checkAccess(level); err != nil {
		return nil, err
	}
	// As in etcd, only the start of a call requires the leader.
	if requiresLeader(ctx) && !s.backend.MayReachLeader(started.target.Prefix) {
		return nil, rpctypes.ErrGRPCNoLeader
	}
	return started, nil
}

func (s *Service) selectNamespace(ctx context.Context) (*directory.Namespace, error) {
	if session := findSessionCall(ctx); session != nil {
		return session.selected, nil
	}
	return s.backend.SelectNamespace(ctx)
}

// requiresLeader reports whether the caller of ctx has asked for ErrNoLeader instead of waiting for an unreachable cell.
func requiresLeader(ctx context.Context) bool {
	values := metadata.ValueFromIncomingContext(ctx, rpctypes.MetadataRequireLeaderKey)
	return slices.Contains(values, rpctypes.MetadataHasLeader)
}

// detachCall returns a call in the namespace of c for work of the node itself, which lasts until ctx ends.
func (c *call) detachCall(ctx context.Context) *call {
	return &call{service: c.service, ctx: ctx, selected: c.selected, target: c.target}
}

func (c *call) checkAccess(level cutlinev1.AccessLevel) error {
	if isCleanup(c.ctx) {
		return nil
	}
	return convertError(c.service.backend.CheckAccess(c.ctx, c.target.Prefix, level))
}

// newHeader gives each namespace a cluster ID of its own, as separate etcd clusters have.
func (c *call) newHeader(revision int64) *pb.ResponseHeader {
	return &pb.ResponseHeader{ClusterId: c.selected.ID, MemberId: uint64(c.memberID), Revision: revision, RaftTerm: raftTerm}
}

// sendRequest executes request within the time of ctx, and checks no rights. If only the status of the response is an
// error, it also returns the response. sizeBytes is the size of the response.
func (c *call) sendRequest(ctx context.Context, request *namespace.Request) (_ *namespace.Response, sizeBytes int, _ error) {
	target := c.target
	target.DiscardsValues = request.MayDiscardValues() && c.service.backend.ShouldDiscardValues(target.Prefix)
	operation := request.BuildOperation(&target)
	result, err := c.executeWithBackoff(ctx, operation)
	if err != nil {
		return nil, 0, convertError(err)
	}
	response, err := namespace.DecodeResponse(result)
	if err != nil {
		return nil, 0, err
	}
	c.lastCellRevision = result.Revision
	if response.IsPending && request.Kind != namespace.KindPurge {
		// Every call does so, because the node of that write may have failed.
		c.startSteps()
	}
	if response.Status == namespace.StatusDiscontinued && request.Kind != namespace.KindPurge {
		purged, _, err := c.sendRequest(ctx, &namespace.Request{Kind: namespace.KindPurge})
		if purged != nil && purged.Status == namespace.StatusEmptied {
			return purged, 0, err
		} else if err != nil {
			return nil, 0, rpctypes.ErrGRPCNoLeader
		}
		return c.sendRequest(ctx, request)
	}
	if response.Status == namespace.StatusDestroyed {
		// The directory of this node may lack a later namespace with the name.
		if isClosed, err := c.service.backend.IsNameClosed(ctx, c.selected.Name); err != nil || !isClosed {
			return nil, 0, errOutdatedNamespace
		}
	}
	return response, len(result.Row.GetValue()), convertStatus(response.Status)
}

// executeWithBackoff repeats a request that a brief overload has refused, such as the flush after a large deletion. etcd
// queues such requests, so its clients treat a refusal as a failure.
func (c *call) executeWithBackoff(ctx context.Context, operation *cutlinev1.Operation) (*cutlinev1.Result, error) {
	var refusedAt time.Time
	for delay := minOverloadDelay; ; delay = min(2*delay, maxOverloadDelay) {
		result, err := c.executeUnlessIsolated(ctx, operation)
		if cutlinev1.FindError(err).GetCode() != cutlinev1.ErrorCode_ERROR_CODE_OVERLOADED {
			return result, err
		}
		if refusedAt.IsZero() {
			refusedAt = time.Now()
		} else if time.Since(refusedAt) >= overloadTimeout {
			return nil, err
		}
		if deadline, hasDeadline := ctx.Deadline(); hasDeadline && time.Until(deadline) < 2*delay {
			return nil, err
		}
		select {
		case <-time.After(delay/2 + rand.N(delay)):
		case <-ctx.Done():
			return nil, err
		}
	}
}

// executeRequest is sendRequest for the caller of a unary call. A request can wait for its cell until after the revocation
// of a grant, so the response needs the grant again.
func (c *call) executeRequest(request *namespace.Request) (*namespace.Response, error) {
	response, sizeBytes, err := c.sendRequest(c.ctx, request)
	for response != nil && response.Status == namespace.StatusPending {
		if !c.awaitRevision(response.Revision + 1) {
			return nil, rpctypes.ErrGRPCRequestTooManyRequests
		}
		response, sizeBytes, err = c.sendRequest(c.ctx, request)
	}
	if err == nil && response.IsPending && request.ChangesKeys() {
		cellRevision := c.lastCellRevision
		if response.Revision++; !c.awaitRevision(response.Revision) {
			return nil, rpctypes.ErrGRPCTimeout
		}
		// All steps have that revision, and no later write has.
		c.lastCellRevision = cellRevision
	}
	if response == nil {
		return nil, err
	}
	c.service.backend.ChargeBytes(c.ctx, sizeBytes)
	c.service.announceRevision(c.selected.ID, response.Revision)
	if denial := c.checkAccess(readLevel); denial != nil && request.GetOperationType().IsWrite() {
		return nil, rpctypes.ErrGRPCTimeout // A denial would state that the write had no effect.
	} else if denial != nil {
		return nil, denial
	}
	return response, err
}

// continueRequest is executeRequest for a further page of an admitted call.
func (c *call) continueRequest(request *namespace.Request) (*namespace.Response, error) {
	c.service.backend.WaitForLimit(c.ctx)
	return c.executeRequest(request)
}

// executeOnce serves a call that needs one request.
func (s *Service) executeOnce(
	ctx context.Context, level cutlinev1.AccessLevel, message proto.Message, request *namespace.Request,
) (*call, *namespace.Response, error) {
	started, err := s.startCall(ctx, level, message)
	if err != nil {
		return nil, nil, err
	}
	response, err := started.executeRequest(request)
	if err == nil {
		started.firstCellRevision, started.firstRevision = started.lastCellRevision, response.Revision
		if response.IsPending && !request.ChangesKeys() {
			started.pendingRevision = response.Revision + 1
		}
	}
	return started, response, err
}

// reserveUnits adds unitCount to the share of the caller of c in use, unless that exceeds the share. A negative unitCount
// releases units, and never fails.
func (c *call) reserveUnits(use *flow.Account, unitCount int) (isReserved bool) {
	if unitCount == 0 {
		return true
	}
	principalID, hasRateLimit := c.service.backend.DescribeCaller(c.ctx)
	if c.budgetPrincipal == nil {
		c.budgetPrincipal = &principalID
	}
	rule := flow.GetPrincipalRule(*c.budgetPrincipal)
	if hasRateLimit {
		// The calls of such a principal can wait for minutes.
		rule = flow.HalfShare
	}
	return use.OpenShare(*c.budgetPrincipal).ReserveBytes(int64(unitCount), rule)
}

// setHeldBytes fails if the calls of the node or of the caller hold too much. A call that uses it must finally set 0.
func (c *call) setHeldBytes(byteCount int64) error {
	if !c.reserveUnits(c.service.heldBytes, int(byteCount-c.heldBytes)) {
		return rpctypes.ErrGRPCRequestTooManyRequests
	}
	c.heldBytes = byteCount
	return nil
}

func (c *call) releaseHeldBytes() { _ = c.setHeldBytes(0) }
