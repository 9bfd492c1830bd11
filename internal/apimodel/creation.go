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
	if cluster.RestoredAt > startTime {
		event, startTime = "restored", cluster.RestoredAt
	}
	if revision <= 0 || revision >= startTime {
		return nil
	}
	return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_EXPIRED,
		"%s %d is not retained: this cluster was %s later, at %d (%s)",
		name, revision, event, startTime, time.UnixMicro(startTime).UTC().Format(time.RFC3339))
}
