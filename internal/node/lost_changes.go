package node

import (
	"encoding/json"
	"errors"
	"io/fs"
	"slices"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/platform/codec"
	"github.com/muralto/cutline/internal/platform/durable"
)

const (
	lostChangesName          = "lost-changes"
	lostChangesFormatVersion = 1
)

// lostChangeQueue holds what recoveries of the root have lost of the saved directory, until the root has merged it.
// This node may have the only copy, so the queue is durable. It belongs to diskLoop.
type lostChangeQueue struct {
	pending               []*directory.LostChanges
	isLoaded, isReporting bool
	// epoch is that of the last directory whose lost changes were added.
	epoch directory.Epoch
}

// replaceSavedDirectory saves current, after whatever that lacks of a saved directory of an earlier epoch.
func (n *Node) replaceSavedDirectory(current *directory.Directory) error {
	if epoch := current.Root.GetEpoch(); epoch > n.lostChanges.epoch {
		if err := n.enqueueLostChanges(current); err != nil {
			return err
		}
		n.lostChanges.epoch = epoch
	}
	return n.config.Disk.saveDirectory(current)
}

func (n *Node) enqueueLostChanges(current *directory.Directory) (err error) {
	saved := n.savedDirectory
	if saved == nil {
		if saved, err = n.config.Disk.loadDirectory(); err != nil {
			return err
		}
	}
	if err := n.loadLostChanges(); err != nil || saved.Root.GetEpoch() >= current.Root.GetEpoch() {
		return err
	}
	if lost := current.FindLostChanges(saved); !lost.IsEmpty() {
		return n.saveLostChanges(append(slices.Clip(n.lostChanges.pending), lost))
	}
	return nil
}

func (n *Node) loadLostChanges() error {
	queue, disk := &n.lostChanges, n.config.Disk
	if queue.isLoaded {
		return nil
	}
	encoded, err := durable.ReadFile(disk.config.FS, disk.getDataPath(lostChangesName), lostChangesFormatVersion)
	if err == nil {
		err = codec.DecodeJSON(encoded, &queue.pending)
	}
	if errors.Is(err, codec.ErrCorrupt) {
		n.config.Logger.Error("dropped the corrupt list of changes that a recovery of the root has lost", "error", err)
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	queue.isLoaded = true
	return nil
}

func (n *Node) saveLostChanges(pending []*directory.LostChanges) error {
	disk := n.config.Disk
	encoded, err := json.Marshal(pending)
	if err == nil {
		err = durable.WriteFile(disk.config.FS, disk.getDataPath(lostChangesName), lostChangesFormatVersion, encoded)
	}
	if err == nil {
		n.lostChanges.pending = pending
	}
	return err
}

// reportLostChanges sends the head of the queue to the root. The next call repeats a report that has failed.
func (n *Node) reportLostChanges() {
	queue := &n.lostChanges
	if len(queue.pending) == 0 || queue.isReporting {
		return
	}
	if queue.pending[0].Namespaces != nil && n.GetDirectory().FeatureLevel < directory.FeatureLevelNamespaces {
		// The recovery has also lost the feature level, which the root enables again.
		return
	}
	queue.isReporting = true
	n.Root.MergeLostChanges(queue.pending[0], rootCallTimeout, func(err error) {
		n.diskLoop.Post(func() {
			queue.isReporting = false
			if err == nil {
				err = n.saveLostChanges(queue.pending[1:])
			}
			if err != nil {
				n.config.Logger.Warn("could not report the changes that a recovery of the root has lost", "error", err)
			}
		})
	})
}
