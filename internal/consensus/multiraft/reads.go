package multiraft

import (
	"math"
	"sync/atomic"
	"time"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/platform/cpucache"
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

// groupView caches what a replica has published, so that its Confirmer need not access the Group.
type groupView struct {
	group *Group
	// admission and status were loaded after Host.statusVersion had reached statusVersion.
	statusVersion uint64
	status        *readStatus
	admission     admissionState
}

// refreshView reports whether status has changed. statusVersion is a value of Host.statusVersion.
func (v *groupView) refreshView(statusVersion uint64) bool {
	if v.statusVersion == statusVersion && v.status != nil {
		return false
	}
	previous := v.status
	v.statusVersion = statusVersion
	// Admission may raise the term, so it is checked before the status is loaded.
	v.admission = v.group.getAdmissionState()
	v.status = v.group.readStatus.Load()
	return v.status != previous
}

// readTracker holds what one Confirmer has learned about the quorum of one group. It keeps only watermarks, which
// cover any number of reads, and the usual read accesses nothing else of the group.
type readTracker struct {
	groupView
	groupID directory.GroupID
	// The fields from term through voters are from the term and the membership of status.
	term uint64
	// A quorum has answered quorumRound or a later one. The leader had leaderCommit when it answered leaderRound.
	quorumRound, leaderRound, leaderCommit uint64
	generation                             uint32
	leaderNode                             directory.NodeID
	isLeader                               bool
	// needsOneReply is set if this replica and any one of voters are a quorum.
	needsOneReply bool
	// voters are the probed ones. In a group of three they are stored in voterStorage.
	voters []probedVoter

	// passNumber is that of the last pass over the pending reads that has called startPass. The next two fields are
	// valid during that pass.
	passNumber          uint64
	isApplyWatchStarted bool
	// appliedIndex is the highest index that was found applied in that pass.
	appliedIndex uint64

	// publishedApplied is group.appliedIndex. Taking its address would load the first cache line of group.
	publishedApplied *atomic.Uint64
	lastReadAt       time.Duration
	voterStorage     [2]probedVoter
	lateness         trackerLateness
}

type probedVoter struct {
	probeMark
	// answeredRound is the highest round that the voter has answered.
	answeredRound uint64
}

// ReadCallback receives the outcome of a read, and the tag with which that was added.
type ReadCallback func(tag uint32, err error)

// ConfirmRead calls done on the loop: with nil once the Machine holds every entry
// that was committed before this call, otherwise with ErrUnavailable.
func (g *Group) ConfirmRead(done func(error)) {
	g.ConfirmReadWith(g.loop.confirmer, g.id, 0, false, func(_ uint32, err error) { done(err) })
}

// discardReplies follows a change of the term, the leader or the membership in t.status.
func (t *readTracker) discardReplies(sender *prober) {
	status := t.status
	self, leader, membership := t.group.replicaID, status.leader, status.membership
	t.term = status.term
	t.generation = membership.Generation
	t.quorumRound = 0
	t.leaderRound = 0
	t.leaderNode = leader.GetNode()
	t.isLeader = leader == self
	t.needsOneReply = len(membership.Voters) <= 3 && isSimpleVoter(membership, self)
	t.voters = t.voterStorage[:0]
	if leader == 0 {
		return
	}
	isLeaderSufficient := t.needsOneReply && !t.isLeader
	for _, voter := range membership.ListVoters() {
		if voter != self && (voter == leader || !isLeaderSufficient) {
			t.voters = append(t.voters, probedVoter{probeMark: sender.newMark(voter)})
		}
	}
	// A single voter needs no reply.
	if t.hasQuorumForRound(math.MaxUint64) {
		t.quorumRound = math.MaxUint64
	}
}

// addProbes requests a round for all reads that have arrived.
func (t *readTracker) addProbes() {
	for index := range t.voters {
		t.voters[index].addProbe(t.groupID)
	}
}

func (t *readTracker) handleReply(reply *readReply, round uint64) {
	if reply.term != t.term {
		return
	}
	for index := range t.voters {
		if voter := &t.voters[index]; voter.recipient == reply.recipient {
			voter.answeredRound = max(voter.answeredRound, round)
			t.recordAnswer(reply, round)
		}
	}
}

// recordAnswer follows the reply of a probed voter that is in the term of this replica.
func (t *readTracker) recordAnswer(reply *readReply, round uint64) {
	for index := range t.voters {
		answered := t.voters[index].answeredRound
		if answered > t.quorumRound && (t.needsOneReply || t.hasQuorumForRound(answered)) {
			t.quorumRound = answered
		}
	}
	if reply.readIndex != 0 && reply.generation == t.generation && round > t.leaderRound {
		t.leaderRound = round
		t.leaderCommit = reply.readIndex
	}
}

// prefetchIndexes adds to batch what the pass after a reply loads of the group. Its loop has probably written that.
func (t *readTracker) prefetchIndexes(batch *cpucache.Batch) {
	cpucache.AddValue(batch, t.publishedApplied)
	if t.isLeader {
		cpucache.AddValue(batch, t.status)
	}
}

func (t *readTracker) hasQuorumForRound(round uint64) bool {
	return t.status.membership.HasQuorum(func(voter directory.ReplicaID) bool {
		for index := range t.voters {
			if t.voters[index].recipient == voter {
				return t.voters[index].answeredRound >= round
			}
		}
		return voter == t.group.replicaID
	})
}

// startPass observes this replica's own term. All reads of the pass with passNumber have arrived before
// statusVersion was loaded.
func (t *readTracker) startPass(passNumber, statusVersion uint64, sender *prober) {
	t.passNumber = passNumber
	t.isApplyWatchStarted = false
	t.appliedIndex = 0
	if t.refreshView(statusVersion) {
		t.discardReplies(sender)
		t.addProbes()
	}
}

// getReadIndex returns the read index of a read that waits for round, or 0 if that is not confirmed.
func (t *readTracker) getReadIndex(round uint64) uint64 {
	switch {
	case t.admission != admissionGranted:
		return 0
	case round > t.quorumRound:
		return 0
	case t.isLeader:
		return t.status.readIndex.Load()
	case round > t.leaderRound:
		return 0
	default:
		return t.leaderCommit
	}
}

// isApplied reports whether index is applied. If not, the loop of the group will wake c.
func (t *readTracker) isApplied(index uint64, c *Confirmer) bool {
	return index <= t.appliedIndex || !t.isApplyWatchStarted && t.watchAppliedIndex(index, c)
}

func (t *readTracker) watchAppliedIndex(index uint64, c *Confirmer) bool {
	t.appliedIndex = t.publishedApplied.Load()
	if index > t.appliedIndex && t.group.watchAppliedIndex(index, c.bit) {
		t.appliedIndex = index
	}
	t.isApplyWatchStarted = index > t.appliedIndex
	return index <= t.appliedIndex
}
