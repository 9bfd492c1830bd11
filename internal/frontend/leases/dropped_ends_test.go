package leases

import (
	"testing"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/leasing"
	"github.com/muralto/cutline/internal/model/lease"
	"github.com/muralto/cutline/internal/platform/codec"
)

const (
	testHour        = 3_600_000_000
	testLostAfter   = 100 * testHour
	testLostThrough = 101 * testHour
)

// isSuspected reports whether a search selects a lease without keys that was granted an hour before the lost interval,
// after a cell has dropped lost ends with droppedLifetime.
func isSuspected(droppedLifetime int64) bool {
	const region = 1
	encoded := codec.AppendUint(leasing.ReleasedLeases{{}}.AppendEncoding(nil), 1)
	encoded = codec.AppendUint(codec.AppendUint(encoded, region), uint64(lease.ClassifyLifetime(droppedLifetime)))
	encoded = codec.AppendUint(codec.AppendInt(codec.AppendInt(encoded, testLostAfter+1), 0), 0)
	search := droppedEndSearch{recovery: lease.Recovery{FindLostInterval: func(int64) (int64, int64) { return testLostAfter, testLostThrough }}}
	_, search.dropped = leasing.ReadReleases(codec.NewReader(encoded))
	id := lease.RegionNumber(region).NewID(1)
	row := &cutlinev1.Row{Key: lease.BuildKey(id), Lease: id, CreateRevision: testLostAfter - testHour, Value: new(lease.Lease).AppendEncoding(nil)}
	return len(search.selectSuspects([]*cutlinev1.Row{row})) > 0
}

func TestSearchSkipsLeaseOlderThanThoseOfDroppedEnds(t *testing.T) {
	if isSuspected(testHour / 10) {
		t.Fatal("the search selects the lease")
	}
}

// No key can disprove the end of this lease, so it gets no confirmed renewal although it may be live.
func TestKnownBugSearchSelectsLiveLeaseWithoutKey(t *testing.T) {
	if !isSuspected(testHour) {
		t.Fatal("the search skips the lease")
	}
}
