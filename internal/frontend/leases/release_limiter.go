package leases

import (
	"sync"
	"time"

	"github.com/muralto/cutline/internal/model/keyspace"
)

const (
	// maxCellLoad is the cellLoad.weight from which a cell gets no further release.
	maxCellLoad = 1024
	// From maxReleaseOperations in flight on a node, reservedCellLoad replaces maxCellLoad. Cells that do not
	// answer can therefore not take the capacity of those that do.
	maxReleaseOperations = 4096
	reservedCellLoad     = 16
	// For responsivePeriod after a success, maxCellLoad applies to cellLoad.operationCount instead of the weight.
	responsivePeriod = 500 * time.Millisecond
	// A cell gets one release at a time for probePeriod after a failure, or until a success.
	probePeriod = 3 * releaseTimeout
	// progressRetention is the minimum time for which an unused entry of releaseLimiter.finishedParts is kept.
	progressRetention = time.Minute
)

// cellLoad describes the release operations for one cell.
type cellLoad struct {
	// weight counts each operation in flight once for each cell of its release, so that the releases which share
	// a cell have about maxCellLoad operations in all their cells together.
	weight int
	// operationCount counts each of them once.
	operationCount int
	// probesUntil and responsiveUntil are elapsed times.
	probesUntil, responsiveUntil time.Duration
}

// partID identifies the keys of an ended lease in one cell.
type partID struct {
	leaseID, endRevision int64
	start                string
}

// releaseLimiter bounds the operations of the releases that the leaders of a node start. It only schedules: the
// release that removes a lease has itself reached all cells of that lease.
type releaseLimiter struct {
	gateway    Gateway
	getElapsed func() time.Duration

	mutex          sync.Mutex
	operationCount int
	// loads is indexed by the first key of a cell.
	loads map[string]cellLoad
	// finishedParts has the parts without keys of leases that wait for another cell. The second generation is
	// dropped at the elapsed time rotateAt, because another node may have removed those leases.
	finishedParts [2]map[partID]bool
	rotateAt      time.Duration
}

func newReleaseLimiter(config Config) *releaseLimiter {
	return &releaseLimiter{gateway: config.Gateway, getElapsed: config.GetElapsed, loads: map[string]cellLoad{}}
}

// hasCapacity reports whether a release may start in the cell of key.
func (l *releaseLimiter) hasCapacity(key []byte) bool {
	cellStart, now := l.gateway.FindCellRange(key).Start, l.getElapsed()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	switch load := l.loads[string(cellStart)]; {
	case now < load.probesUntil:
		return load.weight == 0
	case l.operationCount >= maxReleaseOperations:
		return load.weight < reservedCellLoad
	case now < load.responsiveUntil:
		return load.operationCount < maxCellLoad
	default:
		return load.weight < maxCellLoad
	}
}

// startOperation counts an operation in the cell of key until the call of finishOperation.
func (l *releaseLimiter) startOperation(key []byte, weight int) (finishOperation func(hasFailed bool)) {
	cellStart := string(l.gateway.FindCellRange(key).Start)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.operationCount++
	load := l.loads[cellStart]
	load.weight += weight
	load.operationCount++
	l.loads[cellStart] = load
	return func(hasFailed bool) {
		now := l.getElapsed()
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.operationCount--
		previous := l.loads[cellStart]
		remaining := cellLoad{weight: previous.weight - weight, operationCount: previous.operationCount - 1}
		if hasFailed {
			remaining.probesUntil = now + probePeriod
		} else {
			remaining.responsiveUntil = now + responsivePeriod
		}
		l.loads[cellStart] = remaining
	}
}

// rotateGenerations needs l.mutex.
func (l *releaseLimiter) rotateGenerations() {
	if now := l.getElapsed(); l.finishedParts[0] == nil || now >= l.rotateAt {
		l.finishedParts, l.rotateAt = [2]map[partID]bool{{}, l.finishedParts[0]}, now+progressRetention
	}
}

// setFinished records whether parts of the lease of r need no further partial release.
func (l *releaseLimiter) setFinished(r *release, parts []keyspace.Range, isFinished bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.rotateGenerations()
	for _, part := range parts {
		id := partID{r.id, r.ended.EndRevision, string(part.Start)}
		delete(l.finishedParts[1], id)
		if isFinished {
			l.finishedParts[0][id] = true
		} else {
			delete(l.finishedParts[0], id)
		}
	}
}

// isFinished returns the last value of setFinished for part, and restarts its retention.
func (l *releaseLimiter) isFinished(r *release, part keyspace.Range) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.rotateGenerations()
	id := partID{r.id, r.ended.EndRevision, string(part.Start)}
	if l.finishedParts[1][id] {
		delete(l.finishedParts[1], id)
		l.finishedParts[0][id] = true
	}
	return l.finishedParts[0][id]
}
