package replica

import (
	"errors"
	"fmt"

	"github.com/muralto/cutline/internal/cell"
	"github.com/muralto/cutline/internal/consensus/multiraft"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/model/record"
	"github.com/muralto/cutline/internal/platform/codec"
	"github.com/muralto/cutline/internal/storage/checkpoint"
	"github.com/muralto/cutline/internal/storage/history"
)

// DeriveCheckpoint implements multiraft.Donor. It changes nothing in r. For the time of the call, the node holds a
// second copy of the records of r.
func (r *replica) DeriveCheckpoint(request multiraft.Derivation, done func(error)) {
	if owned := r.cell.GetRange(); !owned.Includes(request.Keys) {
		done(fmt.Errorf("the replica of cell %d has the keys %v, which do not include %v", r.id, owned, request.Keys))
		return
	}
	versions, store, err := r.history.Branch(r.cell.GetRange(), request.Path)
	if err != nil {
		done(fmt.Errorf("branch the history of cell %d: %w", r.id, err))
		return
	}
	state, hashSeed := r.cell.CaptureState(), r.random.Uint64()
	r.config.FlushWorkers.Post(func() {
		err := r.manager.deriveFromBranch(versions, store, state, nil, hashSeed, request)
		if errors.Is(err, codec.ErrCorrupt) {
			r.group.ReportCorruption(err)
		}
		done(err)
	})
}

// deriveFromBranch narrows versions, the branch of a donor with donorState, to request.Keys. committed holds the entries
// between that state and request.Uncommitted. It releases versions, store and donorState.
func (m *Manager) deriveFromBranch(
	versions *history.History, store *checkpoint.Store, donorState *cell.State, committed [][]byte, hashSeed uint64,
	request multiraft.Derivation,
) error {
	defer store.ReleaseOrigin()
	defer store.Close()
	defer versions.Close()
	defer donorState.Release()
	donorCopy, err := cell.Restore(donorState.Encode(), hashSeed, m.memory)
	if err != nil {
		return err
	}
	defer donorCopy.Release()
	// LoadLatest reads only what is flushed.
	flush := versions.StartResolvedFlush(donorState.Revision, donorCopy.GetResolvedRevision(donorCopy.GetRange()))
	if err := flush.Run(checkpoint.Metadata{}, donorState); err != nil {
		return err
	}
	state, err := deriveState(versions, donorCopy, committed, request)
	if err != nil {
		return err
	}
	defer state.Release()
	flush = versions.StartResolvedFlush(state.Revision, donorCopy.GetResolvedRevision(request.Keys))
	if len(request.LaterParts) == 0 {
		return flush.Run(request.Metadata, state)
	}
	if err := flush.Run(checkpoint.Metadata{}, state); err != nil {
		return err
	}
	return m.absorbKeptParts(versions, state, request.LaterParts, request.Metadata)
}

// deriveState loads donor, a private cell without records, from versions. It applies committed and request.Uncommitted to
// both, and narrows versions to request.Keys. The caller must release the result.
func deriveState(versions *history.History, donor *cell.Cell, committed [][]byte, request multiraft.Derivation) (*cell.State, error) {
	if err := versions.LoadLatest(donor.LoadRecord); err != nil {
		return nil, err
	}
	err := replayEntries(donor, committed, historyAppender{versions: versions, source: donor}, func(absorbed *cell.Export) {
		versions.Absorb(absorbed.Spans, donor.GetRevision(), absorbed.ScanVersions)
	})
	if err != nil {
		return nil, err
	}
	versions.SetRange(request.Keys)
	appender := historyAppender{versions: versions, keys: request.Keys, source: donor}
	uncommitted := cell.ExpireRequests(request.Uncommitted, request.FailedRequests)
	state, err := donor.DeriveState(request.Keys, uncommitted, request.LostThrough, request.FeatureLevel, appender)
	if err == nil {
		state.ExtendLostInterval(request.SharedRevision)
	}
	return state, err
}

// historyAppender is a cell.Observer that appends the versions of keys to a history.
type historyAppender struct {
	versions *history.History
	keys     keyspace.Range
	source   *cell.Cell
}

func (a historyAppender) HandleVersion(version *record.Record) {
	if a.keys.Contains(version.Key) {
		a.versions.AppendApplied(version, a.source.GetRevision())
	}
}

func (historyAppender) HandleOutcome(*cell.RequestKey, cell.Outcome) {}
