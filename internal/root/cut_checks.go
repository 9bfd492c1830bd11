package root

import (
	"cmp"
	"fmt"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/apimodel"
	"github.com/muralto/cutline/internal/model/cut"
)

// checkCutRequest returns the error of a request that no root replica needs to see.
func (c *Client) checkCutRequest(request *cutlinev1.GetCutRequest) *cutlinev1.Error {
	if request.GetRequireCurrent() && request.GetSelector() != nil {
		return newInvalid("require_current applies only to the latest cut, and excludes a selector")
	}
	_, invalid := buildQuery(request)
	cluster := c.config.GetDirectory()
	return cmp.Or(invalid,
		apimodel.CheckExistedAt(cluster, "complete_through", request.GetCompleteThrough()),
		apimodel.CheckExistedAt(cluster, "revision", request.GetContaining().GetRevision()))
}

// hasRecentCut uses the monotonic clock, because the cluster time of a caller can be behind that of the seal.
func (m *machine) hasRecentCut() bool {
	return m.cutAppliedAt != 0 && m.getElapsed()-m.cutAppliedAt <= cut.LagThreshold
}

// serveCurrentCut passes to done a cut that is at least as new as every cut that was published before incoming
// arrived, or else marks the response as provisional. While its cut is recent, a replica without a leader fails
// incoming instead, so that the caller retries during an election.
func (m *machine) serveCurrentCut(incoming *request, done cutCallback) {
	sendLatest := func() { done(m.state.Latest, nil) }
	if m.hasCaughtUp && m.hasRecentCut() {
		// The round trip precedes the queue of incoming, which limits the number of running reads.
		m.confirmRead(incoming, func() { m.enqueueRead(incoming, sendLatest) })
		return
	}
	m.waitForCut(incoming, cut.Query{}, func() {
		switch {
		case !m.hasCaughtUp && m.getReachableLeader() != 0:
			done(nil, newUnavailable("the root replica on node %d is catching up", m.service.config.Endpoint.GetNodeID()))
		case m.hasCaughtUp && m.hasRecentCut():
			m.confirmRead(incoming, sendLatest)
		default:
			incoming.response.isProvisional = true
			sendLatest()
		}
	})
}

// refuseProvisionalCut returns start for a call that fails if no reachable replica has a recent cut.
func refuseProvisionalCut(start func(*call)) func(*call) {
	return func(lookup *call) {
		done := lookup.done
		lookup.done = func(received *response, err *cutlinev1.Error) {
			if err == nil && received.isProvisional {
				// done reports a malformed body.
				if latest, decodeErr := unmarshalMessage[cutlinev1.Cut](received.body); decodeErr == nil {
					err = cutlinev1.ConvertError(newProvisionalCutError(latest.Number))
				}
			}
			done(received, err)
		}
		start(lookup)
	}
}

// requireCurrentCut returns a callback that passes its result to done, but replaces a stale cut with an error.
func (c *Client) requireCurrentCut(done func(*cutlinev1.Cut, error)) func(*cutlinev1.Cut, error) {
	return func(latest *cutlinev1.Cut, err error) {
		if err == nil {
			err = c.checkCutIsCurrent(latest)
		}
		if err != nil {
			done(nil, err)
			return
		}
		done(latest, nil)
	}
}

// checkCutIsCurrent returns an error if latest is stale for its Ranges. The seal time needs a check of its
// own: a root replica that has lost its quorum keeps a last cut in which no range is lagging.
func (c *Client) checkCutIsCurrent(latest *cutlinev1.Cut) error {
	now, isValid := c.config.Clock.GetClusterTime()
	if !isValid {
		return newStaleCutError(latest.Number, "this node has no valid cluster time to determine its age")
	}
	threshold := cut.LagThreshold.Microseconds()
	if age := now - latest.SealedAt; age > threshold {
		return newStaleCutError(latest.Number, fmt.Sprintf("this node has received no cut for %v", convertAge(age)))
	}
	for _, part := range latest.Ranges {
		if part.Position == 0 {
			return newStaleCutError(latest.Number, "a cell of the requested keys has not reported a position yet")
		}
		if age := latest.SealedAt - part.Position; age > threshold {
			return newStaleCutError(latest.Number, fmt.Sprintf("a cell of the requested keys is lagging by %v", convertAge(age)))
		}
	}
	return nil
}

func convertAge(microseconds int64) time.Duration {
	return (time.Duration(microseconds) * time.Microsecond).Round(time.Millisecond)
}

func newStaleCutError(number uint64, cause string) error {
	return newUnavailable("the latest cut, %d, is stale: %s; select a snapshot with --as-of or --cut "+
		"(for changes, --from-cut)", number, cause)
}

func newProvisionalCutError(number uint64) error {
	return newStaleCutError(number, fmt.Sprintf("this node has received no cut for over %v", cut.LagThreshold))
}
