package bench

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	defaultCutSampleRate = 20
	maxCutSampleRate     = 10_000
	// A sample whose cut is not readable everywhere after cutLagTimeout is infinite.
	cutLagTimeout = 10 * time.Second
	// The first roundTripProbeCount answers of a region are followed by a probe.
	roundTripProbeCount = 32
)

// CutSample is the cut lag of one acknowledged write.
type CutSample struct {
	// AcknowledgedAt is in Unix microseconds.
	AcknowledgedAt int64 `json:"acknowledged_at"`
	// Region is that of the writer, and Cell the index of the cell in key order.
	Region int `json:"region"`
	Cell   int `json:"cell"`
	// Lags holds, for each region, the time until a cut with the write was readable there.
	Lags []Milliseconds `json:"lags_ms"`
}

// roundTripProber is a CutReader with a request that waits for nothing.
type roundTripProber interface {
	probeRoundTrip(ctx context.Context) error
}

func (c cutlineConnection) probeRoundTrip(ctx context.Context) error {
	_, err := c.GetLatestCut(ctx)
	return err
}

// regionReader reads cuts in one region, which may be far from this process.
type regionReader struct {
	CutReader
	probeCount atomic.Int32

	mutex sync.Mutex
	// roundTrip is the lowest time of a probe, or 0.
	roundTrip time.Duration
}

// waitForCut returns the time at which the region had a cut with the write: that of its
// answer, less half of the round trip.
func (c *regionReader) waitForCut(ctx context.Context, key []byte, revision int64) (time.Time, error) {
	err := retryUntilDone(ctx, func() error { return c.WaitForCut(ctx, key, revision) })
	answeredAt := time.Now()
	prober, canProbe := c.CutReader.(roundTripProber)
	isProbed := canProbe && err == nil && c.probeCount.Add(1) <= roundTripProbeCount && prober.probeRoundTrip(ctx) == nil
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if elapsed := time.Since(answeredAt); isProbed && (c.roundTrip == 0 || elapsed < c.roundTrip) {
		c.roundTrip = elapsed
	}
	if c.probeCount.Load() < roundTripProbeCount {
		// The first round trips may include the opening of connections.
		return answeredAt, err
	}
	return answeredAt.Add(-c.roundTrip / 2), err
}

// sampleCutLag measures the cut lag of a write that was acknowledged at now, if a
// sample is due. It does not block.
func (g *generator) sampleCutLag(key []byte, revision int64, now time.Duration) {
	r, due := g.run, g.nextSampleTime.Load()
	if int64(now) < due || now >= r.end || len(r.cutReaders) == 0 {
		return
	}
	interval := time.Second * time.Duration(g.stripeCount) / time.Duration(cmp.Or(r.options.CutSampleRate, defaultCutSampleRate))
	if !g.nextSampleTime.CompareAndSwap(due, int64(now+interval)) {
		return
	}
	sampledKey := bytes.Clone(key)
	r.cutSamples.Go(func() {
		acknowledgedAt := r.start.Add(now)
		ctx, cancel := context.WithDeadline(r.trafficContext, acknowledgedAt.Add(cutLagTimeout))
		defer cancel()
		lags := slices.Repeat([]time.Duration{infiniteDuration}, len(r.cutReaders))
		var readers sync.WaitGroup
		for region, reader := range r.cutReaders {
			readers.Go(func() {
				if readableAt, err := reader.waitForCut(ctx, sampledKey, revision); err == nil {
					lags[region] = max(0, readableAt.Sub(acknowledgedAt))
				}
			})
		}
		if readers.Wait(); !r.isMeasured(now) {
			return // The samples of the warm-up only open the connections and measure the round trips.
		}
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.result.CutLags[g.region].addDuration(slices.Max(lags))
		if r.options.OnCutSample != nil {
			sample := CutSample{AcknowledgedAt: acknowledgedAt.UnixMicro(), Region: g.region, Cell: findCell(r.splitKeys, sampledKey)}
			for _, lag := range lags {
				sample.Lags = append(sample.Lags, convertDuration(lag))
			}
			r.options.OnCutSample(sample)
		}
	})
}
