package multiraft

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/platform/codec"
	"github.com/muralto/cutline/internal/platform/durable"
	"github.com/muralto/cutline/internal/platform/filesystem"
	"github.com/muralto/cutline/internal/storage/checkpoint"
	"github.com/muralto/cutline/internal/storage/wal"
)

// A replica that has missed a split installs a copy only after the child is saved (split.go), which needs the majority
// of that child. If its own majority needs the replica and the child makes no progress, it installs the copy earlier.
// Its checkpoint then becomes a replaced store: it moves to FencedDirectoryName, where a recovery of the child finds it.
//
//   - The log of the replica must lack the split. The replica is then not among the majority that has acknowledged it,
//     each of which keeps the first state of the child until it has saved that.
//   - A log file beside the store holds the log of the replica, and the unsaved children. It is durable before the base
//     record of the copy, so a start after a crash in between completes the move or discards the file.
//   - Both are deleted once those children are saved or removed. After any recovery they stay, like a fenced replica.
//   - A child without a checkpoint has only the log file. The keys of its own children are in the store of an ancestor, so
//     it does not count as saved until they are.

const (
	// childStallTimeout is the time without a copied byte after which a replica stops waiting for its children.
	childStallTimeout     = 3 * time.Second
	replacedStoreInterval = time.Second
	replacedLogPrefix     = "log-"
	replacedLogVersion    = 1
)

// replacedLog is the content of a log file.
type replacedLog struct {
	Children   []directory.Split `json:"children"`
	BaseRecord []byte            `json:"base_record"`
	HasStore   bool              `json:"has_store"`
	// RecoveryVersion is that of the directory of the node.
	RecoveryVersion uint64 `json:"recovery_version"`
}

// childProgress has the bytes that the unsaved children of a replica have copied, and the time of their last change.
type childProgress struct {
	copiedBytes int64
	changedAt   time.Duration
}

// updateProgress reports whether the children of unsaved have copied nothing for childStallTimeout.
func (p *childProgress) updateProgress(host *Host, unsaved []directory.Split, now time.Duration) (isStalled bool) {
	var copiedBytes int64
	for _, split := range unsaved {
		if child := host.GetGroup(split.Child); child != nil {
			copiedBytes += child.GetCopiedBytes()
		}
	}
	if p.changedAt == 0 || copiedBytes != p.copiedBytes {
		*p = childProgress{copiedBytes: copiedBytes, changedAt: now}
	}
	return now-p.changedAt >= childStallTimeout
}

// mayReplaceStore reports whether a copy may be installed before the children of unsaved are saved.
func (s *splits) mayReplaceStore(unsaved []directory.Split) bool {
	g := s.group
	isLiveOther := func(voter directory.ReplicaID) bool { return voter != g.replicaID && g.isLive(voter) }
	hasIntactStore := g.getStorageState() == storageLoaded && !g.recovery.isDegraded()
	isEmpty := g.storeNumber == 0 && g.machine == nil && !s.isAwaitingParent
	// Below that level, a recovery does not use FencedDirectoryName.
	return g.host.config.GetDirectory().FeatureLevel >= directory.FeatureLevelCorrectedApply &&
		g.IsAdmitted() && g.IsRecovered() && !g.fence.isRecoveryPending() &&
		(hasIntactStore || isEmpty) && !s.hasUnsavedChildren() &&
		!g.changes.getNewestMembership().HasQuorum(isLiveOther) && s.findLastSplitIndex(unsaved) == 0
}

// saveReplacedLog writes the log file of the store of the replica. done runs on the loop, with nil unless that file is
// durable and still describes the replica.
func (s *splits) saveReplacedLog(unsaved []directory.Split, done func(*replacedLog)) {
	g := s.group
	g.drainUntilApplyPauses()
	stored := replacedLog{
		Children: unsaved, BaseRecord: g.getImage().encodeRecord(g.id).Payload, HasStore: g.storeNumber != 0,
		RecoveryVersion: g.host.config.GetDirectory().RecoveryVersion,
	}
	encoded, _ := json.Marshal(stored) // It has no failing path.
	stored.BaseRecord = nil
	last, storeNumber := g.getLastEntry(), g.storeNumber
	path := getReplacedLogPath(g.host.getFencedPath(getStoreName(g.id, storeNumber)))
	g.host.config.Workers.Post(func() {
		err := durable.CreateDirectory(g.host.config.FS, filepath.Dir(path))
		if err == nil {
			err = durable.WriteFile(g.host.config.FS, path, replacedLogVersion, encoded)
		}
		if err != nil {
			g.logger.Warn("could not save the log of a checkpoint with the keys of unsaved children", "error", err)
		}
		g.loop.executor.Post(func() {
			if !g.isDeleted() {
				g.drainUntilApplyPauses()
			}
			if err == nil && s.mayReplaceStore(unsaved) && g.getLastEntry() == last && g.storeNumber == storeNumber {
				done(&stored)
			} else {
				done(nil)
			}
		})
	})
}

func (h *Host) getFencedPath(name string) string {
	return filepath.Join(filepath.Dir(h.config.Directory), FencedDirectoryName, name)
}

func getReplacedLogPath(fencedPath string) string {
	return filepath.Join(filepath.Dir(fencedPath), replacedLogPrefix+filepath.Base(fencedPath))
}

