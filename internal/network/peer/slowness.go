package peer

import (
	"cmp"
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/muralto/cutline/internal/flow"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/platform/codec"
)

// A node cannot measure its own delays, so each ping tells it the round trip and the flow.Lateness that the sender
// observes. One peer cannot tell which end of a link is slow, so the node takes what most senders agree on. It derives
// its penalty from that, and each pong carries the penalty, so that all peers move the same work.
// A penalty is only a preference: work that no other node can take stays.

// measurementInterval is the time between two measurements of the node's own disk and loops.
const measurementInterval = 500 * time.Millisecond

// peerSpeed is what this node knows about the speed of one peer.
type peerSpeed struct {
	// penalty is that of report, until the peer is no longer watched.
	penalty atomic.Uint32
	// hasSlowLink is the result of Endpoint.HasSlowLink.
	hasSlowLink             atomic.Bool
	pongs, acknowledgements flow.PeerProgress

	// mutex guards the remaining fields.
	mutex      sync.Mutex
	roundTrips flow.RoundTripWindow
	report     flow.NodeReport
	reportedAt time.Duration
	// unansweredSince is when the first ping after the last pong was sent, or 0.
	unansweredSince time.Duration
	// lastPing was received at pingedAt.
	lastPing pingFields
	pingedAt time.Duration
}

// pingFields are the measurements in a ping.
type pingFields struct {
	// These are what the sender observes of the recipient.
	roundTrip                             time.Duration
	pongLateness, acknowledgementLateness flow.Lateness
	// These describe the sender.
	sentAt, cpuShortage, usualWait time.Duration
	lateness                       flow.Lateness
}

// SpeedStatus is the result of a node's last comparison with its region.
type SpeedStatus struct {
	flow.NodeReport
	MedianRoundTrip   time.Duration
	MedianSyncLatency time.Duration
	MedianLoopDelay   time.Duration
	RegionWait        time.Duration
	// DemotionCount counts the demotions since the start of the process.
	DemotionCount uint64
	// Cause is empty while Penalty is 0.
	Cause flow.SlowCause
	// EvictsWideGroups is set if the node is too slow to lead a group that spans regions, or to hold a root replica.
	// Moving either takes several round trips between regions, so it requires flow.PenaltyController.IsPersistent.
	EvictsWideGroups bool
	// HasFailedChannels is set if channels to several peers have failed since Penalty was last 0.
	HasFailedChannels bool
}

// GetMedianAnswerDelay is flow.NodeReport.GetAnswerDelay for the region.
func (s SpeedStatus) GetMedianAnswerDelay() time.Duration {
	return s.MedianRoundTrip + s.MedianLoopDelay
}

