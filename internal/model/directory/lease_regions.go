package directory

import (
	"slices"

	"github.com/muralto/cutline/internal/model/lease"
)

// LeaseRegion is a region and the number in the IDs of the leases that it grants.
type LeaseRegion struct {
	Name   string
	Number lease.RegionNumber
}

// ListLeaseRegions gives each region a number of its own. That is the hash of its name, unless the hash belongs
// to another region: the one that the rule of its leases names, or else the one that joined first.
func (d *Directory) ListLeaseRegions() (regions []LeaseRegion) {
	owners := map[lease.RegionNumber]string{}
	for index := range d.Nodes {
		name := d.Nodes[index].Region
		if name == "" || slices.ContainsFunc(regions, func(known LeaseRegion) bool { return known.Name == name }) {
			continue
		}
		number := lease.HashRegion(name)
		regions = append(regions, LeaseRegion{Name: name, Number: number})
		if ruleIndex := d.FindRuleIndex(number.BuildPrefix()); ruleIndex >= 0 && d.Rules[ruleIndex].Region == name {
			owners[number] = name
		}
	}
	for index := range regions {
		region := &regions[index]
		for owners[region.Number] != "" && owners[region.Number] != region.Name {
			region.Number = region.Number.GetSuccessor()
		}
		owners[region.Number] = region.Name
	}
	return regions
}
