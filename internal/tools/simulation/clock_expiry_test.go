package simulation

import (
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/node"
	"github.com/muralto/cutline/internal/tools/checker"
)

func TestAcceptedClockJumpExpiresNothing(t *testing.T) {
	const lifetime = time.Minute
	for name, stepTime := range map[string]func(*scenario){
		"running":    func(s *scenario) { stepClocks(time.Hour, s.Nodes...) },
		"restarting": func(s *scenario) { s.restartWithClockStep(0, time.Hour, s.Nodes...) },
	} {
		t.Run(name, func(t *testing.T) {
			options := newClockOptions(2)
			options.Retention = lifetime
			runSeeds(t, options, func(s *scenario) {
				gateway := s.Nodes[0]
				_, err := awaitRequest(s, gateway, func(running *node.Node, respond func(*cutlinev1.Pin, error)) {
					request := &cutlinev1.CreatePinRequest{
						Name: "audit", TtlMs: uint64(lifetime.Milliseconds()),
						Snapshot: &cutlinev1.Snapshot{Selector: &cutlinev1.Snapshot_Cut{Cut: 1}},
					}
					running.Root.CreatePin(request, attemptTimeout, respond)
				})
				s.requireSuccess(err)
				write := s.requireAcknowledged(s.putKey(formatKey(s.cell, "key"), gateway))
				unpinned := Target{Cut: s.waitForContainingCut(write, gateway).Number}

				s.invariants.expectedLead = time.Hour
				stepTime(s)
				s.Scheduler.RunFor(lifetime * 3 / 4)
				s.requireTimeLead(time.Hour, maxTimeError, s.Nodes...)
				s.requireSuccess(s.getPinError("audit", gateway))
				replica := s.ListReplicaNodes(s.cell.ID)[0]
				s.requireScan(unpinned, s.cell.Range, replica)

				// The load can pin that cut until its window ends.
				for range lifetime / 2 / time.Second {
					s.deletePinsAt(unpinned, s.cell.Range)
					s.Scheduler.RunFor(time.Second)
				}
				s.require(s.getPinError("audit", gateway) != nil, "the pin remains after its TTL of %v", lifetime)
				read := s.scanReplica(unpinned, s.cell.Range, replica)
				s.require(read.Outcome == checker.OutcomeExpired, "a scan after the window ended as %s", read.Outcome)
			})
		})
	}
}

func TestRootLeaderWithWrongClockSealsAtTimeOfMostRegions(t *testing.T) {
	runSeeds(t, newClockOptions(3), func(s *scenario) {
		leader, _ := s.getRoles(rootID)
		region := s.ListRegionNodes(leader.RegionIndex)
		s.moveRegionTime(time.Hour, region)
		s.waitForLeader(RecoveryTimeout, rootID, region...)
		s.Scheduler.RunFor(failoverTimeout)
		s.requireTimeLead(time.Hour, maxTimeError, region...)
		latest := s.getLatestCut(excludeNodes(s.Nodes, region...)...)
		age := time.Duration(s.GetTrueTime()-latest.SealedAt) * time.Microsecond
		s.require(age.Abs() < 2*time.Second, "the latest cut has the age %v", age)
	})
}
