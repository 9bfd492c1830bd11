package node

import (
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/apimodel"
	"github.com/muralto/cutline/internal/root/state"
)

const (
	maxRestoreIDBytes = 64
	// maxSourceCutOffset leaves room for the time and for all epochs in a signed cut number.
	maxSourceCutOffset = 1 << 62
)

// UpdateRestore commits a step of the restore that creates the cluster. After the first and the last step it waits
// until the reachable nodes have the result, but no step depends on a node. done runs once, on any goroutine.
func (n *Node) UpdateRestore(
	authorID uint32, request *cutlinev1.UpdateRestoreRequest, timeout time.Duration,
	done func(*cutlinev1.RestoreStatus, error),
) {
	if err := n.checkRestoreRequest(request); err != nil {
		done(nil, err)
		return
	}
	change := state.RestoreChange{
		Attempt: request.Attempt, Backup: request.Backup, AfterRevision: request.AfterRevision, SourceCutOffset: request.SourceCutOffset,
		Begins:   request.Step == cutlinev1.RestoreStep_RESTORE_STEP_BEGIN,
		Finishes: request.Step == cutlinev1.RestoreStep_RESTORE_STEP_FINISH,
	}
	change.IsInexact = request.IsInexact
	deadline := n.clock.GetElapsed() + timeout
	n.Root.ChangeRestore(authorID, change, timeout, func(version uint64, err error) {
		if err != nil {
			done(nil, err)
			return
		}
		deadline = min(deadline, n.clock.GetElapsed()+confirmationTimeout)
		n.confirmDirectory(n.endpoint.GetNodeID(), version, minConfirmationDelay, deadline, func(bool) {
			current := n.GetDirectory()
			switch {
			case current.Version < version:
				done(nil, cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN, "the node lacks version %d of the directory", version))
			case change.Begins || !current.IsRestoring():
				n.confirmOnAllNodes(current.Version, deadline, func([]string) { done(apimodel.BuildRestoreStatus(current), nil) })
			default:
				done(apimodel.BuildRestoreStatus(current), nil)
			}
		})
	})
}

func (n *Node) checkRestoreRequest(request *cutlinev1.UpdateRestoreRequest) *cutlinev1.Error {
	const invalid = cutlinev1.ErrorCode_ERROR_CODE_INVALID
	isValidID := func(id string) bool { return id != "" && len(id) <= maxRestoreIDBytes }
	switch {
	case request.Step < cutlinev1.RestoreStep_RESTORE_STEP_BEGIN || request.Step > cutlinev1.RestoreStep_RESTORE_STEP_FINISH:
		return cutlinev1.Errorf(invalid, "step is %d; it must be a RestoreStep", request.Step)
	case !isValidID(request.Attempt) || !isValidID(request.Backup):
		return cutlinev1.Errorf(invalid, "attempt and backup have %d and %d bytes; each must have 1 to %d",
			len(request.Attempt), len(request.Backup), maxRestoreIDBytes)
	case request.SourceCutOffset > maxSourceCutOffset:
		return cutlinev1.Errorf(invalid, "source_cut_offset is %d; the limit is 2^62", request.SourceCutOffset)
	case n.GetDirectory().Restore == nil:
		// Such a cluster may also be below directory.FeatureLevelRestoredClusters.
		return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_CONDITION_FAILED, "the cluster was not created for a restore")
	}
	return nil
}
