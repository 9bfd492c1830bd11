package state

import (
	"cmp"
	"slices"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/cut"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/platform/codec"
)

// MinSilence is how long a cell must have reported no new position to be recovered. An idle cell with a
// majority reports one each second.
const MinSilence = 1500 * time.Millisecond

// CellRecovery starts a new epoch of a cell.
type CellRecovery struct {
	Cell       directory.GroupID    `json:"cell"`
	Membership directory.Membership `json:"membership"`
	// SplitCount is the directory.Cell.Generation of the source once it has started the epoch.
	SplitCount uint32 `json:"split_count,omitempty"`
	// Recovery has a lower bound of its LostThrough, and gets the final value when the change is applied.
	Recovery directory.Recovery `json:"recovery"`
	// Forks extends directory.Directory.Forks, and ends with the fork of this recovery.
	Forks directory.Lineage `json:"forks,omitempty"`
}

// getSourceID returns the cell of the source, or the cell of r if that starts without keys.
func (r *CellRecovery) getSourceID() directory.GroupID { return cmp.Or(r.Recovery.SourceCell, r.Cell) }

// IsCellRecovery reports whether c starts a new epoch of cells.
func (c *Change) IsCellRecovery() bool {
	return len(c.RecoverCells) > 0 && c.RecoverCells[0].Membership.GetEpoch() > 0
}

// IsRecoveryBarrier reports whether c is a recovery into epoch 0, which has no effect.
func (c *Change) IsRecoveryBarrier() bool { return len(c.RecoverCells) > 0 && !c.IsCellRecovery() }

// RootRecovery starts a new epoch of the root.
type RootRecovery struct {
	Membership directory.Membership `json:"membership"`
	// NewestDirectory is the encoded directory with the highest version that any reachable node has.
	NewestDirectory []byte `json:"newest_directory"`
	// LostPins needs directory.FeatureLevelExtendedState.
	LostPins []HeldPin `json:"lost_pins,omitempty"`
	// CutOffset is added to the first cut number of the epoch. It needs directory.FeatureLevelCorrectedApply.
	CutOffset uint64 `json:"cut_offset,omitempty"`
}

// recoverCells records all of recoveries, or none.
func (s *State) recoverCells(recoveries []CellRecovery) *cutlinev1.Error {
	next, intervalEnds := s.Directory.Clone(), s.findIntervalEnds(recoveries)
	for _, recovery := range recoveries {
		index, isKnown := s.rangeIndexes[recovery.Cell]
		if !isKnown || next.ValidateMembership(recovery.Cell, recovery.Membership) != nil {
			return newInvalid("cell %d or its source does not exist", recovery.Cell)
		}
		cell := &next.Cells[index]
		if cell.Membership.GetEpoch() >= recovery.Membership.GetEpoch() {
			// This is a repetition, or a concurrent command was first. An epoch must not get a second source.
			return nil
		}
		if s.getSilence(index) < MinSilence.Microseconds() {
			return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_CONDITION_FAILED,
				"cell %d still reports positions to the root, so it has a majority", cell.ID)
		}
		sourceKeys := keyspace.Range{Start: cell.Range.Start, End: recovery.Recovery.SourceEnd}
		if next.FeatureLevel >= directory.FeatureLevelCorrectedApply && !sourceKeys.Includes(cell.Range) {
			return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_CONDITION_FAILED,
				"nothing was changed, because the source of cell %d lacks the keys from %q on; repeat the command on a node of this release",
				cell.ID, sourceKeys.End)
		}
		next.SetMembership(index, recovery.Membership)
		next.Forks = next.Forks.Extend(recovery.Forks)
		cell.Generation = recovery.SplitCount
		cell.Recovery = new(recovery.Recovery)
		cell.Recovery.LostThrough = intervalEnds[recovery.getSourceID()]
	}
	if err := closeRecoveredMerges(next, recoveries); err != nil {
		return err
	}
	next.Version++
	next.RecoveryVersion = next.Version
	s.Directory = next
	return nil
}

