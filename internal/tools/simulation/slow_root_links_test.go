package simulation

import (
	"testing"
	"time"

	"github.com/muralto/cutline/internal/tools/simulation/environment"
)

// raiseLatency raises the latency from each of senders to each of receivers gradually, so that no peer counts as down.
func (s *scenario) raiseLatency(senders, receivers []*Node, latency time.Duration) {
	const stepDuration = 100 * time.Millisecond
	for current := stepDuration; current <= latency; current += stepDuration / 2 {
		for _, sender := range senders {
			for _, receiver := range receivers {
				s.Network.SetLink(sender.Machine, receiver.Machine, environment.Link{Latency: current})
			}
		}
		s.Scheduler.RunFor(stepDuration)
	}
}

func TestRegionAvoidsDelayedRootReplica(t *testing.T) {
	runSeeds(t, scenarioOptions{Config: Config{RegionCount: 3}, meanDelay: time.Second}, func(s *scenario) {
		regional := s.ListRegionNodes(1)
		remote := excludeNodes(s.Nodes, regional...)
		delayed := excludeNodes(s.ListReplicaNodes(rootID), remote...)
		s.raiseLatency(remote, delayed, 4*time.Second)
		s.Scheduler.RunFor(10 * time.Second)
		// The rounds span several expiries of the mark of a slow replica.
		for round := range 30 {
			write := s.waitForPut(failoverTimeout, formatKey(s.cell, round), s.ListRegionNodes(2)...)
			for _, reader := range excludeNodes(regional, delayed...) {
				startedAt := s.Scheduler.GetTime()
				s.waitForContainingCut(write, reader)
				duration := s.Scheduler.GetTime() - startedAt
				s.require(duration < 2*time.Second, "%s has received the cut after %v", reader.Identity.Name, duration)
			}
			s.Scheduler.RunFor(time.Second)
		}
	})
}

func TestRootLeavesSlowRegionWhileAnotherIsDown(t *testing.T) {
	runSeeds(t, scenarioOptions{Config: Config{RegionCount: 4}, meanDelay: time.Second}, func(s *scenario) {
		s.StopLoad()
		slow, lost := s.ListRegionNodes(0), s.ListRegionNodes(3)
		healthy := excludeNodes(excludeNodes(s.Nodes, slow...), lost...)
		cutPower(lost)
		s.raiseLatency(slow, healthy, 650*time.Millisecond)
		s.raiseLatency(healthy, slow, 650*time.Millisecond)
		s.waitForLeader(failoverTimeout, rootID, slow...)
		s.waitForLeader(time.Minute, rootID, healthy...)
	})
}
