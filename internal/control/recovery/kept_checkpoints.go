package recovery

import (
	"cmp"
	"maps"
	"slices"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
)

// KeptCheckpoint is the checkpoint of a cell replica that its node no longer runs, because it is fenced or belongs to an
// abandoned disk ID. It is the source only of a cell that has no other.
type KeptCheckpoint struct {
	// Name is directory.Recovery.SourceCheckpoint, and Path is for the operator.
	Name  string            `json:"name"`
	Path  string            `json:"path"`
	Group directory.GroupID `json:"group"`
	Keys  keyspace.Range    `json:"keys"`
	// Position is the revision of the checkpoint, and ResolvedRevision at most the start of the lost interval.
	Position         int64 `json:"position"`
	ResolvedRevision int64 `json:"resolved_revision,omitempty"`
	// The remaining fields are those of multiraft.LogTail.
	Epoch     directory.Epoch `json:"epoch,omitempty"`
	LastTerm  uint64          `json:"last_term"`
	LastIndex uint64          `json:"last_index"`
}

func compareCheckpoints(left, right *KeptCheckpoint) int {
	logOrder := 0
	if left.Group == right.Group {
		logOrder = cmp.Or(cmp.Compare(left.LastTerm, right.LastTerm), cmp.Compare(left.LastIndex, right.LastIndex))
	}
	return cmp.Or(cmp.Compare(left.Epoch, right.Epoch), logOrder, cmp.Compare(left.Position, right.Position))
}

// selectCheckpoint gives lost, which has no source, the most recent kept checkpoint that has all its keys. It names that
// in described, followed by each other one that has some of them.
func (s *survey) selectCheckpoint(lost *lostCell, described *cutlinev1.GroupRecovery) {
	var sourceNode directory.NodeID
	formatPath := func(node directory.NodeID, kept *KeptCheckpoint) string {
		return s.cluster.GetNode(node).Name + ":" + kept.Path
	}
	for _, node := range slices.Sorted(maps.Keys(s.reports)) {
		for _, kept := range s.reports[node].Checkpoints {
			if !kept.Keys.Overlaps(lost.Range) {
				continue
			}
			described.Checkpoints = append(described.Checkpoints, formatPath(node, kept))
			// After a merge, a checkpoint may have only a part of the keys of its own cell.
			isUsable := kept.Keys.Includes(lost.Range) && s.cluster.FeatureLevel >= directory.FeatureLevelCorrectedApply
			if isUsable && (lost.checkpoint == nil || compareCheckpoints(kept, lost.checkpoint) > 0) {
				sourceNode, lost.checkpoint = node, kept
			}
		}
	}
	if kept := lost.checkpoint; kept != nil {
		path := formatPath(sourceNode, kept)
		others := slices.DeleteFunc(described.Checkpoints, func(other string) bool { return other == path })
		described.Checkpoints = append([]string{path}, others...)
		lost.isDerived = true
		lost.source = &replicaReport{Keys: kept.Keys, Position: kept.Position}
		lost.source.Group, lost.source.ID = lost.ID, directory.NewReplicaID(sourceNode, 1)
		lost.source.Membership.Generation = kept.Epoch.GetFirstGeneration()
	}
}

// canLoadCheckpoint is canDeriveSource for a cell whose recovery names a kept checkpoint.
func (s *survey) canLoadCheckpoint(cell *directory.Cell, own *replicaReport) bool {
	if own != nil && cell.Membership.IsVoter(own.ID) {
		return s.canDeriveSource(cell, own)
	}
	report := s.reports[cell.Recovery.SourceNode]
	return report != nil && !slices.Contains(report.CorruptCheckpoints, cell.Recovery.SourceCheckpoint)
}
