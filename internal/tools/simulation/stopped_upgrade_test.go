package simulation

import (
	"fmt"
	"strings"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
)

// The handshake admits release 0.4 at MinPeerFeatureLevel, so the cluster must skip that level.
func TestUpgradeOfStoppedClusterEnablesLevelWithoutDeadNodes(t *testing.T) {
	const supported, minimum = directory.SupportedFeatureLevel, directory.MinPeerFeatureLevel
	runScenario(t, scenarioOptions{Config: Config{RegionCount: 3, FeatureLevel: releaseLevel04}}, func(s *scenario) {
		dead, upgraded := []*Node{s.Nodes[5], s.Nodes[8]}, excludeNodes(s.Nodes, s.Nodes[5], s.Nodes[8])
		restartWithLevel(dead[1], minimum)
		s.Scheduler.RunFor(5 * time.Second)
		stopNodes(s.Nodes...)
		for _, member := range upgraded {
			restartWithLevel(member, supported)
		}
		s.WaitUntil(RecoveryTimeout, "the first node runs", func() bool { return upgraded[0].GetRunning() != nil })
		grant := &cutlinev1.Grant{Principal: "dns", Level: cutlinev1.AccessLevel_ACCESS_LEVEL_ADMIN, FromPrefixAdmin: true}
		_, err := requestGrant(s.Cluster, upgraded[0], grant)
		s.require(err != nil && strings.Contains(err.Error(), "must first enable level"), "a change before the level ended with %v", err)

		s.waitForEnabledLevel(upgraded, directory.SupportedFeatureLevel)
		s.require(s.countLogLines("has enabled a feature level") == len(upgraded), "a node has enabled an intermediate level")
		_, err = requestGrant(s.Cluster, upgraded[0], grant)
		s.require(err == nil, "a change after the level ended with %v", err)
		for _, member := range dead {
			restartWithLevel(member, supported)
		}
		s.waitForEnabledLevel(s.Nodes, directory.SupportedFeatureLevel)
	})
}

// upgradeWithoutRoot stops all nodes, and upgrades region before the others. That region keeps the level of its stored
// directory meanwhile. It calls check before and after the root has enabled the level of this release.
func (s *scenario) upgradeWithoutRoot(region []*Node, check func()) {
	upgradeNodes := func(nodes []*Node) {
		for _, member := range nodes {
			restartWithLevel(member, directory.SupportedFeatureLevel)
		}
	}
	// The first grant of a region moves its lease cell there, and an unfinished move needs both regions.
	s.Scheduler.RunFor(15 * time.Second)
	s.waitForHealth()
	storedLevel := s.GetDirectory().FeatureLevel
	stopNodes(s.Nodes...)

	upgradeNodes(region)
	s.Scheduler.RunFor(2 * failoverTimeout)
	check()
	s.require(hasEnabledLevel(region, storedLevel), "the region has left level %d without the root", storedLevel)

	upgradeNodes(excludeNodes(s.Nodes, region...))
	s.waitForEnabledLevel(s.Nodes, directory.SupportedFeatureLevel)
	s.Scheduler.RunFor(failoverTimeout)
	check()
}

func TestUpgradeOfStoppedClusterServesLocksWithoutRoot(t *testing.T) {
	options := newClockOptions(3)
	options.FeatureLevel = directory.FeatureLevelLeases
	runSeeds(t, options, func(s *scenario) {
		region := s.ListRegionNodes(s.ListReplicaNodes(s.cell.ID)[0].RegionIndex)
		store, lock := s.newLeaseStore(region...), formatLeasedKey(s.cell, "lock")
		holder := store.requireLease(time.Hour)
		s.requireSuccess(store.acquireToken(lock, holder))
		s.upgradeWithoutRoot(region, func() {
			for range 2 {
				s.requireValidFence(store, holder)
				delayed := store.delayFencedPut(formatLeasedKey(s.cell, fmt.Sprint("delayed", holder)), holder)
				successor := s.passLockToNewLease(store, lock)
				s.requireOnlyHolder(store, successor, holder, delayed)
				holder = successor
			}
		})
	})
}

func TestContendedLocksSurviveUpgradeWithoutRoot(t *testing.T) {
	options := newClockOptions(3)
	options.FeatureLevel = directory.FeatureLevelCheckedState
	runScenario(t, options, func(s *scenario) {
		s.StartLeaseLoad()
		s.upgradeWithoutRoot(s.ListRegionNodes(0), func() { s.Scheduler.RunFor(10 * time.Second) })
	})
}
