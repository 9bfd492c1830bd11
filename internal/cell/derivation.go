package cell

import (
	"bytes"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
)

// DeriveState returns the first state of the recovered cell with keys, which has split off from c after the last entry
// that c has applied. It first applies uncommitted to c, so c must be a private copy. The caller must release the state.
//
// The entries are applied to all keys of c, because a command can depend on keys outside keys. Their revisions begin
// the lost interval. The state already has the end of that interval, lostThrough, because a replica answers reads of
// history before it has applied the loss entry.
func (c *Cell) DeriveState(
	keys keyspace.Range, uncommitted [][]byte, lostThrough int64, level directory.FeatureLevel, observer Observer,
) (*State, error) {
	lost := c.startLostInterval(keys, level >= directory.FeatureLevelCorrectedApply)
	for _, entry := range uncommitted {
		if IsMergeEntry(entry) {
			continue
		}
		if !IsSplitEntry(entry) {
			if err := c.Apply(entry, observer); err != nil {
				return nil, err
			}
			continue
		}
		_, split, err := DecodeSplitEntry(entry)
		if err != nil {
			return nil, err
		}
		if split.Child != 0 && bytes.Compare(split.Key, keys.Start) <= 0 {
			// The parent has refused each later command on keys.
			break
		}
	}
	lost.Through = max(c.revision, lostThrough)
	c.addLostInterval(lost)
	return c.captureChildState(keys), nil
}

// ExtendLostInterval applies directory.Recovery.SharedRevision to s, a result of DeriveState.
func (s *State) ExtendLostInterval(sharedRevision int64) {
	s.lostIntervals = extendLastInterval(s.lostIntervals, sharedRevision)
}
