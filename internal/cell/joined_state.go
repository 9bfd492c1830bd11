package cell

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/platform/codec"
	"github.com/muralto/cutline/internal/twophase"
)

// AbsorbDerivedState extends c, which has a result of DeriveState and needs no records, by the encoded Export of the next
// such result. Unlike a merge, it accepts intents and other lost intervals. The caller must add the result to the history.
func (c *Cell) AbsorbDerivedState(encoded []byte) (*Export, error) {
	right, export, err := c.decodeExport(encoded)
	if err != nil {
		return nil, err
	}
	defer right.Release()
	if !bytes.Equal(c.keys.End, right.keys.Start) || right.expiry.leases.HasLegacyLocks() || c.commits.SharesDecisionRevision(&right.commits) {
		return nil, fmt.Errorf("%w: the state of the keys %v cannot continue that of %v", codec.ErrCorrupt, right.keys, c.keys)
	}
	c.revision = max(c.revision, right.revision) + 1
	c.hasCorrectedRules, c.expiry.grace.isEnabled = true, true
	for _, intent := range right.commits.ListIntents() {
		c.addForeignIntent(*intent)
	}
	c.absorbCell(right, export)
	c.lostIntervals = joinLostIntervals(c.lostIntervals, right.lostIntervals, c.revision)
	return export, nil
}

// addForeignIntent lowers the revision of intent until it is unique. Its lock then only covers more revisions.
func (c *Cell) addForeignIntent(intent twophase.Intent) {
	for revision := range c.commits.ScanIntents(intent.Revision) {
		if revision == intent.Revision {
			intent.Revision--
			c.addForeignIntent(intent)
			return
		}
		break
	}
	c.commits.AddIntent(&intent)
}

// joinLostIntervals returns the first intervals that left and right share, and one through at least revision that covers
// all others. Both end with the interval of the present recovery.
func joinLostIntervals(left, right []directory.LostInterval, revision int64) []directory.LostInterval {
	sharedCount := 0
	for sharedCount < min(len(left), len(right))-1 && left[sharedCount].Equal(right[sharedCount]) {
		sharedCount++
	}
	joined := directory.LostInterval{After: revision, Through: revision}
	for _, lost := range slices.Concat(left[sharedCount:], right[sharedCount:]) {
		joined.After, joined.Through = min(joined.After, lost.After), max(joined.Through, lost.Through)
	}
	return append(slices.Clone(left[:sharedCount]), joined)
}
