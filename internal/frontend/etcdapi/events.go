package etcdapi

import (
	"context"
	"errors"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/muralto/cutline/internal/cell/namespace"
	"github.com/muralto/cutline/internal/model/keyspace"
)

// eventTimeout bounds each read for a watch, and so the time until its client leaves a node that cannot reach the cell.
const eventTimeout = 4 * time.Second

// errOversizedRevision reports that the first revision of an eventQuery exceeds its maxBytes.
var errOversizedRevision = errors.New("the events of the revision exceed the limit")

// eventQuery selects the events of keys from the revision first on.
type eventQuery struct {
	keys         keyspace.Range
	first        int64
	withPrevious bool
	maxBytes     int64
	// appliedRevision, unless it is 0, lets the replica of this node answer alone if it has applied that revision.
	appliedRevision int64
}

// eventBatch holds all selected events of the revisions above after, through through. It is immutable.
type eventBatch struct {
	after, through int64
	events         []*mvccpb.Event
	sizeBytes      int64
}

func getEventBytes(event *mvccpb.Event) int64 {
	if event.PrevKv == nil {
		return getRowBytes(event.Kv)
	}
	return getRowBytes(event.Kv) + getRowBytes(event.PrevKv)
}

func sumEventBytes(events []*mvccpb.Event) (byteCount int64) {
	for _, event := range events {
		byteCount += getEventBytes(event)
	}
	return byteCount
}

// sendWatchRequest is sendRequest within eventTimeout.
func (c *call) sendWatchRequest(request *namespace.Request) (*namespace.Response, error) {
	ctx, cancel := context.WithTimeout(c.ctx, eventTimeout)
	defer cancel()
	response, _, err := c.sendRequest(ctx, request)
	return response, err
}

// readEventPage returns one page of query, from start on.
func (c *call) readEventPage(query *eventQuery, start namespace.Position) (*namespace.Response, error) {
	scan := namespace.Scan{Keys: query.keys, Snapshot: start, WithValues: query.withPrevious}
	request := &namespace.Request{Kind: namespace.KindReadEvents, Scan: scan}
	if query.appliedRevision != 0 && start.Index == 0 {
		// An applied event is committed and never changes, so it needs no majority. A page that continues a revision does:
		// a replica that lacks the revision would report its end.
		if page := c.readApplied(request); page != nil && page.Revision >= query.appliedRevision {
			return page, nil
		}
	}
	return c.sendWatchRequest(request)
}

// readApplied returns the response of the replica of this node, or nil in any case that sendRequest must handle.
func (c *call) readApplied(request *namespace.Request) *namespace.Response {
	result := c.service.backend.ReadApplied(request.BuildOperation(&c.target))
	if result == nil {
		return nil
	}
	response, err := namespace.DecodeResponse(result)
	if err != nil || response.Status != namespace.StatusOK || response.IsPending {
		return nil
	}
	return response
}

// readEvents returns whole revisions: about one page, or else the first revision. An etcd client resumes after the revision of
// its last event, so a disconnection would lose the rest of a revision that a response has divided. It also returns the last
// response of the cell, as sendRequest does.
func (c *call) readEvents(query *eventQuery) (*eventBatch, *namespace.Response, error) {
	defer c.releaseHeldBytes()
	batch := &eventBatch{after: query.first - 1}
	for start := (namespace.Position{Revision: query.first}); ; {
		page, err := c.readEventPage(query, start)
		if err != nil {
			return nil, page, err
		}
		start = page.NextEvent
		events := page.DecodeEvents()
		if start.Revision > query.first {
			events = slices.DeleteFunc(events, func(event *mvccpb.Event) bool { return event.Kv.ModRevision >= start.Revision })
		}
		batch.events = append(batch.events, events...)
		batch.sizeBytes += sumEventBytes(events)
		if start.Revision > query.first || start.Index == 0 {
			batch.through = max(start.Revision-1, batch.after)
			return batch, page, nil
		}
		if batch.sizeBytes > query.maxBytes {
			return nil, page, errOversizedRevision
		}
		if err := c.setHeldBytes(batch.sizeBytes); err != nil {
			return nil, page, err
		}
	}
}
