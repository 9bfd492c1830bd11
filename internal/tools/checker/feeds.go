package checker

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"time"
)

// minHistoryAge is how long a write is expected in the history of its key, whatever the retention.
const minHistoryAge = Timestamp(time.Second)

// knownWrite is a write that some response has shown.
type knownWrite struct {
	key      ByteString
	revision int64
}

// positionedRead is a read of key whose position is known.
type positionedRead struct {
	key ByteString
	*keyRead
}

// feedChecker compares the feeds with everything else that the history shows.
type feedChecker struct {
	*verifier
	byKey map[ByteString]*keyHistory
	// acknowledged holds the successful writes, and delivered the first delivery of each write.
	acknowledged map[knownWrite]*Operation
	delivered    map[knownWrite]*Change
	// unacknowledgedCounts is the number of delivered writes of a key that are not in acknowledged.
	unacknowledgedCounts map[ByteString]int
	// writes are sorted by revision, and reads by position.
	writes []knownWrite
	reads  []positionedRead
}

// feedInterval tells which writes a feed has claimed to deliver.
type feedInterval struct {
	// The feed has all writes of key in (getAfter(key), getThrough(key)].
	getAfter, getThrough func(key ByteString) int64
	lowest, highest      int64
}

func (v *verifier) checkFeeds() {
	if len(v.history.Feeds) == 0 {
		return
	}
	c := &feedChecker{
		verifier: v, byKey: map[ByteString]*keyHistory{}, acknowledged: map[knownWrite]*Operation{},
		delivered: map[knownWrite]*Change{}, unacknowledgedCounts: map[ByteString]int{},
	}
	c.indexKeys()
	changesByFeed := make([]map[ByteString][]*Change, len(v.history.Feeds))
	for index, feed := range v.history.Feeds {
		changesByFeed[index] = c.checkOrder(feed)
	}
	slices.SortFunc(c.writes, func(a, b knownWrite) int {
		return cmp.Or(cmp.Compare(a.revision, b.revision), cmp.Compare(a.key, b.key))
	})
	c.writes = slices.Compact(c.writes)
	for index, feed := range v.history.Feeds {
		c.checkExpiry(feed)
		if feed.Kind == FeedHistory {
			c.checkKeyHistory(feed, changesByFeed[index][feed.Start])
		} else if interval, isKnown := c.getInterval(feed, changesByFeed[index]); isKnown {
			c.checkCompleteness(feed, interval, changesByFeed[index])
			c.checkReplay(feed, interval, changesByFeed[index])
		}
	}
}

// countFeeds omits the successful feeds without a change.
func (v *verifier) countFeeds() {
	for _, feed := range v.history.Feeds {
		if feed.Outcome != OutcomeOK || slices.ContainsFunc(feed.Batches, func(batch FeedBatch) bool { return len(batch.Changes) > 0 }) {
			v.report.countRequest(string(feed.Kind), feed.Outcome)
		}
	}
}

func (c *feedChecker) indexKeys() {
	for _, key := range c.keys {
		c.byKey[key.key] = key
		for _, write := range key.writes {
			if write.Outcome == OutcomeOK {
				c.acknowledged[knownWrite{key.key, write.Revision}] = write
				c.writes = append(c.writes, knownWrite{key.key, write.Revision})
			}
		}
		for index := range key.reads {
			read := &key.reads[index]
			if read.position >= 0 {
				c.reads = append(c.reads, positionedRead{key.key, read})
			}
			if read.row != nil && c.acknowledged[knownWrite{key.key, read.row.Revision}] == nil {
				c.writes = append(c.writes, knownWrite{key.key, read.row.Revision})
			}
		}
	}
	slices.SortStableFunc(c.reads, func(a, b positionedRead) int { return cmp.Compare(a.position, b.position) })
}

func (f *Feed) containsKey(key ByteString) bool {
	return key >= f.Start && isBelowEnd(key, f.End) && (f.Partition == nil || f.Partition.ContainsKey([]byte(key)))
}

func compareChanges(a, b *Change) int {
	return cmp.Or(cmp.Compare(a.Cut, b.Cut), cmp.Compare(a.Revision, b.Revision), cmp.Compare(a.Key, b.Key))
}

