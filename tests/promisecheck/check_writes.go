package main

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// Checker compares a History with the promises. History.Log is not trusted: checkWrites and
// checkLinearizability prove that it agrees with the requests and responses of the clients, and
// the other checks then use it as the reference.
type Checker struct {
	*History
	violations    []Violation
	operationByID map[int64]*Operation
	versionsByKey map[string][]Change
	sortedKeys    []string
	// writerByVersion maps each change of Log to the operation that caused it.
	writerByVersion map[KeyRevision]*Operation
	// appliedRevisions maps an operation ID to the revisions at which Log has its writes.
	appliedRevisions map[int64][]int64
	// isInconclusive is set if Porcupine reached its timeout, or a key space has no reference.
	isInconclusive bool
	// isQuiet suppresses statistics.
	isQuiet bool
}

var checksByName = map[string]func(*Checker){
	leaseSpace.String():    func(c *Checker) { c.checkCalls(leaseSpace) },
	etcdSpace.String():     func(c *Checker) { c.checkCalls(etcdSpace) },
	transferSpace.String(): func(c *Checker) { c.checkCalls(transferSpace) },
	openLoopSpace.String(): func(c *Checker) { c.checkCalls(openLoopSpace) },
	"cut-queries":          (*Checker).checkCutQueries,
	"placements":           (*Checker).checkPlacements,
	"writes":               (*Checker).checkWrites,
	"linearizability":      (*Checker).checkLinearizability,
	"cuts":                 (*Checker).checkCuts,
	"snapshots":            (*Checker).checkSnapshots,
	"atomicity":            (*Checker).checkAtomicity,
	"causality":            (*Checker).checkCausality,
	"feeds":                (*Checker).checkFeeds,
	"intervals":            (*Checker).checkIntervals,
	"pages":                (*Checker).checkPages,
	"diffs":                (*Checker).checkDiffs,
	"partitions":           (*Checker).checkPartitions,
	"reverts":              (*Checker).checkReverts,
	"audit":                (*Checker).checkAudit,
	"key-history":          (*Checker).checkKeyHistories,
}

func createChecker(history *History) *Checker {
	c := &Checker{History: history, operationByID: map[int64]*Operation{}, versionsByKey: map[string][]Change{},
		writerByVersion: map[KeyRevision]*Operation{}, appliedRevisions: map[int64][]int64{}}
	for index := range history.Operations {
		c.operationByID[history.Operations[index].ID] = &history.Operations[index]
	}
	for _, change := range history.Log {
		if len(c.versionsByKey[change.Key]) == 0 {
			c.sortedKeys = append(c.sortedKeys, change.Key)
		}
		c.versionsByKey[change.Key] = append(c.versionsByKey[change.Key], change)
	}
	slices.Sort(c.sortedKeys)
	c.attributeChanges()
	return c
}

// runCheck returns the violations that the check with name finds.
func (c *Checker) runCheck(name string) []Violation {
	c.violations = nil
	checksByName[name](c)
	for index := range c.violations {
		c.violations[index].Check = cmp.Or(c.violations[index].Check, name)
	}
	return c.violations
}

func (c *Checker) addViolation(format string, arguments ...any) {
	c.violations = append(c.violations, Violation{Message: fmt.Sprintf(format, arguments...)})
}

// getGroup returns the key group of key.
func getGroup(key string) string {
	if strings.Contains(key, "/group/") {
		return key[:strings.LastIndex(key, "/")+1]
	}
	return key
}

func parseCounter(value string) int64 {
	counter, _ := strconv.ParseInt(value, 10, 64)
	return counter
}

// getPreviousRow returns the row that versions[index] replaced, or the zero Row.
func getPreviousRow(versions []Change, index int) Row {
	if index == 0 || versions[index-1].Deleted {
		return Row{}
	}
	return versions[index-1].Row
}

