package multiraft

import (
	"math"
	"slices"
	"time"

	"github.com/muralto/cutline/internal/model/directory"
)

// The replica that received a read runs the quorum round itself. The read is confirmed once, after its
// arrival, a majority of the voters was seen in this replica's term, and the leader of that term has supplied
// its commit index. It finishes when this replica has applied that index. A voter counts itself, so a
// follower in a group of three asks only the leader.
//
// A later leader needs the vote of a member of that majority, so it cannot have committed anything before the
// read arrived. A reply to an earlier probe proves nothing: its sender may have voted since. A leader has no
// read index until it has committed in its term, because its commit index may be below its predecessor's.
// It must also have the membership of this replica, or a majority of removed voters could confirm the read.

// A queue of up to maxShiftedReads is shifted, which keeps its capacity.
const maxShiftedReads = 16

// readTracker holds the reads of one group in one Confirmer.
type readTracker struct {
	group *Group
	// reads are in the order of arrival; the first confirmedCount have a read index.
	reads          []pendingRead
	confirmedCount int
	marks          []probeMark
	lastReadAt     time.Duration
	// isActive is set while the tracker is in Confirmer.active.
	isActive bool
	// replies, leaderRound and leaderCommit are from the term and the membership of status.
	status       *readStatus
	replies      []answeredRound
	leaderRound  uint64
	leaderCommit uint64
	// awaitedIndex is the read index that the oldest read had at the last tick, or 0.
	awaitedIndex uint64
}

type pendingRead struct {
	// round is the first round that started after the read arrived.
	round     uint64
	index     uint64
	arrivedAt time.Duration
	// readCount is that of ConfirmReadWith, and 0 once done has received ErrLate.
	readCount int
	done      func(error)
}

// answeredRound is the highest round that a voter has answered.
type answeredRound struct {
	voter directory.ReplicaID
	round uint64
}

// ConfirmRead calls done on the loop: with nil once the Machine holds every entry
// that was committed before this call, otherwise with ErrUnavailable.
func (g *Group) ConfirmRead(done func(error)) { g.ConfirmReadWith(g.loop.confirmer, 0, done) }

// refreshStatus reports whether the term, the leader or the membership has changed, and then discards the replies.
func (t *readTracker) refreshStatus() bool {
	status := t.group.readStatus.Load()
	if status == t.status {
		return false
	}
	t.status = status
	t.replies = t.replies[:0]
	t.marks = t.marks[:0]
	t.leaderRound = 0
	return true
}

// addProbes requests a round for all reads that have arrived.
func (t *readTracker) addProbes(sender *prober) {
	g, leader, membership := t.group, t.status.leader, t.status.membership
	if leader == 0 {
		return
	}
	isLeaderSufficient := leader != g.replicaID && len(membership.Voters) <= 3 && isSimpleVoter(membership, g.replicaID)
	for _, voter := range membership.ListVoters() {
		if voter != g.replicaID && (voter == leader || !isLeaderSufficient) {
			sender.addProbe(readProbe{group: g.id, recipient: voter}, &t.marks)
		}
	}
}

func (t *readTracker) handleReply(reply readReply, round uint64) {
	membership := t.status.membership
	if reply.term != t.status.term || !membership.IsVoter(reply.recipient) {
		return
	}
	index := slices.IndexFunc(t.replies, func(known answeredRound) bool { return known.voter == reply.recipient })
	if index >= 0 {
		t.replies[index].round = max(t.replies[index].round, round)
	} else {
		t.replies = append(t.replies, answeredRound{voter: reply.recipient, round: round})
	}
	if reply.readIndex != 0 && reply.generation == membership.Generation && round > t.leaderRound {
		t.leaderRound = round
		t.leaderCommit = reply.readIndex
	}
}

func (t *readTracker) hasQuorumForRound(round uint64) bool {
	return t.status.membership.HasQuorum(func(voter directory.ReplicaID) bool {
		for _, reply := range t.replies {
			if reply.voter == voter {
				return reply.round >= round
			}
		}
		return voter == t.group.replicaID
	})
}

// advanceReads confirms and finishes reads. If one then waits for apply, the loop of the group will wake c.
func (t *readTracker) advanceReads(c *Confirmer) {
	g := t.group
	// Admission may raise the term, so it is checked before the status is loaded.
	isAdmitted := g.IsAdmitted()
	if !isAdmitted && g.isDeleted() {
		t.expireReads(math.MaxInt64)
	}
	if t.refreshStatus() && t.confirmedCount < len(t.reads) {
		t.addProbes(&c.prober)
	}
	isLeader := t.status.leader == g.replicaID
	for t.confirmedCount < len(t.reads) && isAdmitted {
		read := &t.reads[t.confirmedCount]
		if !t.hasQuorumForRound(read.round) {
			break
		}
		if isLeader {
			read.index = t.status.readIndex.Load()
		} else if t.leaderRound >= read.round {
			read.index = t.leaderCommit
		}
		if read.index == 0 {
			break
		}
		t.confirmedCount++
	}
	for t.confirmedCount > 0 && g.watchAppliedIndex(t.reads[0].index, c.bit) {
		t.finishOldestRead(nil)
	}
}

func (t *readTracker) finishOldestRead(err error) {
	done := t.reads[0].done
	t.confirmedCount = max(0, t.confirmedCount-1)
	if len(t.reads) <= maxShiftedReads {
		t.reads = slices.Delete(t.reads, 0, 1)
	} else {
		t.reads[0] = pendingRead{}
		t.reads = t.reads[1:]
	}
	done(err)
}

// expireReads fails the reads that arrived at or before latestArrival.
func (t *readTracker) expireReads(latestArrival time.Duration) {
	for len(t.reads) > 0 && t.reads[0].arrivedAt <= latestArrival {
		t.finishOldestRead(ErrUnavailable)
	}
}

func (t *readTracker) handleTick(sender *prober, now time.Duration) {
	t.expireReads(now - t.group.getTiming().readTimeout)
	// A probe or its reply may have been lost.
	if t.confirmedCount < len(t.reads) && now-t.reads[t.confirmedCount].arrivedAt >= probeTimeout {
		t.addProbes(sender)
	}
}
