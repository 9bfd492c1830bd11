package multiraft

import (
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/muralto/cutline/internal/model/directory"
)

// Followers are never ticked. One forgets its leader when the leader's node is
// lost or the leader is silent, and then campaigns after a delay that grows with
// its rank among the live voters. Timing affects only liveness.

const (
	heartbeatTicks     = 5
	firstCampaignDelay = 5 * time.Millisecond
	// rootSilenceTimeout is the silence after which a root leader that also answers no pings is
	// forgotten. It covers the interval of heartbeats and one retransmission, and is below the
	// timeout of a remote peer, because all cuts wait for the election.
	rootSilenceTimeout = 700 * time.Millisecond
	// maxCampaignBackoff bounds the exponent of the delay between elections.
	maxCampaignBackoff = 4
)

type timing struct {
	// campaignStagger separates the campaigns of consecutive ranks.
	campaignStagger time.Duration
	// leaderTimeout is the silence after which a leader on a live node is forgotten.
	leaderTimeout         time.Duration
	checkQuorumHeartbeats int
	readTimeout           time.Duration
}

var (
	regionalTiming = timing{campaignStagger: 50 * time.Millisecond, leaderTimeout: 1500 * time.Millisecond, checkQuorumHeartbeats: 6, readTimeout: time.Second}
	globalTiming   = timing{campaignStagger: 300 * time.Millisecond, leaderTimeout: 2 * time.Second, checkQuorumHeartbeats: 8, readTimeout: 1500 * time.Millisecond}
)

type electionState struct {
	lastLeaderContact time.Duration
	// isCampaigning is set from a campaign until a leader is known.
	isCampaigning    bool
	wonElectionCount atomic.Uint64

	campaignAt time.Duration
	// leaderlessTermCount counts the terms that began since a leader was last known.
	leaderlessTermCount int
	// silentLeader was forgotten after rootSilenceTimeout, and delays no campaign; 0 once a leader is known.
	silentLeader directory.ReplicaID
}

func (g *Group) getTiming() *timing {
	if g.spansRegions.Load() {
		return &globalTiming
	}
	return &regionalTiming
}

// GetWonElectionCount returns how often this replica has become the leader other than by a
// transfer or a split. It is safe for concurrent use.
func (g *Group) GetWonElectionCount() uint64 { return g.wonElectionCount.Load() }

// setLeader follows a change of the leader or of the term.
func (g *Group) setLeader(leader directory.ReplicaID) {
	now := g.loop.getNow()
	if leader == g.replicaID {
		g.logger.Info("became the leader", "term", g.hardState.Term)
	}
	if leader == g.replicaID && g.isCampaigning {
		g.wonElectionCount.Add(1)
	}
	g.isCampaigning = g.isCampaigning && leader == 0
	g.leader = leader
	g.leaderNode.Store(uint32(leader.GetNode()))
	g.leaderState = leaderState{}
	g.publishReadStatus()
	switch {
	case leader != 0:
		g.lastLeaderContact, g.leaderlessTermCount, g.silentLeader = now, 0, 0
	case g.leaderlessTermCount > 0:
		g.postponeCampaign(now)
	default:
		g.scheduleFirstCampaign(now)
	}
	if g.machine != nil {
		g.machine.HandleLeadershipChange()
	}
}

func (g *Group) scheduleFirstCampaign(now time.Duration) {
	g.campaignAt = now
	isSelfAvoided := g.isAvoided(g.replicaID)
	isBeforeSelf := true
	for _, voter := range g.membership.Load().ListVoters() {
		isBeforeSelf = isBeforeSelf && voter != g.replicaID
		hasPriority := isBeforeSelf
		if g.isAvoided(voter) != isSelfAvoided {
			// Voters on slow nodes campaign last.
			hasPriority = isSelfAvoided
		}
		if hasPriority && g.isLive(voter) && voter != g.silentLeader {
			g.campaignAt += g.getTiming().campaignStagger
		}
	}
	// Voters may notice a loss exactly one tick apart, which must not cancel the stagger.
	if g.campaignAt > now {
		g.campaignAt += time.Duration(g.loop.random.Int64N(int64(tickInterval / 2)))
	}
}

