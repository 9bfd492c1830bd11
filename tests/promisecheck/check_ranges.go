package main

import (
	"slices"
)

// findSnapshotRow returns the zero Row if key is absent in snapshot, or outside its keys.
func (c *Checker) findSnapshotRow(snapshot *Snapshot, key string) Row {
	if !snapshot.Keys.Contains(key) {
		return Row{}
	}
	position := snapshot.AsOf
	if snapshot.Cut != 0 {
		position = c.getCut(snapshot.Cut).getPosition(key)
	}
	row, _ := c.findRow(key, position)
	return row
}

// listSnapshotRows returns the rows of snapshot according to Log.
func (c *Checker) listSnapshotRows(snapshot *Snapshot) (rows []Row) {
	for _, key := range c.sortedKeys {
		if row := c.findSnapshotRow(snapshot, key); row.Revision != 0 {
			rows = append(rows, row)
		}
	}
	return rows
}

// checkPages verifies that each page is exactly the first or last rows of its snapshot, and each count their number.
func (c *Checker) checkPages() {
	for _, page := range c.Pages {
		expected := c.listSnapshotRows(&page.Snapshot)
		if page.Options.IsReverse {
			slices.Reverse(expected)
		}
		if page.Options.Limit > 0 {
			expected = expected[:min(len(expected), page.Options.Limit)]
		}
		if page.Options.IsKeysOnly {
			for index := range expected {
				expected[index].Value = ""
			}
		}
		if difference := describeDifference(page.Snapshot.Rows, expected); difference != "" {
			c.addViolation("the page %+v of %v is not exact: %s", page.Options, &page.Snapshot, difference)
		}
	}
	for _, count := range c.Counts {
		if expected := len(c.listSnapshotRows(&count.Snapshot)); count.RowCount != int64(expected) {
			c.addViolation("%v counted %d rows, expected %d", &count.Snapshot, count.RowCount, expected)
		}
	}
}

// checkDiffs verifies that each diff has exactly the keys whose values differ. No row of checkedKeys is empty.
func (c *Checker) checkDiffs() {
	for _, diff := range c.Diffs {
		var expected []Difference[Row]
		for _, key := range c.sortedKeys {
			previous, row := c.findSnapshotRow(&diff.From, key), c.findSnapshotRow(&diff.To, key)
			if previous.Value != row.Value {
				expected = append(expected, Difference[Row]{key, previous, row})
			}
		}
		if !diff.IsComplete {
			expected = expected[:min(len(expected), len(diff.Differences))]
		}
		if difference := describeDifference(diff.Differences, expected); difference != "" {
			c.addViolation("the diff from %v to %v is not exact: %s", &diff.From, &diff.To, difference)
		}
	}
}

// checkPartitions verifies that each key belongs to one partition, which has all its writes in the order of Log.
func (c *Checker) checkPartitions() {
	feedByKey := map[string]*Feed{}
	for _, feed := range c.Partitions {
		c.checkProgress(feed)
		for _, change := range feed.Changes {
			if owner := feedByKey[change.Key]; owner != nil && owner != feed {
				c.addViolation("key %q is in both %s and %s", change.Key, owner.Name, feed.Name)
			}
			feedByKey[change.Key] = feed
		}
		expected := slices.DeleteFunc(slices.Clone(c.Log), func(change Change) bool { return feedByKey[change.Key] != feed })
		if difference := describeDifference(feed.Changes, expected); difference != "" {
			c.addViolation("%s differs from the final change feed of its keys: %s", feed.Name, difference)
		}
	}
	if len(c.Partitions) < len(regionNames) {
		return // repeatSessions has reported the feed that did not finish.
	}
	keyCounts := map[*Feed]int{}
	for _, key := range c.sortedKeys {
		keyCounts[feedByKey[key]]++
	}
	if keyCounts[nil] > 0 {
		c.addViolation("%d keys are in no partition", keyCounts[nil])
	}
	for _, feed := range c.Partitions {
		if keyCounts[feed] < len(c.sortedKeys)/len(c.Partitions)/2 {
			c.addViolation("%s has an uneven share: %d of %d keys", feed.Name, keyCounts[feed], len(c.sortedKeys))
		}
	}
}
