package multiraft

import "time"

const (
	// minDeferringShortage is the flow.NodeReport.CPUShortage from which a node defers the apply of its followers.
	minDeferringShortage = time.Second / 2
	// applySliceDuration is the time after which a turn starts no further deferred apply.
	applySliceDuration = 250 * time.Microsecond
	// maxDeferredEntries bounds the committed entries that one follower leaves unapplied.
	maxDeferredEntries = 4096
)

// deferredApply lets a node that is short of CPU time log and acknowledge entries before it applies earlier ones. Each
// turn applies followers for only applySliceDuration, in the order in which they have committed entries.
type deferredApply struct {
	// isActive is set on each tick.
	isActive bool
	groups   []*Group
}

func (d *deferredApply) handleTick(config *Config) {
	d.isActive = config.Endpoint.GetSpeedStatus().CPUShortage >= minDeferringShortage && !config.Accounts.Total.IsExceeded()
}

// deferGroups returns those of followers that must be applied in this turn, in the memory of followers.
func (d *deferredApply) deferGroups(followers []*Group) []*Group {
	if !d.isActive {
		return followers
	}
	urgent := followers[:0]
	for _, g := range followers {
		switch {
		case !g.hasUnappliedEntries():
		case g.hardState.Commit-g.applied.index > maxDeferredEntries:
			urgent = append(urgent, g)
		case !g.isApplyDeferred:
			g.isApplyDeferred = true
			d.groups = append(d.groups, g)
		}
	}
	return urgent
}

// applyDeferredGroups follows a flush, and schedules another one while groups remain.
func (l *loop) applyDeferredGroups() {
	d := &l.deferred
	if len(d.groups) == 0 {
		return
	}
	for endAt := l.getNow() + applySliceDuration; len(d.groups) > 0 && l.getNow() < endAt; d.groups = d.groups[1:] {
		if d.groups[0].isApplyDeferred = false; !d.groups[0].isDeleted() {
			applyGroups(d.groups[:1])
		}
	}
	if len(d.groups) > 0 {
		l.executor.Post(l.scheduleFlush)
	}
}
