package recovery

import (
	"slices"
	"strings"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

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
