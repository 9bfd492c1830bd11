package multiraft

import (
	"cmp"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/muralto/cutline/internal/model/directory"
)

// deferralWarningDelay exceeds the time in which running voters reply after a start.
const deferralWarningDelay = 5 * time.Second

// relayedQueryInterval limits the queries through relays, which are not batched.
const relayedQueryInterval = 250 * time.Millisecond

// laterRoundFlag marks the ID of a query that follows the first round (rule 6).
const laterRoundFlag = 1 << 63

// admission enforces I10: a replica that has lost acknowledged entries or votes never votes or acknowledges
// under its old ID.
//
// Raft assumes that a disk keeps what it has synced. Suppose that voters A and B have committed entry 20, and that
// B restarts from an older disk. B and C could elect C, whose log ends at 19, and the entry would be lost. B could
// also vote a second time in one term, which would give that term two leaders. Seven rules prevent both.
//
//  1. After each start, a replica ignores all Raft messages until a majority of the voters, itself included, has
//     answered its query. A peer delivers the query only if this disk holds all that the peer has seen of it
//     (package peer), so each reply vouches for the disk. The other witnesses of the node must have answered or
//     timed out too, because they may have seen more than that majority. A voter that has replied relays the query to
//     one without a link, which checks the disk in the same way.
//  2. A disk that is known to be a copy may be outdated although a majority has seen nothing newer: in the
//     example, only A has seen the acknowledgement of entry 20. Such a replica needs a reply from every voter.
//  3. It then takes the highest term among the replies with its vote already spent, and neither supports a
//     candidate nor campaigns with a log behind the best among them. Each promise that it may have forgotten was
//     made to one of those voters, whose term and log therefore cover it. A reply names only durable state, or
//     a crash of its sender could leave no log that is recent enough.
//  4. A copy is accepted once its replicas have recovered, but it may lack the child of a split entirely, and a
//     message creates that again under its old ID. On such a disk, rules 2 and 3 therefore hold for every child
//     without a checkpoint, unless its parent vouches for it. Its first checkpoint must cover the floor of rule 3,
//     which a restart forgets.
//  5. If A and B are both copies, no reply may cover entry 20, and a current copy looks the same. No copy is therefore
//     admitted while a majority of the voters are copies that have neither recovered nor been confirmed by an operator.
//     Until a node can exclude that for all its voters, it admits no other replica either: the first admission makes
//     peers keep the stamps of the copy, after which the original directory counts as rolled back.
//  6. A lost promise can take effect between two replies. Leader A has B's lost acknowledgement of entry 20, and has not
//     synced that entry. C replies with entry 19, and then acknowledges entry 20, which A commits. A crashes, and replies
//     with entry 19 too. The replica of rule 2 therefore queries all voters again once all have replied. By then each has
//     either reported what B promised to it or forgotten that, so the second reply of C covers entry 20. A voter that first
//     replies in a later round causes one more round.
//  7. The replies may not name the newest membership, because the commit index is not synced by itself. D replaces C, and
//     only D knows that joint consensus is committed. B votes for D and loses that vote, after which B and C elect D, and
//     B and A elect A in the same term. A log proves every step of a change but its last, so a reply in a later round names
//     the last committed membership in the log, applied or not. "Every voter" in rules 2 and 6 includes those of the next step.
//
// testdata/scripts/admission has a script for each rule but the fourth.
type admission struct {
	group *Group

	// isRecovered is written on the loop, and read anywhere. It stays set after a fence.
	isRecovered atomic.Bool
	// hasCopiedMajority is the last result of rule 5, and is shared likewise.
	hasCopiedMajority atomic.Bool
	// excludesCopiedMajority is set if no further reply can set hasCopiedMajority for a voter, and isDeferred if only
	// the replies of another group have been missing for deferralWarningDelay. Both are shared likewise.
	excludesCopiedMajority, isDeferred atomic.Bool
	// deferredAt is the time since which that holds, or 0.
	deferredAt time.Duration

	// isSuspect selects rules 2, 3, 6 and 7.
	isSuspect bool
	witnesses []witness
	// completedRoundCount counts the rounds of queries before the current one.
	completedRoundCount uint64
	// nextRelayedQueryAt is an elapsed time.
	nextRelayedQueryAt time.Duration
	// highestTerm and bestEntry are the maxima of the replies.
	highestTerm uint64
	bestEntry   entryID
	// termFloor and voteFloor are those maxima at the admission of a restored disk, and otherwise zero.
	termFloor uint64
	voteFloor entryID
	// floorEpoch is the newest epoch of the replies, and so that of the log in which voteFloor names an entry.
	floorEpoch directory.Epoch
	preferred  preferredLog
}

