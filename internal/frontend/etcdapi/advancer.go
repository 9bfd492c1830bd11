package etcdapi

import (
	"bytes"
	"context"
	"sync"
	"time"

	"google.golang.org/grpc/status"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

// advancer raises the revisions of cells. It has at most one advance entry in progress for each
// cell, and all reads that arrive meanwhile share the next one.
type advancer struct {
	backend Backend

	mutex sync.Mutex
	// nextRounds has an element for each sharing key with a round in progress. It is nil until a
	// read waits for the following round.
	nextRounds map[string]*advanceRound
}

// advanceRound is one advance entry. The mutex of the advancer guards it until it starts.
type advanceRound struct {
	key      []byte
	revision int64
	deadline time.Time
	// err is set before done is closed.
	err  error
	done chan struct{}
}

// advanceCell raises a cell above revision. Concurrent calls with the same sharingKey share one
// entry, which goes to the cell that owns the key of one of them.
func (a *advancer) advanceCell(ctx context.Context, sharingKey, key []byte, revision int64) error {
	round := a.joinRound(sharingKey, key, revision, time.Now().Add(a.backend.GetTimeout(ctx)))
	select {
	case <-round.done:
		return round.err
	case <-ctx.Done():
		return status.FromContextError(ctx.Err()).Err()
	}
}

func (a *advancer) joinRound(sharingKey, key []byte, revision int64, deadline time.Time) *advanceRound {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	round, isRunning := a.nextRounds[string(sharingKey)]
	if round == nil {
		round = &advanceRound{key: bytes.Clone(key), done: make(chan struct{})}
		a.nextRounds[string(sharingKey)] = round
	}
	round.revision = max(round.revision, revision)
	if deadline.After(round.deadline) {
		round.deadline = deadline
	}
	if !isRunning {
		go a.runRounds(string(sharingKey))
	}
	return round
}

func (a *advancer) runRounds(sharingKey string) {
	for round := a.takeRound(sharingKey); round != nil; round = a.takeRound(sharingKey) {
		round.err = a.backend.AdvanceCell(round.key, round.revision, max(time.Until(round.deadline), time.Millisecond))
		if cutlinev1.FindError(round.err).GetCode() == cutlinev1.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN {
			// The waiting calls are reads, which have no outcome.
			round.err = cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE, "the cell did not advance in time")
		}
		close(round.done)
	}
}

// takeRound returns the next round of sharingKey, or nil after it has removed sharingKey.
func (a *advancer) takeRound(sharingKey string) *advanceRound {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	round := a.nextRounds[sharingKey]
	if round == nil {
		delete(a.nextRounds, sharingKey)
	} else {
		a.nextRounds[sharingKey] = nil
	}
	return round
}
