package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/cut"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/node"
	"github.com/muralto/cutline/internal/root/aggregator"
	"github.com/muralto/cutline/internal/tools/simulation/environment"
)

// treeOptions give each region two levels of aggregators, and round positions.
var treeOptions = scenarioOptions{seedCount: 2, meanDelay: 200 * time.Millisecond, Config: Config{
	RegionCount: 3, NodesPerRegion: 9, CellsPerRegion: 9,
	Tuning: node.Tuning{ReportInterval: 5 * time.Millisecond, Reports: aggregator.Tuning{FanIn: 3, MinRoundedCellCount: 1}},
}}

// findLedCell returns a cell whose preferred leader is leader, once it leads it.
func (s *scenario) findLedCell(leader *Node) directory.Cell {
	cell := s.Initial.Cells[slices.IndexFunc(s.Initial.Cells, func(cell directory.Cell) bool { return s.ListReplicaNodes(cell.ID)[0] == leader })]
	s.waitForLeader(failoverTimeout, cell.ID, leader)
	return cell
}

// measureCutLag writes to cell about every millisecond for duration. It returns the longest time
// from an acknowledgement to a cut on reader.
func (s *scenario) measureCutLag(cell directory.Cell, duration time.Duration, writer, reader *Node) (longest time.Duration) {
	pendingCount := 0
	for end := s.Scheduler.GetTime() + duration; s.Scheduler.GetTime() < end; s.Scheduler.RunFor(chooseDuration(s.random, 0, 2*time.Millisecond)) {
		key := []byte(formatKey(cell, "lag"))
		pendingCount++
		s.sendWrite(&cutlinev1.Operation{Type: cutlinev1.OperationType_OPERATION_TYPE_DELETE, Key: key}, writer, func(result *cutlinev1.Result) {
			s.require(result.Revision > 0, "a write returned {%v}", result)
			acknowledgedAt := s.Scheduler.GetTime()
			request := &cutlinev1.GetCutRequest{Selector: &cutlinev1.GetCutRequest_Containing{Containing: &cutlinev1.WriteReference{Key: key, Revision: result.Revision}}}
			Request(reader, 2*failoverTimeout, func(running *node.Node, respond func(*cutlinev1.Cut, error)) {
				running.Root.GetCut(request, failoverTimeout, respond)
			}, func(_ *cutlinev1.Cut, err error) {
				s.requireSuccess(err)
				longest, pendingCount = max(longest, s.Scheduler.GetTime()-acknowledgedAt), pendingCount-1
			})
		})
	}
	s.WaitUntil(2*failoverTimeout, "every write is in a cut", func() bool { return pendingCount == 0 })
	return longest
}

func TestLossOfAnyAggregatorAddsLittleLag(t *testing.T) {
	runScenario(t, treeOptions, func(s *scenario) {
		region, reader := s.ListRegionNodes(2), s.Nodes[0]
		writer := region[4]
		cell := s.findLedCell(writer)
		roundedCount := 0
		s.ObserveReports(func(sender *environment.Process, report cut.Report) {
			if sender == writer.GetProcess() && report.Position%5000 == 0 {
				roundedCount++
			}
		})
		baseline, highestRise := s.measureCutLag(cell, 300*time.Millisecond, writer, reader), time.Duration(0)
		s.ObserveReports(nil)
		s.require(roundedCount > 10, "%d reports of a busy cell were rounded", roundedCount)
		for _, failed := range excludeNodes(region, writer) {
			for _, fault := range []struct {
				name     string
				isolated []*Node
			}{{"all links", excludeNodes(s.Nodes, failed)}, {"links to other regions", excludeNodes(s.Nodes, region...)}} {
				s.blockLinks([]*Node{failed}, fault.isolated)
				rise := s.measureCutLag(cell, 100*time.Millisecond, writer, reader) - baseline
				s.require(rise <= 100*time.Millisecond, "without %s of %s, the lag rose by %v from %v", fault.name, failed.Identity.Name, rise, baseline)
				highestRise = max(highestRise, rise)
				s.Network.Heal()
				s.Scheduler.RunFor(400 * time.Millisecond)
			}
		}
		s.require(highestRise > 10*time.Millisecond, "no failure made the standby tree carry a position; the lag rose by %v", highestRise)
	})
}

func TestStragglersDoNotDelayOtherCells(t *testing.T) {
	runScenario(t, treeOptions, func(s *scenario) {
		writer, reader := s.ListRegionNodes(1)[4], s.Nodes[0]
		cell := s.findLedCell(writer)
		baseline := s.measureCutLag(cell, 300*time.Millisecond, writer, reader)
		replicas := s.ListReplicaNodes(s.cell.ID)
		for _, fault := range []struct {
			name   string
			inject func()
		}{
			{"slow", func() {
				for _, slowed := range replicas {
					slowed.SetDiskDelay(1500 * time.Millisecond)
				}
			}},
			{"paused", func() {
				for _, paused := range replicas {
					paused.GetProcess().Pause()
				}
			}},
			{"without a majority", func() { s.partitionNodes(replicas[0]); s.partitionNodes(replicas[1]) }},
			{"cut off with its region", func() { s.partitionNodes(s.ListRegionNodes(2)...) }},
		} {
			fault.inject()
			rise := s.measureCutLag(cell, 300*time.Millisecond, writer, reader) - baseline
			s.require(rise <= 10*time.Millisecond, "with a cell %s, the lag of another rose by %v from %v", fault.name, rise, baseline)
			s.WaitUntil(failoverTimeout, "the cell that is "+fault.name+" is named", func() bool {
				latest, err := awaitRequest(s, reader, func(running *node.Node, respond func(*cutlinev1.Cut, error)) {
					running.Root.GetCut(&cutlinev1.GetCutRequest{}, attemptTimeout, respond)
				})
				return err == nil && slices.ContainsFunc(latest.Lagging, func(lagging *cutlinev1.RangePosition) bool {
					return s.cell.Range.Contains(lagging.Start) && slices.Contains(lagging.Nodes, replicas[0].Identity.Name)
				})
			})
			s.Heal()
			s.waitForHealth()
			s.WaitUntil(time.Second, "no range lags", func() bool { return len(s.getLatestCut(reader).Lagging) == 0 })
		}
	})
}