// recoverRoot continues s in a new epoch. The lost voters may have applied further entries, whose cuts,
// directories and retentions clients and nodes have seen. The numbers of all three therefore jump to the range
// of the new epoch. Otherwise a cut number could get a second meaning, and nodes would ignore new directories.
func (s *State) recoverRoot(recovery *RootRecovery) *cutlinev1.Error {
	epoch := recovery.Membership.GetEpoch()
	if epoch <= s.Directory.Root.GetEpoch() || !recovery.Membership.IsEpochStart() {
		return newInvalid("generation %d does not start a new epoch of the root", recovery.Membership.Generation)
	}
	next := s.Directory.Clone()
	if newest, err := directory.Decode(recovery.NewestDirectory); err == nil && continuesDirectory(newest, next) {
		next = newest
	}
	firstNumber := uint64(epoch)*cut.NumbersPerEpoch + 1
	firstCut := next.GetFirstCut(uint64(epoch)) + recovery.CutOffset
	lostCuts := directory.LostInterval{After: int64(s.Latest.Number), Through: int64(firstCut - 1)}
	next.Root = recovery.Membership
	next.RootRecovery = &directory.Recovery{SourceNode: recovery.Membership.Voters[0].GetNode()}
	next.LostCuts = append(slices.Clip(s.Directory.LostCuts), lostCuts)
	next.Version = firstNumber
	next.RecoveryVersion = firstNumber
	if next.FeatureLevel >= directory.FeatureLevelRecovery {
		// A cell may have adopted declarations that the root has lost.
		next.KeyGroupsVersion = firstNumber
	}

	// The position of a range is also one of each part into which it has split. A merge follows the positions
	// of both its cells. The parts of a split that s lacks start at its revision: if only one reported a later position, a cut
	// could otherwise have half of a transaction from before that split.
	var positions cut.Positions
	for _, cell := range next.Cells {
		positions.Starts = append(positions.Starts, cell.Range.Start)
		first, end := s.Latest.Positions.FindOverlap(cell.Range)
		positions.Values = append(positions.Values, max(slices.Max(s.Latest.Positions.Values[first:end]), cell.LayoutRevision))
	}
	s.Directory = next
	s.rangeIndexes = indexCells(next)
	s.publishCut(firstCut, positions)
	s.Index = firstNumber
	s.RetentionIndex = firstNumber
	s.restorePins(recovery.LostPins)
	s.ArePinFloorsDue = next.FeatureLevel >= directory.FeatureLevelStrictApply
	return nil
}

// recordRecoveryTime follows an entry with a time. It also covers a recovery from before
// directory.FeatureLevelCheckedState.
func (s *State) recordRecoveryTime() {
	recovery := s.Directory.RootRecovery
	if recovery == nil || recovery.LostThrough != 0 || s.Directory.FeatureLevel < directory.FeatureLevelCheckedState {
		return
	}
	s.Directory = s.Directory.Clone()
	s.Directory.RootRecovery = &directory.Recovery{SourceNode: recovery.SourceNode, LostThrough: s.Time}
	s.Directory.Version++
}

// startAccessEpoch moves the versions and the new IDs of principals to the range of the root's epoch. It follows
// every change, so that it also covers a recovery from before directory.FeatureLevelStrictApply.
func (s *State) startAccessEpoch() {
	epoch := s.Directory.GetIDEpoch()
	if s.Directory.Access.Epoch >= epoch {
		return
	}
	s.Directory = s.Directory.Clone()
	rules := &s.Directory.Access
	if rules.Epoch == 0 {
		rules.BaseVersion = rules.Version
	}
	rules.Epoch, rules.Version = epoch, uint64(epoch)*cut.NumbersPerEpoch+1
	s.Directory.Version++
}

func (s *State) mergeLostChanges(lost *directory.LostChanges) {
	if next := s.Directory.Clone(); next.MergeLostChanges(lost) {
		next.Version++
		s.Directory = next
	}
}

