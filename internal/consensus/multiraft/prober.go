package multiraft

import (
	"math"
	"time"

	"github.com/muralto/cutline/internal/flow"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/network/peer"
	"github.com/muralto/cutline/internal/platform/codec"
	"github.com/muralto/cutline/internal/platform/executor"
)

const (
	// probeTimeout is the age at which a tick counts a probe, or its reply, as lost.
	probeTimeout = tickInterval / 2
	// A message holds back the next one for at most maxProbeHold. Without that bound, each read would wait for
	// up to two round trips of a slow or distant peer.
	maxProbeHold = 2 * time.Millisecond
	// never is an elapsed time that no clock reaches.
	never = time.Duration(math.MaxInt64)
)

// prober sends the probes of one Confirmer. The probes that are added while a message to their peer is
// outstanding form the next one. An idle loop therefore probes at once, and a busy one sends one message per
// round trip.
//
// Each message carries the value that nextRound had when it was sent, and nextRound rises after that. A read
// notes nextRound when it arrives. A reply with at least that round therefore answers a message that was sent
// after the read arrived, however long that message waited for the previous one.
type prober struct {
	// holdTimer starts a turn at the elapsed time holdEnd, while probes are held back or reads wait.
	holdTimer executor.Timer
	holdEnd   time.Duration
	// hedgeDelay is the age at which a read is overdue.
	hedgeDelay time.Duration
	// slowLatency is the recent latency from which a peer is late for every read.
	slowLatency time.Duration
	// format is that of the messages that are begun from now on.
	format probeFormat
	// Rounds from firstRound and below nextRound have been sent.
	firstRound, nextRound uint64
	peers                 []*probedPeer
	message               []byte
}

type probedPeer struct {
	node directory.NodeID
	// probes holds the probes of the next message in format, which messageCount others have preceded.
	probes       []byte
	messageCount uint64
	format       probeFormat
	// outstandingRound is that of the unanswered message from sentAt, or 0.
	outstandingRound uint64
	sentAt           time.Duration
	score            flow.PeerScore
	// isSlow is set if the recent latency of score exceeded prober.slowLatency at the last tick.
	isSlow bool
}

// probeMark records that a message has a probe of one group, so that further reads add none.
type probeMark struct {
	recipient directory.ReplicaID
	peer      *probedPeer
	// messageNumber is that of the last message with the probe, counted from 1.
	messageNumber uint64
}

func (p *prober) newMark(recipient directory.ReplicaID) probeMark {
	return probeMark{recipient: recipient, peer: p.getPeer(recipient.GetNode())}
}

// isDue reports whether the next message for the recipient lacks the probe.
func (m *probeMark) isDue() bool { return m.messageNumber <= m.peer.messageCount }

// addProbe adds the probe of mark, which is due, to the next message for its recipient.
func (p *prober) addProbe(mark *probeMark, group directory.GroupID, heldIndex uint64) {
	target := mark.peer
	if len(target.probes) == 0 {
		target.format = p.format
	}
	mark.messageNumber = target.messageCount + 1
	probe := readProbe{probeTarget: probeTarget{group: group, recipient: mark.recipient}, heldIndex: heldIndex}
	target.probes = probe.appendTo(target.probes, target.format)
}

func (p *prober) getPeer(node directory.NodeID) *probedPeer {
	for _, known := range p.peers {
		if known.node == node {
			return known
		}
	}
	created := &probedPeer{node: node}
	p.peers = append(p.peers, created)
	return created
}

// updateLimits runs on each tick. hedgeDelay allows for a probe that is held back, and for twice the usual delay of a
// reply in the region.
func (p *prober) updateLimits(speed peer.SpeedStatus, now time.Duration) {
	p.hedgeDelay = maxProbeHold + 2*speed.GetMedianAnswerDelay()
	p.slowLatency = p.hedgeDelay*3/2 + flow.MinLateness
	for _, known := range p.peers {
		known.isSlow = known.score.GetRecentLatency(now) > p.slowLatency
	}
}

// sendProbes sends the messages that are due at now. It starts a further turn by nextHedgeAt, unless that is never.
func (p *prober) sendProbes(port *peer.Port, now, nextHedgeAt time.Duration) {
	round, holdEnd := p.nextRound, nextHedgeAt
	for _, target := range p.peers {
		if len(target.probes) == 0 {
			continue
		}
		if dueAt := target.sentAt + maxProbeHold; target.outstandingRound != 0 && dueAt > now {
			holdEnd = min(holdEnd, dueAt)
			continue
		}
		p.message = append(codec.AppendUint(p.message[:0], round), target.probes...)
		p.nextRound = round + 1
		target.probes = target.probes[:0]
		target.messageCount++
		target.score.RecordRequest(now)
		target.outstandingRound = round
		target.sentAt = now
		port.Send(target.node, probeKinds[target.format].probes, p.message)
	}
	if holdEnd == never {
		p.holdTimer.Stop()
	} else if !p.holdTimer.IsSet() || holdEnd < p.holdEnd {
		p.holdEnd = holdEnd
		p.holdTimer.Reset(holdEnd - now)
	}
}

// isLate reports whether a probe of target would probably be answered later than hedgeDelay.
func (p *prober) isLate(target *probedPeer, now time.Duration) bool {
	return target.isSlow || target.score.GetSilence(now) >= p.hedgeDelay
}

func (p *prober) hasSentRound(round uint64) bool { return round >= p.firstRound && round < p.nextRound }

// recordReply allows the next message to node, if round is that of the last one.
func (p *prober) recordReply(node directory.NodeID, round uint64, now time.Duration) {
	sender := p.getPeer(node)
	latency := sender.score.GetSilence(now)
	if round >= sender.outstandingRound {
		sender.outstandingRound = 0
	}
	sender.score.RecordLatency(latency, p.slowLatency, now)
	sender.score.RecordProgress(sender.outstandingRound != 0, now)
}
