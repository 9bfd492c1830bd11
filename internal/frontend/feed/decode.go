package feed

import (
	"cmp"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/apimodel"
	"github.com/muralto/cutline/internal/cell"
	"github.com/muralto/cutline/internal/model/lease"
	"github.com/muralto/cutline/internal/model/record"
	"github.com/muralto/cutline/internal/storage/history"
)

const (
	// changeOverheadBytes approximates the encoding of the other fields of a change.
	changeOverheadBytes = 48
	// The changes of a page are allocated in blocks of up to maxBlockChanges.
	maxBlockChanges = 256
)

func getChangeBytes(change *cutlinev1.Change) int {
	return len(change.Key) + len(change.Value) + len(change.Previous.GetValue()) + changeOverheadBytes
}

// isLeaseEntry reports whether decodeChanges omits an entry of a page. It reports a malformed one instead.
func isLeaseEntry(key, body []byte) bool {
	var version record.Record
	return lease.IsKey(key) && version.DecodeBody(key, body) == nil && cell.IsLeaseVersion(&version)
}

// decodeChanges appends the changes of page, which they alias, to changes.
func (h *Hub) decodeChanges(changes []*cutlinev1.Change, page *history.ChangePage, withPrevious bool) ([]*cutlinev1.Change, error) {
	var block []cutlinev1.Change
	var nameErr error
	getName := func(principal uint32) string {
		if principal == 0 {
			return ""
		}
		name, isKnown := h.config.GetDirectory().Access.GetName(principal)
		if !isKnown {
			nameErr = newUnavailableError("this node has not yet learned the name of principal %d", principal)
		}
		return name
	}
	remainingCount := page.CountEntries()
	if withPrevious {
		remainingCount /= 2
	}
	err := page.VisitVersions(withPrevious, func(version, previous *record.Record) {
		if cell.IsLeaseVersion(version) {
			return
		}
		if len(block) == 0 {
			block = make([]cutlinev1.Change, min(remainingCount, maxBlockChanges))
			remainingCount -= len(block)
		}
		change := &block[0]
		changes, block = append(changes, change), block[1:]
		apimodel.SetChange(change, version, getName)
		if previous != nil {
			change.Previous = &cutlinev1.Row{
				Value: previous.Value, Revision: previous.Revision, CreateRevision: previous.CreateRevision, Version: previous.Version,
				SourceRevision: previous.SourceRevision, ExpiresAt: previous.Expiry.ExpiresAt, Lease: previous.Expiry.Lease,
			}
		}
	})
	return changes, cmp.Or(err, nameErr)
}
