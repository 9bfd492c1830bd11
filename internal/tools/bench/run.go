package bench

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/platform/executor"
	"github.com/muralto/cutline/internal/tools/workload"
)

const progressInterval = 5 * time.Second

// run is the state of one process. Times of type time.Duration are elapsed times
// since start.
type run struct {
	options     Options
	dataset     *workload.Dataset
	store       Store
	splitKeys   [][]byte
	generators  []*generator
	connections []Connection
	// pacers is empty in a closed loop. loops runs their event loops.
	pacers []*pacer
	loops  executor.Goroutines
	// cutReaders has one element per region, or none if the store has no snapshots.
	cutReaders []*regionReader
	// cellIndex is findCell with fewer cache misses.
	cellIndex keyspace.RangeIndex
	// outages has one element per cell.
	outages   []outageTracker
	revisions *revisionTable

	// start is the start of warm-up, and end the end of the measured time.
	start time.Time
	end   time.Duration
	// trafficContext bounds the cut lag samples, which start in callbacks.
	trafficContext context.Context
	cutSamples     sync.WaitGroup

	// mutex guards result while traffic runs, and loadedRevision during the load.
	mutex  sync.Mutex
	result *Result
	// loadedRevision is the highest revision of this process's load.
	loadedRevision int64
}

// Run loads the workload into store and runs it. Failed requests and wrong answers
// are part of the result; an error means that the run did not complete.
func Run(ctx context.Context, store Store, options Options) (*Result, error) {
	if err := options.Validate(); err != nil {
		return nil, err
	}
	r, err := newRun(store, options)
	if err != nil {
		return nil, err
	}
	r.loops.SharesProcessors = true
	defer r.loops.Stop()
	if options.InFlight == 0 && !options.LoadOnly {
		if err := r.startPacers(); err != nil {
			return nil, err
		}
	}
	defer r.closeConnections()
	if err := r.openConnections(); err != nil {
		return nil, err
	}
	if !options.SkipLoad {
		if err := r.loadKeys(ctx); err != nil {
			return nil, err
		}
	}
	if !options.LoadOnly {
		if err := r.waitForStart(ctx); err != nil {
			return nil, err
		}
		r.runTraffic(ctx)
	}
	if err := ctx.Err(); err != nil {
		return nil, fmt.Errorf("the run was interrupted: %w", err)
	}
	return r.result, nil
}

func newRun(store Store, options Options) (*run, error) {
	spec := options.Workload
	dataset, err := workload.NewDataset(spec)
	if err != nil {
		return nil, err
	}
	encoded, err := json.Marshal(spec)
	if err != nil {
		return nil, fmt.Errorf("encode workload: %w", err)
	}
	r := &run{options: options, dataset: dataset, store: store, splitKeys: store.ListSplitKeys(), revisions: new(revisionTable), end: spec.Warmup + spec.Duration}
	r.cellIndex = keyspace.NewRangeIndex(append([][]byte{nil}, r.splitKeys...))
	r.outages = make([]outageTracker, len(r.splitKeys)+1)
	r.result = &Result{
		FormatVersion: resultFormatVersion, WorkloadName: options.WorkloadName, Overrides: options.Overrides,
		ProcessIndexes: []int{options.ProcessIndex}, CutLags: make([]Histogram, spec.RegionCount),
		Settings: Settings{
			WorkloadHash: fmt.Sprintf("%016x", xxh3.Hash(encoded)), Seed: spec.Seed, KeyCount: spec.KeyCount, BaseRate: spec.BaseRate,
			WarmupSeconds: spec.Warmup.Seconds(), DurationSeconds: spec.Duration.Seconds(),
			RegionCount: spec.RegionCount, ClientCount: spec.ClientCount, ClientsPerConnection: spec.ClientsPerConnection,
			InFlight: options.InFlight, ProcessCount: options.ProcessCount, IsLoadOnly: options.LoadOnly,
			HasUndividedScans: options.HasUndividedScans,
		},
	}
	for _, scan := range spec.Scans {
		r.result.Scans = append(r.result.Scans, ScanResult{Prefix: scan.Prefix, Period: scan.Period})
	}
	for _, part := range options.listAssignments() {
		r.generators = append(r.generators, newGenerator(r, part))
	}
	return r, nil
}

// openConnection returns a connection that uses loop, unless that is nil or the store is no LoopConnector.
func (r *run) openConnection(region, group int, loop executor.Loop) (connection Connection, err error) {
	if connector, hasLoops := r.store.(LoopConnector); hasLoops && loop != nil {
		connection, err = connector.ConnectOnLoop(region, group, loop)
	} else {
		connection, err = r.store.Connect(region, group)
	}
	if err != nil {
		return nil, fmt.Errorf("connect to region %s: %w", workload.GetRegionName(region), err)
	}
	r.connections = append(r.connections, connection)
	return connection, nil
}

func (r *run) openConnections() error {
	for region := range r.dataset.RegionCount {
		connection, err := r.openConnection(region, r.options.ProcessIndex, nil)
		if err != nil {
			return err
		}
		if reader, hasCuts := connection.(CutReader); hasCuts {
			r.cutReaders = append(r.cutReaders, &regionReader{CutReader: reader})
		} else if len(r.options.Workload.Scans) > 0 {
			return errors.New("the workload has scans, but the store has no snapshots")
		}
	}
	for _, generator := range r.generators {
		if err := generator.openConnections(); err != nil {
			return err
		}
	}
	return nil
}

