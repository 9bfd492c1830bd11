package client

import (
	"context"
	"fmt"
	"math"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

const (
	// minRecoveryTimeout covers two surveys of unreachable nodes, and the wait between them.
	minRecoveryTimeout   = 20 * time.Second
	recoveryPollInterval = 200 * time.Millisecond
)

// Recover continues the cells of a prefix, or the root, that have lost their majority. Without
// request.AcceptDataLoss it only returns the plan. Otherwise it waits until each group that has a source serves.
// It fails with ErrConditionFailed if no group needs a recovery or has had one. It may be repeated after any error.
func (c *Client) Recover(ctx context.Context, request *cutlinev1.RecoverRequest) (*cutlinev1.RecoverResponse, error) {
	timeout := max(c.GetTimeout(), minRecoveryTimeout)
	lowestCount, progressAt := math.MaxInt, time.Now()
	for {
		callContext, cancel := context.WithTimeout(ctx, timeout)
		response, err := callIdempotentChange[cutlinev1.RecoverResponse](
			callContext, c, cutlinev1.Placement_Recover_FullMethodName, request)
		cancel()
		startingCount := countStartingGroups(response)
		switch {
		case err != nil && lowestCount != math.MaxInt:
			return nil, newUnfinishedRecoveryError(err.Error())
		case err != nil || startingCount == 0 || !request.AcceptDataLoss:
			return response, err
		case startingCount < lowestCount:
			lowestCount, progressAt = startingCount, time.Now()
		case time.Since(progressAt) > timeout:
			return nil, newUnfinishedRecoveryError(fmt.Sprintf("%d groups have no leader yet", startingCount))
		}
		time.Sleep(recoveryPollInterval)
	}
}

func countStartingGroups(response *cutlinev1.RecoverResponse) (count int) {
	for _, group := range response.GetGroups() {
		if group.State == cutlinev1.RecoveryState_RECOVERY_STATE_STARTING {
			count++
		}
	}
	return count
}

func newUnfinishedRecoveryError(cause string) error {
	return ConvertError(cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN,
		"the recovery has begun, but not ended; repeat it: %s", cause))
}
