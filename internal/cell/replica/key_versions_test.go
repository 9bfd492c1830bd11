package replica

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/muralto/cutline/internal/model/cut"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/model/record"
	"github.com/muralto/cutline/internal/storage/history"
)

func TestKeyHistoryAcceptsLowerFloorOnlyFromRecoveredRoot(t *testing.T) {
	f := newFixture(t)
	var revisions []int64
	for number := range 20 {
		revisions = append(revisions, f.commitWrite(f.newPut("key", strings.Repeat(fmt.Sprint(number), 1000))).Revision)
		f.writeCheckpoint()
		f.advanceTime(100 * maintenanceInterval)
	}
	newRetention := func(rootIndex uint64, floor int64) *cut.Retention {
		pins := []cut.Pin{{Positions: cut.NewUniformPositions(revisions[3])}}
		return (&cut.Retention{RootIndex: rootIndex, Floor: cut.NewUniformPositions(floor), Pins: pins}).Restrict([]keyspace.Range{{}})
	}
	f.manager.SetRetention(newRetention(2, revisions[17]))
	f.advanceTime(2 * maintenanceInterval)
	view := f.replica.history.NewView()
	defer view.Release()
	const recoveredIndex = cut.NumbersPerEpoch + 1
	for name, test := range map[string]struct {
		retention      *cut.Retention
		startRootIndex uint64
		isRefused      bool
	}{
		"recovered root":          {newRetention(recoveredIndex, revisions[1]), 0, false},
		"no retention":            {new(cut.Retention), 0, true},
		"outdated retention":      {newRetention(1, revisions[1]), 0, true},
		"recovered floor of 0":    {newRetention(recoveredIndex, 0), 0, false},
		"files were copied later": {newRetention(recoveredIndex, revisions[1]), recoveredIndex, true},
	} {
		f.replica.startRootIndex = test.startRootIndex
		query := history.ChangeQuery{Range: keyspace.NewKeyRange([]byte("key")), MaxBytes: 64 << 20}
		page, err := f.replica.readKeyVersions(view, query, test.retention, revisions[19])
		var actual []int64
		f.requireSuccess(page.VisitVersions(false, func(version, _ *record.Record) { actual = append(actual, version.Revision) }))
		if (err != nil) != test.isRefused || err == nil && (!slices.Contains(actual, revisions[3]) || !slices.Contains(actual, revisions[17])) {
			t.Errorf("%s: the history has %v of the revisions %v, with the error %v", name, actual, revisions, err)
		}
	}
}
