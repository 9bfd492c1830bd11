package simulation

import (
	"slices"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/tools/checker"
)

// TestRandomBrokenLinks breaks the link between two nodes, zones or regions for longer than the random faults last.
// Each cell keeps a connected majority, and each node keeps a path to it, so each request must succeed meanwhile.
func TestRandomBrokenLinks(t *testing.T) {
	config := Config{RegionCount: 3, NodesPerRegion: 5, Retention: 2 * time.Minute}
	runScenario(t, scenarioOptions{Config: config, seedCount: 4, meanDelay: 400 * time.Millisecond}, func(s *scenario) {
		s.setVoters("r01", chooseElement(s.random, []int{3, 5}), "r01", "r02", "r00")
		s.waitForHealth()
		for round := range 9 {
			leader := s.waitForLeader(failoverTimeout, s.FindCell([]byte(formatRegion(round/3))).ID, s.Nodes...)
			region := s.ListRegionNodes(leader.RegionIndex)
			listZoneNodes := func(member *Node) []*Node {
				return slices.DeleteFunc(slices.Clone(region), func(other *Node) bool { return other.Identity.Zone != member.Identity.Zone })
			}
			left, right := []*Node{leader}, []*Node{chooseElement(s.random, excludeNodes(s.Nodes, leader))}
			switch round % 3 {
			case 1:
				left = listZoneNodes(leader)
				right = listZoneNodes(chooseElement(s.random, excludeNodes(region, left...)))
			case 2:
				left, right = region, s.ListRegionNodes(chooseElement(s.random, excludeNodes(s.Nodes, region...)).RegionIndex)
			}
			s.Logf("breaking the links between %d nodes with %s and %d with %s", len(left), leader.Identity.Name, len(right), right[0].Identity.Name)
			s.blockLinks(left, right)
			s.Scheduler.RunFor(2 * failoverTimeout)
			for _, cell := range s.Initial.Cells {
				gateways := s.Nodes
				if cell.Region != "r01" && round%3 == 2 {
					// No request to a cell of one region passes through a third one.
					gateways = s.ListRegionNodes(s.ListReplicaNodes(cell.ID)[0].RegionIndex)
				}
				s.requireConcurrentService(cell, gateways)
			}
			s.Network.Heal()
			s.waitForHealth()
		}
	})
}

// requireConcurrentService requires that each of gateways completes three writes and gets of cell within attemptTimeout.
func (s *scenario) requireConcurrentService(cell directory.Cell, gateways []*Node) {
	types := []cutlinev1.OperationType{cutlinev1.OperationType_OPERATION_TYPE_ADVANCE, cutlinev1.OperationType_OPERATION_TYPE_GET}
	for _, operationType := range slices.Repeat(types, 3) {
		pendingCount := len(gateways)
		for _, gateway := range gateways {
			startUnrecorded(gateway, buildKeyOperation(operationType, formatKey(cell, "absent")), attemptTimeout, func(result *cutlinev1.Result) {
				s.require(result.Error == nil || checker.ClassifyError(result.Error) == checker.OutcomeNotFound,
					"%v of cell %d through %s ended with %v", operationType, cell.ID, gateway.Identity.Name, result.Error)
				pendingCount--
			})
		}
		s.WaitUntil(RecoveryTimeout, "all requests have ended", func() bool { return pendingCount == 0 })
	}
}
