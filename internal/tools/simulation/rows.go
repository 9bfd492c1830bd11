package simulation

import (
	"fmt"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/tools/checker"
)

// rowsDelayFactor makes the clients of StartRowsLoad slower than the others, since each request writes several keys.
const rowsDelayFactor = 4

// StartRowsLoad adds a client in every region to the load of StartLoad, which writes batches of rows
// to the same registers, among which the cells split. It repeats half of the acknowledged ones later.
func (c *Cluster) StartRowsLoad() {
	c.workload.hasRows = true
	for regionIndex := range c.config.RegionCount {
		client := c.NewClient(fmt.Sprintf("rows-%d", regionIndex), c.ListRegionNodes(regionIndex)...)
		c.workload.runClient(client, func(done func()) {
			client.writeRegisterRows(func() {
				c.Scheduler.Schedule(chooseDuration(client.random, 0, 2*rowsDelayFactor*c.workload.meanDelay), done)
			})
		})
	}
}

func (c *Client) writeRegisterRows(done func()) {
	prefix := fmt.Sprintf("%s%05d/", GetKeyPrefix(c.chooseCell()), c.cluster.Scheduler.GetTime()/keyGroupLifetime)
	keys := make([]string, registerCount)
	for index := range keys {
		keys[index] = fmt.Sprintf("%sregister-%d", prefix, index)
	}
	operation := checker.NewRowsWorkloadRequest(c.random, keys, prefix+"row-", c.highestRevision, c.newValue)
	c.Execute(operation, func(record *checker.Operation) {
		if record.Outcome == checker.OutcomeInvalid {
			c.cluster.Failf("the write of rows from %q is invalid: %s", record.Key, record.Error)
		}
		if record.Outcome == checker.OutcomeOK && c.random.IntN(2) == 0 {
			maxDelay := chooseElement(c.random, []time.Duration{pollInterval, writeLifetime})
			c.cluster.Scheduler.Schedule(chooseDuration(c.random, 0, maxDelay), func() {
				c.startAttempt(operation, maxAttemptCount, func(result *cutlinev1.Result) { record.RecordRepetition(result) })
			})
		}
		done()
	})
}
