package client

import (
	"context"
	"crypto/rand"
	"strconv"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

// writeRequest is the request of a unary call that takes effect at most once. Its options are not nil.
type writeRequest interface {
	GetOptions() *cutlinev1.WriteOptions
}

// callWrite is callUnary for a write. All attempts have the same request ID and deadline, which
// are those of request if it has either.
func callWrite[Response any](ctx context.Context, c *Client, method string, request writeRequest) (*Response, error) {
	state := rpc{client: c, timeout: min(c.getTimeout(ctx), cutlinev1.MaxTimeout-2*unaryDeadlineMargin)}
	clusterTime, err := state.awaitClusterTime(ctx)
	if err != nil {
		return nil, err
	}
	state.timeout = state.getRemainingTime() // runAttempts restarts it.
	options := request.GetOptions()
	options.AfterRevision = max(options.AfterRevision, c.GetHighestRevision())
	hasCallerID := len(options.RequestId) > 0 || options.Deadline != 0
	if !hasCallerID {
		options.Deadline = clusterTime + (state.timeout + unaryDeadlineMargin).Microseconds()
		options.RequestId = make([]byte, cutlinev1.RequestIDBytes)
		_, _ = rand.Read(options.RequestId) // It never fails.
	}
	// Only the owner of a request ID knows the region of its earlier attempts.
	selectsRegion := method == cutlinev1.Leases_GrantLease_FullMethodName && !hasCallerID

	var response *Response
	isUncertain := false
	var leaseEndRevision int64
	// grantRegion is that of the node of the attempt, until an attempt may have taken effect.
	var grantRegion string
	sendAttempt := func(channel *grpc.ClientConn) error {
		attemptContext, cancel := context.WithTimeout(ctx, state.getAttemptTimeout())
		defer cancel()
		if selectsRegion {
			if !isUncertain {
				grantRegion = state.carrier.region
			}
			attemptContext = metadata.AppendToOutgoingContext(attemptContext, cutlinev1.LeaseRegionHeader, grantRegion)
		}
		if leaseEndRevision != 0 {
			attemptContext = metadata.AppendToOutgoingContext(attemptContext, cutlinev1.LeaseEndRevisionHeader, strconv.FormatInt(leaseEndRevision, 10))
		}
		response = new(Response)
		sentAt := c.getElapsed()
		err := c.checkUnaryTxn(state.carrier, request, sentAt, channel.Invoke(attemptContext, method, request, response))
		failure := cutlinev1.FindError(err)
		isUncertain = isUncertain || failure == nil || failure.Code == cutlinev1.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN
		return err
	}
	err = state.runAttempts(ctx, func(channel *grpc.ClientConn) error {
		for {
			err := sendAttempt(channel)
			// A revocation that has made progress continues on the same node.
			endRevision := cutlinev1.FindError(err).GetLeaseEndRevision()
			if endRevision == 0 || ctx.Err() != nil {
				return err
			}
			leaseEndRevision = endRevision
			// The longer attempts after failures may be what has permitted the progress.
			failureCount := state.failureCount
			state.recordProgress()
			state.failureCount = failureCount
		}
	})
	// Only the cell can settle an earlier attempt, and its errors carry a revision.
	if failure := cutlinev1.FindError(err); failure != nil && isUncertain && failure.Revision == 0 {
		return nil, &Error{Detail: newFinalFailure("an attempt may have taken effect", failure, true), cause: ctx.Err()}
	}
	return response, err
}

// unaryDeadlineMargin covers the lead of a cell's revision over the cluster time of the client's node.
const unaryDeadlineMargin = 2 * time.Second

// awaitClusterTime waits for a node whose clock is valid.
func (r *rpc) awaitClusterTime(ctx context.Context) (int64, error) {
	const pollInterval = 20 * time.Millisecond
	c := r.client
	r.recordProgress()
	for {
		carrier, err := r.acquireConnection(ctx, nil)
		if err != nil {
			return 0, err
		}
		c.mutex.Lock()
		c.releaseConnection(carrier, r.isChange)
		clock := carrier.clock
		c.unlockAndFlush()
		if clock.isValid {
			return clock.convertElapsed(c.getElapsed()), nil
		}
		time.Sleep(pollInterval)
	}
}
