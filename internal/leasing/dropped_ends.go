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
	region   lease.RegionNumber
	lifetime lease.LifetimeClass
	DroppedRevisions
}

// DroppedEnds has the DroppedRevisions of each pair of a region and a lifetime of leases. It is immutable.
type DroppedEnds []regionDrops

// addDrops returns d with added.
func (d DroppedEnds) addDrops(added regionDrops) DroppedEnds {
	d = slices.Clone(d)
	hasSameClass := func(other regionDrops) bool { return other.region == added.region && other.lifetime == added.lifetime }
	if index := slices.IndexFunc(d, hasSameClass); index >= 0 {
		d[index].DroppedRevisions = d[index].extendTo(added.DroppedRevisions)
		return d
	}
	if d = append(d, added); len(d) <= maxDroppedRegionCount {
		return d
	}
	slices.SortStableFunc(d, func(left, right regionDrops) int { return cmp.Compare(left.LastEnd, right.LastEnd) })
	kept := d[len(d)/2:]
	for _, oldest := range d[:len(d)/2] {
		oldest.region = anyRegion
		kept = kept.addDrops(oldest)
	}
	return kept
}

// FindRevisions returns the bounds for the leases whose records are in leaseKeys, and that have lived for at least minLifetime
// microseconds.
func (d DroppedEnds) FindRevisions(leaseKeys keyspace.Range, minLifetime int64) (found DroppedRevisions) {
	for _, drops := range d {
		if drops.lifetime.GetLimit() < minLifetime {
			continue
		}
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
		run.region, run.lifetime = lease.GetRegionNumber(released.ID), released.Lifetime
		run.LastEnd = max(run.LastEnd, released.EndRevision)
		if mayHaveKeys(released.ID) {
			run.LastPartialEnd = max(run.LastPartialEnd, released.EndRevision)
		}
		if index == len(evicted)-1 || evicted[index+1].getClass() != released.getClass() {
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
		buffer = codec.AppendUint(codec.AppendUint(buffer, uint64(drops.region)), uint64(drops.lifetime))
		buffer = codec.AppendInt(codec.AppendInt(buffer, drops.LastEnd), drops.LastPartialEnd)
	}
	return released.AppendEncoding(buffer)
}

// ReadReleases reads what AppendReleases wrote, or fails reader.
func ReadReleases(reader *codec.Reader) (released ReleasedLeases, dropped DroppedEnds) {
	if released = ReadReleasedLeases(reader); !slices.Equal(released, droppedEndsMarker) {
		return released, nil
	}
	for range reader.ReadCount() {
		region, lifetime := lease.RegionNumber(reader.ReadUint()), lease.LifetimeClass(reader.ReadUint())
		dropped = append(dropped, regionDrops{region, lifetime, DroppedRevisions{LastEnd: reader.ReadInt(), LastPartialEnd: reader.ReadInt()}})
	}
	return ReadReleasedLeases(reader), dropped
}
