package checker

import (
	"cmp"
	"maps"
	"slices"
	"sort"
	"time"
)

// lagThreshold is how far, in microseconds, a position may be behind sealed_at
// before its range is lagging.
const lagThreshold = 2_000_000

// checkCuts checks the cuts against each other, and indexes them.
func (v *verifier) checkCuts() {
	observations := slices.DeleteFunc(slices.Clone(v.history.Cuts), func(cut *CutObservation) bool {
		return cut.Outcome != OutcomeOK
	})
	slices.SortStableFunc(observations, func(a, b *CutObservation) int { return cmp.Compare(a.Return, b.Return) })
	for _, cut := range observations {
		if cut.ExpectedNumber != 0 && v.report.countCheck(PromiseCutDense, cut.Number != cut.ExpectedNumber) {
			v.report.addViolation(PromiseCutDense, "%s expected cut %d and received cut %d", cut.Client, cut.ExpectedNumber, cut.Number)
		}
		v.checkCutSummary(cut)
		earlier := v.cuts[cut.Number]
		if earlier != nil && v.report.countCheck(PromiseCutFinal, !isSameCut(earlier, cut)) {
			v.report.addViolation(PromiseCutFinal, "cut %d changed from %s to %s", cut.Number, formatEvent(earlier), formatEvent(cut))
		}
		if earlier == nil || len(earlier.Ranges) == 0 {
			v.cuts[cut.Number] = cut
		}
		if newest := v.getNewestCut(); len(cut.Ranges) != 0 && (newest == nil || cut.Number > newest.Number) {
			v.positionedCuts = append(v.positionedCuts, cut)
		}
	}
	v.checkCutOrder()
	for _, cut := range observations {
		v.checkCutWait(cut)
	}
}

func (v *verifier) checkCutSummary(cut *CutObservation) {
	if len(cut.Ranges) == 0 {
		return
	}
	isValid := cut.Ranges[0].Start == "" && cut.Ranges[len(cut.Ranges)-1].End == ""
	watermark := cut.Ranges[0].Position
	for index, keys := range cut.Ranges {
		watermark = min(watermark, keys.Position)
		_, isNamed := findPosition(cut.Lagging, keys.Start)
		isValid = isValid && isNamed == (cut.SealedAt-keys.Position > lagThreshold) &&
			(index == 0 || keys.Start == cut.Ranges[index-1].End)
	}
	if v.report.countCheck(PromiseCutSummary, !isValid || watermark != cut.Watermark) {
		v.report.addViolation(PromiseCutSummary, "the ranges omit keys, or disagree with watermark or lagging: %s", formatEvent(cut))
	}
}

func isSameCut(a, b *CutObservation) bool {
	return a.Watermark == b.Watermark && a.SealedAt == b.SealedAt && slices.Equal(a.Lagging, b.Lagging) && a.Horizon == b.Horizon &&
		(len(a.Ranges) == 0 || len(b.Ranges) == 0 || slices.Equal(a.Ranges, b.Ranges) && slices.Equal(a.SnapshotRanges, b.SnapshotRanges))
}

func (v *verifier) checkCutOrder() {
	var previous, previousWithRanges *CutObservation
	for _, number := range slices.Sorted(maps.Keys(v.cuts)) {
		cut := v.cuts[number]
		if previous != nil && v.report.countCheck(PromiseCutMonotonic, cut.Watermark < previous.Watermark) {
			v.report.addViolation(PromiseCutMonotonic, "the watermark is %d in cut %d and %d in cut %d",
				previous.Watermark, previous.Number, cut.Watermark, cut.Number)
		}
		previous = cut
		if len(cut.Ranges) == 0 {
			continue
		}
		if previousWithRanges != nil {
			v.checkPositionOrder(previousWithRanges, cut)
			v.checkDeclaredKeys(previousWithRanges, cut)
		}
		previousWithRanges = cut
	}
}

// checkPositionOrder compares the positions at every boundary of either cut.
func (v *verifier) checkPositionOrder(older, newer *CutObservation) {
	for _, keys := range slices.Concat(older.Ranges, newer.Ranges, older.SnapshotRanges, newer.SnapshotRanges) {
		olderPosition, newerPosition := older.getPosition(keys.Start), newer.getPosition(keys.Start)
		if newerPosition >= olderPosition {
			olderPosition, newerPosition = older.getReportedPosition(keys.Start), newer.getReportedPosition(keys.Start)
		}
		if newerPosition < olderPosition {
			v.report.addViolation(PromiseCutMonotonic, "the position of key %q is %d in cut %d and %d in cut %d",
				keys.Start, olderPosition, older.Number, newerPosition, newer.Number)
			return
		}
	}
}

// checkDeclaredKeys requires newer to read a key at its horizon if older has read it there in place of its reported
// position. Only a recovery of the root can withdraw a declaration.
func (v *verifier) checkDeclaredKeys(older, newer *CutObservation) {
	// A recovery of the root skips almost 1e12 cut numbers.
	const minRecoveryGap = 1e11
	if newer.Number-older.Number > minRecoveryGap {
		return
	}
	for _, keys := range slices.Concat(older.SnapshotRanges, newer.SnapshotRanges) {
		wasDeclared := older.getPosition(keys.Start) != older.getReportedPosition(keys.Start)
		if position := newer.getPosition(keys.Start); wasDeclared && position != newer.Horizon {
			v.report.addViolation(PromiseCutSummary, "the declared key %q has position %d in cut %d, whose horizon is %d",
				keys.Start, position, newer.Number, newer.Horizon)
			return
		}
	}
}

