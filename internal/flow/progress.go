package flow

import (
	"slices"
	"sync/atomic"
	"time"
)

// A node judges its peers by how long they take to answer. It does so separately for pings and for the acknowledgements
// of log entries, which also pass the loop and the disk of the peer. On each tick of 50 ms:
//
//  1. The wait for a peer is the longest that has ended since the previous tick, or the age of its oldest unanswered message.
//  2. The usual wait follows the median over the peers, and is at least that of most other nodes. It rises for a node that is
//     slow itself, in an overloaded region, and where all nodes stall at times.
//  3. A peer is late if its wait exceeds the result of GetMaxWait for that, plus jitterFactor times the median jitter of the peers.
//  4. The Lateness of the peer moves towards 1 if it is late, and otherwise towards 0.
//
// Moving work away after a single stall would come too late to help. The ticks of that stall, which have no answer, and
// those of the following catch-up, which have less than three quarters of its wait, therefore count little. Many short stalls, or a
// growing queue, count fully (journal/leadership-penalty.md).

const (
	lateMargin   = 15 * time.Millisecond
	jitterFactor = 4
	// A queue of queueDelayScale doubles its part of GetMaxWait.
	queueDelayScale = 20 * time.Millisecond
	// minStallDuration is a time without any answer. A slow link answers more often.
	minStallDuration = 175 * time.Millisecond
	// A peer that answers nothing for longer than maxStallDuration is probably slow, and not stalled.
	maxStallDuration = MaxSilenceTimeout
	// minOverdueWait exceeds the stalls of a loop after which its node catches up sooner than an election would finish.
	minOverdueWait = 600 * time.Millisecond
	// latenessWeight is the weight of one tick in a Lateness, and stallWeight that of a tick of a stall or a catch-up.
	latenessWeight = 1.0 / 32
	stallWeight    = latenessWeight / 8
	// These are the inverses of the weight of one tick in the usual wait, and in the peak of the waits for a peer.
	waitRiseDivisor  = 4
	waitDecayDivisor = 16
	peakDecayDivisor = 32
)

// GetMaxWait returns the wait above which a peer is late, in a region with roundTrip. The rest of usualWait is spent in
// queues. Long queues differ widely between equal nodes, and leave no capacity for further work, so their part beyond
// lateMargin counts squared: 25 ms add another 5 ms to the result, and 215 ms another 2 s.
func GetMaxWait(usualWait, roundTrip time.Duration) time.Duration {
	queueDelay := min(max(usualWait-roundTrip-lateMargin, 0), time.Second)
	return usualWait + lateMargin + queueDelay*queueDelay/queueDelayScale
}

// Lateness is the share of the recent ticks, about 1.6 s, in which a node answered late. It is between 0 and 1, or UnknownLateness.
type Lateness float64

// UnknownLateness is that of a peer which has recently had nothing to answer.
const UnknownLateness Lateness = -1

// findLowerMedian sorts values, which must not be empty.
func findLowerMedian[T time.Duration | Lateness](values []T) T {
	slices.Sort(values)
	return values[(len(values)-1)/2]
}

// CombineLateness returns the value that more than half of the peers have observed or exceeded, or 0 if there are too
// few. It modifies observed.
func CombineLateness(observed []Lateness) Lateness {
	return combineObservations(slices.DeleteFunc(observed, func(lateness Lateness) bool { return lateness == UnknownLateness }))
}

// PeerProgress holds the waits for one kind of answer from one peer. The zero value has none. IsLate, IsOverdue and
// the Record methods are safe for concurrent use, and the others belong to the goroutine of the ProgressJudge.
type PeerProgress struct {
	// These are the longest waits since the last tick, or 0.
	answeredWait, unansweredWait atomic.Int64
	// lateWait is wait if the peer was late at the last tick, and otherwise 0.
	lateWait atomic.Int64

	// wait is that of the tick at sampledAt.
	wait, sampledAt time.Duration
	// answeredAt is the last tick with an answer.
	answeredAt time.Duration
	// peakWait is the longest recent wait, and jitter the moving average of the changes of wait from tick to tick.
	peakWait, jitter time.Duration
	lateness         Lateness
}

// RecordAnswer adds a wait that has ended.
func (p *PeerProgress) RecordAnswer(wait time.Duration) { raiseWait(&p.answeredWait, wait) }

// RecordUnanswered adds the age of a message without an answer. The caller repeats it on each tick.
func (p *PeerProgress) RecordUnanswered(age time.Duration) { raiseWait(&p.unansweredWait, age) }

