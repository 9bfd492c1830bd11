// Package aggregator carries cell positions to the root. In each interval a node sends one
// report to the aggregator of its group, each aggregator sends one summary to the next
// level, and the top of a region sends one toward the root leader.
//
// A second tree, on other nodes, carries the same positions at a fifth of the rate and
// reaches the leader through the nearest root replica. It bounds the lag while a failure in
// the primary tree is not yet detected, or cannot be detected by the nodes below it.
//
// Every node can aggregate at any level: it sends summaries for as long as it receives
// reports. All state is soft, and positions merge by maximum, so nodes need not agree on the
// aggregators. Nothing waits for a cell, a node or a region, or lowers a reported position.
//
// Sending runs on one event loop. Reports are received on any goroutine.
package aggregator

import (
	"cmp"
	"sync"
	"sync/atomic"
	"time"

	"github.com/muralto/cutline/internal/model/cut"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/network/peer"
	"github.com/muralto/cutline/internal/platform/clock"
	"github.com/muralto/cutline/internal/platform/executor"
	"github.com/muralto/cutline/internal/root/route"
)

const (
	defaultInterval = 5 * time.Millisecond
	// With defaultFanIn, an aggregator receives at most 3,200 messages/s.
	defaultFanIn = 16
	// The exact positions of fewer cells fit in a root entry of 1 KB.
	defaultMinRoundedCellCount = 400
	// standbyRoundCount is the number of intervals between messages of the standby tree.
	standbyRoundCount = 5
	// Each level sends 1/phaseCount of an interval after the level below, in cluster time.
	phaseCount = 5
	// sendCount is the number of consecutive messages that carry a changed position.
	sendCount = 3
	// refreshRoundCount is the number of intervals between messages that carry all
	// positions. They repair longer losses.
	refreshRoundCount = 20
	// A change of a position or of the destination is followed by fullRateRefreshCount refreshes.
	// After those, only one in quietRefreshStride is sent.
	fullRateRefreshCount = 2
	quietRefreshStride   = 5
	// idleRefreshCount is the number of refreshes without a report after which a node
	// stops sending summaries.
	idleRefreshCount = 2 * quietRefreshStride
	// maxLevelCount suffices for a region of 2^maxLevelCount nodes at any fan-in.
	maxLevelCount = 16
)

// Endpoint is the part of peer.Endpoint that this package uses.
type Endpoint interface {
	route.Peers
	Subscribe(kind peer.Kind, handler func(from directory.NodeID, payload []byte))
	Send(to directory.NodeID, kind peer.Kind, payload []byte) bool
}

// Tuning shapes the report path. Zero values select the defaults.
type Tuning struct {
	// Interval is the time between messages of the primary tree.
	Interval time.Duration
	// FanIn, at least 2, bounds the senders of one aggregator.
	FanIn int
	// MinRoundedCellCount is the size of the cluster from which busy cells round their positions.
	MinRoundedCellCount int
}

// Config holds the dependencies of Start.
type Config struct {
	Endpoint     Endpoint
	Clock        clock.Clock
	Loop         executor.Executor
	Tuning       Tuning
	CoreCount    int
	GetDirectory func() *directory.Directory
	// AppendReports appends the applied positions of the cells that this node leads.
	AppendReports func([]cut.Report) []cut.Report
	// NotifyOfPosition arranges one call of notify, on any goroutine, after the next change of
	// those positions. An idle node then needs no timer for each interval.
	NotifyOfPosition func(notify func())
	// GetRootLeader returns the root leader as this node knows it, else 0.
	GetRootLeader func() directory.NodeID
}

// Aggregator is the part of both trees that is on one node.
type Aggregator struct {
	config                      Config
	messageCount, receivedBytes atomic.Uint64

	// The loop owns these fields.
	cluster      *directory.Directory
	levels       []parents
	rounder      rounder
	refreshCount int
	reports      []cut.Report
	message      []byte

	// mutex guards the fields below.
	mutex            sync.Mutex
	primary, standby [maxLevelCount + 1]stage
	decoder          cut.MessageDecoder
	// interval is Tuning.Interval times the result of GetIntervalFactor.
	interval time.Duration
}

// stage holds the positions at one level of one tree.
type stage struct {
	stream      cut.Stream
	table       cut.ReportTable
	destination directory.NodeID
	// remainingSendCount is the number of rounds that are due. While it is positive, a timer
	// is set.
	remainingSendCount int
	// remainingRefreshCount is the number of refreshes until the stage is discarded.
	remainingRefreshCount int
	isRefreshDue          bool
	// quietRefreshCount is the number of refreshes, sent or not, since the last change.
	quietRefreshCount int
}

