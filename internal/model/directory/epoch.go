package directory

import (
	"fmt"
	"slices"
	"sort"
	"time"

	"github.com/muralto/cutline/internal/model/keyspace"
)

// Epoch counts the recoveries of a group. A recovery continues a group that has lost its majority
// from one surviving replica, its source. The source keeps its replica ID, and is at first the only voter.
//
// The epoch is the high part of each generation, and of the source's Raft terms. Whatever the replicas of an
// earlier epoch have done, their memberships and terms are therefore older than those of a later one.
type Epoch uint32

const (
	epochGenerationShift = 20
	epochTermShift       = 32
	// MaxEpoch is the last epoch whose generations fit in 32 bits.
	MaxEpoch Epoch = 1<<(32-epochGenerationShift) - 1
)

// GetFirstGeneration returns the generation of the first membership of e.
func (e Epoch) GetFirstGeneration() uint32 { return uint32(e)<<epochGenerationShift + 1 }

// NewID returns the ID that the root gives in e to the node or principal with ordinal, which is below 2^20. An
// earlier epoch may have given that ordinal to another one, without the knowledge of any survivor.
func (e Epoch) NewID(ordinal int) uint32 { return uint32(e)<<epochGenerationShift | uint32(ordinal) }

// GetOrdinal returns the ordinal of an ID from Epoch.NewID.
func GetOrdinal[ID ~uint32](id ID) int { return int(id & (1<<epochGenerationShift - 1)) }

// GetEpochOfID returns the epoch of an ID from Epoch.NewID.
func GetEpochOfID(id uint32) Epoch { return Epoch(id >> epochGenerationShift) }

// GetFirstTerm returns the lowest Raft term of e.
func (e Epoch) GetFirstTerm() uint64 { return uint64(e)<<epochTermShift + 1 }

// NewMembership returns the first membership of e.
func (e Epoch) NewMembership(source ReplicaID) Membership {
	return Membership{Generation: e.GetFirstGeneration(), Voters: []ReplicaID{source}}
}

// GetTermEpoch returns the epoch of a Raft term.
func GetTermEpoch(term uint64) Epoch { return Epoch(term >> epochTermShift) }

// GetEpoch returns the epoch of m.
func (m Membership) GetEpoch() Epoch { return Epoch(m.Generation >> epochGenerationShift) }

// GetEpoch returns the epoch of the membership that added the replica, or 0 if a split created it.
func (id ReplicaID) GetEpoch() Epoch { return Epoch(id.GetGeneration() >> epochGenerationShift) }

// GetReportGeneration returns the generation in the reports of a cell in e that has split splitCount times.
// The root ignores other generations, so no replica of an earlier epoch can raise a position.
func (e Epoch) GetReportGeneration(splitCount uint32) uint32 {
	return uint32(e)<<epochGenerationShift | splitCount
}

// GetReportGeneration returns the generation that the root expects in the reports of c.
func (c *Cell) GetReportGeneration() uint32 {
	return c.Membership.GetEpoch().GetReportGeneration(c.Generation)
}

