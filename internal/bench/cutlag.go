package bench

import (
	"bytes"
	"context"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	// cutSampleInterval separates the samples of a region, over all its processes.
	cutSampleInterval = 50 * time.Millisecond
	// A sample whose cut is not readable everywhere after cutLagTimeout is infinite.
	cutLagTimeout = 10 * time.Second
)

// sampleCutLag measures the cut lag of a write that was acknowledged at now, if a
// sample is due. It does not block.
func (g *generator) sampleCutLag(key []byte, revision int64, now time.Duration) {
	r, due := g.run, g.nextSampleTime.Load()
	if int64(now) < due || now >= r.end || len(r.cutReaders) == 0 ||
		!g.nextSampleTime.CompareAndSwap(due, int64(now+cutSampleInterval*time.Duration(g.stripeCount))) {
		return
	}
	sampledKey := bytes.Clone(key)
	r.cutSamples.Go(func() {
		ctx, cancel := context.WithDeadline(r.trafficContext, r.start.Add(now+cutLagTimeout))
		defer cancel()
		var group errgroup.Group
		for _, reader := range r.cutReaders {
			group.Go(func() error {
				return retryUntilDone(ctx, func() error { return reader.WaitForCut(ctx, sampledKey, revision) })
			})
		}
		lag := infiniteDuration
		if group.Wait() == nil {
			lag = r.getElapsed() - now
		}
		if !r.isMeasured(now) {
			return // The samples of the warm-up only open the connections.
		}
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.result.CutLags[g.region].addDuration(lag)
	})
}
