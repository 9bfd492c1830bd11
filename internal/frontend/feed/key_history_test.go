package feed

import (
	"slices"
	"testing"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

// A replica starts a page with a collected delete if it no longer has the position at which the previous page has ended.
func TestHistoryHasCollectedDeleteOnlyAfterPut(t *testing.T) {
	put := &cutlinev1.Change{Version: 1}
	deletion := &cutlinev1.Change{Version: 2, Deleted: true}
	collected := &cutlinev1.Change{Deleted: true}
	reader := new(KeyHistory)
	for index, page := range []struct{ read, expected []*cutlinev1.Change }{
		{nil, nil},
		{[]*cutlinev1.Change{collected, put}, []*cutlinev1.Change{put}},
		{[]*cutlinev1.Change{collected, put, deletion}, []*cutlinev1.Change{collected, put, deletion}},
		{[]*cutlinev1.Change{collected}, nil},
	} {
		if changes := reader.omitAssumedDeletes(page.read); !slices.Equal(changes, page.expected) {
			t.Errorf("page %d has the changes %v; expected %v", index, changes, page.expected)
		}
	}
}
