package gateway

import (
	"cmp"
	"container/list"
	"errors"
	"sync"
	"time"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/network/peer"
)

const (
	// slowReadDuration is below the 2 s after which the Go client repeats a call, so that its second attempt gets another source.
	slowReadDuration = 1500 * time.Millisecond
	// slowSourceDuration is how long a peer stays avoided after a slow read.
	slowSourceDuration = 10 * time.Second
)

// slowSources finds the peers whose reads of history are slow. A client gives up long before pageCallTimeout,
// so without a memory that outlasts its call, each of its retries would select the same peer.
type slowSources struct {
	mutex  sync.Mutex
	byNode map[directory.NodeID]*sourceReads
}

type sourceReads struct {
	// startTimes holds the elapsed time of each running read, oldest first.
	startTimes list.List
	slowUntil  time.Duration
}

// trackPeerRead must precede a read from source, which may wait for new changes for up to maxWait.
func (g *Gateway) trackPeerRead(source directory.NodeID, maxWait time.Duration) (finishRead func(error)) {
	sources := &g.slowSources
	sources.mutex.Lock()
	defer sources.mutex.Unlock()
	reads := sources.byNode[source]
	if reads == nil {
		if sources.byNode == nil {
			sources.byNode = map[directory.NodeID]*sourceReads{}
		}
		reads = new(sourceReads)
		sources.byNode[source] = reads
	}
	startedAt := g.config.Clock.GetElapsed()
	var element *list.Element
	if maxWait == 0 {
		element = reads.startTimes.PushBack(startedAt)
	}
	return func(err error) {
		sources.mutex.Lock()
		defer sources.mutex.Unlock()
		if element != nil {
			reads.startTimes.Remove(element)
		}
		// The deadline of a caller can end a read before slowReadDuration.
		if now := g.config.Clock.GetElapsed(); now-startedAt > maxWait+slowReadDuration || errors.Is(err, peer.ErrNoResponse) {
			reads.slowUntil = now + slowSourceDuration
		}
	}
}

func (g *Gateway) isSlowSource(source directory.NodeID) bool {
	g.slowSources.mutex.Lock()
	defer g.slowSources.mutex.Unlock()
	reads, now := g.slowSources.byNode[source], g.config.Clock.GetElapsed()
	if reads == nil {
		return false
	}
	oldest := reads.startTimes.Front()
	return now < reads.slowUntil || oldest != nil && now-oldest.Value.(time.Duration) > slowReadDuration
}

// avoidSlowSource replaces a slow target with another peer that has a replica of cell. Two of eight attempts
// keep their target, one of each parity, because the other replicas may be unable to answer.
func (g *Gateway) avoidSlowSource(target directory.NodeID, cell *directory.Cell, failureCount int) directory.NodeID {
	if failureCount%8 >= 6 || !g.isSlowSource(target) {
		return target
	}
	isUsable := func(node directory.NodeID) bool {
		return node != g.self && g.config.Endpoint.IsLive(node) && !g.isSlowSource(node)
	}
	return cmp.Or(findVoter(cell, int(g.self)+failureCount, isUsable), findMirror(cell, failureCount, isUsable), target)
}
