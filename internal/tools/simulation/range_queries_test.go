package simulation

import (
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/node"
)

// The random run has range queries too. This test adds mirrors and lost intervals.
func TestRangeQueriesAcrossDisaster(t *testing.T) {
	options := recoveryOptions
	options.seedCount = 3
	options.meanDelay = 100 * time.Millisecond
	runSeeds(t, options, func(s *scenario) {
		s.MirrorPrefix("", "r00", "r01", "r02")
		s.startAllLoads()
		for range 4 {
			s.StartRangeQueryLoad()
		}
		s.Scheduler.RunFor(5 * time.Second)
		d := newDisaster(s)
		d.loseNodes()
		d.recoverGroups()
		d.returnNodes()
		s.Finish(0)
		for _, name := range []string{"listed_row", "scanned_row", "difference"} {
			s.require(s.workload.rangeQueryCounts[name] > 0, "no %s was checked", name)
		}
	})
}

func TestSeparatingTimeOrdersWritesOfAllCells(t *testing.T) {
	runScenario(t, newClockOptions(2), func(s *scenario) {
		gateway := s.Nodes[0]
		cells := gateway.GetRunning().GetDirectory().Cells
		now := gateway.GetRunning().Gateway.GetClusterTime()
		earlier := s.requireAcknowledged(s.executeOperation(&cutlinev1.Operation{
			Type: cutlinev1.OperationType_OPERATION_TYPE_PUT, Key: []byte(formatKey(s.cell, "earlier")), AfterRevision: now + 900_000,
		}, gateway))
		separator, err := awaitRequest(s, gateway, func(running *node.Node, respond func(int64, error)) {
			running.Gateway.SeparateWrites([]keyspace.Range{{}}, now, attemptTimeout, respond)
		})
		s.requireSuccess(err)
		s.require(earlier.Revision <= separator, "the earlier write has revision %d, above the time %d", earlier.Revision, separator)
		for _, cell := range cells {
			described, err := awaitRequest(s, gateway, func(running *node.Node, respond func(int64, error)) {
				operation := &cutlinev1.Operation{Type: cutlinev1.OperationType_OPERATION_TYPE_DESCRIBE_CELL, Key: cell.Range.Start}
				running.Gateway.Execute([]*cutlinev1.Operation{operation}, func(result *cutlinev1.Result) { respond(result.Revision, nil) })
			})
			s.require(err == nil && described >= separator, "cell %d has revision %d, below the time %d", cell.ID, described, separator)
		}
	})
}
