package quorummodel

// bounds limits a search.
type bounds struct {
	// plan is the argument of parsePlan.
	plan                                          string
	maxTerm, writeCount, crashCount, delayedCount uint8
	// hasTwoStepSync lets memory change between the start and the end of a sync.
	hasTwoStepSync bool
	hasOldDisk     bool
	hasCheckpoints bool
	// hasSlowRead adds a read whose steps interleave with the others. Instantaneous reads are checked in every state.
	hasSlowRead bool
}

type model struct {
	bounds
	faults       fault
	memberships  []membership
	replicaCount uint8
}

func newModel(limits bounds, faults fault) *model {
	m := &model{bounds: limits, faults: faults, memberships: parsePlan(limits.plan)}
	var members replicaSet
	for index := range m.memberships {
		members |= m.memberships[index].getMembers()
	}
	m.replicaCount = uint8(members.countReplicas())
	return m
}

// newState returns a group in which A leads term 1, and all members have applied its empty entry.
func (m *model) newState() (s state) {
	s.committed = entryLog{entries: [maxLogLength]entry{1 << 4}, length: 1}
	s.committedTerm = 1
	for id := range m.replicaCount {
		r := &s.replicas[id]
		r.image = image{term: 1, vote: 1}
		if m.memberships[0].getMembers().hasReplica(id) {
			r.image = image{log: s.committed, term: 1, vote: 1, accepted: 1}
			r.commitIndex, r.appliedIndex = 1, 1
			s.replicas[0].matchIndexes[id] = 1
		}
		r.disk = r.image
	}
	s.replicas[0].role = roleLeader
	return s
}

type actionKind uint8

const (
	actionNone actionKind = iota
	// The actions through actionSendCheckpoint send a message to action.peer.
	actionRequestVote
	actionGrantVote
	actionSendAppend
	actionSendRelay
	actionAcknowledge
	actionSendNotice
	actionSendCheckpoint
	actionDeliver
	actionWrite
	actionProposeChange
	actionSync
	actionStartSync
	actionApply
	actionPublishSample
	actionCampaign
	actionExitEarly
	actionObserveMembership
	actionCrash
	actionCopyDisk
	actionRestoreDisk
	actionAnswerAdmission
	actionAdmit
	actionStartRead
	actionAnswerProbe
	actionConfirmRead
	actionKindCount
)

func (k actionKind) isSend() bool { return k >= actionRequestVote && k <= actionSendCheckpoint }

// action is one step of the replica with ID actor. A message with slot 0 arrives at once. Otherwise it is stored in
// state.delayed[slot-1], from where actionDeliver can repeat it. A lost message is one that is never sent or delivered.
type action struct {
	kind                        actionKind
	actor, peer, argument, slot uint8
}

// applyAction reports whether a is enabled. If not, s is unchanged. The caller then calls checkProperties.
func (m *model) applyAction(s *state, a action) bool {
	r := &s.replicas[a.actor]
	switch {
	case a.kind == actionDeliver:
		return s.delayed[a.slot-1].kind != actionNone && m.deliverMessage(s, s.delayed[a.slot-1])
	case a.kind >= actionCopyDisk && a.kind <= actionAdmit:
		return m.hasOldDisk && m.applyRestorationAction(s, a)
	case a.kind >= actionStartRead:
		return m.hasSlowRead && m.applyReadAction(s, a)
	case r.isAwaitingAdmission:
		return false
	case a.kind.isSend():
		sent := message{kind: a.kind, sender: a.actor, recipient: a.peer, term: r.term}
		if a.actor == a.peer || !m.buildMessage(s, &sent, a.argument) {
			return false
		}
		if a.slot != 0 {
			s.delayed[a.slot-1] = sent
		} else {
			m.deliverMessage(s, sent)
		}
		return true
	}
	return m.applyLocalAction(s, a)
}

