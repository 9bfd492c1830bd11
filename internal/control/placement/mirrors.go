package placement

import (
	"cmp"
	"slices"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/policy"
)

// maxMirrorCopyCount bounds the new mirrors of one region that are pending on a node. They share the
// bandwidth of moves, and their cells neither split nor move meanwhile.
const maxMirrorCopyCount = 16

// listFinalMirrors returns the mirrors that c has once its change has ended.
func (c *modelCell) listFinalMirrors() []directory.ReplicaID {
	if c.Membership.IsChanging() {
		return c.Membership.NextLearners
	}
	return c.Membership.Learners
}

// countMirrors adds the final mirrors of cell to their nodes.
func (m *regionModel) countMirrors(cell *modelCell) {
	for _, mirror := range cell.listFinalMirrors() {
		node := m.nodesByID[mirror.GetNode()]
		if node == nil {
			continue
		}
		node.mirrorCount++
		node.peakTransientBytes += cell.peakTransientBytes
		if !slices.Contains(cell.Membership.ListMirrors(), mirror) {
			node.countIncomingCopy(cell)
		}
	}
}

// listKeptMirrors returns the nodes of the mirrors that cell has after its move to voters. In each region that it
// leaves, it keeps one voter as a mirror if its rule names that region, or more regions than would have a replica.
func (r *round) listKeptMirrors(cell *modelCell, voters []*modelNode) (kept []directory.NodeID) {
	regions := slices.Compact(listRegions(voters))
	kept = r.listMirrorsOutside(cell, regions...)
	ruleRegions := policy.ListRuleRegions(r.view.Directory.Rules, cell.Range.Start)
	mirrorCount := len(ruleRegions) - len(regions)
	// The leader is certainly caught up.
	formerVoters := append([]directory.NodeID{cell.Leader}, directory.ListNodes(cell.Membership.Voters)...)
	for _, id := range formerVoters {
		// The move would wait for a mirror that is down.
		node := r.nodesByID[id]
		if node == nil || slices.Contains(regions, node.Region) || id != cell.Leader && !node.isAvailable() {
			continue
		}
		if slices.Contains(ruleRegions, node.Region) || len(kept) < mirrorCount {
			kept = append(kept, id)
			regions = append(regions, node.Region)
		}
	}
	return kept
}

// listMirrorsOutside returns the nodes of the mirrors of cell that are in none of regions.
func (r *round) listMirrorsOutside(cell *modelCell, regions ...string) []directory.NodeID {
	return slices.DeleteFunc(directory.ListNodes(cell.Membership.Learners), func(id directory.NodeID) bool {
		node := r.nodesByID[id]
		return node != nil && slices.Contains(regions, node.Region)
	})
}

// updateMirrors gives cell one mirror in each region that its rule names. It removes the other mirrors only in a change
// that leaves replicas in as many regions as the rule names. Such a change ends once its new mirrors have caught up.
func (r *round) updateMirrors(cell *modelCell) {
	// A cell that spans two rules splits first.
	if !cell.isMovable || policy.FindBoundary(r.boundaries, cell.Range) != nil {
		return
	}
	var mirrors []directory.NodeID
	voterRegions := slices.Compact(listRegions(cell.voters))
	mirrorRegions := policy.ListMirrorRegions(r.view.Directory.Rules, cell.Range.Start, voterRegions...)
	for _, region := range mirrorRegions {
		if node := r.placeMirror(cell, region); node != nil {
			mirrors = append(mirrors, node.ID)
		}
	}
	if len(voterRegions)+len(mirrors) < len(policy.ListRuleRegions(r.view.Directory.Rules, cell.Range.Start)) {
		mirrors = append(mirrors, r.listMirrorsOutside(cell, mirrorRegions...)...)
	}
	if !slices.Equal(mirrors, directory.ListNodes(cell.Membership.Learners)) {
		r.addMirrorMove(cell, mirrors, ReasonMirrors)
	}
}

func (r *round) addMirrorMove(cell *modelCell, mirrors []directory.NodeID, reason string) {
	cell.isMovable = false
	cell.isSettled = false
	r.plan.Moves = append(r.plan.Moves, Move{
		Cell: cell.ID, Generation: cell.Membership.Generation, Leader: cell.Leader, Reason: reason,
		Voters: directory.ListNodes(cell.Membership.Voters), Mirrors: mirrors,
		RuleSummary: policy.SummarizeRule(r.view.Directory.Rules, cell.Range.Start),
	})
}

// placeMirror returns the node that should hold the mirror of cell in region, or nil.
func (r *round) placeMirror(cell *modelCell, region string) *modelNode {
	var current *modelNode
	for _, id := range directory.ListNodes(cell.Membership.Learners) {
		if node := r.nodesByID[id]; node != nil && node.Region == region {
			current = node
		}
	}
	if current != nil && !r.mustMoveMirror(current) {
		return current
	}
	selected := r.selectMirrorNode(cell, region)
	if selected == nil || selected.incomingCount >= maxMirrorCopyCount {
		return current
	}
	selected.mirrorCount++
	selected.countIncomingCopy(cell)
	if current != nil {
		current.outgoingCount++
	}
	return selected
}

// mustMoveMirror reports whether a mirror must leave node. A node that lacks space loses one in each round.
func (r *round) mustMoveMirror(node *modelNode) bool {
	return r.isLost(node) || node.Decommissioning || node.lacksSpace() && node.outgoingCount == 0
}

// selectMirrorNode returns the best node of region for a new mirror of cell, or nil. The cells of one leader
// prefer one node, so that their entries share frames, until that has more than its share of the mirrors.
func (r *round) selectMirrorNode(cell *modelCell, region string) *modelNode {
	var candidates []*modelNode
	for _, node := range r.nodes {
		if node.Region == region && node.isHealthy() && node.hasRoom(cell, 1) {
			candidates = append(candidates, node)
		}
	}
	candidates = cell.failedTargets.selectUntried(candidates)
	if len(candidates) == 0 {
		return nil
	}
	leastUsed := slices.MinFunc(candidates, func(left, right *modelNode) int {
		return cmp.Compare(left.mirrorCount, right.mirrorCount)
	})
	preferred := candidates[int(cell.voters[0].ID)%len(candidates)]
	if preferred.mirrorCount > leastUsed.mirrorCount+1 {
		return leastUsed
	}
	return preferred
}
