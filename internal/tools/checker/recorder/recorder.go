// Package recorder runs clients against a cluster and records a checker.History.
//
// It injects no faults. It writes only keys that contain a new random tag, inside
// every cell, and leaves them in the cluster. One mutex guards the history and all
// state that clients share. Timestamps are taken before a request is sent and after
// its response has arrived.
package recorder

import (
	"cmp"
	"context"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/internal/tools/checker"
)

// Defaults of Config.
const (
	DefaultClientCount     = 16
	DefaultRecoveryTimeout = 2 * time.Minute
	DefaultRecordRate      = 20_000
)

const (
	tagPrefix      = "check-"
	requestTimeout = 3 * time.Second
	// sessionDuration is how long a client uses one node, on average.
	sessionDuration = 4 * time.Second
	// burstInterval is how often the record budget is refilled. Clients use it up at
	// full speed, so that requests overlap even at a low rate.
	burstInterval = 200 * time.Millisecond
	retryInterval = 20 * time.Millisecond
)

// Config configures a Recorder.
type Config struct {
	Endpoints []string
	// ClusterID selects the cluster of all clients. The default is the one that returns the first status.
	ClusterID string
	// TLS, if set, holds the files of an administrator of all keys.
	TLS client.TLSFiles
	// ClientCount is the number of clients that use single keys, at least one per
	// region. A quarter as many read cuts and snapshots, as many read feeds, as many
	// use transactions, as many use leases, an eighth as many write batches of rows, and as
	// many read with bounds.
	ClientCount int
	// Seed determines the choices of each client, but not their interleaving.
	Seed uint64
	// RecordRate limits the requests, rows and ranges that are recorded per second.
	// Recording and verifying take about 750 bytes of memory for each.
	RecordRate int
	// SplitCount splits are requested, SplitInterval apart.
	SplitCount    int
	SplitInterval time.Duration
	// With several regions, keys move between them MoveCount times, MoveInterval apart.
	MoveCount    int
	MoveInterval time.Duration
	// AccountCount is 0, or at least 2. It is the number of accounts, in as many cells, among which a quarter as many
	// clients transfer amounts. The run declares a prefix of each such cell for transactions across cells, for good.
	AccountCount int
	// Retention is the cluster's retention window, or 0 if it is not known. If set, some keys of
	// the run get rules with a longer one.
	Retention time.Duration
	// RecoveryTimeout bounds the wait for the first status, and for the final reads.
	RecoveryTimeout time.Duration
}

// Recorder is one run of the workload.
type Recorder struct {
	config       Config
	tag          string
	startTime    time.Time
	stopWorkload context.CancelFunc
	workers      sync.WaitGroup
	// Constant after Start.
	endpointsByRegion map[string][]string
	cells             []*cellKeys
	txnCells          []*txnCell
	splitCount        atomic.Int64
	moves             moveState

	mutex       sync.Mutex
	history     checker.History
	recordCount int
	status      *cutlinev1.Status
	// highestRevision is that of the newest acknowledged write.
	highestRevision int64
	snapshots       snapshotPool
	pins            pinSet
	windows         windowRules
	transfers       transferState
}

func (r *Recorder) newClient(endpoints []string, timeout time.Duration) (*client.Client, error) {
	return client.New(client.Config{Endpoints: endpoints, ClusterID: r.config.ClusterID, Timeout: timeout, TLS: r.config.TLS})
}

// Start waits for the status of the cluster, and starts the clients. They run until
// ctx ends or Finish is called, which the caller must do in either case.
func Start(ctx context.Context, config Config) (*Recorder, error) {
	config.ClientCount = cmp.Or(config.ClientCount, DefaultClientCount)
	config.RecordRate = cmp.Or(config.RecordRate, DefaultRecordRate)
	config.RecoveryTimeout = cmp.Or(config.RecoveryTimeout, DefaultRecoveryTimeout)
	r := &Recorder{
		config: config, tag: tagPrefix + strings.ToLower(cryptorand.Text()[:8]),
		history: checker.History{Retention: config.Retention}, endpointsByRegion: map[string][]string{},
	}
	statusClient, err := r.newClient(config.Endpoints, config.RecoveryTimeout)
	if err != nil {
		return nil, err
	}
	r.status, err = statusClient.GetStatus(ctx)
	if err = errors.Join(err, statusClient.Close()); err != nil {
		return nil, fmt.Errorf("get the status of the cluster: %w", err)
	}
	r.config.ClusterID = r.status.ClusterId
	for _, node := range r.status.Nodes {
		if endpoints := r.endpointsByRegion[node.Region]; node.Endpoint != "" && !slices.Contains(endpoints, node.Endpoint) {
			r.endpointsByRegion[node.Region] = append(endpoints, node.Endpoint)
		}
	}
	r.cells = buildCellKeys(r.status, r.tag)
	if len(r.cells) == 0 || len(r.endpointsByRegion) == 0 {
		return nil, fmt.Errorf("the status has %d usable cells and %d regions; both must be positive", len(r.cells), len(r.endpointsByRegion))
	}

	r.txnCells = selectTxnCells(r.cells)
	r.history.HasTransfers = config.AccountCount > 0
	r.transfers.cells = selectTransferCells(r.cells, config.AccountCount)
	ctx, r.stopWorkload = context.WithCancel(ctx)
	r.startTime = time.Now()
	regions := slices.Sorted(maps.Keys(r.endpointsByRegion))
	clientIndex := 0
	startClients := func(count int, runStep func(*worker, context.Context) checker.Outcome) {
		for index := range max(count, len(regions)) {
			w := r.newWorker(clientIndex, regions[index%len(regions)])
			r.workers.Go(func() { w.runSessions(ctx, runStep) })
			clientIndex++
		}
	}
	startClients(config.ClientCount, (*worker).runKeyStep)
	startClients(config.ClientCount/4, (*worker).runSnapshotStep)
	startClients(config.ClientCount/4, (*worker).runFeedStep)
	startClients(config.ClientCount/4, (*worker).runTxnStep)
	startClients(config.ClientCount/8, (*worker).runRowsStep)
	startClients(config.ClientCount/4, (*worker).runLeaseStep)
	if config.AccountCount > 0 {
		startClients(max(config.ClientCount/4, 2), (*worker).runTransferStep)
	}
	if config.SplitCount > 0 {
		splitter := r.newWorker(clientIndex, regions[int(config.Seed%uint64(len(regions)))])
		r.workers.Go(func() { splitter.runSessions(ctx, (*worker).runSplitStep) })
	}
	if config.MoveCount > 0 && len(regions) > 1 {
		mover := r.newWorker(clientIndex+1, regions[0])
		r.workers.Go(func() { mover.runSessions(ctx, (*worker).runMoveStep) })
	}
	// The splitter and the mover have the next two indexes.
	clientIndex += 2
	startClients(config.ClientCount/8, (*worker).runBoundedStep)
	return r, nil
}

