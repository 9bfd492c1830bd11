package simulation

import (
	"fmt"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/node"
	"github.com/muralto/cutline/internal/tools/checker"
)

// StartTxnLoad adds a client of transactions in every region to the load of StartLoad. The
// clients declare their key groups first.
func (c *Cluster) StartTxnLoad() {
	isDeclared, lastRevisions := map[string]bool{}, map[string]int64{}
	for regionIndex := range c.config.RegionCount {
		client := c.NewClient(fmt.Sprintf("txn-%d", regionIndex), c.ListRegionNodes(regionIndex)...)
		c.workload.runClient(client, func(done func()) {
			cellPrefix := GetKeyPrefix(client.chooseCell())
			// A recovery of the root may lose the last declarations.
			rootEpoch := c.GetMembership(directory.RootGroupID).GetEpoch()
			declaration := fmt.Sprint(cellPrefix, rootEpoch)
			isStillDeclared := func() bool { return c.GetMembership(directory.RootGroupID).GetEpoch() == rootEpoch }
			if !isDeclared[declaration] {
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
