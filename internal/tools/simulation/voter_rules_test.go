package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/control/placement"
	"github.com/muralto/cutline/internal/frontend/leases"
	"github.com/muralto/cutline/internal/tools/checker"
)

const (
	// maxRegionOutage is the time within which writes resume after the loss of a region.
	maxRegionOutage = 3 * time.Second
	// nearestRoundTrip is that between r00 and r01.
	nearestRoundTrip = 70 * time.Millisecond
)

// spanningRegions starts with the region that also leads the root.
var spanningRegions = []string{"r00", "r01", "r02"}

// newSpanningOptions has a fourth region, whose nodes have no replica of the cells of spanFirstCell.
func newSpanningOptions() scenarioOptions {
	config := Config{RegionCount: 4, Retention: 2 * time.Minute, HasRecoveries: true}
	return scenarioOptions{Config: config, meanDelay: 200 * time.Millisecond}
}

func runForReplicaCounts(t *testing.T, options scenarioOptions, run func(s *scenario, replicaCount int)) {
	t.Parallel()
	for _, replicaCount := range []int{3, 5} {
		t.Run(fmt.Sprintf("replicas=%d", replicaCount), func(t *testing.T) {
			runSeeds(t, options, func(s *scenario) { run(s, replicaCount) })
		})
	}
}

func (s *scenario) setVoters(prefix string, replicaCount int, regions ...string) {
	operator := s.NewClient("operator", s.Nodes...)
	s.requireSuccess(Await(s.Cluster, func(done func(error)) { operator.SetVoters(prefix, replicaCount, regions, done) }))
}

// spanFirstCell gives the cells of r00 voters in spanningRegions, and makes the first one s.cell.
func (s *scenario) spanFirstCell(replicaCount int) {
	s.cell = s.Initial.Cells[0]
	s.setVoters("", replicaCount, spanningRegions...)
	s.waitForHealth()
	s.waitForLeader(RecoveryTimeout, s.cell.ID, s.ListRegionNodes(0)...)
}

func (s *scenario) requireVoterRegions(expected ...string) {
	actual := s.GetDirectory().ListRegions(s.GetMembership(s.cell.ID).Voters)
	s.require(slices.Equal(actual, expected), "cell %d has voters in %v; expected %v", s.cell.ID, actual, expected)
}

func (s *scenario) getCellStatus(observer *Node) *cutlinev1.CellStatus {
	cells := s.getStatus(observer).Cells
	return cells[slices.IndexFunc(cells, func(cell *cutlinev1.CellStatus) bool { return cell.Id == uint64(s.cell.ID) })]
}

// requirePutsWithin requires that each of gateways acknowledges a put to s.cell within timeout. All start at once.
func (s *scenario) requirePutsWithin(timeout time.Duration, gateways []*Node) (write *checker.Operation) {
	pending := slices.Clone(gateways)
	var sendPut func(gateway *Node)
	sendPut = func(gateway *Node) {
		s.NewClient("scenario", gateway).Put(formatKey(s.cell, gateway.Identity.Name), func(record *checker.Operation) {
			if record.Outcome != checker.OutcomeOK {
				s.Scheduler.Schedule(pollInterval, func() { sendPut(gateway) })
				return
			}
			write = record
			pending = excludeNodes(pending, gateway)
		})
	}
	for _, gateway := range gateways {
		sendPut(gateway)
	}
	startedAt := s.Scheduler.GetTime()
	if !s.Scheduler.RunUntil(timeout, func() bool { return len(pending) == 0 }) {
		s.Failf("node %s has acknowledged no put within %v", pending[0].Identity.Name, timeout)
	}
	s.Logf("all gateways have acknowledged a put after %v", s.Scheduler.GetTime()-startedAt)
	return write
}

