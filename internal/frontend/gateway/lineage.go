package gateway

import (
	"slices"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
)

// maxReportedForkCount lets a lineage, with two keys for each fork, fit into a response beside the largest result.
const maxReportedForkCount = 64

// GetLineage returns the recoveries in the directory of this node. The pointer changes only with its content.
func (g *Gateway) GetLineage() *cutlinev1.Lineage { return g.lineage.Load() }

func (g *Gateway) updateLineage(cluster *directory.Directory) {
	// Forks only grows between two recoveries of the root.
	next := &cutlinev1.Lineage{Version: uint64(len(cluster.Forks))}
	if cluster.RootRecovery != nil {
		next.RootRecoveredAt = cluster.RootRecovery.LostThrough
	}
	if current := g.lineage.Load(); current == nil || current.Version != next.Version || current.RootRecoveredAt != next.RootRecoveredAt {
		next.Forks = combineForks(cluster.Forks)
		g.lineage.Store(next)
	}
}

// combineForks returns one fork for all cells of each recovery.
func combineForks(forks directory.Lineage) (combined []*cutlinev1.Fork) {
	for _, fork := range forks {
		index := slices.IndexFunc(combined, func(listed *cutlinev1.Fork) bool { return listed.Id == uint64(fork.ID) })
		if index < 0 {
			combined = append(combined, &cutlinev1.Fork{Id: uint64(fork.ID), Start: fork.Keys.Start, End: fork.Keys.End, LostAfter: fork.LostAfter})
			continue
		}
		listed := combined[index]
		keys := fork.Keys.Extend(keyspace.Range{Start: listed.Start, End: listed.End})
		listed.Start, listed.End, listed.LostAfter = keys.Start, keys.End, min(listed.LostAfter, fork.LostAfter)
	}
	return combined[max(len(combined)-maxReportedForkCount, 0):]
}
