package root

import (
	"cmp"
	"slices"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/network/peer"
	"github.com/muralto/cutline/internal/root/route"
)

const (
	// attemptTimeout exceeds every wait on a replica. The failure detector ends an
	// attempt on a dead replica sooner.
	attemptTimeout = max(maxWait, commitTimeout) + time.Second
	// The delay between rounds of attempts is retryDelayUnit times the square of the
	// number of failed rounds, up to maxRetryDelay.
	retryDelayUnit = 5 * time.Millisecond
	maxRetryDelay  = 250 * time.Millisecond
	// isolationTimeout is how long a node that reaches no majority of the root tries to prepare a change. A client gives
	// a change its whole timeout, and can use another node only after a refusal.
	isolationTimeout = 2 * time.Second
)

// call is one request of a Client with all its attempts. It runs on the client's loop.
type call struct {
	client   *Client
	request  []byte
	deadline time.Duration
	// isolationDeadline, unless it is 0, replaces deadline while the node reaches no majority of the root.
	isolationDeadline time.Duration
	// done receives a successful response or an error.
	done func(*response, *cutlinev1.Error)

	// leader is the destination of the next attempt of a callCommit, or 0.
	leader directory.NodeID
	// tried holds the replicas that were asked in this round.
	tried            []directory.NodeID
	failedRoundCount int
	isSent           bool
	// isPending is set once a replica has answered that the cut is not yet published.
	isPending bool
	lastErr   *cutlinev1.Error
	// fallback is the newest provisional response, or nil.
	fallback *response
}

func (c *call) isCommit() bool { return c.request[0] == callCommit }

func (c *call) getRemainingTime() time.Duration {
	return c.deadline - c.client.config.Clock.GetElapsed()
}

// startAttempt sends the request to the next replica, or ends the call.
func (c *call) startAttempt() {
	remaining := c.getRemainingTime()
	if remaining <= 0 {
		c.finishAtDeadline()
		return
	}
	config := &c.client.config
	target := c.leader
	if slices.Contains(c.tried, target) || !route.IsReachable(config.Endpoint, target) {
		target = c.client.selectReplica(slices.Concat(c.tried, c.client.listExcludedReplicas(c)))
	}
	if target == 0 {
		c.finishRound()
		return
	}
	c.tried, c.isSent = append(c.tried, target), true
	request := c.request
	if remaining < attemptTimeout && !c.isPending {
		// A wait on the replica could outlast the deadline, and the error would not name the cause.
		request = slices.Clone(request)
		request[0] |= flagNoWait
	}
	if class := getReadClass(request); class != classNone {
		c.client.throttles[class].submitAttempt(c, attemptKey{target: target, request: string(request)})
	} else {
		c.client.sendRequest(target, request, remaining, c.handleResponse)
	}
}

// selectReplica returns the nearest reachable replica that is not in excluded, or 0. Slow replicas come last.
func (c *Client) selectReplica(excluded []directory.NodeID) directory.NodeID {
	cluster := c.config.GetDirectory()
	nearest := route.FindNearest(c.config.Endpoint, cluster, excluded...)
	for candidate := nearest; candidate != 0; candidate = route.FindNearest(c.config.Endpoint, cluster, excluded...) {
		if !c.slowReplicas.IsSlow(candidate) {
			return candidate
		}
		excluded = append(excluded, candidate)
	}
	return nearest
}

// getMaxWait returns how long a healthy replica may hold request for a future cut or for its leader.
func getMaxWait(request []byte) time.Duration {
	switch {
	case getReadClass(request) == classNone:
		return commitTimeout
	case request[0]&flagNoWait != 0:
		return 0
	default:
		return maxWait
	}
}

// sendRequest makes one attempt, and runs done on the loop.
func (c *Client) sendRequest(target directory.NodeID, request []byte, remaining time.Duration, done func(*response)) {
	c.callMethod(target, peer.MethodRoot, request, getMaxWait(request), remaining, done)
}

// callMethod is sendRequest for any method that returns the response of a root replica.
// A healthy target answers within expectedWait.
func (c *Client) callMethod(
	target directory.NodeID, method peer.Method, request []byte, expectedWait, remaining time.Duration, done func(*response),
) {
	config := &c.config
	finishCall := c.slowReplicas.TrackCall(target, expectedWait)
	config.Endpoint.Call(target, method, request, min(remaining, attemptTimeout), func(encoded []byte, err error) {
		finishCall(err)
		var received *response
		if err == nil {
			received, err = decodeResponse(encoded)
		}
		if err != nil {
			received = &response{err: newUnavailable("call the root replica on node %d: %v", target, err)}
		} else if cluster := config.GetDirectory(); received.err == nil && !received.isProvisional && isRegional(cluster, config.Endpoint.GetNodeID(), target) {
			c.remoteSyncAt.Store(0)
		}
		if received.isDelayed {
			c.slowReplicas.MarkSlow(target)
		}
		config.Loop.Post(func() { done(received) })
	})
}

