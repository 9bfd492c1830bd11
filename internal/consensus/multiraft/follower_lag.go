package multiraft

import (
	"time"

	"go.etcd.io/raft/v3/tracker"

	"github.com/muralto/cutline/internal/model/directory"
)

const (
	// A replica counts as caught up while the committed entries that it lacks are within all three limits.
	maxLagEntries    = 256
	maxLagBytes      = 4 << 20
	maxLagHeartbeats = 8
	// laggingDelay is how long a live voter may catch up before its group counts as under-replicated.
	laggingDelay = 10 * time.Second
)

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

// recordLags runs at each heartbeat.
func (l *leadership) recordLags(now time.Duration) {
	g := l.group
	copy(l.earlierCommits[1:], l.earlierCommits[:])
	l.earlierCommits[0] = g.hardState.Commit
	var lagging []directory.ReplicaID
	previous := l.laggingSince
	l.laggingSince = nil
	l.visitFollowers(func(follower directory.ReplicaID, progress *tracker.Progress) {
		if progress.IsLearner || !g.isLive(follower) || l.isProgressCaughtUp(follower, progress, now) {
			return
		}
		since, wasLagging := previous[follower]
		if !wasLagging {
			since = now
		}
		if l.laggingSince == nil {
			l.laggingSince = make(map[directory.ReplicaID]time.Duration)
		}
		l.laggingSince[follower] = since
		if now-since >= laggingDelay {
			lagging = append(lagging, follower)
		}
	})
	if lagging == nil {
		g.laggingVoters.Store(nil)
	} else {
		g.laggingVoters.Store(new(lagging))
	}
}

// GetLaggingVoters returns the live voters that have not been caught up for laggingDelay, if this replica leads.
// It is safe for concurrent use.
func (g *Group) GetLaggingVoters() []directory.ReplicaID {
	if voters := g.laggingVoters.Load(); voters != nil {
		return *voters
	}
	return nil
}
