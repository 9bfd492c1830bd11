package cli

import (
	"fmt"
	"slices"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

// copyProgress tells the moves that advance from those that fail and start again.
type copyProgress struct {
	isAwaited func(*cutlinev1.CellStatus) bool
	// highestBytes holds the highest CopiedBytes of each move.
	highestBytes map[copyKey]uint64
}

type copyKey struct {
	cell     uint64
	replicas string
}

// observeStatus reports whether a copy has come further than ever before. That of another cell counts only if it goes
// to the same node as an awaited one, which may be queued behind it.
func (p *copyProgress) observeStatus(status *cutlinev1.Status) (hasAdvanced bool) {
	isTarget := make(map[string]bool)
	for _, cell := range status.Cells {
		for _, learner := range cell.Learners {
			isTarget[learner] = isTarget[learner] || p.isAwaited(cell)
		}
	}
	for _, cell := range status.Cells {
		if !slices.ContainsFunc(cell.Learners, func(learner string) bool { return isTarget[learner] }) {
			continue
		}
		key := copyKey{cell: cell.Id, replicas: fmt.Sprint(cell.Replicas, cell.Learners)}
		if cell.GetCopiedBytes() > p.highestBytes[key] {
			hasAdvanced, p.highestBytes[key] = true, cell.GetCopiedBytes()
		}
	}
	return hasAdvanced
}

// hasReplicaOn reports whether cell has any kind of replica on a node with name.
func hasReplicaOn(cell *cutlinev1.CellStatus, name string) bool {
	return slices.Contains(slices.Concat(cell.Replicas, cell.Learners, cell.RetiredReplicas), name) ||
		slices.ContainsFunc(cell.Mirrors, func(mirror *cutlinev1.MirrorStatus) bool { return mirror.Node == name })
}
