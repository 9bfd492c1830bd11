package simulation

import (
	"fmt"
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
		c := StartCluster(t, Config{Seed: 1, RegionCount: 1, CellsPerRegion: 1, HasRecoveries: true, FeatureLevel: level})
		s := &scenario{Cluster: c, cell: c.Initial.Cells[0]}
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
	for _, level := range []directory.FeatureLevel{directory.FeatureLevelLeases, directory.FeatureLevelExtendedState, releaseLevel04, directory.MinPeerFeatureLevel} {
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

func TestRootRecoveryWithSilentNodesOfEarlierReleaseRepeatsNoCutNumber(t *testing.T) {
	t.Parallel()
	last, first := compareRecoveredCuts(t, releaseLevel04, func(s *scenario) {
		restartWithLevel(s.Nodes[0], directory.SupportedFeatureLevel)
		s.Scheduler.RunFor(failoverTimeout)
		s.recoverAllGroups(s.Nodes[0])
	})
	if first <= last {
		t.Errorf("the later recovery has cut %d, and the earlier one had reached %d", first, last)
	}
}
