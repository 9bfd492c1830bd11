package peer

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/platform/codec"
)

// Every message carries the Stamp of its sender, and the receiver keeps the
// highest. A message from another start is dropped and answered with a challenge
// that holds the kept Stamp. If the sender's disk covers that Stamp it replies
// with a proof, and the receiver accepts the new start. Otherwise the sender has
// lost durable state, and stops.
//
// A start in which no replica is admitted yet has neither voted nor acknowledged. Its
// messages carry sequence 0, which receivers do not keep. Otherwise one start on an
// older directory would make the intact directory, which lacks that start, appear rolled back.

const (
	// startNonceBits of a start ID are random, so that a rolled-back disk does not
	// repeat the ID of a lost start. The higher bits count the starts.
	startNonceBits = 40
	maxStartCount  = 1024
	// challengeInterval limits the rate of challenges to one peer.
	challengeInterval = 10 * time.Millisecond
)

// ErrUnknownStart is part of the cause of Config.OnRollback if the witness has seen a start that this disk lacks. That
// start may have run on an older copy of this disk, which then has writes that the other history lacks.
var ErrUnknownStart = errors.New("that start may have run on an older copy of this disk")

// Stamp names a durable state of a disk.
type Stamp struct {
	StartID uint64 `json:"start_id"`
	// Sequence is that of an fsynced WAL batch.
	Sequence uint64 `json:"sequence"`
}

// Witnessed is the highest Stamp that this node has seen from Node.
type Witnessed struct {
	Node directory.NodeID `json:"node"`
	Stamp
}

type witnessState struct {
	witnessMutex sync.Mutex
	stamp        Stamp
	// acceptedStartID names the start whose messages are delivered.
	acceptedStartID uint64
	nextChallengeAt time.Duration
	// restartedAt is the elapsed time at which acceptedStartID has last replaced an earlier start, or 0.
	restartedAt time.Duration
}

// AppendStart closes the last of starts at recoveredSequence, and appends a new
// start whose ID includes bits of nonce.
func AppendStart(starts []Stamp, recoveredSequence, nonce uint64) []Stamp {
	startCount := uint64(0)
	if len(starts) > 0 {
		starts = slices.Clone(starts[max(0, len(starts)-maxStartCount):])
		starts[len(starts)-1].Sequence = recoveredSequence
		startCount = starts[len(starts)-1].StartID >> startNonceBits
	}
	return append(starts, Stamp{StartID: (startCount+1)<<startNonceBits | nonce>>(64-startNonceBits)})
}

func (s Stamp) appendTo(buffer []byte) []byte {
	return appendFixed(appendFixed(buffer, s.StartID), s.Sequence)
}

func readStamp(reader *codec.Reader) Stamp {
	return Stamp{StartID: readFixed(reader), Sequence: readFixed(reader)}
}

// StartParticipation makes peers keep the stamps of this start. It must precede the admission of
// any replica, or a later rollback of that replica's votes and acknowledgements would go undetected.
func (e *Endpoint) StartParticipation() { e.isParticipating.Store(true) }

func (e *Endpoint) getStamp() Stamp {
	if e.config.DefersStamps && !e.isParticipating.Load() {
		return Stamp{StartID: e.GetStartID()}
	}
	return Stamp{StartID: e.GetStartID(), Sequence: e.config.GetSyncedSequence()}
}

// ListWitnessed returns what this node has seen of each peer, by node ID.
func (e *Endpoint) ListWitnessed() []Witnessed {
	var witnessed []Witnessed
	for _, known := range e.listPeers() {
		known.witnessMutex.Lock()
		if known.stamp.StartID != 0 {
			witnessed = append(witnessed, Witnessed{Node: known.id, Stamp: known.stamp})
		}
		known.witnessMutex.Unlock()
	}
	return witnessed
}

// HasRestartedWithin reports whether this node has learned of a restart of node within the last interval.
func (e *Endpoint) HasRestartedWithin(node directory.NodeID, interval time.Duration) bool {
	known := e.getPeer(node)
	known.witnessMutex.Lock()
	defer known.witnessMutex.Unlock()
	return known.restartedAt != 0 && e.config.Clock.GetElapsed()-known.restartedAt <= interval
}

// witnessStamp records stamp, and reports whether its message may be delivered. relay is that of the message, or 0.
func (e *Endpoint) witnessStamp(sender *peerState, relay directory.NodeID, stamp Stamp) bool {
	sender.witnessMutex.Lock()
	defer sender.witnessMutex.Unlock()
	if sender.acceptedStartID == 0 || sender.acceptedStartID == stamp.StartID {
		sender.acceptStamp(stamp)
		return true
	}
	if now := e.config.Clock.GetElapsed(); now >= sender.nextChallengeAt {
		sender.nextChallengeAt = now + challengeInterval
		e.SendThroughRelay(relay, sender.id, kindChallenge, sender.stamp.appendTo(nil))
	}
	return false
}

// acceptStamp requires witnessMutex.
func (s *witnessState) acceptStamp(stamp Stamp) {
	s.acceptedStartID = stamp.StartID
	if stamp.Sequence != 0 && (stamp.StartID != s.stamp.StartID || stamp.Sequence > s.stamp.Sequence) {
		s.stamp = stamp
	}
}

func (e *Endpoint) handleChallenge(sender *peerState, relay directory.NodeID, payload []byte) {
	reader := codec.NewReader(payload)
	seen := readStamp(reader)
	if reader.Finish() == nil && e.checkStamp(sender.id, seen) {
		e.SendThroughRelay(relay, sender.id, kindProof, payload)
		// sender has dropped the messages of this start. A forwarded request would wait for its whole timeout.
		e.config.Loop.Post(func() { e.notifyLoss(sender.id) })
	}
}

// checkStamp reports whether this disk covers what witness has seen, and calls OnRollback if not.
func (e *Endpoint) checkStamp(witness directory.NodeID, seen Stamp) bool {
	if !e.coversStamp(seen) {
		cause := fmt.Errorf("node %d has seen WAL sequence %d of start %d, which this disk does not hold",
			witness, seen.Sequence, seen.StartID>>startNonceBits)
		if !slices.ContainsFunc(e.config.Starts, func(start Stamp) bool { return start.StartID == seen.StartID }) {
			cause = fmt.Errorf("%w; %w", cause, ErrUnknownStart)
		}
		e.config.OnRollback(cause)
		return false
	}
	return true
}

// coversStamp reports whether this disk holds the state that seen names.
func (e *Endpoint) coversStamp(seen Stamp) bool {
	starts := e.config.Starts
	if seen.StartID == e.GetStartID() || seen.StartID>>startNonceBits < starts[0].StartID>>startNonceBits {
		return true
	}
	return slices.ContainsFunc(starts, func(start Stamp) bool {
		return start.StartID == seen.StartID && start.Sequence >= seen.Sequence
	})
}

func (e *Endpoint) handleProof(sender *peerState, stamp Stamp, payload []byte) {
	proven := readStamp(codec.NewReader(payload))
	sender.witnessMutex.Lock()
	defer sender.witnessMutex.Unlock()
	if proven == sender.stamp && stamp.StartID != sender.acceptedStartID {
		sender.acceptStamp(stamp)
		sender.restartedAt = e.config.Clock.GetElapsed()
		e.config.Loop.Post(func() { e.notifyLoss(sender.id) })
	}
}