func TestSpanningCellSurvivesItsLeadingRegion(t *testing.T) {
	runForReplicaCounts(t, newSpanningOptions(), func(s *scenario, replicaCount int) {
		s.spanFirstCell(replicaCount)
		s.startAllLoads()
		s.Scheduler.RunFor(2 * time.Second)
		lost := s.ListRegionNodes(0)
		survivors := excludeNodes(s.Nodes, lost...)
		s.waitForLeader(RecoveryTimeout, rootID, lost...)
		lastWrite := s.requireAcknowledged(s.putKey(formatKey(s.cell, "last"), lost...))

		// The partition hides the end of the connections.
		s.partitionNodes(lost...)
		cutPower(lost)
		write := s.requirePutsWithin(maxRegionOutage, survivors)
		for _, gateway := range survivors {
			s.requireValue(lastWrite, gateway)
		}
		cut := s.waitForContainingCut(write, survivors...)
		s.requireScan(Target{Cut: cut.Number}, getScenarioRange(s.cell), s.FindLeader(s.cell.ID))
		state := s.getCellStatus(survivors[0]).State
		s.require(state == cutlinev1.CellState_CELL_STATE_DEGRADED, "the cell has state %v", state)
		s.splitAt(formatKey(s.cell, "m"), survivors...)
		s.requirePutsWithin(failoverTimeout, survivors)

		s.Heal()
		s.waitForLeader(RecoveryTimeout, s.cell.ID, lost...)
		s.Finish(0)
	})
}

// A node takes a peer for live if it has not asked about that peer for 10 s.
func TestIdleGatewaysSkipLostRegion(t *testing.T) {
	runForReplicaCounts(t, newSpanningOptions(), func(s *scenario, replicaCount int) {
		s.spanFirstCell(replicaCount)
		s.StopLoad()
		lost := s.ListRegionNodes(0)
		survivors := excludeNodes(s.Nodes, lost...)
		s.requirePutsWithin(time.Second, survivors)
		s.Scheduler.RunFor(15 * time.Second)
		s.partitionNodes(lost...)
		cutPower(lost)
		s.Scheduler.RunFor(maxRegionOutage - time.Second)
		s.requirePutsWithin(time.Second, survivors)
		s.Finish(0)
	})
}

func TestIsolatedRegionOfSpanningCellServesNothing(t *testing.T) {
	runForReplicaCounts(t, newSpanningOptions(), func(s *scenario, replicaCount int) {
		s.spanFirstCell(replicaCount)
		isolated := s.ListRegionNodes(0)
		s.partitionNodes(isolated...)
		early := s.putKey(formatKey(s.cell, "early"), isolated...)
		s.require(early.Outcome != checker.OutcomeOK, "the isolated region has acknowledged a put")
		write := s.requirePutsWithin(maxRegionOutage, excludeNodes(s.Nodes, isolated...))
		for _, gateway := range isolated {
			read := s.getKey(string(write.Key), gateway)
			s.require(read.Revision == 0, "a get in the isolated region ended as %s", read.Outcome)
		}
		state := s.getCellStatus(isolated[0]).State
		s.require(state == cutlinev1.CellState_CELL_STATE_UNKNOWN, "the isolated region shows state %v", state)
		s.Finish(0)
	})
}

func TestRegionWithoutLinkToLeaderWritesThroughAnother(t *testing.T) {
	runForReplicaCounts(t, newSpanningOptions(), func(s *scenario, replicaCount int) {
		s.spanFirstCell(replicaCount)
		gateways := slices.Concat(s.ListRegionNodes(2), s.ListRegionNodes(3))
		s.blockLinks(s.ListRegionNodes(0), gateways)
		s.requirePutsWithin(maxRegionOutage, gateways)
		s.Finish(0)
	})
}

// The mirrors of the rule are in regions that have voters, so the cell has none for which a restart could wait.
func TestMajorityOfSpanningCellRestartsWithoutLostRegion(t *testing.T) {
	options := newSpanningOptions()
	options.RegionCount = 3
	runForReplicaCounts(t, options, func(s *scenario, replicaCount int) {
		s.MirrorPrefix("", "r01", "r02")
		s.spanFirstCell(replicaCount)
		survivors := excludeNodes(s.Nodes, s.ListRegionNodes(0)...)
		s.Scheduler.RunFor(time.Second)
		cutPower(s.Nodes)
		cutPower(survivors)()
		s.requirePutsWithin(2*failoverTimeout, survivors)
		s.Finish(0)
	})
}

