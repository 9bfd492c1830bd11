package leases

import (
	"fmt"
	"slices"
	"testing"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/cell/replica"
	"github.com/muralto/cutline/internal/frontend/gateway"
	"github.com/muralto/cutline/internal/model/lease"
	"github.com/muralto/cutline/internal/storage/history"
)

// newScriptedSearch returns a search of the revisions 11 to 20 for lease 1.
func newScriptedSearch(readPage func(history.ChangeQuery) (history.ChangePage, error)) *attachmentSearch {
	service := &Service{config: Config{
		ReadChanges: func(request replica.ChangeRequest, _ gateway.ChangeRoute, done func(history.ChangePage, error)) {
			done(readPage(request.ChangeQuery))
		},
	}}
	return newAttachmentSearch(&droppedEndSearch{
		service: service, recovery: lease.Recovery{LostAfter: 10}, unattached: map[int64]suspectedEnd{1: {}},
	}, 20)
}

func TestAttachmentSearchResumesWithinDividedRevision(t *testing.T) {
	pages := []history.ChangePage{
		{Position: 12, NextKey: []byte("b")}, {Position: 12, NextKey: []byte("c")}, {Position: 5}, {Position: 18}, {Position: 20},
	}
	var queries []string
	search := newScriptedSearch(func(query history.ChangeQuery) (history.ChangePage, error) {
		queries = append(queries, fmt.Sprintf("%d%s", query.After, query.Range.Start))
		return pages[len(queries)-1], nil
	})
	var outcomes []bool
	for range 2 {
		search.continueSearch(func(hasSucceeded bool) { outcomes = append(outcomes, hasSucceeded) })
	}
	if expected := []string{"10", "12b", "12c", "12c", "13"}; !slices.Equal(queries, expected) || !slices.Equal(outcomes, []bool{false, true}) {
		t.Errorf("the queries %v have the outcomes %v; expected %v, and one failure at the lagging replica", queries, outcomes, expected)
	}
}

// Nothing else tells a lease with a lost range and a dropped end from one that never had a key in the cell.
func TestKnownBugAttachmentSearchSkipsExpiredChanges(t *testing.T) {
	search := newScriptedSearch(func(history.ChangeQuery) (history.ChangePage, error) {
		return history.ChangePage{}, cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_EXPIRED, "the changes are no longer retained")
	})
	isComplete := false
	if search.continueSearch(func(hasSucceeded bool) { isComplete = hasSucceeded }); !isComplete || len(search.suspects) > 0 {
		t.Errorf("the search has the suspects %v and the completion %v, so the bug no longer shows", search.suspects, isComplete)
	}
}