type witness struct {
	replica directory.ReplicaID
	// hasReplied is set by a reply in any round.
	hasReplied bool
	// hasRepliedBeforeRound is the value of hasReplied at the start of the current round.
	hasRepliedBeforeRound bool
	// hasRepliedInRound is set by a reply to the query of the current round.
	hasRepliedInRound bool
	// isUnconfirmedCopy is that of the last reply.
	isUnconfirmedCopy bool
}

// IsAdmitted reports whether peers have vouched for the disk of this replica. Until
// then it must answer nothing. It is safe for concurrent use.
func (g *Group) IsAdmitted() bool { return g.getAdmissionState() == admissionGranted }

// IsRecovered reports whether the replica is admitted, and durably holds all that a
// restored disk may have lost. It is safe for concurrent use.
func (g *Group) IsRecovered() bool { return g.admission.isRecovered.Load() }

// NeedsConfirmedCopies reports whether the admission waits for an operator, because a majority of the voters are
// copies. It is safe for concurrent use.
func (g *Group) NeedsConfirmedCopies() bool {
	return g.admission.hasCopiedMajority.Load() && !g.IsAdmitted()
}

// IsAdmissionDeferred reports whether the admission waits because another group of the node may have a majority of
// copies. It is safe for concurrent use.
func (g *Group) IsAdmissionDeferred() bool { return g.admission.isDeferred.Load() && !g.IsAdmitted() }

// mayNeedOriginalDirectory reports whether the original of this copy can still return, and a group may depend on that.
func (h *Host) mayNeedOriginalDirectory() (isNeeded bool) {
	if !h.IsUnconfirmedCopy() {
		return false
	}
	for _, group := range *h.groups.Load() {
		if group.IsAdmitted() {
			return false
		}
		isNeeded = isNeeded || !group.admission.excludesCopiedMajority.Load()
	}
	return isNeeded
}

// ConfirmCopy records that an operator vouches for the copied data directory.
func (h *Host) ConfirmCopy() { h.isCopyConfirmed.Store(true) }

// AcceptCopy records that the next start would have Config.WasRestored instead of Config.IsRestored.
func (h *Host) AcceptCopy() { h.isCopyAccepted.Store(true) }

// IsUnconfirmedCopy reports whether the data directory is a copy that is neither confirmed nor accepted.
func (h *Host) IsUnconfirmedCopy() bool { return h.isPendingCopy() && !h.isCopyConfirmed.Load() }

func (h *Host) isPendingCopy() bool { return h.config.IsRestored && !h.isCopyAccepted.Load() }

// mayHaveLostState reports whether the disk may lack votes or entries of replica, whose checkpoint has storeNumber.
func (h *Host) mayHaveLostState(group directory.GroupID, replica directory.ReplicaID, storeNumber uint64) bool {
	isUnsavedChild := group >= directory.FirstChildID && replica == h.getChildReplicaID() && storeNumber == 0
	return h.isPendingCopy() || (h.config.IsRestored || h.config.WasRestored) && isUnsavedChild
}

// needsFloors reports whether adoptFloors is still to come. After a fence, the replica can only start a new epoch.
// An absorbed cell has no voter left to ask. Its replica loads only to derive its children, and is never admitted.
func (a *admission) needsFloors() bool {
	g := a.group
	return a.isSuspect && g.getAdmissionState() == admissionPending && !g.changes.getNewestMembership().IsFinal()
}

// isUnconfirmedCopy reports whether this replica counts as a copy in rule 5.
func (a *admission) isUnconfirmedCopy() bool {
	return a.isSuspect && !a.isRecovered.Load() && a.group.host.IsUnconfirmedCopy() && !a.isEpochSource()
}

// addWitness returns the record of replica, which it creates if necessary.
func (a *admission) addWitness(replica directory.ReplicaID) *witness {
	index := slices.IndexFunc(a.witnesses, func(known witness) bool { return known.replica == replica })
	if index < 0 {
		index = len(a.witnesses)
		a.witnesses = append(a.witnesses, witness{replica: replica, hasReplied: replica == a.group.replicaID})
	}
	return &a.witnesses[index]
}

