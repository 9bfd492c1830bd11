package checker

import (
	"cmp"
	"slices"
	"strconv"
	"strings"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

// A recovery divides a history into two, each of which must keep the promises by itself:
//
//   - The former history has everything that clients saw before the recovery, and what they later read from
//     within a lost interval. So a cut that can still be read is exactly as it was.
//   - The surviving history has everything else. In it, the writes of a lost interval have an unknown outcome.
//     So no acknowledged write outside the reported intervals is lost, and no fenced replica answers.

// lostIntervalPhrase is in each error that names a lost interval, together with both bounds.
const lostIntervalPhrase = "lost interval"

// Recovery is what one accepted recovery, with all its repetitions, has reported.
type Recovery struct {
	// Call is when the first request was sent.
	Call   Timestamp   `json:"call"`
	Ranges []LostRange `json:"ranges,omitempty"`
	// Cuts is set for a recovery of the root.
	Cuts LostInterval `json:"cuts,omitzero"`
	// KnownAt, unless it is 0, is a time from which no node that clients reach has missed the recovery.
	KnownAt Timestamp `json:"known_at,omitempty"`
}

// LostInterval holds the revisions or the cut numbers that are above After and at most Through.
type LostInterval struct {
	After   int64 `json:"after"`
	Through int64 `json:"through"`
}

// LostRange is the lost interval of the keys in [Start, End).
type LostRange struct {
	Start ByteString `json:"start"`
	End   ByteString `json:"end"`
	LostInterval
}

// RecordRecovery records the final response to a recovery whose first request was sent at call.
func (h *History) RecordRecovery(response *cutlinev1.RecoverResponse, isRoot bool, call Timestamp) {
	recovery := &Recovery{Call: call}
	for _, group := range response.Groups {
		interval := LostInterval{group.LostAfter, group.LostThrough}
		lost := LostRange{ByteString(group.Start), ByteString(group.End), interval}
		isRecorded := func(earlier *Recovery) bool { return slices.Contains(earlier.Ranges, lost) }
		if isRoot {
			h.recordEarlierCuts(group.EarlierIntervals, call)
			recovery.Cuts = lost.LostInterval
		} else if !slices.ContainsFunc(h.Recoveries, isRecorded) {
			recovery.Ranges = append(recovery.Ranges, lost)
		}
	}
	h.Recoveries = append(h.Recoveries, recovery)
}

// recordEarlierCuts records those of intervals that h lacks. A repetition starts a second epoch of the root if the
// source of the first has restarted on a copied directory, and the response then reports both.
func (h *History) recordEarlierCuts(intervals []*cutlinev1.RecoveryInterval, call Timestamp) {
	for _, interval := range intervals {
		cuts := LostInterval{interval.LostAfter, interval.LostThrough}
		if !slices.ContainsFunc(h.Recoveries, func(recorded *Recovery) bool { return recorded.Cuts == cuts }) {
			h.Recoveries = append(h.Recoveries, &Recovery{Call: call, Cuts: cuts})
		}
	}
}

func (i LostInterval) contains(value int64) bool { return i.After < value && value <= i.Through }

func (i LostInterval) isNamedIn(message string) bool {
	return i.Through != 0 && strings.Contains(message, strconv.FormatInt(i.After, 10)) &&
		strings.Contains(message, strconv.FormatInt(i.Through, 10))
}

func (l LostRange) overlaps(start, end ByteString) bool {
	return isBelowEnd(start, l.End) && isBelowEnd(l.Start, end)
}

// recoveryChecker derives the two histories of the first recovery of history.
type recoveryChecker struct {
	*Recovery
	history *History
	// cuts holds the observations with ranges.
	cuts map[uint64]*CutObservation
}

func newRecoveryChecker(history *History) *recoveryChecker {
	c := &recoveryChecker{Recovery: history.Recoveries[0], history: history, cuts: map[uint64]*CutObservation{}}
	for _, cut := range history.Cuts {
		if len(cut.Ranges) > 0 {
			c.cuts[cut.Number] = cut
		}
	}
	return c
}

// CountSurvivingRequests returns the counts that Verify compares with Options.MinimumCounts. They omit the requests
// that the recoveries of history have affected.
func CountSurvivingRequests(history *History) map[string]int {
	for len(history.Recoveries) > 0 {
		history = newRecoveryChecker(history).buildSurvivingHistory()
	}
	return CountRequests(history)
}

// verifyAcrossRecovery is Verify for a history with recoveries.
func verifyAcrossRecovery(history *History, options Options) *Report {
	c := newRecoveryChecker(history)
	report := verifyKeys(c.buildSurvivingHistory(), options)
	report.RequestCounts = CountRequests(history)
	// The former history ends abruptly, without a last cut and without final reads.
	formerOptions := Options{StepLimit: options.StepLimit, lacksFinalCut: true}
	for promise, former := range verifyKeys(c.buildFormerHistory(), formerOptions).Promises {
		result := report.Promises[promise]
		report.ViolationCount += former.ViolationCount
		result.ViolationCount += former.ViolationCount
		result.CheckCount += former.CheckCount
		result.Violations = append(result.Violations, former.Violations...)
	}
	c.checkLostIntervals(report)
	return report
}

// convertEvents returns the results of convert for a copy of each of events, without those that it rejects.
func convertEvents[Event any](events []*Event, convert func(*Event) (isKept bool)) (converted []*Event) {
	for _, event := range events {
		copied := *event
		isKept := convert(&copied)
		if isKept {
			converted = append(converted, &copied)
		}
	}
	return converted
}

// forgetResult turns o into a request whose response says nothing about the state.
func (o *Operation) forgetResult(mayHaveEffect bool) {
	o.Outcome = OutcomeRefused
	if mayHaveEffect {
		o.Outcome = OutcomeUnknown
	}
	o.Revision = 0
	o.Counter = 0
	o.Rows = nil
}

func (c *recoveryChecker) buildFormerHistory() *History {
	former := &History{Retention: c.history.Retention, Pins: c.history.Pins, Windows: c.history.Windows}
	former.Ledgers = c.history.Ledgers
	former.Operations = convertEvents(c.history.Operations, func(operation *Operation) bool {
		if operation.Return >= c.Call {
			// An earlier attempt may have taken effect before the recovery.
			operation.forgetResult(true)
		}
		operation.Repetitions = nil
		return operation.Call < c.Call
	})
	former.Cuts = convertEvents(c.history.Cuts, func(cut *CutObservation) bool {
		return cut.Return < c.Call || cut.Outcome == OutcomeOK && c.isFormerCut(cut.Number)
	})
	former.Feeds = convertEvents(c.history.Feeds, func(feed *Feed) bool {
		if c.hasReadLostCutsAfterCall(feed) {
			feed.Outcome = OutcomeRefused
			return true
		}
		if feed.Return >= c.Call {
			feed.Outcome = OutcomeRefused
			feed.Batches = slices.DeleteFunc(slices.Clone(feed.Batches), func(batch FeedBatch) bool {
				return batch.Return >= c.Call
			})
		}
		return feed.Call < c.Call
	})
	for _, read := range c.history.SnapshotReads {
		if read.Return < c.Call || read.Outcome == OutcomeOK && c.Cuts.contains(int64(read.Cut)) {
			former.SnapshotReads = append(former.SnapshotReads, read)
		} else if read.Outcome == OutcomeOK && c.isFormerCut(read.Cut) {
			former.SnapshotReads = append(former.SnapshotReads, c.listLostParts(read)...)
		}
	}
	return former
}

// hasReadLostCutsAfterCall reports whether feed has started after c.Call, and has delivered a part of a lost cut.
func (c *recoveryChecker) hasReadLostCutsAfterCall(feed *Feed) bool {
	isLost := func(change Change) bool { return c.Cuts.contains(int64(change.Cut)) }
	return feed.Call >= c.Call && slices.ContainsFunc(feed.Batches, func(batch FeedBatch) bool {
		completesLostCut := batch.CompletedCut > feed.FromCut && c.Cuts.contains(int64(batch.CompletedCut))
		return completesLostCut || slices.ContainsFunc(batch.Changes, isLost)
	})
}

func (r *Recovery) isKnownAt(call Timestamp) bool { return r.KnownAt != 0 && call > r.KnownAt }

// isFormerCut reports whether number is from before this and all later recoveries of the root.
func (c *recoveryChecker) isFormerCut(number uint64) bool {
	return !slices.ContainsFunc(c.history.Recoveries, func(recovery *Recovery) bool {
		return recovery.Cuts.Through != 0 && int64(number) > recovery.Cuts.Through
	})
}

// getPosition returns the position of key at cutNumber, or else asOf. It is 0 for a cut that was not observed.
func (c *recoveryChecker) getPosition(key ByteString, cutNumber uint64, asOf int64) int64 {
	if cut := c.cuts[cutNumber]; cut != nil {
		return cut.getPosition(key)
	}
	return asOf
}

// divideRanges returns the parts of ranges that have one position in the cut with cutNumber.
func (c *recoveryChecker) divideRanges(ranges []LostRange, cutNumber uint64) (parts []LostRange) {
	cut := c.cuts[cutNumber]
	if cut == nil {
		return ranges
	}
	for _, rest := range ranges {
		for _, keys := range cut.SnapshotRanges {
			if rest.Start < keys.Start && isBelowEnd(keys.Start, rest.End) {
				parts = append(parts, LostRange{rest.Start, keys.Start, rest.LostInterval})
				rest.Start = keys.Start
			}
		}
		parts = append(parts, rest)
	}
	return parts
}

// listLostParts returns the parts of read whose positions are in a lost interval.
func (c *recoveryChecker) listLostParts(read *SnapshotRead) (parts []*SnapshotRead) {
	for _, lost := range c.divideRanges(c.Ranges, read.Cut) {
		part := *read
		part.Start = max(read.Start, lost.Start)
		if !lost.overlaps(read.Start, read.End) || !lost.contains(c.getPosition(part.Start, read.Cut, read.AsOf)) {
			continue
		}
		if lost.End != "" && isBelowEnd(lost.End, read.End) {
			part.End = lost.End
		}
		part.Rows = slices.DeleteFunc(slices.Clone(read.Rows), func(row Row) bool {
			return !lost.overlaps(row.Key, row.Key+"\x00")
		})
		parts = append(parts, &part)
	}
	return parts
}

func (c *recoveryChecker) buildSurvivingHistory() *History {
	surviving := *c.history
	surviving.Recoveries = c.history.Recoveries[1:]
	// The rows of a write follow it. If its result is lost, its repetition can store those that it has not stored.
	mayStoreRows := false
	surviving.Operations = convertEvents(c.history.Operations, func(operation *Operation) bool {
		containsOperation := func(lost LostRange) bool { return c.isEvaluatedIn(operation, lost) }
		if !operation.IsRow {
			mayStoreRows = operation.IsRepeated && slices.ContainsFunc(c.Ranges, containsOperation)
		}
		if operation.IsRow && mayStoreRows && operation.Outcome != OutcomeOK {
			operation.forgetResult(true)
		} else if index := slices.IndexFunc(c.Ranges, operation.isFailedRetryIn); index >= 0 {
			operation.effectInterval = c.Ranges[index].LostInterval
			operation.forgetResult(true)
		} else if index := slices.IndexFunc(c.Ranges, containsOperation); index >= 0 {
			if operation.Outcome == OutcomeOK {
				operation.lostRevision = operation.Revision
				operation.lostInterval = c.Ranges[index].LostInterval
			}
			operation.forgetResult(operation.Outcome == OutcomeOK)
		}
		return true
	})
	c.separateLostTransfers(&surviving)
	surviving.Leases.Traces = convertEvents(c.history.Leases.Traces, func(trace *LeaseTrace) bool {
		c.forgetLostEvents(trace)
		return true
	})
	surviving.SnapshotReads = convertEvents(c.history.SnapshotReads, func(read *SnapshotRead) bool {
		isLost := c.Cuts.contains(int64(read.Cut)) || read.Outcome == OutcomeOK && len(c.listLostParts(read)) > 0
		return !isLost && !c.explainsReadError(c.Recovery, read)
	})
	surviving.Cuts = convertEvents(c.history.Cuts, func(cut *CutObservation) bool {
		return !c.Cuts.contains(int64(cmp.Or(cut.Number, cut.ExpectedNumber)))
	})
	surviving.Feeds = convertEvents(c.history.Feeds, func(feed *Feed) bool {
		if c.explainsFeedError(c.Recovery, feed) {
			feed.Outcome = OutcomeRefused
			feed.Error = ""
		}
		isAffected := len(c.listIntervalsAhead(c.Recovery, feed)) > 0
		isFormer := c.Cuts.contains(int64(feed.FromCut)) || c.hasReadLostCutsAfterCall(feed)
		return !isFormer && (feed.Call >= c.Call || !isAffected)
	})
	if c.Cuts.Through != 0 {
		lastKnownAt := c.findLastSurvivingSeal()
		surviving.Pins = convertEvents(c.history.Pins, func(pin *Pin) bool {
			return pin.LiveFrom < lastKnownAt || pin.LiveFrom > c.Call
		})
	}
	return &surviving
}

// forgetLostEvents removes from trace what a lost interval may have undone: the end of its lease or of its keys,
// and its fenced writes. Their revisions remain, so the order of the holders of a lock is still checked.
func (c *recoveryChecker) forgetLostEvents(trace *LeaseTrace) {
	for _, lost := range c.Ranges {
		if !trace.overlapsRange(lost) {
			continue
		}
		// A recovery may invalidate the fence of an earlier lease without ending it.
		isEarlierLease := time.Duration(trace.GrantReturn).Microseconds() < lost.Through+lagThreshold
		if isEarlierLease && trace.FirstFencedReturn > c.Call {
			trace.FirstFencedReturn = 0
		}
		for _, end := range []*Timestamp{&trace.FirstEndReturn, &trace.FirstFencedReturn, &trace.RevocationReturn} {
			isLost := *end < c.Call && time.Duration(*end).Microseconds()+lagThreshold > lost.After
			if isLost && *end >= trace.getEarliestEnd() {
				*end = 0
			}
		}
		trace.FencedWrites = convertEvents(trace.FencedWrites, func(write *FencedWrite) bool {
			if lost.overlaps(write.Key, write.Key+"\x00") && lost.contains(write.Revision) {
				write.Outcome = OutcomeUnknown
			}
			return true
		})
	}
}

// findLastSurvivingSeal returns a time before which the recovered root has lost no change.
func (c *recoveryChecker) findLastSurvivingSeal() Timestamp {
	var sealedAt int64
	for number, cut := range c.cuts {
		if int64(number) <= c.Cuts.After {
			sealedAt = max(sealedAt, cut.SealedAt)
		}
	}
	return Timestamp(time.Duration(sealedAt) * time.Microsecond)
}

// isFailedRetryIn reports whether o is a retried write that was evaluated in lost, and had no effect there. The source
// may hold an earlier attempt, which the recovery then applies within lost (docs/fault-model.md).
func (o *Operation) isFailedRetryIn(lost LostRange) bool {
	// The parts of a failed transaction other than its guard count as refused.
	isTxnPart := o.Txn != 0 && !o.IsRow
	hasFailed := o.Outcome == OutcomeConditionFailed || o.Outcome == OutcomeNotFound ||
		isTxnPart && o.Outcome == OutcomeRefused
	return o.IsRetried && hasFailed && lost.overlaps(o.Key, o.Key+"\x00") && lost.contains(o.Revision)
}

// isEvaluatedIn reports whether the response of operation may depend on a write in lost.
func (c *recoveryChecker) isEvaluatedIn(operation *Operation, lost LostRange) bool {
	switch {
	case !operation.isAnswered():
		return false
	case operation.Kind == KindList:
		// A list evaluates its parts at several revisions.
		latestRevision := time.Duration(operation.Return).Microseconds() + lagThreshold
		return lost.overlaps(operation.Key, operation.End) && operation.Call < c.Call && latestRevision > lost.After
	default:
		return lost.overlaps(operation.Key, operation.Key+"\x00") && lost.contains(operation.Revision)
	}
}

// explainsReadError reports whether read failed with an interval of recovery that contains its position.
func (c *recoveryChecker) explainsReadError(recovery *Recovery, read *SnapshotRead) bool {
	isNamed := func(lost LostRange) bool {
		position := c.getPosition(max(read.Start, lost.Start), read.Cut, read.AsOf)
		return lost.overlaps(read.Start, read.End) && lost.isNamedIn(read.Error) &&
			(position == 0 || lost.contains(position))
	}
	isLostCut := recovery.Cuts.contains(int64(read.Cut)) && recovery.Cuts.isNamedIn(read.Error)
	return read.Outcome == OutcomeExpired && (isLostCut || slices.ContainsFunc(c.divideRanges(recovery.Ranges, read.Cut), isNamed))
}

// explainsFeedError reports whether feed failed with an interval of recovery that it had to cross.
func (c *recoveryChecker) explainsFeedError(recovery *Recovery, feed *Feed) bool {
	isNamed := func(lost LostRange) bool { return lost.isNamedIn(feed.Error) }
	return feed.Outcome == OutcomeExpired && slices.ContainsFunc(c.listIntervalsAhead(recovery, feed), isNamed)
}

// listIntervalsAhead returns the intervals of recovery that end after the start of feed.
func (c *recoveryChecker) listIntervalsAhead(recovery *Recovery, feed *Feed) (ahead []LostRange) {
	if feed.Kind == FeedChanges && int64(feed.FromCut) < recovery.Cuts.Through {
		return []LostRange{{LostInterval: recovery.Cuts}}
	}
	var fromRevision int64
	if feed.FromRevision != nil {
		fromRevision = *feed.FromRevision
	} else if hasLaggingStart(feed) {
		// This is a lower bound for the ranges that are not lagging.
		fromRevision = time.Duration(feed.Call).Microseconds() - lagThreshold
	} else if len(feed.Batches) > 0 && feed.Kind != FeedHistory {
		fromRevision = feed.Batches[0].Revision
	}
	for _, lost := range c.divideRanges(recovery.Ranges, feed.FromCut) {
		start := c.getPosition(max(feed.Start, lost.Start), feed.FromCut, fromRevision)
		if lost.overlaps(feed.Start, feed.End) && start < lost.Through {
			ahead = append(ahead, lost)
		} else {
			ahead = append(ahead, listLaggingPartsAhead(feed, lost)...)
		}
	}
	return ahead
}

// listLaggingPartsAhead returns the parts of lost that the first update of feed names as lagging, at a position before the end of lost.
func listLaggingPartsAhead(feed *Feed, lost LostRange) (parts []LostRange) {
	if len(feed.Batches) == 0 {
		return nil
	}
	for _, lagging := range feed.Batches[0].Lagging {
		if !lost.overlaps(lagging.Start, lagging.End) || lagging.Position >= lost.Through {
			continue
		}
		part := LostRange{max(lost.Start, lagging.Start), lagging.End, lost.LostInterval}
		if lost.End != "" && isBelowEnd(lost.End, lagging.End) {
			part.End = lost.End
		}
		parts = append(parts, part)
	}
	return parts
}

// hasLaggingStart reports whether feed is a watch without a start whose first update has no revision.
func hasLaggingStart(feed *Feed) bool {
	isWatch := feed.Kind == FeedWatch || feed.Kind == FeedOrderedWatch
	return isWatch && feed.FromRevision == nil && len(feed.Batches) > 0 && feed.Batches[0].Revision == 0
}

// resolveLaggingStart returns feed with an upper bound of its start as FromRevision, if it is a watch whose first update
// has no revision. That update follows the start by lagThreshold. It has the lower starts of the lagging ranges.
func resolveLaggingStart(feed *Feed) *Feed {
	if !hasLaggingStart(feed) {
		return feed
	}
	resolved := *feed
	resolved.FromRevision = new(time.Duration(feed.Batches[0].Return).Microseconds())
	return &resolved
}

// hasCrossed reports whether feed, which started before the end of lost, has continued after it.
func (c *recoveryChecker) hasCrossed(feed *Feed, lost LostRange) bool {
	last := feed.GetLastBatch()
	if lost.LostInterval == c.Cuts {
		return int64(last.CompletedCut) > lost.Through
	}
	isLater := func(change Change) bool {
		return lost.overlaps(change.Key, change.Key+"\x00") && change.Revision > lost.Through
	}
	hasLaterChange := func(batch FeedBatch) bool { return slices.ContainsFunc(batch.Changes, isLater) }
	return c.getPosition(max(feed.Start, lost.Start), last.CompletedCut, last.Revision) > lost.Through ||
		slices.ContainsFunc(feed.Batches, hasLaterChange)
}

// checkLostIntervals checks that no later get is evaluated in an interval, that no feed skips one silently, and
// that each error with an interval is true.
func (c *recoveryChecker) checkLostIntervals(report *Report) {
	checkError := func(message string, event any, isExplained func(*Recovery) bool) {
		if !strings.Contains(message, lostIntervalPhrase) {
			return
		}
		if report.countCheck(PromiseLostInterval, !slices.ContainsFunc(c.history.Recoveries, isExplained)) {
			report.addViolation(PromiseLostInterval, "no reported interval explains %s", formatEvent(event))
		}
	}
	for _, read := range c.history.Operations {
		isFormer := func(lost LostRange) bool { return c.isEvaluatedIn(read, lost) }
		isLater := read.Call > c.Call && (read.Kind == KindGet || read.Kind == KindReadTxn)
		if isLater && report.countCheck(PromiseLostInterval, slices.ContainsFunc(c.Ranges, isFormer)) {
			report.addViolation(PromiseLostInterval, "an earlier epoch has answered %s", formatEvent(read))
		}
	}
	for _, read := range c.history.SnapshotReads {
		isLater := read.Outcome == OutcomeOK && read.getOldestAllowedTime() > c.Call
		if isLater && report.countCheck(PromiseLostInterval, len(c.listLostParts(read)) > 0) {
			report.addViolation(PromiseLostInterval, "an earlier epoch has answered %s", formatEvent(read))
		}
		isPinned := slices.ContainsFunc(c.history.Pins, func(pin *Pin) bool { return pin.Cut == read.Cut })
		if read.Outcome == OutcomeOK && c.isKnownAt(read.Call) && !isPinned &&
			report.countCheck(PromiseLostInterval, c.Cuts.contains(int64(read.Cut))) {
			report.addViolation(PromiseLostInterval, "a lost cut has answered %s", formatEvent(read))
		}
		checkError(read.Error, read, func(recovery *Recovery) bool { return c.explainsReadError(recovery, read) })
	}
	for _, feed := range c.history.Feeds {
		if c.isKnownAt(feed.Call) && report.countCheck(PromiseLostInterval, c.hasReadLostCutsAfterCall(feed)) {
			report.addViolation(PromiseLostInterval, "%v has delivered a lost cut after the recovery", feed)
		}
		checkError(feed.Error, feed, func(recovery *Recovery) bool { return c.explainsFeedError(recovery, feed) })
		for _, lost := range c.listIntervalsAhead(c.Recovery, resolveLaggingStart(feed)) {
			// The history of a key shows what has survived.
			if feed.Kind != FeedHistory && report.countCheck(PromiseLostInterval, c.hasCrossed(feed, lost)) {
				report.addViolation(PromiseLostInterval, "%v continued after %s", feed, formatEvent(lost))
			}
		}
	}
}
