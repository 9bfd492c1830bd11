package simulation

import (
	"fmt"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/tools/checker"
)

// GetAtSnapshot reads key at the cut or the time of target, as an operation of a stream.
func (c *Client) GetAtSnapshot(target Target, key []byte, done func(*checker.SnapshotRead)) {
	read := &checker.SnapshotRead{
		Client: c.name, Start: checker.ByteString(key), End: checker.ByteString(keyspace.GetSuccessor(key)),
		Cut: target.Cut, AsOf: target.AsOf, Call: c.cluster.GetTimestamp(),
	}
	snapshot, _ := Target{Cut: target.Cut, AsOf: target.AsOf}.getSnapshot().MarshalVT()
	operation := &cutlinev1.Operation{Type: cutlinev1.OperationType_OPERATION_TYPE_SNAPSHOT_GET, Key: key, Value: snapshot}
	c.prepareOperation(operation)
	c.startAttempt(operation, 1, func(result *cutlinev1.Result) {
		read.Return = c.cluster.GetTimestamp()
		read.Outcome = checker.OutcomeOK
		if result.Error != nil {
			read.Outcome = checker.ClassifyError(result.Error)
			read.Error = result.Error.Error()
		} else if result.Row != nil {
			result.Row.Key = key
			read.Rows = checker.ConvertRows(result.Row)
		}
		c.cluster.History.SnapshotReads = append(c.cluster.History.SnapshotReads, read)
		done(read)
	})
}

// getRegisters reads at target the registers of cell that the workload is changing. It does not wait for the results.
func (c *Client) getRegisters(target Target, cell directory.Cell) {
	keyGroup := c.cluster.Scheduler.GetTime() / keyGroupLifetime
	for index := range registerCount {
		key := fmt.Appendf(nil, "%s%05d/register-%d", GetKeyPrefix(cell), keyGroup, index)
		c.GetAtSnapshot(target, key, func(*checker.SnapshotRead) {})
	}
}
