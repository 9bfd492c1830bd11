package recovery

import (
	"bytes"
	"cmp"
	"maps"
	"math"
	"slices"
	"strings"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
)

// KeptCheckpoint is the checkpoint of a cell replica that its node no longer runs, because it is fenced or belongs to an
// abandoned disk ID. It is the source only of a cell that has no other, or whose member on that disk was more recent.
type KeptCheckpoint struct {
	// Name is directory.Recovery.SourceCheckpoint, and Path is for the operator.
	Name  string            `json:"name"`
	Path  string            `json:"path"`
	Group directory.GroupID `json:"group"`
	Keys  keyspace.Range    `json:"keys"`
	// IsDiverged is set if its disk was abandoned while it was intact. Its epoch and terms may then be of a superseded recovery.
	IsDiverged bool `json:"is_diverged,omitempty"`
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

// keptPart has the most recent kept checkpoint of some keys.
type keptPart struct {
	directory.CheckpointPart
	checkpoint *KeptCheckpoint
}

// selectKeptParts divides keys among candidates, or returns nil if some of them are in none. After a merge, a checkpoint
// has only a part of the keys of its own cell.
func selectKeptParts(keys keyspace.Range, candidates []keptPart) (parts []keptPart) {
	var boundaries [][]byte
	for _, candidate := range candidates {
		boundaries = append(boundaries, candidate.Keys.Start, candidate.Keys.End)
	}
	boundaries = slices.DeleteFunc(boundaries, func(key []byte) bool { return !keys.Contains(key) || bytes.Equal(key, keys.Start) })
	slices.SortFunc(boundaries, bytes.Compare)
	for _, divided := range keys.Divide(slices.CompactFunc(boundaries, bytes.Equal)) {
		var best keptPart
		for _, candidate := range candidates {
			if candidate.Keys.Includes(divided) && (best.checkpoint == nil || compareCheckpoints(candidate.checkpoint, best.checkpoint) > 0) {
				best = candidate
			}
		}
		switch last := len(parts) - 1; {
		case best.checkpoint == nil:
			return nil
		case last >= 0 && parts[last].checkpoint == best.checkpoint:
			parts[last].Keys.End = divided.End
		default:
			best.Keys = divided
			parts = append(parts, best)
		}
	}
	return parts
}

// selectCheckpoint gives lost the most recent kept checkpoint of each of its keys, unless it has a source that is not
// outdated. It names those in described, followed by each other one that has some of them.
func (s *survey) selectCheckpoint(lost *lostCell, described *cutlinev1.GroupRecovery) {
	if lost.source == nil || lost.isOutdated {
		lost.keptParts = selectKeptParts(lost.Range, s.listPrevailingParts(lost))
	}
	for index, part := range slices.Concat(lost.keptParts, s.listKeptParts(lost)) {
		if path := s.cluster.GetNode(part.Node).Name + ":" + part.checkpoint.Path; !slices.Contains(described.Checkpoints, path) {
			described.Checkpoints = append(described.Checkpoints, path)
		}
		if index < len(lost.keptParts) {
			described.SourceCheckpointCount = uint32(len(described.Checkpoints))
		}
	}
	if len(lost.keptParts) == 0 {
		return
	}
	first := lost.keptParts[0]
	lost.isDerived = true
	lost.source = &replicaReport{Keys: first.checkpoint.Keys.Extend(lost.Range)}
	lost.source.Group, lost.source.ID = lost.ID, directory.NewReplicaID(first.Node, 1)
	oldestEpoch := first.checkpoint.Epoch
	for _, part := range lost.keptParts {
		oldestEpoch, lost.source.Position = min(oldestEpoch, part.checkpoint.Epoch), max(lost.source.Position, part.checkpoint.Position)
	}
	lost.source.Membership.Generation = oldestEpoch.GetFirstGeneration()
}

// listKeptParts returns each kept checkpoint with keys of lost.
func (s *survey) listKeptParts(lost *lostCell) (candidates []keptPart) {
	for _, node := range slices.Sorted(maps.Keys(s.reports)) {
		for _, kept := range s.reports[node].Checkpoints {
			if kept.Keys.Overlaps(lost.Range) {
				candidates = append(candidates, keptPart{directory.CheckpointPart{Node: node, Name: kept.Name, Keys: kept.Keys}, kept})
			}
		}
	}
	return candidates
}

// listPrevailingParts is listKeptParts without those that may be of a superseded history, whose epochs, terms and revisions
// prove nothing about the one that prevails. Only the checkpoints of members may replace a running source.
func (s *survey) listPrevailingParts(lost *lostCell) []keptPart {
	candidates := s.listKeptParts(lost)
	hasPrevailingPart := slices.ContainsFunc(candidates, func(part keptPart) bool {
		return !part.checkpoint.IsDiverged && s.isMemberCheckpoint(lost, part.checkpoint)
	})
	return slices.DeleteFunc(candidates, func(part keptPart) bool {
		return !s.isMemberCheckpoint(lost, part.checkpoint) && (lost.source != nil || hasPrevailingPart && part.checkpoint.IsDiverged)
	})
}

// isMemberCheckpoint reports whether kept is of the newest epoch of lost, and on the retired disk of one of its members.
func (s *survey) isMemberCheckpoint(lost *lostCell, kept *KeptCheckpoint) bool {
	diskID, _, _ := strings.Cut(kept.Name, "/")
	holder, membership := s.cluster.FindNodeByDisk(diskID), s.getNewestMembership(lost.ID, lost.Membership)
	return kept.Epoch == membership.GetEpoch() && holder != nil && holder.Retired && membership.HasNode(holder.ID)
}

// hasAbandonedMember reports whether lost has a replica on a retired disk ID, and a source that no merge depends on.
func (s *survey) hasAbandonedMember(lost *lostCell) bool {
	if lost.source == nil || lost.source.hasAssumedKeys || s.findMergePartner(lost.ID) != 0 {
		return false
	}
	return slices.ContainsFunc(s.getNewestMembership(lost.ID, lost.Membership).ListReplicas(), func(member directory.ReplicaID) bool {
		node := s.cluster.GetNode(member.GetNode())
		return node != nil && node.Retired
	})
}

// hasMoreRecentCheckpoint reports whether lost has an abandoned member, and selectCheckpoint would continue each of its
// keys from a more recent state than its source.
func (s *survey) hasMoreRecentCheckpoint(lost *lostCell) bool {
	if !s.hasAbandonedMember(lost) {
		return false
	}
	source := lost.source
	running := &KeptCheckpoint{
		Group: source.Group, Epoch: source.Membership.GetEpoch(), LastTerm: source.LastTerm, LastIndex: source.LastIndex, Position: math.MaxInt64,
	}
	isOlder := func(part keptPart) bool {
		if kept := part.checkpoint; kept.Group != running.Group {
			// The logs of different groups are not comparable.
			return kept.Epoch < running.Epoch || kept.Position < source.Position
		}
		return compareCheckpoints(part.checkpoint, running) < 0
	}
	parts := selectKeptParts(lost.Range, s.listPrevailingParts(lost))
	return len(parts) > 0 && !slices.ContainsFunc(parts, isOlder)
}

// markOutdatedSources sets lostCell.isOutdated. A source that repeats splits starts all its cells, so it is replaced
// either in all of them or in none.
func (s *survey) markOutdatedSources(lostCells []lostCell) {
	isNeeded := make(map[*replicaReport]bool)
	for index := range lostCells {
		if lost := &lostCells[index]; !s.hasMoreRecentCheckpoint(lost) {
			isNeeded[s.findOrigin(lost.source)] = true
		}
	}
	for index := range lostCells {
		lostCells[index].isOutdated = lostCells[index].source != nil && !isNeeded[s.findOrigin(lostCells[index].source)]
	}
}

// addCheckpointKeys extends c.checkpointKeys, and reports whether it lacked any of ranges.
func (c *command) addCheckpointKeys(ranges []keyspace.Range) (hasAdded bool) {
	for _, keys := range ranges {
		if !slices.ContainsFunc(c.checkpointKeys, keys.Equal) {
			c.checkpointKeys, hasAdded = append(c.checkpointKeys, keys), true
		}
	}
	return hasAdded
}

// canLoadCheckpoint is canDeriveSource for a cell whose recovery names a kept checkpoint.
func (s *survey) canLoadCheckpoint(cell *directory.Cell, own *replicaReport) bool {
	if own != nil && cell.Membership.IsVoter(own.ID) {
		return s.canDeriveSource(cell, own)
	}
	return !slices.ContainsFunc(cell.ListCheckpointParts(), func(part directory.CheckpointPart) bool {
		report := s.reports[part.Node]
		return report == nil || slices.Contains(report.CorruptCheckpoints, part.Name)
	})
}
