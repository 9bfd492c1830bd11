package replica

import (
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/platform/latency"
)

// findHistoryReplica is findReplica for reads of history, which a mirror answers even before its group has
// admitted it. It could otherwise not restart while the region of its voters is down. Admission protects
// votes and acknowledgements, and a read of history relies on neither: whatever a replica has applied is
// committed, however old its disk is.
func (r *registry) findHistoryReplica(id directory.GroupID) (*replica, *cutlinev1.Error) {
	if found := r.byID[id]; found != nil && found.group.IsMirror() {
		return found, nil
	}
	return r.findReplica(id)
}

// CanReadHistory reports whether a local replica of the cell with id accepts ReadPage and ReadChanges, and awaits no
// copy of position.
func (m *Manager) CanReadHistory(id directory.GroupID, position int64) bool {
	found := m.registry.Load().byID[id]
	return found != nil && found.servesAppliedState() && !found.history.GetGap().Includes(position)
}

// servesAppliedState reports whether r answers the reads that need only its position. It is safe for concurrent use.
func (r *replica) servesAppliedState() bool { return r.group.IsAdmitted() || r.group.IsMirror() }

// recordMirrorLag follows each applied entry.
func (r *replica) recordMirrorLag() {
	if !r.group.IsMirror() {
		return
	}
	now, _ := r.config.Clock.GetClusterTime()
	lag := time.Duration(max(0, now-r.cell.GetRevision())) * time.Microsecond
	r.mirrorLag.Store(int64(lag))
	r.manager.mirrorLags.AddDuration(lag)
}

// GetMirrorLagHistogram returns the times from the proposals of entries until the mirrors here applied them.
func (m *Manager) GetMirrorLagHistogram() *latency.Histogram { return &m.mirrorLags }

// GetMirrorLags returns how far each mirror on this node is behind. That is the lag of its last entry or, once
// the advance entry of an idle cell is overdue, the time since that was due.
func (m *Manager) GetMirrorLags() map[directory.GroupID]time.Duration {
	now, _ := m.config.Clock.GetClusterTime()
	lags := make(map[directory.GroupID]time.Duration)
	for _, hosted := range m.registry.Load().sorted {
		if hosted.group.IsMirror() {
			age := time.Duration(now-hosted.position.Load()) * time.Microsecond
			lags[hosted.id] = max(time.Duration(hosted.mirrorLag.Load()), age-advanceInterval)
		}
	}
	return lags
}
