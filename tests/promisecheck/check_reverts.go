package main

import (
	"fmt"
	"slices"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

const (
	revertOutcomeReverted  = cutlinev1.RevertOutcome_REVERT_OUTCOME_REVERTED
	revertOutcomeUnchanged = cutlinev1.RevertOutcome_REVERT_OUTCOME_UNCHANGED
	revertOutcomeModified  = cutlinev1.RevertOutcome_REVERT_OUTCOME_MODIFIED
)

func (r *Revert) String() string {
	return fmt.Sprintf("the revert of %q from %d to %d (dry run: %t)", r.Keys, r.From, r.To, r.IsDryRun)
}

// checkReverts verifies that each revert reports the true outcome of each key that differs, and undoes no later write.
func (c *Checker) checkReverts() {
	if len(c.Reverted.Log) == 0 {
		return // The run has no reverts, or readFinalState has failed.
	}
	e := c.createCallChecker(&CallHistory{Log: c.Reverted.Log})
	for _, revert := range c.Reverted.Reverts {
		var differences []Difference[Version]
		for _, entry := range revert.Entries {
			differences = append(differences, entry.Difference)
			if !e.isTrueOutcome(&revert, entry) {
				c.addViolation("%v has the wrong outcome %+v", &revert, entry)
			}
		}
		from, to := []Read{{Keys: revert.Keys, Revision: revert.From}}, []Read{{Keys: revert.Keys, Revision: revert.To}}
		expected := e.listDifferences(&Diff{Keys: revert.Keys, From: from, To: to})
		if !revert.IsComplete {
			expected = expected[:min(len(expected), len(differences))]
		}
		if difference := describeDifference(differences, expected); difference != "" {
			c.addViolation("%v is not exact: %s", &revert, difference)
		}
	}
	e.checkRevertWrites(&c.Reverted)
}

func (e *CallChecker) isTrueOutcome(revert *Revert, entry RevertEntry) bool {
	key := entry.Difference.Key
	later := e.versionsByKey[key][e.findNextIndex(key, revert.From):]
	isTarget := func(version Version) bool {
		return e.findRow(key, version.Revision).hasSameContent(entry.Difference.Row)
	}
	switch {
	case entry.Outcome == revertOutcomeReverted && !revert.IsDryRun:
		return len(later) > 0 && later[0].Revision == entry.Revision && isTarget(later[0])
	case entry.Revision != 0:
		return false
	case entry.Outcome == revertOutcomeUnchanged:
		return slices.ContainsFunc(later, isTarget)
	case entry.Outcome == revertOutcomeModified:
		return len(later) > 0
	default:
		return entry.Outcome == revertOutcomeReverted
	}
}

// checkRevertWrites requires a revert for each version that no writer has requested, whether or not it was reported.
// The version must have the state at Revert.To, and be the first one of its key after Revert.From.
func (e *CallChecker) checkRevertWrites(history *RevertHistory) {
	deleteCounts := map[KeyRevision]int{}
	for _, deletion := range history.Deletes {
		deleteCounts[deletion]++
	}
	knownValues := map[int64]bool{}
	for _, version := range history.Log {
		key := version.Key
		if version.Deleted && deleteCounts[KeyRevision{key, version.Revision}] > 0 {
			continue
		}
		if !version.Deleted && !knownValues[version.Value] {
			knownValues[version.Value] = true
			continue
		}
		isPermitted := slices.ContainsFunc(history.Reverts, func(revert Revert) bool {
			next, _ := e.findNextVersion(key, revert.From)
			mayWrite := !revert.IsDryRun && revert.Keys.Contains(key) && next == version
			return mayWrite && e.findRow(key, version.Revision).hasSameContent(e.findRow(key, revert.To))
		})
		switch unknownDelete := (KeyRevision{Key: key}); {
		case isPermitted:
		case version.Deleted && deleteCounts[unknownDelete] > 0:
			deleteCounts[unknownDelete]--
		default:
			e.addViolation("reverts", "no revert may write %+v", version)
		}
	}
}
