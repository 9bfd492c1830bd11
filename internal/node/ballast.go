package node

import (
	"slices"
	"time"

	"github.com/muralto/cutline/internal/consensus/multiraft"
	"github.com/muralto/cutline/internal/storage/volume"
)

const (
	// minBallastBytes is the part of the ballast for manifests.
	minBallastBytes = 8 << 20
	// The growth of the ballast leaves half of the disk reserve free, up to maxBallastMarginBytes.
	maxBallastMarginBytes = 64 << 20
	// After a start, the sizes of the replicas are unknown until their first maintenance. A ballast that shrank
	// meanwhile could not grow again on a full disk.
	ballastShrinkDelay = 5 * time.Second
	// On average, resizeBallast measures at most maxRewriteScanCount replicas in each call.
	maxRewriteScanCount = 256
)

// resizeBallast preallocates the space in which the largest replica can be rewritten on a full disk.
func (n *Node) resizeBallast() {
	dataVolume, hasBallast := n.config.Disk.config.FS.(*volume.Volume)
	if !hasBallast {
		return
	}
	n.rewriteScanCredit += maxRewriteScanCount
	if n.rewriteScanCredit >= len(n.Host.ListGroups()) || n.servingTime < ballastShrinkDelay {
		n.rewriteScanCredit = 0
		n.maxRewriteBytes = n.Replicas.GetMaxRewriteBytes()
	}
	resize := dataVolume.ResizeBallast
	if n.servingTime < ballastShrinkDelay {
		resize = dataVolume.ExtendBallast
		if !slices.ContainsFunc(n.Host.ListGroups(), hasUnknownSize) {
			n.servingTime += budgetInterval
		}
	}
	minFreeBytes := min(n.config.Budgets.DiskReserveBytes/2, maxBallastMarginBytes)
	if err := resize(minBallastBytes+n.maxRewriteBytes, minFreeBytes); err != nil {
		n.config.Logger.Warn("could not resize the ballast", "error", err)
	}
}

// hasUnknownSize is false for a replica that awaits a copy: it has nothing to rewrite, and the copy may need the space of the ballast.
func hasUnknownSize(group *multiraft.Group) bool {
	return !group.IsServing() && !group.IsAwaitingCopy()
}

// releaseBallast frees the ballast of abandoned data for the WAL and the copies that replace that data.
func (d *Disk) releaseBallast() {
	if dataVolume, hasBallast := d.config.FS.(*volume.Volume); hasBallast {
		if err := dataVolume.ResizeBallast(0, 0); err != nil {
			d.config.Logger.Warn("could not release the ballast", "error", err)
		}
	}
}
