package replica

import (
	"slices"
	"time"

	"github.com/muralto/cutline/internal/platform/executor"
)

// A cell spaces its entries in two cases.
//
// On a busy loop, the fixed cost of small entries on all replicas delays a write more than a wait for further writes
// does (journal/entry-interval.md).
//
// A commit across regions takes a round trip between them. With only maxUncommittedEntries, a write would first wait
// for up to another one. A larger window alone would not help, because a burst would use it up in a few turns of the
// loop. Such a cell therefore proposes its further entries at a fixed rate (journal/voters-across-regions.md).

const (
	// An entry of unspacedEntryWrites ignores the interval of its loop.
	unspacedEntryWrites = 16
	pacedEntryInterval  = time.Millisecond
	// maxPacedEntries covers a round trip of 400 ms, and is below the appends that Raft keeps in flight to a follower.
	maxPacedEntries = 400
	// A loop looks for waiting cells that are due once in each pacingResolution.
	pacingResolution = 250 * time.Microsecond
)

// entryPacing spaces the entries of one cell.
type entryPacing struct {
	// lastEntryAt is the elapsed time of the last proposal.
	lastEntryAt time.Duration
	// isWaiting is set while the cell is in the pacedCells of its loop.
	isWaiting bool
}

// pacedCells holds the cells of one loop that wait for the end of an interval.
type pacedCells struct {
	timer   executor.Timer
	waiting []pacedCell
}

type pacedCell struct {
	replica *replica
	dueAt   time.Duration
}

// admitEntry reports whether the cell may propose an entry now. Otherwise it schedules another flush.
func (r *replica) admitEntry() bool {
	writeCount, entryCount := len(r.writes.unproposed), r.group.CountUncommittedEntries()
	if entryCount < r.writes.getEntryWindow() {
		return writeCount == 0 || writeCount >= unspacedEntryWrites ||
			r.awaitEntryInterval(r.loop.executor.GetFrameInterval(executor.EntryTraffic))
	}
	if r.group.SpansRegions() && writeCount > 0 && entryCount < maxPacedEntries && r.awaitEntryInterval(pacedEntryInterval) {
		return true
	}
	r.group.RequestFlushAfterCommit()
	return false
}

// awaitEntryInterval reports whether the last entry is at least interval old. Otherwise it schedules a flush for that time.
func (r *replica) awaitEntryInterval(interval time.Duration) bool {
	pacing, cells := &r.writes.pacing, &r.loop.paced
	dueAt := pacing.lastEntryAt + interval
	if interval == 0 || r.loop.clock.GetElapsed() >= dueAt {
		return true
	}
	if !pacing.isWaiting {
		pacing.isWaiting = true
		cells.waiting = append(cells.waiting, pacedCell{r, dueAt})
	}
	if !cells.timer.IsSet() {
		cells.timer.Reset(pacingResolution)
	}
	return false
}

// flushDueCells is the task of l.paced.timer.
func (l *eventLoop) flushDueCells() {
	now := l.clock.GetElapsed()
	l.paced.waiting = slices.DeleteFunc(l.paced.waiting, func(waiting pacedCell) bool {
		if now < waiting.dueAt {
			return false
		}
		waiting.replica.writes.pacing.isWaiting = false
		if !waiting.replica.isClosed.Load() {
			waiting.replica.group.RequestFlush()
		}
		return true
	})
	if len(l.paced.waiting) > 0 {
		l.paced.timer.Reset(pacingResolution)
	}
}
