package quorummodel

import (
	"encoding/binary"
	"fmt"
	"math/bits"
	"math/rand/v2"
	"slices"
	"strings"
	"unsafe"
)

// result has a trace only if the search has found a violation.
type result struct {
	trace []action
	// stateCount counts distinct states in the exhaustive search, and steps in the random one.
	stateCount, scheduleCount int
	// The remaining counts show that a search has exercised the rules.
	followerCommitCount, confirmedReadCount, completedPlanCount int
}

// countArguments returns the number of values of action.argument for kind.
func countArguments(kind actionKind) uint8 {
	switch kind {
	case actionSendAppend, actionSendRelay:
		return maxLogLength
	case actionWrite, actionProposeChange, actionConfirmRead, actionSendNotice:
		return 2
	default:
		return 1
	}
}

// listActions returns all actions within the bounds, whether enabled or not.
func (m *model) listActions() (actions []action) {
	for slot := range m.delayedCount {
		actions = append(actions, action{kind: actionDeliver, slot: slot + 1})
	}
	for kind := actionRequestVote; kind < actionKindCount; kind++ {
		for actor := range m.replicaCount {
			for argument := range min(countArguments(kind), m.maxTerm+m.writeCount+uint8(len(m.memberships))) {
				if !kind.isSend() && kind != actionDeliver {
					actions = append(actions, action{kind: kind, actor: actor, argument: argument})
				}
				for peer := range m.replicaCount {
					for slot := uint8(0); slot <= m.delayedCount && kind.isSend() && peer != actor; slot++ {
						actions = append(actions, action{kind, actor, peer, argument, slot})
					}
				}
			}
		}
	}
	return actions
}

// getFingerprint returns a hash of s that is never 0.
func (s *state) getFingerprint() uint64 {
	data := unsafe.Slice((*byte)(unsafe.Pointer(s)), unsafe.Sizeof(*s))
	hash := uint64(0x243f6a8885a308d3)
	mixWord := func(word uint64) {
		high, low := bits.Mul64(hash^word, 0x9e3779b97f4a7c15)
		hash = high ^ low
	}
	for offset := 0; offset+8 <= len(data); offset += 8 {
		mixWord(binary.LittleEndian.Uint64(data[offset:]))
	}
	mixWord(binary.LittleEndian.Uint64(data[len(data)-8:]))
	return hash | 1
}

// fingerprintSet is a hash set with open addressing.
type fingerprintSet struct {
	slots []uint64
	count int
}

// addFingerprint reports whether fingerprint is new.
func (f *fingerprintSet) addFingerprint(fingerprint uint64) bool {
	if f.count >= len(f.slots)/4*3 {
		grown := fingerprintSet{slots: make([]uint64, max(1024, 2*len(f.slots)))}
		for _, stored := range f.slots {
			if stored != 0 {
				grown.addFingerprint(stored)
			}
		}
		*f = grown
	}
	for index := fingerprint >> 1; ; index++ {
		switch slot := &f.slots[index&uint64(len(f.slots)-1)]; *slot {
		case fingerprint:
			return false
		case 0:
			*slot = fingerprint
			f.count++
			return true
		}
	}
}

// searchExhaustively visits every state within the bounds, depth first.
func (m *model) searchExhaustively() (found result) {
	actions := m.listActions()
	var visited fingerprintSet
	var visitState func(current *state) bool
	visitState = func(current *state) bool {
		next := *current
		for _, a := range actions {
			if !m.applyAction(&next, a) || next == *current {
				continue
			}
			if visited.addFingerprint(next.getFingerprint()) {
				found.recordStep(&next, a, current.committed.length)
				m.checkProperties(&next)
				if next.violation != violationNone || visitState(&next) {
					found.trace = append(found.trace, a)
					return true
				}
			}
			next = *current
		}
		return false
	}
	initial := m.newState()
	if visitState(&initial) {
		slices.Reverse(found.trace)
		found.trace = m.shrinkTrace(found.trace)
	}
	return found
}

