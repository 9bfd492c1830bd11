// Package gateway handles client requests on any node: it validates them, routes
// them to a replica, and retries them until their timeout. Replicas, links to peers and
// the retry queue each bound what they hold, and refuse more.
//
// A write keeps its request ID and deadline on every attempt, so it takes effect at
// most once. It ends as refused only if no attempt can have been proposed.
//
// Operations on keys run on the FrontEnd of a client loop. All methods of Gateway are safe
// for concurrent use and never block. Each done callback runs exactly once, on any goroutine
// and possibly inline, and must not block.
package gateway

import (
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/cpu"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/cell/replica"
	"github.com/muralto/cutline/internal/consensus/multiraft"
	"github.com/muralto/cutline/internal/control/health"
	"github.com/muralto/cutline/internal/flow"
	"github.com/muralto/cutline/internal/model/cut"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/network/peer"
	"github.com/muralto/cutline/internal/platform/clock"
	"github.com/muralto/cutline/internal/platform/executor"
)

// largeNodeLoopCount is the number of client loops of a node with 8 cores.
const largeNodeLoopCount = 4

// Root resolves snapshots.
type Root interface {
	FindCachedCut(number uint64, now time.Duration) *cut.Cut
	GetCut(request *cutlinev1.GetCutRequest, timeout time.Duration, done func(*cutlinev1.Cut, error))
	GetPin(name string, timeout time.Duration, done func(*cutlinev1.Pin, error))
}

// Config holds the dependencies of a Gateway.
type Config struct {
	Endpoint *peer.Endpoint
	Host     *multiraft.Host
	Replicas *replica.Manager
	Root     Root
	Clock    clock.Clock
	Loop     executor.Executor
	// Background paces scans and bulk writes, and receives the latencies of other requests.
	Background *flow.Scheduler
	// ClientLoops are those of Endpoint. There is at least one.
	ClientLoops []executor.Loop
	// GetUnconfirmedDowntime is clock.Cluster.GetUnconfirmedDowntime.
	GetUnconfirmedDowntime func() time.Duration
	// GetDiskFreeBytes is safe for concurrent use.
	GetDiskFreeBytes func() int64
	// BuildHealthReport is safe for concurrent use.
	BuildHealthReport func() health.Report
	// StatusWorkers is serial, and combines the answers for a status. The loop that receives those also carries cuts.
	StatusWorkers executor.Executor
	// RefreshDirectory asks the root for a newer directory, and calls done within a second, on any goroutine. It is
	// safe for concurrent use.
	RefreshDirectory func(done func())
	// Random is used only during New.
	Random *rand.Rand
}

// Gateway is the request handler of one node.
type Gateway struct {
	config Config
	self   directory.NodeID
	routes atomic.Pointer[routingTable]
	// lineage is written under the mutex of sources.
	lineage atomic.Pointer[cutlinev1.Lineage]
	// nextExtraSampleAt is an elapsed time.
	nextExtraSampleAt atomic.Int64

	// frontEnds has an element for each of Config.ClientLoops.
	frontEnds     []*FrontEnd
	failedRetries failedRetries

	_ cpu.CacheLinePad

	submissionCount atomic.Uint64
	// nextUnreachableLookupAt is an elapsed time.
	nextUnreachableLookupAt atomic.Int64

	sources     routeSources
	largeWrites largeWriteBudget
	// deferredBytes is the size of the deferredWrites of all loops.
	deferredBytes atomic.Int64
	localReads    localReads
	// slowSources tracks the reads of history from peers.
	slowSources    *peer.SlowPeers
	pairedFailures pairedFailures
	// remotePageCount counts the pending pages that share remotePageWindowBytes.
	remotePageCount atomic.Int64
	// pageWindows maps the directory.NodeID of each source of those pages to its *flow.PageWindow.
	pageWindows sync.Map
	// scanWindows maps each source of the pages of scans to its *scanWindows.
	scanWindows sync.Map

	admission nodeAdmission

	_          cpu.CacheLinePad
	statistics Statistics
}

// New returns a Gateway that is registered with config.Endpoint.
func New(config Config, initial *directory.Directory) *Gateway {
	g := &Gateway{config: config, self: config.Endpoint.GetNodeID(), slowSources: peer.NewSlowPeers(config.Endpoint, config.Clock)}
	if len(config.ClientLoops) >= largeNodeLoopCount {
		// A node with 8 cores or more serves such a queue quickly, and its network alone may hold it.
		g.admission.reads.MinQueueBytes = flow.LargeQueueBytes
		g.admission.writes.MinQueueBytes = flow.LargeQueueBytes
	}
	g.SetDirectory(initial)
	for index := range config.ClientLoops {
		g.frontEnds = append(g.frontEnds, g.newFrontEnd(config.Endpoint.GetPort(peer.RoleClient, index)))
	}
	config.Endpoint.SubscribeLoss(g.handlePeerLoss)
	config.Endpoint.Serve(peer.MethodReadPage, g.servePage)
	config.Endpoint.Serve(peer.MethodReadChanges, g.serveChanges)
	config.Endpoint.Serve(peer.MethodStatus, g.serveStatus)
	config.Endpoint.Serve(peer.MethodRoute, g.serveRoute)
	config.Endpoint.Serve(peer.MethodFindMerge, g.serveFindMerge)
	config.Endpoint.Serve(peer.MethodSplit, g.serveSplit)
	config.Endpoint.Serve(peer.MethodAuthoredSplit, g.serveAuthoredSplit)
	g.watchPairedNodes()
	executor.RepeatAligned(config.Loop, config.Clock, pairedWatchInterval, 0, g.watchPairedNodes)
	executor.RepeatAligned(config.Loop, config.Clock, maxProbeInterval, 0, g.probeMirroredCells)
	return g
}

// GetClusterTime returns the node's cluster time, or 0 while it is not valid.
func (g *Gateway) GetClusterTime() int64 {
	if now, isValid := g.config.Clock.GetClusterTime(); isValid {
		return now
	}
	return 0
}

// GetFrontEnd returns the FrontEnd of loop, which is one of Config.ClientLoops.
func (g *Gateway) GetFrontEnd(loop executor.Loop) *FrontEnd {
	return g.frontEnds[slices.Index(g.config.ClientLoops, loop)]
}

func (g *Gateway) handlePeerLoss(node directory.NodeID) {
	for _, front := range g.frontEnds {
		front.port.GetLoop().Post(func() { front.handlePeerLoss(node) })
	}
}
