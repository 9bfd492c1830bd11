package placement

import (
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
)

func buildIdentities(regionCount, nodesPerRegion, zoneCount int) (nodes []*cutlinev1.NodeIdentity) {
	for index := range regionCount * nodesPerRegion {
		region, number := fmt.Sprintf("r%d", index/nodesPerRegion), index%nodesPerRegion
		name := fmt.Sprintf("%s-n%d", region, number)
		nodes = append(nodes, &cutlinev1.NodeIdentity{
			Name: name, Region: region, Zone: fmt.Sprintf("z%d", number%zoneCount),
			PeerAddress: name + ":1", ClientAddress: name + ":2", DiskId: "disk-" + name,
			FeatureLevel: uint32(directory.SupportedFeatureLevel),
		})
	}
	return nodes
}

func buildUniformLayout(replicaCount, cellCount int) Layout {
	layout := Layout{Rules: []directory.Rule{{Region: "r0", ReplicaCount: replicaCount}}, Retention: time.Hour}
	for index := range cellCount - 1 {
		layout.SplitKeys = append(layout.SplitKeys, fmt.Appendf(nil, "%05d", index))
	}
	return layout
}

// buildValidDirectory also checks the properties that every directory has.
func buildValidDirectory(t *testing.T, nodes []*cutlinev1.NodeIdentity, layout Layout) *directory.Directory {
	t.Helper()
	built, err := BuildDirectory("cluster", nodes, layout)
	if err == nil {
		_, err = directory.Decode(built.Encode())
	}
	if err != nil {
		t.Fatal(err)
	}
	for _, cell := range built.Cells {
		zones := make(map[string]bool)
		for _, voter := range cell.Membership.Voters {
			node := built.GetNode(voter.GetNode())
			if zones[node.Zone] || node.Region != cell.Region || voter.GetGeneration() != 1 {
				t.Fatalf("cell %d in region %s has voters %v", cell.ID, cell.Region, cell.Membership.Voters)
			}
			zones[node.Zone] = true
		}
	}
	return built
}

func TestBoundariesFollowEffectiveRules(t *testing.T) {
	newRule := func(prefix, region string, replicaCount int) directory.Rule {
		return directory.Rule{Prefix: []byte(prefix), Region: region, ReplicaCount: replicaCount}
	}
	layout := Layout{
		Rules: []directory.Rule{
			newRule("b", "r1", 3), newRule("", "r0", 3), newRule("a", "r0", 3), newRule("c", "r1", 3),
			newRule("cx", "r1", 5), newRule("\xff", "r1", 3),
		},
		SplitKeys: [][]byte{[]byte("m"), []byte("b"), {}, []byte("m")}, Retention: time.Hour,
	}
	nodes := buildIdentities(2, 5, 5)
	built := buildValidDirectory(t, nodes, layout)
	var actual []string
	for _, cell := range built.Cells {
		actual = append(actual, fmt.Sprintf("%s %s %d", cell.Range.Start, cell.Region, len(cell.Membership.Voters)))
	}
	if expected := []string{" r0 3", "b r1 3", "cx r1 5", "cy r1 3", "d r0 3", "m r0 3", "\xff r1 3"}; !slices.Equal(actual, expected) {
		t.Errorf("cells are %q, expected %q", actual, expected)
	}
	slices.Reverse(nodes)
	if !reflect.DeepEqual(built, buildValidDirectory(t, nodes, layout)) {
		t.Error("the directory depends on the order of nodes")
	}
}

func getSpread(counts map[directory.NodeID]int, nodeCount int) int {
	values := slices.Collect(maps.Values(counts))
	values = append(values, make([]int, nodeCount-len(values))...)
	return slices.Max(values) - slices.Min(values)
}

func TestLoadIsBalancedOverFewPeers(t *testing.T) {
	const maxPeersPerFollower = 5
	for _, shape := range []struct{ nodeCount, zoneCount, replicaCount, cellCount int }{
		{3, 3, 3, 7}, {6, 3, 3, 2}, {6, 3, 3, 48}, {9, 3, 3, 100}, {12, 4, 3, 96}, {10, 5, 5, 50},
		{7, 7, 3, 70}, {30, 3, 3, 400}, {165, 3, 3, 400}, {165, 3, 3, 2400},
	} {
		built := buildValidDirectory(t, buildIdentities(1, shape.nodeCount, shape.zoneCount), buildUniformLayout(shape.replicaCount, shape.cellCount))
		leaderCounts, replicaCounts := make(map[directory.NodeID]int), make(map[directory.NodeID]int)
		peers, successors := make(map[directory.ReplicaID]bool), make(map[directory.ReplicaID]bool)
		for _, cell := range built.Cells {
			voters := cell.Membership.Voters
			leaderCounts[voters[0].GetNode()]++
			if spread := getSpread(leaderCounts, shape.nodeCount); spread > 1 {
				t.Fatalf("%+v: leader counts differ by %d after cell %d", shape, spread, cell.ID)
			}
			for _, voter := range voters {
				replicaCounts[voter.GetNode()]++
				if voter.GetNode() != 1 && cell.Membership.HasNode(1) {
					peers[voter] = true
				}
			}
			if voters[0].GetNode() == 1 {
				successors[voters[1]] = true
			}
		}
		spread := getSpread(replicaCounts, shape.nodeCount)
		expectedSuccessorCount := max(min(2, leaderCounts[1]), min(4, leaderCounts[1]/2))
		t.Logf("%+v: replica spread %d, peers %d, successors %d", shape, spread, len(peers), len(successors))
		if spread > 2 || len(peers) > maxPeersPerFollower*(shape.replicaCount-1) || len(successors) < expectedSuccessorCount {
			t.Errorf("%+v: replica counts differ by %d; node 1 has %d peers and %d successors", shape, spread, len(peers), len(successors))
		}
	}
}

