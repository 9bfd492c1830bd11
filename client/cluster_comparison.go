package client

import (
	"errors"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

// comparisonTimeout bounds the wait for a second endpoint after the first has answered. It exceeds connectFallbackDelay,
// so that a further endpoint can stand in for a silent one.
const comparisonTimeout = 300 * time.Millisecond

// clusterComparison delays the first request of a Client without Config.ClusterID until two endpoints have named the
// same cluster. The first one to answer may have the reused address of a dead node.
type clusterComparison struct {
	// isPending is set while no request may be sent. It stays set after a conflict.
	isPending bool
	// deadline is 0 until an endpoint has answered.
	deadline time.Duration
	// conflict fails every call, because nothing shows which of the two clusters is the intended one.
	conflict *cutlinev1.Error
}

// updateComparison ends the comparison once two endpoints are ready, or one has answered and no other can be expected.
func (c *Client) updateComparison(now time.Duration) {
	comparison := &c.comparison
	if !comparison.isPending || comparison.conflict != nil {
		return
	}
	hasUnansweredEndpoint := false
	for _, target := range c.endpoints {
		// A node that is not ready counts too, because it serves some calls.
		hasResponded := target.connection != nil && target.connection.hasResponded
		if hasResponded && comparison.deadline == 0 {
			comparison.deadline = now + comparisonTimeout
		}
		hasUnansweredEndpoint = hasUnansweredEndpoint || !hasResponded && target.disconnectCount == 0
	}
	if comparison.deadline == 0 {
		return
	}
	comparison.isPending = c.standby == nil && hasUnansweredEndpoint && now < comparison.deadline
}

// recordConflict notes whether err, the end of a connection to target, shows a second cluster during the comparison.
func (c *Client) recordConflict(target *endpoint, err error) {
	if mismatch, isMismatch := errors.AsType[*clusterMismatchError](err); isMismatch && c.comparison.isPending {
		c.comparison.conflict = cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_INVALID,
			"endpoint %s belongs to cluster %q, and another to cluster %q; correct the endpoints, or name the cluster with --cluster-id or Config.ClusterID",
			target.address, mismatch.actualID, mismatch.expectedID)
	}
}
