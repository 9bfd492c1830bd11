package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/muralto/cutline/internal/model/cut"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/node"
	"github.com/muralto/cutline/internal/tools/checker"
	"github.com/muralto/cutline/internal/tools/simulation/environment"
)

func TestLeaderLosesPowerAfterReport(t *testing.T) {
	runScenario(t, scenarioOptions{Config: Config{RegionCount: 3}, seedCount: 3}, func(s *scenario) {
		leader, followers := s.getRoles(s.cell.ID)
		leader.Machine.GetDisk().SetDropsAllUnsynced(true)
		term, minPosition, position := s.GetTerm(s.cell.ID), s.GetTrueTime(), int64(0)
		s.ObserveReports(func(sender *environment.Process, report cut.Report) {
			if sender == leader.GetProcess() && report.Cell == s.cell.ID && report.Position > minPosition {
				position = report.Position
				leader.PowerLoss()
				// Without a successor, only this report can bring position into a cut.
				s.blockLinks(followers[:1], followers[1:])
			}
		})
		s.stepUntil(2*time.Second, "the leader has reported", func() bool { return position != 0 })
		s.ObserveReports(nil)
		reported := s.waitForContainingCut(&checker.Operation{Key: checker.ByteString(GetKeyPrefix(s.cell)), Revision: position}, s.Nodes[0])
		s.require(s.GetTerm(s.cell.ID) == term, "term %d ended before the report reached a cut", term)

		s.Network.Heal()
		write := s.waitForPut(failoverTimeout, formatKey(s.cell, "key"), followers...)
		s.require(write.Revision > position, "the new leader assigned revision %d, not above position %d", write.Revision, position)
		for _, follower := range followers {
			s.requireScan(Target{Cut: reported.Number}, s.cell.Range, follower)
		}
	})
}

func TestDeposedLeaderKeepsReporting(t *testing.T) {
	runScenario(t, scenarioOptions{Config: Config{RegionCount: 3}, seedCount: 2}, func(s *scenario) {
		deposed, followers := s.getRoles(s.cell.ID)
		s.blockLinks([]*Node{deposed}, followers)
		// The deposed leader appends this write, and cannot commit it.
		s.NewClient("deposed", deposed).Put(formatKey(s.cell, "uncommitted"), func(*checker.Operation) {})
		s.waitForLeader(failoverTimeout, s.cell.ID, followers...)
		write := s.waitForPut(failoverTimeout, formatKey(s.cell, "key"), followers...)
		staleCount := 0
		s.ObserveReports(func(sender *environment.Process, report cut.Report) {
			if sender == deposed.GetProcess() && isLeader(deposed, s.cell.ID) && report.Cell == s.cell.ID && report.Position < write.Revision {
				staleCount++
			}
		})
		first := s.waitForContainingCut(write, s.Nodes[0])
		s.WaitUntil(failoverTimeout, "the deposed leader has stepped down", func() bool { return !isLeader(deposed, s.cell.ID) })
		s.require(staleCount > 0, "the deposed leader sent no report below revision %d", write.Revision)
		latest := s.getLatestCut(s.Nodes[0])
		s.require(latest.Number > first.Number && findPosition(latest.Ranges, s.cell) >= write.Revision,
			"cut %d has ranges %v after cut %d contained revision %d", latest.Number, latest.Ranges, first.Number, write.Revision)
	})
}

func TestRootLeaderDiesWithCutsInFlight(t *testing.T) {
	config := Config{RegionCount: 3, Tuning: node.Tuning{ReportInterval: 10 * time.Millisecond}}
	runScenario(t, scenarioOptions{Config: config, seedCount: 3}, func(s *scenario) {
		leader, followers := s.getRoles(rootID)
		write := s.requireAcknowledged(s.putKey(formatKey(s.Initial.Cells[leader.RegionIndex], "key"), leader))
		// Within 35 ms the leader proposes a cut with the write. A commit takes 70 ms.
		s.Scheduler.RunFor(chooseDuration(s.random, 35*time.Millisecond, 65*time.Millisecond))
		term, committedCount := s.GetTerm(rootID), s.getCommittedCount(rootID)
		leader.PowerLoss()
		s.WaitUntil(failoverTimeout, "the root has a new term", func() bool { return s.GetTerm(rootID) > term })
		s.require(s.invariants.groups[rootID].entries[committedCount].term == term, "no entry of term %d was in flight", term)
		first := s.waitForContainingCut(write, followers[0])
		other := s.waitForContainingCut(write, followers[1])
		s.require(first.Number == other.Number, "the first cut with the write is %d on one replica and %d on another", first.Number, other.Number)
	})
}

