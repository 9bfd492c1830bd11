package history

import (
	"testing"

	"github.com/muralto/cutline/internal/model/record"
)

func TestSplitOffEndsPageWithRevision(t *testing.T) {
	buildPage := func(valueBytes int, revisions ...int64) *ChangePage {
		page := &ChangePage{Position: 9}
		for index, revision := range revisions {
			version := record.Record{Revision: revision, CreateRevision: revision, Version: 1, Value: make([]byte, valueBytes)}
			page.Entries = appendChangeEntry(page.Entries, []byte{'a' + byte(index)}, version.AppendBody(nil))
		}
		return page
	}
	isFullAtB := func(key []byte, _ int) bool { return string(key) == "b" }

	page := buildPage(1, 1, 3, 3, 5)
	rest := page.SplitOff(false, isFullAtB)
	if rest == nil || page.CountEntries() != 3 || page.Position != 3 || !page.HasMore || rest.CountEntries() != 1 || rest.Position != 9 {
		t.Fatalf("the parts are %+v and %+v", page, rest)
	}
	page = buildPage(1, 1, 3, 3)
	if rest = page.SplitOff(false, isFullAtB); rest != nil || page.CountEntries() != 3 || page.Position != 9 {
		t.Fatalf("the parts of a page that is full in its last revision are %+v and %+v", page, rest)
	}
	page = buildPage(smallRevisionPartBytes, 1, 3, 3, 3, 5)
	if rest = page.SplitOff(false, isFullAtB); rest != nil || page.Position != 2 || string(page.NextKey) != "d" {
		t.Fatalf("a large revision ends the page at position %d and key %q; expected 2 and d", page.Position, page.NextKey)
	}
}
