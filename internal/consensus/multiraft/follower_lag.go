package multiraft

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/tracker"

	"github.com/muralto/cutline/internal/model/directory"
)

const (
	// A replica counts as caught up while the committed entries that it lacks are within all three limits.
	maxLagEntries    = 256
	maxLagBytes      = 4 << 20
	maxLagHeartbeats = 8
	// laggingDelay is how long a live voter may lag, including its time down, before its group counts as under-replicated.
	laggingDelay = 10 * time.Second
)

// lag is an interval in which a voter is not caught up.
type lag struct {
	since time.Duration
	// needsCopy is set once the voter lacks entries that the leader has dropped.
	needsCopy bool
}

// isCaughtUp reports whether follower has a Machine and nearly the whole log.
func (l *leadership) isCaughtUp(follower directory.ReplicaID, now time.Duration) (isCaughtUp bool) {
	l.visitFollowers(func(replica directory.ReplicaID, progress *tracker.Progress) {
		if replica == follower {
			isCaughtUp = l.isProgressCaughtUp(follower, progress, now)
		}
	})
	return isCaughtUp
}

func (l *leadership) isProgressCaughtUp(follower directory.ReplicaID, progress *tracker.Progress, now time.Duration) bool {
	g := l.group
	switch {
	case now >= l.readiness[follower].until || !g.isLive(follower) || progress.State != tracker.StateReplicate:
		return false
	case progress.Match >= g.hardState.Commit:
		return true
	case !g.host.config.Endpoint.IsRegional(follower.GetNode()) && l.earlierCommits[1] != 0 && progress.Match >= l.earlierCommits[1]:
		// A replica in another region always lacks the entries of one round trip.
		return true
	case progress.Match+maxLagEntries < g.hardState.Commit:
		return false
	case progress.Match < max(l.earlierCommits[maxLagHeartbeats-1], g.getCompactedEntry().index):
		return false
	}
	lagBytes := 0
	for _, entry := range g.listEntries(progress.Match+1, g.hardState.Commit+1) {
		lagBytes += len(entry.Data)
	}
	return lagBytes <= maxLagBytes
}

// recordCommit runs at each heartbeat.
func (l *leadership) recordCommit() {
	copy(l.earlierCommits[1:], l.earlierCommits[:])
	l.earlierCommits[0] = l.group.hardState.Commit
}

// recordLags runs at each heartbeat that is not quiet.
func (l *leadership) recordLags(now time.Duration) {
	g := l.group
	var lagging []directory.ReplicaID
	previous := l.lags
	l.lags = nil
	l.visitFollowers(func(follower directory.ReplicaID, progress *tracker.Progress) {
		if progress.IsLearner || l.isProgressCaughtUp(follower, progress, now) {
			return
		}
		current, wasLagging := previous[follower]
		if !wasLagging {
			current.since = now
		}
		// Match is 0 until the follower has accepted an append of this leader.
		current.needsCopy = current.needsCopy || progress.Match > 0 && progress.Match < g.getCompactedEntry().index
		if l.lags == nil {
			l.lags = make(map[directory.ReplicaID]lag)
		}
		l.lags[follower] = current
		if current.needsCopy || now-current.since >= laggingDelay {
			lagging = append(lagging, follower)
		}
	})
	if lagging == nil {
		g.laggingVoters.Store(nil)
	} else {
		g.laggingVoters.Store(new(lagging))
	}
}

// recordCopy follows the offer of a checkpoint to follower.
func (l *leadership) recordCopy(follower directory.ReplicaID) {
	if current, isLagging := l.lags[follower]; isLagging {
		current.needsCopy = true
		l.lags[follower] = current
	}
}

// GetLaggingVoters returns the live voters that need a copy or have not been caught up for laggingDelay, if this
// replica leads. It is safe for concurrent use.
func (g *Group) GetLaggingVoters() []directory.ReplicaID {
	voters := g.laggingVoters.Load()
	if voters == nil {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(*voters), func(voter directory.ReplicaID) bool { return !g.isLive(voter) })
}
