package gateway

import (
	"cmp"
	"container/list"
	"sync"
	"sync/atomic"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
)

// localReads gives the reads of local history the timeout of remote ones, with one timer for all.
type localReads struct {
	// stalledCount is the number of reads that have timed out and are still running.
	stalledCount atomic.Int64

	mutex sync.Mutex
	// pending holds *localRead, oldest first.
	pending    list.List
	isTimerSet bool
}

type localRead struct {
	deadline    time.Duration
	hasTimedOut bool
	onTimeout   func()
}

func (g *Gateway) selectRemoteVoter(cell *directory.Cell, rotation int) directory.NodeID {
	return findVoter(cell, int(g.self)+rotation, func(node directory.NodeID) bool { return node != g.self && g.config.Endpoint.IsLive(node) })
}

// avoidStalledDisk replaces a target that is this node with a peer while a local read is stalled.
// One of four attempts stays local, because the peers may be unable to answer.
func (g *Gateway) avoidStalledDisk(target directory.NodeID, cell *directory.Cell, failureCount int) directory.NodeID {
	if target != g.self || g.localReads.stalledCount.Load() == 0 || failureCount%4 == 2 {
		return target
	}
	return cmp.Or(g.selectRemoteVoter(cell, failureCount), target)
}

// addLocalTimeout returns read, a local read of cell, with a timeout if a peer could answer instead.
// discard receives a page that arrives too late.
func addLocalTimeout[Request, Page any](
	g *Gateway, cell *directory.Cell, read func(Request, func(Page, error)), discard func(Page),
) func(Request, func(Page, error)) {
	if g.selectRemoteVoter(cell, 0) == 0 {
		return read
	}
	return func(request Request, done func(Page, error)) {
		finishRead := g.trackLocalRead(func() {
			var empty Page
			done(empty, cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE, "the read on node %d has taken more than %v", g.self, pageCallTimeout))
		})
		read(request, func(page Page, err error) {
			if hasTimedOut := finishRead(); !hasTimedOut {
				done(page, err)
			} else if err == nil {
				discard(page)
			}
		})
	}
}

// trackLocalRead runs onTimeout unless finishRead is called within pageCallTimeout.
func (g *Gateway) trackLocalRead(onTimeout func()) (finishRead func() (hasTimedOut bool)) {
	reads := &g.localReads
	reads.mutex.Lock()
	defer reads.mutex.Unlock()
	read := &localRead{deadline: g.config.Clock.GetElapsed() + pageCallTimeout, onTimeout: onTimeout}
	element := reads.pending.PushBack(read)
	if !reads.isTimerSet {
		reads.isTimerSet = true
		g.config.Loop.PostAfter(pageCallTimeout, g.expireLocalReads)
	}
	return func() bool {
		reads.mutex.Lock()
		defer reads.mutex.Unlock()
		if read.hasTimedOut {
			reads.stalledCount.Add(-1)
		} else {
			reads.pending.Remove(element)
		}
		return read.hasTimedOut
	}
}

func (g *Gateway) expireLocalReads() {
	reads, now := &g.localReads, g.config.Clock.GetElapsed()
	reads.mutex.Lock()
	defer reads.mutex.Unlock()
	for reads.pending.Len() > 0 {
		read := reads.pending.Front().Value.(*localRead)
		if read.deadline > now {
			g.config.Loop.PostAfter(read.deadline-now, g.expireLocalReads)
			return
		}
		reads.pending.Remove(reads.pending.Front())
		read.hasTimedOut = true
		reads.stalledCount.Add(1)
		g.config.Loop.Post(read.onTimeout)
	}
	reads.isTimerSet = false
}
