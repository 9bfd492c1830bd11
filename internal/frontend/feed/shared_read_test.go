package feed

import (
	"slices"
	"testing"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/keyspace"
)

func TestDividedPageEndsWithWholeRevisionAtFanOutLimit(t *testing.T) {
	// Each revision has the keys "a" and "b", and the limit is reached within revision 2.
	const changeBytes = changeOverheadBytes + 1
	hub := &Hub{config: Config{PageBytes: 4 * changeBytes / maxFullPageFanOut}}
	page := &decodedPage{position: 9}
	for revision := int64(1); revision <= 4; revision++ {
		page.changes = append(page.changes, &cutlinev1.Change{Key: []byte("a"), Revision: revision}, &cutlinev1.Change{Key: []byte("b"), Revision: revision})
	}
	s := new(subscription)
	all, last := &cursor{subscription: s}, &cursor{subscription: s, keys: keyspace.NewKeyRange([]byte("b"))}
	pages := hub.dividePage(page, []*cursor{all, last})
	for c, expected := range map[*cursor][]*cutlinev1.Change{all: page.changes[:4], last: {page.changes[1], page.changes[3]}} {
		part := pages[newRangeKey(c.keys, s)]
		if !slices.Equal(part.changes, expected) || part.position != 2 || !part.hasMore {
			t.Errorf("%v has the changes %v through %d, and hasMore is %t; expected %v through 2", c.keys, part.changes, part.position, part.hasMore, expected)
		}
	}
}
