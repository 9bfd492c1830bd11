package node

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/platform/codec"
	"github.com/muralto/cutline/internal/platform/durable"
)

// Two recoveries of the root that miss each other create two clusters, and each may have acknowledged writes that the other
// lacks. They must not both serve, and only an operator can give up the writes of one:
//
//  1. A node that learns of a later such recovery stops, and stores SupersededFileName beside its intact data.
//  2. While that file exists, the node serves nothing, also after a restart. It tells the other nodes of its directory.
//  3. With AbandonFileName, it joins the later cluster as a new node, and its replicas become kept checkpoints.
//
// The operator can instead stop the later cluster, and delete SupersededFileName. Wrong clocks therefore lose nothing.
//
// The same holds for a node with a replica from a recovery of a cell that the recovered root has missed. The former voters of
// that cell may have served again, so either history may have writes that the other lacks.

const (
	// SupersededFileName is in the data of a disk ID.
	SupersededFileName = "SUPERSEDED"
	// AbandonFileName is created by an operator, in the data directory.
	AbandonFileName = "CONFIRM_ABANDON"
)

// SupersededError means that the directory of the node has diverged from that of a later recovery of the root.
type SupersededError struct {
	// LaterIDs are the RootRecoveryIDs of that directory.
	LaterIDs []directory.RecoveryID `json:"later_ids"`
	// DivergedAt is the time of the first recovery of this node that it lacks, in Unix microseconds.
	DivergedAt int64 `json:"diverged_at"`
}

func (e *SupersededError) Error() string {
	return fmt.Sprintf("the root was recovered by nodes that had missed an earlier recovery at %s, so they may lack any write that this "+
		"node's cluster has acknowledged since; to give those up and join them, create the file %s in the data directory; "+
		"or stop those nodes for good, delete data-*/%s and restart this one",
		time.UnixMicro(e.DivergedAt).UTC().Format(time.RFC3339), AbandonFileName, SupersededFileName)
}

// ListLaterIDs returns JoinRequest.SupersedingRecoveryIds.
func (e *SupersededError) ListLaterIDs() (ids []uint64) {
	for _, id := range e.LaterIDs {
		ids = append(ids, uint64(id))
	}
	return ids
}

// CheckSupersedingRecoveries fails if ids, which a superseded node has sent, supersede the directory of this node. It then
// stops too: the sender may be the only one that reaches it and has heard of the later recovery.
func (n *Node) CheckSupersedingRecoveries(ids []uint64) error {
	later := new(directory.Directory)
	for _, id := range ids {
		later.RootRecoveryIDs = append(later.RootRecoveryIDs, directory.RecoveryID(id))
	}
	if !n.GetDirectory().IsSupersededBy(later) {
		return nil
	}
	n.acceptDirectory(later)
	return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE, "this node follows a superseded recovery of the root")
}

// stopSupersededNode is step 1, unless later, the directory of the later recovery, has decommissioned this node.
func (n *Node) stopSupersededNode(later *directory.Directory, divergedAt int64) {
	self := later.FindNodeByDisk(n.config.Disk.GetID())
	if self != nil && self.IsDecommissioned() && !later.HasReplicaOn(self.ID) {
		n.reportFailure(ErrDecommissioned)
		return
	}
	n.reportFailure(&SupersededError{LaterIDs: later.RootRecoveryIDs, DivergedAt: divergedAt})
}

// findMissedCellRecovery returns the time of the first recovery of a local replica that later lacks, if that has a new
// recovery of the root, may have continued the cell without that replica, and has not reported its writes as lost.
// Otherwise it returns 0.
func (n *Node) findMissedCellRecovery(later *directory.Directory) (divergedAt int64) {
	own := n.GetDirectory()
	if later.Root.GetEpoch() <= own.Root.GetEpoch() || later.FeatureLevel < directory.FeatureLevelLineages {
		return 0
	}
	laterForks := later.Forks.Subtract(own.Forks)
	for _, fork := range own.Forks.Subtract(later.Forks) {
		for _, cell := range slices.Concat([]directory.Cell{own.Cells[own.FindCellIndex(fork.Keys.Start)]}, own.ListCellsInside(fork.Keys)) {
			// The writes of the replica follow its own lost interval.
			isReported := slices.ContainsFunc(laterForks.SelectRange(cell.Range), func(other directory.Fork) bool {
				return other.Epoch > fork.Epoch && other.LostAfter <= own.FindLostThrough(cell.Range)
			})
			// A node with a replica of the fork has given up its former one.
			former := later.Cells[later.FindCellIndex(cell.Range.Start)].Membership
			mayHaveServed := former.GetEpoch() > fork.Epoch || (former.GetEpoch() < fork.Epoch &&
				former.HasQuorum(func(voter directory.ReplicaID) bool { return !cell.Membership.HasNode(voter.GetNode()) }))
			if group := n.Host.GetGroup(cell.ID); group != nil && group.GetStartedEpoch() >= fork.Epoch && mayHaveServed && !isReported {
				forkedAt := max(fork.LostAfter, own.CreatedAt, 1)
				divergedAt = min(forkedAt, cmp.Or(divergedAt, forkedAt))
			}
		}
	}
	return divergedAt
}

// MarkSuperseded stores SupersededFileName.
func (d *Disk) MarkSuperseded(cause *SupersededError) error {
	encoded, err := json.Marshal(cause)
	if err != nil {
		return err
	}
	return durable.WriteFile(d.config.FS, d.getDataPath(SupersededFileName), formatVersion, encoded)
}

// FindSupersededMark returns the argument of MarkSuperseded. If there is none, it returns nil, and deletes AbandonFileName,
// which would otherwise give up later writes.
func (d *Disk) FindSupersededMark() (*SupersededError, error) {
	cause := new(SupersededError)
	encoded, err := durable.ReadFile(d.config.FS, d.getDataPath(SupersededFileName), formatVersion)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil, d.removeAbandonFile()
	case errors.Is(err, codec.ErrCorrupt):
		// Its existence suffices to keep the node stopped.
		return cause, nil
	case err != nil:
		return nil, err
	}
	return cause, json.Unmarshal(encoded, cause)
}

// AbandonIfConfirmed is step 3, if AbandonFileName exists.
func (d *Disk) AbandonIfConfirmed(cause *SupersededError) (isAbandoned bool, _ error) {
	if _, err := d.config.FS.Stat(d.getPath(AbandonFileName)); errors.Is(err, fs.ErrNotExist) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	d.identity.SupersedingRecoveryIDs = cause.ListLaterIDs()
	if err := d.abandonDivergedData(); err != nil {
		return false, err
	}
	return true, d.removeAbandonFile()
}

func (d *Disk) removeAbandonFile() error {
	path := d.getPath(AbandonFileName)
	if _, err := d.config.FS.Stat(path); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return errors.Join(d.config.FS.RemoveAll(path), durable.SyncDirectory(d.config.FS, d.config.Path))
}

// GetSupersedingRecoveryIDs returns the field of a JoinRequest to the cluster with clusterID.
func (d *Disk) GetSupersedingRecoveryIDs(clusterID string) []uint64 {
	if clusterID != d.identity.JoinClusterID {
		return nil
	}
	return d.identity.SupersedingRecoveryIDs
}

// ListKnownEndpoints returns the cluster of the saved directory, and the client addresses of its other nodes.
func (d *Disk) ListKnownEndpoints() (clusterID string, endpoints []string, _ error) {
	known, err := d.loadDirectory()
	if err != nil {
		return "", nil, err
	}
	var target identity
	target.setJoinTarget(known, d.GetID())
	return target.JoinClusterID, target.JoinEndpoints, nil
}
