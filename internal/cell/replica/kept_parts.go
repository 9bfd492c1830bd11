package replica

import (
	"cmp"
	"fmt"
	"math"

	"github.com/muralto/cutline/internal/cell"
	"github.com/muralto/cutline/internal/consensus/multiraft"
	"github.com/muralto/cutline/internal/model/cut"
	"github.com/muralto/cutline/internal/platform/codec"
	"github.com/muralto/cutline/internal/storage/checkpoint"
	"github.com/muralto/cutline/internal/storage/history"
)

// The kept replicas of a cell that has merged since have only a part of its keys each. The source derives the first part
// in a branch of its files, and absorbs the exports of the others as in a merge.

// maxKeptHistoryBytes bounds the earlier versions in the export of a kept replica, which is in memory.
const maxKeptHistoryBytes = 256 << 20

// ExportKeptReplica returns the encoded cell.Export of what DeriveFromKeptReplica would derive. It blocks, and writes no file.
func (m *Manager) ExportKeptReplica(kept KeptReplica, request multiraft.Derivation) ([]byte, error) {
	versions, donor, err := m.openKeptDonor(kept, request.Keys)
	if err != nil {
		return nil, err
	}
	defer versions.Close()
	defer donor.Release()
	committed := kept.completeDerivation(&request)
	state, err := deriveState(versions, donor, committed, request)
	if err != nil {
		return nil, err
	}
	defer state.Release()
	view := versions.NewView()
	defer view.Release()
	spans := m.listExportedSpans(state.Range, state.Revision)
	export, isComplete, err := encodeVersions(state, view, spans, state.Revision, int(donor.GetMemoryBytes())+maxKeptHistoryBytes)
	if !isComplete || err != nil {
		// The history is too large or was collected, so the reads of earlier revisions fail as expired.
		spans = []cut.Span{{Keys: state.Range, Floor: state.Revision}}
		export, isComplete, err = encodeVersions(state, view, spans, state.Revision, math.MaxInt)
	}
	if !isComplete || err != nil {
		return nil, fmt.Errorf("export the keys %v of a kept replica: %w", state.Range, cmp.Or(err, codec.ErrCorrupt))
	}
	return export, nil
}

// absorbKeptParts adds exports to versions and to first, its state, and flushes the result with metadata.
func (m *Manager) absorbKeptParts(versions *history.History, first *cell.State, exports [][]byte, metadata checkpoint.Metadata) error {
	joined, err := cell.Restore(first.Encode(), m.newRandom(0).Uint64(), m.memory)
	if err != nil {
		return err
	}
	defer joined.Release()
	for _, encoded := range exports {
		absorbed, err := joined.AbsorbDerivedState(encoded)
		if err != nil {
			return err
		}
		versions.Absorb(absorbed.Spans, joined.GetRevision(), absorbed.ScanVersions)
	}
	state := joined.CaptureState()
	defer state.Release()
	return versions.StartResolvedFlush(state.Revision, joined.GetResolvedRevision(state.Range)).Run(metadata, state)
}
