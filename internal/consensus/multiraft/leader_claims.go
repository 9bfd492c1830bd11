package multiraft

import (
	"fmt"

	"github.com/muralto/cutline/internal/consensus/keylog"
)

// A node without a replica reads in one round trip of its own. It asks the leader for the value and, at the
// same time, the other voters for their terms. The leader runs no quorum round, and returns a LeaderClaim with the
// value. The asking node accepts the value only if all of the following were observed after the read arrived
// there, for one group:
//
//  1. The leader of term T had committed an entry of T, and had read index C.
//  2. It evaluated the read after applying each entry through C that affects the result. Its membership M was then not
//     joint, and had it as a voter.
//  3. Enough other voters of M were in term T to form a majority of M with the leader.
//
// Suppose that an entry was committed before the read arrived. If that happened in T or an earlier term,
// its index is at most C by (1), and the value reflects it by (2). Otherwise, take the first leader of a later term.
// Its log has every committed entry, and a change is proposed only after the previous one is applied, so it was
// elected under M or the membership before M. A quorum of either shares a voter with the majority in (3). That
// voter had left T before the read arrived, and terms never fall, which contradicts (3). The value comes from
// applied entries, so no later read can return an older one.
//
// Without (1), a new leader could miss a write that its predecessor has acknowledged. Without (2), it could miss
// one that a follower has already applied and returned to another reader. Without (3), a deposed leader would
// answer from its old state. A removed replica stays in T forever, and two groups can be in the same term, so a
// voter counts only if it reports the generation of M for the same group. A split is an entry like any other: a
// parent that has applied it refuses the keys of its child.
//
// In every other case the read is repeated, and the replica that evaluates it runs the quorum round.

// LeaderClaim states that its sender has met conditions (1) and (2). The zero value is no claim.
type LeaderClaim struct {
	Term uint64
	// Generation is that of the applied membership.
	Generation uint32
}

// ClaimLeadership replaces ConfirmReadWith for a read of key whose sender checks the returned claim. Unless that is zero,
// the read may be evaluated at once. A leader that would first have to apply an entry makes no claim, because a quorum
// round takes no longer than a commit, and waits for no slow disk. It is safe for concurrent use.
func (g *Group) ClaimLeadership(key keylog.Hash) LeaderClaim {
	// Admission may raise the term, so it is checked before the status is loaded.
	if !g.IsAdmitted() {
		return LeaderClaim{}
	}
	status := g.readStatus.Load()
	readIndex := status.readIndex.Load()
	if readIndex == 0 || !isSimpleVoter(status.membership, g.replicaID) {
		return LeaderClaim{}
	}
	if status.leader != g.replicaID {
		panic(fmt.Sprintf("group %d: replica %v has read index %d in term %d, whose leader is %v",
			g.id, g.replicaID, readIndex, status.term, status.leader))
	}
	appliedIndex := g.appliedIndex.Load()
	// One of the applied entries may have replaced the membership that the claim names.
	if status.findRequiredIndex(key, appliedIndex, readIndex, nil) > appliedIndex || g.readStatus.Load() != status {
		return LeaderClaim{}
	}
	return LeaderClaim{Term: status.term, Generation: status.membership.Generation}
}