func (a *admission) handleTick(now time.Duration) {
	g := a.group
	switch {
	case g.fence.isFenced():
		a.hasCopiedMajority.Store(false)
		a.excludesCopiedMajority.Store(true)
		a.isDeferred.Store(false)
	case g.IsAdmitted():
		if !g.IsRecovered() && a.hasRecoveredLosses() {
			a.isRecovered.Store(true)
		}
	case a.hasRequiredReplies() && a.advanceRounds() && !a.deferAdmission(now):
		a.admitReplica(now)
	default:
		// The highest generation comes from whichever witness replies, so all are asked.
		for _, queried := range a.witnesses {
			if queried.replica != g.replicaID {
				g.sendControl(queried.replica, admissionQuery{startID: a.getQueryID()})
			}
		}
		a.sendRelayedQueries(now)
	}
}

// getQueryID returns the admissionQuery.startID of the current round. Every release returns that value in its reply.
func (a *admission) getQueryID() uint64 {
	startID := a.group.host.config.Endpoint.GetStartID()
	if a.completedRoundCount == 0 {
		return startID
	}
	return (startID + a.completedRoundCount) | laterRoundFlag
}

// advanceRounds applies rule 6 to a replica that has its required replies. It starts another round if a promise holder
// had not replied before the current one, and reports whether the last round is complete.
func (a *admission) advanceRounds() (isComplete bool) {
	if !a.isSuspect {
		return true
	}
	needsNextRound, isComplete := false, true
	for _, holder := range a.listPromiseHolders() {
		if queried := a.addWitness(holder); holder != a.group.replicaID {
			needsNextRound = needsNextRound || !queried.hasRepliedBeforeRound
			isComplete = isComplete && queried.hasRepliedInRound
		}
	}
	if !needsNextRound {
		return isComplete
	}
	a.completedRoundCount++
	for index := range a.witnesses {
		queried := &a.witnesses[index]
		queried.hasRepliedBeforeRound = queried.hasReplied
		queried.hasRepliedInRound = false
	}
	return false
}

// sendRelayedQueries asks the unreachable witnesses through those that have replied, while those are no majority.
func (a *admission) sendRelayedQueries(now time.Duration) {
	g := a.group
	hasReplied := func(voter directory.ReplicaID) bool { return a.addWitness(voter).hasReplied }
	if a.isSuspect || now < a.nextRelayedQueryAt || g.changes.getNewestMembership().HasQuorum(hasReplied) {
		return
	}
	a.nextRelayedQueryAt = now + relayedQueryInterval
	for _, relay := range a.witnesses {
		if !relay.hasReplied || relay.replica == g.replicaID {
			continue
		}
		query := admissionQuery{startID: g.host.config.Endpoint.GetStartID(), relay: relay.replica.GetNode()}
		for _, queried := range a.witnesses {
			if !queried.hasReplied && !g.isLive(queried.replica) {
				g.sendControlThroughRelay(query.relay, queried.replica, query)
			}
		}
	}
}

func (a *admission) hasRecoveredLosses() bool {
	g := a.group
	if g.pendingWriteCount > 0 || !g.applied.isAtLeast(a.voteFloor) {
		return false
	}
	// What the disk has lost may include the children of splits.
	return !a.isSuspect || !g.splits.hasUnsavedChildren()
}

// hasRequiredReplies evaluates rules 1, 2 and 5. It adds each voter that it considers to the witnesses.
func (a *admission) hasRequiredReplies() bool {
	membership := a.group.changes.getNewestMembership()
	// No peer vouches for the only voter, so it must be able to vouch for itself.
	if len(membership.Voters) == 1 && !a.mayVouch() {
		return false
	}
	hasReplied := func(voter directory.ReplicaID) bool { return a.addWitness(voter).hasReplied }
	missingCount := 0
	for _, voter := range a.listPromiseHolders() {
		if !hasReplied(voter) {
			missingCount++
		}
	}
	appliesCopyRule := a.appliesCopyRule()
	a.hasCopiedMajority.Store(appliesCopyRule && membership.HasQuorum(a.isUnconfirmedVoter))
	mayBeCopy := func(voter directory.ReplicaID) bool { return !hasReplied(voter) || a.isUnconfirmedVoter(voter) }
	a.excludesCopiedMajority.Store(!appliesCopyRule || !membership.IsVoter(a.group.replicaID) || !membership.HasQuorum(mayBeCopy))
	// The new voters may have to end joint consensus without the outgoing ones (jointExit). Their majority is part of
	// every quorum from here on, and is the one that would vouch for this disk after that end.
	if !a.isSuspect && membership.IsJoint() && slices.Contains(membership.Voters, a.group.replicaID) {
		membership = membership.AdvanceChange()
	}
	return membership.HasQuorum(hasReplied) && (missingCount == 0 || !a.isSuspect) && !a.hasCopiedMajority.Load() &&
		a.group.host.config.Endpoint.IsDiskVerified() && !a.group.fence.isRecoveryPending()
}

