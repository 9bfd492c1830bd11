// Package aggregator carries cell positions to the root. In each interval a node
// sends one report to the aggregator of its region, and the aggregator sends one
// summary toward the root leader.
//
// Every node can aggregate: it sends summaries for as long as it receives reports.
// All state is soft, and positions merge by maximum, so nodes need not agree on the
// aggregator. Nothing waits for a cell, a node or a region, or lowers a position.
//
// Sending runs on one event loop. Reports are received on any goroutine.
package aggregator

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/muralto/cutline/internal/clock"
	"github.com/muralto/cutline/internal/cut"
	"github.com/muralto/cutline/internal/directory"
	"github.com/muralto/cutline/internal/executor"
	"github.com/muralto/cutline/internal/peer"
	"github.com/muralto/cutline/internal/root/route"
)

const (
	defaultInterval = 5 * time.Millisecond
	// sendCount is the number of consecutive messages that carry a changed position.
	sendCount = 3
	// refreshRoundCount is the number of intervals between messages that carry all
	// positions. They repair longer losses.
	refreshRoundCount = 20
	// idleRoundCount is the number of intervals without a report after which a node
	// stops sending summaries.
	idleRoundCount = 5 * refreshRoundCount
)

// Endpoint is the part of peer.Endpoint that this package uses.
type Endpoint interface {
	route.Peers
	Subscribe(kind peer.Kind, handler func(from directory.NodeID, payload []byte))
	Send(to directory.NodeID, kind peer.Kind, payload []byte) bool
}

// Config holds the dependencies of Start.
type Config struct {
	Endpoint Endpoint
	Clock    clock.Clock
	Loop     executor.Executor
	// Interval is the time between messages; 0 selects 5 ms.
	Interval     time.Duration
	GetDirectory func() *directory.Directory
	// AppendReports appends the applied positions of the cells that this node leads.
	AppendReports func([]cut.Report) []cut.Report
	// GetRootLeader returns the root leader as a local root replica knows it, else 0.
	GetRootLeader func() directory.NodeID
}

// stream is a table of positions whose changes go to one destination.
type stream struct {
	table       cut.ReportTable
	destination directory.NodeID
}

// finishRound appends the positions that destination may lack to reports. isRefresh
// tells whether this is a periodic round that includes all positions.
func (s *stream) finishRound(reports []cut.Report, destination directory.NodeID) (_ []cut.Report, isRefresh bool) {
	round := s.table.GetRound()
	firstRound, isRefresh := max(round+1, sendCount)-sendCount, round%refreshRoundCount == 0
	if isRefresh || destination != s.destination {
		firstRound, s.destination = 0, destination
	}
	return s.table.FinishRound(reports, firstRound), isRefresh
}

type aggregator struct {
	config Config

	// The loop owns these fields.
	nodeStream stream
	cluster    *directory.Directory
	// candidates are the aggregators of the region in cluster, in order of preference.
	candidates   []directory.NodeID
	refreshCount int
	reports      []cut.Report
	message      []byte

	// mutex guards the fields below.
	mutex        sync.Mutex
	regionStream stream
	// activeRoundCount is the number of intervals for which summaries continue.
	activeRoundCount int
	receivedReports  []cut.Report
}

// Start subscribes to node reports, and sends messages until config.Loop stops.
func Start(config Config) {
	config.Interval = cmp.Or(config.Interval, defaultInterval)
	started := &aggregator{config: config}
	config.Endpoint.Subscribe(peer.KindNodeReport, started.receiveReport)
	config.Loop.Post(started.runRound)
}

func (a *aggregator) runRound() {
	if cluster := a.config.GetDirectory(); cluster != a.cluster {
		a.cluster, a.candidates = cluster, listCandidates(cluster, a.config.Endpoint.GetNodeID())
	}
	a.sendReport()
	a.sendSummary()
	// Aligning to multiples of the interval keeps timer latency out of the period.
	a.config.Loop.PostAfter(a.config.Interval-a.config.Clock.GetElapsed()%a.config.Interval, a.runRound)
}

// listCandidates returns the nodes in the region of self: first those with a root
// replica, then the others by ID.
func listCandidates(cluster *directory.Directory, self directory.NodeID) []directory.NodeID {
	node := cluster.GetNode(self)
	if node == nil {
		return nil
	}
	var preferred, standbys []directory.NodeID
	for _, candidate := range cluster.ListRegionNodes(node.Region) {
		if cluster.Root.HasNode(candidate) {
			preferred = append(preferred, candidate)
		} else {
			standbys = append(standbys, candidate)
		}
	}
	return append(preferred, standbys...)
}

func (a *aggregator) sendReport() {
	a.reports = a.config.AppendReports(a.reports[:0])
	a.nodeStream.table.Merge(a.reports)
	self := a.config.Endpoint.GetNodeID()
	destination := self
	if index := slices.IndexFunc(a.candidates, func(node directory.NodeID) bool {
		return route.IsReachable(a.config.Endpoint, node)
	}); index >= 0 {
		destination = a.candidates[index]
	}
	a.reports, _ = a.nodeStream.finishRound(a.reports[:0], destination)
	if destination != self {
		a.sendMessage(destination, peer.KindNodeReport)
	} else if len(a.reports) > 0 {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		a.mergeReports(a.reports)
	}
}

// receiveReport drops a malformed payload like a lost one.
func (a *aggregator) receiveReport(_ directory.NodeID, payload []byte) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	var err error
	if _, a.receivedReports, err = cut.DecodeMessage(payload, a.receivedReports[:0]); err == nil {
		a.mergeReports(a.receivedReports)
	}
}

// mergeReports requires a.mutex.
func (a *aggregator) mergeReports(reports []cut.Report) {
	a.regionStream.table.Merge(reports)
	a.activeRoundCount = idleRoundCount
}

func (a *aggregator) sendSummary() {
	a.mutex.Lock()
	isActive := a.activeRoundCount > 0
	a.activeRoundCount = max(0, a.activeRoundCount-1)
	a.mutex.Unlock()
	if !isActive {
		return
	}
	destination := a.config.GetRootLeader()
	if !route.IsReachable(a.config.Endpoint, destination) {
		destination = route.FindNearest(a.config.Endpoint, a.cluster, a.config.Endpoint.GetNodeID())
	}
	var isRefresh bool
	a.mutex.Lock()
	a.reports, isRefresh = a.regionStream.finishRound(a.reports[:0], destination)
	a.mutex.Unlock()
	a.sendMessage(destination, peer.KindRegionSummary)
	if isRefresh {
		// The destination may be unable to reach the leader, or no longer be the
		// leader, so each refresh also goes to the next root replica in rotation.
		replicas := a.cluster.Root.ListReplicas()
		a.refreshCount++
		if relay := replicas[a.refreshCount%len(replicas)].GetNode(); relay != destination && route.IsReachable(a.config.Endpoint, relay) {
			a.sendMessage(relay, peer.KindRegionSummary)
		}
	}
}

// sendMessage sends a.reports, unless there are none or destination is 0.
func (a *aggregator) sendMessage(destination directory.NodeID, kind peer.Kind) {
	if destination != 0 && len(a.reports) > 0 {
		a.message = cut.AppendMessage(a.message[:0], 0, a.reports)
		a.config.Endpoint.Send(destination, kind, a.message)
	}
}
