package apimodel

import (
	"fmt"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
)

// NewInDoubtError returns the error of a read that needs the outcome of a transaction on key. It names the cell of
// homeKey in cluster, which may be nil, but not homeKey, which the caller may have no grant to read. isProgressing is
// that of history.InDoubtKey.
func NewInDoubtError(cluster *directory.Directory, key, homeKey []byte, isProgressing bool) *cutlinev1.Error {
	if keyspace.FindNamespacePrefix(homeKey) != nil {
		refusal := cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE, "key %q awaits the last step of a large etcd deletion", key)
		if isProgressing {
			refusal.Reason = cutlinev1.ErrorReason_ERROR_REASON_ETCD_DELETION_RUNNING
		}
		return refusal
	}
	home := "its home"
	if cluster != nil {
		cell := &cluster.Cells[cluster.FindCellIndex(homeKey)]
		home = fmt.Sprintf("its home, cell %d in region %s", cell.ID, cell.Region)
	}
	return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE,
		"key %q is in doubt: a transaction awaits the decision of %s", key, home)
}
