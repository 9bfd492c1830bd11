package bulk

import (
	"errors"
	"slices"

	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/internal/model/location"
)

// respellRegions returns rules with the cluster's spelling of each region that differs from it only by case or white space.
// Otherwise the region would count as missing, and its keys would be placed elsewhere.
func (r *settingsRestorer) respellRegions(rules []Rule, listRegions func() ([]string, error)) ([]Rule, error) {
	if !slices.ContainsFunc(rules, func(rule Rule) bool { return rule.Region != "" || len(rule.Mirrors) > 0 }) {
		return rules, nil
	}
	regions, err := listRegions()
	if errors.Is(err, client.ErrPermissionDenied) {
		return rules, nil // SetRule checks the regions.
	} else if err != nil {
		return nil, err
	}
	// spellings holds the region of the cluster for each one of the backup.
	spellings := map[string]string{"": ""}
	respellRegion := func(region string) string {
		if _, isKnown := spellings[region]; !isKnown {
			spellings[region] = findSpelling(regions, region)
			if spellings[region] != region {
				r.addOmission("the region %q of the backup is %q in this cluster", region, spellings[region])
			}
		}
		return spellings[region]
	}
	rules = slices.Clone(rules)
	for index := range rules {
		rule := &rules[index]
		rule.Region = respellRegion(rule.Region)
		rule.VoterRegions, rule.Mirrors = slices.Clone(rule.VoterRegions), slices.Clone(rule.Mirrors)
		for _, names := range [][]string{rule.VoterRegions, rule.Mirrors} {
			for nameIndex, name := range names {
				names[nameIndex] = respellRegion(name)
			}
		}
		slices.Sort(rule.Mirrors)
		rule.Mirrors = slices.Compact(rule.Mirrors)
	}
	return rules, nil
}

// findSpelling returns region, unless regions has only another spelling of it.
func findSpelling(regions []string, region string) string {
	index := slices.IndexFunc(regions, func(other string) bool { return location.FoldName(other) == location.FoldName(region) })
	if index < 0 || slices.Contains(regions, region) {
		return region
	}
	return regions[index]
}