func (c *call) handleResponse(received *response) {
	switch code := received.err.GetCode(); {
	case received.err == nil && received.isProvisional:
		if c.fallback == nil || received.rootIndex > c.fallback.rootIndex {
			c.fallback = received
		}
	case received.err == nil:
		c.done(received, nil)
		return
	case code != cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE && code != cutlinev1.ErrorCode_ERROR_CODE_OVERLOADED &&
		code != cutlinev1.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN:
		c.done(nil, received.err)
		return
	case code == cutlinev1.ErrorCode_ERROR_CODE_OVERLOADED && getReadClass(c.request) != classNone:
		// The throttle delays the next attempt. It asks the same replica, so that overload does not spread.
		c.tried = c.tried[:len(c.tried)-1]
		// One refusal just before the deadline must not hide that the root was unreachable until then.
		c.lastErr = cmp.Or(c.lastErr, received.err)
	case received.isPending:
		c.tried, c.failedRoundCount, c.lastErr, c.isPending = c.tried[:0], 0, received.err, true
	case c.lastErr == nil || c.getRemainingTime() > 0: // The deadline explains less than an earlier failure.
		c.lastErr = received.err
	}
	if c.isCommit() && received.leader != 0 {
		c.leader = received.leader
		if c.relayCommit() {
			return
		}
	}
	c.startAttempt()
}

// relayCommit starts an attempt through the replica that has just named c.leader, and therefore reaches it. It returns
// false if this node reaches c.leader itself, or has tried it in this round.
func (c *call) relayCommit() bool {
	config := &c.client.config
	remaining := c.getRemainingTime()
	needsRelay := !slices.Contains(c.tried, c.leader) && !route.IsReachable(config.Endpoint, c.leader)
	if !needsRelay || len(c.tried) == 0 || remaining <= 0 {
		return false
	}
	relay := c.tried[len(c.tried)-1]
	c.tried = append(c.tried, c.leader)
	request := peer.EncodeRelayRequest(c.leader, peer.MethodRoot, c.request, min(remaining, attemptTimeout))
	c.client.callMethod(relay, peer.MethodRelay, request, attemptTimeout, remaining, c.handleResponse)
	return true
}

// finishRound runs once every reachable replica has been asked.
func (c *call) finishRound() {
	if c.fallback != nil {
		c.done(c.fallback, nil)
		return
	}
	if c.lastErr == nil {
		c.lastErr = newUnavailable("no root replica is reachable")
	}
	if c.isolationDeadline != 0 && c.client.config.Clock.GetElapsed() >= c.isolationDeadline && !c.client.reachesMajority() {
		c.done(nil, newUnavailable("the node reaches no majority of the root: %v", c.lastErr))
		return
	}
	c.tried, c.failedRoundCount = c.tried[:0], c.failedRoundCount+1
	delay := min(time.Duration(c.failedRoundCount*c.failedRoundCount)*retryDelayUnit, maxRetryDelay, c.getRemainingTime())
	c.client.config.Loop.PostAfter(max(delay, 0), c.startAttempt)
}

// refuseInIsolation returns start for a call that precedes a change, and has no effect itself.
func refuseInIsolation(start func(*call)) func(*call) {
	return func(started *call) {
		started.isolationDeadline = started.client.config.Clock.GetElapsed() + isolationTimeout
		start(started)
	}
}

func (c *Client) reachesMajority() bool {
	return c.config.GetDirectory().Root.HasQuorum(func(voter directory.ReplicaID) bool {
		return route.IsReachable(c.config.Endpoint, voter.GetNode())
	})
}

// finishAtDeadline never reports a commit that was sent as refused: even if every
// response was a refusal, a duplicate of the request may have been accepted.
func (c *call) finishAtDeadline() {
	switch {
	case c.fallback != nil:
		c.done(c.fallback, nil)
	case c.isCommit() && c.isSent:
		c.done(nil, newOutcomeUnknown("the root did not confirm the change before the timeout: %v", c.lastErr))
	case c.lastErr == nil:
		c.done(nil, newUnavailable("the timeout elapsed before the root request was sent"))
	case c.lastErr.Code == cutlinev1.ErrorCode_ERROR_CODE_OVERLOADED:
		c.done(nil, newOverloaded())
	default:
		c.done(nil, newUnavailable("the root or the requested cut was not available before the timeout: %v", c.lastErr))
	}
}
