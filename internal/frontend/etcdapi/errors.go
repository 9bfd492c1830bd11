package etcdapi

import (
	"context"
	"errors"
	"slices"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/cell/namespace"
)

// clientv3 recognizes an error of etcd by its exact text, so these lose their message.
var etcdErrors = map[cutlinev1.ErrorCode]error{
	cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE:       rpctypes.ErrGRPCNoLeader,
	cutlinev1.ErrorCode_ERROR_CODE_OVERLOADED:        rpctypes.ErrGRPCRequestTooManyRequests,
	cutlinev1.ErrorCode_ERROR_CODE_NO_SPACE:          rpctypes.ErrGRPCNoSpace,
	cutlinev1.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN:   rpctypes.ErrGRPCTimeout,
	cutlinev1.ErrorCode_ERROR_CODE_PERMISSION_DENIED: rpctypes.ErrGRPCPermissionDenied,
}

var statusErrors = map[namespace.Status]error{
	namespace.StatusCompacted:      rpctypes.ErrGRPCCompacted,
	namespace.StatusFutureRevision: rpctypes.ErrGRPCFutureRev,
	namespace.StatusKeyNotFound:    rpctypes.ErrGRPCKeyNotFound,
	namespace.StatusLeaseNotFound:  rpctypes.ErrGRPCLeaseNotFound,
	namespace.StatusLeaseExists:    rpctypes.ErrGRPCLeaseExist,
	namespace.StatusNoSpace:        rpctypes.ErrGRPCNoSpace,
	namespace.StatusTooLarge:       rpctypes.ErrGRPCRequestTooLarge,
	namespace.StatusPending:        rpctypes.ErrGRPCRequestTooManyRequests,
	namespace.StatusDiscontinued:   rpctypes.ErrGRPCNoLeader,
	namespace.StatusLoading:        status.Error(codes.FailedPrecondition, "cutline: the keys of the namespace are still being loaded"),
	namespace.StatusDestroyed:      status.Error(codes.NotFound, "cutline: the namespace has been deleted"),
	namespace.StatusEmptied: status.Error(codes.FailedPrecondition,
		"cutline: a recovery has lost all keys of the namespace; load them with `cutline restore --prefix`, or delete the namespace"),
	namespace.StatusTruncated: status.Error(codes.FailedPrecondition,
		"cutline: a recovery has lost the end of the conversion into the namespace; delete the namespace, and convert again"),
}

// errOutdatedNamespace makes a client select the namespace again.
var errOutdatedNamespace = newResumableError(errors.New("the namespace has been deleted, and its name may select a new one"))

// convertError returns the error of etcd that corresponds to err, or else err.
func convertError(err error) error {
	if converted := etcdErrors[cutlinev1.FindError(err).GetCode()]; converted != nil {
		return converted
	}
	return err
}

// isRefusal reports whether err, the error of a call, states that the call had no effect.
func isRefusal(err error) bool {
	refusals := []error{
		rpctypes.ErrGRPCNoLeader, rpctypes.ErrGRPCRequestTooManyRequests, rpctypes.ErrGRPCNoSpace, rpctypes.ErrGRPCPermissionDenied,
	}
	return slices.ContainsFunc(refusals, func(refusal error) bool { return errors.Is(err, refusal) })
}

// convertStatus returns nil for namespace.StatusOK.
func convertStatus(outcome namespace.Status) error {
	if converted := statusErrors[outcome]; converted != nil || outcome == namespace.StatusOK {
		return converted
	}
	return status.Errorf(codes.Internal, "cutline: the namespace has refused the request with status %d", outcome)
}

// ConvertGuardError returns the error of etcd for err if that is a denial or the refusal of a rate limit, and
// the gRPC method is one of etcd. Otherwise it returns err.
func ConvertGuardError(method string, err error) error {
	code := cutlinev1.FindError(err).GetCode()
	isGuardError := code == cutlinev1.ErrorCode_ERROR_CODE_PERMISSION_DENIED || code == cutlinev1.ErrorCode_ERROR_CODE_OVERLOADED
	if isGuardError && IsEtcdMethod(method) {
		return convertError(err)
	}
	return err
}

// runStream calls serve, and returns the error that ends the watch or keep-alive stream of ctx. clientv3 reopens a
// stream after UNAVAILABLE, and resumes its watches and leases. It gives them up after ErrNoLeader, which only a client
// that requires a leader expects, and after any other code. The refusal of a node that starts, leaves or stops says nothing
// about the leader.
func (s *Service) runStream(ctx context.Context, serve func() error) error {
	wasServing := s.backend.IsServing()
	err := serve()
	expectsNoLeader := requiresLeader(ctx) && wasServing && s.backend.IsServing() && s.stopping.Err() == nil
	isTransient := errors.Is(err, rpctypes.ErrGRPCNoLeader) && !expectsNoLeader ||
		errors.Is(err, rpctypes.ErrGRPCRequestTooManyRequests) || errors.Is(err, rpctypes.ErrGRPCNoSpace)
	if isTransient {
		return newResumableError(err)
	}
	return err
}

func newResumableError(cause error) error {
	return status.Errorf(codes.Unavailable, "cutline: %v", cause)
}

func newUnsupportedError(format string, arguments ...any) error {
	return status.Errorf(codes.Unimplemented, "cutline: "+format, arguments...)
}
