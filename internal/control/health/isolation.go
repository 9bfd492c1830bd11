package health

import (
	"fmt"
	"slices"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

// HasQuorum reports whether liveCount of voterCount voters are a majority.
func HasQuorum(liveCount, voterCount int) bool { return 2*liveCount > voterCount }

// IsRegionCutOff reports whether reachableRegions, which include the region of the observer, are the
// minority side of a partition. voterRegions has the region of each voter of the root.
//
// Silence alone does not show which side has failed. The side that can have a root quorum continues
// to publish cuts, so the other side counts as cut off.
func IsRegionCutOff(voterRegions []string, reachableRegions map[string]bool) bool {
	reachableCount := 0
	for _, region := range voterRegions {
		if reachableRegions[region] {
			reachableCount++
		}
	}
	return reachableCount < len(voterRegions) && !HasQuorum(reachableCount, len(voterRegions))
}

// MarkIsolation sets status.CutOff, and LivenessUnknown of the nodes that may be on the other side of a partition.
// That includes each silent region, because the majority cannot tell its failure from a partition either.
func MarkIsolation(status *cutlinev1.Status) {
	var voterRegions []string
	for _, node := range status.Nodes {
		if slices.Contains(status.Root.GetVoters(), node.Name) {
			voterRegions = append(voterRegions, node.Region)
		}
	}
	reachableRegions := findReachableRegions(status)
	isAlone := isNodeCutOff(status)
	status.CutOff = isAlone || IsRegionCutOff(voterRegions, reachableRegions)
	for _, node := range status.Nodes {
		node.LivenessUnknown = !node.Live && (isAlone || !reachableRegions[node.Region])
	}
}

func findReachableRegions(status *cutlinev1.Status) map[string]bool {
	reachableRegions := make(map[string]bool)
	for _, node := range status.Nodes {
		if node.Live {
			reachableRegions[node.Region] = true
		}
	}
	return reachableRegions
}

// isNodeCutOff reports whether no node other than the observer has answered.
func isNodeCutOff(status *cutlinev1.Status) bool {
	isLivePeer := func(node *cutlinev1.NodeStatus) bool { return node.Live && node.Name != status.Observer }
	return len(status.Nodes) > 1 && !slices.ContainsFunc(status.Nodes, isLivePeer)
}

func (o *Observation) checkIsolation() []string {
	if isNodeCutOff(o.Status) {
		return []string{fmt.Sprintf("this node is cut off: %s reaches no other node, because of a network partition "+
			"or because all are down; their state is unknown", o.Status.Observer)}
	}
	reachableRegions := findReachableRegions(o.Status)
	var silentRegions []string
	for _, node := range o.Status.Nodes {
		if !reachableRegions[node.Region] && !slices.Contains(silentRegions, node.Region) {
			silentRegions = append(silentRegions, node.Region)
		}
	}
	switch {
	case o.Status.CutOff:
		return []string{fmt.Sprintf("this region is cut off: node %s reaches no node of %s, whose state is unknown; "+
			"local cells with a leader still serve, but no new cut arrives",
			o.Status.Observer, FormatNames("region", silentRegions))}
	case len(silentRegions) > 0:
		return []string{"no node answers in " + FormatNames("region", silentRegions) + ": " + cutlinev1.UnreachableState +
			" its own clients; reads and writes of its keys fail from here"}
	default:
		return nil
	}
}