func TestRuleChangesVotersInEveryDirection(t *testing.T) {
	options := newSpanningOptions()
	options.RegionCount = 3
	options.NodesPerRegion = 5
	options.ZoneCount = 5
	runScenario(t, options, func(s *scenario) {
		for _, step := range []struct{ regions, expected []string }{
			{nil, []string{"r02", "r02", "r02", "r02", "r02"}},
			{nil, []string{"r02", "r02", "r02"}},
			{[]string{"r01", "r00", "r02"}, []string{"r01", "r01", "r00", "r00", "r02"}},
			{[]string{"r01", "r00", "r02"}, []string{"r01", "r00", "r02"}},
			{spanningRegions, spanningRegions},
			{nil, []string{"r02", "r02", "r02", "r02", "r02"}},
		} {
			s.setVoters("r02", len(step.expected), step.regions...)
			observer := s.Nodes[0]
			version := s.GetDirectory().Version
			s.WaitUntil(RecoveryTimeout, "the status shows the cell as placed", func() bool {
				if observer.GetRunning().GetDirectory().Version < version {
					return false
				}
				status := s.getCellStatus(observer)
				s.require(status.State != cutlinev1.CellState_CELL_STATE_DEGRADED, "the cell is degraded: %v", status)
				return !status.Misplaced
			})
			s.requireVoterRegions(step.expected...)
			s.waitForLeader(RecoveryTimeout, s.cell.ID, s.ListReplicaNodes(s.cell.ID)[0])
		}
	})
}

// The leader proposes a move into one region, and the rule returns to three regions before that step commits.
func TestUncommittedMoveKeepsCellMisplaced(t *testing.T) {
	runScenario(t, newSpanningOptions(), func(s *scenario) {
		observer := s.Nodes[0]
		regions := []string{"r03", "r02", "r01"}
		s.setVoters("r03", 3, regions...)
		s.waitForHealth()
		s.waitForLeader(RecoveryTimeout, s.cell.ID, s.ListRegionNodes(3)...)
		leader := s.FindLeader(s.cell.ID)
		followers := excludeNodes(s.ListReplicaNodes(s.cell.ID), leader)
		generation := s.GetMembership(s.cell.ID).Generation
		firstStep := membershipID{s.invariants.groups[s.cell.ID], s.GetTerm(s.cell.ID), generation + 1}
		s.NewClient("operator", observer).SetVoters("r03", 3, nil, s.requireSuccess)
		s.stepUntil(RecoveryTimeout, "the leader has proposed the move", func() bool {
			return s.invariants.proposalRegionCounts[firstStep] != 0
		})
		for _, follower := range followers {
			s.Network.SetBlocked(follower.Machine, leader.Machine, true)
		}
		s.NewClient("operator", observer).SetVoters("r03", 3, regions, s.requireSuccess)
		s.WaitUntil(failoverTimeout, "all nodes have the rule", func() bool {
			return !slices.ContainsFunc(s.Nodes, func(holder *Node) bool {
				return !holder.GetRunning().GetDirectory().ResolveRule(s.cell.Range.Start).SpansRegions()
			})
		})
		status := s.getCellStatus(observer)
		s.require(s.GetMembership(s.cell.ID).Generation == generation, "the first step of the move has committed")
		s.require(status.Leader == leader.Identity.Name, "the leader has changed: %v", status)
		s.require(status.Misplaced, "the cell is not misplaced before its move into one region: %v", status)
		for _, follower := range followers {
			s.Network.SetBlocked(follower.Machine, leader.Machine, false)
		}
		s.WaitUntil(RecoveryTimeout, "the move has begun", func() bool {
			return s.GetMembership(s.cell.ID).Generation > generation
		})
		s.WaitUntil(RecoveryTimeout, "the cell is placed", func() bool { return !s.getCellStatus(observer).Misplaced })
		s.requireVoterRegions(regions...)
	})
}

