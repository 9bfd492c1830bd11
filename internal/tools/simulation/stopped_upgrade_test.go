package simulation

import (
	"strings"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
)

// The handshake admits earlier releases at MinPeerFeatureLevel, so the cluster must skip that level.
func TestUpgradeOfStoppedClusterEnablesLevelWithoutDeadNodes(t *testing.T) {
	const supported, minimum = directory.SupportedFeatureLevel, directory.MinPeerFeatureLevel
	runScenario(t, scenarioOptions{Config: Config{RegionCount: 3, HasInitialFeatureLevel: true}}, func(s *scenario) {
		dead, upgraded := []*Node{s.Nodes[5], s.Nodes[8]}, excludeNodes(s.Nodes, s.Nodes[5], s.Nodes[8])
		restartWithLevel(dead[1], minimum)
		s.Scheduler.RunFor(5 * time.Second)
		stopNodes(s.Nodes...)
		for _, member := range upgraded {
			member.MinPeerFeatureLevel = minimum
			restartWithLevel(member, supported)
		}
		s.WaitUntil(RecoveryTimeout, "the first node runs", func() bool { return upgraded[0].GetRunning() != nil })
		grant := &cutlinev1.Grant{Principal: "dns", Level: cutlinev1.AccessLevel_ACCESS_LEVEL_ADMIN, FromPrefixAdmin: true}
		_, err := requestGrant(s.Cluster, upgraded[0], grant)
		s.require(err != nil && strings.Contains(err.Error(), "must first enable level"), "a change before the level ended with %v", err)

		s.waitForEnabledLevel(upgraded, supported)
		s.require(s.countLogLines("has enabled a feature level") == len(upgraded), "a node has enabled an intermediate level")
		_, err = requestGrant(s.Cluster, upgraded[0], grant)
		s.require(err == nil, "a change after the level ended with %v", err)
		for _, member := range dead {
			restartWithLevel(member, supported)
		}
		s.waitForEnabledLevel(s.Nodes, supported)
	})
}