func raiseWait(longest *atomic.Int64, wait time.Duration) {
	wait = max(wait, time.Nanosecond)
	for known := longest.Load(); known < int64(wait) && !longest.CompareAndSwap(known, int64(wait)); {
		known = longest.Load()
	}
}

// GetLateness returns the result of the last ProgressJudge.JudgePeers.
func (p *PeerProgress) GetLateness(now time.Duration) Lateness {
	if !p.hasRecentSample(now) {
		return UnknownLateness
	}
	return p.lateness
}

// IsAnsweringAfter reports whether the last wait has exceeded maxWait, although the peer is not stalled.
func (p *PeerProgress) IsAnsweringAfter(maxWait, now time.Duration) bool {
	return p.wait > maxWait && now-p.answeredAt < minStallDuration
}

// IsLate reports whether the peer was late at the last tick.
func (p *PeerProgress) IsLate() bool { return p.lateWait.Load() > 0 }

// IsOverdue is IsLate for a wait above minOverdueWait.
func (p *PeerProgress) IsOverdue() bool { return time.Duration(p.lateWait.Load()) > minOverdueWait }

// DiscardWaits drops the waits since the last tick. A peer that is down needs no judgement.
func (p *PeerProgress) DiscardWaits() {
	p.answeredWait.Store(0)
	p.unansweredWait.Store(0)
	p.lateWait.Store(0)
}

func (p *PeerProgress) hasRecentSample(now time.Duration) bool {
	return p.wait > 0 && now-p.sampledAt <= MaxReportAge
}

// takeSample is step 1.
func (p *PeerProgress) takeSample(now time.Duration) {
	if !p.hasRecentSample(now) {
		p.lateness, p.wait, p.peakWait, p.jitter = 0, 0, 0, 0
		p.lateWait.Store(0)
	}
	answered, unanswered := p.answeredWait.Swap(0), p.unansweredWait.Swap(0)
	if answered > 0 {
		p.answeredAt = now
	}
	if wait := time.Duration(max(answered, unanswered)); wait > 0 {
		// The limit keeps the stall of one peer, or of this node, from hiding the lateness of another peer for seconds.
		p.jitter += (min((wait-p.wait).Abs(), 2*p.jitter+lateMargin) - p.jitter) / waitDecayDivisor
		p.wait, p.sampledAt = wait, now
		p.peakWait = max(wait, p.peakWait-p.peakWait/peakDecayDivisor)
	}
}

// ProgressJudge compares the peers of one node by one kind of answer. The zero value is ready for use. It is not safe
// for concurrent use.
type ProgressJudge struct {
	averageWait    time.Duration
	waits, jitters []time.Duration
}

// GetUsualWait returns 0 if no peer has recently had anything to answer.
func (j *ProgressJudge) GetUsualWait() time.Duration { return j.averageWait }

// JudgePeers runs on each tick, for the live peers of the region. regionWait is the usual wait of most nodes, or 0.
func (j *ProgressJudge) JudgePeers(peers []*PeerProgress, regionWait, roundTrip, now time.Duration) {
	j.waits, j.jitters = j.waits[:0], j.jitters[:0]
	for _, peer := range peers {
		if peer.takeSample(now); peer.hasRecentSample(now) {
			j.waits = append(j.waits, peer.wait)
			j.jitters = append(j.jitters, peer.jitter)
		}
	}
	if len(j.waits) == 0 {
		j.averageWait = 0
		return
	}
	// With the lower median, the faster of two peers sets the usual wait, and a single peer is never late.
	medianWait := findLowerMedian(j.waits)
	if medianWait > j.averageWait {
		j.averageWait += (medianWait - j.averageWait) / waitRiseDivisor
	} else {
		j.averageWait -= (j.averageWait - medianWait) / waitDecayDivisor
	}
	maxWait := GetMaxWait(max(medianWait, j.averageWait, regionWait), roundTrip) + jitterFactor*findLowerMedian(j.jitters)
	for _, peer := range peers {
		if peer.wait > maxWait {
			peer.lateWait.Store(int64(peer.wait))
		} else {
			peer.lateWait.Store(0)
		}
		switch {
		case peer.sampledAt != now:
		case peer.wait <= maxWait && peer.answeredAt == now:
			peer.lateness -= latenessWeight * peer.lateness
		case peer.wait <= maxWait:
		case peer.wait >= peer.peakWait*3/4 && (peer.answeredAt == now || peer.wait > maxStallDuration):
			peer.lateness += latenessWeight * (1 - peer.lateness)
		default:
			peer.lateness += stallWeight * (1 - peer.lateness)
		}
	}
}