// Recovery describes the last recovery of a group.
type Recovery struct {
	SourceNode NodeID `json:"source_node"`
	// SourceCell and SourceEnd apply only to cells. SourceCell is the cell of the source. It is an ancestor if the
	// source has not applied the split that created this cell, and 0 if the cell starts again without keys.
	SourceCell GroupID `json:"source_cell,omitempty"`
	// SourceCheckpoint, unless it is empty, names the kept checkpoint on SourceNode from which a new replica gets its keys.
	// SourceCell is then this cell. It needs FeatureLevelCorrectedApply.
	SourceCheckpoint string `json:"source_checkpoint,omitempty"`
	// LaterParts supply the last keys of the cell, in order, if SourceCheckpoint has only its first ones.
	LaterParts []CheckpointPart `json:"later_parts,omitempty"`
	// FailedRequests must have no effect if the source has them as uncommitted. It needs FeatureLevelCorrectedApply.
	FailedRequests []FailedRequest `json:"failed_requests,omitempty"`
	// SourceEnd is the end of the keys of the source.
	SourceEnd []byte `json:"source_end,omitempty"`
	// LostThrough is at least every revision of the earlier epochs. For the root it is a time after the recovery,
	// and 0 until the first entry with a time at FeatureLevelCheckedState.
	LostThrough int64 `json:"lost_through,omitempty"`
	// MergePartner is the other cell of a merge that was undecided, or 0. It needs FeatureLevelCellMerges.
	MergePartner GroupID `json:"merge_partner,omitempty"`
	// ForkID identifies the recovery of a cell in Directory.Forks. Like SharedRevision, it needs FeatureLevelLineages.
	ForkID ForkID `json:"fork_id,omitempty"`
	// SharedRevision is 0 unless the recovery gives up another lineage than that of its source. The lost interval then
	// starts at or below this revision, through which those histories are equal.
	SharedRevision int64 `json:"shared_revision,omitempty"`
}

// CheckpointPart is the kept checkpoint with Name on Node, from which a recovered cell gets Keys.
type CheckpointPart struct {
	Node NodeID         `json:"node"`
	Name string         `json:"name"`
	Keys keyspace.Range `json:"keys"`
}

// ListCheckpointParts returns the kept checkpoints from which c is recovered, in key order.
func (c *Cell) ListCheckpointParts() []CheckpointPart {
	if c.Recovery == nil || c.Recovery.SourceCheckpoint == "" {
		return nil
	}
	first := CheckpointPart{Node: c.Recovery.SourceNode, Name: c.Recovery.SourceCheckpoint, Keys: c.Range}
	if len(c.Recovery.LaterParts) > 0 {
		first.Keys.End = c.Recovery.LaterParts[0].Keys.Start
	}
	return append([]CheckpointPart{first}, c.Recovery.LaterParts...)
}

// GetDonorID returns the cell of the replica from which the source of c gets its keys. It is 0 unless c is at the start
// of its epoch, and its source is a new replica that no split creates.
func (c *Cell) GetDonorID() GroupID {
	if c.Recovery == nil || c.Recovery.SourceCell == c.ID || !c.Membership.IsEpochStart() ||
		c.Membership.Voters[0].GetEpoch() != c.Membership.GetEpoch() {
		return 0
	}
	return c.Recovery.SourceCell
}

// IsEpochStart reports whether m is the first membership after a recovery.
func (m Membership) IsEpochStart() bool {
	return m.GetEpoch() > 0 && m.Generation == m.GetEpoch().GetFirstGeneration() && len(m.Voters) == 1
}

// ListCellsInside returns the cells that start within keys, after their start. The caller must not modify them.
func (d *Directory) ListCellsInside(keys keyspace.Range) []Cell {
	following := d.Cells[d.FindCellIndex(keys.Start)+1:]
	isOutside := func(index int) bool { return !keys.EndsAfter(following[index].Range.Start) }
	return following[:sort.Search(len(following), isOutside)]
}

// ListOverlappingCells returns the cells that have some of keys, which must not be empty.
func (d *Directory) ListOverlappingCells(keys keyspace.Range) []Cell {
	return d.Cells[d.FindCellIndex(keys.Start):][:1+len(d.ListCellsInside(keys))]
}

// IsUnusableLostChild reports whether a replica of group, with keys and in epoch, is the child of a split that a
// recovery has lost, and can be no donor because it has all keys of no later cell. It becomes a kept checkpoint.
func (d *Directory) IsUnusableLostChild(group GroupID, epoch Epoch, keys keyspace.Range) bool {
	owner := &d.Cells[d.FindCellIndex(keys.Start)]
	return owner.ID != group && epoch < owner.Membership.GetEpoch() &&
		!slices.ContainsFunc(d.ListCellsInside(keys), func(cell Cell) bool { return keys.Includes(cell.Range) })
}