func TestAggregatorDiesWithReportsInFlight(t *testing.T) {
	runScenario(t, scenarioOptions{Config: Config{RegionCount: 3, CellsPerRegion: 2}, seedCount: 2}, func(s *scenario) {
		// The first node without a root replica is the primary aggregator.
		regionNodes := s.ListRegionNodes(2)
		aggregator := regionNodes[slices.IndexFunc(regionNodes, func(candidate *Node) bool { return candidate.GetGroup(rootID) == nil })]
		isLedElsewhere := func(cell directory.Cell) bool {
			return cell.Region == aggregator.Identity.Region && s.ListReplicaNodes(cell.ID)[0] != aggregator
		}
		cell := s.Initial.Cells[slices.IndexFunc(s.Initial.Cells, isLedElsewhere)]
		leader := s.waitForLeader(failoverTimeout, cell.ID, s.ListReplicaNodes(cell.ID)[0])
		positions := map[*environment.Process]int64{}
		s.ObserveReports(func(sender *environment.Process, report cut.Report) {
			if report.Cell == cell.ID {
				positions[sender] = max(positions[sender], report.Position)
			}
		})
		s.Scheduler.RunFor(time.Second)
		s.require(positions[aggregator.GetProcess()] > 0, "%s does not aggregate cell %d", aggregator.Identity.Name, cell.ID)
		write := s.requireAcknowledged(s.putKey(formatKey(cell, "key"), leader))
		s.stepUntil(2*time.Second, "the leader has reported the write", func() bool { return positions[leader.GetProcess()] >= write.Revision })
		s.require(positions[aggregator.GetProcess()] < write.Revision, "the aggregator has already summarized revision %d", write.Revision)
		aggregator.PowerLoss()
		s.waitForContainingCut(write, s.Nodes[0])
	})
}

func TestRootIsUnreachableForTenMinutes(t *testing.T) {
	config := Config{RegionCount: 3, Tuning: node.Tuning{ReportInterval: 200 * time.Millisecond, PageBytes: 16 << 10, FlushInterval: 30 * time.Second}}
	runScenario(t, scenarioOptions{Config: config, meanDelay: time.Second}, func(s *scenario) {
		for regionIndex := range config.RegionCount {
			s.partitionNodes(s.ListRegionNodes(regionIndex)...)
		}
		s.Scheduler.RunFor(time.Second)
		committedCount := s.getCommittedCount(rootID)
		var writes []*checker.Operation
		for minute := range 10 {
			s.Scheduler.RunFor(time.Minute)
			for regionIndex, cell := range s.Initial.Cells[:config.RegionCount] {
				members, term := s.ListRegionNodes(regionIndex), s.GetTerm(cell.ID)
				leader, _ := s.getRoles(cell.ID)
				stopped := [][]*Node{{leader}, members}[minute%2]
				start := cutPower(stopped)
				s.Scheduler.RunFor(time.Second)
				start()
				// The remote witnesses are silent, so a restarted node is admitted a few ticks after their 2 s.
				admissionDeadline := s.Scheduler.GetTime() + 2200*time.Millisecond
				write := s.waitForPut(failoverTimeout, formatKey(cell, minute), members...)
				s.require(s.GetTerm(cell.ID) > term, "cell %d is still in term %d", cell.ID, term)
				s.Scheduler.RunFor(500 * time.Millisecond)
				for _, member := range members {
					s.requireValue(write, member)
				}
				for _, member := range append(excludeNodes(members, stopped...), stopped...) {
					if slices.Contains(stopped, member) {
						remaining := max(0, admissionDeadline-s.Scheduler.GetTime())
						s.stepUntil(remaining, "the replica is admitted", member.GetGroup(cell.ID).IsAdmitted)
					}
					read := s.requireScan(Target{AsOf: write.Revision}, getScenarioRange(cell), member)
					s.require(len(read.Rows) == minute+1, "the as-of scan of cell %d has %d rows; expected %d", cell.ID, len(read.Rows), minute+1)
				}
				writes = append(writes, write)
			}
		}
		s.require(s.getCommittedCount(rootID) == committedCount, "the root committed entries without a majority")
		s.Network.Heal()
		for _, write := range writes {
			s.waitForContainingCut(write, s.Nodes[0])
		}
	})
}