// The balancer of r02 keeps a rule with the same three regions, of which two only have mirrors.
func TestOutdatedBalancerKeepsSpanningVoters(t *testing.T) {
	options := newSpanningOptions()
	options.RegionCount = 3
	runScenario(t, options, func(s *scenario) {
		s.MirrorPrefix("r02", "r00", "r01")
		s.setVoters("r02", 3, "r02", "r00", "r01")
		s.waitForHealth()
		spanning := s.GetMembership(s.cell.ID)
		outdated := s.findNode(placement.ListBalancerCandidates(s.GetDirectory(), "r02")[0])
		s.require(!spanning.HasNode(outdated.GetID()), "the node of the balancer has a voter")

		resumeBalancer := stallExecutor(outdated, "balancer")
		s.setVoters("r02", 3)
		s.WaitUntil(failoverTimeout, "the balancer has the rule with mirrors", func() bool {
			return !outdated.GetRunning().GetDirectory().ResolveRule(s.cell.Range.Start).SpansRegions()
		})
		resume := stallExecutor(outdated, "control")
		operator := s.NewClient("operator", s.FindLeader(s.cell.ID))
		s.requireSuccess(Await(s.Cluster, func(done func(error)) {
			operator.SetVoters("r02", 3, []string{"r02", "r00", "r01"}, done)
		}))
		resumeBalancer()
		s.Scheduler.RunFor(failoverTimeout)
		actual := s.GetMembership(s.cell.ID)
		s.require(actual.Generation == spanning.Generation, "the membership has changed from %v to %v", spanning, actual)
		resume()
	})
}

func TestDeadVoterIsReplacedInItsRegion(t *testing.T) {
	options := newSpanningOptions()
	options.RegionCount = 3
	options.NodesPerRegion = 6
	options.Tuning.Balancer.ReplacementDelay = 3 * time.Second
	runForReplicaCounts(t, options, func(s *scenario, replicaCount int) {
		s.spanFirstCell(replicaCount)
		for _, index := range []int{replicaCount - 1, 0} {
			victim := s.ListReplicaNodes(s.cell.ID)[index]
			victim.Destroy()
			s.waitForHealth()
			s.require(!slices.Contains(s.ListReplicaNodes(s.cell.ID), victim), "%s is a voter", victim.Identity.Name)
		}
		s.waitForLeader(RecoveryTimeout, s.cell.ID, s.ListRegionNodes(0)...)
		s.Finish(0)
	})
}

func TestLeadershipReturnsToSecondVoterOfFirstRegion(t *testing.T) {
	runScenario(t, newSpanningOptions(), func(s *scenario) {
		s.spanFirstCell(5)
		region, preferred := s.ListRegionNodes(0), s.ListReplicaNodes(s.cell.ID)[0]
		cutPower(region)
		s.requirePutsWithin(maxRegionOutage, excludeNodes(s.Nodes, region...))
		cutPower(excludeNodes(region, preferred))()
		s.waitForLeader(RecoveryTimeout, s.cell.ID, region...)
	})
}

