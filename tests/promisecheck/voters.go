package main

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
)

// Placement describes the voters of a cell that a node has reported as healthy.
type Placement struct {
	Start string
	// Regions has the sorted regions of the nodes of the voters, and ReportedRegions the sorted voter_regions.
	Regions, ReportedRegions []string
	ZoneCount                int
	// PermittedCounts has each replica count that a rule of the run can give the cell.
	PermittedCounts []int
}

// listVoterPrefixes returns the prefixes whose voters changeVoters changes.
func (c *Cluster) listVoterPrefixes() []string {
	prefixes := []string{c.namespacePrefix}
	for _, shard := range shards[len(regionNames):] {
		prefixes = append(prefixes, shard.prefix)
		for _, space := range []KeySpace{leaseSpace, transferSpace, openLoopSpace} {
			prefixes = append(prefixes, space.getShardPrefix(shard))
		}
	}
	return prefixes
}

// changeVoters starts to give three random prefixes 3 or 5 voters, mostly across regions. It does not wait for them.
func (c *Cluster) changeVoters(random *rand.Rand) {
	prefixes := c.listVoterPrefixes()
	for _, prefixIndex := range random.Perm(len(prefixes))[:3] {
		var regions []string
		for _, index := range random.Perm(len(regionNames)) {
			regions = append(regions, regionNames[index])
		}
		replicaCount := chooseElement(random, []uint32{3, 5})
		settings := client.RuleSettings{VoterRegions: &regions, ReplicaCount: &replicaCount}
		if random.IntN(3) == 0 {
			regions = regions[:1]
			replicaCount = min(replicaCount, uint32(c.settings.replicaCount)) // Each voter needs its own zone.
			settings = client.RuleSettings{Region: &regions[0], ReplicaCount: &replicaCount}
		}
		go func() {
			_, err := c.store.SetRule(context.Background(), prefixes[prefixIndex], settings)
			c.recorder.logEvent("  give %s %d voters in %v: error %v", prefixes[prefixIndex], replicaCount, regions, err)
			if classifyError(err) == "invalid" {
				c.recorder.addViolation("api", "a valid rule for %s failed: %v", prefixes[prefixIndex], err)
			}
		}()
	}
}

// recordPlacement adds the voters of the healthy cell to the history.
func (c *Cluster) recordPlacement(cell *cutlinev1.CellStatus) {
	placement := Placement{
		Start:           string(cell.Start),
		ReportedRegions: slices.Sorted(slices.Values(cell.VoterRegions)),
		PermittedCounts: []int{c.settings.replicaCount},
	}
	for _, prefix := range c.listVoterPrefixes() {
		if strings.HasPrefix(placement.Start, prefix) {
			placement.PermittedCounts = []int{3, 5}
		}
	}
	zones := map[string]bool{}
	for _, name := range cell.Replicas {
		node := c.findNode(name)
		zones[node.region+node.zone] = true
		placement.Regions = append(placement.Regions, node.region)
	}
	slices.Sort(placement.Regions)
	placement.ZoneCount = len(zones)
	c.recorder.updateHistory(func(history *History) { history.Placements[fmt.Sprint(placement)] = placement })
}

// checkPlacements requires a zone for each voter, and that no region has a majority of voters that span regions.
func (c *Checker) checkPlacements() {
	countByLayout := map[string]int{}
	for _, placement := range c.Placements {
		addViolation := func(problem string) {
			c.violations = append(c.violations,
				Violation{"placement", fmt.Sprintf("the healthy cell %+v %s", placement, problem)})
		}
		countByRegion := map[string]int{}
		for _, region := range placement.Regions {
			countByRegion[region]++
		}
		voterCount, layout := len(placement.Regions), slices.Sorted(maps.Values(countByRegion))
		countByLayout[fmt.Sprint(layout)]++
		if !slices.Contains(placement.PermittedCounts, voterCount) {
			addViolation("has a wrong replica count")
		}
		if placement.ZoneCount != voterCount {
			addViolation("has two voters in one zone")
		}
		if len(layout) > 1 && 2*slices.Max(layout) > voterCount {
			addViolation("has a majority in one of its regions")
		}
		if !slices.Equal(placement.Regions, placement.ReportedRegions) {
			addViolation("is not in its reported regions")
		}
	}
	if !c.isQuiet {
		fmt.Printf("placements by voters per region: %v\n", countByLayout)
	}
}
