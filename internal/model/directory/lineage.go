package directory

import (
	"bytes"
	"slices"

	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/platform/codec"
)

// An epoch is a counter, so two recoveries that miss each other can use the same one. A Fork gives each recovery of a
// cell an identity. The directory records it, and the source copies the forks of its keys into its replicated state, so
// each checkpoint names the history that it belongs to.
//
// For example, the directory has the fork A with LostAfter 100, and a checkpoint has only the fork B with LostAfter 70.
// Both histories are then equal through revision 70, and the later revisions of one say nothing about the other.

// ForkID is the random ID of one recover command. It is 0 for a recovery below FeatureLevelLineages.
type ForkID uint64

// MinSharedRevision is the Recovery.SharedRevision of a source that shares no revision with the history that it replaces. A
// lost interval that starts at 0 would instead mark a cell that has started again without rows.
const MinSharedRevision = 1

// Fork is the recovery of one cell.
type Fork struct {
	ID    ForkID         `json:"id"`
	Epoch Epoch          `json:"epoch"`
	Keys  keyspace.Range `json:"keys"`
	// LostAfter is a revision through which the histories with and without the recovery are equal.
	LostAfter int64 `json:"lost_after,omitempty"`
}

// Lineage holds forks in the order in which they were recorded. Values are immutable.
type Lineage []Fork

// Contains reports whether l has the recovery of fork.
func (l Lineage) Contains(fork Fork) bool {
	return slices.ContainsFunc(l, func(own Fork) bool {
		return own.ID == fork.ID && own.Epoch == fork.Epoch && own.Keys.Equal(fork.Keys)
	})
}

// SelectRange returns the forks that concern some of keys.
func (l Lineage) SelectRange(keys keyspace.Range) (selected Lineage) {
	for _, fork := range l {
		if fork.Keys.Overlaps(keys) {
			selected = append(selected, fork)
		}
	}
	return selected
}

// Subtract returns the forks of l that other lacks.
func (l Lineage) Subtract(other Lineage) (remaining Lineage) {
	for _, fork := range l {
		if !other.Contains(fork) {
			remaining = append(remaining, fork)
		}
	}
	return remaining
}

// Extend returns l, followed by the forks of other that it lacks.
func (l Lineage) Extend(other Lineage) Lineage { return append(slices.Clip(l), other.Subtract(l)...) }

// AppendTo appends the binary encoding of l to buffer.
func (l Lineage) AppendTo(buffer []byte) []byte {
	buffer = codec.AppendUint(buffer, uint64(len(l)))
	for _, fork := range l {
		buffer = codec.AppendUint(codec.AppendUint(buffer, uint64(fork.ID)), uint64(fork.Epoch))
		buffer = codec.AppendBytes(codec.AppendBytes(buffer, fork.Keys.Start), fork.Keys.End)
		buffer = codec.AppendInt(buffer, fork.LostAfter)
	}
	return buffer
}

// ReadLineage decodes what Lineage.AppendTo wrote. The result does not alias the input.
func ReadLineage(reader *codec.Reader) (lineage Lineage) {
	for range reader.ReadCount() {
		lineage = append(lineage, Fork{
			ID: ForkID(reader.ReadUint()), Epoch: Epoch(reader.ReadUint()),
			Keys:      keyspace.Range{Start: bytes.Clone(reader.ReadBytes()), End: bytes.Clone(reader.ReadBytes())},
			LostAfter: reader.ReadInt(),
		})
	}
	return lineage
}
