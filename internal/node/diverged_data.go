package node

import (
	"errors"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/muralto/cutline/internal/consensus/multiraft"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/network/peer"
	"github.com/muralto/cutline/internal/platform/durable"
)

// divergedLogName is the WAL of diverged data, beside its checkpoints.
const divergedLogName = "log"

// AbandonAfter is Abandon for cause, which wraps ErrDataLost. An intact disk whose older copy has run since looks like a
// rolled-back one. It may have the only copy of acknowledged writes, so its data is kept even once it is replaced.
func (d *Disk) AbandonAfter(cause error) error {
	if errors.Is(cause, peer.ErrUnknownStart) {
		return d.abandonDivergedData()
	}
	return d.Abandon()
}

func (d *Disk) abandonDivergedData() error {
	d.identity.DivergedDiskIDs = append(d.identity.DivergedDiskIDs, d.GetID())
	return d.Abandon()
}

// preserveDivergedData moves the diverged data whose replicas are all replaced to multiraft.FencedDirectoryName. It
// returns current without the disks whose data has not moved, so that removeReplacedData passes over them.
func (d *Disk) preserveDivergedData(current *directory.Directory) (_ *directory.Directory, err error) {
	remaining := *current
	for _, diskID := range d.identity.DivergedDiskIDs {
		former := current.FindNodeByDisk(diskID)
		if former == nil {
			continue
		}
		if former.Retired && !current.HasReplicaOn(former.ID) && !isReadByRecovery(current, diskID) {
			moveErr := d.moveToFencedDirectory(diskID)
			if err = errors.Join(err, moveErr); moveErr == nil {
				continue
			}
		}
		remaining.Nodes = slices.Clone(remaining.Nodes)
		remaining.GetNode(former.ID).DiskID = ""
	}
	return &remaining, err
}

func (d *Disk) getDivergedPath(diskID string) string {
	return filepath.Join(d.getPath(multiraft.FencedDirectoryName), diskID)
}

// moveToFencedDirectory may be repeated, after a crash too.
func (d *Disk) moveToFencedDirectory(diskID string) error {
	fileSystem, source := d.config.FS, d.getPath(dataPrefix+diskID)
	if _, err := fileSystem.Stat(source); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	target := d.getDivergedPath(diskID)
	if err := durable.CreateDirectory(fileSystem, filepath.Dir(target)); err != nil {
		return err
	}
	for _, move := range [][2]string{{groupsName, target}, {logName, filepath.Join(target, divergedLogName)}} {
		if err := fileSystem.Rename(filepath.Join(source, move[0]), move[1]); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		if err := durable.SyncDirectory(fileSystem, filepath.Dir(move[1])); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	d.config.Logger.Warn("kept the data of a disk whose history may have diverged; delete it once you no longer need it", "path", target)
	return nil
}