func (r *run) closeConnections() {
	for _, connection := range r.connections {
		if err := connection.Close(); err != nil {
			r.printProgress(fmt.Sprintf("close connection: %v", err))
		}
	}
}

// waitForStart prepares the generators, and sets start.
func (r *run) waitForStart(ctx context.Context) error {
	group, groupContext := errgroup.WithContext(ctx)
	for _, generator := range r.generators {
		group.Go(func() error { return generator.prepareTraffic(groupContext) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	r.start = time.Now()
	if startAt := r.options.StartAt; !startAt.IsZero() {
		delay := startAt.Sub(r.start)
		if delay < 0 {
			return fmt.Errorf("the process was ready %v after --start-at %s", -delay.Round(time.Millisecond), startAt.Format(time.RFC3339))
		}
		r.printProgress(fmt.Sprintf("waiting %v for --start-at", delay.Round(time.Second)))
		r.start = r.start.Add(delay) // Unlike startAt, this has a monotonic clock reading.
		sleepUntil(ctx, r.start)
	}
	return nil
}

func (r *run) runTraffic(ctx context.Context) {
	spec := r.options.Workload
	r.trafficContext = ctx
	if r.options.OnStart != nil {
		r.options.OnStart(r.start)
	}
	r.printProgress(fmt.Sprintf("traffic: %v of warm-up, then %v measured", spec.Warmup, spec.Duration))
	defer r.startProgress(r.describeTraffic)()
	var workers, scans sync.WaitGroup
	workers.Go(func() { r.issueRequests(ctx) })
	for entryIndex := range spec.Scans {
		scans.Go(func() { r.runScans(ctx, entryIndex) })
	}
	usage := r.measureCPU(ctx)
	workers.Wait()
	finish := r.getElapsed()
	scans.Wait()
	if ctx.Err() != nil {
		return // Callbacks may still run, and the result is discarded.
	}
	r.cutSamples.Wait()
	for cell := range r.outages {
		r.result.MaxWriteOutage = max(r.result.MaxWriteOutage, r.outages[cell].getLongestOutage(finish))
	}
	r.visitMeasurements(r.result.addMeasurements)
	usage.SendDelay = r.result.SendDelay.getPercentiles()
	r.result.Generators = []GeneratorReport{usage}
}

// issueRequests returns at the end of the run, once all requests have finished.
func (r *run) issueRequests(ctx context.Context) {
	var issuers sync.WaitGroup
	for _, pacer := range r.pacers {
		issuers.Go(func() { pacer.issueArrivals(ctx) })
	}
	if r.options.InFlight > 0 {
		for _, worker := range r.listWorkers() {
			issuers.Go(func() { worker.runClosedLoop(ctx) })
		}
	}
	issuers.Wait()
	for _, worker := range r.listWorkers() {
		if ctx.Err() == nil {
			worker.outstanding.Wait()
		}
	}
}

func (r *run) listWorkers() (workers []*worker) {
	for _, generator := range r.generators {
		workers = append(workers, generator.workers...)
	}
	return workers
}

// visitMeasurements visits each recorder once. The workers that share one are adjacent.
func (r *run) visitMeasurements(visit func(*Measurements)) {
	var visited *recorder
	for _, worker := range r.listWorkers() {
		if worker.recorder != visited {
			visited = worker.recorder
			visited.mutex.Lock()
			visit(&visited.measurements)
			visited.mutex.Unlock()
		}
	}
}

func (r *run) describeTraffic() string {
	var writeCount, readCount, errorCount, wrongAnswerCount int64
	r.visitMeasurements(func(measurements *Measurements) {
		writeCount += measurements.Writes.AchievedCount
		readCount += measurements.Reads.AchievedCount
		errorCount += measurements.WarmupErrorCount + measurements.getErrorCount()
		wrongAnswerCount += measurements.WrongAnswerCount
	})
	return fmt.Sprintf("traffic: %v of %v, %d writes and %d reads measured, %d errors, %d wrong answers",
		r.getElapsed().Round(time.Second), r.end, writeCount, readCount, errorCount, wrongAnswerCount)
}

func (r *run) getElapsed() time.Duration { return time.Since(r.start) }

func (r *run) isMeasured(elapsed time.Duration) bool {
	return elapsed >= r.options.Workload.Warmup && elapsed < r.end
}

func (r *run) printProgress(line string) {
	if r.options.Progress != nil {
		fmt.Fprintln(r.options.Progress, line)
	}
}

// startProgress prints describe periodically, until the returned function is called.
func (r *run) startProgress(describe func() string) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var printer sync.WaitGroup
	printer.Go(func() {
		for sleepUntil(ctx, time.Now().Add(progressInterval)) {
			r.printProgress(describe())
		}
	})
	return func() {
		cancel()
		printer.Wait()
	}
}

// sleepUntil returns false if ctx has ended.
func sleepUntil(ctx context.Context, instant time.Time) bool {
	const uninterruptibleDelay = 10 * time.Millisecond
	if delay := time.Until(instant); delay < uninterruptibleDelay {
		time.Sleep(delay) // The short sleeps of workers allocate no timer.
	} else {
		select {
		case <-time.After(delay):
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}

// retryUntilDone repeats attempt until it succeeds or ctx ends.
func retryUntilDone(ctx context.Context, attempt func() error) error {
	for {
		if err := attempt(); err == nil || !sleepUntil(ctx, time.Now().Add(retryDelay)) {
			return err
		}
	}
}
