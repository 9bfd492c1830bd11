package multiraft

import (
	"slices"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/muralto/cutline/internal/model/directory"
)

const (
	heartbeatTicks     = 5
	firstCampaignDelay = 5 * time.Millisecond
	// After missedHeartbeatSilence without a message, a leader has missed a heartbeat.
	missedHeartbeatSilence = heartbeatInterval + 2*tickInterval
	// maxCampaignDelay bounds the delay between elections. It exceeds two writes of a disk that does not yet count
	// as stalled, because the vote of a replica waits for the running write and then for its own.
	maxCampaignDelay = 4800 * time.Millisecond
	// maxCampaignBackoff is the exponent at which the delay of every group reaches maxCampaignDelay.
	maxCampaignBackoff = 7
)

type timing struct {
	// campaignStagger separates the campaigns of consecutive ranks.
	campaignStagger time.Duration
	// leaderTimeout is the silence after which a leader on a live node is forgotten.
	leaderTimeout         time.Duration
	checkQuorumHeartbeats int
	readTimeout           time.Duration
}

var (
	regionalTiming = timing{
		campaignStagger:       50 * time.Millisecond,
		leaderTimeout:         1500 * time.Millisecond,
		checkQuorumHeartbeats: 6,
		readTimeout:           time.Second,
	}
	globalTiming = timing{
		campaignStagger:       300 * time.Millisecond,
		leaderTimeout:         2 * time.Second,
		checkQuorumHeartbeats: 8,
		readTimeout:           1500 * time.Millisecond,
	}
)

// election decides when a replica forgets its leader, and when it campaigns. The library never ticks a follower.
// A follower forgets its leader when the leader's node is lost or the leader is silent, and then campaigns after
// a delay that grows with its rank among the live voters. Timing affects only liveness.
//
// testdata/scripts/election has a script for each rule.
type election struct {
	group *Group

	// wonCount is written on the loop, and read anywhere.
	wonCount atomic.Uint64

	lastLeaderContact time.Duration
	// knownLeader is the last argument of handleLeaderChange, and leaderLostAt the result of GetLeaderLossTime.
	knownLeader  directory.ReplicaID
	leaderLostAt time.Duration
	// campaignCount counts the campaigns of this replica since a leader was last known.
	campaignCount int
	// segmentDeadlines holds the timeout of each outstanding logRequest (log_fetch.go).
	segmentDeadlines map[directory.ReplicaID]time.Duration
	campaignAt       time.Duration
	// leaderlessTermCount counts the terms that began since a leader was last known.
	leaderlessTermCount int
	// silentLeader was forgotten while its node counted as live, and delays no campaign. It is 0 once a
	// leader is known.
	silentLeader directory.ReplicaID
	// deferredTerm is the term of the last pre-vote for which this replica has postponed its own campaign.
	deferredTerm uint64
	// isCampaignAbandoned makes the replica ignore granted pre-votes until its next campaign.
	isCampaignAbandoned bool
	// transferTerm is the term of the last transfer. A replica that has voted for successor in it, or is that successor,
	// starts no other before transferDeadline.
	successor        directory.ReplicaID
	transferTerm     uint64
	transferDeadline time.Duration
}

// SpansRegions reports whether the voters of the group are in several regions. It is safe for concurrent use.
func (g *Group) SpansRegions() bool { return g.spansRegions.Load() }

func (g *Group) getTiming() *timing {
	if g.spansRegions.Load() {
		return &globalTiming
	}
	return &regionalTiming
}

// GetWonElectionCount returns how often this replica has become the leader other than by a
// transfer or a split. It is safe for concurrent use.
func (g *Group) GetWonElectionCount() uint64 { return g.election.wonCount.Load() }

// GetLeaderLossTime returns the last elapsed time at which the previous leader of this replica is known to have run, or 0.
func (g *Group) GetLeaderLossTime() time.Duration { return g.election.leaderLostAt }

// recordNewTerm precedes the handleLeaderChange of each new term.
func (e *election) recordNewTerm() { e.leaderlessTermCount++ }

// getLeaderActivityTime returns when knownLeader has last shown that it runs. Its loss is detected up to a silence
// timeout later, in which other voters may restart.
func (e *election) getLeaderActivityTime(now time.Duration) time.Duration {
	endpoint, node := e.group.host.config.Endpoint, e.knownLeader.GetNode()
	switch {
	case e.knownLeader == e.group.replicaID:
		return now
	case endpoint.HasRestartedWithin(node, now-e.lastLeaderContact):
		// Its last messages may be those of the next process.
		return e.lastLeaderContact
	default:
		return max(e.lastLeaderContact, endpoint.GetLastMessageTime(node))
	}
}

