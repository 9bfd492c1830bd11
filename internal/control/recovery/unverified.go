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
			Membership: origin.Membership.NewChildMembership(),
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

// inspectGroup adds the cell with id and its descendants to result. inherited is what the split of its parent gives
// to the cell, and nil if the cell is the subject of result.
func (s *Service) inspectGroup(result *inspection, id directory.GroupID, inherited *replica.Outline) {
	host, childID := s.config.Host, directory.NewChildReplicaID(s.config.Endpoint.GetNodeID())
	group := host.GetGroup(id)
	if group == nil {
		if inherited != nil && !host.HasRemoved(id, childID) {
			result.outlines[id] = *inherited
		}
		return
	}
	result.pendingCount++
	group.InspectUnloadedData(cell.IsLayoutEntry, func(data multiraft.UnloadedData, err error) {
		outline := inherited
		if inherited != nil && (data.Store != nil || data.ReplicaID != childID) {
			// This replica of the child gets nothing from its parent.
			outline = nil
		} else if data.Store != nil {
			outline = new(replica.Outline)
			*outline, err = replica.ReadOutline(data.Store)
		}
		s.config.Loop.Post(func() {
			result.pendingCount--
			if err != nil && inherited == nil {
				result.err = err
			} else if err == nil && outline != nil {
				s.replaySplits(result, id, *outline, data.Proposals)
			}
		})
	})
}

func (s *Service) replaySplits(result *inspection, id directory.GroupID, outline replica.Outline, entries [][]byte) {
	childExists := func(child directory.GroupID) bool {
		cluster := s.config.GetDirectory()
		return s.config.Host.GetGroup(child) != nil || cluster.FindCellByID(child) != nil ||
			cluster.FindMergedCell(child) != nil
	}
	for _, entry := range entries {
		if cell.IsMergeEntry(entry) {
			outline.ApplyMerge(entry)
		} else if childID, child := outline.ApplySplit(entry, childExists); childID != 0 {
			s.inspectGroup(result, childID, &child)
		}
	}
	result.outlines[id] = outline
}
