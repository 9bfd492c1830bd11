package bench

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/muralto/cutline/internal/workload"
)

const (
	// minWakeupInterval separates the wake-ups of a worker, each of which costs as much as
	// several requests. The resulting send delay is part of the measured latency.
	minWakeupInterval = 200 * time.Microsecond
	// maxSleep bounds how long a worker overlooks the end of its context.
	maxSleep = 50 * time.Millisecond
)

// worker issues requests on one goroutine, and collects their measurements from any.
type worker struct {
	generator *generator
	random    *rand.Rand
	// ratePerWeight converts a weight to requests/s of this worker.
	ratePerWeight float64
	nextWriteID   uint64
	// idleSlots has one element for each request that a closed loop may start. It is
	// nil in an open loop.
	idleSlots   chan struct{}
	outstanding sync.WaitGroup

	mutex        sync.Mutex
	measurements Measurements
}

func newWorker(g *generator, index int, rate float64, inFlight int) *worker {
	spec := g.run.options.Workload
	stream := uint64(g.region)<<48 | uint64(g.stripe)<<24 | uint64(index)
	w := &worker{
		generator:     g,
		random:        rand.New(rand.NewPCG(uint64(spec.Seed), stream)),
		ratePerWeight: rate / spec.GetWeight(),
		// An unseeded origin keeps write IDs unique across workers and runs.
		nextWriteID: workload.FirstRunWriteID + rand.Uint64N(1<<63),
	}
	if inFlight > 0 {
		w.idleSlots = make(chan struct{}, inFlight)
		for range inFlight {
			w.idleSlots <- struct{}{}
		}
	}
	return w
}

// issueRequests returns at the end of the run, once all requests have finished.
func (w *worker) issueRequests(ctx context.Context) {
	if w.idleSlots == nil {
		w.runOpenLoop(ctx)
	} else {
		w.runClosedLoop(ctx)
	}
	if ctx.Err() == nil {
		w.outstanding.Wait()
	}
}

// runOpenLoop merges one Poisson process per class. After each sleep it issues all
// arrivals that are due, so the timer's granularity does not limit the rate.
func (w *worker) runOpenLoop(ctx context.Context) {
	run, classes := w.generator.run, w.generator.classes
	arrivals := make([]time.Duration, len(classes))
	for index, class := range classes {
		arrivals[index] = w.drawArrival(class, 0)
	}
	timer := newSleeper(run.options.UsesKernelTimer)
	defer timer.close()
	var lastWakeup time.Duration
	for ctx.Err() == nil {
		arrival := slices.Min(arrivals)
		if arrival >= run.end {
			return
		}
		now := run.getElapsed()
		if now < arrival {
			timer.sleepFor(min(max(arrival, lastWakeup+minWakeupInterval)-now, maxSleep))
			lastWakeup = run.getElapsed()
			continue
		}
		index := slices.Index(arrivals, arrival)
		w.startRequest(classes[index], arrival, now)
		arrivals[index] = w.drawArrival(classes[index], arrival)
	}
}

// drawArrival returns the arrival of class that follows previous, or the end of the
// run. Poisson arrivals are memoryless, so the draw restarts at each phase boundary.
func (w *worker) drawArrival(class *classState, previous time.Duration) time.Duration {
	for runEnd := w.generator.run.end; previous < runEnd; {
		rateFactor, phaseEnd := class.keys.FindPhase(previous)
		phaseEnd = min(phaseEnd, runEnd)
		if rate := w.ratePerWeight * class.arrivalWeight * rateFactor; rate > 0 {
			if gap := w.random.ExpFloat64() / rate * float64(time.Second); gap < float64(phaseEnd-previous) {
				return previous + time.Duration(gap+0.5)
			}
		}
		previous = phaseEnd
	}
	return previous
}

// runClosedLoop starts a request whenever one has finished. Phases change only the
// proportions of the classes.
func (w *worker) runClosedLoop(ctx context.Context) {
	run, classes := w.generator.run, w.generator.classes
	weights := make([]float64, len(classes))
	for ctx.Err() == nil {
		now, nextChange := run.getElapsed(), run.end
		if now >= run.end {
			return
		}
		var weightSum float64
		for index, class := range classes {
			rateFactor, phaseEnd := class.keys.FindPhase(now)
			weights[index], nextChange = class.arrivalWeight*rateFactor, min(nextChange, phaseEnd)
			weightSum += weights[index]
		}
		if weightSum == 0 {
			sleepUntil(ctx, run.start.Add(nextChange))
			continue
		}
		for w.acquireSlot(ctx) {
			if now = run.getElapsed(); now >= nextChange {
				w.releaseSlot()
				break
			}
			w.startRequest(classes[drawIndex(w.random, weights, weightSum)], now, now)
		}
	}
}

// acquireSlot returns false if ctx has ended.
func (w *worker) acquireSlot(ctx context.Context) bool {
	select {
	case <-w.idleSlots: // The common case avoids the lock of ctx.Done, which all workers share.
	default:
		select {
		case <-w.idleSlots:
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}

func (w *worker) releaseSlot() {
	if w.idleSlots != nil {
		w.idleSlots <- struct{}{}
	}
}

// drawIndex returns an index in proportion to its weight; weightSum is above 0.
func drawIndex(random *rand.Rand, weights []float64, weightSum float64) (drawn int) {
	remainder := random.Float64() * weightSum
	for index, weight := range weights {
		if weight > 0 && remainder >= 0 {
			drawn, remainder = index, remainder-weight
		}
	}
	return drawn
}
