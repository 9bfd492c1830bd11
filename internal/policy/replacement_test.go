package policy

import (
	"testing"

	"github.com/muralto/cutline/internal/model/directory"
)

func TestReplacementNeedsSameRegionAndZone(t *testing.T) {
	for location, isExpected := range map[[2]string]bool{{"r0", "z0"}: true, {"r0", "z1"}: false, {"r1", "z0"}: false} {
		cluster := &directory.Directory{Nodes: []directory.Node{
			{ID: 1, Name: "reused", Region: "r0", Zone: "z0", Retired: true},
			{ID: 2, Name: "reused", Region: location[0], Zone: location[1]},
		}}
		current := directory.Membership{Voters: []directory.ReplicaID{directory.NewReplicaID(1, 1)}}
		voters, _ := PlanReplacement(cluster, current, func(directory.NodeID) bool { return true })
		if (voters != nil) != isExpected {
			t.Errorf("the voters are %v with a node of the same name in %q", voters, location)
		}
	}
}