// postponeCampaign leaves time for the running election. The delay doubles with
// each failed term, so that elections also finish on slow disks.
func (g *Group) postponeCampaign(now time.Duration) {
	delay := g.getTiming().campaignStagger << min(g.leaderlessTermCount+1, maxCampaignBackoff)
	g.campaignAt = now + delay + time.Duration(g.loop.random.Int64N(int64(delay)))
}

func (g *Group) recordLeaderContact(m *raftpb.Message, now time.Duration) {
	if m.Term >= g.hardState.Term {
		g.lastLeaderContact = now
	}
}

// canLead reports whether the replica may start an election.
func (g *Group) canLead() bool {
	// A root voter can have a majority but no regional peer to validate its clock. It
	// could then propose nothing, and would keep the leadership from those that can.
	if g.id == directory.RootGroupID {
		if _, isValid := g.host.config.Clock.GetClusterTime(); !isValid {
			return false
		}
	}
	return g.IsServing() && !g.loop.isStalled && !g.host.isDraining.Load() && g.getLastEntry().isAtLeast(g.voteFloor)
}

// isReadyToLead reports whether the replica could win an election, and take over
// without delaying requests.
func (g *Group) isReadyToLead() bool {
	return g.canLead() && g.hasLiveQuorum() && g.hardState.Commit <= g.applied.index+maxLagEntries
}

// IsLogAtLeast reports whether the log of g is as up to date as that of other, which
// Raft requires for a vote. The loops of both must be idle, as in a simulation.
func (g *Group) IsLogAtLeast(other *Group) bool {
	return g.getLastEntry().isAtLeast(other.getLastEntry())
}

func (g *Group) tickFollower(now time.Duration) {
	g.forgetLostLeader(now)
	g.campaignIfDue(now)
	// Nodes tick at the same instants, so campaigns that waited for a tick would split the vote.
	if delay := g.campaignAt - now; g.leader == 0 && delay > 0 && delay < tickInterval && g.isVoter.Load() && g.hasLiveQuorum() {
		g.loop.executor.PostAfter(delay, func() { g.campaignIfDue(g.loop.getNow()) })
	}
}

func (g *Group) handlePeerLoss(node directory.NodeID, now time.Duration) {
	if g.IsLeader() {
		g.reportUnreachable(node)
	} else if g.GetLeader() == node {
		g.forgetLeader()
		g.scheduleFirstCampaign(now)
		g.campaignAt = max(g.campaignAt, now+firstCampaignDelay)
	}
}

func (g *Group) forgetLostLeader(now time.Duration) {
	if g.leader == 0 || g.IsLeader() {
		return
	}
	silence := now - g.lastLeaderContact
	if g.id == directory.RootGroupID && silence > rootSilenceTimeout && !g.host.config.Endpoint.IsResponsive(g.leader.GetNode()) {
		g.silentLeader = g.leader
	}
	if g.silentLeader != 0 || g.loop.isStalled || !g.isLive(g.leader) || silence > g.getTiming().leaderTimeout {
		g.forgetLeader()
	}
}

func (g *Group) forgetLeader() {
	// ForgetLeader has no failure case.
	_ = g.node.ForgetLeader()
	g.drainRaft()
	g.markDirty()
}

func (g *Group) campaignIfDue(now time.Duration) {
	if g.leader != 0 || now < g.campaignAt || !g.canLead() || !g.isVoter.Load() {
		return
	}
	if !g.hasLiveQuorum() {
		g.scheduleFirstCampaign(now)
		return
	}
	// A campaign that the library declines is repeated like one that fails.
	_ = g.node.Campaign()
	g.isCampaigning = true
	g.postponeCampaign(now)
	g.markDirty()
}
