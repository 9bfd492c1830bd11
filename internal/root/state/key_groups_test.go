package state

import (
	"fmt"
	"testing"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/policy"
)

func TestWithdrawnKeyGroupsRestoreDeclaredDepth(t *testing.T) {
	// The boundary divides the groups of the depths 1 to 3.
	const boundary = "r/a/b/c"
	for _, test := range []struct {
		depths   []uint32
		expected int
	}{{[]uint32{3}, 0}, {[]uint32{2, 3}, 0}, {[]uint32{3, 2, 3, 2}, 0}, {[]uint32{6, 2, 3}, 6}, {[]uint32{6, 0, 2, 3}, 0}} {
		cluster := newDirectory(1)
		cluster.FeatureLevel = directory.FeatureLevelCheckedState
		root := New(cluster)
		for _, depth := range test.depths {
			change := &PlacementChange{UpdateRule: &policy.RuleUpdate{Prefix: []byte("r/"), GroupDepth: &depth}}
			assertEqual(t, "the declaration", applyNewChange(t, root, 1, Change{Placement: change}), codeOK)
			root = reloadState(t, root)
		}
		cell := root.Directory.Cells[0]
		split := directory.Split{
			Parent: cell.ID, Child: directory.FirstChildID, Generation: 1, Key: []byte(boundary), Membership: cell.Membership,
		}
		assertEqual(t, "the split", applyNewChange(t, root, 1, Change{Splits: &[]directory.Split{split}}), codeOK)
		assertEqual(t, fmt.Sprint("the depth after ", test.depths), root.Directory.ResolveRule([]byte("r/")).GroupDepth, test.expected)
	}
}
