package main

import (
	"fmt"
	"slices"
	"sort"
	"strings"
)

// getCut returns the cut with number, also a lost one. Cut 0 is empty, and any cut after the final one equals it.
func (h *History) getCut(number uint64) *Cut {
	if former, isLost := h.FormerCuts[number]; isLost {
		return &former
	}
	if number == 0 || len(h.Cuts) == 0 {
		return &Cut{}
	}
	index := number - 1
	for _, lost := range h.LostCuts {
		if lost.Through < number {
			index -= lost.Through - lost.After
		}
	}
	return &h.Cuts[min(index, uint64(len(h.Cuts)-1))]
}

func (c *Checker) isFirstCutOf(number uint64, write KeyRevision) bool {
	return number > 0 && c.getCut(number).getPosition(write.Key) >= write.Revision &&
		c.getCut(c.getPreviousCutNumber(number)).getPosition(write.Key) < write.Revision
}

// checkCuts verifies that cuts are dense outside the lost intervals, monotonic and immutable, and that they name the
// first cut of each write.
func (c *Checker) checkCuts() {
	hashes, number := make(map[uint64]uint64, len(c.Cuts)), uint64(0)
	for lostNumber, former := range c.FormerCuts {
		hashes[lostNumber] = former.computeHash()
	}
	for index := range c.Cuts {
		cut, previous := &c.Cuts[index], c.getCut(number)
		number = c.getNextCutNumber(number)
		hashes[number] = cut.computeHash()
		if cut.Number != number {
			c.addViolation("the cut at index %d has number %d", index, cut.Number)
		}
		if cut.Watermark < previous.Watermark || cut.Watermark > slices.Min(cut.Positions) {
			c.addViolation("cut %d has watermark %d after %d, with lowest position %d", cut.Number, cut.Watermark,
				previous.Watermark, slices.Min(cut.Positions))
		}
		for _, start := range slices.Concat(cut.Starts, previous.Starts) {
			if key := max(start, checkedKeys.Start); cut.getPosition(key) < previous.getPosition(key) {
				c.addViolation("the position of key %q decreases from %d to %d in cut %d", key, previous.getPosition(key),
					cut.getPosition(key), cut.Number)
			}
		}
	}
	for streamIndex, stream := range c.CutStreams {
		last := uint64(0)
		for _, observation := range stream {
			if observation.Number != last+1 && observation.Number != c.getNextCutNumber(last) {
				c.addViolation("stream %d delivered cut %d, expected %d", streamIndex, observation.Number, last+1)
				break
			}
			last = observation.Number
			if hash, isKnown := hashes[observation.Number]; isKnown && observation.Hash != hash {
				c.addViolation("cut %d changed after stream %d received it", observation.Number, streamIndex)
			}
		}
	}
	for _, change := range c.Log {
		if !c.UsesRecovery && !c.isFirstCutOf(change.Cut, KeyRevision{change.Key, change.Revision}) {
			c.addViolation("the change feed does not name the first cut of %+v", change)
		}
	}
	for _, lookup := range c.CutLookups {
		if !c.isFirstCutOf(lookup.Cut, lookup.Write) {
			c.addViolation("WaitForCut returned cut %d, which is not the first cut of %+v", lookup.Cut, lookup.Write)
		}
	}
}

// findRow returns the row of key at position according to Log.
func (c *Checker) findRow(key string, position int64) (row Row, isPresent bool) {
	versions := c.versionsByKey[key]
	row = getPreviousRow(versions,
		sort.Search(len(versions), func(index int) bool { return versions[index].Revision > position }))
	return row, row.Revision != 0
}

func (s *Snapshot) String() string {
	return fmt.Sprintf("the scan of %q at cut %d, as of %d, by %s", s.Keys, s.Cut, s.AsOf, s.Source)
}

// describeDifference returns the first index at which actual and expected differ, or "" if they are equal.
func describeDifference[T comparable](actual, expected []T) string {
	for index := range max(len(actual), len(expected)) {
		if index >= len(actual) || index >= len(expected) || actual[index] != expected[index] {
			return fmt.Sprintf("index %d is %+v, expected %+v", index,
				actual[index:min(index+1, len(actual))], expected[index:min(index+1, len(expected))])
		}
	}
	return ""
}

// checkSnapshots verifies that each scan is exactly the writes at or below its positions.
func (c *Checker) checkSnapshots() {
	for _, snapshot := range c.Snapshots {
		expected := c.listSnapshotRows(&snapshot)
		if !snapshot.IsComplete {
			expected = expected[:min(len(expected), len(snapshot.Rows))]
		}
		if difference := describeDifference(snapshot.Rows, expected); difference != "" {
			c.addViolation("%v is not exact: %s", &snapshot, difference)
		}
	}
}

func indexRows(rows []Row) map[string]Row {
	rowByKey := make(map[string]Row, len(rows))
	for _, row := range rows {
		rowByKey[row.Key] = row
	}
	return rowByKey
}

// checkAtomicity verifies, without Log, that the keys of a group have one revision and a sum of 0 in each snapshot.
func (c *Checker) checkAtomicity() {
	for _, snapshot := range c.Snapshots {
		rowByKey := indexRows(snapshot.Rows)
		for _, row := range snapshot.Rows {
			if group := getGroup(row.Key); snapshot.IsComplete && strings.Contains(group, "/group/") {
				x, y, tag := rowByKey[group+"x"], rowByKey[group+"y"], rowByKey[group+"tag"]
				if row.Revision != tag.Revision || x.Revision != y.Revision || parseCounter(x.Value)+parseCounter(y.Value) != 0 {
					c.addViolation("%v has a partial transaction: %+v, %+v, %+v, %+v", &snapshot, row, tag, x, y)
				}
			}
		}
	}
}

// checkCausality verifies that an as-of snapshot has the cause of each of its rows.
func (c *Checker) checkCausality() {
	for _, snapshot := range c.Snapshots {
		if snapshot.Cut != 0 || !snapshot.IsComplete {
			continue
		}
		rowByKey := indexRows(snapshot.Rows)
		for _, row := range snapshot.Rows {
			writer := c.writerByVersion[KeyRevision{row.Key, row.Revision}]
			if writer != nil && snapshot.Keys.Contains(writer.Cause.Key) &&
				rowByKey[writer.Cause.Key].Revision < writer.Cause.Revision {
				c.addViolation("%v has %+v without its cause %+v", &snapshot, row, writer.Cause)
			}
		}
	}
}

func (c *Checker) checkCutQueries() {
	for _, query := range c.CutQueries {
		cut, next := c.getCut(query.Cut), c.findNextCut(query)
		var isCorrect bool
		switch query.Method {
		case "FindCut":
			isCorrect = cut.Watermark >= query.Time && c.getCut(c.getPreviousCutNumber(query.Cut)).Watermark < query.Time
		case "FindCutSealedBy":
			isCorrect = cut.SealedAt <= query.Time && next.SealedAt > query.Time
		case "GetCut":
			isCorrect = query.Cut == query.RequestedCut
		case "GetLatestCut":
			isCorrect = query.Cut > 0 // It may have any age.
		default:
			isCorrect = query.CallTime-cut.SealedAt <= laggingThreshold+clockTolerance &&
				cut.SealedAt-slices.Min(cut.Positions) <= laggingThreshold
		}
		if query.Hash != 0 && query.Hash != cut.computeHash() {
			c.addViolation("%+v differs from %+v", query, *cut)
		}
		if !isCorrect {
			c.addViolation("%+v has seal time %d and watermark %d; the next cut has seal time %d", query, cut.SealedAt,
				cut.Watermark, next.SealedAt)
		}
	}
}
