package cell

import (
	"bytes"
	"fmt"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/platform/codec"
)

// This file applies the steps of a merge in either cell. Package control/merge has the protocol.

const (
	mergeEntryType = 0x84
	// mergeStateMarker is not a format version of a State.
	mergeStateMarker = 0x82
	// correctedStepFlag is added to the step of a MergeEntry with HasCorrectedRules.
	correctedStepFlag = 0x40
)

// MergeStep is the action of a MergeEntry. Logs store these values.
type MergeStep uint8

const (
	// FreezeStep stops the right cell. It serves no current read or write, and takes no further revision.
	FreezeStep MergeStep = 1 + iota
	// StageStep stores the Export of the right cell in the left one, which refuses splits from then on.
	StageStep
	// CommitStep gives the staged keys to the left cell.
	CommitStep
	// AbortStep makes a cell refuse the merge for good. It has no effect on a cell that this merge has frozen.
	AbortStep
	// ResumeStep is AbortStep for a frozen cell too. It requires proof that the left cell never commits.
	ResumeStep
	// ResetStep is ResumeStep for whichever merge is open. Only a recovery has it.
	ResetStep
	// KeepStep exempts the first key of the cell from automatic merges.
	KeepStep
)

// MergeEntry is a log entry of a merge. It needs directory.FeatureLevelCellMerges.
type MergeEntry struct {
	Step MergeStep
	Time int64
	// Merge is zero in a ResetStep. In a KeepStep it has only AuthorID, which needs directory.FeatureLevelCorrectedApply.
	Merge directory.Merge
	// Export is the encoded Export of a StageStep.
	Export []byte
	// HasCorrectedRules selects the apply rules of directory.FeatureLevelCorrectedApply, and needs that level.
	HasCorrectedRules bool
}

// IsMergeEntry reports whether a log entry is for ApplyMerge instead of Apply.
func IsMergeEntry(data []byte) bool { return len(data) > 0 && data[0] == mergeEntryType }

// IsLayoutEntry reports whether a log entry belongs to a split or a merge.
func IsLayoutEntry(data []byte) bool { return IsSplitEntry(data) || IsMergeEntry(data) }

// Encode returns the log entry.
func (e MergeEntry) Encode() []byte {
	step := byte(e.Step)
	if e.HasCorrectedRules {
		step |= correctedStepFlag
	}
	return append(e.Merge.AppendTo(codec.AppendInt([]byte{mergeEntryType, step}, e.Time)), e.Export...)
}

// DecodeMergeEntry is the inverse of MergeEntry.Encode. It requires IsMergeEntry. Export aliases data.
func DecodeMergeEntry(data []byte) (MergeEntry, error) {
	reader := codec.NewReader(data[1:])
	flaggedStep := reader.ReadUint()
	step := flaggedStep &^ correctedStepFlag
	entry := MergeEntry{Step: MergeStep(step), Time: reader.ReadInt(), Merge: *directory.ReadMerge(reader)}
	entry.HasCorrectedRules = flaggedStep != step
	entry.Export = reader.ReadRest()
	if step < uint64(FreezeStep) || step > uint64(KeepStep) || entry.Time > maxTime {
		reader.Fail()
	}
	if err := reader.Err(); err != nil {
		return MergeEntry{}, fmt.Errorf("merge entry of %d bytes: %w", len(data), err)
	}
	return entry, nil
}

// MergeState is what a cell replicates about merges. A copy is immutable.
type MergeState struct {
	// IsAutomaticChild is set if an automatic split has created the cell, until a KeepStep.
	IsAutomaticChild bool
	// KeepAuthorID is the author of the KeepStep that has cleared IsAutomaticChild, or 0.
	KeepAuthorID uint32
	// Open is the merge that has frozen the cell or is staged in it, or nil. OpenRevision is that of this step.
	Open         *directory.Merge
	OpenRevision int64
	// lastID is the highest ID of an opened or aborted merge. Only a higher one can open.
	lastID uint64
	// export is empty unless Open is staged.
	export []byte
}

// IsFrozen reports whether the cell is the right one of s.Open.
func (s *MergeState) IsFrozen() bool { return s.Open != nil && len(s.export) == 0 }

// GetMergeState returns the state after the last entry.
func (c *Cell) GetMergeState() MergeState { return c.merge }

// IsFrozen is MergeState.IsFrozen.
func (c *Cell) IsFrozen() bool { return c.isFrozen }

// MergePhase is the progress of one merge in one cell. It only rises within an epoch.
type MergePhase uint8

// MergeCommitted occurs only in the left cell.
const (
	MergeUnknown MergePhase = iota
	MergeOpen
	MergeAborted
	MergeCommitted
)

// GetMergePhase returns the phase of merge, which involves the cell.
func (c *Cell) GetMergePhase(merge *directory.Merge) MergePhase {
	var committed *directory.Merge
	if index := int(merge.LeftGeneration); index < len(c.splits) {
		committed = c.splits[index].Merge
	}
	switch {
	case committed != nil && committed.ID == merge.ID:
		return MergeCommitted
	case c.merge.Open != nil && c.merge.Open.ID == merge.ID:
		return MergeOpen
	case merge.ID <= c.merge.lastID:
		return MergeAborted
	}
	return MergeUnknown
}

// FindMergeObstacle completes a sentence about the cell that tells why it cannot open merge now, or returns "".
func (c *Cell) FindMergeObstacle(merge *directory.Merge) string {
	isRight := c.keys.Equal(merge.Keys) && len(c.splits) == int(merge.RightGeneration)
	isLeft := bytes.Equal(c.keys.End, merge.Keys.Start) && len(c.splits) == int(merge.LeftGeneration)
	switch {
	case !isLeft && !isRight:
		return "has a split or merge that the root has not recorded"
	case c.merge.Open != nil:
		return "is part of another merge"
	case c.HasExpiries() && c.NeedsLegacyExpire(), isRight && c.expiry.leases.HasLegacyLocks():
		return "has TTLs or locks in the format of an earlier release"
	case isRight && c.HasIntents():
		// Its Resolve would add a version below the resolved revision of the left cell.
		return "has an unresolved transaction"
	}
	return ""
}

