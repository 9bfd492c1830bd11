package feed

import (
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/apimodel"
	"github.com/muralto/cutline/internal/cell/replica"
	"github.com/muralto/cutline/internal/frontend/gateway"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/storage/history"
)

// KeyHistory reads the retained versions of one key, page by page. It needs no Close.
type KeyHistory struct {
	hub     *Hub
	request replica.ChangeRequest
	route   gateway.ChangeRoute
	// lastRevision is that of a linearizable read at the start.
	lastRevision int64
	// mayBeLive is set if the last change that the reader has received may be a put.
	mayBeLive bool
}

// OpenHistory passes the reader of request to done, on any goroutine and possibly inline.
func (h *Hub) OpenHistory(request *cutlinev1.HistoryRequest, done func(*KeyHistory, error)) {
	if request.AfterRevision < 0 {
		done(nil, newInvalidError("after_revision is %d; it must not be negative", request.AfterRevision))
		return
	}
	if err := apimodel.CheckExistedAt(h.config.GetDirectory(), "after_revision", request.AfterRevision); err != nil {
		done(nil, err)
		return
	}
	h.config.Gateway.Get(&cutlinev1.GetRequest{Key: request.Key, Replica: request.Replica}, stallTimeout, func(current *cutlinev1.GetResponse, err error) {
		if err != nil {
			done(nil, err)
			return
		}
		query := history.ChangeQuery{Range: keyspace.NewKeyRange(request.Key), After: request.AfterRevision, MaxBytes: h.config.PageBytes}
		done(&KeyHistory{
			hub: h, request: replica.ChangeRequest{ChangeQuery: query, IsKeyHistory: true},
			route: gateway.ChangeRoute{Replica: request.Replica}, lastRevision: current.Revision, mayBeLive: request.AfterRevision > 0,
		}, nil)
	})
}

// ReadNext passes the next response to done, on any goroutine. Calls must not overlap, and must end
// with the response that is complete.
func (k *KeyHistory) ReadNext(done func(*cutlinev1.HistoryResponse, error)) {
	k.readPage(k.hub.config.Clock.GetElapsed()+stallTimeout, done)
}

func (k *KeyHistory) readPage(deadline time.Duration, done func(*cutlinev1.HistoryResponse, error)) {
	config := &k.hub.config
	config.Gateway.ReadChanges(k.request, k.route, func(page history.ChangePage, err error) {
		response := &cutlinev1.HistoryResponse{Complete: page.Position >= k.lastRevision}
		if err == nil && !response.Complete && page.Position <= k.request.After {
			err = replica.ErrNotApplied
		}
		if err == nil {
			response.Changes, err = k.hub.decodeChanges(nil, &page, false)
		}
		switch k.route.RecordOutcome(err == nil); {
		case err == nil:
			k.request.After, response.Changes = page.Position, k.omitAssumedDeletes(response.Changes)
			done(response, nil)
		case isFinal(err):
			done(nil, err)
		case config.Clock.GetElapsed() >= deadline:
			done(nil, newUnavailableError("read the history of %q: %v", k.request.Range.Start, err))
		default:
			config.Loop.PostAfter(k.route.GetRetryDelay(), func() { k.readPage(deadline, done) })
		}
	})
}

// omitAssumedDeletes removes each collected delete that follows no put from changes, the next ones of the reader. A replica
// assumes such a put if it no longer has the position at which the previous page has ended.
func (k *KeyHistory) omitAssumedDeletes(changes []*cutlinev1.Change) []*cutlinev1.Change {
	kept := changes[:0]
	for _, change := range changes {
		if k.mayBeLive || !change.Deleted || change.Version != 0 {
			kept, k.mayBeLive = append(kept, change), !change.Deleted
		}
	}
	return kept
}
