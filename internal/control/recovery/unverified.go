package recovery

import (
	"errors"
	"maps"
	"slices"

	"github.com/muralto/cutline/internal/cell"
	"github.com/muralto/cutline/internal/cell/replica"
	"github.com/muralto/cutline/internal/consensus/multiraft"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/platform/codec"
)

// inspection describes a replica of a cell on a restored disk, which has no Machine until it is admitted. It may
// have missed splits, and so hold the keys of other cells. It receives no entry, so the result stays valid.
type inspection struct {
	// pendingCount is the number of groups that are being read.
	pendingCount int
	err          error
	// outlines holds the replica, and each descendant that has no checkpoint and gets its keys from that replica.
	outlines map[directory.GroupID]replica.Outline
}

// describeUnverified completes the unverified replicas of cells in report, and starts their inspection if necessary.
func (s *Service) describeUnverified(report *nodeReport) {
	for _, described := range report.Replicas {
		if described.Data != multiraft.DataUnverified || described.Group == directory.RootGroupID ||
			described.Ancestor != 0 {
			continue
		}
		switch result := s.getInspection(described.Group); {
		case result.pendingCount > 0:
			described.IsInspecting = true
		case result.err != nil:
			described.IsCorrupt = true
		default:
			for _, id := range slices.Sorted(maps.Keys(result.outlines)) {
				s.describeInspected(report, id, described, result.outlines[id])
			}
		}
	}
}

// describeInspected sets the report of the replica of the cell with id, which is origin or is derived from it.
func (s *Service) describeInspected(
	report *nodeReport, id directory.GroupID, origin *replicaReport, outline replica.Outline,
) {
	index := slices.IndexFunc(report.Replicas, func(described *replicaReport) bool { return described.Group == id })
	if index < 0 {
		// origin creates this replica when it is loaded.
		index = len(report.Replicas)
		report.Replicas = append(report.Replicas, &replicaReport{ReplicaStatus: multiraft.ReplicaStatus{
			Group: id, ID: directory.NewChildReplicaID(origin.ID.GetNode()),
			Membership: origin.Membership.NewChildMembership(), NeedsAllVoters: origin.NeedsAllVoters,
		}})
	}
	described := report.Replicas[index]
	described.setOutline(outline, s.config.GetDirectory())
	if described != origin {
		described.Data, described.Ancestor = multiraft.DataUnverified, origin.Group
	}
	// A loaded replica reports its splits by itself. The next survey repeats a report that fails.
	if unrecorded := s.config.GetDirectory().ListUnrecordedSplits(outline.Splits); len(unrecorded) > 0 {
		s.config.Root.RecordSplits(unrecorded, callTimeout, func(error) {})
	}
}

// getInspection returns the inspection of the cell with id. It starts one, unless one is running, has succeeded or
// has found a corrupt checkpoint.
func (s *Service) getInspection(id directory.GroupID) *inspection {
	result := s.inspections[id]
	if result == nil || result.pendingCount == 0 && result.err != nil && !errors.Is(result.err, codec.ErrCorrupt) {
		result = &inspection{outlines: make(map[directory.GroupID]replica.Outline)}
		s.inspections[id] = result
		s.inspectGroup(result, id, nil)
	}
	return result
}

// inheritance is what the split of its parent gives to a cell.
type inheritance struct {
	outline replica.Outline
	state   *cell.Cell
}

// inspectGroup adds the cell with id and its descendants to result. inherited is nil if the cell is the subject of
// result. Otherwise inspectGroup releases its state.
func (s *Service) inspectGroup(result *inspection, id directory.GroupID, inherited *inheritance) {
	host, childID := s.config.Host, directory.NewChildReplicaID(s.config.Endpoint.GetNodeID())
	group := host.GetGroup(id)
	if group == nil {
		if inherited != nil {
			inherited.state.Release()
			if !host.HasRemoved(id, childID) {
				result.outlines[id] = inherited.outline
			}
		}
		return
	}
	result.pendingCount++
	group.InspectUnloadedData(func(proposal []byte) bool { return len(proposal) > 0 }, func(data multiraft.UnloadedData, err error) {
		var outline *replica.Outline
		var inheritedState *cell.Cell
		if inherited != nil {
			defer inherited.state.Release()
			// Another replica of the child gets nothing from its parent.
			if data.Store == nil && data.ReplicaID == childID {
				outline, inheritedState = &inherited.outline, inherited.state
			}
		} else if data.Store != nil {
			outline = new(replica.Outline)
			*outline, err = replica.ReadOutline(data.Store)
		}
		var children replica.Children
		if err == nil && outline != nil {
			children, err = replica.ReplaySplits(data.Store, inheritedState, data.Proposals)
		}
		s.config.Loop.Post(func() {
			result.pendingCount--
			if err != nil && inherited == nil {
				result.err = err
			} else if err == nil && outline != nil {
				s.replaySplits(result, id, *outline, data.Proposals, children)
			}
		})
	})
}

func (s *Service) replaySplits(
	result *inspection, id directory.GroupID, outline replica.Outline, entries [][]byte, children replica.Children,
) {
	for _, entry := range entries {
		outline.ApplyFork(entry)
		if cell.IsMergeEntry(entry) {
			outline.ApplyMerge(entry)
		} else if !cell.IsSplitEntry(entry) {
			continue
		} else if childID, child := outline.ApplySplit(entry, children); childID != 0 {
			s.inspectGroup(result, childID, &inheritance{outline: child, state: children[childID]})
			delete(children, childID)
		}
	}
	for _, unused := range children {
		unused.Release()
	}
	result.outlines[id] = outline
}
