package node

import (
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
)

// FinalizeUpgrade serves that call of the API. done runs once, on any goroutine.
//
//  1. The node fetches a directory that has every acknowledged join.
//  2. It asks each node of that directory for its release, and refuses the call unless all answer with the same level.
//  3. One root entry enables that level.
//
// A node that joins or starts with the previous release after step 2 stops when it learns of the level, and keeps its data.
func (n *Node) FinalizeUpgrade(authorID uint32, timeout time.Duration, done func(*cutlinev1.UpgradeStatus, error)) {
	deadline := n.clock.GetElapsed() + timeout
	n.controlLoop.Post(func() {
		n.fetchConfirmedDirectory(func(err error) {
			if err != nil {
				done(nil, err)
				return
			}
			n.Gateway.GetStatus(deadline-n.clock.GetElapsed(), func(status *cutlinev1.Status, err error) {
				switch upgrade := status.GetUpgrade(); {
				case err != nil || upgrade.Finalized:
					done(upgrade, err)
				case upgrade.ReadyToFinalize:
					n.enableSupportedLevel(authorID, deadline-n.clock.GetElapsed(), done)
				default:
					done(nil, cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_CONDITION_FAILED,
						"the upgrade cannot be finalized yet: %s", upgrade.PendingStep))
				}
			})
		})
	})
}

func (n *Node) enableSupportedLevel(authorID uint32, timeout time.Duration, done func(*cutlinev1.UpgradeStatus, error)) {
	level := n.getSupportedFeatureLevel()
	n.Root.FinalizeUpgrade(level, authorID, timeout, func(enabled *directory.Directory, err error) {
		n.controlLoop.Post(func() {
			if err != nil {
				done(nil, err)
				return
			}
			// A status reports the highest level that any node knows, so each later one shows the result.
			n.setDirectory(enabled)
			done(&cutlinev1.UpgradeStatus{Finalized: true, FeatureLevel: uint32(level)}, nil)
		})
	})
}
