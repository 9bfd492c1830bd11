package cell

import (
	"slices"

	"github.com/muralto/cutline/internal/model/lease"
	"github.com/muralto/cutline/internal/model/record"
)

// The ranges of lease.CommitDelays also hold the deadlines of other writes. A record from after the last long delay
// cannot be one of its writes, so it gets at most a short one.

const (
	// maxShortDelay, in microseconds, leaves an expiry within twice ExpiryDelay of its deadline.
	maxShortDelay = 150_000
	// maxPassedRecordCount bounds the delayed records that one scan passes in search of later writes.
	maxPassedRecordCount = 1024
)

func (c *Cell) addCommitDelays(added lease.CommitDelays) {
	state := &c.expiry
	state.commitDelays = state.commitDelays.AddDelays(added...)
	hasLongDelay := slices.ContainsFunc(added, func(delay lease.CommitDelay) bool { return delay.Delay > maxShortDelay })
	if hasLongDelay && (c.hasCheckedRules || state.longDelayRevision != 0) {
		state.longDelayRevision = c.revision
	}
}

func (s *expiryState) dropElapsedDelays(measuredTime int64) {
	if s.commitDelays = s.commitDelays.DropElapsed(measuredTime); len(s.commitDelays) == 0 {
		s.longDelayRevision = 0
	}
}

// keepCommitDelay must precede the storing of version. An increment or an attachment raises the revision of previous,
// and keeps its deadline.
func (s *expiryState) keepCommitDelay(previous, version *record.Record) {
	if previous.Revision <= s.longDelayRevision && previous.Expiry.ExpiresAt != 0 && version.Expiry == previous.Expiry &&
		s.commitDelays.FindDelay(previous.Expiry.Basis) > maxShortDelay {
		s.longDelayRevision = version.Revision
	}
}

// followsLongDelays reports whether the record of key was written after all long delays.
func (c *Cell) followsLongDelays(key []byte) bool {
	var current record.Record
	c.table.Find(key, &current)
	return current.Revision > c.expiry.longDelayRevision
}
