package checker

import (
	"cmp"
	"fmt"
	"hash/maphash"
	"math"
	"slices"

	"github.com/anishathalye/porcupine"
)

// step is one event of a search: a write, a read, or, if neither is set, the end of
// the history. Writes with an unknown outcome that are ordered after the end never
// took effect.
type step struct {
	write *Operation
	read  *keyRead
	// start and end are timestamps, or indexes in the order of revisions.
	start, end int64
	// unknownNumber identifies a write with an unknown outcome, from 1. requiredNumber, if not 0,
	// identifies the last interchangeable write that was sent before it. Applying that first loses
	// no linearization, and avoids a search of all subsets of such writes. For a write that
	// hasOrderWithLostSuffix adds, it identifies the previous write of the same lost interval.
	unknownNumber, requiredNumber int
	wasAccepted                   bool
}

// bitSet is an immutable, comparable set of small integers.
type bitSet string

func (s bitSet) hasBit(index int) bool { return index/8 < len(s) && s[index/8]>>(index%8)&1 != 0 }

func (s bitSet) addBit(index int) bitSet {
	bits := make([]byte, max(len(s), index/8+1))
	copy(bits, s)
	bits[index/8] |= 1 << (index % 8)
	return bitSet(bits)
}

type searchState struct {
	register
	appliedUnknown bitSet
	isEnded        bool
}

// checkRealTimeOrder checks that the linearizable operations on key have a valid
// order in which each takes effect between its call and its return.
func (v *verifier) checkRealTimeOrder(key *keyHistory) {
	var steps []*step
	for _, write := range key.writes {
		if write.isAnswered() {
			steps = append(steps, &step{write: write, start: int64(write.Call), end: int64(write.Return)})
		}
	}
	for index, read := range key.reads {
		if read.operation != nil {
			steps = append(steps, &step{read: &key.reads[index], start: int64(read.operation.Call), end: int64(read.operation.Return)})
		}
	}
	v.report.Promises[PromiseLinearizable].CheckCount += len(steps)
	if rejected := v.searchOrder(key, steps, func(write *Operation) int64 { return int64(write.Call) }); rejected != nil {
		v.report.addViolation(PromiseLinearizable, "key %q has no linearization; the search stops at %v", key.key, rejected)
	}
}

// checkRevisionOrder checks that every response for key, including those of snapshot
// reads, shows exactly the writes at or below the revision at which it was evaluated.
// The write at revision R has the sort key 2R, and reads at R have 2R+1.
func (v *verifier) checkRevisionOrder(key *keyHistory) {
	var steps []*step
	for _, write := range key.writes {
		if write.Outcome == OutcomeOK {
			steps = append(steps, &step{write: write, start: 2 * write.Revision})
		} else if write.isAnswered() {
			steps = append(steps, &step{write: write, start: 2*write.Revision + 1})
		}
	}
	for index, read := range key.reads {
		if read.snapshot != nil {
			v.report.countCheck(read.getPromise(), false)
		}
		if read.position >= 0 {
			steps = append(steps, &step{read: &key.reads[index], start: 2*read.position + 1})
		}
	}
	slices.SortStableFunc(steps, func(a, b *step) int { return cmp.Compare(a.start, b.start) })
	for index := 1; index < len(steps); index++ {
		previous, current := steps[index-1], steps[index]
		if previous.start == current.start && previous.read != nil && current.read != nil && !isSameRead(previous, current) {
			v.report.addViolation(current.read.getPromise(), "reads of key %q at one position differ: %v; %v", key.key, previous, current)
			return
		}
	}
	// Steps at one position see the same state, so any order of them is valid. Numbering
	// the steps from 1 avoids a search of all such orders.
	steps = removeRepeatedReads(steps)
	var returns []revisionEvent
	for index, current := range steps {
		current.start, current.end = int64(index+1), int64(index+1)
		returns = append(returns, revisionEvent{current.getReturn(), current.end})
	}
	// A write follows every step that returned before it was sent.
	lastReturned := newRevisionMaximum(returns)
	rejected := v.searchOrder(key, steps, func(write *Operation) int64 { return lastReturned.getBefore(write.Call) + 1 })
	if rejected == nil {
		return
	}
	promise := PromiseRevisionOrder
	if rejected.read != nil && rejected.read.snapshot != nil {
		promise = rejected.read.getPromise()
	}
	v.report.addViolation(promise, "the writes to key %q at or below its revision do not explain %v; the last acknowledged one is %s",
		key.key, rejected, formatEvent(findLastWrite(steps[:rejected.start-1])))
}

