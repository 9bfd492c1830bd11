package simulation

import (
	"slices"
	"strings"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/node"
)

func TestRecoveryNeedsNamesOfStoppedNodes(t *testing.T) {
	runSeeds(t, getLightRecoveryOptions(), func(s *scenario) {
		const refused, invalid = cutlinev1.ErrorCode_ERROR_CODE_CONDITION_FAILED, cutlinev1.ErrorCode_ERROR_CODE_INVALID
		s.MirrorPrefix("r02", "r01")
		s.StopLoad()
		isolatedNodes, gateway := s.ListRegionNodes(2), s.ListRegionNodes(1)[0]
		var names []string
		for _, isolated := range isolatedNodes {
			names = append(names, isolated.Identity.Name)
		}
		s.partitionNodes(isolatedNodes...)
		s.Scheduler.RunFor(3 * time.Second)
		for _, attempt := range []struct {
			stoppedNames []string
			expected     cutlinev1.ErrorCode
		}{
			{nil, refused},
			{names[1:], refused},
			{append(slices.Clone(names), gateway.Identity.Name), refused},
			{append(slices.Clone(names), "misspelled"), invalid},
		} {
			request := newPrefixRecovery("r02")
			request.StoppedNodes = attempt.stoppedNames
			_, err := awaitRequest(s, gateway, func(running *node.Node, respond func(*cutlinev1.RecoverResponse, error)) {
				running.Recover(request, recoverTimeout, respond)
			})
			code := cutlinev1.ConvertError(err).GetCode()
			s.require(code == attempt.expected, "the names %q give the error %v; expected %v", attempt.stoppedNames, err, attempt.expected)
		}
		write := s.waitForPut(failoverTimeout, formatKey(s.cell, "isolated"), isolatedNodes...)
		s.Heal()
		s.waitForHealth()
		s.requireValue(write, gateway)
		s.require(gateway.GetRunning().GetDirectory().RecoveryVersion == 0, "a refused command has recovered a cell")
	})
}

// requireRecoveryAwaits fails unless request, which names the nodes without a process, is refused because of unnamed.
func (s *scenario) requireRecoveryAwaits(request *cutlinev1.RecoverRequest, gateway, unnamed *Node) {
	for _, candidate := range s.Nodes {
		if candidate.GetRunning() == nil {
			request.StoppedNodes = append(request.StoppedNodes, candidate.Identity.Name)
		}
	}
	_, err := s.requestRecovery(request, gateway)
	isRefused := cutlinev1.ConvertError(err).GetCode() == cutlinev1.ErrorCode_ERROR_CODE_CONDITION_FAILED
	s.require(isRefused && strings.Contains(err.Error(), unnamed.Identity.Name),
		"the recovery returned the error %v while node %s runs", err, unnamed.Identity.Name)
}

func TestRootRecoveryNeedsNameOfNodeWithReplicaFromPartition(t *testing.T) {
	options := recoveryOptions
	options.Tuning.Balancer = randomBalancerSettings
	runSeeds(t, options, func(s *scenario) {
		s.StopLoad()
		survivors, bystander := s.ListRegionNodes(1), s.selectBystander()
		lostNodes := excludeNodes(s.Nodes, append(slices.Clone(survivors), bystander)...)
		returned := slices.DeleteFunc(slices.Clone(lostNodes), func(lost *Node) bool {
			return lost.RegionIndex == 0 && !slices.Contains(directory.ListNodes(s.Initial.Root.Voters), lost.GetID())
		})
		s.partitionNodes(survivors...)
		cutPower(excludeNodes(lostNodes, returned...))
		s.WaitUntil(3*RecoveryTimeout, "the root has a replica on the bystander", func() bool {
			return bystander.GetRunning().GetDirectory().Root.HasNode(bystander.GetID())
		})
		s.Scheduler.RunFor(2 * failoverTimeout)
		startLostNodes := cutPower(returned)
		s.requireRecoveryAwaits(newRootRecovery(), survivors[0], bystander)

		startBystander := cutPower([]*Node{bystander})
		s.RecoverGroups(newRootRecovery(), survivors...)
		startLostNodes()
		startBystander()
		s.waitForLeader(RecoveryTimeout, rootID, append(returned, bystander)...)
		s.Scheduler.RunFor(failoverTimeout)
		s.requireRootRefusesChanges("refused", returned[0])
	})
}

func TestCellRecoveryNeedsNamesOfNodesWithVotersFromPartition(t *testing.T) {
	options := getLightRecoveryOptions()
	options.NodesPerRegion = 6
	options.Tuning.Balancer = randomBalancerSettings
	runSeeds(t, options, func(s *scenario) {
		s.MirrorPrefix("r02", "r01")
		s.StopLoad()
		region := s.ListRegionNodes(2)
		otherNodes := excludeNodes(region, s.ListReplicaNodes(s.cell.ID)...)
		s.partitionNodes(region...)
		for _, recorded := range excludeNodes(region, otherNodes...) {
			recorded.PowerLoss()
			s.Scheduler.RunFor(3 * randomBalancerSettings.ReplacementDelay)
		}
		s.waitForPut(failoverTimeout, formatKey(s.cell, "isolated"), otherNodes...)
		s.requireRecoveryAwaits(newPrefixRecovery(string(s.cell.Range.Start)), s.ListRegionNodes(1)[0], otherNodes[0])
	})
}