// recordStep counts the step a, before which s.committed had previousLength entries.
func (r *result) recordStep(s *state, a action, previousLength uint8) {
	r.stateCount++
	if s.committed.length > previousLength && (a.kind == actionSendNotice || a.kind == actionSync && s.replicas[a.actor].role == roleFollower) {
		r.followerCommitCount++
	}
	if a.kind == actionConfirmRead {
		r.confirmedReadCount++
	}
}

var baseWeights = [actionKindCount]int{
	actionRequestVote: 60, actionGrantVote: 20, actionSendAppend: 120, actionSendRelay: 15, actionAcknowledge: 40,
	actionSendNotice: 50, actionSendCheckpoint: 3, actionDeliver: 8, actionWrite: 12, actionProposeChange: 40, actionSync: 30,
	actionStartSync: 5, actionApply: 50, actionPublishSample: 5, actionCampaign: 2, actionExitEarly: 5,
	actionObserveMembership: 2, actionCrash: 1, actionCopyDisk: 1, actionRestoreDisk: 2, actionAnswerAdmission: 20,
	actionAdmit: 20, actionStartRead: 2, actionAnswerProbe: 12, actionConfirmRead: 8,
}

// scheduler draws the actions of one random schedule. Each schedule has its own weights, and changing partitions.
type scheduler struct {
	random *rand.Rand
	// kinds has each kind as often as its weight.
	kinds []actionKind
	// partitioned replicas reach only each other. The other two sets neither sync nor apply.
	partitioned, stalledSyncs, stalledApplies  replicaSet
	phaseLength, delayPercent, responsePercent int
}

func (c *scheduler) startSchedule(seed uint64) {
	*c = scheduler{random: rand.New(rand.NewPCG(seed, 1)), kinds: c.kinds[:0]}
	for kind, weight := range baseWeights {
		for range (weight<<c.random.IntN(5) + 7) / 8 {
			c.kinds = append(c.kinds, actionKind(kind))
		}
	}
	c.phaseLength, c.delayPercent, c.responsePercent = 30<<c.random.IntN(4), c.random.IntN(15), 30+c.random.IntN(70)
}

func (c *scheduler) drawAction(m *model) action {
	drawBelow := func(limit uint8) uint8 { return uint8(c.random.IntN(int(limit))) }
	// drawSet includes each replica with probability 2^-exponent.
	drawSet := func(exponent int) replicaSet {
		set := ^replicaSet(0)
		for range exponent {
			set &= replicaSet(c.random.Uint32())
		}
		return set
	}
	if c.random.IntN(c.phaseLength) == 0 {
		c.partitioned, c.stalledSyncs, c.stalledApplies = drawSet(2), drawSet(4), drawSet(4)
		if c.random.IntN(4) == 0 {
			c.partitioned = drawSet(1)
		}
	}
	a := action{kind: c.kinds[c.random.IntN(len(c.kinds))], actor: drawBelow(m.replicaCount), peer: drawBelow(m.replicaCount)}
	if a.kind == actionConfirmRead || c.random.IntN(4) == 0 {
		a.argument = drawBelow(min(4, countArguments(a.kind)))
	}
	if a.kind == actionDeliver || a.kind.isSend() && c.random.IntN(100) < c.delayPercent {
		if m.delayedCount == 0 {
			return action{}
		}
		a.slot = 1 + drawBelow(m.delayedCount)
	}
	return a
}

func (c *scheduler) isBlocked(a action) bool {
	isCut := a.kind.isSend() && a.slot == 0 && c.partitioned.hasReplica(a.actor) != c.partitioned.hasReplica(a.peer)
	return isCut || a.kind == actionSync && c.stalledSyncs.hasReplica(a.actor) || a.kind == actionApply && c.stalledApplies.hasReplica(a.actor)
}

