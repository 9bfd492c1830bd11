package simulation

import (
	"testing"
	"time"

	"github.com/muralto/cutline/internal/node"
)

// checkReplicaReadiness returns the result of /readyz?replicas.
func (s *scenario) checkReplicaReadiness(probed *Node) error {
	_, err := awaitRequest(s, probed, func(running *node.Node, respond func(struct{}, error)) {
		running.ProbeReplicas(func(err error) { respond(struct{}{}, err) })
	})
	return err
}

func TestStopNeedsMajorityWithSpace(t *testing.T) {
	options := scenarioOptions{meanDelay: 400 * time.Millisecond}
	options.Budgets.DiskReserveBytes = 1 << 30
	runScenario(t, options, func(s *scenario) {
		leader, followers := s.getRoles(s.cell.ID)
		full, other := followers[0], followers[1]
		full.SetDiskCapacity(options.Budgets.DiskReserveBytes / 2)
		s.Scheduler.RunFor(2 * time.Second)
		s.require(!s.isSafeToStop(leader, other), "a stop is safe that leaves the cell without a majority with space")
		s.require(s.isSafeToStop(leader, full), "the full node is not safe to stop")
		s.require(s.checkReplicaReadiness(full) != nil, "the full node is ready")
		s.requireSuccess(s.checkReplicaReadiness(other))

		// The cell now refuses puts anyway, so a rolling restart takes nothing from it.
		other.SetDiskCapacity(options.Budgets.DiskReserveBytes / 2)
		s.Scheduler.RunFor(2 * time.Second)
		s.require(s.isSafeToStop(leader, leader), "no node of a full cell is safe to stop")
		s.requireSuccess(s.checkReplicaReadiness(full))
	})
}

func TestNodeIsNotReadyUntilItsLastCopyEnds(t *testing.T) {
	options := newReturnOptions()
	options.CellsPerRegion, options.seedCount, options.meanDelay = 1, 1, 400*time.Millisecond
	runScenario(t, options, func(s *scenario) {
		_, followers := s.getRoles(s.cell.ID)
		returning := followers[0]
		resumeCopy := s.restartBehindRetainedLog(returning)
		s.Scheduler.RunFor(80 * time.Second)
		s.require(s.checkReplicaReadiness(returning) != nil, "the node is ready while it still copies a cell")
		resumeCopy()
		s.WaitUntil(RecoveryTimeout, "the node is ready", func() bool { return s.checkReplicaReadiness(returning) == nil })
	})
}
