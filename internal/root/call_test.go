package root

import (
	"testing"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/platform/clock"
)

func TestRefusalAtDeadlineKeepsEarlierCause(t *testing.T) {
	for expectedCode, earlierErr := range map[cutlinev1.ErrorCode]*cutlinev1.Error{
		cutlinev1.ErrorCode_ERROR_CODE_OVERLOADED:  nil,
		cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE: newUnavailable("the replica receives no cuts"),
	} {
		var actual *cutlinev1.Error
		expired := &call{
			client:  &Client{config: ClientConfig{Clock: clock.NewCluster(clock.System{}, 0)}},
			request: []byte{callListCuts},
			tried:   []directory.NodeID{1},
			lastErr: earlierErr,
			done:    func(_ *response, err *cutlinev1.Error) { actual = err },
		}
		expired.handleResponse(&response{err: newOverloaded()})
		if actual.GetCode() != expectedCode {
			t.Errorf("after %v, the call ends with %v; expected %v", earlierErr, actual, expectedCode)
		}
	}
}
