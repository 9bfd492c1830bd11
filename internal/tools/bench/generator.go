package bench

import (
	"context"
	"fmt"
	"math"
	"runtime"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/muralto/cutline/internal/platform/executor"
	"github.com/muralto/cutline/internal/tools/workload"
)

const (
	// A worker of an open loop issues up to workerRate requests/s, and up to workerMessageRate
	// messages/s, of which a connection sends up to connectionMessageRate. The number of
	// workers does not depend on the machine, so that the seed determines the arrivals.
	workerRate            = 50_000
	workerMessageRate     = 12_500
	connectionMessageRate = 1000
	maxWorkerCount        = 64
	// A closed loop has one worker for each connection, up to maxClosedLoopWorkers.
	maxClosedLoopWorkers = 256
	// connectParallelism bounds the connections of a generator that open at once.
	connectParallelism = 64
)

// generator holds the clients of one process in one region.
type generator struct {
	assignment
	run         *run
	clientCount int
	// connections has one element per connection group.
	connections []Connection
	classes     []*classState
	workers     []*worker
	// nextSampleTime is the elapsed time from which the next acknowledged write is
	// a cut lag sample.
	nextSampleTime atomic.Int64
}

// classState is the traffic of one class in one generator.
type classState struct {
	index int
	keys  *workload.KeySet
	queue *transientQueue
	// arrivalWeights differs from the mix in that a cas is one arrival which includes
	// its get. arrivalWeight is their sum.
	arrivalWeights [workload.OperationCount]float64
	arrivalWeight  float64
}

func newGenerator(r *run, part assignment) *generator {
	spec := r.options.Workload
	g := &generator{assignment: part, run: r, clientCount: max(1, part.divideCount(spec.ClientCount, spec.RegionCount))}
	for index, keys := range r.dataset.KeySets {
		class := &classState{index: index, keys: keys, queue: newTransientQueue(keys, part), arrivalWeights: keys.Mix}
		class.arrivalWeights[workload.Get] -= keys.Mix[workload.CompareAndSwap]
		for _, weight := range class.arrivalWeights {
			class.arrivalWeight += weight
		}
		g.classes = append(g.classes, class)
	}
	rate := spec.BaseRate / float64(spec.RegionCount*part.stripeCount)
	workerCount := g.countOpenLoopWorkers(rate)
	inFlight := part.divideCount(r.options.InFlight, spec.RegionCount)
	if r.options.InFlight > 0 {
		workerCount = min(inFlight, max(runtime.GOMAXPROCS(0), min(g.countConnections(), maxClosedLoopWorkers)))
	}
	for index := range workerCount {
		g.workers = append(g.workers, newWorker(g, index, rate/float64(workerCount), getShare(inFlight, workerCount, index)))
	}
	return g
}

// countOpenLoopWorkers provides for the highest phase of every class at once.
func (g *generator) countOpenLoopWorkers(rate float64) int {
	var peakWeight float64
	for _, class := range g.classes {
		peakFactor := 1.0
		for _, phase := range class.keys.Phases {
			peakFactor = max(peakFactor, phase.RateFactor)
		}
		for _, weight := range class.keys.Mix {
			peakWeight += weight * peakFactor
		}
	}
	peakRate := rate * peakWeight / g.run.options.Workload.GetWeight()
	messageRate := min(peakRate, float64(g.countConnections())*connectionMessageRate)
	return int(math.Ceil(min(max(peakRate/workerRate, messageRate/workerMessageRate), maxWorkerCount)))
}

func (g *generator) countConnections() int {
	return getShare(g.clientCount, g.run.options.Workload.ClientsPerConnection, 0)
}

// getTurnArrivalLimit returns the number of arrivals that one worker may issue in one turn of its pacer.
func (g *generator) getTurnArrivalLimit() int {
	workerShare := turnArrivalsPerConnection * len(g.connections) / len(g.workers)
	return min(max(workerShare, minTurnArrivalLimit), maxTurnArrivalLimit)
}

func (g *generator) openConnections() error {
	groupCount := g.countConnections()
	for group := range groupCount {
		connection, err := g.run.openConnection(g.region, g.stripe*groupCount+group, g.findLoop(group))
		if err != nil {
			return err
		}
		g.connections = append(g.connections, connection)
	}
	return nil
}

// findLoop returns the loop of the worker that draws the first client of group, or nil.
func (g *generator) findLoop(group int) executor.Loop {
	if len(g.workers) == 0 {
		return nil
	}
	return g.workers[group*g.run.options.Workload.ClientsPerConnection*len(g.workers)/g.clientCount].loop
}

// prepareTraffic restores the state of the classes, and sends one get on every
// connection so that the run does not measure connection setup.
func (g *generator) prepareTraffic(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(connectParallelism)
	for _, class := range g.classes {
		group.Go(func() error { return g.inspectClass(ctx, class) })
	}
	for _, connection := range g.connections {
		group.Go(func() error {
			_, err := g.probeKeys(ctx, connection, g.classes[0].keys, []uint64{0})
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return fmt.Errorf("prepare region %s: %w", workload.GetRegionName(g.region), err)
	}
	return nil
}