// BuildEpochEntries returns the entries that continue s in the epoch of first. s has applied the committed entries
// of the source, and surveyed is the newest directory of any survivor, with the feature level that the epoch needs.
// heldPins are those of the survivors, and authorID is the principal that requested the recovery, or 0.
//
// Another leader may have replaced the uncommitted entries, and given their versions and IDs another meaning. Those
// that change the directory therefore never enter the log. They count only if no survivor is ahead of s, and they
// add no node, principal or grant. Their revocations always count.
func (s *State) BuildEpochEntries(
	first directory.Membership, surveyed *directory.Directory, heldPins []HeldPin, uncommitted [][]byte, authorID uint32,
	cutOffset uint64,
) (entries [][]byte) {
	tentative := *s
	for _, entry := range s.omitUnresolvedPins(uncommitted) {
		next := tentative
		if _, err := next.Apply(entry); err != nil || len(next.Directory.Nodes) > len(tentative.Directory.Nodes) {
			continue
		}
		if next.Directory == tentative.Directory && !isDirectoryChange(entry) {
			entries = append(entries, entry)
		}
		tentative = next
	}
	newest := tentative.Directory.Clone()
	newest.Access = s.Directory.Access
	accessLevel := s.Directory.FeatureLevel
	if surveyed.Version > s.Directory.Version && continuesDirectory(surveyed, s.Directory) {
		newest = surveyed.Clone()
		accessLevel = surveyed.FeatureLevel
	}
	for _, other := range []*directory.Directory{surveyed, tentative.Directory} {
		if other.Access.Version > newest.Access.Version {
			newest.Access.Intersect(&other.Access)
		}
	}
	newest.FeatureLevel = max(newest.FeatureLevel, surveyed.FeatureLevel)
	if accessLevel < directory.FeatureLevelBoundIdentities {
		resetAdvertisedLevels(newest)
	}
	if cutOffset != 0 {
		newest.RootRecoveryIDs = directory.AppendRecoveryIDs(s.Directory.RootRecoveryIDs, surveyed.RootRecoveryIDs...)
		// From directory.FeatureLevelLineages on, the command has added the ID of its pending recovery.
		if newest.GetRootRecoveryID().GetEpoch() != first.GetEpoch() {
			newest.RootRecoveryIDs = directory.AppendRecoveryIDs(newest.RootRecoveryIDs, first.GetEpoch().NewRecoveryID(cutOffset))
		}
	}
	entries = append(entries, s.buildExpiryRemovals(entries, heldPins)...)
	// The entry has no time, so that the first leader accounts for the outage as a gap, and nothing expires by it.
	recovery := &RootRecovery{Membership: first, NewestDirectory: newest.Encode(), CutOffset: cutOffset}
	if newest.FeatureLevel >= directory.FeatureLevelExtendedState {
		recovery.LostPins = s.selectLostPins(heldPins)
	}
	change := &Change{RecoverRoot: recovery}
	if newest.FeatureLevel >= directory.FeatureLevelAuditLog {
		change.AuthorID = authorID
	}
	return append(entries, EncodeChangeEntry(0, change))
}

// isDirectoryChange reports whether entry, which is valid, is a change of anything but pins and retention. One
// that has no effect after the entries before it might have an effect without them.
func isDirectoryChange(entry []byte) bool {
	change, _ := decodeChangeEntry(entry)
	return change != nil && change.CreatePin == nil && change.DeletePin == nil && change.Retention == nil
}

// decodeChangeEntry returns the type of entry, and its change or nil.
func decodeChangeEntry(entry []byte) (change *Change, entryType uint64) {
	reader := codec.NewReader(entry)
	if entryType, _ = reader.ReadUint(), reader.ReadInt(); entryType == entryChange {
		change, _ = DecodeChange(reader.ReadRest())
	}
	return change, entryType
}

// continuesDirectory reports whether next is at least as new as previous, and has all its nodes, cells and merges.
func continuesDirectory(next, previous *directory.Directory) bool {
	isMissing := func(cell directory.Cell) bool {
		return next.Cells[next.FindCellIndex(cell.Range.Start)].ID != cell.ID && next.FindMergedCell(cell.ID) == nil
	}
	return next.Version >= previous.Version && len(next.Nodes) >= len(previous.Nodes) &&
		len(next.MergedCells) >= len(previous.MergedCells) && !slices.ContainsFunc(previous.Cells, isMissing)
}

// IsIndependentOfCuts reports whether entry seals no cut. A recovery keeps only such entries of those that are not known
// to be committed: another leader may have sealed other cuts in their place.
func IsIndependentOfCuts(entry []byte) bool {
	change, entryType := decodeChangeEntry(entry)
	if change == nil {
		return entryType == entryTimeGap
	}
	return change.Splits == nil
}

// omitUnresolvedPins returns uncommitted without the pins of cuts that s may lack. It also omits the later pins with
// those names, which may have failed, and would give the name another snapshot.
func (s *State) omitUnresolvedPins(uncommitted [][]byte) (kept [][]byte) {
	isUnresolved := make(map[string]bool)
	for _, entry := range uncommitted {
		switch change, _ := decodeChangeEntry(entry); {
		case change == nil:
		case change.DeletePin != nil:
			delete(isUnresolved, *change.DeletePin)
		case change.CreatePin != nil:
			pin := change.CreatePin
			isResolved := pin.AsOf != 0 || 0 < pin.CutNumber && pin.CutNumber <= s.Latest.Number ||
				pin.SourcePin != "" && !isUnresolved[pin.SourcePin]
			if !isResolved || isUnresolved[pin.Name] {
				isUnresolved[pin.Name] = true
				continue
			}
		}
		kept = append(kept, entry)
	}
	return kept
}