// handleLeaderChange follows a change of the leader or of the term. leader is 0 if none is known.
func (e *election) handleLeaderChange(leader directory.ReplicaID, now time.Duration) {
	if e.knownLeader != 0 {
		e.leaderLostAt = e.getLeaderActivityTime(now)
	}
	e.knownLeader = leader
	switch {
	case leader != 0:
		if leader == e.group.replicaID && e.campaignCount > 0 {
			e.wonCount.Add(1)
		}
		e.campaignCount = 0
		e.segmentDeadlines = nil
		e.lastLeaderContact = now
		e.leaderlessTermCount = 0
		e.silentLeader = 0
		e.transferDeadline = 0
	case e.leaderlessTermCount > 0:
		e.postponeCampaign(now)
	default:
		e.scheduleFirstCampaign(now)
	}
}

func (e *election) scheduleFirstCampaign(now time.Duration) {
	rank := e.getRank()
	e.campaignAt = now + time.Duration(rank)*e.group.getTiming().campaignStagger
	// Voters may notice a loss exactly one tick apart, which must not cancel the stagger.
	if rank > 0 {
		e.campaignAt += e.drawDelay(tickInterval / 2)
	}
}

// getRank returns the number of live voters that campaign before this replica.
func (e *election) getRank() (rank int) {
	g := e.group
	isSelfAvoided := g.isAvoided(g.replicaID)
	isBeforeSelf := true
	for _, voter := range g.membership.Load().ListVoters() {
		isBeforeSelf = isBeforeSelf && voter != g.replicaID
		hasPriority := isBeforeSelf
		if g.isAvoided(voter) != isSelfAvoided {
			// Voters on slow nodes campaign last.
			hasPriority = isSelfAvoided
		}
		if hasPriority && g.isLive(voter) && voter != e.silentLeader {
			rank++
		}
	}
	return rank
}

// postponeCampaign leaves time for the running election. The delay doubles with
// each failed term, so that elections also finish on slow disks.
func (e *election) postponeCampaign(now time.Duration) {
	delay := min(e.group.getTiming().campaignStagger<<min(e.leaderlessTermCount+1, maxCampaignBackoff), maxCampaignDelay)
	e.campaignAt = now + delay + e.drawDelay(delay)
}

// isRunning reports whether a term has begun whose leader is not yet known.
func (e *election) isRunning() bool { return e.leaderlessTermCount > 0 }

// handleDurableWrite follows a write of the group that has taken duration. A request for votes, or a vote, leaves only now, and
// the other disks may be as slow.
func (e *election) handleDurableWrite(duration, now time.Duration) {
	delay := min(2*duration, maxCampaignDelay)
	if !e.group.loop.isStalled && delay > e.group.getTiming().campaignStagger && now+delay > e.campaignAt {
		e.campaignAt = now + delay + e.drawDelay(delay)
	}
}

// drawDelay returns a random duration below limit.
func (e *election) drawDelay(limit time.Duration) time.Duration {
	return time.Duration(e.group.loop.random.Int64N(int64(limit)))
}

// recordLeaderContact follows each append and heartbeat of the leader of term.
func (e *election) recordLeaderContact(term uint64, now time.Duration) {
	if term >= e.group.hardState.Term {
		e.lastLeaderContact = now
	}
}

// getLeaderDeadline returns the time after which a leader that stays silent is forgotten.
func (e *election) getLeaderDeadline() time.Duration {
	return e.getSilenceDeadline(e.group.getTiming().leaderTimeout)
}

func (e *election) getSilenceDeadline(timeout time.Duration) time.Duration {
	deadline := e.lastLeaderContact + timeout
	if e.group.allowsSparseHeartbeats() {
		deadline += sparseHeartbeatDelay
	}
	return deadline
}

// hasOverdueLeader reports whether the leader has missed a heartbeat, and its node is also overdue in acknowledging the
// entries of other groups, while most nodes are not.
//
// A node that is very short of CPU time answers pings, but one turn of its consensus loop takes about a second. Each turn
// would renew timing.leaderTimeout, and a transfer needs several turns. The node would thus block the writes of its
// groups ten times as long as a node that is down (journal/overdue-leaders.md).
func (e *election) hasOverdueLeader(now time.Duration) bool {
	g := e.group
	return e.hasMissedHeartbeat(now) && g.host.config.Endpoint.GetAcknowledgementProgress(g.leader.GetNode()).IsOverdue()
}

