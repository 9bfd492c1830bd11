package peer

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/muralto/cutline/internal/flow"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/platform/codec"
)

// A node cannot measure its own delays, so each ping tells it the round trip that the sender observes.
// Each pong carries what most of those senders agree on, the node's fsync latency and its penalty. A
// node compares its own report with those of its region, and so all peers see one penalty for it.
// A penalty is only a preference: work that no other node can take stays.

// peerSpeed is what this node knows about the speed of one peer.
type peerSpeed struct {
	// penalty is that of report, until the peer is no longer watched.
	penalty atomic.Uint32

	// mutex guards the remaining fields.
	mutex      sync.Mutex
	roundTrips flow.RoundTripWindow
	report     flow.NodeReport
	reportedAt time.Duration
	// observedRoundTrip is the peer's measurement of this node.
	observedRoundTrip time.Duration
	observedAt        time.Duration
	// cpuShortage is that of the ping at observedAt.
	cpuShortage time.Duration
}

// SpeedStatus is the result of a node's last comparison with its region.
type SpeedStatus struct {
	flow.NodeReport
	MedianRoundTrip   time.Duration
	MedianSyncLatency time.Duration
	MedianLoopDelay   time.Duration
	// DemotionCount counts the demotions since the start of the process.
	DemotionCount uint64
	// IsSaturated is set if Penalty is that of flow.Saturation.
	IsSaturated bool
	// HasFailedChannels is set if channels to several peers have failed since Penalty was last 0.
	HasFailedChannels bool
}

// GetMedianAnswerDelay is flow.NodeReport.GetAnswerDelay for the region.
func (s SpeedStatus) GetMedianAnswerDelay() time.Duration {
	return s.MedianRoundTrip + s.MedianLoopDelay
}

// minEvictionDelay is the least delay, beyond the median of its region, for which a saturated node gives up the root.
const minEvictionDelay = 50 * time.Millisecond

// EvictsWideGroups reports whether the node is too slow to lead a group that spans regions, or to hold a root replica.
// Moving either takes several round trips between regions, and the root may itself be what saturates its node.
func (s SpeedStatus) EvictsWideGroups() bool {
	hasShortQueue := s.IsSaturated && s.GetAnswerDelay()-s.GetMedianAnswerDelay() < minEvictionDelay
	return s.Penalty == flow.MaxPenalty && !hasShortQueue
}

type ownSpeed struct {
	status atomic.Pointer[SpeedStatus]
	// hasAnyPenalty is set while this node or a peer has a penalty.
	hasAnyPenalty atomic.Bool
	// returnPenalty is that of flow.Return.
	returnPenalty atomic.Uint32
	overloadOnset flow.OverloadOnset

	// The remaining fields belong to Config.Loop.
	demotion         flow.Demotion
	saturation       flow.Saturation
	loopDelay        loopDelayMeter
	nextComparisonAt time.Duration
	// syncCount and syncSeconds are the totals of Config.SyncLatency at the last comparison.
	syncCount   uint64
	syncSeconds float64
}

// GetSpeedStatus returns the zero value before the first comparison.
func (e *Endpoint) GetSpeedStatus() SpeedStatus {
	if status := e.speed.status.Load(); status != nil {
		return *status
	}
	return SpeedStatus{}
}

// SetReturnPenalty selects the leaderships and clients that this node declines after a restart. Unlike the penalty of
// SpeedStatus it moves no leader away, because the peers may have restarted too.
func (e *Endpoint) SetReturnPenalty(penalty flow.Penalty) {
	e.speed.returnPenalty.Store(uint32(penalty))
}

// GetReturnPenalty returns the last value of SetReturnPenalty, or 0.
func (e *Endpoint) GetReturnPenalty() flow.Penalty { return flow.Penalty(e.speed.returnPenalty.Load()) }

// GetOverloadOnset returns the onset during which the result of GetSpeedStatus may be from before an overload.
func (e *Endpoint) GetOverloadOnset() *flow.OverloadOnset { return &e.speed.overloadOnset }

// GetPeerReport returns the last report of node, or the zero value.
func (e *Endpoint) GetPeerReport(node directory.NodeID) flow.NodeReport {
	known := (*e.peers.Load())[node]
	if known == nil {
		return flow.NodeReport{}
	}
	known.speed.mutex.Lock()
	defer known.speed.mutex.Unlock()
	return known.speed.report
}

