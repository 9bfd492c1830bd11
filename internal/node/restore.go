package node

import (
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
)

// BeginRestore records the current time as Directory.RestoredAt, and waits until every reachable node has saved it.
// done runs once, on any goroutine.
func (n *Node) BeginRestore(
	request *cutlinev1.BeginRestoreRequest, timeout time.Duration, done func(*cutlinev1.BeginRestoreResponse, error),
) {
	if request.GetIsQuery() && !request.GetChecksNodes() {
		done(&cutlinev1.BeginRestoreResponse{Revision: n.GetDirectory().RestoredAt}, nil)
		return
	}
	if err := n.requireFeatureLevel(directory.FeatureLevelExtendedState, "expiring the times before a restore"); err != nil {
		// A client would repeat an UNAVAILABLE call until its timeout.
		done(nil, cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_INVALID, "%s", cutlinev1.FindError(err).Message))
		return
	}
	if request.GetIsQuery() {
		n.confirmRestoreTime(timeout, done)
		return
	}
	now, isValid := n.clock.GetClusterTime()
	if !isValid {
		done(nil, cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE, "the node has no valid cluster time"))
		return
	}
	deadline := n.clock.GetElapsed() + timeout
	n.Root.RecordRestoreTime(now, timeout, func(version uint64, err error) {
		if err != nil {
			done(nil, err)
			return
		}
		n.confirmOnAllNodes(version, min(deadline, n.clock.GetElapsed()+confirmationTimeout), func(pendingNodes []string) {
			done(&cutlinev1.BeginRestoreResponse{Revision: now, PendingNodes: pendingNodes}, nil)
		})
	})
}

// confirmRestoreTime waits until every reachable node has saved the Directory.RestoredAt of the root, and returns it.
func (n *Node) confirmRestoreTime(timeout time.Duration, done func(*cutlinev1.BeginRestoreResponse, error)) {
	deadline := n.clock.GetElapsed() + timeout
	// A root replica without a majority may lack the last expiry, which the client would then repeat. A negative
	// time changes nothing, and returns the committed version.
	n.Root.RecordRestoreTime(-1, timeout, func(version uint64, err error) {
		if err != nil {
			done(nil, err)
			return
		}
		n.fetchDirectory(deadline-n.clock.GetElapsed(), func(error) {
			current := n.GetDirectory()
			if current.Version < version {
				done(nil, cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE, "the node lacks version %d of the directory", version))
				return
			}
			n.confirmOnAllNodes(current.Version, min(deadline, n.clock.GetElapsed()+confirmationTimeout), func(pendingNodes []string) {
				done(&cutlinev1.BeginRestoreResponse{Revision: current.RestoredAt, PendingNodes: pendingNodes, HasCheckedNodes: true}, nil)
			})
		})
	})
}
