package root

import (
	"time"

	"github.com/muralto/cutline/internal/platform/clock"
	"github.com/muralto/cutline/internal/root/state"
)

// The time of the root state never decreases, and cuts, history and pins expire by it. A leader
// therefore compares its cluster time with the other regions and with its own monotonic clock.

const (
	// maxUnmeasuredTime is how far entry times may run ahead of the monotonic clock without a
	// state.TimeGap. It covers the offset between two leaders and the delay of a commit.
	maxUnmeasuredTime = 500 * time.Millisecond
	// majorityTimeout is how long a new leader waits for the times of most regions. The root can
	// have a quorum while most regions are down, so it then continues with those that have answered.
	majorityTimeout = 3 * time.Second
	// probeInterval is the silence after which a leader proposes an entry without effect. A leader that can commit
	// is therefore never silent for maxSilence, even if no cell reports.
	probeInterval = maxSilence / 2
)

// entryClock is the time that a leader has measured since the last entry before its term.
type entryClock struct {
	// offset is the measured time minus elapsed time, in microseconds.
	offset        int64
	termStartedAt time.Duration
	// loadedAt is the elapsed time at which the machine started.
	loadedAt time.Duration
	// checkedAt is the elapsed time of the last call of skipOutage or resetEntryClock.
	checkedAt time.Duration
	// probedAt is the elapsed time at which proposeProbe last proposed an entry.
	probedAt time.Duration
}

// resetEntryClock runs at the start of the machine and of each term. More than maxSilence without an
// entry is an outage, in which nobody could read a new cut or renew a pin, so it does not count as measured.
func (m *machine) resetEntryClock() {
	elapsed, measuredFrom := m.getElapsed(), max(m.appliedAt, m.entryClock.loadedAt)
	if elapsed-measuredFrom > maxSilence {
		measuredFrom = elapsed
	}
	m.entryClock.offset = m.state.Time - measuredFrom.Microseconds()
	m.entryClock.termStartedAt, m.entryClock.checkedAt = elapsed, elapsed
}

// skipOutage excludes the time since the last call from the measured time if isStalled is set, or if that time
// exceeds maxSilence. A leader that was suspended together with its followers keeps its term.
func (c *entryClock) skipOutage(elapsed time.Duration, isStalled bool) {
	if interval := elapsed - c.checkedAt; isStalled || interval > maxSilence {
		c.offset -= interval.Microseconds()
	}
	c.checkedAt = elapsed
}

// getLeaderSilence returns the time for which this replica has led without applying an entry. It is 0 before
// the first entry with a time.
func (m *machine) getLeaderSilence() time.Duration {
	if !m.group.IsLeader() || m.state.Time == 0 {
		return 0
	}
	return m.getElapsed() - max(m.appliedAt, m.entryClock.termStartedAt)
}

// isStalled reports whether this replica leads but cannot commit. It then proposes only probes, because any other
// entry would commit later with a time from within the outage.
func (m *machine) isStalled() bool { return m.getLeaderSilence() > maxSilence }

func (m *machine) proposeProbe() {
	if elapsed := m.getElapsed(); min(m.getLeaderSilence(), elapsed-m.entryClock.probedAt) >= probeInterval {
		m.entryClock.probedAt = elapsed
		_ = m.group.Propose(state.EncodeProbeEntry())
	}
}

// prepareEntryTime returns the time for the next entries of a leader. If the leader has not
// measured all of that time, it first proposes the rest as a gap.
func (m *machine) prepareEntryTime() (now int64, isValid bool) {
	now, isValid, isConfirmed := m.getMajorityTime()
	if !isValid || !m.group.IsLeader() {
		return now, isValid
	}
	elapsed, isStalled := m.getElapsed(), m.isStalled()
	if m.entryClock.skipOutage(elapsed, isStalled); isStalled {
		return 0, false
	}
	// Time that was measured while entry times stood still must not pay for a later step. A pin
	// created meanwhile would expire early.
	m.entryClock.offset = min(m.entryClock.offset, max(now, m.state.Time)-elapsed.Microseconds())
	measuredTime := m.entryClock.offset + elapsed.Microseconds()
	if now-measuredTime <= maxUnmeasuredTime.Microseconds() {
		return now, true
	}
	if !isConfirmed && elapsed-m.entryClock.termStartedAt < majorityTimeout {
		return 0, false
	}
	// Before its first entry, the root has nothing that could age.
	if m.state.Time != 0 {
		if err := m.group.Propose(state.EncodeTimeGapEntry(now, measuredTime)); err != nil {
			return 0, false
		}
	}
	m.entryClock.offset = now - elapsed.Microseconds()
	return now, true
}

// getMajorityTime returns the cluster time of this node, or that of most regions if the two are
// far apart. isConfirmed reports whether most regions have answered.
func (m *machine) getMajorityTime() (now int64, isValid, isConfirmed bool) {
	now, isValid = m.service.config.Clock.GetClusterTime()
	majorityTime, isConfirmed := m.service.config.GetMajorityTime()
	if max(now-majorityTime, majorityTime-now) > clock.MaxRegionOffset {
		now = majorityTime
	}
	return now, isValid, isConfirmed
}
