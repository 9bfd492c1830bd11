package recovery

import (
	"slices"
	"strings"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
)

// listSilentHosts returns the silent nodes of membership, and the others that mayHost. A majority that was cut off may
// have moved replicas to those without the knowledge of any survivor. The confirmation of copies covers their originals.
func (s *survey) listSilentHosts(membership directory.Membership, mayHost func(*directory.Node) bool) []string {
	names := s.listSilentNodes(membership)
	for index := range s.cluster.Nodes {
		if node := &s.cluster.Nodes[index]; !node.Retired && s.reports[node.ID] == nil && !s.isLimitedToCopies && mayHost(node) {
			names = append(names, node.Name)
		}
	}
	return names
}

// listSilentCellHosts is listSilentHosts for the regions of membership, the newest of cell, and those of its rule.
func (s *survey) listSilentCellHosts(cell *directory.Cell, membership directory.Membership) []string {
	rule := s.cluster.ResolveRule(cell.Range.Start)
	regions := slices.Concat([]string{rule.Region}, rule.VoterRegions, rule.Mirrors)
	for _, id := range directory.ListNodes(membership.ListReplicas()) {
		if node := s.cluster.GetNode(id); node != nil {
			regions = append(regions, node.Region)
		}
	}
	return s.listSilentHosts(membership, func(node *directory.Node) bool { return slices.Contains(regions, node.Region) })
}

// checkStoppedNodes returns an error unless stoppedNames has each silent node of planned, and no node that answers.
// A survey cannot tell a stopped node from one that is cut off and still acknowledges writes, but the operator can.
func (s *survey) checkStoppedNodes(stoppedNames []string, planned *cutlinev1.RecoverResponse) error {
	// A node with an empty directory answers under the name of the silent one that it replaces.
	isKnown, isSilent, hasAnswered := make(map[string]bool), make(map[string]bool), make(map[string]bool)
	for index := range s.cluster.Nodes {
		node := &s.cluster.Nodes[index]
		isKnown[node.Name] = true
		if s.reports[node.ID] != nil {
			hasAnswered[node.Name] = true
		} else if !node.Retired || s.cluster.HasReplicaOn(node.ID) || slices.Contains(planned.SilentNodes, node.Name) {
			isSilent[node.Name] = true
		}
	}
	for _, name := range stoppedNames {
		if !isKnown[name] {
			return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_INVALID,
				"nothing was changed, because stopped_nodes (--stopped) names %.100q, which is not a node of the cluster", name)
		}
		if hasAnswered[name] && !isSilent[name] {
			return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_CONDITION_FAILED,
				"nothing was changed, because stopped_nodes (--stopped) names node %s, which answers", name)
		}
	}
	isNamed := func(name string) bool { return slices.Contains(stoppedNames, name) }
	if unnamed := slices.DeleteFunc(slices.Clone(planned.SilentNodes), isNamed); len(unnamed) > 0 {
		return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_CONDITION_FAILED,
			"nothing was changed, because the silent nodes %s may still be serving, and stopped_nodes (--stopped) "+
				"does not name them", strings.Join(unnamed, ","))
	}
	return nil
}