// removeRepeatedReads keeps the first and last of consecutive reads with one result,
// which imply those in between.
func removeRepeatedReads(steps []*step) []*step {
	var kept []*step
	for index, current := range steps {
		if index == 0 || index == len(steps)-1 || !isSameRead(steps[index-1], current) || !isSameRead(current, steps[index+1]) {
			kept = append(kept, current)
		}
	}
	return kept
}

func isSameRead(a, b *step) bool {
	return a.read != nil && b.read != nil && isSameRow(a.read.row, b.read.row)
}

func isSameRow(a, b *Row) bool { return a == b || (a != nil && b != nil && *a == *b) }

func findLastWrite(steps []*step) *Operation {
	for _, current := range slices.Backward(steps) {
		if current.write != nil && current.write.Outcome == OutcomeOK {
			return current.write
		}
	}
	return nil
}

// searchOrder searches for a valid order of steps and of any subset of the writes to
// key with an unknown outcome, none of which precedes its getStart. If there is no
// such order, it returns the earliest step that no attempt accepted.
func (v *verifier) searchOrder(key *keyHistory, steps []*step, getStart func(*Operation) int64) *step {
	if v.hasOrderWithLostSuffix(key, steps, getStart) {
		return nil
	}
	unknownSteps := buildUnknownSteps(key, getStart, math.MaxInt64)
	isValid, isComplete := findOrder(steps, unknownSteps, v.options.StepLimit)
	if isValid {
		return nil
	}
	if isComplete {
		return findRejectedStep(steps)
	}
	// The search tries to apply each unknown write first, so it is slowest if the later ones all had no effect.
	// An order without those writes is also an order in which they follow the end.
	for count := range unknownSteps {
		if isValid, _ := findOrder(steps, unknownSteps[:count], v.options.StepLimit/len(unknownSteps)); isValid {
			return nil
		}
	}
	v.report.addInconclusive("the search for an order of key %q exceeded %d steps", key.key, v.options.StepLimit)
	return nil
}

// hasOrderWithLostSuffix reports whether steps have a valid order in which the acknowledged writes of each lost
// interval take effect in the order of their revisions, and have no effect from some revision on. A recovery keeps a
// prefix of the log, so this avoids a search of their subsets and permutations.
func (v *verifier) hasOrderWithLostSuffix(key *keyHistory, steps []*step, getStart func(*Operation) int64) bool {
	lostWrites := slices.DeleteFunc(slices.Clone(key.writes), func(o *Operation) bool { return o.lostRevision == 0 })
	if len(lostWrites) == 0 {
		return false
	}
	slices.SortStableFunc(lostWrites, func(a, b *Operation) int { return cmp.Compare(a.lostRevision, b.lostRevision) })
	stepLimit := v.options.StepLimit / len(lostWrites)
	unknownSteps := buildUnknownSteps(key, getStart, lostWrites[0].lostRevision)
	lastNumberByInterval := map[LostInterval]int{}
	for _, write := range lostWrites {
		if isValid, _ := findOrder(steps, unknownSteps, stepLimit); isValid {
			return true
		}
		next := &step{write: write, start: getStart(write), end: math.MaxInt64, unknownNumber: len(unknownSteps) + 1}
		next.requiredNumber = lastNumberByInterval[write.lostInterval]
		lastNumberByInterval[write.lostInterval] = next.unknownNumber
		unknownSteps = append(unknownSteps, next)
	}
	isValid, _ := findOrder(steps, unknownSteps, stepLimit)
	return isValid
}

// findOrder reports whether steps and a subset of unknownSteps have a valid order, and whether the search ended
// within stepLimit.
func findOrder(steps, unknownSteps []*step, stepLimit int) (isValid, isComplete bool) {
	var operations []porcupine.Operation
	for _, current := range slices.Concat(steps, unknownSteps, []*step{{start: math.MaxInt64 - 1, end: math.MaxInt64 - 1}}) {
		operations = append(operations, porcupine.Operation{Input: current, Call: current.start, Return: current.end})
	}
	stepCount := 0
	hashSeed := maphash.MakeSeed() // affects only the layout of the search's cache
	isValid = porcupine.CheckOperations(porcupine.Model{
		Init: func() any { return searchState{} },
		Hash: func(state any) uint64 { return maphash.Comparable(hashSeed, state.(searchState)) },
		Step: func(state, input, _ any) (bool, any) {
			if stepCount++; stepCount > stepLimit {
				return false, nil
			}
			current := input.(*step)
			next, isPossible := state.(searchState).applyStep(current)
			if !isPossible {
				return false, nil
			}
			current.wasAccepted = true
			return true, next
		},
	}, operations)
	return isValid, stepCount <= stepLimit
}