// attributeChanges fills writerByVersion and appliedRevisions. A put is identified by its value, an
// increment by its delta, and a delete by its acknowledged revision, by the tag of its
// transaction, or else by a delete with an unknown outcome.
func (c *Checker) attributeChanges() {
	acknowledgedDeletes, unknownDeletes := map[KeyRevision]*Operation{}, map[string][]*Operation{}
	for index := range c.Operations {
		switch operation := &c.Operations[index]; {
		case operation.Kind == "delete" && operation.Outcome == outcomeSucceeded:
			acknowledgedDeletes[KeyRevision{operation.Group, operation.Revision}] = operation
		case operation.Kind == "delete" && operation.Outcome == outcomeUnknown:
			unknownDeletes[operation.Group] = append(unknownDeletes[operation.Group], operation)
		}
	}
	// The descending order visits the key "tag" of a group before its key "optional".
	for _, key := range slices.Backward(c.sortedKeys) {
		versions := c.versionsByKey[key]
		for index, change := range versions {
			previous, version := getPreviousRow(versions, index), KeyRevision{key, change.Revision}
			var writer *Operation
			switch {
			case change.Deleted && getGroup(key) != key:
				writer = c.writerByVersion[KeyRevision{getGroup(key) + "tag", change.Revision}]
			case change.Deleted:
				if writer = acknowledgedDeletes[version]; writer == nil {
					writer = c.findUnknownDelete(unknownDeletes[key], previous.Revision, change.Revision)
				}
			case parseValue(change.Value) != 0:
				writer = c.operationByID[parseValue(change.Value)]
			default:
				delta := parseCounter(change.Value) - parseCounter(previous.Value)
				writer = c.operationByID[max(delta, -delta)]
			}
			if writer != nil {
				c.writerByVersion[version] = writer
				if !slices.Contains(c.appliedRevisions[writer.ID], change.Revision) {
					c.appliedRevisions[writer.ID] = append(c.appliedRevisions[writer.ID], change.Revision)
				}
			}
		}
	}
}

// findUnknownDelete returns an unused one of candidates that can have deleted previousRevision at
// revision. It prefers a conditional one, which fits no other change, and then the earliest.
func (c *Checker) findUnknownDelete(candidates []*Operation, previousRevision, revision int64) (earliest *Operation) {
	for _, candidate := range candidates {
		switch {
		case len(c.appliedRevisions[candidate.ID]) > 0 || candidate.AfterRevision >= revision:
		case len(candidate.Conditions) == 0:
			if earliest == nil || candidate.CallTime < earliest.CallTime {
				earliest = candidate
			}
		case candidate.Conditions[0].Revision == previousRevision:
			if c.StartUnixMicroseconds+candidate.CallTime.Microseconds() <= revision {
				return candidate
			}
			if earliest == nil {
				earliest = candidate
			}
		}
	}
	return earliest
}

// checkWrites verifies that Log has each acknowledged write once, each write with an unknown
// outcome at most once, and nothing else.
func (c *Checker) checkWrites() {
	for key, versions := range c.versionsByKey {
		for index, change := range versions {
			previous := getPreviousRow(versions, index)
			if index > 0 && change.Revision <= versions[index-1].Revision {
				c.addViolation("revision does not increase: %+v follows %+v", change, versions[index-1])
			}
			expectedCreateRevision := previous.CreateRevision
			if previous.Revision == 0 {
				expectedCreateRevision = change.Revision
			}
			if change.Deleted && previous.Revision == 0 ||
				!change.Deleted && (change.Version != previous.Version+1 || change.CreateRevision != expectedCreateRevision) {
				c.addViolation("version chain is broken: %+v follows %+v", change, previous)
			}
			writer := c.writerByVersion[KeyRevision{key, change.Revision}]
			if writer == nil ||
				!slices.ContainsFunc(writer.Writes, func(write Write) bool { return isEffectOf(write, previous, change) }) {
				c.addViolation("no client requested the change %+v", change)
			}
		}
	}
	for index := range c.Operations {
		operation := &c.Operations[index]
		revisions := c.appliedRevisions[operation.ID]
		isAcknowledged := operation.Outcome == outcomeSucceeded && len(operation.Writes) > 0
		switch {
		case len(revisions) > 1:
			c.addViolation("write applied more than once, at revisions %v: %+v", revisions, *operation)
		case isAcknowledged && !slices.Contains(revisions, operation.Revision):
			c.addViolation("acknowledged write is in no cut: %+v", *operation)
		case len(revisions) == 0:
		case !isAcknowledged && operation.Outcome != outcomeUnknown:
			c.addViolation("rejected write took effect at revision %d: %+v", revisions[0], *operation)
		case revisions[0] <= operation.AfterRevision:
			c.addViolation("revision %d is not above AfterRevision: %+v", revisions[0], *operation)
		default:
			for _, write := range operation.Writes {
				if _, isPresent := c.findRow(write.Key, revisions[0]); write.Type == writeDelete && isPresent ||
					write.Type != writeDelete && c.writerByVersion[KeyRevision{write.Key, revisions[0]}] != operation {
					c.addViolation("revision %d lacks the write to key %q of %+v", revisions[0], write.Key, *operation)
				}
			}
		}
	}
}

func isEffectOf(write Write, previous Row, change Change) bool {
	switch {
	case write.Key != change.Key || change.Deleted != (write.Type == writeDelete):
		return false
	case write.Type == writeIncrement:
		return change.Value == strconv.FormatInt(parseCounter(previous.Value)+write.Delta, 10)
	default:
		return change.Value == write.Value
	}
}
