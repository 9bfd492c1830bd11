package multiraft

import (
	"slices"
	"time"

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
)

// prober sends the probes of one Confirmer. The probes that are added while a message to their peer is
// outstanding form the next one. An idle loop therefore probes at once, and a busy one sends one message per
// round trip.
//
// Each message carries the value that nextRound had when it was sent, and nextRound rises after that. A read
// notes nextRound when it arrives. A reply with at least that round therefore answers a message that was sent
// after the read arrived, however long that message waited for the previous one.
type prober struct {
	// holdTimer starts a turn while probes are held back.
	holdTimer executor.Timer
	// Rounds from firstRound and below nextRound have been sent.
	firstRound, nextRound uint64
	peers                 []*probedPeer
	message               []byte
}

type probedPeer struct {
	node directory.NodeID
	// probes holds the encoded probes of the next message, which messageCount others have preceded.
	probes       []byte
	messageCount uint64
	// outstandingRound is that of the unanswered message from sentAt, or 0.
	outstandingRound uint64
	sentAt           time.Duration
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

// addProbe adds a probe of group to the next message for the recipient, unless that has one.
func (m *probeMark) addProbe(group directory.GroupID) {
	if target := m.peer; m.messageNumber <= target.messageCount {
		m.messageNumber = target.messageCount + 1
		target.probes = readProbe{group: group, recipient: m.recipient}.appendTo(target.probes)
	}
}

// addProbe adds probe to the next message for its recipient, unless marks show that it is there.
func (p *prober) addProbe(probe readProbe, marks *[]probeMark) {
	index := slices.IndexFunc(*marks, func(mark probeMark) bool { return mark.recipient == probe.recipient })
	if index < 0 {
		index = len(*marks)
		*marks = append(*marks, p.newMark(probe.recipient))
	}
	(*marks)[index].addProbe(probe.group)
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

func (p *prober) sendProbes(port *peer.Port, now time.Duration) {
	round := p.nextRound
	for _, target := range p.peers {
		if len(target.probes) == 0 {
			continue
		}
		if remaining := target.sentAt + maxProbeHold - now; target.outstandingRound != 0 && remaining > 0 {
			if !p.holdTimer.IsSet() {
				p.holdTimer.Reset(remaining)
			}
			continue
		}
		p.message = append(codec.AppendUint(p.message[:0], round), target.probes...)
		p.nextRound = round + 1
		target.probes = target.probes[:0]
		target.messageCount++
		target.outstandingRound = round
		target.sentAt = now
		port.Send(target.node, peer.KindReadProbes, p.message)
	}
}

// acceptReply reports whether p has sent round, and then allows the next message to node.
func (p *prober) acceptReply(node directory.NodeID, round uint64) bool {
	if round < p.firstRound || round >= p.nextRound {
		return false
	}
	if sender := p.getPeer(node); round >= sender.outstandingRound {
		sender.outstandingRound = 0
	}
	return true
}