// GetLateReadAge returns the age at which a read that waits for leader goes to a second replica.
func (e *Endpoint) GetLateReadAge(leader directory.NodeID) time.Duration {
	return flow.GetLateReadAge(e.GetSpeedStatus().MedianRoundTrip, e.GetPeerReport(leader).RoundTrip)
}

// IsAvoided reports whether node, which may be this one, is too slow for the work with key.
func (e *Endpoint) IsAvoided(node directory.NodeID, key uint64) bool {
	if !e.speed.hasAnyPenalty.Load() {
		return false
	}
	if node == e.config.Self {
		return e.GetSpeedStatus().Penalty.CoversKey(key)
	}
	known := (*e.peers.Load())[node]
	if known == nil || !flow.Penalty(known.speed.penalty.Load()).CoversKey(key) {
		return false
	}
	// Without pings the penalty would expire, and the work would return to a node that is still slow.
	e.IsLive(node)
	return true
}

// appendPing ends with the fields that a pong repeats. Earlier releases accept further fields only there.
func (s *peerSpeed) appendPing(ping []byte, cpuShortage, now time.Duration) []byte {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	ping = codec.AppendInt(ping, int64(s.roundTrips.GetUpperQuartile(now)))
	ping = codec.AppendInt(ping, int64(now))
	return codec.AppendInt(ping, int64(cpuShortage))
}

// readRepeatedFields returns a cpuShortage of 0 for the ping of an earlier release.
func readRepeatedFields(reader *codec.Reader) (sentAt, cpuShortage time.Duration) {
	sentAt = time.Duration(reader.ReadInt())
	if reader.HasMore() {
		cpuShortage = time.Duration(reader.ReadInt())
	}
	return sentAt, cpuShortage
}

func (s *peerSpeed) recordPing(observedRoundTrip, cpuShortage, now time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.observedRoundTrip = observedRoundTrip
	s.cpuShortage = cpuShortage
	s.observedAt = now
}

func (s *peerSpeed) hasPingedSince(elapsed time.Duration) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.observedAt > max(elapsed, 0)
}

func (s *peerSpeed) recordPong(report flow.NodeReport, roundTrip, now time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.roundTrips.AddSample(roundTrip, now)
	s.report = report
	s.reportedAt = now
	s.penalty.Store(uint32(report.Penalty))
}

func (s *peerSpeed) getLastPongTime() time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.reportedAt
}

func appendNodeReport(buffer []byte, report flow.NodeReport) []byte {
	buffer = codec.AppendInt(buffer, int64(report.RoundTrip))
	buffer = codec.AppendInt(buffer, int64(report.SyncLatency))
	buffer = codec.AppendInt(buffer, int64(report.LoopDelay))
	return codec.AppendUint(buffer, uint64(report.Penalty))
}

func readNodeReport(reader *codec.Reader, from directory.NodeID) flow.NodeReport {
	return flow.NodeReport{
		ID:          uint64(from),
		RoundTrip:   time.Duration(reader.ReadInt()),
		SyncLatency: time.Duration(reader.ReadInt()),
		LoopDelay:   time.Duration(reader.ReadInt()),
		Penalty:     flow.Penalty(min(reader.ReadUint(), uint64(flow.MaxPenalty))),
	}
}

// updatePenalties runs on each tick.
func (e *Endpoint) updatePenalties(peers []*peerState, now time.Duration) {
	e.measureTickLateness(now)
	if now >= e.speed.nextComparisonAt {
		e.speed.nextComparisonAt = now + flow.ComparisonInterval - tickJitter
		e.compareWithRegion(e.buildComparison(peers, now), now)
	}
	hasAnyPenalty := e.GetSpeedStatus().Penalty > 0
	for _, known := range peers {
		if now >= known.watchUntil {
			known.speed.penalty.Store(0)
		}
		hasAnyPenalty = hasAnyPenalty || known.speed.penalty.Load() > 0
	}
	e.speed.hasAnyPenalty.Store(hasAnyPenalty)
}

