package feed

import (
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/storage/history"
)

// A tail distributes at most maxFullPageFanOut pages of changes in one round, so that the work and the memory of a
// round stay bounded. It keeps the remainder of its page for the next rounds. Smaller polls would bound both too, but
// would limit all members of a remote cell to one small page per round trip.
const maxFullPageFanOut = 16

// pageRemainder holds the changes of keys that follow the position after.
type pageRemainder struct {
	page  *history.ChangePage
	keys  keyspace.Range
	after int64
}

// limitFanOut moves the revisions of page that exceed the bound of a round to t.remainder.
func (t *tail) limitFanOut(page *history.ChangePage, members *roster) {
	if members.maxOverlap <= maxFullPageFanOut || len(page.NextKey) > 0 {
		return
	}
	remainingBytes := maxFullPageFanOut * t.hub.config.PageBytes
	rest := page.SplitOff(t.key.withPrevious, func(key []byte, sizeBytes int) bool {
		members.visitContaining(key, func(*cursor) { remainingBytes -= sizeBytes })
		return remainingBytes <= 0
	})
	if rest != nil {
		t.remainder = pageRemainder{page: rest, keys: members.getHull(), after: page.Position}
	}
}

// takeRemainder returns the remainder of the last page if it answers query, and otherwise discards it.
func (t *tail) takeRemainder(query *history.ChangeQuery) (_ history.ChangePage, isFound bool) {
	taken := t.remainder
	t.remainder = pageRemainder{}
	if taken.page == nil || query.After < taken.after || query.After >= taken.page.Position ||
		!taken.keys.Intersect(query.Range).Equal(query.Range) {
		return history.ChangePage{}, false
	}
	return *taken.page, true
}
