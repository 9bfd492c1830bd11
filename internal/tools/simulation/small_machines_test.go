package simulation

import (
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/node"
	"github.com/muralto/cutline/internal/tools/simulation/environment"
)

func TestReadersOnAllSmallMachinesNeedFewMessages(t *testing.T) {
	config := Config{Seed: 1, RegionCount: 1, NodesPerRegion: 96, CellsPerRegion: 8, CoreCounts: []int{1}}
	s := &scenario{Cluster: StartCluster(t, config)}
	s.Scheduler.RunFor(time.Second)
	for _, reader := range s.Nodes {
		s.followCuts(reader)
	}
	reader := s.Nodes[90]
	sentCounts := map[*environment.Process]int{}
	recipients := map[directory.NodeID]bool{}
	s.ObserveMessages(func(sender *environment.Process, to directory.NodeID) {
		sentCounts[sender]++
		if sender == reader.GetProcess() {
			recipients[to] = true
		}
	})
	lag := s.measureCutLag(s.Initial.Cells[0], time.Second, reader, reader)
	s.require(lag < 100*time.Millisecond, "the cut lag is %v", lag)
	for _, sender := range excludeNodes(s.Nodes, s.ListReplicaNodes(s.Initial.Cells[0].ID)...) {
		sentCount := sentCounts[sender.GetProcess()]
		s.require(sentCount < 2300, "%s has sent %d messages in a second", sender.Identity.Name, sentCount)
	}

	clear(recipients)
	status, err := awaitRequest(s, reader, func(running *node.Node, respond func(*cutlinev1.Status, error)) {
		running.Gateway.GetStatus(2*time.Second, respond)
	})
	s.requireSuccess(err)
	s.require(len(recipients) < 24, "the node has sent to %d peers during a status", len(recipients))
	for _, described := range status.Nodes {
		s.require(described.Live, "%s is not live", described.Name)
	}
}

// The dial and the call to the farthest delegate take more than two thirds of the timeout.
func TestStatusWithShortTimeoutReachesDistantRegions(t *testing.T) {
	s := &scenario{Cluster: StartCluster(t, Config{Seed: 1, NodesPerRegion: 12})}
	s.Scheduler.RunFor(time.Second)
	status, err := awaitRequest(s, s.Nodes[22], func(running *node.Node, respond func(*cutlinev1.Status, error)) {
		running.Gateway.GetStatus(400*time.Millisecond, respond)
	})
	s.requireSuccess(err)
	for _, described := range status.Nodes {
		s.require(described.Live, "%s is not live", described.Name)
	}
}
