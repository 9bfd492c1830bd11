package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/muralto/cutline/internal/control/health"
)

// Nodes judge each other by their acknowledgements, so each must lead a cell with writes.
var slowCauseOptions = scenarioOptions{Config: Config{CellsPerRegion: 6}, seedCount: 2, meanDelay: 10 * time.Millisecond}

func TestStatusNamesCauseOfSlowNode(t *testing.T) {
	for cause, addFault := range map[health.SlowCause]func(*Node){
		health.CauseDisk:      func(slowed *Node) { slowed.SetDiskDelay(100 * time.Millisecond) },
		health.CauseLinkDelay: func(slowed *Node) { slowed.AddPacketDelay(slowPacketDelay) },
	} {
		t.Run(string(cause), func(t *testing.T) {
			runScenario(t, slowCauseOptions, func(s *scenario) {
				slowed, followers := s.getRoles(s.cell.ID)
				addFault(slowed)
				status := s.waitForWarnings(followers[0], "node "+slowed.Identity.Name+" .*the likely cause is "+string(cause))
				for _, member := range status.Nodes {
					s.require((member.SlowCause == string(cause)) == (member.Name == slowed.Identity.Name), "a node has the status {%v}", member)
				}
				s.require(len(status.SlowLinks) == 0, "the slow links are %v; expected none", status.SlowLinks)
			})
		})
	}
}

func TestStatusNamesSlowLink(t *testing.T) {
	runScenario(t, slowCauseOptions, func(s *scenario) {
		leader, followers := s.getRoles(s.cell.ID)
		link := s.Network.GetLink(leader.Machine, followers[0].Machine)
		link.Latency += slowPacketDelay
		s.Network.SetLink(leader.Machine, followers[0].Machine, link)
		ends := []string{leader.Identity.Name, followers[0].Identity.Name}
		slices.Sort(ends)
		status := s.waitForWarnings(followers[1], "^link delay slows link "+ends[0]+" to "+ends[1])
		s.require(len(status.SlowLinks) == 1 && slices.Equal(status.SlowLinks[0].Nodes, ends), "the slow links are %v", status.SlowLinks)
		s.ResetLinks()
		s.waitForNoWarning(followers[1])
	})
}
