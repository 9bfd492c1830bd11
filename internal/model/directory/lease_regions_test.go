package directory

import (
	"testing"

	"github.com/muralto/cutline/internal/model/lease"
)

func TestRegionsWithOneHashGetDistinctLeaseNumbers(t *testing.T) {
	const first, second = "asia-south-3", "eu-southeast-3"
	hash := lease.HashRegion(second)
	cluster := Directory{Nodes: []Node{{Region: first}, {Region: second}, {Region: first}}}
	for ownerIndex, rules := range [][]Rule{nil, {{Prefix: []byte(lease.KeyPrefix + "69e4"), Region: second}}} {
		cluster.Rules = rules
		regions := cluster.ListLeaseRegions()
		if len(regions) != 2 || regions[ownerIndex].Number != hash || regions[1-ownerIndex].Number == hash {
			t.Errorf("the regions are %v; expected only index %d to have number %d", regions, ownerIndex, hash)
		}
	}
}