// findRejectedStep returns the step with the earliest end that was never accepted.
// If each was accepted in some attempt, it returns the last.
func findRejectedStep(steps []*step) *step {
	sorted := slices.SortedStableFunc(slices.Values(steps), func(a, b *step) int { return cmp.Compare(a.end, b.end) })
	for _, current := range sorted {
		if !current.wasAccepted {
			return current
		}
	}
	return sorted[len(sorted)-1]
}

// buildUnknownSteps omits the writes whose lostRevision is at least firstLostRevision.
func buildUnknownSteps(key *keyHistory, getStart func(*Operation) int64, firstLostRevision int64) []*step {
	var steps []*step
	for _, write := range key.writes {
		if write.Outcome == OutcomeUnknown && write.lostRevision < firstLostRevision {
			steps = append(steps, &step{write: write, start: getStart(write), end: math.MaxInt64})
		}
	}
	if len(steps) == 0 {
		return nil
	}
	slices.SortStableFunc(steps, func(a, b *step) int { return cmp.Compare(a.start, b.start) })
	isCounter, isObserved := key.isCounter(), map[ByteString]bool{}
	for _, read := range key.reads {
		if read.row != nil {
			isObserved[read.row.Value] = true
		}
	}
	hasRedundantExpiry := findRedundantExpiries(key, isObserved)
	steps = slices.DeleteFunc(steps, func(current *step) bool { return current.write.isExpiry && hasRedundantExpiry[current.write.Value] })
	lastNumberByEffect := map[string]int{}
	for index, current := range steps {
		write := current.write
		effect := Operation{Kind: write.Kind, IfRevision: write.IfRevision, Delta: write.Delta, Min: write.Min, Max: write.Max}
		// An expiry observes the value of its put, so puts that may expire are not interchangeable.
		mayExpire := write.isExpiry || write.ExpiresFrom != 0 && !hasRedundantExpiry[write.Value]
		if isCounter || mayExpire || isObserved[write.Value] {
			effect.Value = write.Value
		}
		signature := fmt.Sprint(isObserved[write.Value], write.effectInterval, formatEvent(effect))
		current.unknownNumber, current.requiredNumber = index+1, lastNumberByEffect[signature]
		lastNumberByEffect[signature] = current.unknownNumber
	}
	return steps
}

// findRedundantExpiries returns the values of the creations with an unknown outcome that no response can show. No step
// lies between such a creation and its expiry, so an order with both stays valid without both. Omitting these expiries
// avoids a search of all subsets of the pairs.
func findRedundantExpiries(key *keyHistory, isObserved map[ByteString]bool) map[ByteString]bool {
	// A failed condition can show that the key is present, and an increment can keep its value.
	if key.isCounter() || slices.ContainsFunc(key.writes, func(write *Operation) bool { return write.Outcome == OutcomeConditionFailed }) {
		return nil
	}
	isRedundant := map[ByteString]bool{}
	for _, write := range key.writes {
		if write.Kind != KindPut {
			continue
		}
		_, isRepeated := isRedundant[write.Value]
		isCreation := write.IfRevision != nil && *write.IfRevision == 0
		// hasOrderWithLostSuffix applies each lost write before the next, so it needs their expiries.
		isRedundant[write.Value] = isCreation && write.Outcome == OutcomeUnknown && write.lostRevision == 0 &&
			!isRepeated && !isObserved[write.Value]
	}
	return isRedundant
}

func (s searchState) applyStep(current *step) (next searchState, isPossible bool) {
	switch {
	case s.isEnded || (current.read == nil && current.write == nil):
		return searchState{isEnded: true}, true
	case current.read != nil:
		s.register, isPossible = s.applyRead(current.read.row, current.read.position)
	case current.requiredNumber == 0 || s.appliedUnknown.hasBit(current.requiredNumber):
		s.register, isPossible = s.applyWrite(current.write)
		if isPossible && current.unknownNumber != 0 {
			s.appliedUnknown = s.appliedUnknown.addBit(current.unknownNumber)
		}
	}
	return s, isPossible
}

func (s *step) getReturn() Timestamp {
	if s.read != nil {
		return s.read.getReturn()
	}
	return s.write.Return
}

func (s *step) String() string {
	if s.read != nil {
		return s.read.String()
	}
	return formatEvent(s.write)
}
