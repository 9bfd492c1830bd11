package placement

import (
	"slices"

	"github.com/muralto/cutline/internal/model/directory"
)

// minMirrorCountScale tolerates the difference of two mirrors that selectMirrorNode may create.
const minMirrorCountScale = 8

// mirrorModel holds a modelNode for each node of the View, with only the usage of the mirrors of this region's cells.
// Each region spreads its own mirrors, so no two balancers react to the same difference.
type mirrorModel map[directory.NodeID]*modelNode

func (r *round) buildMirrorModel(own []*modelCell) mirrorModel {
	model := make(mirrorModel)
	var nodes []*modelNode
	for _, node := range r.nodes {
		model[node.ID] = &modelNode{Node: node.Node, NodeState: node.NodeState}
		nodes = append(nodes, model[node.ID])
	}
	for _, cell := range own {
		finalMirrors := cell.listFinalMirrors()
		for _, learner := range cell.Membership.Learners {
			switch node := model[learner.GetNode()]; {
			case node == nil:
			case slices.Contains(finalMirrors, learner):
				node.usage.addScaled(cell.mirrorUsage, 1)
			default:
				node.outgoingCount++
			}
		}
	}
	for _, scale := range computeScales(nodes) {
		scale.raiseTo(minScales)
		scale.raiseTo(usage{dimensionReplicas: minMirrorCountScale})
	}
	return model
}

// balanceMirrors moves mirrors within their regions, once that has been worth startTolerance for imbalanceRoundCount
// rounds. The child of a split inherits its mirrors, so those of a growing prefix would otherwise stay on one node.
func (r *round) balanceMirrors(own, surveyed []*modelCell) {
	model := r.buildMirrorModel(own)
	isImbalanced := false
	for _, cell := range surveyed {
		mirrors := directory.ListNodes(cell.Membership.Learners)
		for index, id := range mirrors {
			source := model[id]
			if !cell.isSettled || source == nil || !source.isAvailable() {
				continue
			}
			target := r.selectMirrorTarget(model, cell, source)
			isImbalanced = isImbalanced || target != nil
			isDue := target != nil && r.mirrorImbalance.isDue() && !r.isCoolingDown(cell)
			if !isDue || max(source.outgoingCount, target.incomingCount) >= maxBalanceCount {
				continue
			}
			source.outgoingCount++
			source.usage.addScaled(cell.mirrorUsage, -1)
			model[target.ID].usage.addScaled(cell.mirrorUsage, 1)
			target.countIncomingCopy(cell)
			target.peakTransientBytes += cell.peakTransientBytes
			r.startCooldown(cell)
			mirrors[index] = target.ID
			r.addMirrorMove(cell, mirrors, ReasonMirrorBalance)
		}
	}
	r.mirrorImbalance.addRound(isImbalanced, len(surveyed), len(own))
}

// selectMirrorTarget returns the node of r that gains most from the mirror of cell on source, or nil.
func (r *round) selectMirrorTarget(model mirrorModel, cell *modelCell, source *modelNode) (selected *modelNode) {
	bestGain := 0.0
	relief := newRelief(source, cell.mirrorUsage, newUniformUsage(startTolerance))
	for _, target := range r.nodes {
		if target.Region != source.Region || !target.isHealthy() || !target.hasPeakRoom(cell, 2) {
			continue
		}
		if gain := relief.getGain(model[target.ID]); gain > bestGain {
			selected, bestGain = target, gain
		}
	}
	return selected
}
