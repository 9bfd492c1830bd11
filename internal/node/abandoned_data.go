package node

import (
	"cmp"
	"errors"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/consensus/multiraft"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/platform/codec"
	"github.com/muralto/cutline/internal/platform/durable"
	"github.com/muralto/cutline/internal/storage/checkpoint"
)

// abandonedDataDelay is how long disk space must be short before abandoned data is freed. It exceeds cut.LagThreshold,
// so a cell that is not lagging then has committed an entry without the abandoned replica.
const abandonedDataDelay = 10 * time.Second

// setJoinTarget makes i join the cluster of known, the directory of the data with diskID.
func (i *identity) setJoinTarget(known *directory.Directory, diskID string) {
	i.JoinEndpoints, i.JoinClusterID = nil, known.ClusterID
	for _, other := range known.Nodes {
		if other.DiskID != diskID && !other.Retired {
			i.JoinEndpoints = append(i.JoinEndpoints, other.ClientAddress)
		}
	}
}

// recoverJoinTarget takes the cluster of a lost identity file from the newest readable directory, if there is one.
func (d *Disk) recoverJoinTarget() error {
	names, err := d.config.FS.List(d.config.Path)
	slices.Sort(names)
	var newest *directory.Directory
	for _, name := range names {
		diskID, isData := strings.CutPrefix(name, dataPrefix)
		if !isData {
			continue
		}
		known, err := d.readSavedDirectory(diskID)
		if err == nil && (newest == nil || cmp.Or(cmp.Compare(known.CreatedAt, newest.CreatedAt), cmp.Compare(known.Version, newest.Version)) > 0) {
			newest = known
			d.identity.setJoinTarget(known, diskID)
		}
	}
	return err
}

// readSavedDirectory returns the last directory in the data with diskID.
func (d *Disk) readSavedDirectory(diskID string) (*directory.Directory, error) {
	encoded, err := durable.ReadFile(d.config.FS, filepath.Join(d.getPath(dataPrefix+diskID), "directory"), formatVersion)
	if err != nil {
		return nil, err
	}
	return directory.Decode(encoded)
}

// removeReplacedData deletes abandoned data that no group of current counts on. The WAL stays with the fenced
// checkpoints, because it has their last writes.
func (d *Disk) removeReplacedData(current *directory.Directory) error {
	return d.visitAbandonedData(current, func(former directory.NodeID, path string) error {
		groupsPath := filepath.Join(path, groupsName)
		if err := d.removeReplacedStoresOf(former, groupsPath, current); err != nil || current.HasReplicaOn(former) {
			return err
		}
		fencedNames, err := d.config.FS.List(filepath.Join(path, multiraft.FencedDirectoryName))
		switch {
		case err != nil && !errors.Is(err, fs.ErrNotExist):
			return err
		case len(fencedNames) > 0:
			return d.config.FS.RemoveAll(groupsPath)
		default:
			return d.config.FS.RemoveAll(path)
		}
	})
}

// removeReplacedStores deletes each abandoned checkpoint whose group has replaced that replica. The copies
// of the other groups may need its space.
func (d *Disk) removeReplacedStores(current *directory.Directory) error {
	return d.visitAbandonedData(current, func(former directory.NodeID, path string) error {
		return d.removeReplacedStoresOf(former, filepath.Join(path, groupsName), current)
	})
}

// visitAbandonedData calls visit for the data of each retired node, unless a recovery is still reading it.
func (d *Disk) visitAbandonedData(current *directory.Directory, visit func(former directory.NodeID, path string) error) error {
	names, err := d.config.FS.List(d.config.Path)
	for _, name := range names {
		diskID, isData := strings.CutPrefix(name, dataPrefix)
		former := current.FindNodeByDisk(diskID)
		if isData && diskID != d.GetID() && former != nil && former.Retired && !isReadByRecovery(current, diskID) {
			err = errors.Join(err, visit(former.ID, d.getPath(name)))
		}
	}
	return err
}