func (m *model) applyLocalAction(s *state, a action) bool {
	r := &s.replicas[a.actor]
	current := &m.memberships[r.membershipID]
	canAppend := current.getVoters().hasReplica(a.actor) && r.log.length < maxLogLength
	switch a.kind {
	case actionWrite:
		if r.role != roleLeader || !canAppend || s.writeCount == m.writeCount {
			return false
		}
		r.appendEntry(kindWriteA + a.argument)
		s.writeCount++
	case actionProposeChange:
		return r.role == roleLeader && canAppend && m.proposeChange(r, a)
	case actionSync:
		if r.isSynced() {
			return false
		}
		if r.syncing.term == 0 {
			r.syncing = r.image
		}
		r.disk, r.syncing = r.syncing, image{}
		m.advanceLeaderCommit(s, a.actor)
		m.commitNotice(s, a.actor, r.term, r.noticeIndex)
	case actionStartSync:
		if !m.hasTwoStepSync || r.syncing.term != 0 || r.isSynced() {
			return false
		}
		r.syncing = r.image
	case actionApply:
		if r.appliedIndex == r.commitIndex {
			return false
		}
		m.applyEntries(r, r.appliedIndex+1)
		m.advanceLeaderCommit(s, a.actor)
	case actionPublishSample:
		if !m.hasFault(faultLateSample) {
			return false
		}
		r.publishedIndex = r.getAcknowledgedIndex()
	case actionCampaign:
		hasUnappliedChange := r.log.findChange(r.appliedIndex) <= r.commitIndex
		if r.role == roleLeader || !canAppend || r.term >= m.maxTerm || hasUnappliedChange || !r.log.getLastID().isAtLeast(r.voteFloor) {
			return false
		}
		r.observeTerm(r.term + 1)
		r.role, r.vote, r.votes = roleCandidate, a.actor+1, 1<<a.actor
		r.disk, r.syncing = r.image, image{}
	case actionExitEarly:
		hasExitEntry := r.log.findChange(max(r.appliedIndex, r.commitIndex)) <= r.log.length
		if r.role == roleLeader || r.hasExitedEarly || !current.isJoint() || !current.voters.hasReplica(a.actor) || !hasExitEntry {
			return false
		}
		r.hasExitedEarly = true
	case actionObserveMembership:
		// The directory or a peer shows a committed membership whose entry is in the log.
		index := r.log.findChange(r.commitIndex)
		if r.role == roleLeader || index > r.log.countCommonEntries(&s.committed) {
			return false
		}
		s.commitThrough(a.actor, index)
	case actionCrash:
		if s.crashCount == m.crashCount {
			return false
		}
		s.crashCount++
		s.restartReplica(a.actor, r.disk)
	default:
		return false
	}
	return true
}

func (r *replica) appendEntry(kind uint8) {
	r.log.entries[r.log.length] = entry(r.term<<4 | kind)
	r.log.length++
	r.accepted, r.commit = r.log.length, r.commitIndex
}

func (r *replica) observeTerm(term uint8) {
	if term > r.term {
		r.term, r.vote, r.accepted, r.commit = term, 0, 0, r.commitIndex
		r.role, r.termState = roleFollower, termState{}
	}
}

// proposeChange appends the next step of the plan, or the barrier that precedes the end of joint consensus.
func (m *model) proposeChange(r *replica, a action) bool {
	current := &m.memberships[r.membershipID]
	hasAppliedAllSteps := r.log.getTerm(r.appliedIndex) == r.term && r.log.findChange(r.appliedIndex) > r.log.length
	switch {
	case !hasAppliedAllSteps || int(a.argument) >= len(current.successorIDs) || !current.voters.hasReplica(a.actor):
		return false
	case current.isJoint() && r.barrierIndex == 0 && !m.hasFault(faultNoBarrier):
		r.appendEntry(kindEmpty)
		r.barrierIndex = r.log.length
	case r.appliedIndex < r.barrierIndex:
		return false
	default:
		r.appendEntry(kindWriteB + current.successorIDs[a.argument])
	}
	return true
}