func TestStragglerDoesNotBlockCuts(t *testing.T) {
	t.Parallel()
	for name, delayCell := range map[string]func(s *scenario, members []*Node){
		"partitioned": func(s *scenario, members []*Node) { s.partitionNodes(members...) },
		"no_majority": func(_ *scenario, members []*Node) { cutPower(members[1:]) },
		"slow": func(_ *scenario, members []*Node) {
			for _, member := range members {
				member.SetDiskDelay(2 * cut.LagThreshold)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, scenarioOptions{Config: Config{RegionCount: 3}, meanDelay: 100 * time.Millisecond}, func(s *scenario) {
				members, observer := s.ListReplicaNodes(s.cell.ID), s.Nodes[0]
				delayedWrite := s.requireAcknowledged(s.putKey(formatKey(s.cell, "key"), members[0]))
				delayCell(s, members)
				if name == "partitioned" {
					delayedWrite = s.requireAcknowledged(s.putKey(formatKey(s.cell, "key"), members[0]))
				}
				s.Scheduler.RunFor(cut.LagThreshold + 500*time.Millisecond)
				write := s.requireAcknowledged(s.putKey(formatKey(s.Initial.Cells[0], "key"), observer))
				containing := s.waitForContainingCut(write, observer)
				lag := time.Duration(containing.Return - write.Return)
				s.require(lag < 500*time.Millisecond, "a write to another cell reached a cut after %v", lag)
				position := findPosition(containing.Lagging, s.cell)
				s.require(len(containing.Lagging) == 1 && position == containing.Watermark, "cut %d lists %v as lagging; expected cell %d", containing.Number, containing.Lagging, s.cell.ID)
				s.require(name != "partitioned" || position < delayedWrite.Revision, "cut %d contains a write of the partitioned cell", containing.Number)
				s.Heal()
				s.waitForContainingCut(delayedWrite, observer)
			})
		})
	}
}

func TestIdleCellAdvancesWatermark(t *testing.T) {
	runScenario(t, scenarioOptions{Config: Config{CellsPerRegion: 2}}, func(s *scenario) {
		s.StopLoad()
		for range 100 {
			s.requireAcknowledged(s.putKey(formatKey(s.Initial.Cells[0], "key"), s.Nodes...))
			s.Scheduler.RunFor(50 * time.Millisecond)
		}
		latest := s.getLatestCut(s.Nodes...)
		age := time.Duration(s.GetTrueTime()-latest.Watermark) * time.Microsecond
		s.require(age < 1500*time.Millisecond && len(latest.Lagging) == 0, "with an idle cell the watermark is %v old, and %v lag", age, latest.Lagging)
	})
}

func TestCutsResumeAfterRootLeaderRegionIsCutOff(t *testing.T) {
	config := Config{RegionCount: 5, Tuning: node.Tuning{ReportInterval: 10 * time.Millisecond}}
	runScenario(t, scenarioOptions{Config: config, seedCount: 3, meanDelay: 20 * time.Millisecond}, func(s *scenario) {
		s.Scheduler.RunFor(2 * time.Second)
		leader, followers := s.getRoles(rootID)
		s.partitionNodes(s.ListRegionNodes(leader.RegionIndex)...)
		observer := followers[slices.IndexFunc(followers, func(follower *Node) bool { return follower.RegionIndex != leader.RegionIndex })]
		gap := s.measureLongestCutGap(observer, 3*time.Second)
		s.require(gap < 1500*time.Millisecond, "%s applied no cut for %v", observer.Identity.Name, gap)
	})
}
