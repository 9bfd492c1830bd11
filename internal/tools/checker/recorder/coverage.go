package recorder

import (
	"context"
	"time"

	"github.com/muralto/cutline/internal/tools/checker"
)

// maxExtension bounds WaitForCoverage.
const maxExtension = 30 * time.Second

// NewMinimumCounts requires count successful requests of each type that a Recorder sends.
func NewMinimumCounts(count int) map[string]int {
	return checker.AddRowsMinimumCounts(checker.AddTxnMinimumCounts(checker.AddFeedMinimumCounts(checker.NewMinimumCounts(count), count), count), count)
}

// CountRequests returns checker.CountRequests of the requests that have ended so far.
func (r *Recorder) CountRequests() map[string]int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return checker.CountRequests(&r.history)
}

// WaitForCoverage lets the clients run until the history has minimumCounts, so that a short
// run on a slow machine is not inconclusive for lack of a rare request. It returns at once if
// even the puts fall short, because the run then says nothing about the faults. Requests that recoveries
// have affected do not count.
func (r *Recorder) WaitForCoverage(ctx context.Context, minimumCounts map[string]int, recoveries ...*checker.Recovery) {
	ctx, cancel := context.WithTimeout(ctx, maxExtension)
	defer cancel()
	for ; ctx.Err() == nil; sleepWithContext(ctx, burstInterval) {
		r.mutex.Lock()
		counts, isCovered := checker.CountRequests(&r.history), true
		history := r.history
		history.Recoveries = recoveries
		survivingCounts := checker.CountSurvivingRequests(&history)
		r.mutex.Unlock()
		for name, minimum := range minimumCounts {
			isCovered = isCovered && survivingCounts[name] >= minimum
		}
		if isCovered || counts["put/ok"] < minimumCounts["put/ok"] {
			return
		}
	}
}
