package client

import (
	"slices"
	"time"
)

// endpointSet holds the endpoints that have failed one call. A node that serves other calls is not demoted, so only
// this set takes a call past the primary and the standby connection.
type endpointSet []*endpoint

// addFailedEndpoint adds source, which may be nil, to failed. Once two endpoints have failed, it opens connections to
// the next untried ones.
func (c *Client) addFailedEndpoint(failed *endpointSet, source *endpoint, now time.Duration) {
	if source == nil {
		return
	}
	if !slices.Contains(*failed, source) {
		*failed = append(*failed, source)
	}
	if len(*failed) < targetConnectionCount {
		return
	}
	usableCount, isUpdateDue := 0, false
	for _, target := range c.endpoints {
		if usableCount == targetConnectionCount {
			break
		}
		if slices.Contains(*failed, target) {
			continue
		}
		isUpdateDue = isUpdateDue || now >= target.requiredUntil
		target.requiredUntil = now + demotionPeriod
		if target.isLikelyUsable(now) {
			usableCount++
		}
	}
	if isUpdateDue {
		c.updateConnections(now)
	}
}

// isLikelyUsable reports whether e is not demoted, and has or can be expected to get a ready connection.
func (e *endpoint) isLikelyUsable(now time.Duration) bool {
	current := e.connection
	return now >= e.demotedUntil && e.disconnectCount == 0 &&
		(current == nil || current.isReady() || now-current.openedAt < connectFallbackDelay)
}

// selectUntriedConnection returns the best ready connection whose endpoint is not in failed. Without one, it is
// selectConnection.
func (c *Client) selectUntriedConnection(failed endpointSet, avoided *endpoint) *connection {
	selected := c.selectConnection(avoided)
	if selected == nil || !slices.Contains(failed, selected.endpoint) {
		return selected
	}
	var best *connection
	for _, target := range c.endpoints {
		candidate := target.connection
		if candidate != nil && candidate.isReady() && !slices.Contains(failed, target) && candidate.isBetterThan(best) {
			best = candidate
		}
	}
	if best == nil {
		return selected
	}
	return best
}
