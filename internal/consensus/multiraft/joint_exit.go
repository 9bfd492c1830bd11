package multiraft

import (
	"go.etcd.io/raft/v3/raftpb"
)

// exitMarker is the Transition of an entry that ends joint consensus after a barrier. Apply ignores that field, and
// it is zero in the logs of releases up to a30d092.
const exitMarker = raftpb.ConfChangeTransitionJointImplicit

// jointExit lets the new voters elect a leader without the outgoing ones, once the entry that ends joint consensus is
// in the log of the candidate. They cannot learn that it is committed if the leader is lost, and an outgoing
// voter is often dead already.
//
// The library uses a membership once it is applied, so a voter that has the joint entry but not its commit index
// could still be elected by the outgoing voters alone. The leader therefore first commits a barrier: an entry that it
// appends after it has applied the joint one. The barrier is synced with that commit index, no log without it wins an
// election, and the library starts no campaign before a committed membership is applied. From then on, every
// quorum includes a majority of the new voters. That majority suffices by itself, even if the entry that ends joint
// consensus is overwritten, because joint consensus has no other successor in its epoch.
type jointExit struct {
	group *Group

	// barrierIndex is the index of the barrier of this leader for the applied membership, or 0.
	barrierIndex uint64
	// isEarly is set while the library has left joint consensus, and the applied membership has not.
	isEarly bool
}

// proposeExit proposes the barrier, and the end of joint consensus once that is applied. It requires canPropose.
func (j *jointExit) proposeExit() {
	g := j.group
	switch {
	case j.barrierIndex == 0:
		if g.node.Propose(nil) == nil {
			g.collectReady()
			j.barrierIndex = g.getLastEntry().index
			g.markDirty()
		}
	case g.applied.index >= j.barrierIndex:
		g.changes.proposeMembership(g.GetMembership().AdvanceChange())
	}
}

// exitEarly ends joint consensus in the library of a new voter without a leader, if its log permits that.
func (j *jointExit) exitEarly() {
	g := j.group
	current := g.membership.Load()
	if j.isEarly || g.getRole() != roleLeaderless || !current.IsJoint() || !current.AdvanceChange().IsVoter(g.replicaID) {
		return
	}
	for _, entry := range g.listEntries(g.hardState.Commit+1, g.getLastEntry().index+1) {
		var change raftpb.ConfChangeV2
		if entry.Type != raftpb.EntryConfChangeV2 || change.Unmarshal(entry.Data) != nil || change.Transition != exitMarker {
			continue
		}
		if next, err := decodeMembershipChange(entry.Data); err == nil && next.Generation == current.Generation+1 {
			j.exitLibrary()
			j.isEarly = true
			g.markDirty()
			return
		}
	}
}

// exitLibrary ends joint consensus in the library, unless exitEarly has.
func (j *jointExit) exitLibrary() {
	if !j.isEarly {
		j.group.node.ApplyConfChange(raftpb.ConfChangeV2{})
	}
}
