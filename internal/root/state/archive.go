package state

import (
	"cmp"
	"math"
	"slices"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/cut"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
)

// The root keeps history until it is archived:
//  1. The floors rise with the windows, as they do without an archive, and decide which cuts and pins clients can use.
//  2. The nodes of a region with an archive receive the lower of each floor and State.ArchivedPositions.
//  3. The cut log keeps the cuts from ArchiveProgress.HeldCut on.
//  4. A node with --shrink-retention and a low disk raises both to the floors. The archive may then get a gap.
//  5. Keys that move to a region without an archive become a directory.Departure of the old region, which continues to
//     archive them. Step 2 applies to them until a report of that region has reached the time of the move.

// DefaultArchiveInterval is directory.Archive.Interval unless a request sets another one.
const DefaultArchiveInterval = 30 * time.Second

// ArchiveUpdate sets the archive of Region, or removes it if URL is empty. A nil field keeps its value, except that
// another URL does not inherit the retention, which would delete the older history of an existing archive.
type ArchiveUpdate struct {
	Region    string         `json:"region"`
	URL       string         `json:"url,omitempty"`
	Retention *time.Duration `json:"retention,omitempty"`
	Interval  *time.Duration `json:"interval,omitempty"`
}

// ArchiveProgress is the state of the archive with a directory.Archive.SetVersion.
type ArchiveProgress struct {
	SetVersion uint64 `json:"set_version"`
	// CompleteThrough is the time through which all versions of the region and all cuts are archived.
	CompleteThrough int64  `json:"complete_through,omitempty"`
	ArchivedCut     uint64 `json:"archived_cut,omitempty"`
	// HeldCut is the oldest cut that the cut log keeps for this archive.
	HeldCut uint64                  `json:"held_cut,omitempty"`
	Gaps    []*cutlinev1.ArchiveGap `json:"gaps,omitempty"`
	// Error is that of the last round, if any.
	Error string `json:"error,omitempty"`
}

// ArchiveReport is the result of a round of uploads. Only Error is set if the round has written no manifest.
type ArchiveReport struct {
	ArchiveProgress
	// Positions holds the archived position of each key of the region, and 0 for other keys.
	Positions cut.Positions `json:"positions,omitzero"`
}

// ArchivePin describes what an archive must keep for a pin.
type ArchivePin struct {
	Keys      keyspace.Range `json:"keys"`
	CutNumber uint64         `json:"cut_number,omitempty"`
	// The positions of the pin are in [LowestPosition, HighestPosition].
	LowestPosition  int64 `json:"lowest_position"`
	HighestPosition int64 `json:"highest_position"`
}

func (s *State) updateArchive(authorID uint32, update *ArchiveUpdate) *cutlinev1.Error {
	if denial := s.checkAuthor(authorID, directory.AccessAdmin, keyspace.Range{}); denial != nil {
		return denial
	}
	previous := s.Directory.FindArchive(update.Region)
	if previous == nil && update.URL == "" {
		return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_NOT_FOUND, "region %q has no archive", update.Region)
	}
	// The cells of a region without an archive have collected their history through the floors.
	s.raiseArchivedPositions(cut.NewUniformPositions(0))
	next := s.Directory.Clone()
	next.Version++
	next.Archives = slices.DeleteFunc(slices.Clone(next.Archives), func(other directory.Archive) bool { return other.Region == update.Region })
	if update.URL != "" {
		updated := *cmp.Or(previous, &directory.Archive{Region: update.Region, Interval: DefaultArchiveInterval})
		if updated.URL != update.URL {
			updated.URL, updated.SetVersion, updated.Retention = update.URL, next.Version, 0
		}
		updated.Retention = *cmp.Or(update.Retention, &updated.Retention)
		updated.Interval = *cmp.Or(update.Interval, &updated.Interval)
		next.Archives = append(next.Archives, updated)
		slices.SortFunc(next.Archives, func(left, right directory.Archive) int { return cmp.Compare(left.Region, right.Region) })
	}
	s.Directory = next
	s.alignArchiveProgress()
	return nil
}

