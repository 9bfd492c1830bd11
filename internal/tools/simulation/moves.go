package simulation

import (
	"slices"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/control/balancer"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/node"
	"github.com/muralto/cutline/internal/tools/checker"
)

const (
	maxPlacementDelay = 3 * time.Second
	maxAddedNodeCount = 3
	// Each client keeps one of its nodes.
	maxRemovedNodeCount = 2
	maxRuleChangeCount  = 2
)

// In a random run the balancer is fast enough to replace nodes that other faults have stopped.
var randomBalancerSettings = balancer.Settings{Interval: 250 * time.Millisecond, ReplacementDelay: 3 * time.Second}

// A placement event reports whether it applied.
var placementEvents = []struct {
	name string
	run  func(i *injector, region []*Node) bool
}{
	{"add_node", (*injector).growRegion},
	{"replica_move", (*injector).moveReplica},
	{"replica_move", (*injector).moveReplica},
	{"decommission", (*injector).decommissionNode},
	{"destroyed_node", (*injector).destroyNode},
	{"region_move", (*injector).changeRegion},
}

// startPlacementEvents changes the nodes and the rules while the load runs, mostly in one region, and
// interrupts about a quarter of the steps of all membership changes.
func (i *injector) startPlacementEvents() (stop func()) {
	preferred, isStopped := i.random.IntN(i.config.RegionCount), false
	var runEvent func()
	runEvent = func() {
		for attempt := 0; attempt < 10 && !isStopped; attempt++ {
			event, regionIndex := chooseElement(i.random, placementEvents), preferred
			if i.random.IntN(4) == 0 {
				regionIndex = i.random.IntN(i.config.RegionCount)
			}
			if event.run(i, i.ListRegionNodes(regionIndex)) {
				i.counts[event.name]++
				break
			}
		}
		if !isStopped {
			i.Scheduler.Schedule(chooseDuration(i.random, 0, maxPlacementDelay), runEvent)
		}
	}
	i.growRegion(i.ListRegionNodes(preferred))
	i.Scheduler.Schedule(chooseDuration(i.random, 0, maxPlacementDelay), runEvent)
	i.ObserveMemberships(func(applier *Node, group directory.GroupID, membership directory.Membership) {
		if membership.IsJoint() {
			i.counts["joint_consensus"]++
		}
		if i.random.IntN(4) == 0 {
			memberships := i.invariants.groups[group].memberships
			members := i.findNodes(slices.Concat(memberships[len(memberships)-2].ListReplicas(), membership.ListReplicas()))
			i.Scheduler.Schedule(chooseStepDelay(i), func() {
				if !isStopped {
					balancerNode := i.findProbableBalancer(applier.RegionIndex)
					i.interruptNodes(chooseElement(i.random, [][]*Node{{applier}, {chooseElement(i.random, members)}, {balancerNode}, members}), "a move", group, group)
					i.counts["interrupted_move"]++
				}
			})
		}
	})
	return func() {
		isStopped = true
		i.ObserveMemberships(nil)
	}
}

// findProbableBalancer returns the first node of a region that began without a root replica, or else its first node.
func (i *injector) findProbableBalancer(regionIndex int) *Node {
	nodes := i.ListRegionNodes(regionIndex)
	index := slices.IndexFunc(nodes, func(member *Node) bool { return !i.Initial.Root.HasNode(member.GetID()) })
	return nodes[max(0, index)]
}

func (i *injector) growRegion(region []*Node) bool {
	if len(i.nodesByName) >= len(i.Initial.Nodes)+maxAddedNodeCount {
		return false
	}
	added := i.AddNode(region[0].RegionIndex, chooseElement(i.random, region).Identity.Zone)
	i.Logf("adding node %s in zone %s", added.Identity.Name, added.Identity.Zone)
	return true
}

// findSubstitute returns another node in the zone of original that has joined and will stay, or nil.
func (c *Cluster) findSubstitute(original *Node) *Node {
	substitutes := slices.DeleteFunc(c.ListRegionNodes(original.RegionIndex), func(other *Node) bool {
		return other == original || other.Identity.Zone != original.Identity.Zone || other.isLeaving || other.GetID() == 0
	})
	if len(substitutes) == 0 {
		return nil
	}
	return chooseElement(c.random, substitutes)
}

// RequestMove asks the leader of group to put the replica on source onto target. It reports whether there is one.
func (c *Cluster) RequestMove(group directory.GroupID, source, target *Node) bool {
	leader := c.FindLeader(group)
	if leader == nil {
		return false
	}
	membership := leader.GetGroup(group).GetMembership()
	voters, learners := directory.ListNodes(membership.Voters), directory.ListNodes(membership.Learners)
	index := slices.Index(voters, source.GetID())
	if index < 0 || membership.IsChanging() || leader.GetRunning().GetDirectory().GetNode(target.GetID()) == nil {
		return false
	}
	c.Logf("moving the replica of group %d from %s to %s", group, source.Identity.Name, target.Identity.Name)
	voters[index] = target.GetID()
	leader.GetGroup(group).ChangeMembership(membership.Generation, voters, learners)
	return true
}

// moveReplica makes a move that the balancer may revert, so that nodes get replicas of the same group again.
func (i *injector) moveReplica(region []*Node) bool {
	source := chooseElement(i.random, region)
	groups := slices.DeleteFunc(i.ListGroups(), func(group directory.GroupID) bool { return !i.GetMembership(group).HasNode(source.GetID()) })
	target := i.findSubstitute(source)
	return target != nil && len(groups) > 0 && i.RequestMove(chooseElement(i.random, groups), source, target)
}

