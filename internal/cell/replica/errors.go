package replica

import (
	"errors"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/consensus/multiraft"
)

// retryAfterMilliseconds is the delay that an OVERLOADED error suggests.
const retryAfterMilliseconds = 20

// ErrNotApplied means that a replica has not yet applied through the position of a
// page request.
var ErrNotApplied = errors.New("the replica has not applied through the requested position")

func newUnavailableError(format string, arguments ...any) *cutlinev1.Error {
	return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE, format, arguments...)
}

func newOverloadedError(format string, arguments ...any) *cutlinev1.Error {
	err := cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_OVERLOADED, format, arguments...)
	err.RetryAfterMs = retryAfterMilliseconds
	return err
}

// cloneError copies a refusal, because each result owns its error.
func cloneError(err *cutlinev1.Error) *cutlinev1.Error {
	return &cutlinev1.Error{Code: err.Code, Message: err.Message, RetryAfterMs: err.RetryAfterMs, NodeWide: err.NodeWide}
}

func (r *replica) newClosedError() *cutlinev1.Error {
	return newUnavailableError("the replica of cell %d is closed", r.id)
}

// convertGroupError returns the refusal for an error of Propose or ConfirmRead.
func (r *replica) convertGroupError(err error) *cutlinev1.Error {
	if errors.Is(err, multiraft.ErrOverloaded) {
		refusal := newOverloadedError("cell %d: %v", r.id, err)
		refusal.NodeWide = errors.Is(err, multiraft.ErrLogBacklog)
		return refusal
	}
	return newUnavailableError("cell %d: %v", r.id, err)
}
