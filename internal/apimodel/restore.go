package apimodel

import (
	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
)

// BuildRestoreStatus describes the restore that creates cluster.
func BuildRestoreStatus(cluster *directory.Directory) *cutlinev1.RestoreStatus {
	status := &cutlinev1.RestoreStatus{
		CutOffset: cluster.GetCutOffset(), AcceptsRemainingTtl: true, AcceptsSuspendedLeases: true,
	}
	if cluster.Restore == nil {
		return status
	}
	status.Backup = cluster.Restore.Backup
	status.IsInexact = cluster.Restore.IsInexact
	status.EarliestCompletion = cluster.Restore.EarliestCompletion
	status.State = cutlinev1.RestoreState_RESTORE_STATE_COMPLETE
	if cluster.IsRestoring() {
		status.State = cutlinev1.RestoreState_RESTORE_STATE_INCOMPLETE
	}
	return status
}

var errRestoring = cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE,
	"the cluster was created for a restore, and serves no client until `cutline restore` has finished")

// CheckRestoreAccess returns an error unless a node with cluster may serve a request of attempt at the cluster time
// that getTime returns, which is 0 if it is not valid. attempt is empty unless the request belongs to a restore.
func CheckRestoreAccess(cluster *directory.Directory, attempt string, getTime func() int64) *cutlinev1.Error {
	switch isRestoring := cluster.IsRestoring(); {
	case attempt == "" && isRestoring:
		return errRestoring
	case attempt == "":
		return nil
	case !isRestoring:
		return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_CONDITION_FAILED,
			"the cluster serves clients, and accepts no request of restore attempt %.64q", attempt)
	}
	// This node may not have received the start or a renewal of attempt yet.
	if now := getTime(); attempt != cluster.Restore.Attempt || now == 0 || now >= cluster.Restore.AttemptExpiresAt {
		return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE,
			"restore attempt %.64q is not the current one on this node", attempt)
	}
	return nil
}
