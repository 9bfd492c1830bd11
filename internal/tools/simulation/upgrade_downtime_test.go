package simulation

import (
	"testing"
	"time"

	"github.com/muralto/cutline/internal/model/directory"
)

func TestDowntimeOfUpgradeExpiresNoCut(t *testing.T) {
	options := newClockOptions(1)
	options.Retention = 30 * time.Second
	options.FeatureLevel = directory.FeatureLevelBoundedTxn
	runSeeds(t, options, func(s *scenario) {
		write := s.requireAcknowledged(s.putKey(formatKey(s.cell, "key"), s.Nodes[0]))
		target := Target{Cut: s.waitForContainingCut(write, s.Nodes[0]).Number}
		s.Scheduler.RunFor(2 * time.Second)
		for _, member := range s.Nodes {
			member.Identity.FeatureLevel = uint32(directory.SupportedFeatureLevel)
		}
		s.restartWithClockStep(2*options.Retention, 0, s.Nodes...)
		s.waitForEnabledLevel(s.Nodes, directory.SupportedFeatureLevel)
		s.Scheduler.RunFor(options.Retention / 2)
		s.requireScan(target, s.cell.Range, s.ListReplicaNodes(s.cell.ID)[0])
	})
}