func (e *Endpoint) buildComparison(peers []*peerState, now time.Duration) (comparison flow.Comparison) {
	var observed []time.Duration
	for _, known := range peers {
		if known.isDown.Load() || !e.IsRegional(known.id) {
			continue
		}
		speed := &known.speed
		speed.mutex.Lock()
		if speed.observedRoundTrip > 0 && now-speed.observedAt <= flow.MaxReportAge {
			observed = append(observed, speed.observedRoundTrip)
		}
		if speed.reportedAt > 0 && now-speed.reportedAt <= flow.MaxReportAge {
			report := speed.report
			if now-speed.observedAt <= flow.MaxReportAge {
				report.CPUShortage = speed.cpuShortage
			}
			comparison.Peers = append(comparison.Peers, report)
		}
		if known.hasFailedChannel.Load() {
			comparison.FailedPeerCount++
			if speed.report.Penalty == flow.MaxPenalty {
				comparison.DemotedFailedPeerCount++
			}
		}
		speed.mutex.Unlock()
	}
	comparison.Own = flow.NodeReport{
		ID:          uint64(e.config.Self),
		RoundTrip:   flow.CombineRoundTrips(observed),
		SyncLatency: e.measureSyncLatency(),
		LoopDelay:   e.measureLoopDelay(now),
		CPUShortage: e.speed.loopDelay.getCPUShortage(),
	}
	comparison.SchedulingDelay = e.speed.loopDelay.schedulingDelay
	return comparison
}

// measureSyncLatency returns the mean since its last call, or the previous mean if there was no fsync.
func (e *Endpoint) measureSyncLatency() time.Duration {
	if e.config.SyncLatency == nil {
		return 0
	}
	syncCount, syncSeconds, _ := e.config.SyncLatency.GetTotals()
	if syncCount == e.speed.syncCount {
		return e.GetSpeedStatus().SyncLatency
	}
	meanSeconds := (syncSeconds - e.speed.syncSeconds) / float64(syncCount-e.speed.syncCount)
	e.speed.syncCount = syncCount
	e.speed.syncSeconds = syncSeconds
	// A latency of 0 would mean unknown.
	return max(time.Duration(meanSeconds*float64(time.Second)), time.Nanosecond)
}

func (e *Endpoint) compareWithRegion(comparison flow.Comparison, now time.Duration) {
	previous := e.GetSpeedStatus()
	status := SpeedStatus{NodeReport: comparison.Own, DemotionCount: previous.DemotionCount}
	demotionPenalty := e.speed.demotion.UpdatePenalty(comparison, now)
	var saturationPenalty flow.Penalty
	// A catch-up saturates any node, and a saturation penalty would outlast it by minutes.
	if e.GetReturnPenalty() < flow.MaxPenalty {
		saturationPenalty = e.speed.saturation.UpdatePenalty(comparison)
	}
	status.Penalty = max(demotionPenalty, saturationPenalty)
	status.IsSaturated = saturationPenalty > demotionPenalty
	status.HasFailedChannels = demotionPenalty > 0 && (previous.HasFailedChannels || comparison.HasFailedChannels())
	status.MedianRoundTrip, status.MedianSyncLatency = comparison.GetMedians()
	status.MedianLoopDelay = comparison.GetMedianLoopDelay()
	switch status.Penalty {
	case previous.Penalty:
	case flow.MaxPenalty:
		status.DemotionCount++
		e.config.Logger.Warn("this node is slow, and hands over its leaderships and clients",
			"round_trip", status.RoundTrip, "median_round_trip", status.MedianRoundTrip,
			"sync_latency", status.SyncLatency, "median_sync_latency", status.MedianSyncLatency,
			"loop_delay", status.LoopDelay, "median_loop_delay", status.MedianLoopDelay,
			"cpu_shortage_per_second", status.CPUShortage, "peers_with_failed_channels", comparison.FailedPeerCount)
	case 0:
		e.config.Logger.Info("this node has regained its share of leaderships and clients")
	default:
		if status.Penalty > previous.Penalty {
			e.config.Logger.Info("this node is saturated, and hands over a part of its leaderships and clients",
				"eighths", status.Penalty, "loop_delay", status.LoopDelay, "median_loop_delay", status.MedianLoopDelay,
				"cpu_shortage_per_second", status.CPUShortage)
		}
	}
	e.speed.status.Store(&status)
}
