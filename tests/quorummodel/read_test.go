package quorummodel

// reply is the answer to a probe. It keeps the whole log, from which any filter of keys follows.
type reply struct {
	log entryLog
	// term is 0 without a reply. sample and readIndex are 0 if the replica has none.
	term, generation, sample, readIndex uint8
}

// read is a get of the key of kindWriteA. It is linearizable if its answer includes requiredIndex, the last write of
// that key that any replica knew as committed at its arrival.
type read struct {
	replies               [maxReplicaCount]reply
	reader, requiredIndex uint8
	// bound is 0 until the read is confirmed in term.
	term, bound uint8
}

func (s *state) getRequiredIndex() uint8 {
	index := s.committed.length
	for index > 0 && s.committed.getEntry(index).getKind() != kindWriteA {
		index--
	}
	return index
}

func (m *model) applyReadAction(s *state, a action) bool {
	pending := &s.read
	// A read whose reader has applied requiredIndex cannot be stale, so the model never continues it.
	isPending := s.replicas[pending.reader].appliedIndex < pending.requiredIndex
	switch a.kind {
	case actionStartRead:
		if r := &s.replicas[a.actor]; r.isAwaitingAdmission || r.appliedIndex >= s.getRequiredIndex() {
			return false
		}
		*pending = read{reader: a.actor, requiredIndex: s.getRequiredIndex()}
	case actionAnswerProbe:
		if !isPending || pending.bound != 0 {
			return false
		}
		pending.replies[a.actor] = m.buildReply(s, a.actor)
	default:
		if !isPending || pending.bound != 0 {
			return false
		}
		bound := m.listBounds(s, pending, a.actor)[a.argument]
		if bound == 0 {
			return false
		}
		pending.term, pending.bound = s.replicas[pending.reader].term, bound
	}
	return true
}

func (m *model) buildReply(s *state, id uint8) reply {
	r := &s.replicas[id]
	if r.isAwaitingAdmission && !m.hasFault(faultUnadmittedSample) { // c6
		return reply{}
	}
	return reply{
		log: r.log, term: r.term, generation: m.memberships[r.membershipID].generation,
		sample: m.getSample(r, id), readIndex: m.getReadIndex(r),
	}
}

func (m *model) getSample(r *replica, id uint8) uint8 {
	index := r.getAcknowledgedIndex() // c2
	if m.hasFault(faultLateSample) {
		index = r.publishedIndex
	}
	if !m.hasFault(faultNoStartIndex) {
		index = max(index, r.startIndex) // c1
	}
	current := &m.memberships[r.membershipID]
	switch {
	case r.log.getTerm(index) != r.term && !m.hasFault(faultSampleOfOldTerm): // c3
	case !r.log.getID(index).isAtLeast(r.voteFloor) && !m.hasFault(faultSampleBelowFloor): // c4
	case r.log.findChange(r.appliedIndex) <= r.log.length && !m.hasFault(faultSampleDespiteChange): // c5
	case current.isJoint() && !m.hasFault(faultJointSample): // c6
	case !current.getVoters().hasReplica(id) && !m.hasFault(faultLearnerSample): // c6
	default:
		return index
	}
	return 0
}

func (m *model) getReadIndex(r *replica) uint8 {
	switch {
	case r.role != roleLeader || !r.hasCommittedInTerm():
		return 0
	case !m.hasGrant(r) || m.hasFault(faultCommitAsReadIndex):
		return r.commitIndex
	case m.hasFault(faultSyncedAsReadIndex):
		return max(r.commitIndex, r.getAcknowledgedIndex())
	default:
		return r.log.length // c10
	}
}

