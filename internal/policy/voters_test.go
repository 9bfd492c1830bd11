package policy

import (
	"fmt"
	"strings"
	"testing"

	"github.com/muralto/cutline/internal/model/directory"
)

// newVoterCluster has regions a to d, with 5, 3, 2 and 1 zones of two nodes, and region e with one node.
// The prefix "p/" is in region b.
func newVoterCluster() *directory.Directory {
	cluster := &directory.Directory{
		Nodes: []directory.Node{{Region: "e", Zone: "0"}},
		Cells: []directory.Cell{{ID: directory.FirstCellID}},
		Rules: []directory.Rule{{Region: "a", ReplicaCount: 3}, {Prefix: []byte("p/"), Region: "b"}},
	}
	for index, zoneCount := range []int{5, 3, 2, 1} {
		for zone := range zoneCount {
			node := directory.Node{Region: "abcd"[index : index+1], Zone: fmt.Sprint(zone)}
			cluster.Nodes = append(cluster.Nodes, node, node)
		}
	}
	return cluster
}

// newVoterUpdate takes one letter for each region.
func newVoterUpdate(prefix, regions string) RuleUpdate {
	return RuleUpdate{Prefix: []byte(prefix), VoterRegions: new(strings.Split(regions, ""))}
}

func newCountUpdate(prefix string, replicaCount uint32) RuleUpdate {
	return RuleUpdate{Prefix: []byte(prefix), ReplicaCount: &replicaCount}
}

func TestUpdatesOfVoters(t *testing.T) {
	spread, five := newVoterUpdate("p/", "cad"), newCountUpdate("p/", 5)
	conflicting := spread
	conflicting.Region = new("a")
	for name, test := range map[string]struct {
		updates []RuleUpdate
		// expectedRegions are those of the key "p/q/".
		expectedRegions, expectedError string
	}{
		"three regions":     {updates: []RuleUpdate{spread}, expectedRegions: "cad"},
		"five replicas":     {updates: []RuleUpdate{spread, five}, expectedRegions: "ccaad"},
		"five regions":      {updates: []RuleUpdate{newVoterUpdate("p/", "dabab")}, expectedRegions: "daabb"},
		"inherited regions": {updates: []RuleUpdate{spread, newCountUpdate("p/q/", 5)}, expectedRegions: "ccaad"},
		"inner region":      {updates: []RuleUpdate{newVoterUpdate("", "abc")}, expectedRegions: "bbb"},
		"cleared":           {updates: []RuleUpdate{spread, newVoterUpdate("p/", "")}, expectedRegions: "bbb"},
		"replaced": {
			updates: []RuleUpdate{spread, five, {Prefix: []byte("p/"), Region: new("a")}}, expectedRegions: "aaaaa",
		},

		"two regions":        {updates: []RuleUpdate{newVoterUpdate("p/", "ab")}, expectedError: "3 or 5 voters"},
		"majority of three":  {updates: []RuleUpdate{newVoterUpdate("p/", "aba")}, expectedError: "2 of the 3 voters"},
		"majority of five":   {updates: []RuleUpdate{newVoterUpdate("p/", "bacaa")}, expectedError: "3 of the 5 voters"},
		"unknown region":     {updates: []RuleUpdate{newVoterUpdate("p/", "abx")}, expectedError: "in 0 zones"},
		"one zone":           {updates: []RuleUpdate{newVoterUpdate("p/", "dab"), five}, expectedError: "in 1 zones"},
		"one node":           {updates: []RuleUpdate{newVoterUpdate("p/", "abe")}, expectedError: "a second node"},
		"three zones":        {updates: []RuleUpdate{five}, expectedError: "in 3 zones"},
		"zones of inner":     {updates: []RuleUpdate{newCountUpdate("", 5)}, expectedError: `prefix "p/" needs 5`},
		"other first region": {updates: []RuleUpdate{conflicting}, expectedError: "not its first voter region"},
		"huge count":         {updates: []RuleUpdate{newCountUpdate("p/", 1<<31)}, expectedError: "must be 3 or 5"},
		"no default count":   {updates: []RuleUpdate{newCountUpdate("", 0)}, expectedError: "must be 3 or 5"},
		"overridden count": {
			updates: []RuleUpdate{newVoterUpdate("p/", "aabbc"), newCountUpdate("p/", 3)}, expectedError: "change those too",
		},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := newVoterCluster()
			for index, update := range test.updates {
				rules, err := UpdateRules(cluster, update)
				if index == len(test.updates)-1 && test.expectedError != "" {
					if err == nil || !strings.Contains(err.Error(), test.expectedError) {
						t.Fatalf("the error is %v; expected %q", err, test.expectedError)
					}
					return
				}
				if err != nil {
					t.Fatal(err)
				}
				cluster.Rules = rules
			}
			if actual := strings.Join(ListVoterRegions(cluster.Rules, []byte("p/q/")), ""); actual != test.expectedRegions {
				t.Fatalf("the voter regions are %q; expected %q", actual, test.expectedRegions)
			}
		})
	}
}

func TestOtherVotersNeedBoundaries(t *testing.T) {
	for _, update := range []RuleUpdate{newVoterUpdate("k/", "abc"), newCountUpdate("k/", 5)} {
		rules, err := UpdateRules(newVoterCluster(), update)
		if actual := fmt.Sprintf("%s", ListRuleBoundaries(rules)); err != nil || actual != "[ k/ k0 p/ p0]" {
			t.Errorf("the boundaries are %s (error %v)", actual, err)
		}
	}
}

// The rule of both cells is the same, but the left one has not moved yet.
func TestMergeWaitsForEqualVoterRegions(t *testing.T) {
	cluster := &directory.Directory{
		FeatureLevel: directory.SupportedFeatureLevel,
		Rules:        []directory.Rule{{Region: "a", ReplicaCount: 3, VoterRegions: []string{"a", "b", "c"}}},
	}
	var replicas []directory.ReplicaID
	for index, region := range []string{"a", "a", "a", "b", "c"} {
		id := directory.NodeID(index + 1)
		cluster.Nodes = append(cluster.Nodes, directory.Node{ID: id, Region: region})
		replicas = append(replicas, directory.NewReplicaID(id, 1))
	}
	regional, spanning := directory.Membership{Voters: replicas[:3]}, directory.Membership{Voters: replicas[2:]}
	cluster.Cells = []directory.Cell{{ID: directory.FirstCellID, Region: "a", Membership: regional}}
	key := []byte("k")
	cluster.InsertCell(key, directory.FirstChildID, spanning)
	if _, err := PlanMerge(cluster, key); err == nil {
		t.Error("a cell that spans regions may merge into a cell of one region")
	}
	cluster.SetMembership(0, spanning)
	if _, err := PlanMerge(cluster, key); err != nil {
		t.Errorf("the merge of cells with equal voters returned %v", err)
	}
}
