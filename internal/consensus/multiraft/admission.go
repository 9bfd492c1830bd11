package multiraft

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/muralto/cutline/internal/model/directory"
)

// After each start a replica queries the voters of its group. A peer delivers the
// query only if this disk holds all that the peer has seen of it (package peer), so
// a reply vouches for the disk. A majority, this replica included, admits it.
//
// A restored disk may be outdated although a majority has seen nothing newer, so
// it needs a reply from every voter. It then takes the highest term among them
// without a vote to give, and votes only for logs at least as up to date as the
// best among them. That covers every promise that it may have forgotten. A learner
// asks the voters of the target of the change instead, since it can have promised nothing to others.

type admissionState struct {
	witnesses []witness
	// witnessMembership is the newest membership that is known to be committed.
	witnessMembership directory.Membership
	highestTerm       uint64
	bestEntry         entryID
	// voteFloor is the least last entry of a candidate that this replica supports.
	voteFloor entryID
}

type witness struct {
	replica    directory.ReplicaID
	hasReplied bool
}

// IsRecovered reports whether the replica is admitted, and durably holds all that a
// restored disk may have lost. It is safe for concurrent use.
func (g *Group) IsRecovered() bool { return g.isRecovered.Load() }

func (g *Group) addWitness(replica directory.ReplicaID) *witness {
	index := slices.IndexFunc(g.witnesses, func(known witness) bool { return known.replica == replica })
	if index < 0 {
		index, g.witnesses = len(g.witnesses), append(g.witnesses, witness{replica: replica, hasReplied: replica == g.replicaID})
	}
	return &g.witnesses[index]
}

func (g *Group) tickAdmission(now time.Duration) {
	if g.IsAdmitted() {
		// What the disk has lost may include the children of splits.
		if !g.IsRecovered() && g.pendingWriteCount == 0 && g.applied.isAtLeast(g.voteFloor) && (!g.host.config.IsRestored || !g.hasUnsavedChildren()) {
			g.isRecovered.Store(true)
		}
		return
	}
	membership := g.GetMembership()
	if g.witnessMembership.Generation > membership.Generation {
		membership = g.witnessMembership
	}
	hasReplied := func(voter directory.ReplicaID) bool { return g.addWitness(voter).hasReplied }
	required := membership.ListVoters()
	if !slices.Contains(membership.Outgoing, g.replicaID) && (membership.IsJoint() || membership.IsChanging() && !membership.IsVoter(g.replicaID)) {
		required = membership.NextVoters
	}
	if membership.HasRemoved(g.replicaID) {
		// A majority holds the entry of the removal, which supersedes every promise of this replica. Waiting
		// for a voter that is gone would keep this replica from being deleted, and its node from replacing that voter.
		required = nil
	}
	isReplyRequired := false
	for _, voter := range required {
		isReplyRequired = !hasReplied(voter) && g.host.config.IsRestored || isReplyRequired
	}
	if membership.HasQuorum(hasReplied) && !isReplyRequired {
		g.admitReplica(now)
		return
	}
	// The highest generation comes from whichever witness replies, so all are asked.
	for _, queried := range g.witnesses {
		if queried.replica != g.replicaID {
			g.sendMessage(queried.replica, kindAdmissionQuery, raftpb.Message{})
		}
	}
}

func (g *Group) admitReplica(now time.Duration) {
	if g.host.config.IsRestored {
		// Restarting the library rewinds it to the checkpoint, so the Machine is
		// loaded only after this point (tickRecovery).
		g.drainRaft()
		image := g.getImage()
		if g.highestTerm > image.hardState.Term || image.hardState.Vote == 0 {
			image.hardState.Term, image.hardState.Vote = max(g.highestTerm, image.hardState.Term), uint64(g.replicaID)
		}
		g.voteFloor = g.bestEntry
		g.restartRaft(image)
		g.writeBase(nil)
	}
	g.markAdmitted()
	g.scheduleFirstCampaign(now)
}

func (g *Group) markAdmitted() {
	g.host.config.Endpoint.StartParticipation()
	g.witnesses = nil
	g.isAdmitted.Store(true)
}

func (g *Group) answerAdmissionQuery(m *message) {
	// Without this check, two older disks would admit each other before a witness has answered either.
	if !g.host.config.Endpoint.IsDiskVerified() {
		return
	}
	g.drainRaft()
	last := g.getLastEntry()
	g.sendMessage(m.getSender(), kindAdmissionReply, raftpb.Message{
		Term: g.hardState.Term, Index: last.index, LogTerm: last.term, Context: g.GetMembership().AppendTo(nil),
	})
}

func (g *Group) handleAdmissionReply(m *message) {
	membership, isValid := m.decodeMembership()
	if g.IsAdmitted() || !isValid {
		return
	}
	g.addWitness(m.getSender()).hasReplied = true
	g.highestTerm = max(g.highestTerm, m.Term)
	if last := (entryID{term: m.LogTerm, index: m.Index}); last.isAtLeast(g.bestEntry) {
		g.bestEntry = last
	}
	g.observeMembership(membership)
}

func (g *Group) recordWitnessMembership(membership directory.Membership) {
	if membership.Generation > g.witnessMembership.Generation {
		g.witnessMembership = membership
	}
}
