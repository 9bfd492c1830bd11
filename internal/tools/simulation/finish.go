package simulation

import (
	"bytes"
	"cmp"
	"fmt"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/model/lease"
	"github.com/muralto/cutline/internal/tools/checker"
)

// Finish heals the cluster, and requires it to recover unattended and to accept a
// write to every cell, and requests through every node. It then reads every key on every replica and verifies the
// History, which must hold minimumCount successful requests of each type.
func (c *Cluster) Finish(minimumCount int) *checker.Report {
	c.Heal()
	c.WaitUntil(RecoveryTimeout, "the cluster has recovered", c.IsHealthy)
	c.StopLoad()
	// A write with an unknown outcome can take effect until its deadline.
	c.Scheduler.RunFor(writeLifetime)
	c.invariants.checkLostIntervals()
	c.readFinalLeaseRows()
	for _, cell := range c.ListCells() {
		c.listCell(cell)
	}
	c.requireServiceThroughEveryNode()
	for _, cell := range c.ListCells() {
		c.scanReplicas(cell)
	}
	minimumCounts := checker.NewMinimumCounts(minimumCount)
	if c.workload.hasFeeds {
		checker.AddFeedMinimumCounts(minimumCounts, minimumCount)
	}
	if c.workload.hasRows {
		checker.AddRowsMinimumCounts(minimumCounts, minimumCount)
	}
	report := checker.Verify(&c.History, checker.Options{MinimumCounts: minimumCounts})
	if !report.IsPassed() {
		c.Failf("the history does not pass:\n%s", report)
	}
	return report
}

// retryUntilSuccess repeats attempt until its outcome is OK, for at most RecoveryTimeout.
func (c *Cluster) retryUntilSuccess(description string, attempt func() (checker.Outcome, string)) {
	for deadline := c.Scheduler.GetTime() + RecoveryTimeout; ; c.Scheduler.RunFor(100 * time.Millisecond) {
		outcome, message := attempt()
		if outcome == checker.OutcomeOK {
			return
		}
		// A retry cannot undo an expiry. If it violates a promise, the checker names that.
		if outcome == checker.OutcomeExpired {
			if report := checker.Verify(&c.History, checker.Options{}); report.ViolationCount > 0 {
				c.Failf("the history does not pass:\n%s", report)
			}
		}
		if c.Scheduler.GetTime() >= deadline {
			c.Failf("%s still ends as %s: %s; health: %v", description, outcome, message, c.CheckHealth())
		}
	}
}

// requireServiceThroughEveryNode requires each cell to commit an entry and to answer a get through each node.
func (c *Cluster) requireServiceThroughEveryNode() {
	deadline, pendingCount := c.Scheduler.GetTime()+RecoveryTimeout, 0
	var sendRequest func(gateway *Node, operationType cutlinev1.OperationType, key []byte)
	sendRequest = func(gateway *Node, operationType cutlinev1.OperationType, key []byte) {
		client, operation := c.NewClient("final", gateway), &cutlinev1.Operation{Type: operationType, Key: key}
		client.prepareOperation(operation)
		client.startAttempt(operation, 1, func(result *cutlinev1.Result) {
			switch outcome := checker.ClassifyError(result.Error); {
			case result.Error == nil || outcome == checker.OutcomeNotFound || gateway.isRemoved:
				pendingCount--
			case c.Scheduler.GetTime() >= deadline:
				c.Failf("%v of %q through node %s still fails: %v", operationType, key, gateway.Identity.Name, result.Error)
			default:
				c.Scheduler.Schedule(100*time.Millisecond, func() { sendRequest(gateway, operationType, key) })
			}
		})
	}
	for _, cell := range c.ListCells() {
		key := []byte(cmp.Or(string(cell.Range.Start), "\x00"))
		for _, gateway := range c.Nodes {
			pendingCount += 2
			sendRequest(gateway, cutlinev1.OperationType_OPERATION_TYPE_ADVANCE, key)
			sendRequest(gateway, cutlinev1.OperationType_OPERATION_TYPE_GET, key)
		}
	}
	c.WaitUntil(2*RecoveryTimeout, "every cell has served through every node", func() bool { return pendingCount == 0 })
}