func TestRecoveryOfLostRegionOmitsSpanningCells(t *testing.T) {
	runForReplicaCounts(t, newSpanningOptions(), func(s *scenario, replicaCount int) {
		s.MirrorPrefix("r01", "r02")
		s.cell = s.Initial.Cells[0]
		s.setVoters("", replicaCount, "r01", "r00", "r02")
		s.waitForHealth()
		lost := s.ListRegionNodes(1)
		survivors := excludeNodes(s.Nodes, lost...)
		write := s.waitForPut(failoverTimeout, formatKey(s.cell, "key"), lost...)
		cutPower(lost)
		response := s.RecoverGroups(newPrefixRecovery(""), survivors...)
		regional := s.FindCell([]byte("r01")).ID
		s.require(len(response.Groups) == 1 && response.Groups[0].Id == uint64(regional), "the recovery is %v", response)
		s.requireValue(write, survivors...)

		replaceDisks(lost...)
		s.waitForHealth()
		s.waitForLeader(RecoveryTimeout, s.cell.ID, lost...)
		// A recovered cell adds voters by itself, but must not do so in one region.
		s.cell = s.FindCell([]byte("r01"))
		s.setVoters("r01", 3, spanningRegions...)
		s.waitForHealth()
		s.setVoters("r01", 5, spanningRegions...)
		s.waitForHealth()
		s.requireVoterRegions("r00", "r00", "r01", "r01", "r02")
		s.Finish(0)
	})
}

// The region of the source has a zone for each of the five voters.
func TestRecoveredSpanningCellGrowsToThreeVotersInOneRegion(t *testing.T) {
	options := newSpanningOptions()
	options.RegionCount, options.NodesPerRegion, options.ZoneCount, options.CellsPerRegion = 3, 5, 5, 1
	runSeeds(t, options, func(s *scenario) {
		s.StopLoad()
		s.spanFirstCell(5)
		s.MirrorPrefix("r01", "r02")
		survivors := s.ListRegionNodes(2)
		cutPower(excludeNodes(s.Nodes, survivors...))
		s.RecoverGroups(newRootRecovery(), survivors...)
		s.RecoverGroups(newPrefixRecovery(""), survivors...)
		s.Scheduler.RunFor(10 * time.Second)
		s.requireVoterRegions("r02", "r02", "r02")
	})
}

func TestSpanningCellIsRecoveredFromItsLastRegion(t *testing.T) {
	options := newSpanningOptions()
	options.RegionCount = 3
	runForReplicaCounts(t, options, func(s *scenario, replicaCount int) {
		s.spanFirstCell(replicaCount)
		s.MirrorPrefix("r01", "r02")
		survivors := s.ListRegionNodes(2)
		write := s.requireAcknowledged(s.putKey(formatKey(s.cell, "key"), survivors...))
		s.Scheduler.RunFor(time.Second)
		cutPower(excludeNodes(s.Nodes, survivors...))
		s.RecoverGroups(newRootRecovery(), survivors...)
		s.RecoverGroups(newPrefixRecovery(""), survivors...)
		s.requirePutsWithin(RecoveryTimeout, survivors)
		s.requireValue(write, survivors...)
		s.Finish(0)
	})
}

func TestWritesToSpanningCellTakeOneRoundTrip(t *testing.T) {
	const putCount, maxLatency = 1500, nearestRoundTrip + 10*time.Millisecond
	runForReplicaCounts(t, newSpanningOptions(), func(s *scenario, replicaCount int) {
		s.spanFirstCell(replicaCount)
		s.StopLoad()
		writer := s.NewClient("scenario", s.ListRegionNodes(0)...)
		finishedCount := 0
		for index := range putCount {
			writer.Put(formatKey(s.cell, index), func(write *checker.Operation) {
				latency := time.Duration(s.requireAcknowledged(write).Return - write.Call)
				s.require(latency >= nearestRoundTrip && latency <= maxLatency, "put %d has taken %v", index, latency)
				finishedCount++
			})
			s.Scheduler.RunFor(100 * time.Microsecond)
		}
		s.WaitUntil(time.Second, "all puts have ended", func() bool { return finishedCount == putCount })
	})
}

