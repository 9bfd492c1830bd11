package multiraft

import (
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/muralto/cutline/internal/consensus/keylog"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/platform/cpucache"
)

// The replica that has received a read confirms it itself, without a clock (journal/quorum-reads.md):
//
//  1. After the read has arrived, a majority of the voters must be seen in this replica's term T. A later leader needs the
//     vote of one of them, so it cannot have committed anything before the read arrived. A voter counts itself. A reply
//     to an earlier probe proves nothing, because its sender may have voted since.
//  2. The read needs a bound: an index in the log of the leader of T that covers every entry which was committed at its
//     arrival. There are two sources, and the lower bound is used.
//     - The read index of that leader. A leader has none until it has committed in T, because its commit index may be
//     below its predecessor's.
//     - The highest sample of any majority. A sample covers all that its voter has acknowledged, and one voter of each
//     majority has acknowledged each committed entry. The leader need not be among them.
//  3. A read index or a sample counts only if its sender has applied the membership of this replica. Otherwise, a
//     majority of removed voters could confirm the read. A voter whose log has the next membership gives no sample, so a
//     majority of samples also shows that this membership was still the newest committed one.
//  4. The read is answered once this replica has applied the bound. A get need not wait for the entries that leave its
//     key unchanged. The keylog.Log of this replica lists the keys of those that it has, and a reply those of the others.
//
// For example, the leader stalls after it has sent entry 21, a put of key b. Follower F has synced entry 20 and has
// applied entry 19. Follower G replies with sample 21 and a filter with b. A get of key a on F has bound 21. If entry 20
// does not change a either, F answers at once. A get of b waits until F and G have committed entry 21 (log_exchange.go).
//
// tests/quorummodel searches the interleavings of these rules, and has a counterexample for each condition.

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
	// The fields from generation through voters are from the term and the membership of status.
	generation uint32
	term       uint64
	// Every read with at least statusRound has arrived after status was loaded.
	statusRound uint64
	// A quorum has answered quorumRound or a later one. The leader had leaderIndex when it answered leaderRound.
	quorumRound, leaderRound, leaderIndex uint64
	// knownCommitIndex is the highest commit index in a reply.
	knownCommitIndex uint64
	leaderNode       directory.NodeID
	isLeader         bool
	// needsOneReply is set if this replica and any one of voters are a quorum.
	needsOneReply bool
	// quorumSize is the number of samples that give a bound.
	quorumSize uint8
	// Each read probes the first requiredCount of voters. In a group of three they are stored in voterStorage.
	requiredCount uint8
	voters        []probedVoter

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
	// nextExchangeAt is the elapsed time before which no further log exchange is requested.
	nextExchangeAt time.Duration
}

type probedVoter struct {
	probeMark
	// answeredRound is the highest round that the voter has answered.
	answeredRound uint64
	// The voter had the sample filter.Through when it answered sampleRound.
	sampleRound uint64
	filter      keylog.Filter
}

// ReadCallback receives the outcome of a read, and the tag with which that was added.
type ReadCallback func(tag uint32, err error)

// ConfirmRead calls done on the loop: with nil once the Machine holds every entry
// that was committed before this call, otherwise with ErrUnavailable.
func (g *Group) ConfirmRead(done func(error)) {
	g.ConfirmReadWith(g.loop.confirmer, g.id, ReadRequest{Done: func(_ uint32, err error) { done(err) }})
}

