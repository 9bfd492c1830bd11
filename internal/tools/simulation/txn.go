package simulation

import (
	"fmt"
	"slices"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/node"
	"github.com/muralto/cutline/internal/tools/checker"
)

// StartTxnLoad adds a client of transactions in every region to the load of StartLoad. The
// clients declare their key groups first.
func (c *Cluster) StartTxnLoad() {
	isDeclared, lastRevisions := map[string]bool{}, map[string]int64{}
	// lossCounts holds, for each prefix, how often a client has found that a recovery may have lost its declaration.
	lossCounts := map[string]int{}
	for regionIndex := range c.config.RegionCount {
		client := c.NewClient(fmt.Sprintf("txn-%d", regionIndex), c.ListRegionNodes(regionIndex)...)
		c.workload.runClient(client, func(done func()) {
			cellPrefix := GetKeyPrefix(client.chooseCell())
			// A recovery of the root may lose the last declarations.
			rootEpoch := c.GetMembership(directory.RootGroupID).GetEpoch()
			declaration := fmt.Sprint(cellPrefix, rootEpoch)
			lossCount := lossCounts[cellPrefix]
			isStillDeclared := func() bool {
				return c.GetMembership(directory.RootGroupID).GetEpoch() == rootEpoch ||
					lossCounts[cellPrefix] == lossCount && c.hasKeyGroupRule(cellPrefix)
			}
			if !isDeclared[declaration] {
				if rootEpoch != 0 && !c.hasKeyGroupRule(cellPrefix) {
					lossCounts[cellPrefix]++
				}
				client.SetGroupDepth(cellPrefix, checker.GetTxnGroupDepth(cellPrefix), func(err error) {
					isDeclared[declaration] = isDeclared[declaration] || err == nil
					done()
				})
				return
			}
			prefix := fmt.Sprintf("%s%05d/", cellPrefix, c.Scheduler.GetTime()/keyGroupLifetime)
			if client.random.IntN(50) == 0 {
				client.SplitCell([]byte(prefix+"txn/2"), func(err error) {
					if err == nil && isStillDeclared() {
						c.Failf("a split inside the declared key group %q succeeded", prefix)
					}
					done()
				})
				return
			}
			operation := checker.NewTxnWorkloadRequest(client.random, prefix, lastRevisions[cellPrefix], client.newValue)
			client.Execute(operation, func(record *checker.Operation) {
				if record.Outcome == checker.OutcomeInvalid && isStillDeclared() {
					c.Failf("a request on the declared key group %q is invalid: %s", prefix, record.Error)
				}
				if record.Outcome == checker.OutcomeOK && record.Kind == checker.KindTxn {
					lastRevisions[cellPrefix] = record.Revision
				}
				done()
			})
		})
	}
}

// SetGroupDepth declares the key groups of prefix.
func (c *Client) SetGroupDepth(prefix string, depth uint32, done func(error)) {
	Request(chooseElement(c.random, c.nodes), 3*attemptTimeout, func(running *node.Node, respond func(*cutlinev1.Rule, error)) {
		running.SetRule(&cutlinev1.SetRuleRequest{Prefix: []byte(prefix), GroupDepth: &depth}, 2*attemptTimeout, respond)
	}, func(_ *cutlinev1.Rule, err error) { done(err) })
}

// hasKeyGroupRule reports whether a directory of the current epoch of the root declares the key groups of cellPrefix.
func (c *Cluster) hasKeyGroupRule(cellPrefix string) bool {
	newest := c.GetDirectory()
	return newest.Root.GetEpoch() == c.GetMembership(directory.RootGroupID).GetEpoch() &&
		slices.ContainsFunc(newest.Rules, func(rule directory.Rule) bool { return string(rule.Prefix) == cellPrefix && rule.GroupDepth > 0 })
}
