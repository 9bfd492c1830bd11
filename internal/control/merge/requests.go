package merge

import (
	"bytes"
	"slices"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/network/peer"
	"github.com/muralto/cutline/internal/platform/codec"
	"github.com/muralto/cutline/internal/policy"
)

const (
	requestInterval = 100 * time.Millisecond
	// The failure of an attempt answers the requests of the next failureLifetime, which start no other.
	failureLifetime = 500 * time.Millisecond
)

// request repeats the request of an operator until the directory shows its result.
type request struct {
	*Service
	authorID uint32
	key      []byte
	deadline time.Duration
	// lastFailure tells why the boundary still exists.
	lastFailure *cutlinev1.Error
	done        func(*directory.Cell, *cutlinev1.Error)
}

// MergeCell removes the cell boundary at key, and passes the cell that owns key to done, on any goroutine. It succeeds
// if no cell starts at key. After OUTCOME_UNKNOWN the merge may still take effect.
// authorID is directory.Merge.AuthorID.
func (s *Service) MergeCell(
	authorID uint32, key []byte, timeout time.Duration, done func(*directory.Cell, *cutlinev1.Error),
) {
	if err := cutlinev1.ValidateKey(key); err != nil {
		done(nil, err)
		return
	}
	// The caller must receive the reason before its own timeout.
	deadline := s.config.Clock.GetElapsed() + timeout - min(timeout/10, callTimeout)
	r := &request{Service: s, authorID: authorID, key: key, deadline: deadline, done: done}
	r.lastFailure = newUnavailableError("no leader of the cell has finished an attempt")
	s.config.Loop.Post(r.sendRequest)
}

func (r *request) sendRequest() {
	cluster := r.config.GetDirectory()
	owner := &cluster.Cells[cluster.FindCellIndex(r.key)]
	if !bytes.Equal(owner.Range.Start, r.key) {
		r.confirmAbsentBoundary(owner)
		return
	}
	if _, err := policy.PlanMerge(cluster, r.key); isFinal(err) {
		r.done(nil, err)
		return
	}
	nodes, encoded := directory.ListNodes(owner.Membership.ListVoters()), codec.AppendUint(nil, uint64(owner.ID))
	if r.authorID != 0 {
		encoded = codec.AppendUint(encoded, uint64(r.authorID))
	}
	handleResponses := func(responses map[directory.NodeID][]byte) {
		for _, node := range nodes {
			if failure := new(cutlinev1.Error); len(responses[node]) > 0 && failure.UnmarshalVT(responses[node]) == nil {
				r.lastFailure = failure
			}
		}
		r.scheduleRetry()
	}
	r.config.Endpoint.CallAll(nodes, peer.MethodMerge, encoded, callTimeout, r.config.Loop, handleResponses)
}

// confirmAbsentBoundary succeeds unless the directory merely lacks a split of owner at r.key.
func (r *request) confirmAbsentBoundary(owner *directory.Cell) {
	keys := keyspace.Range{Start: owner.Range.Start, End: keyspace.GetSuccessor(r.key)}
	r.config.ListBoundaries(keys, callTimeout, func(boundaries [][]byte, err error) {
		r.config.Loop.Post(func() {
			if err == nil && !slices.ContainsFunc(boundaries, func(key []byte) bool { return bytes.Equal(key, r.key) }) {
				r.done(owner, nil)
				return
			}
			r.lastFailure = newUnavailableError("the root has not recorded the split at key %q", r.key)
			if err != nil {
				r.lastFailure = newUnavailableError("read the range of cell %d: %v", owner.ID, err)
			}
			r.scheduleRetry()
		})
	})
}

func (r *request) scheduleRetry() {
	switch {
	case isFinal(r.lastFailure):
		r.done(nil, r.lastFailure)
	case r.config.Clock.GetElapsed()+requestInterval < r.deadline:
		r.config.Loop.PostAfter(requestInterval, r.sendRequest)
	default:
		r.done(nil, cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN,
			"the merge at key %q was not confirmed before the timeout: %s", r.key, r.lastFailure.Message))
	}
}

func isFinal(failure *cutlinev1.Error) bool {
	code := failure.GetCode()
	return code == cutlinev1.ErrorCode_ERROR_CODE_INVALID || code == cutlinev1.ErrorCode_ERROR_CODE_CONDITION_FAILED
}

// serveRequest starts to merge the cell with the ID in encoded, if this node leads it. The response is empty, or the
// failure of a recent attempt. The ID of the author follows that of the cell, unless it is 0.
func (s *Service) serveRequest(_ directory.NodeID, encoded []byte, respond func([]byte, error)) {
	reader := codec.NewReader(encoded)
	id, authorID := directory.GroupID(reader.ReadUint()), uint32(reader.ReadUint())
	s.config.Loop.Post(func() {
		for led := range s.config.Replicas.ScanLedCells {
			if led.ID != id {
				continue
			}
			state := s.getCellState(id)
			isRecent := s.config.Clock.GetElapsed() < state.failedAt+failureLifetime
			if state.failure != nil && isRecent && state.requestedKeys.Equal(led.Keys) {
				respond(state.failure.MarshalVT())
				return
			}
			if !state.isRunning && led.Merge.Open == nil && s.config.GetDirectory().FindOpenMerge(id) == nil {
				state.requestedKeys = led.Keys
				state.failure = nil
				s.newAttempt(id).planMerge(led.Keys.Start, false, authorID)
			}
		}
		respond(nil, nil)
	})
}