// hasMissedHeartbeat is false in a group across regions, whose heartbeats may be that late without a fault.
func (e *election) hasMissedHeartbeat(now time.Duration) bool {
	return now > e.getSilenceDeadline(missedHeartbeatSilence) && !e.group.SpansRegions()
}

// hasClusterTime reports whether the node's clock is valid. A leader without one serves reads, but refuses writes.
func (g *Group) hasClusterTime() bool {
	_, isValid := g.host.config.Clock.GetClusterTime()
	return isValid
}

// canLead reports whether the replica may start an election.
func (e *election) canLead() bool {
	g := e.group
	if g.options.RequiresClusterTime && !g.hasClusterTime() {
		return false
	}
	isNodeAvailable := !g.loop.isStalled && !g.host.isDraining.Load()
	return isNodeAvailable && g.IsServing() && g.admission.isPreferred(g.getLastEntry())
}

// isReadyToLead reports whether the replica could win an election, and take over
// without delaying requests.
func (e *election) isReadyToLead() bool {
	g := e.group
	return e.canLead() && g.hasClusterTime() && g.hasLiveQuorum() && g.hardState.Commit <= g.applied.index+maxLagEntries
}

// isReadyForRole is the readiness in a heartbeat reply. A learner that is not becoming a voter never leads, so it needs
// only its Machine and the log. Its node may have no cluster time, as the only one of its region.
func (e *election) isReadyForRole() bool {
	g := e.group
	membership := g.membership.Load()
	if !slices.Contains(membership.Learners, g.replicaID) || slices.Contains(membership.NextVoters, g.replicaID) {
		return e.isReadyToLead()
	}
	isNodeAvailable := !g.loop.isStalled && !g.host.isDraining.Load()
	return isNodeAvailable && g.IsServing() && g.hardState.Commit <= g.applied.index+maxLagEntries
}

// isJoiningWithoutQuorum reports whether this learner is to become a voter, but reaches too few voters to become ready.
func (e *election) isJoiningWithoutQuorum() bool {
	g := e.group
	membership := g.membership.Load()
	return slices.Contains(membership.Learners, g.replicaID) && slices.Contains(membership.NextVoters, g.replicaID) && !g.hasLiveQuorum()
}

// handleTick runs on replicas that do not lead.
func (e *election) handleTick(now time.Duration) {
	g := e.group
	e.forgetLostLeader(now)
	g.jointExit.exitEarly()
	e.campaignIfDue(now)
	// Nodes tick at the same instants, so campaigns that waited for a tick would split the vote.
	delay := e.campaignAt - now
	isDueBeforeTick := g.getRole() == roleLeaderless && delay > 0 && delay < tickInterval
	if isDueBeforeTick && g.isVoter.Load() && g.hasLiveQuorum() {
		g.loop.executor.PostAfter(delay, func() { e.campaignIfDue(g.loop.getNow()) })
	}
}

// handleLeaderLoss follows the loss of the node of the leader.
func (e *election) handleLeaderLoss(now time.Duration) {
	e.forgetLeader()
	e.scheduleFirstCampaign(now)
	e.campaignAt = max(e.campaignAt, now+firstCampaignDelay)
}

// handleTransfer starts the campaign that request, a MsgTimeoutNow, asks for. That term has no rival and so no split
// vote, and a repeated campaign would only discard the votes that are on their way. If it fails, the other voters
// campaign as usual, unless they have voted in it.
func (e *election) handleTransfer(request *raftpb.Message, now time.Duration) {
	g := e.group
	if !e.canLead() {
		return
	}
	if request.Term == g.hardState.Term {
		e.recordTransfer(g.replicaID, request.Term+1, now)
	}
	g.stepLibrary(request)
}

func (e *election) recordTransfer(successor directory.ReplicaID, term uint64, now time.Duration) {
	e.successor, e.transferTerm, e.transferDeadline = successor, term, now+e.group.getTiming().leaderTimeout
}

// isAwaitingSuccessor reports whether the successor of a transfer may have won already. On a saturated link, its first
// append arrives later than the usual delay of a campaign.
func (e *election) isAwaitingSuccessor(now time.Duration) bool {
	g := e.group
	return g.hardState.Term == e.transferTerm && now < e.transferDeadline && g.hardState.Vote == uint64(e.successor) &&
		(e.successor == g.replicaID || g.isLive(e.successor))
}