// startRefresh reports whether s sends the refresh that is due.
func (s *stage) startRefresh() bool {
	s.remainingRefreshCount, s.quietRefreshCount = s.remainingRefreshCount-1, s.quietRefreshCount+1
	isSent := s.quietRefreshCount <= fullRateRefreshCount || (s.quietRefreshCount-fullRateRefreshCount)%quietRefreshStride == 0
	s.isRefreshDue = s.isRefreshDue || isSent
	return isSent
}

// getRoundCount returns the number of intervals between the messages of s.
func (s *stage) getRoundCount() int {
	if s.stream.IsStandby {
		return standbyRoundCount
	}
	return 1
}

// Start subscribes to reports, and sends messages until config.Loop stops.
func Start(config Config) *Aggregator {
	tuning := &config.Tuning
	tuning.Interval, tuning.FanIn = cmp.Or(tuning.Interval, defaultInterval), cmp.Or(tuning.FanIn, defaultFanIn)
	tuning.MinRoundedCellCount = cmp.Or(tuning.MinRoundedCellCount, defaultMinRoundedCellCount)
	a := &Aggregator{config: config, interval: tuning.Interval}
	for level := range a.primary {
		a.primary[level].stream = cut.Stream{Origin: config.Endpoint.GetNodeID(), Level: uint8(level)}
		a.standby[level].stream = cut.Stream{Origin: config.Endpoint.GetNodeID(), Level: uint8(level), IsStandby: true}
	}
	config.Endpoint.Subscribe(peer.KindNodeReport, a.receiveReport)
	config.Loop.Post(a.refreshStages)
	return a
}

// GetReceivedTotals returns the number and the size of the messages from other nodes.
func (a *Aggregator) GetReceivedTotals() (messageCount, byteCount uint64) {
	return a.messageCount.Load(), a.receivedBytes.Load()
}

// getDelay returns the time until the next round of s. Rounds are aligned to cluster time,
// so with synchronized clocks a report passes all levels within one interval. It requires a.mutex.
func (a *Aggregator) getDelay(s *stage) time.Duration {
	now, _ := a.config.Clock.GetClusterTime()
	interval := a.interval
	period, phase := interval*time.Duration(s.getRoundCount()), interval*time.Duration(s.stream.Level)/phaseCount
	if s.stream.IsStandby {
		// The primary round collects the positions for both trees.
		phase += interval / (2 * phaseCount)
	}
	return period - (time.Duration(now)*time.Microsecond-phase)%period
}

// scheduleRounds makes s run at least roundCount more rounds. It requires a.mutex.
func (a *Aggregator) scheduleRounds(s *stage, roundCount int) {
	if s.remainingSendCount == 0 {
		a.config.Loop.PostAfter(a.getDelay(s), func() { a.runRound(s) })
	}
	s.remainingSendCount = max(s.remainingSendCount, roundCount)
}

// recordMerge follows a merge into the table of s. It requires a.mutex.
func (a *Aggregator) recordMerge(s *stage, isChanged bool) {
	if s.remainingRefreshCount = idleRefreshCount; isChanged {
		s.quietRefreshCount = 0
		a.scheduleRounds(s, sendCount)
	}
}

// HandleRootLeaderChange sends the summary of an idle region to the new leader without waiting
// for a refresh. It is safe for concurrent use.
func (a *Aggregator) HandleRootLeaderChange() {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for level := range a.primary {
		if s := &a.primary[level]; s.remainingRefreshCount > 0 {
			a.scheduleRounds(s, 1)
		}
	}
}

// refreshStages makes each stage that is in use send all its positions.
func (a *Aggregator) refreshStages() {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.primary[0].remainingRefreshCount = idleRefreshCount
	for level := range a.primary {
		for _, s := range []*stage{&a.primary[level], &a.standby[level]} {
			if s.remainingRefreshCount > 0 {
				if s.startRefresh() {
					s.table.RemoveCells(a.config.GetDirectory().ListRecentMergedCells())
					a.scheduleRounds(s, 1)
				}
			} else if s.remainingSendCount == 0 {
				*s = stage{stream: s.stream}
			}
		}
	}
	a.config.Loop.PostAfter(executor.GetAlignedDelay(a.config.Clock, refreshRoundCount*a.config.Tuning.Interval, 0), a.refreshStages)
}

func (a *Aggregator) updatePlan(cluster *directory.Directory) {
	a.cluster = cluster
	a.levels = planTree(cluster, a.config.Endpoint.GetNodeID(), a.config.Tuning.FanIn)
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.interval = a.config.Tuning.Interval * time.Duration(GetIntervalFactor(cluster, a.config.CoreCount))
}