// checkOrder checks each change against those before it, and returns the changes of each key.
func (c *feedChecker) checkOrder(feed *Feed) map[ByteString][]*Change {
	changesByKey, last := map[ByteString][]*Change{}, new(Change)
	usedDeletes := map[*Operation]bool{}
	progress := FeedBatch{CompletedCut: feed.FromCut}
	if feed.FromRevision != nil {
		progress.Revision = *feed.FromRevision
	}
	for _, batch := range feed.Batches {
		for index := range batch.Changes {
			change := &batch.Changes[index]
			earlier := changesByKey[change.Key]
			isOrdered := feed.containsKey(change.Key) && change.Revision > progress.Revision &&
				(feed.Kind == FeedWatch || compareChanges(last, change) < 0) &&
				(len(earlier) == 0 || earlier[len(earlier)-1].Revision < change.Revision) &&
				(feed.Kind != FeedChanges || change.Cut > progress.CompletedCut && change.Cut <= batch.CompletedCut+1 && c.isInFirstCut(change))
			if c.report.countCheck(PromiseFeedOrder, !isOrdered) {
				c.report.addViolation(PromiseFeedOrder, "%s is repeated, outside the range or its cut, or out of order after %s, cut %d and revision %d in %v",
					formatEvent(change), formatEvent(last), progress.CompletedCut, progress.Revision, feed)
				continue
			}
			if feed.Kind == FeedHistory && change.Deleted && change.Version == 0 {
				c.checkCollectedDelete(feed, change, last.Revision, usedDeletes)
				last = change
				continue
			}
			c.checkContent(feed, change)
			if key := c.byKey[change.Key]; feed.Kind == FeedHistory && change.Deleted && key != nil && c.acknowledged[knownWrite{change.Key, change.Revision}] == nil {
				if index := findUnknownDelete(key, feed, usedDeletes); c.report.countCheck(PromiseFeedContent, index < 0) {
					c.report.addViolation(PromiseFeedContent, "no unused unknown delete explains %s in %v", formatEvent(change), feed)
				} else {
					usedDeletes[key.writes[index]] = true
				}
			}
			changesByKey[change.Key], last = append(earlier, change), change
		}
		if c.report.countCheck(PromiseFeedOrder, batch.CompletedCut < progress.CompletedCut || batch.Revision < progress.Revision) {
			c.report.addViolation(PromiseFeedOrder, "progress fell from cut %d and revision %d to cut %d and revision %d in %v",
				progress.CompletedCut, progress.Revision, batch.CompletedCut, batch.Revision, feed)
		}
		progress = batch
	}
	return changesByKey
}

// isInFirstCut reports whether change.Cut is the first cut with change, as far as cuts were observed.
func (c *feedChecker) isInFirstCut(change *Change) bool {
	own, previous := c.cuts[change.Cut], c.cuts[change.Cut-1]
	return (own == nil || len(own.Ranges) == 0 || own.getPosition(change.Key) >= change.Revision) &&
		(previous == nil || previous.getPosition(change.Key) < change.Revision)
}

// checkCollectedDelete checks that no read shows the key of marker live at its revision, and that a client may have
// deleted it after afterRevision. A delete with an unknown outcome must precede the end of feed, and explains
// only one marker. usedDeletes holds those that explain earlier changes of feed.
func (c *feedChecker) checkCollectedDelete(feed *Feed, marker *Change, afterRevision int64, usedDeletes map[*Operation]bool) {
	key := cmp.Or(c.byKey[marker.Key], new(keyHistory))
	index := slices.IndexFunc(key.writes, func(source *Operation) bool {
		return source.Kind == KindDelete && source.Outcome == OutcomeOK && afterRevision < source.Revision && source.Revision <= marker.Revision
	})
	if index < 0 {
		index = findUnknownDelete(key, feed, usedDeletes)
	}
	if c.report.countCheck(PromiseFeedContent, index < 0) {
		c.report.addViolation(PromiseFeedContent, "no acknowledged or unknown delete explains %s in %v", formatEvent(marker), feed)
		return
	}
	usedDeletes[key.writes[index]] = true
	index = slices.IndexFunc(key.reads, func(read keyRead) bool {
		return read.row != nil && read.row.CreateRevision <= marker.Revision && marker.Revision <= max(read.row.Revision, read.position)
	})
	if c.report.countCheck(PromiseFeedContent, index >= 0) {
		c.report.addViolation(PromiseFeedContent, "%v, so the key was live at %s in %v", key.reads[index], formatEvent(marker), feed)
	}
}

// findUnknownDelete returns the index in key.writes of an unused delete with an unknown outcome that feed can show, or -1.
func findUnknownDelete(key *keyHistory, feed *Feed, usedDeletes map[*Operation]bool) int {
	return slices.IndexFunc(key.writes, func(source *Operation) bool {
		return source.Kind == KindDelete && source.Outcome == OutcomeUnknown && source.Call <= feed.Return && !usedDeletes[source]
	})
}

