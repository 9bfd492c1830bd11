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
)

type splitState struct {
	// splitReports belongs to controlLoop. It has an entry for each cell with a split that the directory lacks.
	splitReports map[directory.GroupID]*splitReport
	// savedHints belongs to diskLoop.
	savedHints []gateway.Hint
}

type splitReport struct {
	isRunning bool
	// recordedCount splits of the cell are known to be committed by the root.
	recordedCount int
}

// SplitCell is gateway.Gateway.SplitCell with a default timeout.
func (n *Node) SplitCell(key []byte, done func(*cutlinev1.Error)) {
	n.Gateway.SplitCell(0, key, splitTimeout, func(_ *directory.Cell, err *cutlinev1.Error) { done(err) })
}

// RequestSplit serves the SplitCell call of the API.
func (n *Node) RequestSplit(
	authorID uint32, key []byte, timeout time.Duration, done func(*cutlinev1.SplitCellResponse, error),
) {
	authorID = n.GetDirectory().LimitAuthor(authorID)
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
			n.splitReports[parent] = new(splitReport)
		}
		n.reportSplitsOf(parent)
	})
}

// reportSplits resends splits until the root has them.
func (n *Node) reportSplits() {
	for _, parent := range slices.Sorted(maps.Keys(n.splitReports)) {
		n.reportSplitsOf(parent)
	}
}

// reportSplitsOf leaves the report to the leader of parent, if that has one.
func (n *Node) reportSplitsOf(parent directory.GroupID) {
	report, group, current := n.splitReports[parent], n.Host.GetGroup(parent), n.GetDirectory()
	splits := current.OmitLostSplits(n.Replicas.ListSplits(parent))
	for ; report.recordedCount < len(splits); report.recordedCount++ {
		if !current.HasRecordedSplit(splits[report.recordedCount]) {
			break
		}
	}
	switch {
	case report.isRunning:
	case report.recordedCount >= len(splits) || group == nil:
		delete(n.splitReports, parent)
	case group.IsLeader() || group.GetLeader() == 0:
		end := min(len(splits), report.recordedCount+maxReportedSplitCount)
		report.isRunning = true
		n.Root.RecordSplits(splits[report.recordedCount:end], rootCallTimeout, func(err error) {
			n.controlLoop.Post(func() {
				report.isRunning = false
				// A recovery of the root replaces the report.
				if err == nil && n.splitReports[parent] == report {
					report.recordedCount = max(report.recordedCount, end)
					n.reportSplitsOf(parent)
				}
			})
		})
	}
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
