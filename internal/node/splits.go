package node

import (
	"encoding/json"
	"errors"
	"io/fs"
	"maps"
	"slices"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/frontend/gateway"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/platform/codec"
	"github.com/muralto/cutline/internal/platform/durable"
	"github.com/muralto/cutline/internal/storage/checkpoint"
)

const (
	hintsName    = "routes"
	splitTimeout = 10 * time.Second
	// maxReportedSplitCount bounds the splits in one change of the root.
	maxReportedSplitCount = 64
	// followerReportDelay is how long a follower leaves a report to its leader, which may not reach the root.
	followerReportDelay = time.Second
)

type splitState struct {
	// splitReports belongs to controlLoop. It has an entry for each cell with a split that the directory lacks.
	splitReports map[directory.GroupID]*splitReport
	// membershipUnrecordedSince belongs to controlLoop. It has an elapsed time for each group without such an entry whose
	// membership the directory lacks.
	membershipUnrecordedSince map[directory.GroupID]time.Duration
	// savedHints belongs to diskLoop.
	savedHints []gateway.Hint
}

type splitReport struct {
	isRunning bool
	// recordedCount splits of the cell are known to be committed by the root.
	recordedCount int
	// unrecorded holds the splits after those, as of the last call of reportSplits.
	unrecorded []directory.Split
	// createdAt is an elapsed time.
	createdAt time.Duration
}

// SplitCell is gateway.Gateway.SplitCell with a default timeout.
func (n *Node) SplitCell(key []byte, done func(*cutlinev1.Error)) {
	n.Gateway.SplitCell(0, key, splitTimeout, func(_ *directory.Cell, err *cutlinev1.Error) { done(err) })
}

// RequestSplit serves the SplitCell call of the API.
func (n *Node) RequestSplit(
	authorID uint32, key []byte, timeout time.Duration, done func(*cutlinev1.SplitCellResponse, error),
) {
	n.Gateway.SplitCell(authorID, key, timeout, func(child *directory.Cell, err *cutlinev1.Error) {
		if err != nil {
			done(nil, err)
			return
		}
		done(&cutlinev1.SplitCellResponse{CellId: uint64(child.ID)}, nil)
	})
}

// handleSplits runs on the event loop of a replica that has applied or loaded splits.
func (n *Node) handleSplits(splits []directory.Split) {
	parent := splits[0].Parent
	splits = directory.FlattenSplits(splits)
	hints := make([]gateway.Hint, len(splits))
	for index, split := range splits {
		hints[index] = gateway.Hint{Start: split.Key, ID: split.Child, Membership: split.Membership}
		if split.Merge != nil {
			hints[index] = gateway.NewMergeHint(split.Merge.GetMergedCell())
		}
	}
	n.Gateway.AddHints(hints)
	n.controlLoop.Post(func() {
		if n.splitReports[parent] == nil {
			n.splitReports[parent] = &splitReport{createdAt: n.clock.GetElapsed()}
		}
		n.reportSplits()
	})
}

// reportSplits resends splits until the root has them. The root rejects the splits of a cell that it does not have, so
// those are part of the report of an ancestor.
func (n *Node) reportSplits() {
	current, now := n.GetDirectory(), n.clock.GetElapsed()
	isUnrecorded := make(map[directory.GroupID]bool)
	for parent, report := range n.splitReports {
		splits := current.OmitLostSplits(n.Replicas.ListSplits(parent))
		for report.recordedCount < len(splits) && current.HasRecordedSplit(splits[report.recordedCount]) {
			report.recordedCount++
		}
		report.unrecorded = splits[min(report.recordedCount, len(splits)):]
		if !report.isRunning && (len(report.unrecorded) == 0 || n.Host.GetGroup(parent) == nil) {
			delete(n.splitReports, parent)
			continue
		}
		for _, split := range report.unrecorded {
			if split.Merge == nil && current.FindCellByID(split.Child) == nil {
				isUnrecorded[split.Child] = true
			}
		}
	}
	for _, parent := range slices.Sorted(maps.Keys(n.splitReports)) {
		report, group := n.splitReports[parent], n.Host.GetGroup(parent)
		if report.isRunning || group == nil || isUnrecorded[parent] {
			continue
		}
		if group.IsLeader() || group.GetLeader() == 0 || now-report.createdAt >= followerReportDelay {
			n.sendSplitReport(parent)
		}
	}
}

// sendSplitReport sends the unrecorded splits of ancestor, and then those of its descendants, as one change.
func (n *Node) sendSplitReport(ancestor directory.GroupID) {
	var splits []directory.Split
	recordedCounts := make(map[*splitReport]int)
	for queue := []directory.GroupID{ancestor}; len(queue) > 0 && len(splits) < maxReportedSplitCount; queue = queue[1:] {
		report := n.splitReports[queue[0]]
		if _, isIncluded := recordedCounts[report]; report == nil || isIncluded {
			continue
		}
		included := report.unrecorded[:min(len(report.unrecorded), maxReportedSplitCount-len(splits))]
		splits = append(splits, included...)
		recordedCounts[report] = report.recordedCount + len(included)
		for _, split := range included {
			if split.Merge == nil {
				queue = append(queue, split.Child)
			}
		}
	}
	running := n.splitReports[ancestor]
	running.isRunning = true
	n.Root.RecordSplits(splits, rootCallTimeout, func(err error) {
		n.controlLoop.Post(func() {
			running.isRunning = false
			if err != nil {
				return
			}
			// A recovery of the root replaces the reports, so this does not affect the new ones.
			for report, recordedCount := range recordedCounts {
				report.recordedCount = max(report.recordedCount, recordedCount)
			}
			n.reportSplits()
		})
	})
}

// loadHints restores the routes that the directory lacked. They are a cache, so a corrupt file is ignored.
func (n *Node) loadHints() error {
	disk := n.config.Disk
	encoded, err := durable.ReadFile(disk.config.FS, disk.getDataPath(hintsName), formatVersion)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, codec.ErrCorrupt) {
		return nil
	}
	if err == nil {
		err = json.Unmarshal(encoded, &n.savedHints)
	}
	n.Gateway.AddHints(n.savedHints)
	return err
}

// saveHints stores the hints if one is new. Those that the directory has absorbed need no write.
func (n *Node) saveHints() {
	disk, hints := n.config.Disk, n.Gateway.ListHints()
	isNew := func(hint gateway.Hint) bool {
		return !slices.ContainsFunc(n.savedHints, func(saved gateway.Hint) bool {
			return saved.ID == hint.ID && saved.Membership.Generation == hint.Membership.Generation
		})
	}
	if !slices.ContainsFunc(hints, isNew) {
		return
	}
	encoded, err := json.Marshal(hints)
	if err == nil {
		err = durable.WriteFile(disk.config.FS, disk.getDataPath(hintsName), formatVersion, encoded)
	}
	if err != nil {
		n.config.Logger.Warn("could not save the routes", "error", err)
		return
	}
	n.savedHints = hints
}

// acquireAncestorFiles implements multiraft.Config.AcquireAncestorFiles.
func (n *Node) acquireAncestorFiles(id directory.GroupID) *checkpoint.Version {
	child := n.GetDirectory().FindCellByID(id)
	if child == nil {
		return nil
	}
	return n.Replicas.AcquireAncestorFiles(child)
}
