package bench

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/muralto/cutline/internal/platform/executor"
	"github.com/muralto/cutline/internal/tools/workload"
)

const (
	// An arrival that a worker reaches later than maxSendDelay fails. Otherwise a generator that lacks CPU time would
	// fall behind until no request had the time to succeed.
	maxSendDelay = requestTimeout / 2
	// A worker issues up to turnArrivalsPerConnection arrivals for each of its connections in one turn, within the
	// next two bounds. A turn reads each connection once. A late pacer that issued more would accumulate outstanding
	// requests, whose cache misses and timeouts would keep it late forever (journal/generator-loops.md).
	turnArrivalsPerConnection = 128
	minTurnArrivalLimit       = 64
	maxTurnArrivalLimit       = 1024
	// Drawing up to maxDrawnCount requests before sending them lets their cache misses overlap.
	maxDrawnCount = 32
)

// worker issues requests on one goroutine, and collects their measurements from any.
type worker struct {
	generator *generator
	random    *rand.Rand
	// ratePerWeight converts a weight to requests/s of this worker.
	ratePerWeight float64
	nextWriteID   uint64
	index         int
	// In a closed loop, ownedSlotCount and releasedSlotCount add up to the number of requests
	// that may start, and slotReleases signals that the latter has left 0. It is nil in an open loop.
	ownedSlotCount    int64
	releasedSlotCount atomic.Int64
	slotReleases      chan struct{}
	// issueMutex guards random, nextWriteID and the weights of the classes, which hold until
	// weightsEnd, in a closed loop.
	issueMutex  sync.Mutex
	weights     []float64
	weightSum   float64
	weightsEnd  time.Duration
	outstanding sync.WaitGroup

	// arrivals holds the next arrival of each class in an open loop.
	arrivals []time.Duration
	// drawnRequests is the buffer of issueDueArrivals.
	drawnRequests []*request
	// loop is that of the worker's pacer, or nil.
	loop executor.Loop
	*recorder
}

// recorder holds the measurements of one pacer, or of one worker of a closed loop.
type recorder struct {
	mutex        sync.Mutex
	measurements Measurements
}

func newWorker(g *generator, index int, rate float64, inFlight int) *worker {
	spec := g.run.options.Workload
	stream := uint64(g.region)<<48 | uint64(g.stripe)<<24 | uint64(index)
	w := &worker{
		generator:     g,
		index:         index,
		recorder:      new(recorder),
		random:        rand.New(rand.NewPCG(uint64(spec.Seed), stream)),
		ratePerWeight: rate / spec.GetWeight(),
		// An unseeded origin keeps write IDs unique across workers and runs.
		nextWriteID: workload.FirstRunWriteID + rand.Uint64N(1<<63),
	}
	if inFlight > 0 {
		w.ownedSlotCount, w.slotReleases = int64(inFlight), make(chan struct{}, 1)
	}
	return w
}

func (w *worker) drawFirstArrivals() {
	for _, class := range w.generator.classes {
		w.arrivals = append(w.arrivals, w.drawArrival(class, 0))
	}
}

// issueDueArrivals merges one Poisson process per class. It issues the arrivals through turnStart, so the timer's
// granularity does not limit the rate.
func (w *worker) issueDueArrivals(turnStart time.Duration) (nextArrival time.Duration, arrivalCount int) {
	run, classes := w.generator.run, w.generator.classes
	arrivalLimit := w.generator.getTurnArrivalLimit()
	for ; ; arrivalCount++ {
		nextArrival = slices.Min(w.arrivals)
		if nextArrival > turnStart || nextArrival >= run.end || arrivalCount == arrivalLimit {
			break
		}
		index := slices.Index(w.arrivals, nextArrival)
		if turnStart-nextArrival > maxSendDelay {
			w.dropRequest(classes[index], nextArrival, turnStart)
		} else if drawn := w.drawRequest(classes[index], nextArrival); drawn != nil {
			w.drawnRequests = append(w.drawnRequests, drawn)
		}
		w.arrivals[index] = w.drawArrival(classes[index], nextArrival)
		if len(w.drawnRequests) == maxDrawnCount {
			w.sendDrawnRequests()
		}
	}
	w.sendDrawnRequests()
	return nextArrival, arrivalCount
}

func (w *worker) sendDrawnRequests() {
	now := w.generator.run.getElapsed()
	for _, drawn := range w.drawnRequests {
		drawn.sendRequest(now)
	}
	w.drawnRequests = w.drawnRequests[:0]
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
	w.weights = make([]float64, len(classes))
	for ctx.Err() == nil {
		now, nextChange := run.getElapsed(), run.end
		if now >= run.end {
			return
		}
		w.issueMutex.Lock()
		w.weightSum = 0
		for index, class := range classes {
			rateFactor, phaseEnd := class.keys.FindPhase(now)
			w.weights[index], nextChange = class.arrivalWeight*rateFactor, min(nextChange, phaseEnd)
			w.weightSum += w.weights[index]
		}
		w.weightsEnd = nextChange
		w.issueMutex.Unlock()
		if w.weightSum == 0 {
			sleepUntil(ctx, run.start.Add(nextChange))
			continue
		}
		for isCurrent := true; isCurrent && w.acquireSlot(ctx); {
			w.issueMutex.Lock()
			isCurrent = w.useSlot()
			w.issueMutex.Unlock()
		}
	}
}

// useSlot starts a request of a closed loop, or releases the slot and returns false if the
// weights have ended. It requires issueMutex.
func (w *worker) useSlot() bool {
	run := w.generator.run
	now := run.getElapsed()
	if now >= w.weightsEnd || w.weightSum == 0 || run.trafficContext.Err() != nil {
		w.releaseSlot()
		return false
	}
	if drawn := w.drawRequest(w.generator.classes[drawIndex(w.random, w.weights, w.weightSum)], now); drawn != nil {
		drawn.sendRequest(now)
	}
	return true
}

// reuseSlot starts the next request of a closed loop in the callback of the last one, whose
// core has the state of the connection in its cache. The lock also prevents recursion.
func (w *worker) reuseSlot() {
	if w.slotReleases == nil || !w.issueMutex.TryLock() {
		w.releaseSlot()
		return
	}
	defer w.issueMutex.Unlock()
	w.useSlot()
}

// acquireSlot returns false if ctx has ended.
func (w *worker) acquireSlot(ctx context.Context) bool {
	for w.ownedSlotCount == 0 {
		if w.ownedSlotCount = w.releasedSlotCount.Swap(0); w.ownedSlotCount == 0 {
			select {
			case <-w.slotReleases:
			case <-ctx.Done():
				return false
			}
		}
	}
	w.ownedSlotCount--
	return ctx.Err() == nil
}

func (w *worker) releaseSlot() {
	if w.slotReleases != nil && w.releasedSlotCount.Add(1) == 1 {
		select {
		case w.slotReleases <- struct{}{}:
		default:
		}
	}
}

// drawConnection returns the connection of a random client in this worker's equal share of the clients.
// Workers that drew from all clients would contend for the state of each connection.
func (w *worker) drawConnection() Connection {
	g := w.generator
	clientIndex := (w.index*g.clientCount + w.random.IntN(g.clientCount)) / len(g.workers)
	return g.connections[clientIndex/g.run.options.Workload.ClientsPerConnection]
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
