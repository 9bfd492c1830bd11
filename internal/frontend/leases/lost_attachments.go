package leases

import (
	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/cell/replica"
	"github.com/muralto/cutline/internal/frontend/gateway"
	"github.com/muralto/cutline/internal/model/record"
	"github.com/muralto/cutline/internal/storage/history"
)

// attachmentSearch completes a droppedEndSearch. A recovery can also lose the range that a lease had in the cell, so the
// changes of that cell since the start of the lost interval show which of the unattached leases have had a key there.
// Its calls must not overlap, and it keeps its progress after a failure.
type attachmentSearch struct {
	ends *droppedEndSearch
	// The versions through position are read, and those of the next revision below nextKey.
	position int64
	nextKey  []byte
	// lastRevision follows each dropped end, and so each put of its lease.
	lastRevision int64
	route        gateway.ChangeRoute
	suspects     []suspectedEnd
}

func newAttachmentSearch(ends *droppedEndSearch, lastRevision int64) *attachmentSearch {
	return &attachmentSearch{ends: ends, position: ends.recovery.LostAfter, lastRevision: lastRevision}
}

func (a *attachmentSearch) continueSearch(done func(hasSucceeded bool)) {
	if a.position >= a.lastRevision || len(a.ends.unattached) == 0 {
		a.ends.done = done
		a.ends.checkSuspects(a.suspects, func() { done(true) })
		return
	}
	query := history.ChangeQuery{Range: a.ends.cellKeys, After: a.position, MaxBytes: cutlinev1.PageBytes}
	if a.route != (gateway.ChangeRoute{}) {
		query.MaxBytes = history.SmallPageBytes // A read has failed.
	}
	if len(a.nextKey) > 0 {
		query.Range.Start, query.MaxBytes = a.nextKey, 1
	}
	a.ends.service.config.ReadChanges(replica.ChangeRequest{ChangeQuery: query, CanWait: true}, a.route, func(page history.ChangePage, err error) {
		if err == nil {
			err = page.VisitVersions(false, a.visitVersion)
		}
		hasAdvanced := err == nil && a.advancePosition(&page)
		if err != nil && cutlinev1.FindError(err).GetCode() == cutlinev1.ErrorCode_ERROR_CODE_EXPIRED {
			// Ending all other leases would delete the keys of live ones, whose renewals are already confirmed.
			a.position, hasAdvanced = a.lastRevision, true
		}
		if a.route.RecordOutcome(hasAdvanced); hasAdvanced {
			a.continueSearch(done)
		} else {
			done(false)
		}
	})
}

func (a *attachmentSearch) visitVersion(version, _ *record.Record) {
	// A later put belongs to the new epoch, or to a lease whose end the cell has not dropped.
	if version.Revision > a.lastRevision || version.Expiry.IsLeaseRecord() {
		return
	}
	if suspect, isUnattached := a.ends.unattached[version.Expiry.Lease]; isUnattached {
		a.suspects = append(a.suspects, suspect)
		delete(a.ends.unattached, suspect.ID)
	}
}

// advancePosition follows the visit of page, and reports whether that has covered further versions.
func (a *attachmentSearch) advancePosition(page *history.ChangePage) bool {
	switch {
	case len(a.nextKey) == 0 && (len(page.NextKey) > 0 || page.Position > a.position):
		a.position, a.nextKey = page.Position, page.NextKey
	case len(page.NextKey) > 0 && page.Position == a.position:
		a.nextKey = page.NextKey
	case page.Position > a.position:
		// The page has omitted the keys below nextKey, so it completes only the divided revision.
		a.position, a.nextKey = a.position+1, nil
	default:
		return false
	}
	return true
}
