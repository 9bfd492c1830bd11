package cutlinev1

import (
	"errors"
	"fmt"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// Errorf returns an Error with code and a formatted message.
func Errorf(code ErrorCode, format string, arguments ...any) *Error {
	return &Error{Code: code, Message: fmt.Sprintf(format, arguments...)}
}

// Error implements the error interface.
func (e *Error) Error() string { return e.GetMessage() }

// IsRefusal reports whether code guarantees that the attempt had no effect
// although the request was valid.
func (code ErrorCode) IsRefusal() bool {
	return code == ErrorCode_ERROR_CODE_UNAVAILABLE || code == ErrorCode_ERROR_CODE_OVERLOADED ||
		code == ErrorCode_ERROR_CODE_NO_SPACE
}

var grpcCodes = map[ErrorCode]codes.Code{
	ErrorCode_ERROR_CODE_INVALID:           codes.InvalidArgument,
	ErrorCode_ERROR_CODE_NOT_FOUND:         codes.NotFound,
	ErrorCode_ERROR_CODE_CONDITION_FAILED:  codes.FailedPrecondition,
	ErrorCode_ERROR_CODE_UNAVAILABLE:       codes.Unavailable,
	ErrorCode_ERROR_CODE_OVERLOADED:        codes.ResourceExhausted,
	ErrorCode_ERROR_CODE_NO_SPACE:          codes.ResourceExhausted,
	ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN:   codes.Unknown,
	ErrorCode_ERROR_CODE_EXPIRED:           codes.OutOfRange,
	ErrorCode_ERROR_CODE_UNAUTHENTICATED:   codes.Unauthenticated,
	ErrorCode_ERROR_CODE_PERMISSION_DENIED: codes.PermissionDenied,
}

// LimitMessage returns e, or a copy whose message is abbreviated to MaxErrorMessageBytes. e may be nil.
func (e *Error) LimitMessage() *Error {
	if len(e.GetMessage()) <= MaxErrorMessageBytes {
		return e
	}
	limited := e.CloneVT()
	limited.Message = AbbreviateMessage(e.Message)
	return limited
}

// GRPCStatus returns the gRPC status that carries e as a detail. Its message is that of AbbreviateMessage.
func (e *Error) GRPCStatus() *status.Status {
	code, found := grpcCodes[e.GetCode()]
	if !found {
		code = codes.Internal
	}
	if message := AbbreviateMessage(e.GetMessage()); message != e.GetMessage() {
		e = e.CloneVT()
		e.Message = message
	}
	plain := status.New(code, e.GetMessage())
	detailed, err := plain.WithDetails(e)
	if err != nil {
		return plain
	}
	return detailed
}

// FindError returns the Error in the chain or in the gRPC status details of err,
// or nil if there is none.
func FindError(err error) *Error {
	if err == nil {
		return nil
	}
	if typed, found := errors.AsType[*Error](err); found {
		return typed
	}
	for _, detail := range status.Convert(err).Details() {
		if typed, found := detail.(*Error); found {
			return typed
		}
	}
	return nil
}

// ConvertError returns the Error in err, or an internal Error with the text of
// err. It returns nil if err is nil.
func ConvertError(err error) *Error {
	if typed := FindError(err); typed != nil || err == nil {
		return typed
	}
	return Errorf(ErrorCode_ERROR_CODE_INTERNAL, "%v", err)
}
