package raftnode

// maxQuiescentEntries makes an idle replica replay every few seconds, which releases its compacted entries.
const maxQuiescentEntries = 8

// IsQuiescent reports whether the Node is in the steady state with its whole log committed, and, if it leads, whether
// every member has acknowledged that log. The library then has nothing to repair after a heartbeat or its reply.
func (n *Node) IsQuiescent() bool {
	s := &n.steady
	if !s.isActive || s.hasOutput || s.commitIndex != n.log.last.Index || s.replayEntryCount >= maxQuiescentEntries {
		return false
	}
	for _, checked := range s.members {
		if !checked.isStreaming || checked.matchIndex != s.commitIndex {
			return false
		}
	}
	return true
}

// IterateFollowers yields the other members of a quiescent leader.
func (n *Node) IterateFollowers(yield func(id uint64) bool) {
	for _, follower := range n.steady.members {
		if follower.id != n.id && !yield(follower.id) {
			return
		}
	}
}