// The leadership moves twice between regions whose clocks are 2 s apart.
func TestElectionsAcrossClockOffsetShortenNoTTL(t *testing.T) {
	const ttl, offset = 20 * time.Second, 2 * time.Second
	t.Parallel()
	for aheadIndex := range 2 {
		t.Run(formatRegion(aheadIndex), func(t *testing.T) {
			runSeeds(t, newClockOptions(3), func(s *scenario) {
				s.moveRegionTime(offset, s.ListRegionNodes(aheadIndex))
				s.invariants.leadingRegion = ""
				s.waitForHealth()
				s.spanFirstCell(3)
				s.startAllLoads()
				first := s.ListRegionNodes(0)
				store := s.newLeaseStore(s.ListRegionNodes(2)...)
				startedAt := s.Scheduler.GetTime()
				keys := []string{formatLeasedKey(s.cell, "a"), formatLeasedKey(s.cell, "b")}
				// A TTL starts at the revision of its write, which the load of the other region may have put ahead of the leader's time.
				measureLead := func(revision int64) time.Duration {
					leaderTime := s.GetTrueTime() + int64(1-aheadIndex)*offset.Microseconds()
					lead, maxLead := time.Duration(revision-leaderTime)*time.Microsecond, time.Duration(aheadIndex)*offset+maxTimeError
					s.require(lead <= maxLead, "revision %d is %v ahead of the leader's time; expected at most %v", revision, lead, maxLead)
					return max(0, lead)
				}
				store.requirePut(keys[0], &cutlinev1.PutRequest{TtlMs: uint64(ttl.Milliseconds())})
				putLead := measureLead(s.History.Operations[len(s.History.Operations)-1].Revision)
				grantedAt := s.Scheduler.GetTime()
				granted, err := callLeaseService(store, (*leases.Service).GrantLease, &cutlinev1.GrantLeaseRequest{TtlMs: uint64(ttl.Milliseconds())})
				s.requireSuccess(err)
				grantLead := measureLead(granted.ExpiresAt - ttl.Microseconds())
				store.requirePut(keys[1], &cutlinev1.PutRequest{Lease: granted.Id})

				s.partitionNodes(first...)
				s.requirePutsWithin(maxRegionOutage, excludeNodes(s.Nodes, first...))
				s.Network.Heal()
				s.waitForLeader(RecoveryTimeout, s.cell.ID, first...)
				s.requirePutsWithin(maxRegionOutage, s.Nodes)
				s.requireTimeLead(offset, maxTimeError, s.ListRegionNodes(aheadIndex)...)
				s.requireTimeLead(0, maxTimeError, s.ListRegionNodes(1-aheadIndex)...)
				// A TTL pauses during the outage, and while the time of a new leader is behind that of the last one.
				const maxDelay = maxRegionOutage + offset
				s.requireExpiry(store, keys[0], startedAt, ttl, maxDelay+putLead)
				s.requireExpiry(store, keys[1], grantedAt, ttl, maxDelay+grantLead)
				s.Finish(0)
			})
		})
	}
}

// The election and the offset together are too short to count as an outage of the cell.
func TestQuickElectionInRegionAheadShortensNoTTL(t *testing.T) {
	t.Parallel()
	t.Run("within_grace_period", func(t *testing.T) { runQuickElection(t, func(*scenario, *Node) {}) })
	t.Run("after_grace_period", func(t *testing.T) {
		runQuickElection(t, func(s *scenario, leader *Node) {
			s.Scheduler.RunFor(3 * time.Second)
			s.requireAcknowledged(s.putKey(formatKey(s.cell, "last"), leader))
		})
	})
}

// runQuickElection puts a key with a TTL, calls beforeKill, and kills the leader.
func runQuickElection(t *testing.T, beforeKill func(s *scenario, leader *Node)) {
	const ttl = 10 * time.Second
	runSeeds(t, newClockOptions(3), func(s *scenario) {
		s.moveRegionTime(1200*time.Millisecond, s.ListRegionNodes(1))
		s.invariants.leadingRegion = ""
		s.waitForHealth()
		s.spanFirstCell(3)
		startedAt, key := s.Scheduler.GetTime(), formatLeasedKey(s.cell, "a")
		leader := s.FindLeader(s.cell.ID)
		s.newLeaseStore(leader).requirePut(key, &cutlinev1.PutRequest{TtlMs: uint64(ttl.Milliseconds())})
		beforeKill(s, leader)
		leader.Kill()
		s.waitForLeader(maxRegionOutage, s.cell.ID, s.ListRegionNodes(1)...)
		s.requireWholeTTL(s.newLeaseStore(s.ListRegionNodes(1)...), key, startedAt, ttl)
	})
}

