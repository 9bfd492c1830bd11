package node

import (
	"bytes"
	"slices"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/lease"
	"github.com/muralto/cutline/internal/policy"
)

// listDisplacedLeaseRegions returns the regions that have their own leases only by inheritance, and would lose them
// through update. An update within the prefix of leases is meant to move them, and one that gives them voters in
// several regions is meant to protect them.
func listDisplacedLeaseRegions(current *directory.Directory, update policy.RuleUpdate) []directory.LeaseRegion {
	if len(update.Prefix) >= len(lease.KeyPrefix) || !bytes.HasPrefix(lease.Keys.Start, update.Prefix) {
		return nil
	}
	rules, err := policy.UpdateRules(current, update)
	if err != nil {
		return nil // The root reports it.
	}
	return slices.DeleteFunc(current.ListLeaseRegions(), func(region directory.LeaseRegion) bool {
		prefix := region.Number.BuildPrefix()
		isInRegion := current.ResolveRule(prefix).Region == region.Name &&
			current.Cells[current.FindCellIndex(prefix)].Region == region.Name
		updated := directory.ResolveRule(rules, prefix)
		return !isInRegion || updated.Region == region.Name || updated.SpansRegions()
	})
}

// keepLeasesInRegions adds the rule of each of regions that may have a live lease. deadline is an elapsed time.
func (n *Node) keepLeasesInRegions(regions []directory.LeaseRegion, deadline time.Duration, done func(error)) {
	if len(regions) == 0 {
		done(nil)
		return
	}
	request := &cutlinev1.SetRuleRequest{Prefix: regions[0].Number.BuildPrefix(), Region: &regions[0].Name}
	finishRegion := func(_ *cutlinev1.Rule, err error) {
		if err != nil {
			done(err)
		} else {
			n.keepLeasesInRegions(regions[1:], deadline, done)
		}
	}
	n.Leases.CheckForLeases(request.Prefix, (deadline-n.clock.GetElapsed())/3, func(mayHaveLeases bool) {
		if mayHaveLeases {
			n.SetRule(request, deadline-n.clock.GetElapsed(), finishRegion)
		} else {
			finishRegion(nil, nil)
		}
	})
}
