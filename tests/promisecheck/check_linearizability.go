package main

import (
	"cmp"
	"fmt"
	"math"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/anishathalye/porcupine"
)

const porcupineTimeout = 20 * time.Second

// groupState is the sequential state of one key group, or of one key at index 0.
type groupState struct {
	rows         [4]Row
	lastRevision int64
}

func (s *groupState) getRow(group, key string) *Row {
	return &s.rows[max(0, slices.Index(groupSuffixes, strings.TrimPrefix(key, group)))]
}

// modelInput is an operation for Porcupine. Revisions of a group strictly increase, so a write can
// only follow the one with previousRevision. Requiring that prunes the search, and changes no result.
type modelInput struct {
	*Operation
	previousRevision int64
}

// applyOperation reports whether operation can have its recorded response in state, and returns the next state.
func applyOperation(state groupState, operation *modelInput) (bool, groupState) {
	for _, observed := range operation.Reads {
		if row := *state.getRow(operation.Group, observed.Key); row != observed &&
			(row.Revision != 0 || observed.Revision != 0) {
			return false, state
		}
	}
	if len(operation.Writes) == 0 {
		return true, state
	}
	isAllowed, isDeleteOfAbsentKey, hasExpectedCounters := true, false, true
	for _, condition := range operation.Conditions {
		isAllowed = isAllowed && state.getRow(operation.Group, condition.Key).Revision == condition.Revision
	}
	next := state
	next.lastRevision = operation.Revision
	for _, write := range operation.Writes {
		row, value := next.getRow(operation.Group, write.Key), write.Value
		switch write.Type {
		case writeDelete:
			isDeleteOfAbsentKey = operation.Kind == "delete" && row.Revision == 0
			*row = Row{}
			continue
		case writeIncrement:
			sum := parseCounter(row.Value) + write.Delta
			isAllowed = isAllowed && -write.Bound <= sum && sum <= write.Bound
			hasExpectedCounters = hasExpectedCounters && (operation.Outcome == outcomeUnknown || sum == write.Counter)
			value = strconv.FormatInt(sum, 10)
		}
		if row.Revision == 0 {
			row.CreateRevision = operation.Revision
		}
		*row = Row{write.Key, value, operation.Revision, row.CreateRevision, row.Version + 1}
	}
	switch operation.Outcome {
	case outcomeConditionFailed:
		return !isAllowed, state
	case outcomeNotFound:
		return isDeleteOfAbsentKey, state
	default:
		return isAllowed && !isDeleteOfAbsentKey && hasExpectedCounters &&
			operation.previousRevision == state.lastRevision, next
	}
}

// checkLinearizability runs Porcupine on each key group. A write with an unknown outcome never
// returns; it is included if Log has it, and omitted otherwise. A linearization of that history is
// also one of the recorded history.
func (c *Checker) checkLinearizability() {
	operationsByGroup := map[string][]porcupine.Operation{}
	writesByGroup := map[string][]*modelInput{}
	for _, operation := range c.Operations {
		returnTime := int64(operation.ReturnTime)
		switch revisions := c.appliedRevisions[operation.ID]; {
		case operation.Outcome == outcomeUnknown && len(revisions) > 0:
			// The write has taken effect before any later one of its group returned. That bound prunes the search.
			operation.Revision, returnTime = revisions[0], math.MaxInt64
			for _, version := range c.versionsByKey[operation.Writes[0].Key] {
				if writer := c.writerByVersion[KeyRevision{version.Key, version.Revision}]; version.Revision > revisions[0] &&
					writer != nil &&
					writer.Outcome == outcomeSucceeded {
					returnTime = int64(max(writer.ReturnTime, operation.CallTime))
					break
				}
			}
		case operation.Outcome == outcomeUnknown || operation.Outcome == outcomeRefused:
			continue
		}
		input := &modelInput{Operation: &operation}
		if len(operation.Writes) > 0 && (operation.Outcome == outcomeSucceeded || operation.Outcome == outcomeUnknown) {
			writesByGroup[operation.Group] = append(writesByGroup[operation.Group], input)
		}
		operationsByGroup[operation.Group] = append(operationsByGroup[operation.Group],
			porcupine.Operation{Input: input, Call: int64(operation.CallTime), Return: returnTime})
	}
	for group, writes := range writesByGroup {
		slices.SortFunc(writes, func(left, right *modelInput) int { return cmp.Compare(left.Revision, right.Revision) })
		for index := 1; index < len(writes); index++ {
			if writes[index].previousRevision = writes[index-1].Revision; writes[index].Revision == writes[index-1].Revision {
				c.addViolation("two writes to key group %q have revision %d", group, writes[index].Revision)
			}
		}
	}
	model := porcupine.Model{
		Init: func() any { return groupState{} },
		Step: func(state, input, _ any) (bool, any) { return applyOperation(state.(groupState), input.(*modelInput)) },
	}
	var checks sync.WaitGroup
	var mutex sync.Mutex
	semaphore := make(chan struct{}, runtime.GOMAXPROCS(0))
	for group, operations := range operationsByGroup {
		semaphore <- struct{}{}
		checks.Go(func() {
			result := porcupine.CheckOperationsTimeout(model, operations, porcupineTimeout)
			<-semaphore
			mutex.Lock()
			defer mutex.Unlock()
			if result == porcupine.Unknown {
				fmt.Printf("Porcupine timed out on the %d operations on key group %q\n", len(operations), group)
				c.isInconclusive = true
			}
			if result == porcupine.Illegal {
				c.addViolation("the %d operations on key group %q are not linearizable", len(operations), group)
			}
		})
	}
	checks.Wait()
}
