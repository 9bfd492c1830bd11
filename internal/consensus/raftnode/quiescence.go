package raftnode

const (
	// maxQuiescentEntries makes an idle replica replay after a few seconds, which releases its compacted entries.
	maxQuiescentEntries = 8
	// maxIdleEntries replaces it if the entries since the replay before the last have had less than idleEntryBytes on average.
	maxIdleEntries = 32
	idleEntryBytes = 32
)

func (s *steadyState) hasOnlySmallEntries() bool {
	return s.replayBytes < s.replayEntryCount*idleEntryBytes
}

// isIdle reports whether the last replay that had entries, which may be that of s, has left little memory to release.
func (s *steadyState) isIdle() bool {
	if s.replayEntryCount == 0 {
		return s.wasIdle
	}
	return s.replayEntryCount >= maxQuiescentEntries && s.hasOnlySmallEntries()
}

// IsQuiescent is IsReplicated while no replay is due.
func (n *Node) IsQuiescent() bool {
	maxEntryCount := maxQuiescentEntries
	if n.steady.wasIdle && n.steady.hasOnlySmallEntries() {
		maxEntryCount = maxIdleEntries
	}
	return n.steady.replayEntryCount < maxEntryCount && n.IsReplicated()
}

// IsReplicated reports whether the Node is in the steady state with its whole log committed, and, if it leads, whether
// every member has acknowledged that log. The library then has nothing to repair after a heartbeat or its reply.
func (n *Node) IsReplicated() bool {
	s := &n.steady
	if !s.isActive || s.hasOutput || s.commitIndex != n.log.last.Index {
		return false
	}
	for _, checked := range s.members {
		if !checked.isStreaming || checked.matchIndex != s.commitIndex {
			return false
		}
	}
	return true
}

// IsSteady reports whether the Node is in the steady state, which any input for the library ends until the next Output.
func (n *Node) IsSteady() bool { return n.steady.isActive }

// IterateFollowers yields the other members of a quiescent leader.
func (n *Node) IterateFollowers(yield func(id uint64) bool) {
	for _, follower := range n.steady.members {
		if follower.id != n.id && !yield(follower.id) {
			return
		}
	}
}
