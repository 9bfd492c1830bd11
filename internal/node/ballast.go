package node

import "github.com/muralto/cutline/internal/storage/volume"

const (
	// minBallastBytes is the part of the ballast for manifests.
	minBallastBytes = 8 << 20
	// The growth of the ballast leaves half of the disk reserve free, up to maxBallastMarginBytes.
	maxBallastMarginBytes = 64 << 20
)

// resizeBallast preallocates the space in which the largest replica can be rewritten on a full disk.
func (n *Node) resizeBallast() {
	dataVolume, hasBallast := n.config.Disk.config.FS.(*volume.Volume)
	if !hasBallast {
		return
	}
	minFreeBytes := min(n.config.Budgets.DiskReserveBytes/2, maxBallastMarginBytes)
	if err := dataVolume.ResizeBallast(minBallastBytes+n.Replicas.GetMaxRewriteBytes(), minFreeBytes); err != nil {
		n.config.Logger.Warn("could not resize the ballast", "error", err)
	}
}
