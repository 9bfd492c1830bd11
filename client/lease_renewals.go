package client

import (
	"context"
	"errors"
	"slices"
	"time"

	"google.golang.org/grpc"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

// LeaseRenewal is the result for one lease of RenewLeases.
type LeaseRenewal struct {
	// TTL is how long the lease lasts at least, from the start of the call.
	TTL time.Duration
	// Err is ErrNotFound if the lease has ended.
	Err error
}

// RenewLeases restarts the TTLs of up to 4,096 leases with one request, and returns a result for each. If a
// node cannot renew a lease, the request is repeated on another.
func (c *Client) RenewLeases(ctx context.Context, ids ...LeaseID) ([]LeaseRenewal, error) {
	return c.RenewRestoredLeases(ctx, ids, nil)
}

// RenewRestoredLeases is RenewLeases with the field remaining_ms of the request. Package bulk calls it.
func (c *Client) RenewRestoredLeases(ctx context.Context, ids []LeaseID, remainingMs []uint64) ([]LeaseRenewal, error) {
	call := renewalCall{
		rpc:      rpc{client: c, timeout: c.getTimeout(ctx)},
		request:  &cutlinev1.RenewLeasesRequest{Ids: make([]int64, len(ids)), RemainingMs: remainingMs},
		outcomes: make([]renewalOutcome, len(ids)),
	}
	for index, id := range ids {
		call.request.Ids[index] = int64(id)
	}
	err := call.runAttempts(ctx, func(channel *grpc.ClientConn) error { return call.sendAttempt(ctx, channel) })
	if !call.hasResponse {
		return nil, convertRenewalError(ctx, err, call.hasLostResponse)
	}
	renewals := make([]LeaseRenewal, len(ids))
	for index, outcome := range call.outcomes {
		leaseErr := err
		if outcome.final != nil {
			leaseErr = ConvertError(outcome.final.Error)
		}
		renewals[index] = LeaseRenewal{
			TTL: time.Duration(outcome.final.GetTtlMs()) * time.Millisecond,
			Err: convertRenewalError(ctx, leaseErr, call.hasLostResponse || outcome.isUncertain),
		}
	}
	return renewals, nil
}

// RenewLease is RenewLeases for one lease.
func (c *Client) RenewLease(ctx context.Context, id LeaseID) (ttl time.Duration, err error) {
	renewals, err := c.RenewLeases(ctx, id)
	if err != nil {
		return 0, err
	}
	return renewals[0].TTL, renewals[0].Err
}

// renewSessionLease is RenewLease with overlapping attempts.
func (c *Client) renewSessionLease(ctx context.Context, id LeaseID) error {
	request := &cutlinev1.RenewLeasesRequest{Ids: []int64{int64(id)}}
	checkResponse := func(response *cutlinev1.RenewLeasesResponse) *cutlinev1.Error {
		if len(response.Renewals) != 1 {
			return newRenewalCountError(len(response.Renewals), 1)
		}
		return response.Renewals[0].Error
	}
	_, err := callOverlapping(ctx, c, cutlinev1.Leases_RenewLeases_FullMethodName, request, checkResponse)
	return convertRenewalError(ctx, err, isTransient(err))
}

// callOverlapping is callUnary for a call that must succeed before a TTL ends. An attempt continues while the next one
// starts on another node, because the node that has waited longest is the first to find a new leader. checkResponse
// returns the error that a response holds, or nil.
func callOverlapping[Response any](
	ctx context.Context, c *Client, method string, request any, checkResponse func(*Response) *cutlinev1.Error,
) (response *Response, err error) {
	state := rpc{client: c, timeout: c.getTimeout(ctx)}
	attemptContext, cancel := context.WithTimeout(ctx, state.timeout)
	defer cancel()
	successes := make(chan *Response)
	err = state.runAttempts(ctx, func(channel *grpc.ClientConn) error {
		failures := make(chan error, 1)
		// The connection must stay open after runAttempts has released it.
		carrier := state.carrier
		c.mutex.Lock()
		carrier.rpcCount++
		c.mutex.Unlock()
		go func() {
			defer func() {
				c.mutex.Lock()
				defer c.unlockAndFlush()
				c.releaseConnection(carrier, false)
			}()
			received := new(Response)
			if err := channel.Invoke(attemptContext, method, request, received); err != nil {
				failures <- err
			} else if failure := checkResponse(received); failure != nil {
				failures <- failure
			} else {
				select {
				case successes <- received:
				case <-attemptContext.Done():
					failures <- attemptContext.Err()
				}
			}
		}()
		select {
		case response = <-successes:
			return nil
		case err := <-failures:
			return err
		case <-time.After(state.getRenewalAttemptTimeout()):
			return context.DeadlineExceeded
		}
	})
	return response, err
}

func newRenewalCountError(count, expectedCount int) *cutlinev1.Error {
	return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_INTERNAL, "the response has %d renewals; expected %d", count, expectedCount)
}

