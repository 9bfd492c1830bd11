package multiraft

import (
	"cmp"
	"strconv"
	"strings"
	"time"

	"github.com/muralto/cutline/internal/consensus/transfer"
	"github.com/muralto/cutline/internal/model/directory"
)

const (
	// maxSourceWait bounds how long an interrupted copy waits for its source, instead of starting again from another voter.
	maxSourceWait = time.Minute
	// maxBlockingSourceWait replaces it while the cell may accept no write without the copy. It covers a restart of a process.
	maxBlockingSourceWait = 3 * time.Second
	// partialCopyTimeout exceeds the time in which a leader offers its checkpoint to a replica that needs it.
	partialCopyTimeout = 3 * time.Second
)

// partialCopy is the directory of an interrupted copy, whose data the next attempt keeps. Replicas write
// different files, so that helps only with the same source.
type partialCopy struct {
	// storeNumber is 0 if there is no such directory.
	storeNumber uint64
	// interrupted and source are zero if an earlier start has left the directory.
	interrupted *transfer.Copy
	source      directory.NodeID
	// unusedSince is the time since which the replica has had a leader and has needed no copy, or 0.
	unusedSince time.Duration
}

// isAwaitingSource reports whether the next attempt must use partial.source. The wait is at most as long as
// repeating the copy.
func (r *recovery) isAwaitingSource(now time.Duration) bool {
	g, p := r.group, &r.partial
	if p.interrupted == nil {
		return false
	}
	duration, progressedAt := p.interrupted.GetProgress()
	// A source that has failed a copy may be unable to acknowledge entries too, although its node is live.
	hasOtherQuorum := g.changes.getNewestMembership().HasQuorum(func(voter directory.ReplicaID) bool {
		return voter != g.replicaID && voter.GetNode() != p.source && g.isLive(voter)
	})
	if !hasOtherQuorum {
		duration = min(duration, maxBlockingSourceWait)
	}
	return now < progressedAt+min(duration, maxSourceWait)
}

// adoptPartialCopy reports whether name, an unused directory, may hold an interrupted copy of a local replica, which
// then owns it. It runs before Start.
func (h *Host) adoptPartialCopy(name string) bool {
	groupText, numberText, _ := strings.Cut(name, "-")
	id, groupError := strconv.ParseUint(groupText, 10, 64)
	storeNumber, numberError := strconv.ParseUint(numberText, 10, 64)
	g := h.GetGroup(directory.GroupID(id))
	if groupError != nil || numberError != nil || g == nil || name != getStoreName(g.id, storeNumber) {
		return false
	}
	r := &g.recovery
	if r.partial.storeNumber != 0 || storeNumber <= r.lastStoreNumber || storeNumber-r.lastStoreNumber >= storeNumbersPerReplica {
		return false
	}
	r.partial, r.lastStoreNumber = partialCopy{storeNumber: storeNumber}, storeNumber
	return true
}

// expirePartialCopy runs on each tick.
func (r *recovery) expirePartialCopy(now time.Duration) {
	g := r.group
	if r.partial.storeNumber == 0 {
		return
	}
	if g.getRole() == roleLeaderless || g.machine == nil || r.isBehindOffer() || r.isDegraded() {
		r.partial.unusedSince = 0
		return
	}
	r.partial.unusedSince = cmp.Or(r.partial.unusedSince, now)
	if now-r.partial.unusedSince >= partialCopyTimeout {
		r.removePartialCopy()
	}
}

func (r *recovery) removePartialCopy() {
	if r.partial.storeNumber != 0 {
		r.removeStore(r.partial.storeNumber)
		r.partial = partialCopy{}
	}
}
