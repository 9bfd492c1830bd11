package client

import (
	"cmp"
	"context"
	"fmt"
	"slices"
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
// It fails with ErrConditionFailed if no group needs a recovery or has had one, or if request.StoppedNodes lacks one of
// the SilentNodes of the plan or names a node that answers, or if request.Sources lacks a choice that the plan needs.
// It may be repeated after any error. If the root has its majority, a request for it with StoppedNodes and without
// AcceptDataLoss confirms that those nodes have not recovered it, and returns no groups.
// If a group does not start in time, it returns the response so far together with ErrOutcomeUnknown.
func (c *Client) Recover(ctx context.Context, request *cutlinev1.RecoverRequest) (*cutlinev1.RecoverResponse, error) {
	response, err := c.callRecover(ctx, request)
	if err != nil || !request.AcceptDataLoss {
		return response, err
	}
	// The loss was accepted only for the nodes that were silent then. A poll that accepted it again could replace a
	// source that merely restarts, and lose the writes that it has acknowledged since.
	poll := &cutlinev1.RecoverRequest{Target: request.Target}
	pendingIDs := make(map[uint64]bool)
	for _, group := range response.Groups {
		if group.State == cutlinev1.RecoveryState_RECOVERY_STATE_STARTING {
			pendingIDs[group.Id] = true
		}
	}
	for progressAt := time.Now(); len(pendingIDs) > 0; {
		if ctx.Err() != nil || time.Since(progressAt) > c.getRecoveryTimeout() {
			return response, newUnfinishedRecoveryError(len(pendingIDs), err)
		}
		time.Sleep(recoveryPollInterval)
		var polled *cutlinev1.RecoverResponse
		polled, err = c.callRecover(ctx, poll)
		for _, group := range polled.GetGroups() {
			if pendingIDs[group.Id] && group.State == cutlinev1.RecoveryState_RECOVERY_STATE_RECOVERED {
				hasSameID := func(started *cutlinev1.GroupRecovery) bool { return started.Id == group.Id }
				response.Groups[slices.IndexFunc(response.Groups, hasSameID)] = group
				response.PinLoss = cmp.Or(response.PinLoss, polled.PinLoss)
				delete(pendingIDs, group.Id)
				progressAt = time.Now()
			}
		}
	}
	return response, nil
}

func (c *Client) getRecoveryTimeout() time.Duration { return max(c.GetTimeout(), minRecoveryTimeout) }

func (c *Client) callRecover(
	ctx context.Context, request *cutlinev1.RecoverRequest,
) (*cutlinev1.RecoverResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, c.getRecoveryTimeout())
	defer cancel()
	return callIdempotentChange[cutlinev1.RecoverResponse](ctx, c, cutlinev1.Placement_Recover_FullMethodName, request)
}

// newUnfinishedRecoveryError includes pollErr, the error of the last poll, unless that is nil.
func newUnfinishedRecoveryError(pendingCount int, pollErr error) error {
	message := fmt.Sprintf("the recovery has begun, but %d groups have no leader yet", pendingCount)
	if pollErr != nil {
		message += ": " + pollErr.Error()
	}
	return ConvertError(cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN, "%s", message))
}
