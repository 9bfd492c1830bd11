package recovery

import (
	"maps"
	"slices"
	"strings"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/control/recovery/sources"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
)

// KeptCheckpoint is the checkpoint of a cell replica that its node no longer runs, because it is fenced or belongs to an
// abandoned disk ID.
type KeptCheckpoint struct {
	// Name is directory.Recovery.SourceCheckpoint, and Path is for the operator.
	Name    string            `json:"name"`
	Path    string            `json:"path"`
	Group   directory.GroupID `json:"group"`
	Keys    keyspace.Range    `json:"keys"`
	Lineage directory.Lineage `json:"lineage,omitempty"`
	// IsDiverged is set if its disk was abandoned while it was intact, and IsFenced selects sources.Fenced.
	IsDiverged   bool `json:"is_diverged,omitempty"`
	IsFenced     bool `json:"is_fenced,omitempty"`
	LacksHistory bool `json:"lacks_history,omitempty"`
	// Position is the revision of the checkpoint, and ResolvedRevision at most the start of the lost interval.
	Position         int64 `json:"position"`
	ResolvedRevision int64 `json:"resolved_revision,omitempty"`
	// The remaining fields are those of multiraft.LogTail.
	Epoch     directory.Epoch `json:"epoch,omitempty"`
	LastTerm  uint64          `json:"last_term"`
	LastIndex uint64          `json:"last_index"`
}

// keptPart has the kept checkpoint of some keys.
type keptPart struct {
	directory.CheckpointPart
	checkpoint *KeptCheckpoint
}

// candidateSet is a sources.Request, with the report behind each candidate.
type candidateSet struct {
	sources.Request
	replicas    map[*sources.Candidate]*replicaReport
	checkpoints map[*sources.Candidate]keptPart
}

// newCandidateSet returns the set of running, each of which has all of keys.
func (s *survey) newCandidateSet(keys keyspace.Range, running []*replicaReport) *candidateSet {
	set := &candidateSet{
		Request:  sources.Request{Keys: keys},
		replicas: make(map[*sources.Candidate]*replicaReport), checkpoints: make(map[*sources.Candidate]keptPart),
	}
	for _, survivor := range running {
		candidate := &sources.Candidate{
			Name: s.cluster.GetNode(survivor.ID.GetNode()).Name, State: sources.Running, Group: survivor.Group, Keys: keys,
			Lineage: survivor.Lineage, Epoch: survivor.Membership.GetEpoch(), LastTerm: survivor.LastTerm, LastIndex: survivor.LastIndex,
			Revision: survivor.Position, LacksHistory: survivor.LacksHistory,
		}
		set.Candidates, set.replicas[candidate] = append(set.Candidates, candidate), survivor
	}
	return set
}

// addCheckpoints adds each kept checkpoint with keys of cell to set.
func (s *survey) addCheckpoints(set *candidateSet, cell *directory.Cell) {
	for _, node := range slices.Sorted(maps.Keys(s.reports)) {
		for _, kept := range s.reports[node].Checkpoints {
			if !kept.Keys.Overlaps(cell.Range) {
				continue
			}
			candidate := &sources.Candidate{
				Name: s.cluster.GetNode(node).Name + ":" + kept.Path, State: sources.Abandoned, Group: kept.Group, Keys: kept.Keys,
				Lineage: s.completeLineage(cell, kept), Epoch: kept.Epoch, LastTerm: kept.LastTerm, LastIndex: kept.LastIndex,
				Revision: kept.Position, LacksHistory: kept.LacksHistory,
			}
			if kept.IsFenced {
				candidate.State = sources.Fenced
			}
			set.Candidates = append(set.Candidates, candidate)
			set.checkpoints[candidate] = keptPart{directory.CheckpointPart{Node: node, Name: kept.Name}, kept}
		}
	}
}

// completeLineage returns that of kept. If its epoch began below directory.FeatureLevelLineages, and may be of another
// history than that of cell, the result also has a fork without an ID, which shares no revision with that history.
func (s *survey) completeLineage(cell *directory.Cell, kept *KeptCheckpoint) directory.Lineage {
	if kept.Epoch == 0 || slices.ContainsFunc(kept.Lineage, func(fork directory.Fork) bool { return fork.Epoch == kept.Epoch }) {
		return kept.Lineage
	}
	diskID, _, _ := strings.Cut(kept.Name, "/")
	holder, membership := s.cluster.FindNodeByDisk(diskID), s.getNewestMembership(cell.ID, cell.Membership)
	isMember := holder != nil && membership.HasNode(holder.ID)
	if epoch := membership.GetEpoch(); kept.Epoch > epoch || (kept.Epoch == epoch && kept.IsDiverged && !isMember) {
		return kept.Lineage.Extend(directory.Lineage{{Epoch: kept.Epoch, Keys: kept.Keys}})
	}
	return kept.Lineage
}

