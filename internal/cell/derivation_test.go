package cell

import (
	"testing"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/storage/arena"
)

// A replica answers reads of history before it applies the loss entry, so its first state must have the whole interval.
func TestDerivedStateHasWholeLostIntervalAndNoWriteAfterItsSplit(t *testing.T) {
	const committedRevision, lostThrough = 10, 1000
	donor := newHarness(t, keyspace.Range{})
	donor.applyEntry(committedRevision, newWrite(put, 1, "n/committed", "value"))
	keys := keyspace.Range{Start: []byte("n"), End: []byte("o")}
	membership := directory.Membership{Generation: 1, Voters: []directory.ReplicaID{directory.NewReplicaID(1, 1)}}
	state, err := donor.cell.DeriveState(keys, [][]byte{
		encodeEntry(20, newWrite(put, 2, "n/uncommitted", "value")),
		EncodeSplitEntry(30, directory.Split{Key: keys.Start, Child: directory.FirstChildID, Membership: membership}),
		encodeEntry(40, newWrite(put, 3, "n/refused", "value")),
	}, lostThrough, directory.SupportedFeatureLevel, donor)
	if err != nil {
		t.Fatal(err)
	}
	derived, err := Restore(state.Encode(), 1, new(arena.Arena))
	if err != nil {
		t.Fatal(err)
	}
	expected := []directory.LostInterval{{After: committedRevision, Through: lostThrough, SourceRevision: committedRevision}}
	if actual := derived.ListLostIntervals(); !directory.AreLostIntervalsEqual(actual, expected) || !derived.GetRange().Equal(keys) {
		t.Errorf("the state has the intervals %v and the keys %v; expected %v and %v", actual, derived.GetRange(), expected, keys)
	}
	for key, isExpected := range map[string]bool{"n/uncommitted": true, "n/refused": false} {
		if _, isStored := donor.records[key]; isStored != isExpected {
			t.Errorf("whether key %q is stored is %t; expected %t", key, isStored, isExpected)
		}
	}
}