// appliesCopyRule reports whether rule 5 holds for this replica.
func (a *admission) appliesCopyRule() bool {
	return (a.needsFloors() && !a.isNewSource() || a.isOutdatedSource()) && !a.isEpochSource()
}

// isNewSource reports whether an operator has made this replica the source of a recovery, and so accepted its losses.
func (a *admission) isNewSource() bool {
	membership := a.group.changes.getNewestMembership()
	return membership.IsEpochStart() && membership.GetEpoch() > a.group.GetMembership().GetEpoch()
}

// isOutdatedSource reports whether the recovery that names this replica may be older than this copy. The original may then
// have started that epoch, so the group needs another one.
func (a *admission) isOutdatedSource() bool {
	membership := a.group.changes.getNewestMembership()
	return a.isNewSource() && membership.IsVoter(a.group.replicaID) && a.group.mayPrecedeCopy(membership.GetEpoch())
}

// isEpochSource reports whether the newest epoch has started on this copy, which therefore lacks nothing of it.
func (a *admission) isEpochSource() bool {
	g := a.group
	return g.GetStartedEpoch() >= g.fence.newestEpoch && g.isRecordedSource(g.GetStartedEpoch())
}

// deferAdmission applies the second part of rule 5 to a replica that has its replies, and reports whether it must wait.
func (a *admission) deferAdmission(now time.Duration) bool {
	if a.isNewSource() || a.isEpochSource() || !a.group.host.mayNeedOriginalDirectory() {
		return false
	}
	a.deferredAt = cmp.Or(a.deferredAt, now)
	a.isDeferred.Store(now >= a.deferredAt+deferralWarningDelay)
	return true
}

func (a *admission) isUnconfirmedVoter(voter directory.ReplicaID) bool {
	if voter == a.group.replicaID {
		return a.isUnconfirmedCopy()
	}
	return a.addWitness(voter).isUnconfirmedCopy
}

// listPromiseHolders returns the voters that may rely on a vote or an acknowledgement of this replica.
// The result may have duplicates.
func (a *admission) listPromiseHolders() []directory.ReplicaID {
	membership, replica := a.group.changes.getNewestMembership(), a.group.replicaID
	isJoining := membership.IsChanging() && !membership.IsVoter(replica)
	isOtherVoter := func(voter directory.ReplicaID) bool { return voter != replica }
	switch {
	case membership.HasRemoved(replica):
		// A majority holds the entry of the removal, which supersedes every promise of this replica. Waiting for a
		// voter that is gone would keep this replica from being deleted, and its node from replacing that voter.
		return nil
	case a.isSuspect && !isJoining && !a.group.host.isCopyConfirmed.Load() && membership.HasQuorum(isOtherVoter):
		// Rule 7. If a joining or an outgoing voter is lost, the other voters cancel or finish the change without this replica.
		// The cases below apply if they cannot: a confirmed copy has lost nothing, and voters that are no quorum without this
		// replica have one member in every quorum.
		return slices.Concat(membership.ListVoters(), membership.NextVoters)
	case !slices.Contains(membership.Outgoing, replica) && (membership.IsJoint() || isJoining):
		// The replica can have counted only in a majority of the target of the change.
		return membership.NextVoters
	default:
		return membership.ListVoters()
	}
}

func (a *admission) admitReplica(now time.Duration) {
	if a.needsFloors() {
		a.adoptFloors()
	}
	a.markAdmitted()
	a.group.election.scheduleFirstCampaign(now)
}

