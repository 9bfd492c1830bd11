package node

import (
	"errors"
	"math"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/control/balancer"
	"github.com/muralto/cutline/internal/control/placement"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/policy"
	"github.com/muralto/cutline/internal/root"
	"github.com/muralto/cutline/internal/root/state"
)

// ErrDecommissioned means that the node has left its cluster, as an operator asked.
var ErrDecommissioned = errors.New("this node has been decommissioned")

func (n *Node) newBalancer() *balancer.Service {
	return balancer.New(balancer.Config{
		Settings: n.config.Tuning.Balancer, Endpoint: n.endpoint, Host: n.Host, Replicas: n.Replicas, Clock: n.clock,
		Loop: n.config.Executors.NewExecutor("balancer", 1), Logger: n.config.Logger,
		GetDirectory: n.GetDirectory, GetRoutedDirectory: n.Gateway.GetRoutedDirectory, GetSpace: n.getSpace, SplitCell: n.SplitCell,
		RetireNode: func(node directory.NodeID, refusesClients bool, done func(error)) {
			change := state.PlacementChange{RetireNode: node, RefusesClients: refusesClients}
			n.changePlacement(change, rootCallTimeout, func(_ root.PlacementResult, err error) { done(err) })
		},
		ChangePools: func(changes []directory.PoolChange, done func(error)) {
			n.Root.ChangePools(changes, rootCallTimeout, done)
		},
	})
}

// getSpace leaves a margin below each budget, so that replicas move before writes are refused.
func (n *Node) getSpace() placement.NodeState {
	usage, budgets := n.usage.Load(), n.config.Budgets
	if usage == nil {
		return placement.NodeState{}
	}
	space := placement.NodeState{FreeMemoryBytes: math.MaxInt64, IsFull: n.checkGrowth() != nil}
	space.IsSlow = n.GetSpeedStatus().Penalty > 0
	space.FreeDiskBytes = usage.DiskFreeBytes - lowDiskReserveFactor*budgets.DiskReserveBytes
	if nearBytes := n.getNearBudgetBytes(); nearBytes > 0 {
		space.FreeMemoryBytes = nearBytes - usage.MemoryBytes
	}
	return space
}

// planChange implements multiraft.Config.PlanChange.
func (n *Node) planChange(id directory.GroupID, current directory.Membership) (voters, learners []directory.NodeID) {
	if grown := n.planGrowth(id, current); grown != nil {
		return grown, directory.ListNodes(current.Learners)
	}
	return policy.PlanReplacement(n.GetDirectory(), current, n.endpoint.IsLive)
}

// isEligible implements multiraft.Config.IsEligible. A node that is not in the directory yet may be.
func (n *Node) isEligible(id directory.NodeID) bool {
	described := n.GetDirectory().GetNode(id)
	return described == nil || described.IsActive()
}

// DecommissionNode starts or cancels a decommissioning. done runs once, on any goroutine.
func (n *Node) DecommissionNode(
	authorID uint32, request *cutlinev1.DecommissionNodeRequest, timeout time.Duration,
	done func(*cutlinev1.DecommissionNodeResponse, error),
) {
	change := state.PlacementChange{UpdateNode: &policy.NodeUpdate{Name: request.Name, IsCancel: request.Cancel, ChecksMirrors: true}}
	change.AuthorID = authorID
	n.changePlacement(change, timeout, func(result root.PlacementResult, err error) {
		if err != nil {
			done(nil, err)
			return
		}
		done(&cutlinev1.DecommissionNodeResponse{DirectoryVersion: result.Directory.Version}, nil)
	})
}

// CheckStop is balancer.Service.CheckStop.
func (n *Node) CheckStop(names []string, timeout time.Duration, done func(*cutlinev1.CheckStopResponse, error)) {
	n.Balancer.CheckStop(names, timeout, done)
}
