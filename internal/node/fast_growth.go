package node

import (
	"maps"
	"slices"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/network/peer"
	"github.com/muralto/cutline/internal/platform/codec"
)

// At its memory budget, a node refuses the growth of all cells that it leads. One fast writer would thereby stop all
// other tenants of the node, even if the node only follows its cell. So a node above nearBudgetPercent of the budget
// asks the voters of its fastest-growing cell to refuse growth, which leaves the rest of the budget to the other cells.

const (
	// nearBudgetPercent is also where the balancer starts to move replicas away.
	nearBudgetPercent = 90
	// A cell grows fast if it would fill the rest of the budget within fastFillDuration.
	fastFillDuration = time.Minute
	// A refusal ends growthRefusalDuration after the last request, so that the failure of a node ends it too.
	growthRefusalDuration = time.Second
)

// fastCells holds the cells that have grown fastest, and the last time at which the node has refused each. A refused
// cell no longer grows, so it stays for fastFillDuration after that. It belongs to diskLoop.
type fastCells map[directory.GroupID]time.Duration

// getNearBudgetBytes returns 0 if the node has no budget.
func (n *Node) getNearBudgetBytes() int64 { return n.Memory.GetBudgetBytes() * nearBudgetPercent / 100 }

// refuseFastCells follows each measurement of memoryBytes.
func (n *Node) refuseFastCells(memoryBytes int64) {
	now, nearBytes := n.clock.GetElapsed(), n.getNearBudgetBytes()
	maps.DeleteFunc(n.fastCells, func(id directory.GroupID, refusedAt time.Duration) bool {
		return now > refusedAt+fastFillDuration || n.Host.GetGroup(id) == nil
	})
	if nearBytes == 0 || memoryBytes <= nearBytes || n.GetDirectory().FeatureLevel < directory.FeatureLevelNodePools {
		return
	}
	minRate := float64(n.Memory.GetBudgetBytes()-nearBytes) / fastFillDuration.Seconds()
	if id := n.Replicas.FindFastestGrowingCell(minRate); id != 0 {
		if n.fastCells == nil {
			n.fastCells = make(fastCells)
		}
		n.fastCells[id] = now
	}
	for _, id := range slices.Sorted(maps.Keys(n.fastCells)) {
		group := n.Host.GetGroup(id)
		if group == nil {
			continue
		}
		n.fastCells[id] = now
		// A learner has no say: a mirror or the target of a move must not stop its cell.
		voters := directory.ListNodes(group.GetMembership().ListVoters())
		if !slices.Contains(voters, n.endpoint.GetNodeID()) {
			continue
		}
		for _, voter := range voters {
			n.endpoint.Call(voter, peer.MethodRefuseGrowth, codec.AppendUint(nil, uint64(id)), growthRefusalDuration, func([]byte, error) {})
		}
	}
}

func (n *Node) serveGrowthRefusal(from directory.NodeID, request []byte, respond func([]byte, error)) {
	id := directory.GroupID(codec.NewReader(request).ReadUint())
	if sender := n.GetDirectory().GetNode(from); sender != nil {
		n.Replicas.RefuseGrowth(id, growthRefusalDuration, cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_NO_SPACE,
			"node %q holds more than %d%% of its memory budget, and cell %d grows fastest on it", sender.Name, nearBudgetPercent, id))
	}
	respond(nil, nil)
}
