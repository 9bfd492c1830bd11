package multiraft

import (
	"time"

	"github.com/muralto/cutline/internal/model/directory"
)

// A rollback in place can escape every witness (admission.go), and Raft then permits this loss:
//
//  1. Leader A appends entry 20. B syncs it and acknowledges it to its client, but no message of B arrives anywhere.
//  2. B restarts from a snapshot of its disk that ends at entry 19. C has never received entry 20.
//  3. B and C elect C, although A is running and has reported entry 20 to B.
//
// After each start, a replica therefore supports no candidate, itself included, that is behind the best reply to its
// admission queries. B usually has lost nothing, and must then be able to elect C. So unlike the floor of a known copy, this
// preference ends with the liveness of A, or after preferenceTimeout.

// preferenceTimeout exceeds several elections.
const preferenceTimeout = 5 * time.Second

// preferredLog is the best log in the replies to the admission queries of this start, including those after the admission.
type preferredLog struct {
	holder directory.ReplicaID
	last   entryID
	until  time.Duration
}

func (p *preferredLog) recordReply(sender directory.ReplicaID, last entryID, now time.Duration) {
	if last.isAtLeast(p.last) {
		*p = preferredLog{holder: sender, last: last, until: now + preferenceTimeout}
	}
}

// isPreferred is isElectable, and also requires that no live voter has recently reported a later entry than last.
func (a *admission) isPreferred(last entryID) bool {
	g, preferred := a.group, &a.preferred
	return a.isElectable(last) && (last.isAtLeast(preferred.last) || g.loop.getNow() >= preferred.until || !g.isLive(preferred.holder))
}
