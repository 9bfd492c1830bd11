package node

import (
	"errors"
	"io/fs"
	"path/filepath"
	"slices"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/consensus/multiraft"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/network/peer"
	"github.com/muralto/cutline/internal/platform/durable"
)

// divergedLogName is the WAL of diverged data, beside its checkpoints.
const divergedLogName = "log"

// errSupersededRecovery is the cause of ErrDataLost if the directory has diverged from that of a later recovery.
var errSupersededRecovery = errors.New("the root was recovered again by nodes that had missed the recovery that this node follows")

// supersededError wraps errSupersededRecovery, and has the RootRecoveryIDs of the later directory.
type supersededError struct {
	error
	laterIDs []directory.RecoveryID
}

func (e supersededError) Unwrap() error { return e.error }

// GetSupersedingRecoveryIDs returns the field of a JoinRequest to the cluster with clusterID.
func (d *Disk) GetSupersedingRecoveryIDs(clusterID string) []uint64 {
	if clusterID != d.identity.JoinClusterID {
		return nil
	}
	return d.identity.SupersedingRecoveryIDs
}

// CheckSupersedingRecoveries fails if ids, which a joining node has sent, supersede the directory of this node. It then
// leaves too: the joining node may be the only one that reaches it and has heard of the later recovery.
func (n *Node) CheckSupersedingRecoveries(ids []uint64) error {
	later := new(directory.Directory)
	for _, id := range ids {
		later.RootRecoveryIDs = append(later.RootRecoveryIDs, directory.RecoveryID(id))
	}
	if !n.GetDirectory().IsSupersededBy(later) {
		return nil
	}
	n.acceptDirectory(later)
	return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE, "%v", errSupersededRecovery)
}

// leaveSupersededRecovery makes this node join again, unless later, the directory of the later recovery, has decommissioned it.
func (n *Node) leaveSupersededRecovery(later *directory.Directory) {
	self := later.FindNodeByDisk(n.config.Disk.GetID())
	if self != nil && self.IsDecommissioned() && !later.HasReplicaOn(self.ID) {
		n.reportFailure(ErrDecommissioned)
	} else {
		n.reportDataLoss(supersededError{errSupersededRecovery, later.RootRecoveryIDs})
	}
}

// AbandonAfter is Abandon for cause, which wraps ErrDataLost. An intact disk whose older copy has run since looks like a
// rolled-back one. It may have the only copy of acknowledged writes, so its data is kept even once it is replaced.
func (d *Disk) AbandonAfter(cause error) error {
	if errors.Is(cause, peer.ErrUnknownStart) || errors.Is(cause, errSupersededRecovery) {
		d.identity.DivergedDiskIDs = append(d.identity.DivergedDiskIDs, d.GetID())
	}
	if superseded, isSuperseded := errors.AsType[supersededError](cause); isSuperseded {
		for _, id := range superseded.laterIDs {
			d.identity.SupersedingRecoveryIDs = append(d.identity.SupersedingRecoveryIDs, uint64(id))
		}
	}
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
