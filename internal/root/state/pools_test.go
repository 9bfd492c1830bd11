package state

import (
	"testing"

	"github.com/muralto/cutline/internal/model/directory"
)

func TestPoolChangesApplyTogetherOrNotAtAll(t *testing.T) {
	root := New(newDirectory(1))
	joinNode := func(name, diskID string) {
		assertEqual(t, "the result of a join", applyChange(t, root, 1, newJoin(name, diskID, directory.SupportedFeatureLevel)), codeOK)
	}
	listPools := func() (pools []directory.PoolID) {
		for _, node := range reloadState(t, root).Directory.Nodes[1:] {
			pools = append(pools, node.Pool)
		}
		return pools
	}
	joinNode("n2", "second")
	joinNode("n3", "third")
	joinNode("n4", "fourth")
	assertEqual(t, "the pools of an undivided region", listPools(), []directory.PoolID{0, 0, 0})

	division := Change{Pools: []directory.PoolChange{{Node: 1, To: 1}, {Node: 2, To: 1}, {Node: 3, To: 1}, {Node: 4, To: 2}}}
	assertEqual(t, "the result of the division", applyChange(t, root, 1, division), codeOK)
	for _, stale := range []directory.PoolChange{{Node: 4, To: 3}, {Node: 9, To: 3}} {
		change := Change{Pools: []directory.PoolChange{{Node: 2, From: 1, To: 3}, stale}}
		assertEqual(t, "the refusal of a stale change", applyChange(t, root, 1, change) != codeOK, true)
	}
	joinNode("n5", "fifth")
	joinNode("n2", "replacement")
	assertEqual(t, "the pools after the joins", listPools(), []directory.PoolID{1, 1, 2, 2, 1})
}
