package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/muralto/cutline/internal/tools/checker"
)

func (s *scenario) waitForCompleteTimeBounds(observer *Node) {
	s.WaitUntil(2*time.Second, "the time bounds are complete", func() bool { return !observer.running.Gateway.GetTimeBounds().IsPartial })
}

func TestFirstCompleteTimeBoundsCoverAllClocks(t *testing.T) {
	options := scenarioOptions{Config: Config{RegionCount: 2, NodesPerRegion: 6}, meanDelay: 500 * time.Millisecond}
	runScenario(t, options, func(s *scenario) {
		skewed := s.ListRegionNodes(1)[5]
		skewed.Machine.StepClock(90 * time.Millisecond)
		restartNodes(skewed)
		// The measurements from the pings of the restart expire meanwhile.
		s.Scheduler.RunFor(80 * time.Second)
		for _, observer := range s.ListRegionNodes(0) {
			s.waitForCompleteTimeBounds(observer)
			s.requireTimeBounds([]*Node{observer}, s.Nodes, 60*time.Millisecond, 60*time.Millisecond)
		}
	})
}

func TestFutureAfterRevisionStaysWithinTimeBounds(t *testing.T) {
	runScenario(t, scenarioOptions{}, func(s *scenario) {
		observer := s.Nodes[0]
		for _, phase := range []string{"before", "after"} {
			client := s.NewClient("writer "+phase, s.Nodes[1])
			client.highestRevision = s.GetTrueTime() + (400 * time.Millisecond).Microseconds()
			write := s.requireAcknowledged(Await(s.Cluster, func(done func(*checker.Operation)) { client.Put(formatKey(s.cell, "key"), done) }))
			s.waitForCompleteTimeBounds(observer)
			bounds := observer.running.Gateway.GetTimeBounds()
			s.require(write.Revision < bounds.Latest, "a write %s the first measurement has revision %d, above %+v", phase, write.Revision, bounds)
		}
	})
}

func TestEveryNodeListsFullFollowers(t *testing.T) {
	var config Config
	config.Budgets.DiskReserveBytes = largeDiskReserveBytes
	runScenario(t, scenarioOptions{Config: config}, func(s *scenario) {
		_, followers := s.getRoles(s.cell.ID)
		for _, follower := range followers {
			follower.SetDiskCapacity(largeDiskReserveBytes / 2)
		}
		s.Scheduler.RunFor(5 * time.Second)
		s.requireGrowthRefused()
		for _, observer := range s.Nodes {
			full := observer.running.Gateway.ListFullNodes()
			s.require(len(full) == 2 && slices.Contains(full, followers[0].GetID()) && slices.Contains(full, followers[1].GetID()),
				"%s lists the full nodes %v", observer.Identity.Name, full)
		}
	})
}
