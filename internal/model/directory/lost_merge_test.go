package directory

import (
	"testing"

	"github.com/muralto/cutline/internal/model/keyspace"
)

func TestOmitRecoveredKeys(t *testing.T) {
	newMembership := func(epoch Epoch, changeCount uint32) Membership {
		return Membership{Generation: epoch.GetFirstGeneration() + changeCount, Voters: []ReplicaID{NewReplicaID(1, 1)}}
	}
	keys := keyspace.Range{End: []byte("z")}
	for name, test := range map[string]struct {
		replica     Membership
		splitCount  int
		rightEpoch  Epoch
		expectedEnd string
	}{
		"unrecorded merge":                     {newMembership(0, 1), 4, 0, "z"},
		"lost merge":                           {newMembership(0, 1), 4, 1, "m"},
		"source before its last split":         {newMembership(1, 0), 2, 1, "m"},
		"unrecorded merge of a sole voter":     {newMembership(1, 0), 4, 1, "z"},
		"follower that lacks a recorded split": {newMembership(1, 2), 2, 1, "z"},
	} {
		cluster := &Directory{Cells: []Cell{
			{Range: keyspace.Range{End: []byte("m")}, Generation: 3},
			{Range: keyspace.Range{Start: []byte("m")}, Membership: newMembership(test.rightEpoch, 1)},
		}}
		if served := cluster.OmitRecoveredKeys(test.replica, keys, test.splitCount); string(served.End) != test.expectedEnd {
			t.Errorf("%s: the keys end at %q; expected %q", name, served.End, test.expectedEnd)
		}
	}
}