// chooseLeavingNode returns a node of region that the others can do without, or nil.
func (i *injector) chooseLeavingNode(region []*Node) *Node {
	victim := chooseElement(i.random, region)
	if i.counts["decommission"]+i.counts["destroyed_node"] >= maxRemovedNodeCount || victim.isLeaving || victim.GetID() == 0 || i.findSubstitute(victim) == nil {
		return nil
	}
	victim.isLeaving = true
	return victim
}

func (i *injector) decommissionNode(region []*Node) bool {
	victim := i.chooseLeavingNode(region)
	if victim != nil {
		i.Logf("decommissioning node %s", victim.Identity.Name)
		i.NewClient("operator", i.Nodes...).DecommissionNode(victim, func(error) {})
	}
	return victim != nil
}

// destroyNode counts as the one lost disk. Half of the destroyed nodes are left to the automatic replacement.
func (i *injector) destroyNode(region []*Node) bool {
	if i.damaged != nil {
		return false
	}
	victim := i.chooseLeavingNode(region)
	if victim == nil {
		return false
	}
	i.Logf("destroying node %s", victim.Identity.Name)
	i.damageDisk(victim, victim.Destroy)()
	if i.random.IntN(2) == 0 {
		i.NewClient("operator", i.Nodes...).DecommissionNode(victim, func(error) {})
	}
	return true
}

// changeRegion moves the keys that the load uses in an initial cell.
func (i *injector) changeRegion(region []*Node) bool {
	if i.counts["region_move"] >= maxRuleChangeCount {
		return false
	}
	// The second change often reverts the first one.
	cell := i.Initial.Cells[(i.config.Seed+uint64(i.counts["region_move"]*i.random.IntN(2)))%uint64(len(i.Initial.Cells))]
	target := chooseElement(i.random, []string{region[0].Identity.Region, chooseElement(i.random, i.Nodes).Identity.Region})
	i.Logf("moving prefix %s to region %s", GetKeyPrefix(cell), target)
	i.NewClient("operator", i.Nodes...).SetRegion(GetKeyPrefix(cell), target, func(error) {})
	return true
}

// DecommissionNode asks one node to decommission target.
func (c *Client) DecommissionNode(target *Node, done func(error)) {
	Request(chooseElement(c.random, c.nodes), 2*attemptTimeout, func(running *node.Node, respond func(*cutlinev1.DecommissionNodeResponse, error)) {
		running.DecommissionNode(0, &cutlinev1.DecommissionNodeRequest{Name: target.Identity.Name}, attemptTimeout, respond)
	}, func(_ *cutlinev1.DecommissionNodeResponse, err error) { done(err) })
}

// SetRegion asks one node to set the region of prefix.
func (c *Client) SetRegion(prefix, region string, done func(error)) {
	c.changeRule(&cutlinev1.SetRuleRequest{Prefix: []byte(prefix), Region: &region}, done)
}

func (c *Client) changeRule(request *cutlinev1.SetRuleRequest, done func(error)) {
	setRule := func(running *node.Node, respond func(*cutlinev1.Rule, error)) {
		running.SetRule(request, attemptTimeout, respond)
	}
	target := chooseElement(c.random, c.nodes)
	Request(target, 2*attemptTimeout, setRule, func(_ *cutlinev1.Rule, err error) { done(err) })
}

// moveBehindStaleReplica moves a cell to another region while one replica is cut off. During
// or just after joint consensus, the old region is isolated, and both sides get requests.
func (i *injector) moveBehindStaleReplica(target faultTarget) {
	stale, cell := target.followers[0], i.FindCell([]byte(target.key))
	var voters []directory.NodeID
	var zones []string
	others := i.ListRegionNodes((stale.RegionIndex + 1) % i.config.RegionCount)
	for _, other := range others {
		if !slices.Contains(zones, other.Identity.Zone) {
			voters, zones = append(voters, other.GetID()), append(zones, other.Identity.Zone)
		}
	}
	if current := i.GetMembership(cell.ID).Voters; i.GetDirectory().SpansRegions(current) {
		voters = i.listNodesInNextRegions(current)
	}
	if len(voters) > i.config.ReplicaCount {
		// With more zones than replicas, this move raises the replica count as a rule would.
		i.voterRuleRanges = append(i.voterRuleRanges, cell.Range)
	}
	unblock := i.blockLinks([]*Node{stale}, i.Nodes, true)
	generation := i.GetMembership(cell.ID).Generation
	target.leader.GetGroup(cell.ID).ChangeMembership(generation, voters, nil)
	i.Scheduler.RunUntil(RecoveryTimeout/3, func() bool { return i.GetMembership(cell.ID).Generation >= generation+2+uint32(i.config.Seed%2) })
	// In joint consensus, the old voters alone must decide nothing.
	heal := i.blockLinks(i.ListRegionNodes(stale.RegionIndex), i.Nodes, true)
	if i.random.IntN(2) == 0 {
		unblock()
		heal = i.blockLinks(i.ListRegionNodes(stale.RegionIndex), i.Nodes, true)
	}
	for range 4 {
		for _, gateways := range [][]*Node{others, {target.leader}} {
			Await(i.Cluster, func(done func(*checker.Operation)) { i.NewClient("correlated", gateways...).Put(target.key, done) })
		}
		reader := i.NewClient("correlated", stale)
		reader.Get(target.key, func(*checker.Operation) {})
		reader.Scan(ScanOptions{Target: Target{AsOf: i.GetTrueTime()}, Keys: keyspace.NewPrefixRange([]byte(target.key))}, func(*checker.SnapshotRead) {})
	}
	heal()
}
