package simulation

import (
	"testing"
	"time"

	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/model/lease"
	"github.com/muralto/cutline/internal/node"
)

// TestMergesUnderRandomFaults splits and merges far more often than TestRandomFaults. With four nodes, the two cells of a
// merge are often on different ones.
func TestMergesUnderRandomFaults(t *testing.T) {
	options := scenarioOptions{Config: Config{NodesPerRegion: 4, CellsPerRegion: 2}, seedCount: 8}
	options.Tuning = node.Tuning{RetainedLogBytes: 4 << 10, Balancer: randomBalancerSettings}
	runSeeds(t, options, func(s *scenario) {
		s.StartFeedLoad()
		s.StartTxnLoad()
		s.StartRowsLoad()
		s.StartLeaseLoad()
		s.StartNamespaceLoad()
		s.StartRetentionLoad()
		s.StartTransferLoad()
		i, operator := newInjector(s.Cluster), s.NewClient("operator", s.Nodes...)
		stopMerges := i.startMerges()
		for round := 0; round < 20 || i.counts["merge"] < 4; round++ {
			s.require(round < 200, "%d merges have committed in %d rounds", i.counts["merge"], round)
			if len(s.ListCells()) < 8 {
				operator.SplitCell(s.chooseWrittenKey(), func(error) {})
			}
			if round%4 == 3 {
				i.injectFault()
			}
			s.Scheduler.RunFor(chooseDuration(s.random, 0, 3*time.Second))
		}
		stopMerges()
		s.Scheduler.RunFor(maxFaultDuration)
		s.Finish(0)
		s.requireNoLeaks()
		t.Logf("seed %d: %d merges, %d aborted", s.config.Seed, i.counts["merge"], i.counts["aborted_merge"])
	})
}

// chooseWrittenKey returns the key of a recent operation, or a key before the records of leases or namespaces.
func (s *scenario) chooseWrittenKey() []byte {
	operations := s.History.Operations
	key := []byte(chooseElement(s.random, operations[max(0, len(operations)-200):]).Key)
	if len(key) == 0 || s.random.IntN(4) == 0 {
		return chooseElement(s.random, [][]byte{lease.Keys.Start, []byte(keyspace.NamespaceRoot)})
	}
	return key
}
