package client

import (
	"context"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

// DeleteRange deletes any number of keys in ascending order, in steps of about 256, and returns their
// number. It is not atomic, except for each key group of up to 10,000 keys. A key that is written during
// the call may remain. After an error the count is a lower bound, and repeating the call deletes the rest.
// Once a key is deleted, every error is ErrOutcomeUnknown, because the other classes promise that nothing changed.
//
// reportProgress may be nil. It receives the count so far after each step.
func (c *Client) DeleteRange(
	ctx context.Context,
	keys Range,
	reportProgress func(int64),
) (deletedCount int64, err error) {
	for start := []byte(keys.Start); ; {
		result, err := c.executeOperation(ctx, &cutlinev1.Operation{
			Type: cutlinev1.OperationType_OPERATION_TYPE_DELETE_RANGE, Key: start, End: []byte(keys.End),
		})
		if err != nil && deletedCount > 0 {
			detail := cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN,
				"stopped after at least %d keys; repeat the request to delete the rest: %v", deletedCount, err)
			return deletedCount, &Error{Detail: detail, cause: ctx.Err()}
		} else if err != nil {
			return deletedCount, err
		}
		deletedCount += result.Counter
		if reportProgress != nil {
			reportProgress(deletedCount)
		}
		if len(result.NextKey) == 0 {
			return deletedCount, nil
		}
		start = result.NextKey
	}
}
