package balancer

import (
	"slices"
	"testing"
)

func TestMovesOfARootThatSaturatesEachNodeBecomeRare(t *testing.T) {
	var backoff slowMoveBackoff
	listMoves := func(replicaBytes int64) (checkIndexes []int) {
		for index := range 40 {
			if backoff.recordCheck(true) {
				backoff.recordMove(replicaBytes)
				checkIndexes = append(checkIndexes, index)
			}
		}
		return checkIndexes
	}
	if moves, expected := listMoves(0), []int{0, 1, 3, 7, 15, 31}; !slices.Equal(moves, expected) {
		t.Errorf("a small root moves in the checks %v, expected %v", moves, expected)
	}
	for range backoffResetCheckCount {
		backoff.recordCheck(false)
	}
	if moves, expected := listMoves(20*copiedBytesPerCheck), []int{0, 21}; !slices.Equal(moves, expected) {
		t.Errorf("a large root moves in the checks %v, expected %v", moves, expected)
	}
}