func (a *Aggregator) runRound(s *stage) {
	if cluster := a.config.GetDirectory(); cluster != a.cluster {
		a.updatePlan(cluster)
	}
	if s == &a.primary[0] {
		a.collectPositions()
	}
	a.sendStage(s)
}

// collectPositions merges the positions of the cells that this node leads into level 0.
func (a *Aggregator) collectPositions() {
	a.mutex.Lock()
	isLastRound := a.primary[0].remainingSendCount == 1
	a.mutex.Unlock()
	if isLastRound {
		a.config.NotifyOfPosition(func() {
			a.mutex.Lock()
			defer a.mutex.Unlock()
			a.scheduleRounds(&a.primary[0], sendCount)
		})
	}
	a.reports = a.config.AppendReports(a.reports[:0])
	if tuning := &a.config.Tuning; len(a.cluster.Cells) >= tuning.MinRoundedCellCount {
		a.rounder.roundReports(a.reports, tuning.Interval)
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.recordMerge(&a.primary[0], a.primary[0].table.Merge(a.reports))
	a.recordMerge(&a.standby[0], a.standby[0].table.Merge(a.reports))
}

func (a *Aggregator) receiveReport(_ directory.NodeID, payload []byte) {
	a.messageCount.Add(1)
	a.receivedBytes.Add(uint64(len(payload)))
	a.mergeMessage(payload)
}

// mergeMessage drops a malformed message like a lost one.
func (a *Aggregator) mergeMessage(message []byte) {
	header, err := cut.DecodeHeader(message)
	if err != nil || header.Level >= maxLevelCount {
		return
	}
	target := &a.primary[header.Level+1]
	if header.IsStandby {
		target = &a.standby[header.Level+1]
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if isChanged, err := a.decoder.MergeInto(&target.table, message); err == nil {
		a.recordMerge(target, isChanged)
	}
}

// sendStage sends the positions of s that its destination may lack.
func (a *Aggregator) sendStage(s *stage) {
	endpoint, isTop := a.config.Endpoint, int(s.stream.Level) >= len(a.levels)
	destination := a.selectDestination(s.stream)
	isRelayed := isTop && !s.stream.IsStandby && destination != a.config.GetRootLeader()
	a.mutex.Lock()
	if isRelayed || destination == 0 || destination != s.destination {
		s.quietRefreshCount = 0
	}
	firstRound, isRefresh := max(s.table.GetRound()+1, sendCount)-sendCount, s.isRefreshDue
	if isRefresh || destination != s.destination {
		firstRound, s.destination = 0, destination
	}
	a.message = s.table.FinishRoundAsMessage(a.message[:0], s.stream, firstRound)
	remainingCount := s.remainingSendCount - 1
	if s.isRefreshDue, s.remainingSendCount = false, 0; remainingCount > 0 {
		a.scheduleRounds(s, remainingCount)
	}
	a.mutex.Unlock()
	switch {
	case len(a.message) == 0 || destination == 0:
	case !isTop && destination == endpoint.GetNodeID():
		a.mergeMessage(a.message)
	case !isTop:
		endpoint.Send(destination, peer.KindNodeReport, a.message)
	default:
		endpoint.Send(destination, peer.KindRegionSummary, a.message)
		if isRefresh {
			a.sendThroughNextReplica(destination)
		}
	}
}

// selectDestination returns 0 if no root replica is reachable from the top of a tree.
func (a *Aggregator) selectDestination(stream cut.Stream) directory.NodeID {
	endpoint := a.config.Endpoint
	if int(stream.Level) >= len(a.levels) {
		if leader := a.config.GetRootLeader(); !stream.IsStandby && route.IsReachable(endpoint, leader) {
			return leader
		}
		return route.FindNearest(endpoint, a.cluster)
	}
	candidates := a.levels[stream.Level].primary
	if stream.IsStandby {
		candidates = a.levels[stream.Level].standby
	}
	for _, candidate := range candidates {
		if route.IsReachable(endpoint, candidate) {
			return candidate
		}
	}
	return endpoint.GetNodeID()
}

// sendThroughNextReplica sends a.message to the next root replica in rotation, because
// destination may be unable to reach the leader, or no longer be the leader.
func (a *Aggregator) sendThroughNextReplica(destination directory.NodeID) {
	replicas := a.cluster.Root.ListReplicas()
	a.refreshCount++
	if relay := replicas[a.refreshCount%len(replicas)].GetNode(); relay != destination && route.IsReachable(a.config.Endpoint, relay) {
		a.config.Endpoint.Send(relay, peer.KindRegionSummary, a.message)
	}
}
