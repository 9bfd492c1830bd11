package simulation

import (
	"fmt"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/node"
)

// The cut numbers of a restored cluster skip from its first cuts to about its time in microseconds.
func TestRestoredClusterUnderRandomFaults(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+max(1, *seedCount/8); seed++ {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			runRandomVariant(t, seed, nil, func(config *Config) { config.IsRestored = true })
		})
	}
}

func TestRecoveredRootOfRestoredClusterReusesNoCutNumber(t *testing.T) {
	options := lostRootOptions
	options.IsRestored = true
	runScenario(t, options, func(s *scenario) {
		lostNodes, survivors := s.ListRegionNodes(0), s.ListRegionNodes(1)
		s.partitionNodes(lostNodes...)
		s.Scheduler.RunFor(3 * time.Second)
		lostCut, err := s.getCutThrough(lostNodes[0], new(cutlinev1.GetCutRequest))
		s.requireSuccess(err)
		cutPower(lostNodes)
		s.RecoverGroups(newRootRecovery(), survivors...)
		s.Scheduler.RunFor(2 * time.Second)
		latest, err := s.getCutThrough(survivors[0], new(cutlinev1.GetCutRequest))
		s.requireSuccess(err)
		s.require(latest.Number > lostCut.Number, "the latest cut is %d after the lost cut %d", latest.Number, lostCut.Number)
		for _, number := range []uint64{1, lostCut.Number} {
			_, err := s.getCutThrough(survivors[0], &cutlinev1.GetCutRequest{Selector: &cutlinev1.GetCutRequest_Number{Number: number}})
			s.require(cutlinev1.FindError(err).GetCode() == cutlinev1.ErrorCode_ERROR_CODE_EXPIRED, "cut %d has the error %v", number, err)
		}
		s.Heal()
		s.waitForHealth()
	})
}

func (s *scenario) getCutThrough(gateway *Node, request *cutlinev1.GetCutRequest) (*cutlinev1.Cut, error) {
	return awaitRequest(s, gateway, func(running *node.Node, respond func(*cutlinev1.Cut, error)) {
		running.Root.GetCut(request, attemptTimeout, respond)
	})
}