// searchRandomly runs the schedules with seeds from firstSeed, until one of scheduleCount has a violation.
func (m *model) searchRandomly(firstSeed uint64, scheduleCount int) (found result) {
	var c scheduler
	var trace []action
	var s, previous state
	runAction := func(a action) bool {
		if s.violation != violationNone || c.isBlocked(a) || !m.applyAction(&s, a) {
			return false
		}
		if s != previous {
			trace = append(trace, a)
			found.recordStep(&s, a, previous.committed.length)
			m.checkProperties(&s)
			previous = s
		}
		return true
	}
	for ; found.scheduleCount < scheduleCount && s.violation == violationNone; found.scheduleCount++ {
		c.startSchedule(firstSeed + uint64(found.scheduleCount))
		s, trace = m.newState(), trace[:0]
		previous = s
		for range 120 * int(m.replicaCount) * (1 + len(m.memberships)) {
			a := c.drawAction(m)
			isRequest := a.kind == actionSendAppend || a.kind == actionRequestVote
			// A prompt response lets a schedule reach late terms and generations.
			if runAction(a) && isRequest && c.random.IntN(100) < c.responsePercent {
				runAction(action{kind: actionSync, actor: a.peer})
				runAction(action{kind: actionGrantVote, actor: a.peer, peer: a.actor})
				runAction(action{kind: actionAcknowledge, actor: a.peer, peer: a.actor})
			}
		}
		if _, newest := m.getCommittedMemberships(&s); len(newest.successorIDs) == 0 {
			found.completedPlanCount++
		}
	}
	if s.violation != violationNone {
		found.trace = m.shrinkTrace(trace)
	}
	return found
}

// replayTrace returns the enabled actions of trace up to the first violation, and the state after them.
func (m *model) replayTrace(trace []action) (enabled []action, s state) {
	s = m.newState()
	for _, a := range trace {
		if s.violation == violationNone && m.applyAction(&s, a) {
			enabled = append(enabled, a)
			m.checkProperties(&s)
		}
	}
	return enabled, s
}

// shrinkTrace removes runs of actions for as long as a violation remains.
func (m *model) shrinkTrace(trace []action) []action {
	for previousLength := 0; previousLength != len(trace); {
		previousLength = len(trace)
		for _, runLength := range []int{32, 8, 4, 3, 2, 1} {
			for index := len(trace) - runLength; index >= 0; index-- {
				if index+runLength > len(trace) {
					continue
				}
				if shorter, s := m.replayTrace(slices.Concat(trace[:index], trace[index+runLength:])); s.violation != violationNone {
					trace = shorter
				}
			}
		}
	}
	return trace
}

var actionNames = strings.Fields(`none request-vote grant-vote append relay acknowledge notice checkpoint deliver write
	propose-change sync start-sync apply publish-sample campaign exit-early observe-membership crash copy-disk restore-disk
	answer-admission admit start-read answer-probe confirm-read`)

// formatTrace prints each action with the state of the replica that it has changed, and then the violation.
func (m *model) formatTrace(trace []action) string {
	var text strings.Builder
	s := m.newState()
	for _, a := range trace {
		id, step := a.actor, fmt.Sprintf("%c %s", 'A'+a.actor, actionNames[a.kind])
		switch {
		case a.kind == actionDeliver:
			id, step = s.delayed[a.slot-1].recipient, fmt.Sprintf("deliver slot %d", a.slot)
		case a.kind.isSend() && a.slot != 0:
			step += fmt.Sprintf(" to %c in slot %d", 'A'+a.peer, a.slot)
		case a.kind.isSend():
			id, step = a.peer, fmt.Sprintf("%s to %c", step, 'A'+a.peer)
		}
		m.applyAction(&s, a)
		m.checkProperties(&s)
		r := &s.replicas[id]
		fmt.Fprintf(&text, "%-30s %c: term %d, log %s, acknowledged %d, commit %d, applied %d\n",
			step, 'A'+id, r.term, m.formatLog(&r.log), r.getAcknowledgedIndex(), r.commitIndex, r.appliedIndex)
	}
	fmt.Fprintf(&text, "violation: %v", s.violation)
	if stale := m.findStaleRead(&s); s.violation == violationStaleRead {
		fmt.Fprintf(&text, " at %c with bound %d misses index %d", 'A'+stale.reader, stale.bound, stale.requiredIndex)
	}
	return text.String()
}
