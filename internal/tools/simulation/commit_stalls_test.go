package simulation

import (
	"fmt"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

// measureDeadlineShift returns how far runOutage moves a deadline in s.cell, whose leader gets a put every 100 ms.
func (s *scenario) measureDeadlineShift(runOutage func(leader *Node, followers []*Node)) time.Duration {
	s.StopLoad()
	leader, followers := s.getRoles(s.cell.ID)
	store, key := s.newLeaseStore(leader), formatLeasedKey(s.cell, "ttl")
	store.requirePut(key, &cutlinev1.PutRequest{TtlMs: 600_000})
	getDeadline := func() int64 {
		result, err := store.executeUnrecorded(buildKeyOperation(cutlinev1.OperationType_OPERATION_TYPE_GET, key))
		s.requireSuccess(err)
		return result.Row.ExpiresAt
	}
	initialDeadline := getDeadline()
	for index := range 80 {
		s.Scheduler.Schedule(time.Duration(index)*100*time.Millisecond, func() {
			put := buildKeyOperation(cutlinev1.OperationType_OPERATION_TYPE_PUT, formatLeasedKey(s.cell, "other"))
			startUnrecorded(leader, put, time.Second, func(*cutlinev1.Result) {})
		})
	}
	s.Scheduler.RunFor(450 * time.Millisecond)
	runOutage(leader, followers)
	s.Scheduler.RunFor(failoverTimeout)
	shift := time.Duration(getDeadline()-initialDeadline) * time.Microsecond
	s.Logf("the deadline has moved by %v", shift)
	return shift
}

func (s *scenario) stallDisks(duration time.Duration, members ...*Node) {
	for _, member := range members {
		member.SetDiskStalled(true)
	}
	s.Scheduler.RunFor(duration)
	for _, member := range members {
		member.SetDiskStalled(false)
	}
}

func TestDiskStallOfMajorityMovesDeadlines(t *testing.T) {
	for _, stall := range []time.Duration{2300 * time.Millisecond, 3600 * time.Millisecond, 6400 * time.Millisecond} {
		for _, includesLeader := range []bool{false, true} {
			t.Run(fmt.Sprint(stall, ",includesLeader=", includesLeader), func(t *testing.T) {
				runSeeds(t, scenarioOptions{seedCount: 2}, func(s *scenario) {
					shift := s.measureDeadlineShift(func(leader *Node, stalled []*Node) {
						if includesLeader {
							stalled = append(stalled, leader)
						}
						s.stallDisks(stall, stalled...)
					})
					// The cell can commit nothing until the first put of the stall, which follows within 100 ms.
					s.require(shift > stall-100*time.Millisecond && shift < stall+1500*time.Millisecond, "the deadline has moved by %v", shift)
				})
			})
		}
	}
}

func TestDiskStallOfMinorityMovesNoDeadline(t *testing.T) {
	runSeeds(t, scenarioOptions{seedCount: 2}, func(s *scenario) {
		shift := s.measureDeadlineShift(func(leader *Node, followers []*Node) {
			s.stallDisks(3*time.Second, followers[0])
			s.stallDisks(3*time.Second, leader)
		})
		s.require(shift == 0, "the deadline has moved by %v", shift)
	})
}

func TestRestartOfFollowersMovesDeadlinesIfTheyAreMajority(t *testing.T) {
	const downtime = 1200 * time.Millisecond
	for _, followerCount := range []int{1, 2} {
		t.Run(fmt.Sprint(followerCount), func(t *testing.T) {
			runSeeds(t, scenarioOptions{seedCount: 4}, func(s *scenario) {
				shift := s.measureDeadlineShift(func(_ *Node, followers []*Node) {
					startFollowers := cutPower(followers[:followerCount])
					s.Scheduler.RunFor(downtime)
					startFollowers()
				})
				s.require(followerCount == 1 && shift == 0 || followerCount == 2 && shift >= downtime, "the deadline has moved by %v", shift)
			})
		})
	}
}

func TestRestartOfLeaderAndFollowerMovesDeadlines(t *testing.T) {
	const downtime = 1200 * time.Millisecond
	runSeeds(t, scenarioOptions{seedCount: 24}, func(s *scenario) {
		shift := s.measureDeadlineShift(func(leader *Node, followers []*Node) {
			// After the puts, the cell commits at each full second.
			s.Scheduler.RunFor(9150*time.Millisecond - time.Duration(s.GetTrueTime())*time.Microsecond%time.Second)
			startMajority := cutPower([]*Node{leader, followers[0]})
			s.Scheduler.RunFor(downtime)
			startMajority()
		})
		s.require(shift >= downtime, "the deadline has moved by %v", shift)
	})
}

// The survivor learns of the restart of the other follower before the silence of its leader has timed out.
func TestRestartBeforeDetectionOfLostLeaderMovesDeadlines(t *testing.T) {
	const downtime = 120 * time.Millisecond
	for _, leaderDelay := range []time.Duration{10 * time.Millisecond, time.Second} {
		t.Run(fmt.Sprint("leaderDelay=", leaderDelay), func(t *testing.T) {
			runSeeds(t, scenarioOptions{seedCount: 6}, func(s *scenario) {
				shift := s.measureDeadlineShift(func(leader *Node, followers []*Node) {
					s.Scheduler.RunFor(9150*time.Millisecond - time.Duration(s.GetTrueTime())*time.Microsecond%time.Second)
					startLeader, startFollower := cutPower([]*Node{leader}), cutPower(followers[:1])
					s.Scheduler.RunFor(downtime)
					startFollower()
					s.Scheduler.RunFor(leaderDelay)
					startLeader()
				})
				s.require(shift >= downtime, "the deadline has moved by %v", shift)
			})
		})
	}
}