// checkContent checks that change is a write that a client made, and that all feeds agree on it.
func (c *feedChecker) checkContent(feed *Feed, change *Change) {
	write := knownWrite{change.Key, change.Revision}
	if first := c.delivered[write]; first != nil {
		if c.report.countCheck(PromiseFeedContent, first.Row != change.Row || first.Deleted != change.Deleted || first.Cut != change.Cut && min(first.Cut, change.Cut) != 0) {
			c.report.addViolation(PromiseFeedContent, "one feed has %s, and %v has %s", formatEvent(first), feed, formatEvent(change))
		}
		if first.Cut == 0 {
			c.delivered[write] = change
		}
		return
	}
	c.delivered[write], c.writes = change, append(c.writes, write)
	isSource := func(source *Operation) bool {
		return change.Deleted == (source.Kind == KindDelete) && (source.Kind != KindPut || source.Value == change.Value)
	}
	var sources []*Operation
	if source := c.acknowledged[write]; source != nil {
		sources = []*Operation{source}
	} else if key := c.byKey[change.Key]; key != nil {
		sources = slices.DeleteFunc(slices.Clone(key.writes), func(source *Operation) bool { return source.Outcome != OutcomeUnknown })
		if c.unacknowledgedCounts[change.Key]++; c.unacknowledgedCounts[change.Key] > len(sources) {
			sources = nil
		}
	}
	if c.report.countCheck(PromiseFeedContent, !slices.ContainsFunc(sources, isSource)) {
		c.report.addViolation(PromiseFeedContent, "no acknowledged or unknown write explains %s in %v", formatEvent(change), feed)
	}
}

// getInterval returns false if feed has claimed nothing.
func (c *feedChecker) getInterval(feed *Feed, changesByKey map[ByteString][]*Change) (interval feedInterval, isKnown bool) {
	if len(feed.Batches) == 0 {
		return interval, false
	}
	last := feed.GetLastBatch()
	// A watch from the current time starts at or before its first progress. It may announce none while a range is lagging.
	firstProgress := int64(math.MaxInt64)
	if index := slices.IndexFunc(feed.Batches, func(batch FeedBatch) bool { return batch.Revision != 0 }); index >= 0 {
		firstProgress = feed.Batches[index].Revision
	}
	interval.lowest, interval.highest = *cmp.Or(feed.FromRevision, &firstProgress), last.Revision
	after := interval.lowest
	interval.getAfter = func(ByteString) int64 { return after }
	getProgress := func(ByteString) int64 { return last.Revision }
	if feed.Kind == FeedChanges {
		first := c.cuts[feed.FromCut]
		if first == nil || len(first.Ranges) == 0 {
			c.report.addInconclusive("a feed started after cut %d, whose ranges were not recorded", feed.FromCut)
			return interval, false
		}
		completed := first
		for number := last.CompletedCut; number > completed.Number; number-- {
			if cut := c.cuts[number]; cut != nil && len(cut.Ranges) > 0 {
				completed = cut
			}
		}
		interval.getAfter, getProgress, interval.lowest = first.getPosition, completed.getPosition, first.Watermark
		for _, part := range completed.Ranges {
			interval.highest = max(interval.highest, part.Position)
		}
	}
	for _, changes := range changesByKey {
		interval.highest = max(interval.highest, changes[len(changes)-1].Revision)
	}
	interval.getThrough = func(key ByteString) int64 {
		if changes := changesByKey[key]; len(changes) > 0 {
			return max(getProgress(key), changes[len(changes)-1].Revision)
		}
		return getProgress(key)
	}
	return interval, true
}

// findChange returns the last of changes at or below position, or nil.
func findChange(changes []*Change, position int64) *Change {
	if count := sort.Search(len(changes), func(index int) bool { return changes[index].Revision > position }); count > 0 {
		return changes[count-1]
	}
	return nil
}

func hasRevision(changes []*Change, revision int64) bool {
	found := findChange(changes, revision)
	return found != nil && found.Revision == revision
}

// getLiveRow returns the row that change leaves, or nil.
func (c *Change) getLiveRow() *Row {
	if c.Deleted {
		return nil
	}
	return &c.Row
}

// canFollow reports whether change can be the next write after the state row.
func (f *Feed) canFollow(row *Row, change *Change) bool {
	if f.WithPrevious && !isSameRow(row, change.Previous) {
		return false
	}
	if row == nil {
		return change.Version == 1 && change.CreateRevision == change.Revision && !change.Deleted
	}
	return change.Version == row.Version+1 && change.CreateRevision == row.CreateRevision
}

