package simulation

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/muralto/cutline/internal/model/directory"
)

// slowLinkScenario is a region of 12 nodes under load, in which the links from sender can be limited to a share of
// their traffic. Only the cells of sender get large values, which keeps the run short. Its busiest link, the one to
// receiver, carries about 5 MB/s, like a link of the full peak.
type slowLinkScenario struct {
	*Cluster
	sender, receiver *Node
	loads            []namedTraffic
	// demands holds the bytes per second that sender sent to each node before any limit.
	demands map[*Node]int64
}

type namedTraffic struct {
	*Traffic
	name string
}

func listLedCells(c *Cluster, leader *Node) []directory.Cell {
	return slices.DeleteFunc(slices.Clone(c.ListCells()), func(cell directory.Cell) bool {
		return c.FindLeader(cell.ID) != leader
	})
}

func startSlowLinkScenario(t *testing.T) *slowLinkScenario {
	c := startLimitedCluster(t, 12, 192, Hardware{NetworkBytesPerSecond: 1 << 30})
	s := &slowLinkScenario{Cluster: c, sender: c.Nodes[0], demands: make(map[*Node]int64)}
	senderCells := listLedCells(c, s.sender)
	s.startLoad("large values", TrafficConfig{Rate: 1000, ReadFraction: 0.2, ValueBytes: 8 << 10, Cells: senderCells})
	s.startLoad("all cells", TrafficConfig{Rate: 1000, ReadFraction: 0.5, KeysPerCell: 2})
	c.Scheduler.RunFor(2 * time.Second)
	for _, peer := range c.Nodes {
		s.demands[peer] = c.Network.GetSentBytes(s.sender.Machine, peer.Machine) / 2
	}
	s.receiver = slices.MaxFunc(c.Nodes, func(left, right *Node) int {
		return cmp.Compare(s.demands[left], s.demands[right])
	})
	// The clients of other gateways would hide an outage that only those at the two ends of the link see.
	s.startLoad("requests over the link", TrafficConfig{
		Rate: 200, ReadFraction: 0.5, Cells: listLedCells(c, s.receiver), Gateways: []*Node{s.sender},
	})
	s.startLoad("replies over the link", TrafficConfig{
		Rate: 200, ReadFraction: 0.5, Cells: senderCells, Gateways: []*Node{s.receiver},
	})
	return s
}

func (s *slowLinkScenario) startLoad(name string, config TrafficConfig) {
	s.loads = append(s.loads, namedTraffic{Traffic: s.StartTraffic(config), name: name})
}

// limitLinks limits the link from the sender to each of receivers to percent of its demand.
func (s *slowLinkScenario) limitLinks(percent int64, receivers ...*Node) {
	for _, receiver := range receivers {
		link := s.Network.GetLink(s.sender.Machine, receiver.Machine)
		link.BytesPerSecond = s.demands[receiver] * percent / 100
		s.Network.SetLink(s.sender.Machine, receiver.Machine, link)
	}
}

// listFollowerNodes returns the nodes to which the sender replicates its cells.
func (s *slowLinkScenario) listFollowerNodes() []*Node {
	return slices.DeleteFunc(slices.Clone(s.Nodes), func(peer *Node) bool { return s.demands[peer] < 512<<10 })
}

// checkService runs for longer than the timeout of a request. The limits stay until each request has its result.
func (s *slowLinkScenario) checkService(t *testing.T) Window {
	window := s.RunWindow(12 * time.Second)
	s.WaitUntil(time.Second, "the sender withholds no entries", func() bool {
		return s.sender.GetRunning().Host.GetBacklogCount() == 0
	})
	for _, load := range s.loads {
		load.SetRate(0)
	}
	for _, load := range s.loads {
		load.Stop()
		report := logWindow(t, load.name, load.Traffic, window)
		t.Logf("slowest put %v, slowest get %v", formatLatency(report.Writes.Max), formatLatency(report.Reads.Max))
		checkAtMost(t, "the error fraction", report.GetErrorFraction(), 0.0001)
		checkAtMost(t, "the longest write outage", report.LongestWriteOutage, time.Second)
	}
	checkAtMost(t, "the election count", window.ElectionCount, 0)
	return window
}

func TestLinkBelowItsDemandCausesNoOutage(t *testing.T) {
	s := startSlowLinkScenario(t)
	s.limitLinks(80, s.receiver)
	initialCount := countLedCells(s.Cluster, s.sender)
	window := s.checkService(t)
	// The link lacks a fifth of its demand, so most leaders have no reason to move.
	checkAtMost(t, "the number of transfers", window.TermCount, initialCount/2)
}

func TestLinkWithoutHeadroomRecoversFromStall(t *testing.T) {
	s := startSlowLinkScenario(t)
	s.limitLinks(10, s.receiver)
	s.Scheduler.Schedule(3*time.Second, func() { s.limitLinks(102, s.receiver) })
	s.checkService(t)
}

func TestLeadersLeaveNodeThatCannotReachMajorityAtTheirRate(t *testing.T) {
	s := startSlowLinkScenario(t)
	s.limitLinks(80, s.listFollowerNodes()...)
	s.checkService(t)
}

// The values of the random workload are too small to exhaust the default credit.
func TestWithheldAppendsUnderRandomFaults(t *testing.T) {
	const minAppendLimitBytes = 256
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+max(1, *seedCount/8); seed++ {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			runRandomVariant(t, seed, nil, func(config *Config) { config.Tuning.MinAppendLimitBytes = minAppendLimitBytes })
		})
	}
}
