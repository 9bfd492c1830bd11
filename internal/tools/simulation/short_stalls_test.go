package simulation

import (
	"testing"
	"time"

	"github.com/muralto/cutline/internal/node"
	"github.com/muralto/cutline/internal/tools/simulation/environment"
)

// Asymmetric latencies let a client receive the result of a write before the leader has committed it. Stalls below the
// election timeout make the followers decide the last entries, and a power loss can then remove those from the leader.
func TestShortStallsUnderRandomFaults(t *testing.T) {
	for name, config := range map[string]Config{
		"three_nodes":      {NodesPerRegion: 3},
		"four_nodes":       {NodesPerRegion: 4, Tuning: node.Tuning{ParallelApplyBytes: 1}},
		"withheld_appends": {NodesPerRegion: 4, Tuning: node.Tuning{MinAppendLimitBytes: 256}},
	} {
		config.CellsPerRegion = 2
		config.Tuning.RetainedLogBytes, config.Tuning.Balancer = 4<<10, randomBalancerSettings
		t.Run(name, func(t *testing.T) {
			runSeeds(t, scenarioOptions{Config: config, meanDelay: 5 * time.Millisecond}, runShortStalls)
		})
	}
}

func runShortStalls(s *scenario) {
	const stallCount = 40
	s.startAllLoads()
	s.StartRangeQueryLoad()
	i := newInjector(s.Cluster)
	stopSplits, stopMerges, stopPlacementEvents := i.startSplits(), i.startMerges(), i.startPlacementEvents()
	for stall := range stallCount {
		s.setLatencies(func() time.Duration {
			return chooseDuration(s.random, 0, chooseElement(s.random, []time.Duration{time.Millisecond, 20 * time.Millisecond}))
		})
		s.Scheduler.RunFor(chooseDuration(s.random, 0, 400*time.Millisecond))
		if stall%8 == 7 {
			i.injectFault()
			s.Scheduler.RunFor(maxFaultDuration)
		} else if leader := s.FindLeader(chooseElement(s.random, s.ListCells()).ID); leader != nil {
			s.stallLeader(leader)
		}
	}
	stopSplits()
	stopMerges()
	stopPlacementEvents()
	s.setLatencies(func() time.Duration { return 200 * time.Microsecond })
	s.Scheduler.RunFor(maxFaultDuration)
	s.Finish(0)
	s.requireNoLeaks()
}

// setLatencies gives each direction of each link its own result of chooseLatency.
func (s *scenario) setLatencies(chooseLatency func() time.Duration) {
	for _, from := range s.Nodes {
		for _, to := range excludeNodes(s.Nodes, from) {
			s.Network.SetLink(from.Machine, to.Machine, environment.Link{Latency: chooseLatency(), Jitter: 100 * time.Microsecond})
		}
	}
}

// stallLeader pauses leader for 20 to 400 ms, in half of the calls with entries that it has sent but not synced.
func (s *scenario) stallLeader(leader *Node) {
	leader.SetDiskStalled(s.random.IntN(2) == 0)
	s.Scheduler.RunFor(chooseDuration(s.random, 0, 20*time.Millisecond))
	if process := leader.GetProcess(); process != nil {
		process.Pause()
		s.Scheduler.RunFor(chooseDuration(s.random, 20*time.Millisecond, 400*time.Millisecond))
		if leader.GetProcess() != process {
			return
		}
		if s.random.IntN(4) == 0 {
			cutPower([]*Node{leader})()
			return
		}
		process.Resume()
		leader.SetDiskStalled(false)
	}
}
