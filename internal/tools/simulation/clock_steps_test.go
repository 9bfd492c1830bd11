package simulation

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/node"
)

const (
	oneYear = 365 * 24 * time.Hour
	// maxTimeError covers the tolerance of cluster time and the delay of a remote reading.
	maxTimeError = 300 * time.Millisecond
)

func newClockOptions(regionCount int) scenarioOptions {
	config := Config{RegionCount: regionCount, Retention: 10 * time.Minute}
	return scenarioOptions{Config: config, meanDelay: 400 * time.Millisecond}
}

func stepClocks(step time.Duration, nodes ...*Node) {
	for _, stepped := range nodes {
		stepped.Machine.StepClock(step)
	}
}

// waitForValidTime returns once all of nodes have a valid cluster time.
func (s *scenario) waitForValidTime(nodes ...*Node) {
	s.WaitUntil(failoverTimeout, "the clocks are valid", func() bool {
		return !slices.ContainsFunc(nodes, func(member *Node) bool {
			return member.GetRunning() == nil || member.GetRunning().Gateway.GetClusterTime() == 0
		})
	})
}

// requireTimeLead requires that the cluster time of each of nodes is expected ahead of true time.
func (s *scenario) requireTimeLead(expected, maxError time.Duration, nodes ...*Node) {
	s.waitForValidTime(nodes...)
	for _, member := range nodes {
		lead := time.Duration(member.GetRunning().Gateway.GetClusterTime()-s.GetTrueTime()) * time.Microsecond
		s.require((lead-expected).Abs() <= maxError, "%s is %v ahead; expected %v", member.Identity.Name, lead, expected)
	}
}

// restartWithClockStep stops nodes for downtime, and steps their wall clocks meanwhile.
func (s *scenario) restartWithClockStep(downtime, step time.Duration, nodes ...*Node) {
	startNodes := cutPower(nodes)
	stepClocks(step, nodes...)
	s.Scheduler.RunFor(downtime)
	startNodes()
	s.waitForValidTime(nodes...)
}

// moveRegionTime restarts a region while no other one can correct its stepped wall clocks.
func (s *scenario) moveRegionTime(step time.Duration, region []*Node) {
	s.invariants.expectedLead = max(0, step)
	s.invariants.leadingRegion = region[0].Identity.Region
	s.partitionNodes(region...)
	s.restartWithClockStep(0, step, region...)
	s.Network.Heal()
}

func TestClockJumpOfOneRegionIsNotFollowed(t *testing.T) {
	for regionCount := 1; regionCount <= 3; regionCount++ {
		t.Run(fmt.Sprintf("regions=%d", regionCount), func(t *testing.T) {
			runScenario(t, newClockOptions(regionCount), func(s *scenario) {
				stepClocks(oneYear, s.ListRegionNodes(0)[:2]...)
				s.Scheduler.RunFor(20 * time.Second)
				s.requireTimeLead(0, maxTimeError, s.Nodes...)
			})
		})
	}
}

func TestSmallClockStepsShareABudget(t *testing.T) {
	runScenario(t, newClockOptions(1), func(s *scenario) {
		const step = 400 * time.Millisecond
		for range 4 {
			stepClocks(step, s.Nodes...)
			s.Scheduler.RunFor(time.Second)
		}
		s.requireTimeLead(2*step, maxTimeError, s.Nodes...)
	})
}

func TestClockJumpOfMostRegionsIsFollowedOnceItLasts(t *testing.T) {
	runSeeds(t, newClockOptions(3), func(s *scenario) {
		stepped := excludeNodes(s.Nodes, s.ListRegionNodes(2)...)
		stepClocks(oneYear, stepped...)
		s.Scheduler.RunFor(5 * time.Second)
		s.requireTimeLead(0, maxTimeError, s.Nodes...)
		s.invariants.expectedLead = oneYear
		s.Scheduler.RunFor(25 * time.Second)
		s.requireTimeLead(oneYear, maxTimeError, s.Nodes...)
	})
}

