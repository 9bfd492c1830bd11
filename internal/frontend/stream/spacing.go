package stream

import (
	"time"

	"github.com/muralto/cutline/internal/platform/executor"
)

// responseSpacing limits a session to about one response for each request, while its loop has a frame interval.
//
// The client spaces the requests. If the node spaced the responses instead, an operation would wait for the interval
// twice: in the client for the window, and in the node for the next response (journal/frame-budget.md).
type responseSpacing struct {
	// runningReadCount is the number of operations without a result that are no writes.
	runningReadCount int
	// hasUnansweredRequest is set from a request with operations until the next response.
	hasUnansweredRequest bool
	// hasHeldResults is set from the start of timer until the next response. timer marks the session as changed.
	hasHeldResults bool
	timer          executor.Timer
}

// holdResults reports whether the results of the session should wait for further ones. They leave with the last read
// of a request, or interval after the first call that held them.
func (r *responseSpacing) holdResults(interval time.Duration) bool {
	if interval == 0 || r.hasUnansweredRequest && r.runningReadCount == 0 {
		return false
	}
	if !r.hasHeldResults {
		r.hasHeldResults = true
		r.timer.Reset(interval)
	}
	return r.timer.IsSet()
}

func (r *responseSpacing) recordResponse() {
	r.hasUnansweredRequest = false
	r.hasHeldResults = false
	r.timer.Stop()
}
