package recorder

import (
	"errors"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

func TestSlowSplitIsConfirmedBeforeDeadline(t *testing.T) {
	errTimeout := cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN, "the split is being prepared")
	requestCount := 0
	requestSplit := func() (uint64, error) {
		requestCount++
		if requestCount%3 != 0 {
			return 0, errTimeout
		}
		return 7, nil
	}
	if id, err := confirmSplit(t.Context(), time.Now().Add(time.Hour), requestSplit); id != 7 || err != nil {
		t.Errorf("the split returned cell %d and error %v, expected cell 7", id, err)
	}
	if _, err := confirmSplit(t.Context(), time.Now(), requestSplit); !errors.Is(err, errTimeout) {
		t.Errorf("the split after the deadline returned error %v, expected %v", err, errTimeout)
	}
}
