package bench

import (
	"slices"
	"testing"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

func TestGroupsSpreadOverNodesAndStandbys(t *testing.T) {
	endpoints, pairCounts := []string{"a", "b", "c", "d"}, map[string]int{}
	for group := range 24 {
		ordered := orderEndpoints(endpoints, group)
		if !slices.Equal(slices.Sorted(slices.Values(ordered)), endpoints) {
			t.Fatalf("group %d has endpoints %v", group, ordered)
		}
		pairCounts[ordered[0]+ordered[1]]++
	}
	for pair, count := range pairCounts {
		if count != 2 {
			t.Errorf("%d groups have the endpoint and standby %q; expected 2", count, pair)
		}
	}
}

func TestRegionsFollowSortedNames(t *testing.T) {
	status := &cutlinev1.Status{
		Nodes: []*cutlinev1.NodeStatus{{Region: "west", Endpoint: "w:1"}, {Region: "east", Endpoint: "e:1"}},
		Cells: []*cutlinev1.CellStatus{{}, {Start: []byte("m")}},
	}
	store, err := NewCutlineStore(status, 2)
	if err != nil || store.endpoints[0][0] != "e:1" || len(store.ListSplitKeys()) != 1 {
		t.Fatalf("store is %+v, with error %v", store, err)
	}
	if _, err := NewCutlineStore(status, 3); err == nil {
		t.Fatal("a cluster with 2 regions accepted a workload with 3")
	}
}
