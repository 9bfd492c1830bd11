package simulation

import (
	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/policy"
)

// SetMirrors asks one node to set the mirror regions of prefix.
func (c *Client) SetMirrors(prefix string, regions []string, done func(error)) {
	request := &cutlinev1.SetRuleRequest{Prefix: []byte(prefix), Mirrors: &cutlinev1.RegionList{Regions: regions}}
	c.changeRule(request, done)
}

// listMirrorRegions returns the regions in which the rules require a mirror of the cell with id.
func (c *Cluster) listMirrorRegions(id directory.GroupID) []string {
	start := c.invariants.groups[id].cell.GetRange().Start
	current := c.GetDirectory()
	return policy.ListMirrorRegions(current.Rules, start, current.ListRegions(c.GetMembership(id).Voters)...)
}

// MirrorPrefix sets the mirror regions of prefix, and waits until all mirrors follow their cells.
func (c *Cluster) MirrorPrefix(prefix string, regions ...string) {
	operator := c.NewClient("operator", c.Nodes...)
	c.requireSuccess(Await(c, func(done func(error)) { operator.SetMirrors(prefix, regions, done) }))
	c.WaitUntil(RecoveryTimeout, "the mirrors exist", c.IsHealthy)
}
