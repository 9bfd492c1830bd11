package multiraft

import "time"

// A read on a follower waits for the leader's reply, and then for the local apply. If either is late,
// the read fails, and its gateway repeats it on another replica. A read has no effect, so that is safe.

const (
	// minLagDuration is the least time for which reads bypass a replica that has delayed one.
	minLagDuration = time.Second
	// A read that leaves the local replica is still evaluated only once, so the budget has a floor.
	minReroutesPerSecond = 5000
)

type lagState struct {
	// laggingUntil is 0 until a tick has seen Group.laggingIndex.
	laggingUntil time.Duration
}

// IsBehind reports whether the leader would probably answer a read sooner than this replica. It is
// safe for concurrent use.
func (g *Group) IsBehind() bool { return g.laggingIndex.Load() != 0 || !g.IsServingVoter() }

// AdmitBypass reports whether a read should go to the leader instead, and charges the budget of c if so.
// The caller is the executor of c.
func (g *Group) AdmitBypass(c *Confirmer) bool {
	return g.IsBehind() && c.rerouteBudget.AdmitReads(1, c.host.config.Clock.GetElapsed())
}

func (g *Group) tickLag(now time.Duration) {
	laggingIndex := g.laggingIndex.Load()
	switch {
	case laggingIndex == 0:
	case g.laggingUntil == 0:
		g.laggingUntil = now + minLagDuration
	case g.IsLeader() || now >= g.laggingUntil && g.applied.index >= laggingIndex:
		g.laggingIndex.Store(0)
		g.laggingUntil = 0
	}
}

// failLateReads runs on each tick of c.
func (c *Confirmer) failLateReads(tracker *readTracker, now time.Duration) {
	g := tracker.group
	awaitedIndex := tracker.awaitedIndex
	tracker.awaitedIndex = 0
	if tracker.status.leader == g.replicaID {
		// No replica is faster than the leader.
		return
	}
	latestArrival := now - c.host.config.Endpoint.GetLateReadAge()
	for len(tracker.reads) > 0 {
		read := &tracker.reads[0]
		// A read that was confirmed since the last tick is probably about to finish.
		isProgressing := read.index != 0 && awaitedIndex <= g.appliedIndex.Load()
		// No other replica could confirm a read during an election.
		needsElection := read.index == 0 && tracker.status.leader == 0
		isLate := read.arrivedAt <= latestArrival && read.readCount > 0 && !isProgressing && !needsElection
		if isLate && read.index != 0 {
			g.laggingIndex.Store(max(read.index, tracker.leaderCommit))
		}
		if !isLate || !c.rerouteBudget.AdmitReads(read.readCount, now) {
			tracker.awaitedIndex = read.index
			return
		}
		tracker.finishOldestRead(ErrUnavailable)
	}
}
