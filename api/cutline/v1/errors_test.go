package cutlinev1

import (
	"errors"
	"fmt"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

func TestErrorCodeSurvivesWrappingAndGRPC(t *testing.T) {
	for number := range ErrorCode_name {
		original := Errorf(ErrorCode(number), "code %d", number)
		if original.GRPCStatus().Code() == codes.OK {
			t.Errorf("%v maps to the gRPC code OK", original.Code)
		}
		for _, carrier := range []error{fmt.Errorf("context: %w", original), status.ErrorProto(original.GRPCStatus().Proto())} {
			if found := ConvertError(carrier); found.GetCode() != original.Code || found.GetMessage() != original.Message {
				t.Errorf("%v became %v with code %v", original.Code, found, found.GetCode())
			}
		}
	}
}

func TestAmbiguousErrorsAreNotRefusals(t *testing.T) {
	for _, err := range []error{errors.New("plain"), status.Error(codes.Unavailable, "connection reset"), Errorf(ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN, "timeout")} {
		if code := ConvertError(err).GetCode(); code.IsRefusal() {
			t.Errorf("%v counts as the refusal %v", err, code)
		}
	}
	if ConvertError(nil) != nil || FindError(errors.New("plain")) != nil {
		t.Error("found an Error where there is none")
	}
}
