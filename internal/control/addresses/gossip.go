// Package addresses lets nodes find each other after they have restarted on new addresses.
//
// The directory cannot do that alone: the replicas of the root may have moved themselves, and a region must restart
// without the root (I8). So a node that knows an address which its directory lacks exchanges all announced addresses
// with a few other nodes in each round, until the root has recorded it. A node that learns of a wrong address for itself
// announces the right one with a higher version.
//
// An address is only a hint. The handshake of a peer connection checks the cluster and the node, and witnesses check its
// disk (I10). journal/changed-addresses.md has the alternatives.
package addresses

import (
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/platform/executor"
)

const (
	// A restarted node waits 2 s for its witnesses, so it must find them sooner. Rounds are minRoundInterval apart
	// until fastRoundCount of them have brought no new address.
	minRoundInterval = 100 * time.Millisecond
	maxRoundInterval = time.Second
	fastRoundCount   = 20
)

// Config holds the dependencies of a Gossip. Its functions must not block.
type Config struct {
	// Self holds the disk of this node, and the addresses at which it runs.
	Self directory.Address
	// JoinEndpoints are client addresses of other nodes that an operator has supplied.
	JoinEndpoints []string
	// Loop runs the rounds, and owns Random.
	Loop         executor.Executor
	Random       *rand.Rand
	GetDirectory func() *directory.Directory
	// Exchange calls Gossip.Exchange on the node with the client address endpoint. done may run on any goroutine, and
	// does not run after a failure.
	Exchange func(endpoint string, announced []directory.Address, done func([]directory.Address))
	// Record is called in each round with the addresses that the directory lacks.
	Record func(unrecorded []directory.Address)
	// SetNodes receives the nodes of the directory with their newest addresses.
	SetNodes func([]directory.Node)
}

// Gossip holds the newest known address of each node. It is safe for concurrent use.
type Gossip struct {
	config Config

	mutex sync.Mutex
	// recorded holds the nodes of the directory. newest has the same nodes with their newest addresses, and is replaced
	// instead of modified.
	recorded, newest []directory.Node
	// isRoundScheduled is also set before Start.
	isRoundScheduled bool
	idleRoundCount   int
	joinIndex        int
}

// NewGossip returns a Gossip that calls no node before Start.
func NewGossip(config Config) *Gossip { return &Gossip{config: config, isRoundScheduled: true} }

// Start follows the first SetNodes.
func (g *Gossip) Start() { g.config.Loop.Post(g.runRound) }

// SetNodes replaces the nodes of the directory.
func (g *Gossip) SetNodes(recorded []directory.Node) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.recorded = recorded
	g.newest = g.mergeAddresses(recorded, listAnnounced(g.newest))
	g.publishNodes()
}

// ApplyTo returns nodes with their newest addresses.
func (g *Gossip) ApplyTo(nodes []directory.Node) []directory.Node {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.mergeAddresses(nodes, listAnnounced(g.newest))
}

// Exchange adopts the newer addresses among announced, and returns all announced addresses that g knows.
func (g *Gossip) Exchange(announced []directory.Address) []directory.Address {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if merged := g.mergeAddresses(g.newest, announced); !slices.Equal(merged, g.newest) {
		g.newest = merged
		g.idleRoundCount = 0
		g.publishNodes()
	}
	return listAnnounced(g.newest)
}

// mergeAddresses returns a copy of nodes with the newer addresses among announced, and the actual one of this node.
func (g *Gossip) mergeAddresses(nodes []directory.Node, announced []directory.Address) []directory.Node {
	byDisk := make(map[string]directory.Address, len(announced))
	for _, address := range announced {
		byDisk[address.DiskID] = address
	}
	merged := slices.Clone(nodes)
	for index := range merged {
		node := &merged[index]
		node.UpdateAddress(byDisk[node.DiskID])
		actual := g.config.Self
		actual.Version = node.AddressVersion
		if node.DiskID == actual.DiskID && node.GetAddress() != actual {
			actual.Version++
			node.UpdateAddress(actual)
		}
	}
	return merged
}

func listAnnounced(nodes []directory.Node) (announced []directory.Address) {
	for index := range nodes {
		if nodes[index].AddressVersion > 0 {
			announced = append(announced, nodes[index].GetAddress())
		}
	}
	return announced
}

// publishNodes requires the mutex, which orders the calls of Config.SetNodes.
func (g *Gossip) publishNodes() {
	g.config.SetNodes(g.newest)
	if !g.isRoundScheduled && !slices.Equal(g.newest, g.recorded) {
		g.isRoundScheduled = true
		g.config.Loop.Post(g.runRound)
	}
}

func (g *Gossip) runRound() {
	announced, unrecorded, endpoints := g.planRound()
	if len(unrecorded) == 0 {
		return
	}
	for _, endpoint := range endpoints {
		g.config.Exchange(endpoint, announced, func(received []directory.Address) { g.Exchange(received) })
	}
	g.config.Record(unrecorded)
}

// planRound also schedules the next round, unless the directory has every address.
func (g *Gossip) planRound() (announced, unrecorded []directory.Address, endpoints []string) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for index := range g.newest {
		if g.newest[index] != g.recorded[index] {
			unrecorded = append(unrecorded, g.newest[index].GetAddress())
		}
	}
	g.isRoundScheduled = len(unrecorded) > 0
	if !g.isRoundScheduled {
		return nil, nil, nil
	}
	interval := maxRoundInterval
	if g.idleRoundCount < fastRoundCount {
		g.idleRoundCount++
		interval = minRoundInterval
	}
	g.config.Loop.PostAfter(interval, g.runRound)
	return listAnnounced(g.newest), unrecorded, g.selectEndpoints()
}

// selectEndpoints returns the next join endpoint, and one random client address each of the region, the root and the
// cluster. It adds the former address of a moved node, which may have returned there without knowing its announcement.
func (g *Gossip) selectEndpoints() (endpoints []string) {
	current := g.config.GetDirectory()
	ownRegion := current.FindNodeByDisk(g.config.Self.DiskID).Region
	var regional, rootReplicas, all, former []string
	for index, node := range g.newest {
		if node.DiskID == g.config.Self.DiskID || node.Retired && !current.HasReplicaOn(node.ID) {
			continue
		}
		all = append(all, node.ClientAddress)
		if node.Region == ownRegion {
			regional = append(regional, node.ClientAddress)
		}
		if current.Root.HasNode(node.ID) {
			rootReplicas = append(rootReplicas, node.ClientAddress)
		}
		if node != g.recorded[index] {
			former = append(former, g.recorded[index].ClientAddress)
		}
	}
	if joinEndpoints := g.config.JoinEndpoints; len(joinEndpoints) > 0 {
		endpoints = append(endpoints, joinEndpoints[g.joinIndex%len(joinEndpoints)])
		g.joinIndex++
	}
	for _, candidates := range [][]string{regional, rootReplicas, all, former} {
		if len(candidates) > 0 {
			endpoints = append(endpoints, candidates[g.config.Random.IntN(len(candidates))])
		}
	}
	slices.Sort(endpoints)
	return slices.Compact(endpoints)
}