func readReplacedLog(fileSystem filesystem.FS, fencedPath string) (stored replacedLog, _ error) {
	encoded, err := durable.ReadFile(fileSystem, getReplacedLogPath(fencedPath), replacedLogVersion)
	if err != nil {
		return stored, err
	}
	if err := json.Unmarshal(encoded, &stored); err != nil {
		return stored, fmt.Errorf("%w: the log file of %s: %w", codec.ErrCorrupt, fencedPath, err)
	}
	return stored, nil
}

// ReadReplacedRecords returns the argument of ReadLogTail for the kept checkpoint of group at path, or nil unless that is a
// replaced store with an intact log file.
func ReadReplacedRecords(fileSystem filesystem.FS, group directory.GroupID, path string) ([]wal.Record, error) {
	// A crash may have preceded the move of the store.
	stored, err := readReplacedLog(fileSystem, getFencedStorePath(path))
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, codec.ErrCorrupt) {
		return nil, nil
	}
	return []wal.Record{{Group: group, IsBase: true, Payload: stored.BaseRecord}}, err
}

// removeReplacedLog durably deletes the log file of the store with name, if it has one. It blocks.
func (h *Host) removeReplacedLog(name string) error {
	path := getReplacedLogPath(h.getFencedPath(name))
	if err := h.config.FS.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := durable.SyncDirectory(h.config.FS, filepath.Dir(path)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// adoptReplacedStores continues the replaced stores of the last start, and adds their names to usedStores.
func (h *Host) adoptReplacedStores(usedStores map[string]bool) error {
	fileNames, err := h.config.FS.List(h.getFencedPath(""))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for _, fileName := range slices.Sorted(slices.Values(fileNames)) {
		name, isLog := strings.CutPrefix(fileName, replacedLogPrefix)
		if !isLog {
			continue
		}
		if usedStores[name] || filepath.Ext(name) != "" {
			// The copy was not installed, or this is a temporary file.
			if err := h.removeReplacedLog(name); err != nil {
				return err
			}
			continue
		}
		stored, err := readReplacedLog(h.config.FS, h.getFencedPath(name))
		if errors.Is(err, codec.ErrCorrupt) {
			h.config.Logger.Warn("the log file of a kept checkpoint is corrupt, so that checkpoint is never deleted", "error", err)
		} else if err != nil {
			return err
		}
		usedStores[name] = true
		stored.BaseRecord = nil
		h.recordKeptChildren(&stored)
		h.config.Workers.Post(func() { h.keepReplacedStore(name, &stored) })
	}
	return nil
}

func (h *Host) recordKeptChildren(stored *replacedLog) {
	for _, split := range stored.Children {
		h.keptChildren.Store(split.Child, true)
	}
	if !stored.HasStore && len(stored.Children) > 0 {
		h.childrenInAncestor.Store(stored.Children[0].Parent, stored.Children)
	}
}

// isChildKept reports whether a log file names the child of split.
func (h *Host) isChildKept(split directory.Split) bool {
	_, isKept := h.keptChildren.Load(split.Child)
	return isKept
}

// needsAncestorStore reports whether group has installed its first checkpoint before children that are still unsaved.
func (h *Host) needsAncestorStore(group directory.GroupID) bool {
	children, isFound := h.childrenInAncestor.Load(group)
	return isFound && !h.areChildrenSaved(children.([]directory.Split))
}

func (h *Host) areChildrenSaved(children []directory.Split) bool {
	return !slices.ContainsFunc(children, func(split directory.Split) bool { return !h.IsChildSaved(split) })
}

// keepReplacedStore moves the store with name, and deletes it once the children of stored are saved. It runs on a worker.
func (h *Host) keepReplacedStore(name string, stored *replacedLog) {
	path, err := MoveToFencedDirectory(h.config.FS, filepath.Join(h.config.Directory, name))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		h.config.Logger.Warn("could not move a checkpoint with the keys of unsaved children", "error", err)
		h.config.Workers.PostAfter(replacedStoreInterval, func() { h.keepReplacedStore(name, stored) })
		return
	}
	if err == nil {
		h.config.Logger.Info("kept a replaced checkpoint until the children of its cell are saved", "path", path)
	}
	if len(stored.Children) > 0 {
		h.releaseReplacedStore(name, stored)
	}
}

func (h *Host) releaseReplacedStore(name string, stored *replacedLog) {
	// A recovery that reads the store is pending on this node until the directory has it, so the order of the checks matters.
	if h.areChildrenSaved(stored.Children) && !h.config.IsRecoveryPending(stored.Children[0].Child, 0) {
		isRecovered := h.config.GetDirectory().RecoveryVersion != stored.RecoveryVersion || slices.ContainsFunc(stored.Children, h.isChildRecovered)
		if isRecovered && stored.HasStore {
			return
		}
		// A log file without its store is harmless, and the next start deletes it.
		err := checkpoint.Remove(h.config.FS, h.getFencedPath(name))
		if err == nil {
			err = durable.SyncDirectory(h.config.FS, h.getFencedPath(""))
		}
		if err == nil && h.removeReplacedLog(name) == nil {
			return
		}
	}
	h.config.Workers.PostAfter(replacedStoreInterval, func() { h.releaseReplacedStore(name, stored) })
}

// isChildRecovered reports whether the replica or the tombstone of the child of split is from a later epoch than split.
func (h *Host) isChildRecovered(split directory.Split) bool {
	h.groupsMutex.Lock()
	defer h.groupsMutex.Unlock()
	epoch := h.tombstones[split.Child].GetEpoch()
	if child := h.GetGroup(split.Child); child != nil {
		epoch = max(child.replicaID.GetEpoch(), child.GetStartedEpoch())
	}
	return epoch > split.Membership.GetEpoch()
}
