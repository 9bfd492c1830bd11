package simulation

import (
	"slices"
	"strings"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/archive/format"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/node"
	"github.com/muralto/cutline/internal/platform/objectstore"
	"github.com/muralto/cutline/internal/platform/objectstore/memorystore"
	"github.com/muralto/cutline/internal/tools/checker"
)

// departDuringOutage fails the store of r01, and moves s.cell to r00, which has no archive and no access to that store.
// It returns a put from the outage.
func (s *scenario) departDuringOutage() (key string, revision int64) {
	s.StartArchives(0)
	s.WaitForArchives()
	s.requireSuccess(s.SetArchive(&cutlinev1.SetArchiveRequest{Region: "r00"}))
	for _, denied := range s.ListRegionNodes(0) {
		denied.IsStoreDenied = true
	}
	s.failDepartedStore("")
	s.Scheduler.RunFor(3 * archiveInterval)
	key = formatKey(s.cell, "departed")
	revision = s.requireAcknowledged(s.putKey(key, s.Nodes...)).Revision
	s.requireAcknowledged(s.putKey(key, s.Nodes...))
	_, err := awaitRequest(s, s.Nodes[0], func(running *node.Node, respond func(*cutlinev1.Rule, error)) {
		running.SetRule(&cutlinev1.SetRuleRequest{Prefix: []byte("r01"), Region: new("r00")}, serverTimeout, respond)
	})
	s.requireSuccess(err)
	s.WaitUntil(RecoveryTimeout, "the cell has moved", func() bool { return s.GetDirectory().FindCellByID(s.cell.ID).Region == "r00" })
	return key, revision
}

// failDepartedStore fails the requests to the store of r01 for the names with prefix.
func (s *scenario) failDepartedStore(prefix string) {
	s.GetStore(formatArchiveURL(1)).SetFaults(func(_ memorystore.Operation, name string) (fault memorystore.Fault) {
		if strings.HasPrefix(name, prefix) {
			fault.Err = objectstore.ErrFull
		}
		return fault
	})
}

func TestOldRegionArchivesCellThatMovedToRegionWithoutArchive(t *testing.T) {
	runScenario(t, scenarioOptions{Config: Config{RegionCount: 2}, meanDelay: 500 * time.Millisecond}, func(s *scenario) {
		key, revision := s.departDuringOutage()
		movedAt := s.GetTrueTime() - time.Second.Microseconds()
		s.Scheduler.RunFor(4 * s.config.Retention)
		coordinator := s.ListRegionNodes(1)[0]
		coordinator.PowerLoss()
		s.failDepartedStore(format.DataPrefix)
		s.Scheduler.RunFor(failoverTimeout)
		s.GetStore(formatArchiveURL(1)).SetFaults(nil)
		s.WaitForArchives()
		coordinator.Start()
		s.Scheduler.RunFor(failoverTimeout)

		_, archives := s.WaitForArchives()
		s.require(len(archives[0].Gaps) == 0, "the status is %v", archives[0])
		read, err := s.ScanArchives(Target{AsOf: revision}, keyspace.NewKeyRange([]byte(key)))
		s.require(err == nil && len(read.Rows) == 1 && read.Rows[0].Revision == revision, "the read is %+v with error %v", read, err)
		_, err = s.ScanArchives(Target{AsOf: movedAt}, s.cell.Range)
		s.requireSuccess(err)
		// The uploads have ended, and the cluster has released the history.
		_, err = s.ScanArchives(Target{AsOf: s.GetTrueTime() - 2*archiveInterval.Microseconds()}, s.cell.Range)
		s.require(err != nil, "the old region continues to archive the cell")
		released := s.scanKeys(Target{AsOf: revision}, s.cell.Range)
		s.require(released.Outcome == checker.OutcomeExpired, "a scan of the cluster ends as %s", released.Outcome)
	})
}

func TestDiskPressureAfterDepartureLeavesReportedGap(t *testing.T) {
	config := Config{RegionCount: 2, Budgets: node.Budgets{DiskReserveBytes: 64 << 20, MayShrinkRetention: true}}
	runScenario(t, scenarioOptions{Config: config, meanDelay: time.Second}, func(s *scenario) {
		key, lostAt := s.departDuringOutage()
		s.Nodes[1].SetDiskCapacity(config.Budgets.DiskReserveBytes * 3 / 2)
		// A replica collects history only once later writes have made it merge its files.
		for range 400 {
			s.requireAcknowledged(s.putKey(key, s.Nodes...))
			s.Scheduler.RunFor(250 * time.Millisecond)
		}
		released := s.scanKeys(Target{AsOf: lostAt}, s.cell.Range)
		s.require(released.Outcome == checker.OutcomeExpired, "a scan of the cluster ends as %s", released.Outcome)
		s.GetStore(formatArchiveURL(1)).SetFaults(nil)
		_, archives := s.WaitForArchives()
		s.require(slices.ContainsFunc(archives[0].Gaps, func(gap *cutlinev1.ArchiveGap) bool {
			return gap.After < lostAt && lostAt < gap.Before && gap.BeforeCut == 0 && string(gap.Start) == string(s.cell.Range.Start)
		}), "the status at %d is %v", lostAt, archives[0])
	})
}
