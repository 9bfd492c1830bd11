package simulation

import (
	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/node"
	"github.com/muralto/cutline/internal/tools/checker"
)

// ListAuditRecords reads the records with action, which may be empty, in small pages from random nodes.
func (c *Cluster) ListAuditRecords(action string, gateways ...*Node) (records []*cutlinev1.AuditRecord) {
	type page = cutlinev1.ListAuditRecordsResponse
	for hasMore := true; hasMore; {
		request := &cutlinev1.ListAuditRecordsRequest{Action: action, Limit: 64}
		if len(records) > 0 {
			request.AfterNumber = records[len(records)-1].Number
		}
		send := func(running *node.Node, respond func(*page, error)) {
			running.ListAuditRecords(request, attemptTimeout, respond)
		}
		c.retryUntilSuccess("a read of the audit log", func() (checker.Outcome, string) {
			err := Await(c, func(done func(error)) {
				Request(chooseElement(c.random, gateways), 2*attemptTimeout, send, func(received *page, err error) {
					records = append(records, received.GetRecords()...)
					hasMore = received.GetHasMore()
					done(err)
				})
			})
			return checker.ClassifyError(err), cutlinev1.ConvertError(err).GetMessage()
		})
	}
	return records
}

// requireAuditLog verifies the audit log of a healthy cluster without load.
func (c *Cluster) requireAuditLog() {
	if err := checker.VerifyAuditLog(&c.History, c.ListAuditRecords("", c.Nodes...)); err != nil {
		c.Failf("the audit log does not pass: %v", err)
	}
}