func TestOperatorAcceptsClockJump(t *testing.T) {
	runSeeds(t, newClockOptions(1), func(s *scenario) {
		stepClocks(oneYear, s.Nodes...)
		for _, step := range []struct{ accepted, expected time.Duration }{{oneYear / 2, 0}, {oneYear, oneYear}} {
			s.invariants.expectedLead = step.expected
			s.Nodes[0].AcceptedTime = s.GetTrueTime() + step.accepted.Microseconds()
			restartNodes(s.Nodes[0])
			s.Scheduler.RunFor(3 * time.Second)
			s.requireTimeLead(step.expected, maxTimeError, s.Nodes...)
		}
	})
}

func TestRegionWithWrongClocksStartsAtTimeOfOtherRegions(t *testing.T) {
	for _, step := range []time.Duration{time.Hour, oneYear, -time.Hour} {
		t.Run(step.String(), func(t *testing.T) {
			runScenario(t, newClockOptions(2), func(s *scenario) {
				s.restartWithClockStep(5*time.Second, step, s.ListRegionNodes(1)...)
				s.requireTimeLead(0, maxTimeError, s.Nodes...)
			})
		})
	}
}

func TestClusterRestartOutvotesClocksOfOneRegion(t *testing.T) {
	runScenario(t, newClockOptions(3), func(s *scenario) {
		stepClocks(time.Hour, s.ListRegionNodes(0)...)
		s.restartWithClockStep(5*time.Second, 0, s.Nodes...)
		s.requireTimeLead(0, maxTimeError, s.Nodes...)
	})
}

func TestClusterStartsAtWallTimeOfMostRegionsAfterLongDowntime(t *testing.T) {
	runSeeds(t, newClockOptions(2), func(s *scenario) {
		s.invariants.expectedLead = oneYear
		s.restartWithClockStep(0, oneYear, s.Nodes...)
		s.requireTimeLead(oneYear, maxTimeError, s.Nodes...)
	})
}

func TestIsolatedRegionWithWrongClocksResumesAndCatchesUp(t *testing.T) {
	runScenario(t, newClockOptions(3), func(s *scenario) {
		const downtime = 10 * time.Second
		region := s.ListRegionNodes(2)
		s.partitionNodes(region...)
		s.restartWithClockStep(downtime, oneYear, region...)
		s.requireTimeLead(-downtime, time.Second, region...)
		s.waitForPut(2*failoverTimeout, formatKey(s.cell, "key"), region...)
		s.Network.Heal()
		s.Scheduler.RunFor(15 * time.Second)
		s.requireTimeLead(0, maxTimeError, s.Nodes...)
	})
}

func TestLeaderRefusesTimesFromGatewayWithWrongClock(t *testing.T) {
	runSeeds(t, newClockOptions(3), func(s *scenario) {
		region := s.ListRegionNodes(1)
		s.moveRegionTime(time.Hour, region)
		s.Scheduler.RunFor(failoverTimeout)
		s.requireTimeLead(time.Hour, maxTimeError, region...)
		key := formatKey(s.cell, "key")
		futureTime := region[0].GetRunning().Gateway.GetClusterTime()
		for index, operation := range []*cutlinev1.Operation{
			{Type: cutlinev1.OperationType_OPERATION_TYPE_PUT, AfterRevision: futureTime},
			{Type: cutlinev1.OperationType_OPERATION_TYPE_ADVANCE, AfterRevision: futureTime},
			{Type: cutlinev1.OperationType_OPERATION_TYPE_PUT, Deadline: futureTime + time.Minute.Microseconds()},
		} {
			operation.Key = []byte(key)
			operation.RequestId = fmt.Appendf(nil, "%016d", index)
			operation.TimeoutMs = 500
			operation.Deadline = max(operation.Deadline, s.GetTrueTime()+time.Minute.Microseconds())
			result, err := awaitRequest(s, region[0], func(running *node.Node, respond func(*cutlinev1.Result, error)) {
				running.Gateway.Execute([]*cutlinev1.Operation{operation}, func(result *cutlinev1.Result) {
					respond(result.CloneVT(), nil)
				})
			})
			isRefused := err == nil && strings.Contains(result.GetError().GetMessage(), "too far ahead")
			s.require(isRefused, "{%v} returned {%v} and %v; expected the refusal of the leader", operation, result, err)
			s.requireAcknowledged(s.putKey(key, s.ListRegionNodes(2)...))
		}
	})
}
