package leasing

import (
	"cmp"
	"math"
	"slices"

	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/model/lease"
	"github.com/muralto/cutline/internal/platform/codec"
)

const (
	// maxDroppedRegionCount bounds DroppedEnds, because chosen IDs have arbitrary region numbers. Applying a command
	// depends on it.
	maxDroppedRegionCount = 256
	// anyRegion replaces the regions with the oldest ends at that limit.
	anyRegion lease.RegionNumber = math.MaxUint64
)

// DroppedRevisions bounds the ends that a cell has dropped from its ReleasedLeases.
type DroppedRevisions struct {
	// LastEnd is the highest of them.
	LastEnd int64
	// LastPartialEnd is the highest one whose lease may have kept some keys in the cell. No other lease has kept any.
	LastPartialEnd int64
}

func (r DroppedRevisions) extendTo(other DroppedRevisions) DroppedRevisions {
	return DroppedRevisions{LastEnd: max(r.LastEnd, other.LastEnd), LastPartialEnd: max(r.LastPartialEnd, other.LastPartialEnd)}
}

type regionDrops struct {
	region lease.RegionNumber
	DroppedRevisions
}

// DroppedEnds has the DroppedRevisions of each region of leases. It is immutable.
type DroppedEnds []regionDrops

// addDrops returns d with added.
func (d DroppedEnds) addDrops(added regionDrops) DroppedEnds {
	d = slices.Clone(d)
	if index := slices.IndexFunc(d, func(other regionDrops) bool { return other.region == added.region }); index >= 0 {
		d[index].DroppedRevisions = d[index].extendTo(added.DroppedRevisions)
		return d
	}
	if d = append(d, added); len(d) <= maxDroppedRegionCount {
		return d
	}
	slices.SortStableFunc(d, func(left, right regionDrops) int { return cmp.Compare(left.LastEnd, right.LastEnd) })
	folded := regionDrops{region: anyRegion}
	for _, oldest := range d[:len(d)/2] {
		folded.DroppedRevisions = folded.extendTo(oldest.DroppedRevisions)
	}
	return d[len(d)/2:].addDrops(folded)
}

// FindRevisions returns the bounds for the leases whose records are in leaseKeys.
func (d DroppedEnds) FindRevisions(leaseKeys keyspace.Range) (found DroppedRevisions) {
	for _, drops := range d {
		if drops.region == anyRegion || keyspace.NewPrefixRange(drops.region.BuildPrefix()).Overlaps(leaseKeys) {
			found = found.extendTo(drops.DroppedRevisions)
		}
	}
	return found
}

// GetDroppedEnds returns the bounds of the ends that ListReleases omits.
func (s *State) GetDroppedEnds() DroppedEnds { return s.dropped }

// SummarizeEvictions follows RecordRelease in cell, and takes its result.
func (s *State) SummarizeEvictions(cell Cell, evicted ReleasedLeases) {
	s.summarizeEnds(evicted, func(id int64) (hasKeys bool) {
		for range cell.ScanLeaseKeys(id, keyspace.Range{}) {
			return true
		}
		return false
	})
}

func (s *State) summarizeEnds(evicted ReleasedLeases, mayHaveKeys func(id int64) bool) {
	var run regionDrops
	for index, released := range evicted {
		run.region = lease.GetRegionNumber(released.ID)
		run.LastEnd = max(run.LastEnd, released.EndRevision)
		if mayHaveKeys(released.ID) {
			run.LastPartialEnd = max(run.LastPartialEnd, released.EndRevision)
		}
		if index == len(evicted)-1 || lease.GetRegionNumber(evicted[index+1].ID) != run.region {
			s.dropped, run = s.dropped.addDrops(run), regionDrops{}
		}
	}
}

// absorbDroppedEnds adds other in a merge. A lease that one cell has released may still have keys in the other.
func (s *State) absorbDroppedEnds(other DroppedEnds) {
	for _, drops := range slices.Concat(s.dropped, other) {
		drops.LastPartialEnd = drops.LastEnd
		s.dropped = s.dropped.addDrops(drops)
	}
}

// droppedEndsMarker precedes encoded DroppedEnds. No lease has ID 0.
var droppedEndsMarker = ReleasedLeases{{}}

// AppendReleases appends the input of ReadReleases to buffer.
func AppendReleases(buffer []byte, released ReleasedLeases, dropped DroppedEnds) []byte {
	if len(dropped) > 0 {
		buffer = codec.AppendUint(droppedEndsMarker.AppendEncoding(buffer), uint64(len(dropped)))
	}
	for _, drops := range dropped {
		buffer = codec.AppendInt(codec.AppendInt(codec.AppendUint(buffer, uint64(drops.region)), drops.LastEnd), drops.LastPartialEnd)
	}
	return released.AppendEncoding(buffer)
}

// ReadReleases reads what AppendReleases wrote, or fails reader.
func ReadReleases(reader *codec.Reader) (released ReleasedLeases, dropped DroppedEnds) {
	if released = ReadReleasedLeases(reader); !slices.Equal(released, droppedEndsMarker) {
		return released, nil
	}
	for range reader.ReadCount() {
		region := lease.RegionNumber(reader.ReadUint())
		dropped = append(dropped, regionDrops{region, DroppedRevisions{LastEnd: reader.ReadInt(), LastPartialEnd: reader.ReadInt()}})
	}
	return ReadReleasedLeases(reader), dropped
}
