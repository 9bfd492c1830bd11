package node

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/muralto/cutline/internal/control/health"
	"github.com/muralto/cutline/internal/model/cut"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/platform/executor"
	"github.com/muralto/cutline/internal/platform/latency"
	"github.com/muralto/cutline/internal/policy"
)

// Health describes a node at one instant.
type Health struct {
	ReplicaCount, ServingCount, LeaderCount int
	// LeaderlessCount counts the replicas that know no live leader, and UnderReplicatedCount
	// the groups that this node leads in which a voter is down, is lost or does not catch up.
	LeaderlessCount, UnderReplicatedCount int
	// IncompleteHistoryCount counts the replicas that await older history.
	IncompleteHistoryCount int
	IsRefusingGrowth       bool
	// WithoutQuorumCount counts the leaderless replicas that reach no majority of their voters.
	WithoutQuorumCount int
	// These are false unless the node has a root replica.
	IsRootLeaderless, IsRegionCutOff bool
	// ClusterTime is 0 unless it is valid. ClockOffset is the wall clock minus that.
	ClusterTime int64
	ClockOffset time.Duration
	LogBytes    int64
	// LatestCut is nil unless the node has a root replica.
	LatestCut *cut.Cut
	// LogLatency holds the time until each batch of the WAL was durable.
	LogLatency *latency.Histogram
}

// GetHealth returns the current state. It does not wait for an event loop.
func (n *Node) GetHealth() Health {
	result := Health{
		IsRefusingGrowth:       n.checkGrowth() != nil,
		IncompleteHistoryCount: len(n.listIncompleteCells()),
		ClockOffset:            n.getClockOffset(),
		LogBytes:               n.log.GetSizeBytes(),
		LatestCut:              n.rootService.GetLatestCut(),
		LogLatency:             n.log.GetLatency(),
	}
	if now, isValid := n.clock.GetClusterTime(); isValid {
		result.ClusterTime = now
	}
	for _, group := range n.Host.ListGroups() {
		result.ReplicaCount++
		if group.IsServing() {
			result.ServingCount++
		}
		voters := directory.ListNodes(group.GetMembership().ListVoters())
		// A query of liveness starts pings to that node, so a follower with a live leader makes no other.
		if n.isDown(group.GetLeader()) {
			n.addLeaderlessReplica(&result, group.GetID(), voters)
		} else if group.IsLeader() {
			result.LeaderCount++
			if slices.ContainsFunc(voters, n.isDown) || len(group.GetLaggingVoters()) > 0 {
				result.UnderReplicatedCount++
			}
		}
	}
	return result
}

func (n *Node) isDown(node directory.NodeID) bool {
	return node == 0 || n.endpoint.IsRetired(node) || !n.endpoint.IsLive(node)
}

// addLeaderlessReplica counts a replica of group that knows no live leader, and records the cause.
func (n *Node) addLeaderlessReplica(result *Health, group directory.GroupID, voters []directory.NodeID) {
	result.LeaderlessCount++
	liveVoters := slices.DeleteFunc(slices.Clone(voters), n.isDown)
	// A new replica knows no voters until it has received a checkpoint.
	if len(voters) > 0 && !health.HasQuorum(len(liveVoters), len(voters)) {
		result.WithoutQuorumCount++
	}
	if group == directory.RootGroupID {
		result.IsRootLeaderless = true
		result.IsRegionCutOff = n.isRegionCutOff(voters)
	}
}

func (n *Node) isRegionCutOff(rootVoters []directory.NodeID) bool {
	current := n.GetDirectory()
	reachableRegions := map[string]bool{n.config.Identity.Region: true}
	var voterRegions []string
	for _, id := range rootVoters {
		voter := current.GetNode(id)
		if voter == nil {
			continue
		}
		voterRegions = append(voterRegions, voter.Region)
		if !n.isDown(id) {
			reachableRegions[voter.Region] = true
		}
	}
	return health.IsRegionCutOff(voterRegions, reachableRegions)
}

// CheckReady returns an error unless the node can take requests of clients.
func (n *Node) CheckReady() error {
	if _, isValid := n.clock.GetClusterTime(); !isValid {
		return errors.New("no peer has confirmed the clock")
	}
	if n.isStalled() {
		return fmt.Errorf("a write to the WAL has taken more than %v", stallTimeout)
	}
	return nil
}

// CheckReplicas returns an error unless every replica of the node serves and knows a leader, and a restart is complete.
func (n *Node) CheckReplicas() error {
	current, self := n.GetDirectory(), n.endpoint.GetNodeID()
	groups := []directory.GroupID{directory.RootGroupID}
	memberships := []directory.Membership{current.Root}
	for index := range current.Cells {
		groups, memberships = append(groups, current.Cells[index].ID), append(memberships, current.Cells[index].Membership)
	}
	isReplaced := func(node directory.NodeID) bool {
		former := current.GetNode(node)
		return former != nil && former.Retired && policy.FindSuccessor(current, former) == current.GetNode(self)
	}
	// A replica that a new disk has yet to get is known only to the directory.
	for index, membership := range memberships {
		for _, node := range directory.ListNodes(membership.ListVoters()) {
			if (node == self && n.Host.GetGroup(groups[index]) == nil) || isReplaced(node) {
				return fmt.Errorf("the replica of group %d is not yet restored", groups[index])
			}
		}
	}
	for _, group := range n.Host.ListGroups() {
		if !group.IsServing() || !group.IsRecovered() || group.GetLeader() == 0 {
			return fmt.Errorf("the replica of group %d is catching up, or has no leader", group.GetID())
		}
	}
	if n.endpoint.GetReturnPenalty() > 0 {
		return errors.New("the node has restarted or paused, and has not yet taken back its leaderships and clients")
	}
	return nil
}

// ProbeReplicas is CheckReplicas, and then asks the leaders whether the voters of this node count for a majority. done
// runs once, on any goroutine.
func (n *Node) ProbeReplicas(done func(error)) {
	if err := n.CheckReplicas(); err != nil {
		done(err)
	} else {
		n.Balancer.CheckVoters(done)
	}
}

// ProbeLoops calls done once every event loop of the node has run a task.
func (n *Node) ProbeLoops(done func()) {
	loops := []executor.Executor{n.controlLoop}
	for _, group := range n.Host.ListGroups() {
		if !slices.Contains(loops, executor.Executor(group.GetLoop())) {
			loops = append(loops, group.GetLoop())
		}
	}
	for _, loop := range loops {
		next := done
		done = func() { loop.Post(next) }
	}
	done()
}
