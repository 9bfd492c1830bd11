package multiraft

import (
	"errors"
	"slices"
	"sync/atomic"
	"time"
)

// A read on a follower waits for the reply of another voter, and then for the local apply. If either is late,
// a first attempt fails, and its gateway repeats it on another replica. Later attempts wait: if the leader is
// slow, every replica is late, and the read would move between them until its deadline.

const (
	// minLagDuration is the least time for which reads bypass a replica that has delayed one.
	minLagDuration = time.Second
	// A replica is far behind once a read has waited for its apply farBehindDelay longer than a late one.
	farBehindDelay = 200 * time.Millisecond
	// For relapseDuration after it was far behind, any late read makes it so again. It has only reached an earlier
	// commit index, and the replies that would show the present one wait behind the missing entries.
	relapseDuration = 2 * time.Second
	// A read that leaves the local replica is still evaluated only once, so the budget has a floor.
	minReroutesPerSecond = 5000
)

// ErrLate ends a reroutable read whose confirmation is late.
var ErrLate = errors.New("the replica is late in confirming the read")

type lagState struct {
	// laggingUntil is 0 until a tick has seen Group.laggingIndex.
	laggingUntil time.Duration
	isFarBehind  atomic.Bool
	// relapseUntil is the elapsed time at which relapseDuration ends.
	relapseUntil atomic.Int64
}

// IsBehind reports whether the leader would probably answer a read sooner than this replica. It is
// safe for concurrent use.
func (g *Group) IsBehind() bool { return g.laggingIndex.Load() != 0 || !g.IsServingVoter() }

// IsFarBehind reports whether every read should leave this follower, whatever the budget. Its leader may be
// withholding entries from it for seconds, while the other replicas are current. It is safe for concurrent use.
func (g *Group) IsFarBehind() bool { return g.isFarBehind.Load() && g.laggingIndex.Load() != 0 }

// AdmitBypass reports whether a read may go to the leader instead of a replica that is behind. Bypassing
// a voter that is not far behind charges the budget of c. The caller is the loop of c.
func (g *Group) AdmitBypass(c *Confirmer) bool {
	if !g.IsServingVoter() || g.IsFarBehind() {
		return true
	}
	return c.hedgeBudget.AdmitHedge(c.host.config.Clock.GetElapsed())
}

func (g *Group) tickLag(now time.Duration) {
	laggingIndex := g.laggingIndex.Load()
	switch {
	case laggingIndex == 0:
	case g.laggingUntil == 0:
		g.laggingUntil = now + minLagDuration
	case g.IsLeader() || now >= g.laggingUntil && g.applied.index >= laggingIndex:
		if g.isFarBehind.Swap(false) {
			g.relapseUntil.Store(int64(now + relapseDuration))
		}
		g.laggingIndex.Store(0)
		g.laggingUntil = 0
	}
}

// trackerLateness is what the ticks of a Confirmer have observed of the reads of one group.
type trackerLateness struct {
	// passNumber identifies the last tick at which the group had a read.
	passNumber uint64
	// awaitedIndex is the committed entry that the oldest read waited for at that tick, or 0.
	awaitedIndex uint64
	// At that tick, a read was late if it had arrived by latestArrival.
	latestArrival time.Duration
	// isApplyLate is set if the awaitedIndex of the tick before was still not applied.
	isApplyLate bool
	// isFarBehind makes that tick fail all reads of the group.
	isFarBehind bool
}

// hasPromptVoter reports whether another replica could answer a read sooner. If all of them are late with their probe
// replies, a forwarded read would take the same links, and its value would delay the probes of the other reads.
func (t *readTracker) hasPromptVoter(c *Confirmer) bool {
	// voters omits the other followers of a group that has no samples.
	return len(t.voters) < len(t.status.membership.Voters)-1 ||
		slices.ContainsFunc(t.voters, func(voter probedVoter) bool { return !c.prober.isLate(voter.peer, c.now) })
}

// checkLateRead runs on each tick of c, for each read in the order of arrival.
func (c *Confirmer) checkLateRead(read *pendingRead) {
	tracker := read.tracker
	g, leader, lateness := tracker.group, tracker.status.leader, &tracker.lateness
	if tracker.isLeader {
		// No replica is faster than the leader.
		*lateness = trackerLateness{}
		return
	}
	// A read may also wait for an entry that no voter has committed yet, which does not show that this replica lags.
	awaitedIndex := min(read.index, tracker.knownCommitIndex)
	if lateness.passNumber != c.passNumber {
		// A read that was confirmed since the last tick is probably about to finish.
		isApplyLate := lateness.awaitedIndex > g.appliedIndex.Load()
		*lateness = trackerLateness{passNumber: c.passNumber, awaitedIndex: awaitedIndex, isApplyLate: isApplyLate}
		lateness.latestArrival = c.now - c.host.config.Endpoint.GetLateReadAge(leader.GetNode())
	}
	if read.arrivedAt > lateness.latestArrival || lateness.isFarBehind {
		return
	}
	isRelapse := leader != 0 && int64(c.now) < g.relapseUntil.Load()
	if lateness.isApplyLate || isRelapse {
		g.laggingIndex.Store(max(tracker.knownCommitIndex, g.laggingIndex.Load(), g.appliedIndex.Load()))
		// The callers of ConfirmRead need this replica, so they keep waiting.
		if (isRelapse || read.arrivedAt <= lateness.latestArrival-farBehindDelay) && c != g.loop.confirmer {
			g.isFarBehind.Store(true)
			lateness.isFarBehind = true
			return
		}
	} else if read.index != 0 || leader == 0 {
		// No other replica could confirm a read during an election.
		return
	}
	if read.isReroutable && tracker.hasPromptVoter(c) && c.hedgeBudget.AdmitHedge(c.now) {
		c.addFinished(read, readLate)
		// The entry stays without its caller, because its age shows when the replica is far behind.
		read.isReroutable = false
		read.done = func(uint32, error) {}
	}
}