// alignArchiveProgress gives each archive of the directory an element of a new ArchiveProgress. A new URL also gets the
// cuts that are held for the previous one.
func (s *State) alignArchiveProgress() {
	var aligned []ArchiveProgress
	for _, archive := range s.Directory.Archives {
		progress := ArchiveProgress{SetVersion: archive.SetVersion, CompleteThrough: s.Time, HeldCut: s.GetOldestLoggedCut()}
		if index := s.findArchiveProgress(archive.SetVersion); index >= 0 {
			progress = s.ArchiveProgress[index]
		}
		aligned = append(aligned, progress)
	}
	if s.ArchiveProgress = aligned; aligned == nil {
		s.ArchivedPositions = cut.Positions{}
	}
}

func (s *State) findArchiveProgress(setVersion uint64) int {
	return slices.IndexFunc(s.ArchiveProgress, func(progress ArchiveProgress) bool { return progress.SetVersion == setVersion })
}

// recordArchiveReport merges by maximum, because reports may be repeated or reordered.
func (s *State) recordArchiveReport(report *ArchiveReport) {
	// A recovery of the root may have taken a newer directory than the rest of its state.
	s.alignArchiveProgress()
	index := s.findArchiveProgress(report.SetVersion)
	if index < 0 {
		return
	}
	progress := &s.ArchiveProgress[index]
	progress.Error = report.Error
	progress.CompleteThrough = max(progress.CompleteThrough, report.CompleteThrough)
	progress.ArchivedCut = max(progress.ArchivedCut, report.ArchivedCut)
	progress.HeldCut = max(progress.HeldCut, report.HeldCut)
	if reported := report.Positions; len(reported.Starts) > 0 && len(reported.Starts) == len(reported.Values) && len(reported.Starts[0]) == 0 {
		progress.Gaps = report.Gaps
		s.raiseArchivedPositions(reported)
		s.removeArchivedDepartures(index, reported)
	}
}

// recordDepartures follows a change that may have replaced previous by a new Directory, which it modifies.
func (s *State) recordDepartures(previous *directory.Directory) {
	next := s.Directory
	if next == previous || len(next.Archives) == 0 {
		return
	}
	next.Archives = slices.Clone(next.Archives)
	for index := range next.Cells {
		cell := &next.Cells[index]
		if next.FindArchive(cell.Region) != nil {
			continue
		}
		for _, source := range previous.ListOverlappingCells(cell.Range) {
			if archive := next.FindArchive(source.Region); archive != nil {
				departure := directory.Departure{Keys: source.Range.Intersect(cell.Range), Time: s.Time}
				archive.Departures = append(slices.Clip(archive.Departures), departure)
			}
		}
	}
}

// removeArchivedDepartures takes the positions that the archive at index of Directory.Archives has reported.
func (s *State) removeArchivedDepartures(index int, reported cut.Positions) {
	departures := s.Directory.Archives[index].Departures
	pending := slices.DeleteFunc(slices.Clone(departures), func(departure directory.Departure) bool {
		first, end := reported.FindOverlap(departure.Keys)
		return slices.Min(reported.Values[first:end]) >= departure.Time
	})
	if len(pending) < len(departures) {
		next := s.Directory.Clone()
		next.Version++
		next.Archives = slices.Clone(next.Archives)
		next.Archives[index].Departures = pending
		s.Directory = next
	}
}

// releaseUnarchivedHistory lets nodes collect all that their windows have passed.
func (s *State) releaseUnarchivedHistory() {
	if len(s.Directory.Archives) == 0 {
		return
	}
	s.raiseArchivedPositions(s.buildFloorPositions(keyspace.Range{}))
	s.alignArchiveProgress()
	for index := range s.ArchiveProgress {
		s.ArchiveProgress[index].HeldCut = max(s.ArchiveProgress[index].HeldCut, s.Floor.Number)
	}
}

