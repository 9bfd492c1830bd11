package multiraft

import "go.etcd.io/raft/v3/raftpb"

// GetLogBytes returns the size of all entries that the node has in memory, as of the last tick of each group.
func (h *Host) GetLogBytes() (total int64) {
	for _, group := range *h.groups.Load() {
		total += group.truncation.logBytes.Load()
	}
	return total
}

// getRetainedLogLimit returns Config.RetainedLogBytes, or less while the node has little free memory.
func (h *Host) getRetainedLogLimit() int {
	return int(min(int64(h.config.RetainedLogBytes), h.config.Accounts.RetainedLog.GetLimitBytes()))
}

// lacksMemoryForEntries reports whether g must drop entries, because its node exceeds its memory while g cannot apply the
// committed entries that it already has. The leader sends the dropped entries again, and refuses writes once its own log is full.
//
// The wait cannot deadlock:
//  1. Apply is paused only by the flush backlog of g, which a checkpoint of g ends. That needs no further entry, no peer
//     and no other group.
//  2. Once g has applied its committed entries, it accepts entries again, whatever the node holds.
//  3. While checkpoints fail, step 1 does not hold. appendPause then decides, which ends if the cell needs this replica.
//  4. The first entry of a term is always accepted, so a new leader need not wait for the flush to commit it.
func (g *Group) lacksMemoryForEntries(entries []raftpb.Entry) bool {
	return g.hasUnappliedEntries() && g.host.config.Accounts.Total.IsExceeded() &&
		entries[len(entries)-1].Term <= g.getLastEntry().term && !g.canApply()
}
