package multiraft

import (
	"cmp"
	"slices"
	"time"

	"github.com/muralto/cutline/internal/model/directory"
)

// Each heartbeat reply tells the leader whether its sender lacks older history (backfill.go). The leader uses that in
// two decisions.
//
// It removes a replica that has the history only if two others have it, or a new one. Without this rule, a decommission
// of the nodes A, B and C could replace one after the other, each as soon as its successor votes, and delete every copy.
// While no replica has the whole history, it removes none that answers, because each may have the last copy of an interval.
//
// It gives up its gap once every other replica lacks that whole interval too, or is on a retired node. It then counts as
// complete, and the others copy from it, so all give the same answers. If the gaps differ, the replicas first narrow them
// from each other: (100, 300) and (200, 400) both become (200, 300). A replica that is merely down may have the history,
// so reads of that stay unavailable until the replica returns or is replaced.

const (
	// MinHistoryCopyCount is the number of whole histories that planned work leaves.
	MinHistoryCopyCount = 2
	// lostHistoryDelay exceeds the time from the end of a copy until its replica reports that it has no gap.
	lostHistoryDelay = 10 * time.Second
	// maxGapReportAge exceeds the interval between sparse heartbeats.
	maxGapReportAge = 3 * time.Second
)

// getHistoryGap returns the gap of this leader, or the one that member has last reported.
func (l *leadership) getHistoryGap(member directory.ReplicaID) HistoryGap {
	if member == l.group.replicaID {
		return l.group.getHistoryGap()
	}
	return l.readiness[member].gap
}

// keepsHistoryCopies reports whether next, the step after current, leaves enough replicas with the whole history. A
// replica that has been silent for joinSilenceTimeout does not delay its replacement.
func (c *membershipChanges) keepsHistoryCopies(current, next directory.Membership, now time.Duration) bool {
	g, l := c.group, &c.group.leadership
	if _, hasHistory := g.machine.(HistoryMachine); !hasHistory || g.host.config.Endpoint.GetFeatureLevel() < directory.FeatureLevelDeferredHistory {
		return true
	}
	remaining := slices.Concat(next.Voters, next.Learners)
	var remainingCount, addedCount, removedCount int
	removesPart := false
	for _, member := range current.ListReplicas() {
		isSelf, known := member == g.replicaID, l.readiness[member]
		isSilent := !isSelf && l.firstReplyAt != 0 && now-max(known.respondedAt, l.firstReplyAt) > joinSilenceTimeout
		isUsable, isRemoved := !isSilent && !g.host.config.Endpoint.IsRetired(member.GetNode()), !slices.Contains(remaining, member)
		switch {
		case l.getHistoryGap(member).IsOpen:
			removesPart = removesPart || isRemoved && isUsable
		case isRemoved:
			if isUsable {
				removedCount++
			}
		case isSelf || now < known.until:
			remainingCount++
			if current.IsChanging() && member.GetGeneration() == current.Generation {
				addedCount++
			}
		}
	}
	if removesPart && remainingCount == 0 {
		return false
	}
	return remainingCount >= MinHistoryCopyCount || addedCount >= removedCount
}

// settleLostHistory runs on each tick of a replica with a gap.
func (b *backfill) settleLostHistory(now time.Duration) {
	g, l := b.group, &b.group.leadership
	membership := g.GetMembership()
	members := slices.DeleteFunc(membership.ListReplicas(), func(member directory.ReplicaID) bool {
		return member == g.replicaID || g.host.config.Endpoint.IsRetired(member.GetNode())
	})
	mayHaveHistory := func(member directory.ReplicaID) bool {
		return !l.readiness[member].gap.IsOpen || now-l.readiness[member].respondedAt > maxGapReportAge
	}
	if !g.IsLeader() || b.state > backfillCopying || slices.ContainsFunc(members, mayHaveHistory) {
		b.unavailableSince = 0
		return
	}
	b.unavailableSince = cmp.Or(b.unavailableSince, now)
	hasMore := func(member directory.ReplicaID) bool {
		return membership.IsVoter(member) && l.readiness[member].gap.hasMoreThan(g.getHistoryGap())
	}
	hasPartOfGap := func(member directory.ReplicaID) bool { return !l.readiness[member].gap.includesGap(g.getHistoryGap()) }
	switch {
	case now-b.unavailableSince < lostHistoryDelay:
	case slices.ContainsFunc(members, hasMore):
		// A voter that had fallen behind the log has the history before its gap, which the others then copy.
		g.TransferToFullerHistory()
	case !slices.ContainsFunc(members, hasPartOfGap):
		b.unavailableSince = 0
		g.machine.(HistoryMachine).AbandonGap()
	}
}

func (h HistoryGap) hasMoreThan(other HistoryGap) bool {
	return other.IsOpen && (!h.IsOpen || cmp.Or(cmp.Compare(h.After, other.After), cmp.Compare(other.Before, h.Before)) > 0)
}

func (h HistoryGap) includesGap(other HistoryGap) bool {
	return h.After <= other.After && other.Before <= h.Before
}

// TransferToFullerHistory gives the leadership to a voter that has more history than this replica, if one is ready. This
// replica then declines to get it back for shedDuration.
func (g *Group) TransferToFullerHistory() {
	l, now := &g.leadership, g.loop.getNow()
	if !g.IsLeader() || l.isTransferring() || g.changes.isProposed.Load() {
		return
	}
	successor, fullest := directory.ReplicaID(0), g.getHistoryGap()
	for _, voter := range g.membership.Load().Voters {
		if gap := l.getHistoryGap(voter); gap.hasMoreThan(fullest) && l.canSucceed(voter, now) {
			successor, fullest = voter, gap
		}
	}
	if successor != 0 {
		l.shedUntil = now + shedDuration
		l.startTransfer(successor)
	}
}