// raiseArchivedPositions raises ArchivedPositions to reported, and to the floors that nodes receive.
func (s *State) raiseArchivedPositions(reported cut.Positions) {
	raiseToMaximum := func(left, right int64) int64 { return max(left, right) }
	raised := cut.CombinePositions(s.buildHeldFloorPositions(), reported, raiseToMaximum)
	if len(s.ArchivedPositions.Starts) > 0 {
		raised = cut.CombinePositions(raised, s.ArchivedPositions, raiseToMaximum)
	}
	s.ArchivedPositions = raised
	s.RetentionIndex = s.Index
}

// buildHeldFloorPositions returns the floors, lowered to ArchivedPositions in the regions with an archive, and for
// the departures from them.
func (s *State) buildHeldFloorPositions() cut.Positions {
	floors := s.buildFloorPositions(keyspace.Range{})
	if len(s.ArchivedPositions.Starts) == 0 {
		return floors
	}
	var departed []keyspace.Range
	for _, archive := range s.Directory.Archives {
		for _, departure := range archive.Departures {
			departed = append(departed, departure.Keys)
		}
	}
	departedKeys := keyspace.NewSet(departed)
	var limits cut.Positions
	for index := range s.Directory.Cells {
		if cell := &s.Directory.Cells[index]; s.Directory.FindArchive(cell.Region) != nil || departedKeys.Overlaps(cell.Range) {
			limits.Extend(s.ArchivedPositions, cell.Range)
		} else {
			limits.Extend(cut.NewUniformPositions(math.MaxInt64), cell.Range)
		}
	}
	return cut.CombinePositions(floors, limits, func(floor, limit int64) int64 { return min(floor, limit) })
}

// GetOldestLoggedCut returns the number of the oldest cut that a window or an archive needs.
func (s *State) GetOldestLoggedCut() uint64 {
	number := s.Floor.Number
	for index := range s.ArchiveProgress {
		number = min(number, s.ArchiveProgress[index].HeldCut)
	}
	return number
}

// ListArchivePins returns the pins that are not temporary.
func (s *State) ListArchivePins() (pins []ArchivePin) {
	for index := range s.Pins {
		pin := &s.Pins[index]
		if pin.RenewalTTL != 0 {
			continue
		}
		listed := ArchivePin{Keys: pin.Keys, CutNumber: pin.CutNumber, LowestPosition: math.MaxInt64}
		for _, view := range pin.listViews() {
			first, end := view.Positions.FindOverlap(pin.Keys)
			for _, position := range view.Positions.Values[first:end] {
				listed.LowestPosition = min(listed.LowestPosition, position)
				listed.HighestPosition = max(listed.HighestPosition, position)
			}
		}
		pins = append(pins, listed)
	}
	return pins
}

// DescribeArchives returns the status of all archives at the cluster time now.
func (s *State) DescribeArchives(now int64) *cutlinev1.ListArchivesResponse {
	message := new(cutlinev1.ListArchivesResponse)
	for _, archive := range s.Directory.Archives {
		var progress ArchiveProgress
		if index := s.findArchiveProgress(archive.SetVersion); index >= 0 {
			progress = s.ArchiveProgress[index]
		}
		message.Archives = append(message.Archives, &cutlinev1.ArchiveStatus{
			Region: archive.Region, Url: archive.URL, RetentionMs: uint64(archive.Retention.Milliseconds()),
			IntervalMs: uint64(archive.Interval.Milliseconds()), ArchivedCut: progress.ArchivedCut,
			LagMs: uint64(max(0, now-progress.CompleteThrough) / 1000), Gaps: progress.Gaps, Error: progress.Error,
		})
	}
	return message
}

func describeArchive(s *State, region string) string {
	archive := s.Directory.FindArchive(region)
	if archive == nil {
		return ""
	}
	return joinSettings(quoteSetting("url", archive.URL), formatSetting("retention", archive.Retention), formatSetting("interval", archive.Interval))
}
