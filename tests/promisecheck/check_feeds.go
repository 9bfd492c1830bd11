package main

import (
	"cmp"
	"maps"
	"slices"
)

func compareRevisionAndKey(left, right Change) int {
	return cmp.Or(cmp.Compare(left.Revision, right.Revision), cmp.Compare(left.Key, right.Key))
}

// checkFeeds verifies that each feed has every write once and in order, and announces no progress before its writes.
func (c *Checker) checkFeeds() {
	if !slices.IsSortedFunc(c.Log, func(left, right Change) int {
		return cmp.Or(cmp.Compare(left.Cut, right.Cut), compareRevisionAndKey(left, right))
	}) {
		c.addViolation("the final change feed is not ordered by cut, revision and key")
	}
	for _, feed := range c.Feeds {
		c.checkProgress(feed)
		if feed.IsWatch {
			c.checkWatch(feed)
		} else if difference := describeDifference(feed.Changes, c.Log); difference != "" {
			c.addViolation("%s differs from the final change feed: %s", feed.Name, difference)
		}
	}
}

func (c *Checker) checkProgress(feed *Feed) {
	var closedPosition int64
	firstIndex := 0
	// updateByTransaction maps a key group and a revision to the index of the update that has its writes.
	updateByTransaction := map[KeyRevision]int{}
	for updateIndex, progress := range feed.Progress {
		lastIndex := min(progress.ChangeCount, len(feed.Changes))
		for _, change := range feed.Changes[firstIndex:lastIndex] {
			position := int64(change.Cut)
			if feed.IsWatch {
				position = change.Revision
				transaction := KeyRevision{getGroup(change.Key), change.Revision}
				if earlierIndex, isKnown := updateByTransaction[transaction]; isKnown && earlierIndex != updateIndex {
					c.addViolation("%s delivered the revision of %+v in more than one update", feed.Name, change)
				}
				updateByTransaction[transaction] = updateIndex
			}
			if position <= closedPosition {
				c.addViolation("%s delivered %+v after it announced progress through %d", feed.Name, change, closedPosition)
			}
		}
		firstIndex, closedPosition = lastIndex, max(closedPosition, progress.Position)
	}
}

func (c *Checker) checkWatch(feed *Feed) {
	if feed.IsOrdered && !slices.IsSortedFunc(feed.Changes, compareRevisionAndKey) {
		c.addViolation("%s is not ordered by revision and key", feed.Name)
	}
	changesByKey := map[string][]Change{}
	for _, change := range feed.Changes {
		changesByKey[change.Key] = append(changesByKey[change.Key], change)
	}
	for _, key := range c.sortedKeys {
		expected := slices.Clone(c.versionsByKey[key])
		for index := range expected {
			expected[index].Cut, expected[index].Previous = 0, getPreviousRow(expected, index)
		}
		if difference := describeDifference(changesByKey[key], expected); difference != "" {
			c.addViolation("%s differs from the final change feed for key %q: %s", feed.Name, key, difference)
		}
		delete(changesByKey, key)
	}
	for key := range changesByKey {
		c.addViolation("%s has the key %q, which the final change feed lacks", feed.Name, key)
	}
}

// checkIntervals verifies, without Log, that the state at one cut plus the changes is the state at a later cut.
func (c *Checker) checkIntervals() {
	for _, interval := range c.Intervals {
		rowByKey := indexRows(interval.From.Rows)
		for _, change := range interval.Changes {
			if rowByKey[change.Key] = change.Row; change.Deleted {
				delete(rowByKey, change.Key)
			}
		}
		if !maps.Equal(rowByKey, indexRows(interval.To.Rows)) {
			c.addViolation("%v plus %d changes differs from %v", &interval.From, len(interval.Changes), &interval.To)
		}
	}
}

// checkKeyHistories verifies that each history is a prefix of the versions of its key, with all
// writes that were acknowledged before the call.
func (c *Checker) checkKeyHistories() {
	for _, history := range c.KeyHistories {
		for index, version := range c.versionsByKey[history.Key] {
			version.Cut = 0
			writer := c.writerByVersion[KeyRevision{version.Key, version.Revision}]
			if index < len(history.Changes) && history.Changes[index] != version {
				c.addViolation("the history at time %v has %+v at index %d, expected %+v", history.CallTime,
					history.Changes[index], index, version)
				break
			}
			if index >= len(history.Changes) && writer != nil && writer.Outcome == outcomeSucceeded &&
				writer.ReturnTime < history.CallTime {
				c.addViolation("the history at time %v lacks the acknowledged write %+v", history.CallTime, *writer)
				break
			}
		}
		if len(history.Changes) > len(c.versionsByKey[history.Key]) {
			c.addViolation("the history of key %q has %d versions, expected at most %d", history.Key, len(history.Changes),
				len(c.versionsByKey[history.Key]))
		}
	}
}
