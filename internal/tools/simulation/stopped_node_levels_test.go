package simulation

import (
	"testing"
	"time"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/network/transport"
)

func TestDeadNodeDoesNotDelayLevelOfPeerProtocol(t *testing.T) {
	const supported, implied = directory.SupportedFeatureLevel, transport.MinPeerFeatureLevel
	runScenario(t, scenarioOptions{Config: Config{RegionCount: 3, HasInitialFeatureLevel: true}}, func(s *scenario) {
		dead, upgraded := s.Nodes[8], s.Nodes[:8]
		stopNodes(s.Nodes...)
		for _, member := range upgraded {
			member.MinPeerFeatureLevel = implied
			restartWithLevel(member, supported)
		}
		s.waitForEnabledLevel(upgraded, implied)
		s.Scheduler.RunFor(4 * time.Second)
		s.require(hasEnabledLevel(upgraded, implied), "a level is enabled that the dead node may lack")
		restartWithLevel(dead, supported)
		s.waitForEnabledLevel(s.Nodes, supported)
	})
}