type ownSpeed struct {
	status atomic.Pointer[SpeedStatus]
	// hasAnyPenalty is set while this node or a peer has a penalty.
	hasAnyPenalty atomic.Bool
	// returnPenalty is that of flow.Return.
	returnPenalty atomic.Uint32

	// The remaining fields belong to Config.Loop.
	pongJudge, acknowledgementJudge flow.ProgressJudge
	controller                      flow.PenaltyController
	loopDelay                       loopDelayMeter
	nextMeasurementAt               time.Duration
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

// GetAcknowledgementProgress returns the record for the waits until node acknowledges log entries.
func (e *Endpoint) GetAcknowledgementProgress(node directory.NodeID) *flow.PeerProgress {
	return &e.getPeer(node).speed.acknowledgements
}

// HasLatePongs reports whether node has just been later in answering pings than most peers of the region.
func (e *Endpoint) HasLatePongs(node directory.NodeID) bool {
	return e.getPeer(node).speed.pongs.IsLate()
}

// HasSlowLink reports whether node is slow to acknowledge the entries of this node, but not those of most others.
func (e *Endpoint) HasSlowLink(node directory.NodeID) bool {
	return e.getPeer(node).speed.hasSlowLink.Load()
}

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

// GetMinRoundTrip returns the shortest of the last round trips to node, or 0.
func (e *Endpoint) GetMinRoundTrip(node directory.NodeID) time.Duration {
	speed := &e.getPeer(node).speed
	speed.mutex.Lock()
	defer speed.mutex.Unlock()
	return speed.roundTrips.GetMinimum()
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

// appendPing runs on Config.Loop. The fields after the round trip are those that a pong repeats. Earlier releases accept
// further fields only there.
func (s *peerSpeed) appendPing(ping []byte, own flow.NodeReport, now time.Duration) []byte {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.unansweredSince = cmp.Or(s.unansweredSince, now)
	ping = codec.AppendInt(ping, int64(s.roundTrips.GetUpperQuartile(now)))
	ping = codec.AppendInt(ping, int64(now))
	ping = codec.AppendInt(ping, int64(own.CPUShortage))
	ping = codec.AppendUint(ping, uint64(own.UsualWait.Microseconds()))
	for _, lateness := range [...]flow.Lateness{own.Lateness, s.pongs.GetLateness(now), s.acknowledgements.GetLateness(now)} {
		ping = codec.AppendInt(ping, int64(lateness*latenessScale))
	}
	return ping
}

// latenessScale is the encoded value of a flow.Lateness of 1.
const latenessScale = 1000

// readRepeatedFields leaves the fields unknown that an earlier release does not send.
func readRepeatedFields(reader *codec.Reader) pingFields {
	fields := pingFields{pongLateness: flow.UnknownLateness, acknowledgementLateness: flow.UnknownLateness}
	fields.sentAt = time.Duration(reader.ReadInt())
	if reader.HasMore() {
		fields.cpuShortage = time.Duration(reader.ReadInt())
	}
	if reader.HasMore() {
		fields.usualWait = time.Duration(reader.ReadUint()) * time.Microsecond
		for _, lateness := range [...]*flow.Lateness{&fields.lateness, &fields.pongLateness, &fields.acknowledgementLateness} {
			*lateness = flow.Lateness(reader.ReadInt()) / latenessScale
		}
	}
	return fields
}

func (s *peerSpeed) recordPing(fields pingFields, now time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.lastPing, s.pingedAt = fields, now
}

func (s *peerSpeed) hasPingedSince(elapsed time.Duration) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.pingedAt > max(elapsed, 0)
}

func (s *peerSpeed) recordPong(report flow.NodeReport, roundTrip, now time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.roundTrips.AddSample(roundTrip, now)
	s.pongs.RecordAnswer(roundTrip)
	s.unansweredSince = 0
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

// judgePeers runs on each tick, before the pings that carry its results.
func (e *Endpoint) judgePeers(peers []*peerState, now time.Duration) {
	status := e.GetSpeedStatus()
	var pongs, acknowledgements []*flow.PeerProgress
	for _, known := range peers {
		speed := &known.speed
		isJudged := e.isLiveInRegion(known)
		speed.mutex.Lock()
		if !isJudged || now >= known.watchUntil {
			speed.unansweredSince = 0
		} else if speed.unansweredSince != 0 {
			speed.pongs.RecordUnanswered(now - speed.unansweredSince)
		}
		isSlowForAll := e.speed.controller.IsSlow(2*speed.lastPing.lateness) || speed.report.Penalty > 0
		speed.mutex.Unlock()
		speed.hasSlowLink.Store(isJudged && !isSlowForAll && status.RegionWait > 0 &&
			speed.acknowledgements.IsAnsweringAfter(flow.GetMaxWait(status.RegionWait, status.MedianRoundTrip), now))
		if isJudged {
			pongs = append(pongs, &speed.pongs)
			acknowledgements = append(acknowledgements, &speed.acknowledgements)
		} else {
			speed.pongs.DiscardWaits()
			speed.acknowledgements.DiscardWaits()
		}
	}
	e.speed.pongJudge.JudgePeers(pongs, status.RegionWait, status.MedianRoundTrip, now)
	e.speed.acknowledgementJudge.JudgePeers(acknowledgements, status.RegionWait, status.MedianRoundTrip, now)
}

func (e *Endpoint) isLiveInRegion(known *peerState) bool {
	return known.id != e.config.Self && !known.isDown.Load() && e.IsRegional(known.id)
}

// updatePenalties runs on each tick.
func (e *Endpoint) updatePenalties(peers []*peerState, now time.Duration) {
	e.measureTickLateness(now)
	e.updateSpeedStatus(e.buildComparison(peers, now), now)
	hasAnyPenalty := e.GetSpeedStatus().Penalty > 0
	for _, known := range peers {
		if now >= known.watchUntil {
			known.speed.penalty.Store(0)
		}
		hasAnyPenalty = hasAnyPenalty || known.speed.penalty.Load() > 0
	}
	e.speed.hasAnyPenalty.Store(hasAnyPenalty)
}

// buildComparison leaves the measurements of the node's own resources to updateSpeedStatus.
func (e *Endpoint) buildComparison(peers []*peerState, now time.Duration) (comparison flow.Comparison) {
	var roundTrips []time.Duration
	var pongLateness, acknowledgementLateness []flow.Lateness
	for _, known := range peers {
		if !e.isLiveInRegion(known) {
			continue
		}
		speed := &known.speed
		speed.mutex.Lock()
		report := speed.report
		if ping := speed.lastPing; speed.pingedAt > 0 && now-speed.pingedAt <= flow.MaxReportAge {
			if ping.roundTrip > 0 {
				roundTrips = append(roundTrips, ping.roundTrip)
			}
			pongLateness = append(pongLateness, ping.pongLateness)
			acknowledgementLateness = append(acknowledgementLateness, ping.acknowledgementLateness)
			report.CPUShortage, report.UsualWait, report.Lateness = ping.cpuShortage, ping.usualWait, ping.lateness
		}
		if speed.reportedAt > 0 && now-speed.reportedAt <= flow.MaxReportAge {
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
		RoundTrip:   flow.CombineRoundTrips(roundTrips),
		Lateness:    max(flow.CombineLateness(pongLateness), flow.CombineLateness(acknowledgementLateness)),
		UsualWait:   e.speed.acknowledgementJudge.GetUsualWait(),
		CPUShortage: e.speed.loopDelay.getCPUShortage(),
	}
	// The peers do not judge a node with a stalled disk, because they see it as down.
	if e.isStalled.Load() {
		comparison.Own.Lateness = 1
	}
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

func (e *Endpoint) updateSpeedStatus(comparison flow.Comparison, now time.Duration) {
	previous := e.GetSpeedStatus()
	own, controller := &comparison.Own, &e.speed.controller
	own.SyncLatency, own.LoopDelay = previous.SyncLatency, previous.LoopDelay
	if now >= e.speed.nextMeasurementAt {
		e.speed.nextMeasurementAt = now + measurementInterval - tickJitter
		own.SyncLatency, own.LoopDelay = e.measureSyncLatency(), e.measureLoopDelay(now)
	}
	status := SpeedStatus{NodeReport: *own, DemotionCount: previous.DemotionCount}
	// A catch-up makes any node late, and its penalty would outlast that by its backoff.
	if e.GetReturnPenalty() > 0 {
		own.Lateness = 0
	}
	status.Penalty = controller.UpdatePenalty(comparison, now)
	status.EvictsWideGroups = controller.IsPersistent()
	status.HasFailedChannels = status.Penalty > 0 && (previous.HasFailedChannels || comparison.HasFailedChannels())
	status.MedianRoundTrip, status.MedianSyncLatency = comparison.GetMedians()
	status.MedianLoopDelay = comparison.GetMedianLoopDelay()
	status.RegionWait = comparison.GetRegionWait()
	switch {
	case status.Penalty == 0:
	case status.HasFailedChannels:
		status.Cause = flow.SlowLink
	case controller.IsSlow(own.Lateness) && (previous.Cause == "" || own.Lateness >= previous.Lateness):
		status.Cause = comparison.FindSlowCause()
		// Lateness is constant between two pings, also while it decays after the node's own resources have recovered.
		if status.Cause == flow.SlowLink && previous.Cause != "" && own.Lateness == previous.Lateness {
			status.Cause = previous.Cause
		}
	default:
		status.Cause = previous.Cause
	}
	if status.Penalty == flow.MaxPenalty && previous.Penalty < flow.MaxPenalty {
		status.DemotionCount++
	}
	e.speed.status.Store(&status)
	e.logPenalty(previous.Penalty, status)
}

func (e *Endpoint) logPenalty(previous flow.Penalty, status SpeedStatus) {
	switch {
	case status.Penalty > previous:
		level := slog.LevelInfo
		if status.Penalty == flow.MaxPenalty {
			level = slog.LevelWarn
		}
		e.config.Logger.Log(context.Background(), level, "this node is slow, and hands over leaderships and clients",
			"eighths", status.Penalty, "cause", status.Cause, "late_share", status.Lateness,
			"round_trip", status.RoundTrip, "median_round_trip", status.MedianRoundTrip,
			"sync_latency", status.SyncLatency, "median_sync_latency", status.MedianSyncLatency,
			"loop_delay", status.LoopDelay, "median_loop_delay", status.MedianLoopDelay,
			"cpu_shortage_per_second", status.CPUShortage, "has_failed_channels", status.HasFailedChannels)
	case status.Penalty == 0 && previous > 0:
		e.config.Logger.Info("this node has regained its share of leaderships and clients")
	}
}
