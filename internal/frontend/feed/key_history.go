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
	// state is that of the key after the last change that the reader has received.
	state keyState
}

// keyState is what a KeyHistory knows about the existence of its key.
type keyState int

const (
	keyAbsent keyState = iota
	keyLive
	// keyUnknown lasts until the first change of a request that has after_revision, but no key_existed.
	keyUnknown
)

func getInitialState(request *cutlinev1.HistoryRequest) keyState {
	switch {
	case request.AfterRevision == 0:
		return keyAbsent
	case request.KeyExisted == nil:
		return keyUnknown
	case *request.KeyExisted:
		return keyLive
	default:
		return keyAbsent
	}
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
			route: gateway.ChangeRoute{Replica: request.Replica}, lastRevision: current.Revision, state: getInitialState(request),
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
		if err == nil {
			response.Changes, err = k.resolveCollectedDeletes(response.Changes)
		}
		switch k.route.RecordOutcome(err == nil); {
		case err == nil:
			k.request.After = page.Position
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

// resolveCollectedDeletes returns changes, the next ones of the reader, without the collected deletes that follow no put.
// A replica assumes such a delete if it no longer has the state at the start of the page; see history.View.ReadKeyVersions.
// If the reader does not know that state either, the delete may or may not have happened, and the error is EXPIRED.
func (k *KeyHistory) resolveCollectedDeletes(changes []*cutlinev1.Change) ([]*cutlinev1.Change, error) {
	kept := changes[:0]
	for _, change := range changes {
		if isCollected := change.Deleted && change.Version == 0; isCollected {
			isAssumed := change.CreateRevision == 0
			if k.state == keyAbsent {
				continue
			} else if k.state == keyUnknown && isAssumed {
				return nil, cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_EXPIRED,
					"whether key %q existed at revision %d is no longer retained; set key_existed, or omit after_revision",
					k.request.Range.Start, k.request.After)
			}
			// Only some replicas still have the deleted row, and all must give the same answer.
			change.CreateRevision = 0
		}
		kept = append(kept, change)
		k.state = keyLive
		if change.Deleted {
			k.state = keyAbsent
		}
	}
	return kept, nil
}
