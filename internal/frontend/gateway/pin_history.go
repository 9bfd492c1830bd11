package gateway

import (
	"cmp"
	"slices"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/apimodel"
	"github.com/muralto/cutline/internal/cell/replica"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
)

// maxHistoryCheckCount bounds the concurrent reads of one CheckPinHistory.
const maxHistoryCheckCount = 64

// CheckPinHistory fails as EXPIRED if a cell has collected the snapshot of request. The root knows that from its
// floors, except for positions from before its recovery: the lost root may have deleted a pin or shortened a window.
// Only those positions are read, with one row from each voter, because replicas collect at different times.
func (g *Gateway) CheckPinHistory(request *cutlinev1.CreatePinRequest, timeout time.Duration, done func(error)) {
	bounds := request.GetRange()
	isValid := cutlinev1.ValidateBounds(bounds.GetPrefix(), bounds.GetStart(), bounds.GetEnd()) == nil
	if g.routes.Load().directory.RootRecovery == nil || request.GetSnapshot().GetSelector() == nil || !isValid {
		done(nil)
		return
	}
	deadline := g.config.Clock.GetElapsed() + timeout
	keys := apimodel.ConvertRange(bounds)
	source, hasSource := request.Snapshot.Selector.(*cutlinev1.Snapshot_Pin)
	if !hasSource {
		g.checkSnapshotHistory(keys, request.Snapshot, deadline, done)
		return
	}
	g.config.Root.GetPin(source.Pin, timeout, func(pin *cutlinev1.Pin, err error) {
		if err != nil {
			done(err)
			return
		}
		g.checkSnapshotHistory(keys.Intersect(apimodel.ConvertRange(pin.GetRange())), pin.Snapshot, deadline, done)
	})
}

func (g *Gateway) checkSnapshotHistory(keys keyspace.Range, snapshot *cutlinev1.Snapshot, deadline time.Duration, done func(error)) {
	recoveredAt := cmp.Or(g.routes.Load().directory.RootRecovery.LostThrough, g.GetClusterTime())
	if recoveredAt == 0 {
		done(errClockNotValid)
		return
	}
	if keys.IsEmpty() || snapshot.GetAsOf() >= recoveredAt {
		done(nil)
		return
	}
	scan := &Scan{gateway: g, timeout: deadline - g.config.Clock.GetElapsed()}
	scan.openSnapshot(keys, snapshot, "", func(err error) {
		if err != nil {
			done(err)
			return
		}
		check := &historyCheck{gateway: g, done: done}
		for _, part := range scan.segments {
			if part.request.Position == 0 || part.request.Position >= recoveredAt {
				continue
			}
			for _, node := range g.listVoterNodes(part.request.Range.Start) {
				check.unread = append(check.unread, &pageRead{
					gateway: g, request: part.request, requiredNode: node,
					needsAdvance: snapshot.GetAsOf() != 0, deadline: deadline,
				})
			}
		}
		g.config.Loop.Post(check.startReads)
	})
}

func (g *Gateway) listVoterNodes(key []byte) []directory.NodeID {
	return directory.ListNodes(g.routes.Load().findRoute(key).cell.Membership.ListVoters())
}

// retryExpiredRead reports whether r, which a replica has answered as EXPIRED, continues on another voter. A mirror
// may have collected a snapshot that the voters keep for its pin.
func (r *pageRead) retryExpiredRead() bool {
	recovery := r.gateway.routes.Load().directory.RootRecovery
	if r.requiredNode == 0 && recovery != nil && r.request.GetLowestPosition() < recovery.LostThrough {
		isDown := func(node directory.NodeID) bool { return !r.gateway.config.Endpoint.IsLive(node) }
		r.untriedNodes = slices.DeleteFunc(r.gateway.listVoterNodes(r.request.GetFirstKey()), isDown)
	}
	if len(r.untriedNodes) == 0 {
		return false
	}
	r.requiredNode = r.untriedNodes[0]
	r.untriedNodes = r.untriedNodes[1:]
	r.startAttempt()
	return true
}

// rotateVoters makes the next attempt of r use the first of untriedNodes. A voter that is live but cannot read,
// as during its copy, would otherwise fail a read that another voter can serve.
func (r *pageRead) rotateVoters() {
	if len(r.untriedNodes) > 0 {
		failedNode := r.requiredNode
		r.requiredNode = r.untriedNodes[0]
		r.untriedNodes = append(r.untriedNodes[1:], failedNode)
	}
}

// historyCheck reads the first row of each segment. A replica checks the history of the whole range of a page before
// it reads a row. It runs on Config.Loop.
type historyCheck struct {
	gateway      *Gateway
	unread       []*pageRead
	pendingCount int
	err          error
	done         func(error)
}

func (c *historyCheck) startReads() {
	for ; c.err == nil && len(c.unread) > 0 && c.pendingCount < maxHistoryCheckCount; c.unread = c.unread[1:] {
		read := c.unread[0]
		read.request.MaxBytes = 1
		read.done = func(page *replica.Page, err error) {
			if err == nil {
				page.ReleaseRows()
			}
			c.gateway.config.Loop.Post(func() {
				c.pendingCount, c.err = c.pendingCount-1, cmp.Or(c.err, err)
				c.startReads()
			})
		}
		c.pendingCount++
		read.startAttempt()
	}
	if c.pendingCount == 0 {
		c.done(c.err)
	}
}