// checkCutWait checks that a cut that was awaited for a write is the first with it.
func (v *verifier) checkCutWait(observation *CutObservation) {
	cut := v.cuts[observation.Number]
	if observation.WriteRevision == 0 || len(cut.Ranges) == 0 {
		return
	}
	key, revision := observation.WriteKey, observation.WriteRevision
	if v.report.countCheck(PromiseCutInclusion, cut.getPosition(key) < revision) {
		v.report.addViolation(PromiseCutInclusion, "cut %d was returned for key %q at revision %d, but its position is %d",
			cut.Number, key, revision, cut.getPosition(key))
	}
	previous := v.cuts[cut.Number-1]
	if previous != nil && previous.getPosition(key) >= revision && v.isInRetentionWindow(previous.SealedAt, observation.Return) {
		v.report.addViolation(PromiseCutInclusion, "cut %d was returned as the first with key %q at revision %d, but cut %d has it",
			cut.Number, key, revision, previous.Number)
	}
}

// checkRetention checks that no snapshot was reported missing while it had to exist.
func (v *verifier) checkRetention() {
	for _, read := range v.history.SnapshotReads {
		snapshotTime := read.AsOf
		if cut := v.cuts[read.Cut]; cut != nil {
			snapshotTime = cut.SealedAt
		}
		isRetained := v.isPinned(read) || read.Pin == "" && (v.isInRetentionWindow(snapshotTime, read.Return) || v.isKeptByRule(read, snapshotTime))
		isMissing := read.Outcome == OutcomeExpired || read.Outcome == OutcomeNotFound
		if isRetained && v.report.countCheck(PromiseRetention, isMissing) {
			v.report.addViolation(PromiseRetention, "a pinned or recent snapshot is missing: %s", formatEvent(read))
		}
	}
	newestCut := v.getNewestCut()
	for _, request := range v.history.Cuts {
		cut := v.cuts[request.ExpectedNumber]
		if request.Outcome == OutcomeNotFound && newestCut != nil && request.ExpectedNumber != 0 && request.ExpectedNumber <= newestCut.Number {
			v.report.addViolation(PromiseCutDense, "cut %d exists, but %s did not find cut %d", newestCut.Number, request.Client, request.ExpectedNumber)
		}
		if cut != nil && v.isInRetentionWindow(cut.SealedAt, request.Return) &&
			v.report.countCheck(PromiseRetention, request.Outcome == OutcomeExpired) {
			v.report.addViolation(PromiseRetention, "a cut that was sealed at %d expired: %s", cut.SealedAt, formatEvent(request))
		}
	}
}

// isPinned reports whether a pin held the snapshot during the whole read.
func (v *verifier) isPinned(read *SnapshotRead) bool {
	return slices.ContainsFunc(v.history.Pins, func(pin *Pin) bool {
		return pin.Cut == read.Cut && pin.AsOf == read.AsOf && (read.Pin == "" || read.Pin == pin.Name) &&
			containsRead(pin.Start, pin.End, read) && pin.LiveFrom < read.Call && (pin.LiveUntil == 0 || read.Return < pin.LiveUntil)
	})
}

// isInRetentionWindow reports whether clusterTime is in the newer half of the
// retention window at now. The older half is the allowance for clock offset.
func (v *verifier) isInRetentionWindow(clusterTime int64, now Timestamp) bool {
	age := time.Duration(now) - time.Duration(clusterTime)*time.Microsecond
	return v.history.Retention > 0 && age < v.history.Retention/2
}

// getNewestCut returns the highest cut that was observed with ranges, or nil.
func (v *verifier) getNewestCut() *CutObservation {
	if len(v.positionedCuts) == 0 {
		return nil
	}
	return v.positionedCuts[len(v.positionedCuts)-1]
}

// findCutBefore returns the highest cut that was observed with ranges before
// timestamp, or nil.
func (v *verifier) findCutBefore(timestamp Timestamp) *CutObservation {
	count := sort.Search(len(v.positionedCuts), func(index int) bool { return v.positionedCuts[index].Return >= timestamp })
	if count == 0 {
		return nil
	}
	return v.positionedCuts[count-1]
}

// getPosition returns the position at which reads evaluate key, or 0 if the observation lacks it.
func (c *CutObservation) getPosition(key ByteString) int64 {
	if position, isFound := findPosition(c.SnapshotRanges, key); isFound {
		return position
	}
	return c.getReportedPosition(key)
}

func (c *CutObservation) getReportedPosition(key ByteString) int64 {
	position, _ := findPosition(c.Ranges, key)
	return position
}

func findPosition(ranges []RangePosition, key ByteString) (position int64, isFound bool) {
	count := sort.Search(len(ranges), func(index int) bool { return ranges[index].Start > key })
	if count == 0 || !isBelowEnd(key, ranges[count-1].End) {
		return 0, false
	}
	return ranges[count-1].Position, true
}

func isBelowEnd(key, end ByteString) bool { return end == "" || key < end }
