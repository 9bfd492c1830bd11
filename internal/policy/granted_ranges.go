package policy

import (
	"bytes"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
)

// ListGrantedRanges returns the keys on which p has at least level, in disjoint, ascending ranges that are not adjacent.
func ListGrantedRanges(p *directory.Principal, level directory.AccessLevel) (ranges []keyspace.Range) {
	for _, grant := range p.Grants {
		if grant.Level >= level {
			ranges = appendMerged(ranges, keyspace.NewPrefixRange(grant.Prefix))
		}
	}
	return ranges
}

// appendMerged requires that no element of ranges starts after added.
func appendMerged(ranges []keyspace.Range, added keyspace.Range) []keyspace.Range {
	if len(ranges) == 0 {
		return append(ranges, added)
	}
	last := &ranges[len(ranges)-1]
	if !last.EndsAfter(added.Start) && !bytes.Equal(last.End, added.Start) {
		return append(ranges, added)
	}
	if len(last.End) > 0 && added.EndsAfter(last.End) {
		last.End = added.End
	}
	return ranges
}