// renewalCall is one call of RenewLeases. Each attempt has all its leases, so that none expires while the
// call waits for another.
type renewalCall struct {
	rpc
	request  *cutlinev1.RenewLeasesRequest
	outcomes []renewalOutcome
	// hasResponse is set once a node has returned a result for each lease.
	hasResponse bool
	// hasLostResponse is set once an attempt may have renewed any of the leases.
	hasLostResponse bool
}

type renewalOutcome struct {
	// final is nil until an attempt has a result that is not retryable.
	final       *cutlinev1.LeaseRenewal
	isUncertain bool
}

// getRenewalAttemptTimeout leaves half of the timeout for another node.
func (r *rpc) getRenewalAttemptTimeout() time.Duration {
	return min(r.getAttemptTimeout(), r.timeout/2)
}

func (r *renewalCall) sendAttempt(ctx context.Context, channel *grpc.ClientConn) error {
	ctx, cancel := context.WithTimeout(ctx, r.getRenewalAttemptTimeout())
	defer cancel()
	response := new(cutlinev1.RenewLeasesResponse)
	if err := channel.Invoke(ctx, cutlinev1.Leases_RenewLeases_FullMethodName, r.request, response); err != nil {
		failure := cutlinev1.FindError(err)
		r.hasLostResponse = r.hasLostResponse || failure == nil ||
			failure.Code == cutlinev1.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN
		return err
	}
	if len(response.Renewals) != len(r.outcomes) {
		return newRenewalCountError(len(response.Renewals), len(r.outcomes))
	}
	r.hasResponse = true
	err := r.recordRenewals(response.Renewals)
	hasFinalResult := slices.ContainsFunc(r.outcomes, func(outcome renewalOutcome) bool { return outcome.final != nil })
	if hasFinalResult && r.failureCount > 0 {
		// The caller needs the results of the available leases before their TTLs end.
		r.expiresAt = r.client.getElapsed()
	}
	return err
}

// recordRenewals returns the error of a lease that has no final result yet, or nil.
func (r *renewalCall) recordRenewals(renewals []*cutlinev1.LeaseRenewal) (err error) {
	for index, renewal := range renewals {
		outcome, code := &r.outcomes[index], renewal.Error.GetCode()
		if !isRetryable(code) {
			outcome.final = renewal
		} else if outcome.final == nil {
			outcome.isUncertain = outcome.isUncertain || code == cutlinev1.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN
			err = renewal.Error
		}
	}
	return err
}

// convertRenewalError replaces err, which may be nil, if it denies an effect although isUncertain is set.
func convertRenewalError(ctx context.Context, err error, isUncertain bool) error {
	if err == nil || !isUncertain || errors.Is(err, ErrNotFound) {
		return err
	}
	failure := newFinalFailure("a renewal may have taken effect", cutlinev1.FindError(err), true)
	return &Error{Detail: failure, cause: ctx.Err()}
}
