package node

import (
	"encoding/json"
	"errors"
	"io/fs"
	"path/filepath"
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
	if err := n.loadLostChanges(); err != nil {
		return err
	}
	added, err := n.config.Disk.listDivergedRevocations(current)
	if err != nil {
		return err
	}
	if saved.Root.GetEpoch() < current.Root.GetEpoch() {
		added = append(added, current.FindLostChanges(saved))
	}
	if added = slices.DeleteFunc(added, (*directory.LostChanges).IsEmpty); len(added) > 0 {
		return n.saveLostChanges(slices.Concat(n.lostChanges.pending, added))
	}
	return nil
}

// listDivergedRevocations returns the revocations that current lacks of each disk that this node has abandoned as diverged.
// The directory of such a disk is removed only after the new disk has saved one, and so after enqueueLostChanges.
func (d *Disk) listDivergedRevocations(current *directory.Directory) (revocations []*directory.LostChanges, _ error) {
	for _, diskID := range d.identity.DivergedDiskIDs {
		abandoned, err := d.readSavedDirectory(diskID)
		switch {
		case errors.Is(err, fs.ErrNotExist):
			continue
		case errors.Is(err, codec.ErrCorrupt):
			d.config.Logger.Error("dropped the revocations of an abandoned disk, whose directory is corrupt", "disk_id", diskID, "error", err)
			continue
		case err != nil:
			return nil, err
		}
		isSuperseded := current.HasDivergedFrom(abandoned) || abandoned.Root.GetEpoch() < current.Root.GetEpoch()
		if !isSuperseded || abandoned.ClusterID != current.ClusterID {
			continue
		}
		unreported, err := d.readLostChanges(diskID)
		if err != nil {
			return nil, err
		}
		for _, lost := range unreported {
			abandoned.MergeLostChanges(lost)
		}
		revocations = append(revocations, current.FindLostRevocations(abandoned))
	}
	return revocations, nil
}

func (n *Node) loadLostChanges() (err error) {
	queue, disk := &n.lostChanges, n.config.Disk
	if !queue.isLoaded {
		queue.pending, err = disk.readLostChanges(disk.GetID())
		queue.isLoaded = err == nil
	}
	return err
}

// readLostChanges returns the queue in the data with diskID.
func (d *Disk) readLostChanges(diskID string) (pending []*directory.LostChanges, _ error) {
	encoded, err := durable.ReadFile(d.config.FS, filepath.Join(d.getPath(dataPrefix+diskID), lostChangesName), lostChangesFormatVersion)
	if err == nil {
		err = codec.DecodeJSON(encoded, &pending)
	}
	if errors.Is(err, codec.ErrCorrupt) {
		d.config.Logger.Error("dropped the corrupt list of changes that a recovery of the root has lost", "error", err)
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	return pending, nil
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
