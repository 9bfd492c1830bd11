package apimodel

import (
	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/record"
)

// SetChange sets change, which is empty, to version, whose key and value it borrows. getName names a principal ID.
func SetChange(change *cutlinev1.Change, version *record.Record, getName func(uint32) string) {
	change.Key, change.Revision, change.Deleted = version.Key, version.Revision, version.Deleted
	change.CreateRevision, change.Version = version.CreateRevision, version.Version
	change.ExpiresAt = version.Expiry.ExpiresAt
	change.Lease = version.Expiry.Lease
	change.Expired = version.Expired
	if !version.Deleted {
		change.Value, change.SourceRevision = version.Value, version.SourceRevision
	}
	change.Principal, change.RestoredBy = getName(version.Principal), getName(version.RestoredBy)
}