// writeToCell puts a key, or only advances a cell that starts among the records of leases or namespaces.
func (c *Client) writeToCell(cell directory.Cell, done func(*checker.Operation)) {
	if lease.Keys.Contains(cell.Range.Start) || bytes.HasPrefix(cell.Range.Start, []byte(keyspace.NamespaceRoot)) {
		c.Execute(&cutlinev1.Operation{Type: cutlinev1.OperationType_OPERATION_TYPE_ADVANCE, Key: cell.Range.Start}, done)
	} else {
		c.Put(GetKeyPrefix(cell)+"final", done)
	}
}

func (c *Cluster) listCell(cell directory.Cell) {
	client := c.NewClient("final", c.ListReplicaNodes(cell.ID)...)
	var record *checker.Operation
	c.retryUntilSuccess(fmt.Sprintf("a put to cell %d", cell.ID), func() (checker.Outcome, string) {
		record = Await(c, func(done func(*checker.Operation)) { client.writeToCell(cell, done) })
		return record.Outcome, record.Error
	})
	// The checker orders a read after a write only if it starts strictly later.
	c.Scheduler.RunFor(time.Nanosecond)
	for start := checker.ByteString(cell.Range.Start); ; start = record.End {
		c.retryUntilSuccess(fmt.Sprintf("a list of cell %d", cell.ID), func() (checker.Outcome, string) {
			list := &cutlinev1.Operation{Type: cutlinev1.OperationType_OPERATION_TYPE_LIST, Key: []byte(start), End: cell.Range.End}
			record = Await(c, func(done func(*checker.Operation)) { client.Execute(list, done) })
			return record.Outcome, record.Error
		})
		if record.End == checker.ByteString(cell.Range.End) {
			return
		}
	}
}

// scanReplicas scans cell on each replica: at a cut that holds every write, and at each pin.
func (c *Cluster) scanReplicas(cell directory.Cell) {
	lastRevision := int64(0)
	for _, operation := range c.History.Operations {
		lastRevision = max(lastRevision, operation.Revision)
	}
	for index := range len(c.GetMembership(cell.ID).Voters) {
		client := c.NewClient("final", c.ListReplicaNodes(cell.ID)[index])
		scan := func(target Target, keys keyspace.Range) (checker.Outcome, string) {
			// The balancer may move the replica meanwhile.
			member := c.ListReplicaNodes(cell.ID)[index]
			read := Await(c, func(done func(*checker.SnapshotRead)) {
				client.Scan(ScanOptions{Target: target, Keys: keys, Replica: member.Identity.Name}, done)
			})
			if read.Outcome == checker.OutcomeExpired && len(c.History.Recoveries) > 0 {
				// The checker decides whether a recovery explains the loss of this snapshot.
				return checker.OutcomeOK, ""
			}
			return read.Outcome, read.Error
		}
		description := fmt.Sprintf("a scan of cell %d on replica %d", cell.ID, index)
		c.retryUntilSuccess(description, func() (checker.Outcome, string) {
			cut := Await(c, func(done func(*checker.CutObservation)) { client.GetCut(&cutlinev1.GetCutRequest{}, done) })
			if cut.Watermark < lastRevision {
				return checker.OutcomeRefused, fmt.Sprintf("cut %d has watermark %d, below revision %d", cut.Number, cut.Watermark, lastRevision)
			}
			return scan(Target{Cut: cut.Number}, cell.Range)
		})
		for _, pin := range c.History.Pins {
			keys := cell.Range.Intersect(keyspace.Range{Start: []byte(pin.Start), End: []byte(pin.End)})
			if pin.LiveUntil == 0 && !keys.IsEmpty() {
				c.retryUntilSuccess(description+" at "+pin.Name, func() (checker.Outcome, string) { return scan(Target{Cut: pin.Cut, AsOf: pin.AsOf}, keys) })
			}
		}
	}
}
