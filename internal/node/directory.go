package node

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/muralto/cutline/internal/consensus/multiraft"
	"github.com/muralto/cutline/internal/model/cut"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/platform/codec"
	"github.com/muralto/cutline/internal/platform/filesystem"
)

const (
	diskUpdateInterval = 500 * time.Millisecond
	// saveIntervalPerCell gives 12 s at 2,400 cells, or about 60 kB/s.
	saveIntervalPerCell = 5 * time.Millisecond
	rootCallTimeout     = 5 * time.Second
)

// handleSync is a root.SyncHandler. Without the root, the node keeps its directory and collects no history.
func (n *Node) handleSync(current *directory.Directory, retention *cut.Retention, err error) {
	n.controlLoop.Post(func() {
		defer n.requestReinstatement()
		if errors.Is(err, codec.ErrNewerFormat) {
			// The node would otherwise keep its outdated grants and routes for good.
			n.reportFailure(err)
		}
		if err != nil {
			n.searchRecoveredRoot()
			return
		}
		n.Replicas.SetRetention(retention)
		n.reconcileFeatureLevel(cmp.Or(current, n.GetDirectory()))
		if current != nil {
			n.setDirectory(current)
		}
	})
}

// acceptDirectory adopts current if it is newer. It is safe for concurrent use.
func (n *Node) acceptDirectory(current *directory.Directory) {
	n.controlLoop.Post(func() { n.setDirectory(current) })
}

// setDirectory runs on controlLoop.
func (n *Node) setDirectory(current *directory.Directory) {
	if own := n.GetDirectory(); own.HasDivergedFrom(current) {
		if own.IsSupersededBy(current) {
			n.stopSupersededNode(current, own.FindFirstRecoveryMissingFrom(current).GetTime())
		}
		return
	}
	if divergedAt := n.findMissedCellRecovery(current); divergedAt != 0 {
		n.stopSupersededNode(current, divergedAt)
		return
	}
	self := current.GetNode(n.endpoint.GetNodeID())
	if current.Version <= n.GetDirectory().Version || self == nil {
		return
	}
	if self.DiskID != n.GetDirectory().GetNode(self.ID).DiskID {
		n.reportDataLoss(fmt.Errorf("a recovery of the root has lost the join of node %d", self.ID))
		return
	}
	if err := n.checkRetirement(current); err != nil {
		n.reportFailure(err)
		return
	}
	if err := n.checkFeatureLevel(current); err != nil {
		n.reportFailure(err)
		return
	}
	if current.FeatureLevel > n.GetDirectory().FeatureLevel {
		n.config.Logger.Info("the cluster has enabled a feature level", "feature_level", current.FeatureLevel)
	}
	// The replicas must see their fences before the endpoint lets them vouch for each other.
	n.followRecoveries(current)
	n.endpoint.SetDirectory(current)
	n.Gateway.SetDirectory(current)
	n.Replicas.ObserveRecoveries(current)
	n.Replicas.SetKeyGroups(current.GetKeyGroups())
	n.updateDrained(current)
	if previous := n.directory.Swap(current); current.RecoveryVersion > previous.RecoveryVersion {
		// The source of a recovered cell waits for this.
		n.diskLoop.Post(n.updateDisk)
	}
	n.quotas.UpdateLimits()
	n.Archive.FollowDirectory(current)
	n.requestReinstatement()
}

// updateDisk saves a new directory, and accepts a restored disk once every replica has recovered.
func (n *Node) updateDisk() { n.updateDiskUnless(func(*directory.Directory) bool { return false }) }

// updateDiskLazily is updateDisk with a bound on the rate at which splits and moves rewrite a
// large directory. Its cells are only hints.
func (n *Node) updateDiskLazily() {
	n.updateDiskUnless(func(current *directory.Directory) bool {
		return n.savedDirectory != nil && n.clock.GetElapsed()-n.savedAt < time.Duration(len(current.Cells))*saveIntervalPerCell && current.DiffersOnlyInCells(n.savedDirectory)
	})
	n.reportLostChanges()
	n.checkConfirmation()
	n.freeAbandonedData()
	n.upgradeLogManifest()
}

// upgradeLogManifest lets a node go back to release 0.4 after its peers of that release have refused it.
func (n *Node) upgradeLogManifest() {
	if n.GetDirectory().FeatureLevel >= directory.FeatureLevelCorrectedApply {
		n.log.PadManifest()
	}
}

func (n *Node) updateDiskUnless(mayDefer func(current *directory.Directory) bool) {
	disk := n.config.Disk
	var err error
	if current := n.GetDirectory(); current.Version != n.savedVersion && !mayDefer(current) {
		if err = n.replaceSavedDirectory(current); err == nil {
			n.savedVersion, n.savedDirectory, n.savedAt = current.Version, current, n.clock.GetElapsed()
			n.directoryOnDisk.Store(current)
			removable, moveErr := disk.preserveDivergedData(current)
			err = errors.Join(moveErr, disk.removeReplacedData(removable), disk.upgradeIdentity(current))
		} else if filesystem.IsNoSpace(err) {
			// The next attempt may need the space of the replaced data.
			err = errors.Join(err, disk.removeReplacedStores(current))
		}
	} else if disk.isRestored && !slices.ContainsFunc(n.Host.ListGroups(), func(group *multiraft.Group) bool { return !group.IsRecovered() }) {
		if err = disk.saveIdentity(disk.identity); !disk.isRestored {
			n.Host.AcceptCopy()
		}
	}
	if err != nil {
		n.config.Logger.Warn("could not update the data directory", "error", err)
	}
}