// listBounds returns the bounds that the reply of sourceID can supply on routes A and B. A route without one has 0.
func (m *model) listBounds(s *state, pending *read, sourceID uint8) (routeBounds [2]uint8) {
	reader, source := &s.replicas[pending.reader], &pending.replies[sourceID]
	current := &m.memberships[reader.membershipID]
	var inTerm, sampled replicaSet
	for id := range m.replicaCount {
		received := &pending.replies[id]
		if received.term == reader.term {
			inTerm |= 1 << id
		}
		hasTerm := received.term == reader.term || m.hasFault(faultAnySampleTerm)                          // c8
		hasGeneration := received.generation == current.generation || m.hasFault(faultAnySampleGeneration) // c9
		if received.sample != 0 && received.sample <= source.sample && hasTerm && hasGeneration {
			sampled |= 1 << id
		}
	}
	if source.term == reader.term && source.generation == current.generation && current.hasQuorum(inTerm) {
		routeBounds[0] = source.readIndex
	}
	if !m.hasFault(faultCountsLearners) {
		sampled &= current.voters // c7
	}
	requiredCount := current.voters.countReplicas()/2 + 1 // c7
	if m.hasFault(faultMinority) {
		requiredCount--
	}
	if sampled.hasReplica(sourceID) && sampled.countReplicas() >= requiredCount && (!current.isJoint() || m.hasFault(faultJointReader)) {
		routeBounds[1] = source.sample
	}
	return routeBounds
}

// findStaleRead returns a confirmed read that the rules permit to miss its required write, or nil. It tries the slow
// read, and at each replica a read that arrives and collects any of its replies in s.
func (m *model) findStaleRead(s *state) *read {
	if s.read.bound != 0 && m.mayAnswerStale(s, &s.read) {
		return &s.read
	}
	instant := read{requiredIndex: s.getRequiredIndex()}
	if instant.requiredIndex == 0 {
		return nil
	}
	for id := range m.replicaCount {
		instant.replies[id] = m.buildReply(s, id)
	}
	for instant.reader = 0; instant.reader < m.replicaCount; instant.reader++ {
		reader := &s.replicas[instant.reader]
		if reader.isAwaitingAdmission || reader.appliedIndex >= instant.requiredIndex {
			continue
		}
		instant.term = reader.term
		for sourceID := range m.replicaCount {
			if source := &instant.replies[sourceID]; source.sample == 0 && source.readIndex == 0 {
				continue
			}
			for _, instant.bound = range m.listBounds(s, &instant, sourceID) {
				if instant.bound != 0 && m.mayAnswerStale(s, &instant) {
					stale := instant
					return &stale
				}
			}
		}
	}
	return nil
}

// mayAnswerStale reports whether confirmed can be answered without its required write. A bound below that write
// suffices, because the reader can apply exactly through the bound.
func (m *model) mayAnswerStale(s *state, confirmed *read) bool {
	reader := &s.replicas[confirmed.reader]
	return reader.appliedIndex < confirmed.requiredIndex && (confirmed.bound < confirmed.requiredIndex || m.maySkip(reader, confirmed))
}

// maySkip reports whether reader concludes that no entry in (appliedIndex, bound] touches the key.
func (m *model) maySkip(reader *replica, confirmed *read) bool {
	isUsable := func(index uint8) bool { // c11
		isInTerm := reader.term == confirmed.term || m.hasFault(faultSkipsAfterTerm)
		return isInTerm && reader.log.getTerm(index) == confirmed.term || m.hasFault(faultSkipsOldTerms)
	}
	coveredIndex := reader.log.length
	for coveredIndex > reader.appliedIndex && !isUsable(coveredIndex) {
		coveredIndex--
	}
	for index := reader.appliedIndex + 1; index <= min(coveredIndex, confirmed.bound); index++ {
		if !isUsable(index) || reader.log.getEntry(index).touchesKey() {
			return false
		}
	}
	if coveredIndex >= confirmed.bound {
		return true
	}
	for id := range m.replicaCount {
		// The highest permitted base gives the filter with the fewest keys.
		received, base := &confirmed.replies[id], coveredIndex // c12
		if m.hasFault(faultAnyFilterBase) {
			base = confirmed.bound - 1
		}
		if received.term == confirmed.term && max(received.sample, received.readIndex) >= confirmed.bound && m.excludesKey(received, base, confirmed.bound) {
			return true
		}
	}
	return false
}

// excludesKey reports whether received can have a filter for (base, bound] without the key. A filter lists only the
// keys of entries of the current term, so its range must have no entry of an earlier term.
func (m *model) excludesKey(received *reply, base, bound uint8) bool {
	for index := base + 1; index <= bound; index++ {
		e := received.log.getEntry(index)
		if e.getTerm() == received.term && e.touchesKey() || e.getTerm() != received.term && !m.hasFault(faultFilterOmitsOldTerms) {
			return false
		}
	}
	return true
}
