package node

import (
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/muralto/cutline/internal/flow"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/platform/executor"
)

// A replica is current if its position is younger than maxCurrentAge. That of an idle cell is up to 1 s old.
const maxCurrentAge = 1500 * time.Millisecond

// After a pause of all nodes, each replica is current again within pauseCheckDelay, because it has missed nothing.
const pauseCheckDelay = 2 * flow.ReturnStepInterval

// catchUp makes a node that was restarted or paused decline leaderships and clients, and then take them back as
// flow.Return decides. Meanwhile the node answers correctly, but its loops are saturated, and its reads wait for the
// replay or for a leader.
type catchUp struct {
	loop               executor.Executor
	logger             *slog.Logger
	getElapsed         func() time.Duration
	countStaleReplicas func() int
	setPenalty         func(flow.Penalty)

	// mutex also orders the calls of setPenalty. After a pause, handlePause and the overdue updatePenalty run at once,
	// on two executors. If the former saw the last step as pending, no further step would lower its MaxPenalty.
	mutex          sync.Mutex
	progress       flow.Return
	hasPendingStep bool
}

func (n *Node) startCatchUp() {
	c := &catchUp{
		loop: n.controlLoop, logger: n.config.Logger, getElapsed: n.clock.GetElapsed,
		countStaleReplicas: n.countStaleReplicas, setPenalty: n.endpoint.SetReturnPenalty,
		hasPendingStep: n.isRestarted,
	}
	n.endpoint.SubscribePause(c.handlePause)
	if n.isRestarted {
		c.setPenalty(flow.MaxPenalty)
		c.loop.Post(c.updatePenalty)
	}
}

// handlePause is safe for concurrent use.
func (c *catchUp) handlePause() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.progress = flow.Return{MayBeCurrent: !c.hasPendingStep}
	c.setPenalty(flow.MaxPenalty)
	if !c.hasPendingStep {
		c.hasPendingStep = true
		c.loop.PostAfter(pauseCheckDelay, c.updatePenalty)
	}
}

func (c *catchUp) updatePenalty() {
	// This may wait for replicas, so it precedes the lock that the liveness ticks need.
	staleCount := c.countStaleReplicas()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	penalty := c.progress.UpdatePenalty(staleCount, c.getElapsed())
	c.setPenalty(penalty)
	c.hasPendingStep = penalty > 0
	if c.hasPendingStep {
		c.loop.PostAfter(flow.ReturnStepInterval, c.updatePenalty)
	} else {
		c.logger.Info("this node has caught up, and accepts its share of leaderships and clients")
	}
}

// countStaleReplicas counts the voters of cells that have not yet applied what they had missed.
func (n *Node) countStaleReplicas() (staleCount int) {
	now, isValid := n.clock.GetClusterTime()
	for _, group := range n.Host.ListGroups() {
		voters := directory.ListNodes(group.GetMembership().ListVoters())
		if group.GetID() == directory.RootGroupID || !slices.Contains(voters, n.endpoint.GetNodeID()) {
			continue
		}
		if !isValid || !group.IsServing() || now-n.Replicas.GetPosition(group.GetID()) > maxCurrentAge.Microseconds() {
			staleCount++
		}
	}
	return staleCount
}