// checkCompleteness checks that feed has each known write of its interval.
func (c *feedChecker) checkCompleteness(feed *Feed, interval feedInterval, changesByKey map[ByteString][]*Change) {
	// A watch from the current time has the writes that start after its first update, whatever their revisions.
	startedAt, lowest := Timestamp(math.MaxInt64), interval.lowest
	if feed.Kind != FeedChanges && feed.FromRevision == nil {
		startedAt, lowest = feed.Batches[0].Return, 0
	}
	for _, write := range c.writes[sort.Search(len(c.writes), func(index int) bool { return c.writes[index].revision > lowest }):] {
		if write.revision > interval.highest {
			break
		}
		if !feed.containsKey(write.key) || write.revision > interval.getThrough(write.key) {
			continue
		}
		source := c.acknowledged[write]
		if write.revision <= interval.getAfter(write.key) && (source == nil || source.Call <= startedAt) {
			continue
		}
		if c.report.countCheck(PromiseFeedComplete, !hasRevision(changesByKey[write.key], write.revision)) {
			c.report.addViolation(PromiseFeedComplete, "the write of key %q at revision %d is missing from %v", write.key, write.revision, feed)
		}
	}
	for _, batch := range feed.Batches {
		for index := range batch.Changes {
			change := &batch.Changes[index]
			if feed.Kind == FeedChanges && change.Revision <= interval.getAfter(change.Key) {
				c.report.addViolation(PromiseFeedOrder, "%s is already in the first cut of %v", formatEvent(change), feed)
			}
			earlier := findChange(changesByKey[change.Key], change.Revision-1)
			if earlier != nil && c.report.countCheck(PromiseFeedComplete, !feed.canFollow(earlier.getLiveRow(), change)) {
				c.report.addViolation(PromiseFeedComplete, "%s cannot directly follow %s in %v", formatEvent(change), formatEvent(earlier), feed)
			}
		}
	}
}

// checkReplay checks that the state at the start of feed, plus its changes through a position, is
// the state that a read has returned at that position.
func (c *feedChecker) checkReplay(feed *Feed, interval feedInterval, changesByKey map[ByteString][]*Change) {
	initialRows := map[ByteString]*Row{}
	for _, read := range c.reads[sort.Search(len(c.reads), func(index int) bool { return c.reads[index].position >= interval.lowest }):] {
		if read.position > interval.highest {
			break
		}
		if !feed.containsKey(read.key) || read.position < interval.getAfter(read.key) || read.position > interval.getThrough(read.key) {
			continue
		}
		changes := changesByKey[read.key]
		expected, isKnown := initialRows[read.key]
		if change := findChange(changes, read.position); change != nil {
			expected = change.getLiveRow()
		} else if !isKnown {
			initialRows[read.key] = read.row
			if len(changes) > 0 && c.report.countCheck(PromiseFeedReplay, !feed.canFollow(read.row, changes[0])) {
				c.report.addViolation(PromiseFeedReplay, "%v, which %s cannot directly follow in %v", read.keyRead, formatEvent(changes[0]), feed)
			}
			continue
		}
		if c.report.countCheck(PromiseFeedReplay, !isSameRow(expected, read.row)) {
			c.report.addViolation(PromiseFeedReplay, "%v, but the replay of %v gives %s", read.keyRead, feed, formatEvent(expected))
		}
	}
}

// checkKeyHistory checks that a complete history has the recent writes from before its call.
func (c *feedChecker) checkKeyHistory(feed *Feed, changes []*Change) {
	key := c.byKey[feed.Start]
	if key == nil || feed.Outcome != OutcomeOK {
		return
	}
	for _, write := range key.writes {
		isRetained := write.Call > feed.Return-minHistoryAge || c.isInRetentionWindow(write.Revision, feed.Return)
		if write.Outcome == OutcomeOK && write.Return < feed.Call && isRetained &&
			c.report.countCheck(PromiseFeedComplete, !hasRevision(changes, write.Revision)) {
			c.report.addViolation(PromiseFeedComplete, "%s is missing from %v", formatEvent(write), feed)
		}
	}
}

// checkExpiry checks that feed did not expire while its position was recent.
func (c *feedChecker) checkExpiry(feed *Feed) {
	last := feed.GetLastBatch()
	position := max(last.Revision, *cmp.Or(feed.FromRevision, new(int64)))
	if cut := c.cuts[max(last.CompletedCut, feed.FromCut)]; cut != nil {
		position = cut.SealedAt
	}
	isRetained := feed.Kind == FeedHistory || c.isInRetentionWindow(position, feed.Return)
	if isRetained && c.report.countCheck(PromiseRetention, feed.Outcome == OutcomeExpired) {
		c.report.addViolation(PromiseRetention, "a feed expired at the recent position %d: %v", position, feed)
	}
}