// discardReplies follows a change of the term, the leader or the membership in t.status.
func (t *readTracker) discardReplies(sender *prober) {
	status := t.status
	self, leader, membership := t.group.replicaID, status.leader, status.membership
	t.term = status.term
	t.generation = membership.Generation
	t.statusRound = sender.nextRound + 1
	t.quorumRound = 0
	t.leaderRound = 0
	t.leaderNode = leader.GetNode()
	t.isLeader = leader == self
	t.needsOneReply = len(membership.Voters) <= 3 && isSimpleVoter(membership, self)
	t.quorumSize = uint8(len(membership.Voters)/2 + 1)
	t.voters = t.voterStorage[:0]
	addVoter := func(voter directory.ReplicaID) {
		t.voters = append(t.voters, probedVoter{probeMark: sender.newMark(voter)})
	}
	// A follower of three needs only the leader, as long as that answers in time.
	isLeaderSufficient := t.needsOneReply && !t.isLeader
	if isLeaderSufficient && membership.IsVoter(leader) {
		addVoter(leader)
	}
	t.requiredCount = uint8(len(t.voters))
	hasSamples := !membership.IsJoint() && !t.group.SpansRegions()
	for _, voter := range membership.ListVoters() {
		switch {
		case voter == self:
		case leader != 0 && !isLeaderSufficient:
			addVoter(voter)
			t.requiredCount++
		case voter != leader && hasSamples:
			addVoter(voter)
		}
	}
	// A single voter needs no reply.
	if t.hasQuorumForRound(math.MaxUint64) {
		t.quorumRound = math.MaxUint64
	}
}

// addProbes requests a round for all reads that have arrived. It is hedged if the leader is unknown, or late at now.
func (t *readTracker) addProbes(sender *prober, now time.Duration) {
	t.probeVoters(sender, t.voters[:t.requiredCount])
	if t.requiredCount == 0 || sender.isLate(t.voters[0].peer, now) {
		t.addHedgedProbes(sender)
	}
}

// addHedgedProbes asks the voters that have only a sample to offer.
func (t *readTracker) addHedgedProbes(sender *prober) {
	if sender.format == formatSamples {
		t.probeVoters(sender, t.voters[t.requiredCount:])
	}
}

func (t *readTracker) probeVoters(sender *prober, voters []probedVoter) {
	for index := range voters {
		if mark := &voters[index].probeMark; mark.isDue() {
			sender.addProbe(mark, t.groupID, t.getHeldIndex())
		}
	}
}

// getHeldIndex returns the last entry of the term whose keys this replica knows, or 0.
func (t *readTracker) getHeldIndex() uint64 {
	if lastIndex := t.status.keys.GetLastIndex(); lastIndex != 0 {
		return lastIndex
	}
	return t.status.sample.Load()
}

func (t *readTracker) handleReply(reply *readReply, round uint64) {
	if reply.term != t.term {
		return
	}
	for index := range t.voters {
		if voter := &t.voters[index]; voter.recipient == reply.recipient {
			voter.answeredRound = max(voter.answeredRound, round)
			t.recordAnswer(voter, reply, round)
		}
	}
}

// recordAnswer follows the reply of sender, which is in the term of this replica.
func (t *readTracker) recordAnswer(sender *probedVoter, reply *readReply, round uint64) {
	for index := range t.voters {
		answered := t.voters[index].answeredRound
		if answered > t.quorumRound && (t.needsOneReply || t.hasQuorumForRound(answered)) {
			t.quorumRound = answered
		}
	}
	t.knownCommitIndex = max(t.knownCommitIndex, reply.commitIndex)
	if reply.generation != t.generation {
		return
	}
	if reply.readIndex != 0 && round > t.leaderRound {
		t.leaderRound = round
		t.leaderIndex = reply.readIndex
	}
	if reply.sample != 0 && round > sender.sampleRound {
		sender.sampleRound = round
		hashes := append(sender.filter.Hashes[:0], reply.filter.Hashes...)
		sender.filter = keylog.Filter{After: reply.filter.After, Through: reply.sample, Hashes: hashes}
	}
}