// GetTag returns the string that all keys and pins of this run contain.
func (r *Recorder) GetTag() string { return r.tag }

// GetRecordCount returns the number of requests, rows and ranges recorded so far.
func (r *Recorder) GetRecordCount() int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.recordCount
}

func (r *Recorder) getTimestamp() checker.Timestamp {
	return checker.Timestamp(r.startTime.UnixNano() + time.Since(r.startTime).Nanoseconds())
}

func (r *Recorder) hasRecordBudget() bool {
	allowedDuration := time.Since(r.startTime).Truncate(burstInterval) + burstInterval
	return float64(r.GetRecordCount()) < allowedDuration.Seconds()*float64(r.config.RecordRate)
}

// worker is one sequential client. Its fields belong to its goroutine.
type worker struct {
	*Recorder
	index  int
	region string
	// name identifies the worker and its preferred node in the history.
	name              string
	random            *rand.Rand
	client            *client.Client
	localCells        []*cellKeys
	valueCount        int
	feedCount         int
	splitAttemptCount int
	// lastRowWrite is the worker's last acknowledged write of rows, or nil.
	lastRowWrite     *checker.Operation
	repeatableWrites []rowWrite
}

func (r *Recorder) newWorker(index int, region string) *worker {
	return &worker{
		Recorder: r, index: index, region: region, random: rand.New(rand.NewPCG(r.config.Seed, uint64(index))),
		localCells: slices.DeleteFunc(slices.Clone(r.cells), func(cell *cellKeys) bool { return cell.region != region }),
	}
}

// runSessions calls runStep until ctx ends, and connects anew every few seconds, so
// that restarted nodes get clients again.
func (w *worker) runSessions(ctx context.Context, runStep func(*worker, context.Context) checker.Outcome) {
	for ctx.Err() == nil {
		endpoints := w.listEndpoints(w.region)
		w.random.Shuffle(len(endpoints), func(i, j int) { endpoints[i], endpoints[j] = endpoints[j], endpoints[i] })
		// A client that cannot change nodes keeps asking an isolated or deposed one.
		if w.random.IntN(3) == 0 {
			endpoints = endpoints[:1]
		}
		w.name = fmt.Sprintf("%d@%s", w.index, endpoints[0])
		var err error
		if w.client, err = w.newClient(endpoints, requestTimeout); err != nil {
			w.addFailure(fmt.Errorf("create a client for %v: %w", endpoints, err))
			return
		}
		sessionEnd := time.Now().Add(sessionDuration/2 + time.Duration(w.random.Int64N(int64(sessionDuration))))
		for ctx.Err() == nil && time.Now().Before(sessionEnd) {
			if !w.hasRecordBudget() {
				sleepWithContext(ctx, burstInterval-time.Since(w.startTime)%burstInterval)
			} else if outcome := runStep(w, ctx); outcome == checker.OutcomeRefused || outcome == checker.OutcomeInvalid {
				sleepWithContext(ctx, retryInterval)
			}
		}
		_ = w.client.Close() // no request is in flight
	}
}

// chooseCell prefers the worker's region, so that remote latency and partitions do
// not occupy all clients.
func (w *worker) chooseCell() *cellKeys {
	if len(w.localCells) > 0 && w.random.IntN(20) != 0 {
		return chooseElement(w.random, w.localCells)
	}
	return chooseElement(w.random, w.cells)
}

func (r *Recorder) addFailure(err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.history.Failures = append(r.history.Failures, err.Error())
}

func chooseElement[T any](random *rand.Rand, elements []T) T {
	return elements[random.IntN(len(elements))]
}

func sleepWithContext(ctx context.Context, duration time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
}
