package simulation

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/node"
)

// releaseLevel04 is the feature level of release 0.4.
const releaseLevel04 = directory.FeatureLevelAuditLog

// compareRecoveredCuts calls recoverRoot on two equal clusters of level, of which the second has stopped for longer
// than the first runs afterwards. It returns the last cut of the first cluster, and the first cut of the second.
func compareRecoveredCuts(t *testing.T, level directory.FeatureLevel, recoverRoot func(*scenario)) (lastCut, laterFirstCut uint64) {
	const delay = 10 * time.Second
	getCutAfterRecovery := func(downtime, uptime time.Duration) uint64 {
		c := StartCluster(t, Config{Seed: 1, RegionCount: 1, CellsPerRegion: 1, HasRecoveries: true, HasInitialFeatureLevel: true})
		s := &scenario{Cluster: c, cell: c.Initial.Cells[0]}
		s.upgradeAllNodes(level)
		s.waitForPut(failoverTimeout, "first", s.Nodes...)
		cutPower(s.Nodes)
		s.Scheduler.RunFor(downtime)
		recoverRoot(s)
		s.Scheduler.RunFor(uptime)
		return s.getLatestCut(s.Nodes[0]).Number
	}
	return getCutAfterRecovery(0, delay), getCutAfterRecovery(2*delay, 0)
}

// startOnConfirmedCopy starts member, which has stopped.
func startOnConfirmedCopy(member *Node, level directory.FeatureLevel) {
	disk := member.Machine.GetDisk()
	disk.RestoreFiles(disk.TakeSnapshot())
	member.Identity.FeatureLevel = uint32(level)
	member.Start()
	createConfirmationFiles(node.ConfirmationFileName, member)
}

func TestLaterRestoreOfCopiesFromBeforeUpgradeStartsAtHigherCut(t *testing.T) {
	t.Parallel()
	for _, level := range []directory.FeatureLevel{directory.FeatureLevelLeases, directory.MinPeerFeatureLevel, releaseLevel04} {
		t.Run(fmt.Sprint("level=", level), func(t *testing.T) {
			last, first := compareRecoveredCuts(t, level, func(s *scenario) {
				for _, member := range s.Nodes {
					startOnConfirmedCopy(member, directory.SupportedFeatureLevel)
				}
				s.WaitUntil(RecoveryTimeout, "the cluster is healthy", s.IsHealthy)
			})
			if first <= last {
				t.Errorf("the later restore has cut %d, and the earlier one had reached %d", first, last)
			}
		})
	}
}

// The silent nodes may return with release 0.4, which cannot apply a cut offset.
func TestKnownBugRootRecoveryWithSilentNodesOfEarlierReleaseRepeatsCutNumbers(t *testing.T) {
	t.Parallel()
	last, first := compareRecoveredCuts(t, releaseLevel04, func(s *scenario) {
		restartWithLevel(s.Nodes[0], directory.SupportedFeatureLevel)
		s.Scheduler.RunFor(failoverTimeout)
		s.recoverAllGroups(s.Nodes[0])
	})
	if first > last {
		t.Errorf("the later recovery has cut %d, above cut %d of the earlier one; the bug is fixed", first, last)
	}
}

func TestConfirmedCopiesWaitForUpgradeOfLastNode(t *testing.T) {
	runSeeds(t, scenarioOptions{Config: Config{HasRecoveries: true, HasInitialFeatureLevel: true}}, func(s *scenario) {
		s.StopLoad()
		s.upgradeAllNodes(releaseLevel04)
		write := s.waitForPut(failoverTimeout, formatKey(s.cell, "kept"), s.Nodes...)
		cutPower(s.Nodes)
		outdated := s.Nodes[2]
		startOnConfirmedCopy(outdated, releaseLevel04)
		for _, member := range s.Nodes[:2] {
			startOnConfirmedCopy(member, directory.SupportedFeatureLevel)
		}
		s.Scheduler.RunFor(20 * time.Second)
		s.require(s.countLogLines("starting a new epoch") == 0, "an epoch has started before the upgrade")
		for _, member := range s.Nodes[:2] {
			warnings := fmt.Sprint(member.GetRunning().BuildHealthReport().Warnings)
			s.require(strings.Contains(warnings, outdated.Identity.Name+" run an earlier release"), "the warnings are %s", warnings)
		}
		restartWithLevel(outdated, directory.SupportedFeatureLevel)
		s.WaitUntil(RecoveryTimeout, "the cluster is healthy", s.IsHealthy)
		s.requireValue(write, s.Nodes...)
	})
}