func (m *model) applyEntries(r *replica, lastIndex uint8) {
	for r.appliedIndex < lastIndex {
		r.appliedIndex++
		next := r.log.getEntry(r.appliedIndex)
		if next.isChange() && m.memberships[next.getMembershipID()].generation == m.memberships[r.membershipID].generation+1 {
			r.membershipID, r.hasExitedEarly, r.barrierIndex = next.getMembershipID(), false, 0
		}
	}
}

// restartReplica loses everything but disk and the vote floor. The replica applies its log again from the start.
func (s *state) restartReplica(id uint8, disk image) {
	disk.accepted = 0
	r := &s.replicas[id]
	*r = replica{image: disk, disk: disk, commitIndex: disk.commit, startIndex: disk.log.length, voteFloor: r.voteFloor}
	if s.read.reader == id {
		s.read = read{}
	}
}

// buildMessage completes sent, and reports whether the rules permit it. It leaves out the last omittedCount entries.
func (m *model) buildMessage(s *state, sent *message, omittedCount uint8) bool {
	r, recipient := &s.replicas[sent.sender], &s.replicas[sent.recipient]
	current := &m.memberships[r.membershipID]
	isMember := current.getMembers().hasReplica(sent.recipient)
	switch sent.kind {
	case actionRequestVote:
		sent.log = r.log
		return r.role == roleCandidate && current.getVoters().hasReplica(sent.recipient)
	case actionGrantVote:
		// A response describes the disk, even if memory is in a later term.
		sent.term = r.disk.term
		return r.disk.vote == sent.recipient+1 && recipient.role == roleCandidate && recipient.term == sent.term
	case actionAcknowledge:
		sent.term, sent.index = r.disk.term, r.disk.accepted
		return recipient.role == roleLeader && recipient.term == sent.term && sent.index > recipient.matchIndexes[sent.sender]
	case actionSendNotice:
		return m.buildNotice(r, sent, omittedCount)
	case actionSendCheckpoint:
		sent.log, sent.index = r.log.getPrefix(r.appliedIndex), r.appliedIndex
		return m.hasCheckpoints && r.role == roleLeader && isMember
	case actionSendRelay:
		if r.role != roleFollower || r.log.getLastID().term != r.term && !m.hasFault(faultRelayOfOldTerm) {
			return false
		}
	default:
		if r.role != roleLeader {
			return false
		}
	}
	if !isMember || omittedCount >= r.log.length {
		return false
	}
	sent.log = r.log.getPrefix(r.log.length - omittedCount)
	if sent.kind == actionSendAppend || !m.hasFault(faultRelayWithoutCommit) {
		sent.index = min(r.commitIndex, sent.log.length)
	}
	return true
}

// deliverMessage reports whether the recipient is admitted, and so handles received.
func (m *model) deliverMessage(s *state, received message) bool {
	id := received.recipient
	r := &s.replicas[id]
	if r.isAwaitingAdmission {
		return false
	}
	switch received.kind {
	case actionSendNotice:
		m.handleNotice(s, &received)
		return true
	case actionSendRelay:
		if m.hasFault(faultRelayIntoLaterTerm) {
			received.term = max(received.term, r.term)
		}
		if (r.role != roleFollower || r.term != received.term) && !m.hasFault(faultRelayIntoAnyRole) { // c19
			return true
		}
	}
	r.observeTerm(received.term)
	if received.term < r.term {
		return true
	}
	switch received.kind {
	case actionRequestVote:
		last := received.log.getLastID()
		if r.vote == 0 && last.isAtLeast(r.log.getLastID()) && last.isAtLeast(r.voteFloor) {
			r.vote, r.commit = received.sender+1, r.commitIndex
		}
	case actionGrantVote:
		if r.role == roleCandidate {
			r.votes |= 1 << received.sender
			if m.hasRaftQuorum(r, r.votes) {
				r.role, r.votes = roleLeader, 0
				r.appendEntry(kindEmpty)
			}
		}
	case actionAcknowledge:
		if r.role == roleLeader {
			r.matchIndexes[received.sender] = max(r.matchIndexes[received.sender], received.index)
			m.advanceLeaderCommit(s, id)
		}
	default:
		if r.role != roleLeader {
			m.handleAppend(s, &received)
		}
	}
	return true
}