// LostInterval holds the revisions of a cell, or the numbers of cuts, that are above After and at
// most Through. An earlier epoch may have used them, and the source of a recovery did not know how.
type LostInterval struct {
	After   int64 `json:"after"`
	Through int64 `json:"through"`

	// The remaining fields concern revisions, and need FeatureLevelCorrectedApply.

	// SourceRevision is the last revision that the source knew to be committed, or 0 if all keys have lost those above
	// After. Only the keys of InDoubt, which transactions had locked, have lost the revisions through it.
	SourceRevision int64            `json:"source_revision,omitempty"`
	InDoubt        []keyspace.Range `json:"in_doubt,omitempty"`
	// IsDeferred hides the interval from the commands with revisions in it, which the source has repeated.
	IsDeferred bool `json:"is_deferred,omitempty"`
}

// Equal reports whether i and other have equal fields.
func (i LostInterval) Equal(other LostInterval) bool {
	return i.After == other.After && i.Through == other.Through && i.SourceRevision == other.SourceRevision &&
		i.IsDeferred == other.IsDeferred && slices.EqualFunc(i.InDoubt, other.InDoubt, keyspace.Range.Equal)
}

// AreLostIntervalsEqual reports whether left and right have equal intervals.
func AreLostIntervalsEqual(left, right []LostInterval) bool {
	return slices.EqualFunc(left, right, LostInterval.Equal)
}

// NarrowTo returns the revisions of i that any of keys has lost.
func (i LostInterval) NarrowTo(keys keyspace.Range) LostInterval {
	if !slices.ContainsFunc(i.InDoubt, keys.Overlaps) {
		i.After = max(i.After, i.SourceRevision)
	}
	return i
}

// Losses holds the lost intervals of a cell in one epoch, in order. Values are immutable.
type Losses struct {
	Epoch     Epoch          `json:"epoch"`
	Intervals []LostInterval `json:"intervals,omitempty"`
}

// GetEmptiedThrough returns the end of the lost interval after which c has started again without rows, or 0.
func (c *Cell) GetEmptiedThrough() int64 {
	switch {
	case !c.HasCurrentLosses() && c.Recovery != nil && c.Recovery.SourceCell == 0:
		return c.Recovery.LostThrough
	case c.Losses != nil && len(c.Losses.Intervals) > 0 && c.Losses.Intervals[0].After == 0:
		return c.Losses.Intervals[0].Through
	}
	return 0
}

// HasCurrentLosses reports whether c.Losses has every lost interval of c.
func (c *Cell) HasCurrentLosses() bool {
	return c.Membership.GetEpoch() == 0 || c.Losses != nil && c.Losses.Epoch >= c.Membership.GetEpoch()
}

// Contains reports whether value is in i.
func (i LostInterval) Contains(value int64) bool { return i.After < value && value <= i.Through }

// DescribeRevisions names i, an interval of revisions, in an error message.
func (i LostInterval) DescribeRevisions() string {
	formatTime := func(revision int64) string { return time.UnixMicro(revision).UTC().Format(time.RFC3339Nano) }
	return fmt.Sprintf("the lost interval of a recovery, after revision %d (%s) and through %d (%s)",
		i.After, formatTime(i.After), i.Through, formatTime(i.Through))
}

// FindNextLostInterval returns the first of intervals, which are in order, that ends at or above value.
func FindNextLostInterval(intervals []LostInterval, value int64) (_ LostInterval, isFound bool) {
	for _, interval := range intervals {
		if interval.Through >= value {
			return interval, true
		}
	}
	return LostInterval{}, false
}

// ResolveFeedStart returns the cut whose positions a change feed after number starts from. The end of a lost
// interval stands for the last cut before that interval, so that a consumer can cross it without missing a write.
func (d *Directory) ResolveFeedStart(number uint64) uint64 {
	if lost, isFound := FindNextLostInterval(d.LostCuts, int64(number)); isFound && lost.Through == int64(number) {
		return uint64(lost.After)
	}
	return number
}
