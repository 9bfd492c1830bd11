// Package client is the Go client of Cutline.
//
// A Client sends all operations on keys over one batched stream to one node, and
// keeps a standby connection to a second node. At a high rate it also sends them to the
// endpoints that have the replicas of their keys. It retries by itself, hedges the
// calls of a node that stalls, and changes nodes when one fails, lags, is stopping or keeps refusing.
//
// A write takes effect at most once, because every attempt carries the same request
// ID and deadline. It fails with [ErrRefused] only if no attempt took or will take
// effect, and otherwise with [ErrOutcomeUnknown]. Each write gets a revision above
// every revision that the Client had seen when the write was submitted.
//
// All methods are safe for concurrent use. Internally, one mutex guards the state of
// a Client, including its endpoints, connections and calls; callbacks run without it.
package client

import (
	"cmp"
	"context"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/cpu"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/flow"
	"github.com/muralto/cutline/internal/network/clientenv"
	"github.com/muralto/cutline/internal/platform/certificates"
	"github.com/muralto/cutline/internal/platform/executor"
)

const defaultMaxOutstanding = 1 << 16

// Config configures a Client.
type Config struct {
	// Endpoints holds the HOST:PORT addresses of nodes, in order of preference.
	Endpoints []string
	// ClusterID, as `cutline status` prints it, makes the Client ignore the nodes of other clusters. With TLS the
	// default is the cluster that the certificate names, or else that of its authority. Without TLS it is required
	// unless all Endpoints are on loopback, where the default is the cluster of the first node that answers.
	ClusterID string
	// Timeout limits a call whose context has no deadline, and the time that an
	// iterator or a digest may spend without progress. The default is 10 s.
	Timeout time.Duration
	// MaxOutstanding bounds the unfinished operations on keys. Further operations
	// fail at once with ErrRefused. The default is 65,536.
	MaxOutstanding int
	// SendInterval is how long an operation may wait for a larger batch while earlier ones are in flight.
	// A negative value sends each operation at once. By default there is no interval: a batch waits until the
	// node has received the previous ones, which adapts to the load and the network. An interval of 1 ms
	// saves CPU time on a fast network, for a higher median latency (journal/client-window.md).
	SendInterval time.Duration
	// UseGRPCStream sends operations on keys over gRPC instead of plain frames. It is off
	// by default because it costs both sides more CPU (journal/client-stream.md). Set it if
	// the endpoints are gRPC proxies.
	UseGRPCStream bool
	// FollowRedirects lets a busy node move the Client to a node of its region that is not in
	// Endpoints; among Endpoints it always may. It does the same for the direct routes of a fast Client.
	// New nodes thereby get their share of the requests. It
	// is off by default because it needs the advertised addresses of all nodes to be reachable, as they
	// are not behind a proxy or a tunnel (journal/balancer.md).
	FollowRedirects bool
	// TLS enables mutual TLS. The files are read again for each new connection, so they may
	// be replaced at any time; while they are inconsistent, the previous ones stay in use.
	TLS TLSFiles

	// restoreAttempt is set by NewRestoreClient.
	restoreAttempt string
}

// Client is a connection to a cluster. It starts no goroutine before its first call.
type Client struct {
	config Config
	// certificates is nil without TLS.
	certificates *certificates.Store
	// getElapsed reads the monotonic clock. All times in this package are its values.
	getElapsed func() time.Duration
	// getWallTime only shows that the monotonic clock has stopped.
	getWallTime func() time.Time
	random      *rand.Rand
	// simulation is nil outside the simulation.
	simulation *clientenv.Environment
	// loop is set by NewOnLoop.
	loop            executor.Loop
	highestRevision atomic.Int64
	ownWrites       ownWrites
	lostRevisions   lostRevisions
	// directoryVersion is the highest that SetRule or a change of a node has returned.
	directoryVersion atomic.Int64
	cluster          *clusterBinding
	// pinReleases is read-locked for each pin of KeepSnapshot, and each lease of a failed call, that is being released.
	pinReleases  sync.RWMutex
	watchStreams watchStreamSet
	lockQueues   lockQueueSet
	replicaNodes replicaNodeSet
	lagProber    lagProber
	streamInputs streamInputSet
	// feedShare is the scanShare of change feeds, which have their own limit.
	scanShare, feedShare scanShare
	// immediateCallbackCount is the number of calls of runImmediateCallbacks in progress, on all goroutines.
	immediateCallbackCount atomic.Int64
	_                      cpu.CacheLinePad
	// submitted is the newest of the blocking calls that wait for admitCall.
	submitted atomic.Pointer[call]
	_         cpu.CacheLinePad

	mutex     sync.Mutex
	isClosed  bool
	endpoints []*endpoint
	// primary and standby are the best two ready connections; either may be nil.
	primary, standby *connection
	directRoutes     directRoutes
	// lineage is the latest that any node has reported, or nil.
	lineage *cutlinev1.Lineage
	// baseline judges the scores of all connections.
	baseline    flow.PeerBaseline
	hedgeBudget flow.HedgeBudget
	// ignoresScores is set by tests whose expectations must not depend on the speed of their machine.
	ignoresScores bool
	// lingering holds the closed connections whose channels stay open until their changes end.
	lingering []*connection
	// connectionError describes the latest failure of a connection.
	connectionError string
	// hasAuthenticated is set once any node has responded.
	hasAuthenticated bool
	// connectionsChanged is closed and replaced whenever connections are reselected.
	connectionsChanged chan struct{}
	// waiterCount is the number of goroutines that wait for connectionsChanged.
	waiterCount int

	outstandingCount int
	// excessCount counts the submissions towards yieldCallCount.
	excessCount int
	retryBudget retryBudget
	// backlogs holds the small and the large calls that wait for a connection or a window.
	backlogs [2]backlog
	// delayed holds the calls that wait for their backoff to end.
	delayed retryHeap
	// throttled holds the calls that wait for the retry budget or a success, after their backoff.
	throttled callQueue
	// throttleDebtBytes is the size of the throttled calls that were released in excess of the served calls.
	throttleDebtBytes int
	failures          failureCache
	// limitFailure is the error of a call beyond Config.MaxOutstanding.
	limitFailure *cutlinev1.Error
	// These delimit the list of the calls whose callbacks unlockAndFlush must run.
	firstFinished, lastFinished *call
	// due holds the connections on which unlockAndFlush must send.
	due []*connection

	// timer runs handleTimer at timerAt. It is nil before the first call.
	timer      timer
	timerAt    time.Duration
	lastTickAt time.Duration
	// pausedTime is the total time through pauseEndAt in which the process did not run.
	pausedTime, pauseEndAt time.Duration
}

