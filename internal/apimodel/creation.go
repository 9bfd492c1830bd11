package apimodel

import (
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
)

// CheckExistedAt returns an EXPIRED error if revision, the value of the request field name, precedes
// the creation or the restore of the cluster. Such a revision belongs to another cluster, such as the source of a
// restore, and the empty state of this one would be a wrong answer. Revision 0 is accepted: it names
// the state before the first write, and no time.
func CheckExistedAt(cluster *directory.Directory, name string, revision int64) *cutlinev1.Error {
	event, startTime := "created", cluster.CreatedAt
	if restoreTime := cluster.GetRestoreTime(); restoreTime > startTime {
		event, startTime = "restored", restoreTime
	}
	if revision <= 0 || revision >= startTime {
		return nil
	}
	return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_EXPIRED,
		"%s %d is not retained: this cluster was %s later, at %d (%s)",
		name, revision, event, startTime, time.UnixMicro(startTime).UTC().Format(time.RFC3339))
}

// CheckCutExisted returns an EXPIRED error if the cut with number precedes the restore that created the cluster.
// Number 0 names no cut, and is accepted.
func CheckCutExisted(cluster *directory.Directory, number uint64) *cutlinev1.Error {
	if firstCut := cluster.GetFirstCut(0); number != 0 && number < firstCut {
		return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_EXPIRED,
			"cut %d is not retained: this cluster was restored later, and its first cut is %d", number, firstCut)
	}
	return nil
}