// prefetchIndexes adds to batch what the pass after a reply loads of the group. Its loop has probably written that.
func (t *readTracker) prefetchIndexes(batch *cpucache.Batch) {
	cpucache.AddValue(batch, t.publishedApplied)
	t.status.prefetchIndexes(batch)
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
func (t *readTracker) startPass(passNumber, statusVersion uint64, sender *prober, now time.Duration) {
	t.passNumber = passNumber
	t.isApplyWatchStarted = false
	if t.refreshView(statusVersion) {
		t.discardReplies(sender)
		t.addProbes(sender, now)
	}
	t.appliedIndex = t.publishedApplied.Load()
}

// findBound performs steps 1 to 3. It returns 0 if read is not confirmed.
func (t *readTracker) findBound(read *pendingRead) uint64 {
	if t.admission != admissionGranted || read.round > t.quorumRound {
		return 0
	}
	var leaderIndex uint64
	if t.isLeader {
		leaderIndex = t.status.readIndex.Load()
	} else if read.round <= t.leaderRound {
		leaderIndex = t.leaderIndex
	}
	if leaderIndex != 0 && leaderIndex <= t.appliedIndex {
		return leaderIndex
	}
	if sampled := t.findSampledBound(read); sampled != 0 && (leaderIndex == 0 || sampled < leaderIndex) {
		return sampled
	}
	return leaderIndex
}

// findSampledBound returns the highest sample of the majority with the lowest ones, or 0 if there is no such majority.
// Once all voters have replied, that entry is on the disks of a majority, so a read waits for no slow disk.
func (t *readTracker) findSampledBound(read *pendingRead) uint64 {
	samples := make([]uint64, 0, 5)
	ownSample := read.ownSample
	if ownSample == 0 || read.round < t.statusRound {
		ownSample = t.status.sample.Load()
	}
	if ownSample != 0 {
		samples = append(samples, ownSample)
	}
	for index := range t.voters {
		if voter := &t.voters[index]; voter.sampleRound >= read.round {
			samples = append(samples, voter.filter.Through)
		}
	}
	switch quorumSize := int(t.quorumSize); {
	case len(samples) < quorumSize:
		return 0
	case len(samples) == quorumSize:
		return slices.Max(samples)
	default:
		slices.Sort(samples)
		return samples[quorumSize-1]
	}
}

// findRequiredIndex returns the index that read waits for in step 4, or 0 if read is not confirmed. A later reply can lower
// that index, and a later term can replace an entry that would never be applied.
func (t *readTracker) findRequiredIndex(read *pendingRead) uint64 {
	bound := t.findBound(read)
	if bound == 0 || read.index != 0 && read.index <= bound {
		return read.index
	}
	return t.status.findRequiredIndex(read.key, t.appliedIndex, bound, t.isExcluded)
}

// isExcluded reports whether a reply shows that no entry in (after, through] changes key.
func (t *readTracker) isExcluded(key keylog.Hash, after, through uint64) bool {
	for index := range t.voters {
		if t.voters[index].filter.Excludes(key, after, through) {
			return true
		}
	}
	return false
}

// isApplied reports whether index is applied. If not, the loop of the group will wake c.
func (t *readTracker) isApplied(index uint64, c *Confirmer) bool {
	return index <= t.appliedIndex || !t.isApplyWatchStarted && t.watchAppliedIndex(index, c)
}

func (t *readTracker) watchAppliedIndex(index uint64, c *Confirmer) bool {
	if t.group.watchAppliedIndex(index, c.bit) {
		t.appliedIndex = index
	}
	t.isApplyWatchStarted = index > t.appliedIndex
	return index <= t.appliedIndex
}

// exchangeLogIfStalled follows a pass in which read still waits for an entry. If the leader is silent, it makes the
// followers decide that entry. A leader that still answers, however late, is sending the same entries, and a second copy
// would further delay a follower whose own link is the slow one.
func (t *readTracker) exchangeLogIfStalled(read *pendingRead, c *Confirmer) {
	if t.isLeader || t.leaderNode == 0 || read.round <= t.leaderRound || c.now < t.nextExchangeAt {
		return
	}
	delay := c.prober.hedgeDelay
	// A node that has restarted or stepped down answers without a read index, and sends no entries.
	hasResigned := slices.ContainsFunc(t.voters, func(voter probedVoter) bool {
		return voter.recipient == t.status.leader && voter.answeredRound >= read.round
	})
	isSilent := c.prober.getPeer(t.leaderNode).score.GetSilence(c.now) >= delay
	if c.now-read.arrivedAt >= delay && (isSilent || hasResigned) {
		t.nextExchangeAt = c.now + 2*delay
		g, awaitedIndex := t.group, read.index
		g.loop.executor.Post(func() { g.startLogExchange(awaitedIndex) })
	}
}
