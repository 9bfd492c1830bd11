package simulation

import (
	"slices"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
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
