package multiraft

// dialTickCount is the number of ticks between the messages of dialReplicas.
const dialTickCount = 10

// dialReplicas keeps the connections that a voter would need as the leader. Between regions, a dial with TLS takes
// three round trips, in which a learner would receive no entry.
func (g *Group) dialReplicas() {
	if !g.options.DialsReplicas || g.loop.tickCount%dialTickCount != 0 {
		return
	}
	// A joining voter may lead as soon as it has caught up.
	membership := g.changes.getNewestMembership()
	if !membership.IsVoter(g.replicaID) && !membership.IsChanging() {
		return
	}
	for _, replica := range membership.ListReplicas() {
		if !g.host.config.Endpoint.IsRegional(replica.GetNode()) && g.isLive(replica) {
			g.loop.port.Dial(replica.GetNode())
		}
	}
}