// ApplyMerge executes a merge entry. A step that the state does not permit only advances the revision, unless the cell
// is frozen. The result is nil unless the entry commits a merge. The caller must then add it to the history.
// No Divider may still need the records of the cell at a CommitStep.
func (c *Cell) ApplyMerge(entry MergeEntry) (absorbed *Export, err error) {
	state, merge := &c.merge, &entry.Merge
	if entry.Step == ResetStep && state.Open != nil {
		merge = state.Open
	}
	phase := c.GetMergePhase(merge)
	c.hasCorrectedRules = entry.HasCorrectedRules
	if !c.isFrozen {
		c.expiry.observeEntryTime(c.revision, entry.Time)
		c.revision = max(c.revision+1, entry.Time)
	}
	switch step := entry.Step; {
	case step == KeepStep:
		if state.IsAutomaticChild {
			state.IsAutomaticChild = false
			state.KeepAuthorID = merge.AuthorID
		}
	case phase == MergeUnknown && (step == FreezeStep || step == StageStep):
		err = c.openMerge(merge, entry.Export)
	case phase != MergeOpen || step == FreezeStep || step == StageStep:
	case !c.isFrozen && step == CommitStep:
		absorbed, err = c.absorbStagedCell()
		c.closeMerge()
	case !c.isFrozen:
		c.closeMerge()
	case step == ResumeStep || step == ResetStep:
		// No lease could be renewed meanwhile, and no step of the clock was recorded.
		c.expiry.skipTime(c.revision, entry.Time)
		c.revision = max(c.revision+1, entry.Time)
		c.closeMerge()
	}
	state.lastID = max(state.lastID, merge.ID)
	if c.hasCorrectedRules && !c.isFrozen && state.IsFrozen() {
		// The end of the freeze excludes the time from this revision on, which after_revision may have put in the future.
		c.expiry.skipTime(entry.Time, c.revision)
	}
	c.isFrozen = state.IsFrozen()
	return absorbed, err
}

// openMerge freezes the cell, or stages export. It does nothing if the cell cannot take part in merge.
func (c *Cell) openMerge(merge *directory.Merge, export []byte) error {
	isRight := c.keys.Equal(merge.Keys)
	if c.FindMergeObstacle(merge) != "" || isRight != (len(export) == 0) {
		return nil
	}
	if isRight && merge.IsAutomatic && !c.merge.IsAutomaticChild {
		return nil
	}
	if !isRight {
		right, _, err := c.decodeExport(export)
		if err != nil {
			return err
		}
		defer right.Release()
		isFrozen := right.isFrozen && right.merge.Open.ID == merge.ID
		if !isFrozen || !directory.AreLostIntervalsEqual(c.lostIntervals, right.lostIntervals) ||
			c.commits.SharesDecisionRevision(&right.commits) {
			return nil
		}
		// The merge must follow every revision of both cells (I3).
		c.revision = max(c.revision, right.revision+1)
		c.expiry.grace.isEnabled = true
	}
	c.merge.Open = merge
	c.merge.OpenRevision = c.revision
	c.merge.export = bytes.Clone(export)
	return nil
}

func (c *Cell) closeMerge() {
	c.merge = MergeState{IsAutomaticChild: c.merge.IsAutomaticChild, KeepAuthorID: c.merge.KeepAuthorID, lastID: c.merge.lastID}
}

// refuseEntry is applyEntry for a frozen cell. The left cell may own the keys by now.
func (c *Cell) refuseEntry(entry *DecodedEntry, observer Observer) {
	c.expiry.lastEntryTime = entry.time
	for index := entry.start; index < entry.end; index++ {
		write := entry.batch.getCommand(index)
		write.setFingerprints()
		observer.HandleOutcome(&write.attempt, Outcome{revision: c.revision, code: codeNotOwned})
	}
}

// prependMergeState puts merge, unless it is zero, before the start of an encoded State.
func prependMergeState(state []byte, merge MergeState) []byte {
	// The lowest bit of origin is IsAutomaticChild.
	origin := uint64(merge.KeepAuthorID) << 1
	if merge.IsAutomaticChild {
		origin |= 1
	}
	if origin == 0 && merge.lastID == 0 {
		return state
	}
	buffer := codec.AppendUint(codec.AppendUint([]byte{mergeStateMarker}, origin), merge.lastID)
	buffer = codec.AppendInt(buffer, merge.OpenRevision)
	if merge.Open != nil {
		buffer = codec.AppendBytes(merge.Open.AppendTo(buffer), merge.export)
	}
	return append(buffer, state...)
}

// cutMergeState is the inverse of prependMergeState. state is empty if merge is malformed.
func cutMergeState(encoded []byte) (merge MergeState, state []byte) {
	if len(encoded) == 0 || encoded[0] != mergeStateMarker {
		return merge, encoded
	}
	reader := codec.NewReader(encoded[1:])
	origin := reader.ReadUint()
	merge = MergeState{
		IsAutomaticChild: origin&1 != 0, KeepAuthorID: uint32(origin >> 1), lastID: reader.ReadUint(), OpenRevision: reader.ReadInt(),
	}
	if merge.OpenRevision != 0 {
		merge.Open = directory.ReadMerge(reader)
		merge.export = bytes.Clone(reader.ReadBytes())
	}
	return merge, reader.ReadRest()
}
