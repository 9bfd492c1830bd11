package feed

import (
	"time"

	"github.com/muralto/cutline/internal/storage/history"
)

// When a node stops, its watches resume together, and one poll per cell replaces a read per watch. A tail polls from
// the lowest position of its members, so these cursors have a separate tail, which delays no up-to-date cursor.
const (
	// maxSharedCatchUpLag covers the default timeout of a client plus the age of its token.
	maxSharedCatchUpLag = int64(15 * time.Second / time.Microsecond)
	// maxSharedCatchUpWait bounds the time for which a member waits for members at lower positions.
	maxSharedCatchUpWait = 500 * time.Millisecond
)

// joinSharedCatchUp adds the cursor of a new subscription of one cell to a catching-up tail, if all read slots
// are taken and its lag is between maxJoinLag and maxSharedCatchUpLag.
func (s *subscription) joinSharedCatchUp() {
	hub := s.consumer.hub
	if len(s.cursors) != 1 || !hub.catchUp.isSaturated() {
		return
	}
	c, clusterTime := s.cursors[0], hub.config.Gateway.GetClusterTime()
	if c.position >= clusterTime-maxSharedCatchUpLag && c.position < clusterTime-maxJoinLag {
		c.progressedAt = hub.now
		hub.addTailMember(c, true)
	}
}

// transferMembers follows a page of a catching-up tail. After the last page, members join the up-to-date tail.
// Before it, those that have exceeded maxSharedCatchUpWait read their own pages.
func (t *tail) transferMembers(page *history.ChangePage, members *roster) {
	for _, c := range members.cursors {
		if c.tail != t {
			continue
		}
		c.refreshPosition()
		c.route = t.route
		if !page.HasMore {
			t.removeMember(c)
			t.hub.joinTail(c)
		} else if c.isSilentFor(maxSharedCatchUpWait) {
			t.hub.scheduleCatchUp(c)
		}
	}
}
