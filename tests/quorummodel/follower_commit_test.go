package quorummodel

// buildNotice completes the sync notice sent of r, and reports whether the rules permit it. The first notice of a leader
// for its generation is the grant.
func (m *model) buildNotice(r *replica, sent *message, omittedCount uint8) bool {
	current := &m.memberships[r.membershipID]
	hasThreeVoters := current.voters.countReplicas() == 3 || m.hasFault(faultAnyVoterCount)
	if current.isJoint() || !hasThreeVoters || !current.voters.hasReplica(sent.sender) || !current.voters.hasReplica(sent.recipient) {
		return false
	}
	index := r.getAcknowledgedIndex() // c13
	if m.hasFault(faultUnsyncedNotice) {
		index = r.accepted
	}
	if !m.hasFault(faultNoticeBeyondChange) {
		index = min(index, r.log.findChange(r.appliedIndex)-1) // c14
	}
	if omittedCount > index {
		return false
	}
	sent.index = index - omittedCount
	if r.role != roleLeader {
		hasGrant := m.hasGrant(r) || m.hasFault(faultNoGrant) || m.hasFault(faultAnyGrantGeneration) && r.grantedGenerations != 0
		return r.role == roleFollower && hasGrant // c15
	}
	if !r.hasCommittedInTerm() && !m.hasFault(faultGrantBeforeCommit) {
		return false
	}
	sent.grantedGenerations = 1 << current.generation
	r.grantedGenerations |= sent.grantedGenerations
	return true
}

func (m *model) hasGrant(r *replica) bool {
	return r.grantedGenerations&(1<<m.memberships[r.membershipID].generation) != 0
}

func (m *model) handleNotice(s *state, received *message) {
	r := &s.replicas[received.recipient]
	if r.role == roleFollower && r.term == received.term { // c16
		r.grantedGenerations |= received.grantedGenerations
		r.noticeIndex = max(r.noticeIndex, received.index)
	} else if !m.hasFault(faultNoticeOfOldTerm) || r.term < received.term {
		return
	}
	m.commitNotice(s, received.recipient, received.term, received.index)
}

// commitNotice commits what a notice with term and noticeIndex proves to the replica with ID id.
func (m *model) commitNotice(s *state, id, term, noticeIndex uint8) {
	r := &s.replicas[id]
	index := min(noticeIndex, r.getAcknowledgedIndex()) // c17
	if m.hasFault(faultUnsyncedRecipient) {
		index = min(noticeIndex, r.accepted)
	}
	if r.log.getTerm(index) == term || m.hasFault(faultCommitsOldTerm) { // c18
		s.commitThrough(id, index)
	}
	// Resetting a notice that can have no further effect merges equivalent states.
	if r.noticeIndex <= r.commitIndex {
		r.noticeIndex = 0
	}
}
