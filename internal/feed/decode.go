package feed

import (
	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/history"
	"github.com/muralto/cutline/internal/record"
)

// changeOverheadBytes approximates the encoding of the other fields of a change.
const changeOverheadBytes = 48

func getChangeBytes(change *cutlinev1.Change) int {
	return len(change.Key) + len(change.Value) + len(change.Previous.GetValue()) + changeOverheadBytes
}

// decodeChanges returns the changes of page, which they alias.
func (h *Hub) decodeChanges(page *history.ChangePage, withPrevious bool) ([]*cutlinev1.Change, error) {
	if len(page.Entries) == 0 {
		return nil, nil
	}
	changeCount := page.CountEntries()
	if withPrevious {
		changeCount /= 2
	}
	storage, changes := make([]cutlinev1.Change, changeCount), make([]*cutlinev1.Change, 0, changeCount)
	var nameErr error
	err := page.VisitVersions(withPrevious, func(version, previous *record.Record) {
		change := &storage[len(changes)]
		change.Key, change.Revision, change.Deleted = version.Key, version.Revision, version.Deleted
		change.CreateRevision, change.Version, change.SourceRevision = version.CreateRevision, version.Version, version.SourceRevision
		if !version.Deleted {
			change.Value = version.Value
		}
		if version.Principal != 0 {
			var isKnown bool
			if change.Principal, isKnown = h.config.GetDirectory().Access.GetName(version.Principal); !isKnown {
				nameErr = newUnavailableError("this node has not yet learned the name of principal %d", version.Principal)
			}
		}
		if previous != nil {
			change.Previous = &cutlinev1.Row{
				Value: previous.Value, Revision: previous.Revision, CreateRevision: previous.CreateRevision, Version: previous.Version,
				SourceRevision: previous.SourceRevision,
			}
		}
		changes = append(changes, change)
	})
	if err != nil {
		return nil, err
	}
	return changes, nameErr
}