// adoptFloors applies rule 3. Restarting the library rewinds it to the checkpoint, so a restored replica loads
// its Machine only after this point (recovery.handleTick).
func (a *admission) adoptFloors() {
	g := a.group
	a.termFloor = a.highestTerm
	a.voteFloor = a.bestEntry
	g.drainRaft()
	image := g.getImage()
	if a.termFloor > image.hardState.Term || image.hardState.Vote == 0 {
		image.hardState.Term = max(a.termFloor, image.hardState.Term)
		image.hardState.Vote = uint64(g.replicaID)
	}
	g.restartRaft(image)
	g.writeBase(nil)
}

func (a *admission) markAdmitted() {
	a.group.host.config.Endpoint.StartParticipation()
	a.witnesses = nil
	a.group.setAdmissionState(admissionGranted)
}

// isElectable reports whether a log that ends at last holds every entry that this disk may have lost.
func (a *admission) isElectable(last entryID) bool { return last.isAtLeast(a.voteFloor) }

// coversEntry reports whether this replica is admitted, and its disk cannot have lost the effects of entry,
// because no voter had that entry at the admission.
func (a *admission) coversEntry(entry entryID) bool {
	return a.group.IsAdmitted() && !a.voteFloor.isAtLeast(entry)
}

func (a *admission) mayVouch() bool {
	return a.group.host.config.Endpoint.IsDiskVerified() && !a.group.fence.mayBeSuperseded()
}

func (a *admission) answerQuery(sender directory.ReplicaID, query admissionQuery) {
	g := a.group
	// Without this check, two older disks would admit each other before a witness has answered either.
	if !a.mayVouch() {
		return
	}
	g.drainUntilApplyPauses()
	g.followerCommit.discardNotices()
	reply := admissionReply{
		term: g.hardState.Term, lastEntry: g.getLastEntry(), membership: g.GetMembership(), startID: query.startID,
		isUnconfirmedCopy: a.isUnconfirmedCopy(),
	}
	if query.startID&laterRoundFlag != 0 {
		reply.membership = g.findCommittedMembership()
	}
	sendReply := func() {
		if !g.fence.isFenced() {
			g.sendControlThroughRelay(query.relay, sender, reply)
		}
	}
	if g.pendingWriteCount == 0 {
		sendReply()
	} else if !g.loop.isStalled {
		// The sender repeats its query on each tick, so a stalled disk would collect replies without bound.
		g.addPendingWrite(nil, sendReply)
	}
}

// findCommittedMembership returns the membership that this replica will have once it has applied its committed entries,
// up to the start of another epoch. A replica whose Machine is loading or paused can be several changes behind that.
func (g *Group) findCommittedMembership() directory.Membership {
	membership := g.GetMembership()
	for _, entry := range g.listEntries(g.applied.index+1, g.hardState.Commit+1) {
		if entry.Type != raftpb.EntryConfChangeV2 {
			continue
		}
		if next, err := decodeMembershipChange(entry.Data); err == nil && next.Generation == membership.Generation+1 {
			membership = next
		}
	}
	return membership
}

func (a *admission) handleReply(sender directory.ReplicaID, reply admissionReply) {
	// A delayed reply to an earlier start omits what its sender has seen of this disk since.
	isOfCurrentRound := reply.startID == a.getQueryID()
	if isOfCurrentRound && a.group.GetMembership().IsVoter(sender) {
		a.preferred.recordReply(sender, reply.lastEntry, a.group.loop.getNow())
	}
	if a.group.IsAdmitted() || !isOfCurrentRound && reply.startID != a.group.host.config.Endpoint.GetStartID() {
		return
	}
	replier := a.addWitness(sender)
	replier.hasReplied = true
	replier.hasRepliedInRound = replier.hasRepliedInRound || isOfCurrentRound
	replier.isUnconfirmedCopy = reply.isUnconfirmedCopy
	a.highestTerm = max(a.highestTerm, reply.term)
	a.floorEpoch = max(a.floorEpoch, reply.membership.GetEpoch())
	if reply.lastEntry.isAtLeast(a.bestEntry) {
		a.bestEntry = reply.lastEntry
	}
	a.group.changes.observeMembership(reply.membership)
}

// assertMayRespond panics if sending response, which has waited for the WAL, would violate I10.
func (a *admission) assertMayRespond(response *raftpb.Message) {
	if !a.group.IsAdmitted() || response.Term < a.termFloor {
		panic(fmt.Sprintf("group %d: I10: %v in term %d with isAdmitted %t and termFloor %d",
			a.group.id, response.Type, response.Term, a.group.IsAdmitted(), a.termFloor))
	}
}
