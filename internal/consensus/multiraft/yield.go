package multiraft

// YieldLeadership transfers the leadership because of cause, a local fault of the Machine, if a voter is ready.
// A replica that has yielded gets the leadership neither by preference nor by another yield for shedDuration.
// It belongs to the loop of the group.
func (g *Group) YieldLeadership(cause error) {
	l, now := &g.leadership, g.loop.getNow()
	if !g.IsLeader() || l.isTransferring() || g.changes.isProposed.Load() {
		return
	}
	for _, voter := range g.membership.Load().Voters {
		if voter != g.replicaID && l.canSucceed(voter, now) && !l.readiness[voter].isCongested && !g.isAvoided(voter) {
			g.logger.Warn("transferring the leadership because of a local fault", "error", cause)
			l.shedUntil = now + shedDuration
			l.startTransfer(voter)
			return
		}
	}
}