// New returns a Client for the cluster at config.Endpoints. It connects on first use.
func New(config Config) (*Client, error) {
	switch {
	case len(config.Endpoints) == 0:
		return nil, newInvalidError("no endpoints are configured")
	case config.Timeout < 0:
		return nil, newInvalidError("timeout is %v; it must not be negative", config.Timeout)
	case config.MaxOutstanding < 0:
		return nil, newInvalidError("MaxOutstanding is %d; it must not be negative", config.MaxOutstanding)
	}
	config.Timeout = cmp.Or(config.Timeout, cutlinev1.DefaultTimeout)
	config.MaxOutstanding = cmp.Or(config.MaxOutstanding, defaultMaxOutstanding)
	store, err := certificates.Load(config.TLS)
	if err != nil {
		return nil, newInvalidError("load the TLS files: %v", err)
	}
	c := &Client{config: config, certificates: store, random: processRandom, connectionsChanged: make(chan struct{})}
	c.limitFailure = cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_OVERLOADED,
		"the client has reached its limit of %d outstanding operations", config.MaxOutstanding)
	startTime := time.Now()
	c.getElapsed = func() time.Duration { return time.Since(startTime) }
	c.getWallTime = time.Now
	for _, address := range config.Endpoints {
		if _, port, err := net.SplitHostPort(address); err != nil || port == "" {
			return nil, newInvalidError("endpoint %q does not have the form HOST:PORT", address)
		}
		c.endpoints = append(c.endpoints, &endpoint{address: address})
	}
	c.cluster, err = newClusterBinding(config, store)
	if err != nil {
		return nil, err
	}
	return c, nil
}

// Close closes all connections and fails all unfinished calls. A write that was in
// flight fails with ErrOutcomeUnknown. It first waits, for at most 4 s, until the pins of
// finished scans are released.
func (c *Client) Close() error {
	defer c.lagProber.closeChannels()
	c.pinReleases.Lock()
	c.pinReleases.Unlock() //nolint:staticcheck // The lock only waits.
	c.mutex.Lock()
	defer c.unlockAndFlush()
	if c.isClosed {
		return nil
	}
	c.isClosed = true
	c.replicaNodes.closeChannels()
	if c.timer != nil {
		c.timer.Stop()
	}
	for _, target := range c.endpoints {
		if target.connection != nil {
			c.closeConnection(target.connection, closedReason)
		}
	}
	for _, closed := range c.lingering {
		closed.cancel()
	}
	abandonClosedCall := func(pending *call) { c.abandonCall(pending, closedReason) }
	for _, pending := range c.delayed {
		abandonClosedCall(pending)
	}
	c.delayed = nil
	c.failBacklogs(endOfTime, abandonClosedCall)
	c.throttled.removeCalls(endOfTime, abandonClosedCall)
	close(c.connectionsChanged)
	return nil
}

// GetHighestRevision returns the highest revision in any response so far. Pass it
// to another service, which uses AfterRevision to order its writes after it.
func (c *Client) GetHighestRevision() int64 { return c.highestRevision.Load() }

func (c *Client) observeRevision(revision int64) { storeMaximum(&c.highestRevision, revision) }

func storeMaximum(maximum *atomic.Int64, value int64) {
	for {
		previous := maximum.Load()
		if value <= previous || maximum.CompareAndSwap(previous, value) {
			return
		}
	}
}

// getTimeout returns the time that a call with ctx may take.
func (c *Client) getTimeout(ctx context.Context) time.Duration {
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		return max(time.Until(deadline), time.Nanosecond)
	}
	return c.config.Timeout
}

// unlockAndFlush releases the mutex, runs the callbacks of the finished calls, and then sends the requests
// that are due, together with the operations that those callbacks have submitted.
func (c *Client) unlockAndFlush() {
	var dueBuffer [targetConnectionCount]*connection
	due := append(dueBuffer[:0], c.due...)
	c.due = c.due[:0]
	finished := c.takeFinishedCalls()
	c.mutex.Unlock()
	runCallbacks(finished)
	for _, carrier := range due {
		carrier.transport.startSending()
	}
}

// GetTimeout returns Config.Timeout, or its default.
func (c *Client) GetTimeout() time.Duration { return c.config.Timeout }