func TestUnequalZonesUseEveryNode(t *testing.T) {
	built := buildValidDirectory(t, buildIdentities(1, 4, 3), buildUniformLayout(3, 8))
	replicaCounts := make([]int, 4)
	for _, cell := range built.Cells {
		for _, voter := range cell.Membership.Voters {
			replicaCounts[voter.GetNode()-1]++
		}
	}
	if expected := []int{4, 8, 8, 4}; !slices.Equal(replicaCounts, expected) {
		t.Fatalf("replica counts are %v, expected %v", replicaCounts, expected)
	}
}

func TestRootIsSpreadWidely(t *testing.T) {
	for regionCount, expected := range map[int]string{
		1: "[r0-n0 r0-n1 r0-n2] []",
		2: "[r0-n0 r1-n0 r0-n1] []",
		3: "[r0-n0 r1-n0 r2-n0] [r0-n1]",
		4: "[r0-n0 r1-n0 r2-n0] [r3-n0 r0-n1]",
		5: "[r0-n0 r1-n0 r2-n0 r3-n0 r4-n0] [r0-n1]",
		7: "[r0-n0 r1-n0 r2-n0 r3-n0 r4-n0] [r5-n0 r6-n0 r0-n1]",
	} {
		built := buildValidDirectory(t, buildIdentities(regionCount, 6, 3), buildUniformLayout(3, 1))
		listNames := func(replicas []directory.ReplicaID) (names []string) {
			for _, replica := range replicas {
				names = append(names, built.GetNode(replica.GetNode()).Name)
			}
			return names
		}
		if actual := fmt.Sprint(listNames(built.Root.Voters), listNames(built.Root.Learners)); actual != expected {
			t.Errorf("%d regions: root is %s, expected %s", regionCount, actual, expected)
		}
	}
}

func TestInvalidLayoutsAreRefused(t *testing.T) {
	type identities = []*cutlinev1.NodeIdentity
	for expected, change := range map[string]func(identities, *Layout){
		"same name":       func(nodes identities, _ *Layout) { nodes[1].Name = nodes[0].Name },
		"same disk ID":    func(nodes identities, _ *Layout) { nodes[1].DiskId = nodes[0].DiskId },
		"same address":    func(nodes identities, _ *Layout) { nodes[1].PeerAddress = nodes[0].ClientAddress },
		"empty disk ID":   func(nodes identities, _ *Layout) { nodes[1].DiskId = "" },
		"are required":    func(nodes identities, _ *Layout) { nodes[1] = nil },
		"in 2 zones":      func(nodes identities, _ *Layout) { nodes[1].Zone = nodes[0].Zone },
		"in 0 zones":      func(_ identities, layout *Layout) { layout.Rules[0].Region = "missing" },
		"needs 5":         func(_ identities, layout *Layout) { layout.Rules[0].ReplicaCount = 5 },
		"must be 3 or 5":  func(_ identities, layout *Layout) { layout.Rules[0].ReplicaCount = 2 },
		"empty prefix":    func(_ identities, layout *Layout) { layout.Rules[0].Prefix = []byte("a") },
		"have the prefix": func(_ identities, layout *Layout) { layout.Rules = append(layout.Rules, layout.Rules[0]) },
		"5000 bytes":      func(_ identities, layout *Layout) { layout.SplitKeys[0] = make([]byte, 5000) },
		"retention is 0s": func(_ identities, layout *Layout) { layout.Retention = 0 },
	} {
		nodes, layout := buildIdentities(1, 3, 3), buildUniformLayout(3, 2)
		change(nodes, &layout)
		_, err := BuildDirectory("cluster", nodes, layout)
		if typed := cutlinev1.FindError(err); typed.GetCode() != cutlinev1.ErrorCode_ERROR_CODE_INVALID || !strings.Contains(typed.GetMessage(), expected) {
			t.Errorf("error is %v, expected INVALID with %q", err, expected)
		}
	}
}