// applySelection gives lost the source of lost.selection, which is the result for lost.candidates.
func (lost *lostCell) applySelection() {
	parts := lost.selection.Parts
	if len(parts) == 0 {
		return
	}
	if lost.source = lost.candidates.replicas[parts[0].Source]; lost.source != nil {
		return
	}
	lost.isDerived = true
	lost.source = &replicaReport{Keys: parts[0].Source.Keys.Extend(lost.Range)}
	oldestEpoch := directory.MaxEpoch
	for _, part := range parts {
		kept := lost.candidates.checkpoints[part.Source]
		kept.Keys = part.Keys
		lost.keptParts = append(lost.keptParts, kept)
		oldestEpoch, lost.source.Position = min(oldestEpoch, part.Source.Epoch), max(lost.source.Position, part.Source.Revision)
	}
	lost.source.Group, lost.source.ID = lost.ID, directory.NewReplicaID(lost.keptParts[0].Node, 1)
	lost.source.Membership.Generation = oldestEpoch.GetFirstGeneration()
}

// describeCandidates names the kept checkpoints of lost in described, first those of its source, and the choices of a refusal.
func (lost *lostCell) describeCandidates(described *cutlinev1.GroupRecovery) {
	addCheckpoint := func(candidate *sources.Candidate) {
		if candidate.State != sources.Running && !slices.Contains(described.Checkpoints, candidate.Name) {
			described.Checkpoints = append(described.Checkpoints, candidate.Name)
		}
	}
	if described.Refusal = string(lost.selection.Refusal); described.Refusal == "" {
		for _, part := range lost.selection.Parts {
			addCheckpoint(part.Source)
		}
	}
	described.SourceCheckpointCount = uint32(len(described.Checkpoints))
	for _, candidate := range lost.candidates.Candidates {
		addCheckpoint(candidate)
	}
	for _, choice := range lost.selection.Choices {
		keys := choice.Keys.Intersect(lost.Range)
		described.Choices = append(described.Choices, &cutlinev1.SourceChoice{
			Name: choice.Name, Start: keys.Start, End: keys.End, Revision: choice.Revision, LacksHistory: choice.LacksHistory,
			HasUnknownRecovery: len(lost.candidates.ListUnknownForks(choice)) > 0,
		})
	}
}

// extendSurvey makes the following surveys of c ask for the kept checkpoints that planned needs, and reports whether the
// last one has omitted any.
func (c *command) extendSurvey(planned *plan) (isExtended bool) {
	if planned.hasLostCells && !c.listsCheckpoints {
		c.listsCheckpoints, isExtended = true, true
	}
	for _, keys := range planned.checkpointKeys {
		if !slices.ContainsFunc(c.checkpointKeys, keys.Equal) {
			c.checkpointKeys, isExtended = append(c.checkpointKeys, keys), true
		}
	}
	return isExtended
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

// checkSourceNames returns an error unless each of names starts with the name of a node.
func (s *survey) checkSourceNames(names []string) error {
	for _, name := range names {
		if !slices.ContainsFunc(s.cluster.Nodes, func(node directory.Node) bool { return name == node.Name || strings.HasPrefix(name, node.Name+":") }) {
			return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_INVALID,
				"nothing was changed, because sources (--source) has %.200q; expected NODE or NODE:PATH with a node of the cluster", name)
		}
	}
	return nil
}

// checkRefusals returns an error if a cell of response needs a source from the operator.
func checkRefusals(response *cutlinev1.RecoverResponse) error {
	for _, group := range response.Groups {
		if group.State != stateNeedsSource {
			continue
		}
		var names []string
		for _, choice := range group.Choices {
			names = append(names, choice.Name)
		}
		return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_CONDITION_FAILED,
			"nothing was changed, because cell %d needs a choice: %s; name one of %q in sources (--source). The plan lists all such cells",
			group.Id, group.Refusal, names)
	}
	return nil
}