func TestRuleReplacesDestroyedRegion(t *testing.T) {
	runForReplicaCounts(t, newSpanningOptions(), func(s *scenario, replicaCount int) {
		s.spanFirstCell(replicaCount)
		lost := s.ListRegionNodes(0)
		survivors := excludeNodes(s.Nodes, lost...)
		cutPower(lost)
		s.waitForContainingCut(s.requirePutsWithin(maxRegionOutage, survivors), survivors...)
		s.requireSuccess(Await(s.Cluster, func(done func(error)) {
			s.NewClient("operator", survivors...).SetVoters("", replicaCount, []string{"r02", "r03", "r01"}, done)
		}))
		s.WaitUntil(RecoveryTimeout, "the cell is healthy", func() bool {
			return s.getCellStatus(survivors[0]).State == cutlinev1.CellState_CELL_STATE_HEALTHY
		})
		s.waitForLeader(RecoveryTimeout, s.cell.ID, s.ListRegionNodes(2)...)
		s.Finish(0)
	})
}

// A node that starts without a regional peer gets no cluster time, and so cannot propose.
func TestVoterWithoutClusterTimeCompletesMajority(t *testing.T) {
	runScenario(t, newSpanningOptions(), func(s *scenario) {
		s.spanFirstCell(3)
		second := s.ListReplicaNodes(s.cell.ID)[1]
		cutPower(s.ListRegionNodes(1))
		second.Start()
		s.Scheduler.RunFor(failoverTimeout)
		s.require(second.GetRunning().Gateway.GetClusterTime() == 0, "%s has a cluster time", second.Identity.Name)
		cutPower(s.ListRegionNodes(0))
		s.requirePutsWithin(maxRegionOutage, s.ListRegionNodes(2))
	})
}

func TestVoterThatIsDownBecomesMirror(t *testing.T) {
	runScenario(t, newSpanningOptions(), func(s *scenario) {
		s.MirrorPrefix("", "r01", "r02")
		s.spanFirstCell(3)
		formerVoters := s.GetMembership(s.cell.ID).Voters[1:]
		s.findNode(formerVoters[1].GetNode()).Kill()
		operator := s.NewClient("operator", s.ListRegionNodes(0)...)
		s.requireSuccess(Await(s.Cluster, func(done func(error)) { operator.SetVoters("", 3, nil, done) }))
		s.Scheduler.RunFor(2 * failoverTimeout)
		s.Heal()
		s.waitForHealth()
		mirrors := s.GetMembership(s.cell.ID).Learners
		s.require(slices.Equal(mirrors, formerVoters), "the mirrors are %v; expected %v", mirrors, formerVoters)
	})
}

// The first grant of a region must not add the rule that would move its leases there.
func TestSpanningLeaseSurvivesItsRegion(t *testing.T) {
	runScenario(t, newSpanningOptions(), func(s *scenario) {
		s.spanFirstCell(3)
		lost := s.ListRegionNodes(1)
		store, key := s.newLeaseStore(lost...), formatLeasedKey(s.cell, "a")
		id := store.requireLease(15 * time.Second)
		store.requirePut(key, &cutlinev1.PutRequest{Lease: id})
		s.Scheduler.RunFor(2 * failoverTimeout)
		cutPower(lost)
		store = s.newLeaseStore(s.ListRegionNodes(2)...)
		s.requirePutsWithin(maxRegionOutage, s.ListRegionNodes(2))
		s.requireSuccess(store.RenewLease(id))
		s.require(!store.isAbsent(key), "the lease has lost %q", key)
		s.WaitUntil(RecoveryTimeout, "the lease has expired", func() bool {
			s.Scheduler.RunFor(time.Second)
			return store.isAbsent(key)
		})
	})
}