func (m *model) handleAppend(s *state, received *message) {
	r := &s.replicas[received.recipient]
	r.role, r.votes = roleFollower, 0
	commonCount := r.log.countCommonEntries(&received.log)
	hasNewEntries := commonCount < received.log.length
	if hasNewEntries {
		if commonCount < r.commitIndex {
			s.violation = violationDivergence
			return
		}
		r.log = received.log
	}
	// The library answers an append below the commit index with that index.
	r.accepted = max(r.accepted, received.log.length, r.commitIndex)
	s.commitThrough(received.recipient, received.index)
	if hasNewEntries {
		r.commit = r.commitIndex
	}
	if hasNewEntries && received.kind == actionSendCheckpoint {
		m.applyEntries(r, r.log.length)
		r.disk, r.syncing, r.startIndex = r.image, image{}, r.log.length
	}
}

// hasRaftQuorum uses the configuration of the library, which leaves joint consensus at an early exit.
func (m *model) hasRaftQuorum(r *replica, set replicaSet) bool {
	current := &m.memberships[r.membershipID]
	return current.hasQuorum(set) || r.hasExitedEarly && set.isMajorityOf(current.voters)
}

func (m *model) advanceLeaderCommit(s *state, id uint8) {
	r := &s.replicas[id]
	if r.role != roleLeader {
		return
	}
	r.matchIndexes[id] = r.getAcknowledgedIndex()
	for index := r.log.length; index > r.commitIndex && r.log.getTerm(index) == r.term; index-- {
		var holders replicaSet
		for peer, matchIndex := range r.matchIndexes {
			if matchIndex >= index {
				holders |= 1 << peer
			}
		}
		if m.hasRaftQuorum(r, holders) {
			s.commitThrough(id, index)
		}
	}
}

func (s *state) commitThrough(id, index uint8) {
	r := &s.replicas[id]
	if index <= r.commitIndex {
		return
	}
	r.commitIndex = index
	if r.log.countCommonEntries(&s.committed) < min(index, s.committed.length) {
		s.violation = violationDivergence
	} else if index > s.committed.length {
		s.committed, s.committedTerm = r.log.getPrefix(index), r.term
	}
}

// getCommittedMemberships returns the last two memberships of s.committed.
func (m *model) getCommittedMemberships(s *state) (previous, newest *membership) {
	previous, newest = &m.memberships[0], &m.memberships[0]
	for _, e := range s.committed.entries[:s.committed.length] {
		if e.isChange() {
			previous, newest = newest, &m.memberships[e.getMembershipID()]
		}
	}
	return previous, newest
}

// checkProperties sets s.violation if s violates a property that the actions do not check themselves.
func (m *model) checkProperties(s *state) {
	if s.violation != violationNone {
		return
	}
	var holders replicaSet
	var leaderTerms uint16
	for id := range m.replicaCount {
		r := &s.replicas[id]
		// The floor of a replica with an old disk stands for the entries that it has lost.
		if r.disk.log.hasPrefix(&s.committed) || s.restoration.hasStarted && s.restoration.copiedID == id {
			holders |= 1 << id
		}
		if r.role != roleLeader {
			continue
		}
		if leaderTerms&(1<<r.term) != 0 {
			s.violation = violationTwoLeaders
		} else if r.term > s.committedTerm && !r.log.hasPrefix(&s.committed) {
			s.violation = violationIncompleteLeader
		}
		leaderTerms |= 1 << r.term
	}
	if previous, newest := m.getCommittedMemberships(s); !holders.isMajorityOf(previous.voters) && !holders.isMajorityOf(newest.voters) {
		s.violation = violationUndurableCommit
	}
	if s.violation == violationNone && m.findStaleRead(s) != nil {
		s.violation = violationStaleRead
	}
}
