package balancer

import (
	"slices"
	"testing"

	"github.com/muralto/cutline/internal/model/directory"
)

func TestConsecutiveChecksAskEveryRootCandidate(t *testing.T) {
	for _, nodeCount := range []int{1, 8, 11, 80} {
		var candidates, asked []directory.NodeID
		for index := range nodeCount {
			candidates = append(candidates, directory.NodeID(index+1))
		}
		var state rootSpaceState
		for len(asked) < nodeCount {
			selected := state.selectRootCandidates(candidates)
			if expected := min(nodeCount, maxRootCandidateCount); len(slices.Compact(selected)) != expected {
				t.Fatalf("one check asks %v of %d nodes; expected %d different ones", selected, nodeCount, expected)
			}
			asked = append(asked, selected...)
		}
		if slices.Sort(asked); !slices.Equal(slices.Compact(asked), candidates) {
			t.Errorf("the checks have asked %v of %d nodes", asked, nodeCount)
		}
	}
}