// discardStore deletes the abandoned checkpoint at path, whose cell is in epoch. If the checkpoint is of an earlier
// epoch, it may have the only copy of acknowledged writes, and is kept like that of a fenced replica.
func (d *Disk) discardStore(path string, epoch directory.Epoch) error {
	if epoch == 0 {
		return d.config.FS.RemoveAll(path)
	}
	store, err := checkpoint.Open(d.config.FS, path)
	if err != nil && !errors.Is(err, codec.ErrCorrupt) {
		return err
	}
	if err == nil {
		version := store.Acquire()
		isReplaced := version.Manifest.Membership.GetEpoch() >= epoch
		version.Release()
		store.Close()
		if isReplaced {
			return d.config.FS.RemoveAll(path)
		}
	}
	fencedPath, err := multiraft.MoveToFencedDirectory(d.config.FS, path)
	if err == nil {
		d.config.Logger.Warn("kept the data of an abandoned replica, because its cell was recovered", "path", fencedPath)
	}
	return err
}

func (d *Disk) removeReplacedStoresOf(former directory.NodeID, groupsPath string, current *directory.Directory) error {
	names, err := d.config.FS.List(groupsPath)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	storeNames := map[directory.GroupID][]string{}
	for _, name := range names {
		if id, isValid := parseStoreName(name); isValid {
			storeNames[id] = append(storeNames[id], name)
		}
	}
	// The rows of a cell without a checkpoint may be in that of its parent, which precedes it in key order.
	isNeeded := false
	for _, cell := range slices.Backward(current.Cells) {
		isNeeded = isNeeded || cell.Membership.HasNode(former)
		for _, name := range storeNames[cell.ID] {
			if !isNeeded {
				err = errors.Join(err, d.discardStore(filepath.Join(groupsPath, name), cell.Membership.GetEpoch()))
			}
		}
		isNeeded = isNeeded && len(storeNames[cell.ID]) == 0
	}
	return err
}

// freeAbandonedData deletes abandoned replicas before they are replaced, if their replacements lack disk space. It keeps
// those of each cell that commits nothing, because they may be the last copies. It runs on diskLoop.
func (n *Node) freeAbandonedData() {
	if !n.GetUsage().IsDiskLow && !slices.ContainsFunc(n.Host.ListGroups(), (*multiraft.Group).LacksSpace) {
		n.shortageTime = 0
		return
	}
	n.shortageTime += diskUpdateInterval
	if n.shortageTime < abandonedDataDelay {
		return
	}
	n.shortageTime = 0
	if !n.config.Disk.hasAbandonedData() {
		return
	}
	// A majority of the root confirms this cut.
	n.Root.GetCut(&cutlinev1.GetCutRequest{RequireCurrent: true}, rootCallTimeout, func(latest *cutlinev1.Cut, err error) {
		n.diskLoop.Post(func() {
			if err == nil {
				err = n.config.Disk.removeReplacedData(n.omitCommittingGroups(latest))
			}
			if err != nil {
				n.config.Logger.Warn("could not free the space of abandoned data", "error", err)
			}
		})
	})
}

// omitCommittingGroups returns the directory without the members of the root, and of the cells that have a majority and
// do not lag in latest.
func (n *Node) omitCommittingGroups(latest *cutlinev1.Cut) *directory.Directory {
	remaining := n.GetDirectory().Clone()
	remaining.Root = directory.Membership{}
	for index := range remaining.Cells {
		cell := &remaining.Cells[index]
		isLagging := slices.ContainsFunc(latest.Lagging, func(lagging *cutlinev1.RangePosition) bool {
			return cell.Range.Overlaps(keyspace.Range{Start: lagging.Start, End: lagging.End})
		})
		if !isLagging && n.hasResponsiveMajority(cell.Membership) {
			cell.Membership = directory.Membership{Generation: cell.Membership.Generation}
		}
	}
	return remaining
}

func (d *Disk) hasAbandonedData() bool {
	names, _ := d.config.FS.List(d.config.Path)
	return slices.ContainsFunc(names, func(name string) bool {
		return strings.HasPrefix(name, dataPrefix) && name != dataPrefix+d.GetID()
	})
}