func TestCutsResumeAfterLossOfRootLeadersRegion(t *testing.T) {
	options := treeOptions
	options.NodesPerRegion, options.CellsPerRegion, options.seedCount = 3, 3, 4
	runScenario(t, options, func(s *scenario) {
		preferred, writer, reader := s.waitForLeader(2*failoverTimeout, rootID, s.Nodes[0]), s.ListRegionNodes(1)[1], s.ListRegionNodes(1)[0]
		cell := s.findLedCell(writer)
		s.partitionNodes(s.ListRegionNodes(0)...)
		lag := s.measureCutLag(cell, 20*time.Millisecond, writer, reader)
		s.require(lag <= 2*time.Second, "cuts resumed after %v", lag)
		s.Heal()
		s.waitForLeader(2*failoverTimeout, rootID, preferred)
	})
}

func TestRootMovesToRegionWithLowestLag(t *testing.T) {
	runScenario(t, scenarioOptions{Config: Config{RegionCount: 4}, meanDelay: time.Second}, func(s *scenario) {
		// The last region, which starts with a learner, becomes the nearest to all others.
		hub := s.ListRegionNodes(3)
		for _, inside := range hub {
			for _, outside := range excludeNodes(s.Nodes, hub...) {
				s.Network.SetLink(inside.Machine, outside.Machine, environment.Link{Latency: 20 * time.Millisecond})
				s.Network.SetLink(outside.Machine, inside.Machine, environment.Link{Latency: 20 * time.Millisecond})
			}
		}
		s.waitForLeader(time.Minute, rootID, hub...)
	})
}

func TestFollowersOfOneNodeShareCalls(t *testing.T) {
	runScenario(t, scenarioOptions{Config: Config{RegionCount: 3}}, func(s *scenario) {
		const followerCount, cutCount = 500, 20
		gateway, leader, learner := s.Nodes[2], s.waitForLeader(2*failoverTimeout, rootID, s.Nodes[0]), s.Nodes[1]
		countCalls := func(replica *Node) uint64 { return replica.GetRunning().GetReportTotals().RootCallCount }
		first, leaderCount, learnerCount, finishedCount := s.getLatestCut(gateway).Number, countCalls(leader), countCalls(learner), 0
		var follow func(from uint64)
		follow = func(from uint64) {
			if from >= first+cutCount {
				finishedCount++
				return
			}
			Request(gateway, 2*attemptTimeout, func(running *node.Node, respond func([]*cutlinev1.Cut, error)) {
				running.Root.ListCuts(from, nil, attemptTimeout, respond)
			}, func(cuts []*cutlinev1.Cut, err error) {
				s.requireSuccess(err)
				for index, listed := range cuts {
					s.require(listed.Number == from+uint64(index), "cut %d is at index %d of a list from %d", listed.Number, index, from)
				}
				follow(from + uint64(len(cuts)))
			})
		}
		for index := range uint64(followerCount) {
			follow(first + index%3)
		}
		s.WaitUntil(2*failoverTimeout, "the followers have finished", func() bool { return finishedCount == followerCount })
		leaderCount, learnerCount = countCalls(leader)-leaderCount, countCalls(learner)-learnerCount
		s.require(leaderCount < followerCount/5 && learnerCount > 0 && learnerCount < followerCount/2, "the leader got %d calls, and the learner %d", leaderCount, learnerCount)
	})
}

func TestLargeRegionsSpareRemoteRootReplicas(t *testing.T) {
	const nodeCount = 66
	options := scenarioOptions{Config: Config{RegionCount: 2, NodesPerRegion: nodeCount}, meanDelay: time.Minute / 100}
	runSeeds(t, options, func(s *scenario) {
		voters := s.ListReplicaNodes(rootID)
		stopped, remote := voters[1], voters[0]
		countCalls := func() (count uint64) {
			for _, replica := range excludeNodes(voters, stopped) {
				count += replica.GetRunning().GetReportTotals().RootCallCount
			}
			return count
		}
		measureCalls := func() uint64 {
			initial := countCalls()
			s.Scheduler.RunFor(3 * time.Second)
			return countCalls() - initial
		}
		baseline := measureCalls()
		stopped.GetProcess().Pause()
		count := measureCalls()
		s.require(count < baseline+nodeCount, "without the replica of the other region, %d calls rose to %d", baseline, count)
		s.getLatestCut(s.Nodes[len(s.Nodes)-1])

		// Node 33 would ask the nodes after it for their status.
		delegate := s.findNodes([]directory.ReplicaID{33})[0]
		delegate.GetProcess().Pause()
		status, err := awaitRequest(s, remote, func(running *node.Node, respond func(*cutlinev1.Status, error)) {
			running.Gateway.GetStatus(3*time.Second, respond)
		})
		s.requireSuccess(err)
		var down []string
		for _, described := range status.Nodes {
			if !described.Live {
				down = append(down, described.Name)
			}
		}
		expected := []string{delegate.Identity.Name, stopped.Identity.Name}
		s.require(fmt.Sprint(down) == fmt.Sprint(expected), "nodes %v are not live, expected %v", down, expected)
	})
}
