package client

import (
	"errors"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

// The classes of errors, for errors.Is.
var (
	// ErrInvalid means that the request is malformed or exceeds a limit.
	ErrInvalid = errors.New("invalid request")
	// ErrNotFound means that the key, the lease or the pin does not exist.
	ErrNotFound = errors.New("not found")
	// ErrConditionFailed means that a condition or an increment bound was not met,
	// or that a pin name is in use.
	ErrConditionFailed = errors.New("condition failed")
	// ErrRefused means that the request did not and will not take effect, because
	// the cluster was unavailable, overloaded or full. It is safe to repeat.
	ErrRefused = errors.New("refused")
	// ErrOutcomeUnknown means that a write may have taken effect, or still may.
	ErrOutcomeUnknown = errors.New("outcome unknown")
	// ErrExpired means that the cut or the time is no longer retained.
	ErrExpired = errors.New("expired")
	// ErrUnauthenticated means that the nodes rejected the client's certificate, or the
	// client theirs.
	ErrUnauthenticated = errors.New("unauthenticated")
	// ErrPermissionDenied means that the client's principal lacks a grant. The request had no effect.
	ErrPermissionDenied = errors.New("permission denied")
)

const closedReason = "the client is closed"

var errorClasses = map[cutlinev1.ErrorCode]error{
	cutlinev1.ErrorCode_ERROR_CODE_INVALID:           ErrInvalid,
	cutlinev1.ErrorCode_ERROR_CODE_NOT_FOUND:         ErrNotFound,
	cutlinev1.ErrorCode_ERROR_CODE_CONDITION_FAILED:  ErrConditionFailed,
	cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE:       ErrRefused,
	cutlinev1.ErrorCode_ERROR_CODE_OVERLOADED:        ErrRefused,
	cutlinev1.ErrorCode_ERROR_CODE_NO_SPACE:          ErrRefused,
	cutlinev1.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN:   ErrOutcomeUnknown,
	cutlinev1.ErrorCode_ERROR_CODE_EXPIRED:           ErrExpired,
	cutlinev1.ErrorCode_ERROR_CODE_UNAUTHENTICATED:   ErrUnauthenticated,
	cutlinev1.ErrorCode_ERROR_CODE_PERMISSION_DENIED: ErrPermissionDenied,
}

// Error is the type of every error that a Client returns. It wraps its class, its
// Detail, and the error of the context if that ended the call.
type Error struct {
	// Detail holds the exact code, and the revision at which a condition or an
	// absent key was evaluated.
	Detail *cutlinev1.Error
	cause  error
}

// Error returns the class and the message.
func (e *Error) Error() string {
	if class := errorClasses[e.Detail.GetCode()]; class != nil {
		return class.Error() + ": " + e.Detail.GetMessage()
	}
	return e.Detail.GetMessage()
}

// Unwrap returns the errors that e wraps.
func (e *Error) Unwrap() []error {
	wrapped := []error{e.Detail}
	for _, err := range []error{errorClasses[e.Detail.GetCode()], e.cause} {
		if err != nil {
			wrapped = append(wrapped, err)
		}
	}
	return wrapped
}

// ConvertError returns the error of a result of Submit as an *Error, or nil if
// detail is nil.
func ConvertError(detail *cutlinev1.Error) error {
	if detail == nil {
		return nil
	}
	return &Error{Detail: detail.LimitMessage()}
}

func newInvalidError(format string, arguments ...any) error {
	return ConvertError(cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_INVALID, format, arguments...))
}

func newUnavailable(format string, arguments ...any) *cutlinev1.Error {
	return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE, format, arguments...)
}

// newFinalFailure returns the error of a request that ends for reason without a
// definite answer. lastFailure is the error of its last failed attempt, or nil.
func newFinalFailure(reason string, lastFailure *cutlinev1.Error, isUncertain bool) *cutlinev1.Error {
	failure := newUnavailable("%s", reason)
	if lastFailure != nil {
		failure.Message += ": " + lastFailure.Message
		if lastFailure.Code.IsRefusal() {
			failure.Code, failure.RetryAfterMs = lastFailure.Code, lastFailure.RetryAfterMs
		}
	}
	if isUncertain {
		failure.Code = cutlinev1.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN
	}
	return failure
}

// failureCache holds the latest errors of failed calls. In an outage nearly all calls fail alike, and formatting
// an error for each would cost more than serving the call. The zero value is empty.
type failureCache struct {
	// connectionFailure describes connectionError.
	connectionFailure *cutlinev1.Error
	connectionError   string
	refused, unknown  finalFailure
}

// finalFailure holds the arguments and the result of newFinalFailure.
type finalFailure struct {
	reason              string
	lastFailure, result *cutlinev1.Error
}

// getFinalFailure is newFinalFailure with a result that calls share.
func (f *failureCache) getFinalFailure(reason string, lastFailure *cutlinev1.Error, isUncertain bool) *cutlinev1.Error {
	cached := &f.refused
	if isUncertain {
		cached = &f.unknown
	}
	if cached.result == nil || cached.reason != reason || cached.lastFailure != lastFailure {
		*cached = finalFailure{reason, lastFailure, newFinalFailure(reason, lastFailure, isUncertain)}
	}
	return cached.result
}
