package multiraft

import (
	"fmt"
	"slices"
	"time"
)

// A node without a replica reads in one round trip of its own. It asks the leader for the value and, at the
// same time, the other voters for their terms. The leader runs no quorum round, and returns a LeaderClaim with the
// value. The asking node accepts the value only if all of the following were observed after the read arrived
// there, for one group:
//
//  1. The leader of term T had committed an entry of T, and had commit index C.
//  2. It evaluated the read after applying C. Its membership M was then not joint, and had it as a voter.
//  3. Enough other voters of M were in term T to form a majority of M with the leader.
//
// Suppose that an entry was committed before the read arrived. If a leader of T or an earlier term committed it,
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

// pendingClaim waits until the replica has applied index.
type pendingClaim struct {
	group     *Group
	status    *readStatus
	index     uint64
	arrivedAt time.Duration
	done      ReadCallback
	tag       uint32
}

// ClaimLeadership replaces ConfirmReadWith for a read whose sender checks the returned claim. If that is zero,
// the replica can make none, and done never runs. Otherwise done runs on the loop of c, possibly inline: with nil
// once the read may be evaluated under the claim, or with ErrUnavailable.
func (g *Group) ClaimLeadership(c *Confirmer, tag uint32, done ReadCallback) LeaderClaim {
	// Admission may raise the term, so it is checked before the status is loaded.
	if !g.IsAdmitted() {
		return LeaderClaim{}
	}
	status := g.readStatus.Load()
	pending := pendingClaim{group: g, status: status, index: status.readIndex.Load(), done: done, tag: tag}
	if pending.index == 0 || !isSimpleVoter(status.membership, g.replicaID) {
		return LeaderClaim{}
	}
	if status.leader != g.replicaID {
		panic(fmt.Sprintf("group %d: replica %v has read index %d in term %d, whose leader is %v",
			g.id, g.replicaID, pending.index, status.term, status.leader))
	}
	if !pending.finishIfApplied(c) {
		c.openTurn()
		pending.arrivedAt = c.now
		c.claims = append(c.claims, pending)
	}
	return LeaderClaim{Term: status.term, Generation: status.membership.Generation}
}

// finishIfApplied reports whether it has called done. If not, the next applied entry wakes c.
func (p *pendingClaim) finishIfApplied(c *Confirmer) bool {
	if !p.group.watchAppliedIndex(p.index, c.bit) {
		return false
	}
	// One of the awaited entries may have replaced the membership that the claim names.
	if p.group.readStatus.Load().membership != p.status.membership {
		p.done(p.tag, ErrUnavailable)
	} else {
		p.done(p.tag, nil)
	}
	return true
}

func (c *Confirmer) advanceClaims() {
	c.claims = slices.DeleteFunc(c.claims, func(pending pendingClaim) bool {
		if c.now-pending.arrivedAt < pending.group.getTiming().readTimeout {
			return pending.finishIfApplied(c)
		}
		pending.done(pending.tag, ErrUnavailable)
		return true
	})
}
