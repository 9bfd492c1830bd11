package quorummodel

// applyRestorationAction models the return with an old disk, and rules 2, 3, 6 and 7 of multiraft/admission.go.
func (m *model) applyRestorationAction(s *state, a action) bool {
	r, restored := &s.replicas[a.actor], &s.restoration
	switch a.kind {
	case actionCopyDisk:
		if restored.copiedDisk.term != 0 {
			return false
		}
		restored.copiedDisk, restored.copiedID = r.disk, a.actor
	case actionRestoreDisk:
		if restored.copiedDisk.term == 0 || restored.copiedID != a.actor || restored.hasStarted {
			return false
		}
		s.restartReplica(a.actor, restored.copiedDisk)
		m.applyEntries(r, r.commitIndex)
		r.isAwaitingAdmission = true
		*restored = restoration{
			copiedDisk: image{term: 1}, copiedID: a.actor, hasStarted: true, replied: 1 << a.actor, membershipID: r.membershipID,
		}
	case actionAnswerAdmission:
		// A reply names only durable state, and the newest membership that its sender knows as committed.
		isCurrent := r.isSynced() && r.log.findChange(r.appliedIndex) > r.commitIndex
		if !s.replicas[restored.copiedID].isAwaitingAdmission || restored.replied.hasReplica(a.actor) || !isCurrent {
			return false
		}
		m.answerAdmission(s, a.actor)
	case actionAdmit:
		known := &m.memberships[restored.membershipID]
		required := m.getPromiseHolders(known, a.actor)
		if !r.isAwaitingAdmission || required&^restored.replied != 0 || !known.hasQuorum(restored.replied|restored.earlierReplied) {
			return false
		}
		// Until a leader has replied, it can commit with a lost acknowledgement and without its own sync, and then crash. Only
		// a later reply of the other follower covers that entry.
		if required&^restored.earlierReplied != 0 && !m.hasFault(faultSingleAdmissionRound) {
			restored.earlierReplied |= restored.replied
			restored.replied = 1 << a.actor
			return true
		}
		if restored.highestTerm > r.term || r.vote == 0 {
			r.term, r.vote = max(r.term, restored.highestTerm), a.actor+1
		}
		r.disk, r.voteFloor, r.isAwaitingAdmission = r.image, restored.bestEntry, false
		*restored = restoration{copiedDisk: restored.copiedDisk, copiedID: a.actor, hasStarted: true}
	}
	return true
}

// getPromiseHolders returns the replicas that must reply to restoredID, if known is the newest membership of the replies.
func (m *model) getPromiseHolders(known *membership, restoredID uint8) replicaSet {
	nextVoters := known.voters
	if len(known.successorIDs) > 0 {
		nextVoters = m.memberships[known.successorIDs[0]].voters
	}
	switch {
	case !known.getVoters().hasReplica(restoredID) && nextVoters != known.voters:
		return nextVoters
	case known.hasQuorum(^replicaSet(1<<restoredID)) && !m.hasFault(faultAdmissionByKnownVoters):
		return known.getVoters() | nextVoters
	case known.isJoint() && !known.outgoing.hasReplica(restoredID):
		return known.voters
	default:
		return known.getVoters()
	}
}

func (m *model) answerAdmission(s *state, id uint8) {
	r, restored := &s.replicas[id], &s.restoration
	restored.replied |= 1 << id
	restored.highestTerm = max(restored.highestTerm, r.term)
	if last := r.log.getLastID(); last.isAtLeast(restored.bestEntry) {
		restored.bestEntry = last
	}
	if m.memberships[r.membershipID].generation > m.memberships[restored.membershipID].generation {
		restored.membershipID = r.membershipID
	}
	// The transport delivers nothing from an earlier start of a peer after a message from a later start.
	for slot := range s.delayed {
		if s.delayed[slot].sender == restored.copiedID && s.delayed[slot].recipient == id {
			s.delayed[slot] = message{}
		}
	}
	// The reply covers only the log of r. A stored notice beyond that log is a promise that the old disk may have lost.
	if !m.hasFault(faultNoticeOutlivesAdmission) {
		r.noticeIndex = 0
	}
}