// handleVoteRequest passes a MsgPreVote or MsgVote to the library, unless I10 forbids the vote.
func (e *election) handleVoteRequest(request *raftpb.Message, now time.Duration) {
	g := e.group
	candidateEntry := entryID{term: request.LogTerm, index: request.Index}
	if !g.admission.isPreferred(candidateEntry) {
		return
	}
	if request.Type == raftpb.MsgPreVote && e.isLeaderSilent(now) {
		// The candidate has lost the leader too. The election then waits for the shorter of two timeouts. A node that leads
		// no group awaits no acknowledgement, so only the candidate may be able to see that the leader is overdue.
		e.silentLeader = g.leader
	}
	e.forgetLostLeader(now)
	// The library sets Context only in the campaign of a transfer.
	if request.Type == raftpb.MsgVote && len(request.Context) > 0 && request.Term > g.hardState.Term {
		e.recordTransfer(directory.ReplicaID(request.From), request.Term, now)
	}
	g.stepLibrary(request)
	// A candidate with an older log cannot win this vote, so this replica need not wait for it.
	isFirstPreVote := request.Type == raftpb.MsgPreVote && e.leaderlessTermCount == 0
	if isFirstPreVote && !candidateEntry.isAtLeast(g.getLastEntry()) {
		e.campaignAt = min(e.campaignAt, now)
		e.campaignIfDue(now)
	} else if request.Type == raftpb.MsgPreVote && candidateEntry.isAtLeast(g.getLastEntry()) {
		e.deferToCandidate(directory.ReplicaID(request.From), request.Term, now)
	}
}

func (e *election) isLeaderSilent(now time.Duration) bool {
	g := e.group
	endpoint, node := g.host.config.Endpoint, g.leader.GetNode()
	return g.getRole() == roleFollower && !g.SpansRegions() &&
		(endpoint.IsSilent(node) || e.hasMissedHeartbeat(now) && endpoint.HasLatePongs(node))
}

// deferToCandidate follows the grant of a pre-vote for term. If a round trip exceeds campaignStagger, two voters would
// otherwise grant each other's pre-votes, and then each vote for itself. If both have already asked, the later one of the
// membership abandons its campaign. It defers once in a term, because candidate may be unable to win.
func (e *election) deferToCandidate(candidate directory.ReplicaID, term uint64, now time.Duration) {
	g := e.group
	if g.getRole() != roleLeaderless || term <= max(e.deferredTerm, g.hardState.Term) || !g.isLive(candidate) {
		return
	}
	e.deferredTerm = term
	voters := g.membership.Load().ListVoters()
	e.isCampaignAbandoned = slices.Index(voters, candidate) < slices.Index(voters, g.replicaID)
	e.postponeCampaign(now)
}

// handlePreVoteResponse passes response to the library, unless it would continue an abandoned campaign.
func (e *election) handlePreVoteResponse(response *raftpb.Message) {
	g := e.group
	if response.Reject || !e.isCampaignAbandoned {
		g.stepLibrary(response)
	}
	if response.Reject && e.mayFetchLog() {
		e.requestLog(directory.ReplicaID(response.From), g.getLastEntry())
	}
}

func (e *election) forgetLostLeader(now time.Duration) {
	g := e.group
	if g.getRole() != roleFollower {
		return
	}
	silenceTimeout := g.options.SilenceTimeout
	isSilent := silenceTimeout > 0 && now-e.lastLeaderContact > silenceTimeout
	if isSilent && !g.host.config.Endpoint.IsResponsive(g.leader.GetNode()) || e.hasOverdueLeader(now) {
		e.silentLeader = g.leader
	}
	if e.silentLeader != 0 || g.loop.isStalled || !g.isLive(g.leader) || now > e.getLeaderDeadline() {
		e.forgetLeader()
	}
}

func (e *election) forgetLeader() {
	// ForgetLeader has no failure case.
	_ = e.group.node.ForgetLeader()
	e.group.drainUntilApplyPauses()
	e.group.markDirty()
}

func (e *election) campaignIfDue(now time.Duration) {
	g := e.group
	if g.getRole() != roleLeaderless || now < e.campaignAt || !e.canLead() || !g.isVoter.Load() {
		return
	}
	// A copy is admitted only to start the new epoch. As the only voter of the earlier one, it would pass the lost interval.
	if e.isAwaitingSuccessor(now) || g.admission.isSuspect && g.admission.isNewSource() {
		return
	}
	if !g.hasLiveQuorum() {
		e.scheduleFirstCampaign(now)
		return
	}
	if e.isRunning() && g.pendingWriteCount > 0 {
		return
	}
	// A campaign that the library declines is repeated like one that fails.
	_ = g.node.Campaign()
	e.campaignCount++
	e.isCampaignAbandoned = false
	e.postponeCampaign(now)
	g.markDirty()
}
