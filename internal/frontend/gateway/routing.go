package gateway

import (
	"slices"
	"sync/atomic"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/network/peer"
)

// routingTable holds a route for each cell of a directory.
type routingTable struct {
	directory *directory.Directory
	keyGroups keyspace.KeyGroups
	routes    []route
	// starts holds the first key of each route.
	starts     [][]byte
	rangeIndex keyspace.RangeIndex
	pairing    *pairing
	// remoteCandidates holds the candidates for the paired nodes in the other regions that have cells, or will have.
	remoteCandidates [][]directory.NodeID
}

// route holds hints. The replica validates whatever reaches it.
type route struct {
	cell   *directory.Cell
	cellID directory.GroupID
	// remoteNodes are the candidates for the paired node in the cell's region; nil if that is this node's region. If the
	// voters span regions, they are those in the first other one, because no call is then as fast as a regional one.
	remoteNodes []directory.NodeID
	// poolNodes are the candidates for the paired node if the cell lies in another pool of this node's region.
	poolNodes []directory.NodeID
	// spansRegions is set if the voters of cell are in several regions.
	spansRegions bool
	// hasLocalMember is set if the membership of cell has a replica on this node.
	hasLocalMember bool
	// leaderHint is the leader that a peer named last, or 0.
	leaderHint atomic.Uint32
	// nextLookupAt is an elapsed time.
	nextLookupAt atomic.Int64
	lookupCount  atomic.Uint32
	windows      *cellWindows
}

// usesPairedNode reports whether the cell of r is in another pool or region.
func (r *route) usesPairedNode() bool { return r.remoteNodes != nil || r.poolNodes != nil }

// buildRoutes replaces the routes, and keeps what they have learned.
func (g *Gateway) buildRoutes(current *directory.Directory) {
	previous := g.routes.Load()
	table := &routingTable{directory: current, routes: make([]route, len(current.Cells))}
	table.keyGroups = current.GetKeyGroups()
	table.pairing = newPairing(current, g.self)
	for _, rule := range current.Rules {
		table.addRemoteCandidates(rule.Region, -1)
	}
	for index := range current.Cells {
		cell := &current.Cells[index]
		table.routes[index].cell, table.routes[index].cellID = cell, cell.ID
		table.routes[index].remoteNodes = table.addRemoteCandidates(cell.Region, table.pairing.findPoolIndex(cell, cell.Region))
		if current.SpansRegions(cell.Membership.Voters) {
			table.routes[index].spansRegions = true
			for _, region := range current.ListRegions(cell.Membership.Voters) {
				if candidates := table.addRemoteCandidates(region, -1); table.routes[index].remoteNodes == nil {
					table.routes[index].remoteNodes = candidates
				}
			}
		}
		if table.routes[index].remoteNodes == nil {
			table.routes[index].poolNodes = table.pairing.listPoolCandidates(cell)
		}
		table.routes[index].hasLocalMember = cell.Membership.HasNode(g.self)
		table.starts = append(table.starts, cell.Range.Start)
		if previous != nil {
			known := previous.findRoute(cell.Range.Start)
			table.routes[index].leaderHint.Store(known.leaderHint.Load())
			table.routes[index].lookupCount.Store(known.lookupCount.Load())
			if known.cellID == cell.ID {
				table.routes[index].windows = known.windows
			}
		}
		if table.routes[index].windows == nil {
			table.routes[index].windows = new(cellWindows)
		}
	}
	table.rangeIndex = keyspace.NewRangeIndex(table.starts)
	g.routes.Store(table)
}

// addRemoteCandidates returns the result of pairing.listRegionCandidates, and has it watched.
func (t *routingTable) addRemoteCandidates(region string, poolIndex int) []directory.NodeID {
	candidates := t.pairing.listRegionCandidates(region, poolIndex)
	isSame := func(known []directory.NodeID) bool { return known[0] == candidates[0] }
	if candidates != nil && !slices.ContainsFunc(t.remoteCandidates, isSame) {
		t.remoteCandidates = append(t.remoteCandidates, candidates)
	}
	return candidates
}

func (t *routingTable) findRoute(key []byte) *route {
	return &t.routes[t.rangeIndex.FindRange(key)]
}

// recordLeader stores the leader that a peer has named for answered.
func (t *routingTable) recordLeader(answered *route, leader directory.NodeID) {
	if answered.leaderHint.Load() == uint32(leader) {
		return
	}
	if t.directory.GetNode(leader) == nil {
		leader = 0
	}
	answered.leaderHint.Store(uint32(leader))
}

// findReplicaNode returns the node with name, which must host a replica of cell.
func (t *routingTable) findReplicaNode(name string, cell *directory.Cell) (directory.NodeID, error) {
	node := t.directory.FindNodeByName(name)
	if node == nil {
		return 0, newNoSuchReplicaError("replica %q is not a node of this cluster", name)
	}
	if cell.Membership.HasNode(node.ID) {
		return node.ID, nil
	}
	for _, member := range cell.Membership.ListReplicas() {
		if t.directory.GetNode(member.GetNode()).Name == name {
			return 0, cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE, "the replica of cell %d on node %q is being rebuilt", cell.ID, name)
		}
	}
	return 0, newNoSuchReplicaError("node %q has no replica of cell %d", name, cell.ID)
}

func newNoSuchReplicaError(format string, arguments ...any) error {
	err := cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_INVALID, format, arguments...)
	err.Reason = cutlinev1.ErrorReason_ERROR_REASON_NO_SUCH_REPLICA
	return err
}

// selectTarget returns the node for the next attempt of c, or 0 if none is
// reachable, and the scope that the call has there.
func (f *FrontEnd) selectTarget(c *call) (directory.NodeID, callScope) {
	g := f.gateway
	endpoint := g.config.Endpoint
	switch {
	case c.scope == scopeReplica:
		return g.self, scopeReplica
	case c.requiredNode != 0 && endpoint.IsLive(c.requiredNode):
		return c.requiredNode, scopeReplica
	case c.requiredNode != 0:
		return 0, scopeReplica
	case c.route.spansRegions:
		return f.selectSpanningTarget(c)
	case c.route.remoteNodes != nil && c.scope == scopeOrigin:
		return g.selectPairedNode(c.route.remoteNodes, int(c.failureCount)), scopeRegion
	}
	if paired := f.selectPoolNode(c, int(c.failureCount)); paired != 0 {
		return paired, scopeRegion
	}
	isRead := !c.operation.Type.IsWrite()
	if isRead && c.failureCount == 0 && f.hasCurrentReplica(c.route) {
		return g.self, scopeReplica
	}
	leader := directory.NodeID(c.route.leaderHint.Load())
	isLocalBehind := false
	if known := f.confirmer.FindLeader(c.route.cellID); known != 0 && !isRead {
		leader = known
	} else if group := g.config.Host.GetGroup(c.route.cellID); group != nil && group.GetLeader() != 0 {
		isLocalBehind = group.IsBehind()
		if isRead && c.failureCount == 0 && (!isLocalBehind || !group.AdmitBypass(f.confirmer)) {
			return g.self, scopeReplica
		}
		leader = group.GetLeader()
	}
	if relay := f.selectLeaderRelay(c, leader); relay != 0 {
		return relay, scopeRegion
	}
	// Unless the local replica is behind, the first attempt of a read has used the link to the leader.
	// The second one avoids that link, which may be the only slow one.
	needsOtherLink := c.failureCount == 1 && !isLocalBehind && leader != g.self
	// That link is also the likely reason why a replica is far behind, although single pings over it are fast.
	needsOtherLink = needsOtherLink || isLocalBehind && leader != g.self && g.isFarBehind(c.route.cellID)
	// Later attempts accept a slow leader, because the follower may lack entries until the deadline.
	mayAvoidLeader := isRead && c.failureCount <= 1
	needsFollower := mayAvoidLeader && (needsOtherLink || g.isAvoided(leader, c.route.cellID))
	if needsFollower || mayAvoidLeader && f.isLate(leader) {
		if follower := f.selectRemoteFollower(c.route.cell, leader); follower != 0 && (needsFollower || !f.isLate(follower)) {
			return follower, scopeReplica
		}
	}
	// Every third retry ignores the known leader, which may be deposed.
	if leader != 0 && c.failureCount%3 != 2 && endpoint.IsLive(leader) {
		return leader, scopeReplica
	}
	// A client may give up before the second attempt, so the first must not take a link that drops large messages.
	if c.failureCount == 0 {
		if voter := g.findFastVoter(c.route.cell, 0, g.hasWorkingLink); voter != 0 {
			return voter, scopeReplica
		}
	}
	return g.findFastVoter(c.route.cell, int(c.failureCount+c.failureCount/3), endpoint.IsLive), scopeReplica
}

// hasCurrentReplica reports whether the first attempt of a read certainly belongs on the local replica of target.
func (f *FrontEnd) hasCurrentReplica(target *route) bool {
	return target.hasLocalMember && target.remoteNodes == nil && f.reader.IsCurrent(target.cellID, f.now)
}

// isAvoided reports whether node, or the link to it, is too slow for the reads of a cell.
func (g *Gateway) isAvoided(node directory.NodeID, cellID directory.GroupID) bool {
	endpoint := g.config.Endpoint
	return endpoint.IsAvoided(node, uint64(cellID)) || endpoint.HasSaturatedLink(node) || peer.HasSlowRoundTrip(endpoint, node)
}

// isFarBehind reports whether this node has a replica of the cell that would delay a read for long.
func (g *Gateway) isFarBehind(cellID directory.GroupID) bool {
	group := g.config.Host.GetGroup(cellID)
	return group != nil && group.IsFarBehind()
}

// IsSlowForClient reports whether this node asks the client with key to prefer another node.
func (g *Gateway) IsSlowForClient(key uint64) bool {
	return g.config.Endpoint.IsAvoided(g.self, key) || g.config.Endpoint.GetReturnPenalty().CoversKey(key)
}

// findVoter returns the first voter of cell from index rotation on that matches, or 0.
func findVoter(cell *directory.Cell, rotation int, matches func(directory.NodeID) bool) directory.NodeID {
	voters := cell.Membership.Voters
	for offset := range voters {
		if node := voters[(rotation+offset)%len(voters)].GetNode(); matches(node) {
			return node
		}
	}
	return 0
}

// selectVoter returns the first live voter of cell from index rotation on, or 0.
func (g *Gateway) selectVoter(cell *directory.Cell, rotation int) directory.NodeID {
	return findVoter(cell, rotation, g.config.Endpoint.IsLive)
}

// selectPageSource returns the voter from which this node reads pages of cell, or 0. Only the first
// selection avoids slow nodes, so that retries reach every replica.
func (g *Gateway) selectPageSource(cell *directory.Cell, retryCount int) directory.NodeID {
	if retryCount == 0 {
		source := findVoter(cell, int(g.self), func(node directory.NodeID) bool { return g.isHealthy(node, cell.ID) })
		if source != 0 {
			return source
		}
	}
	return g.selectVoter(cell, int(g.self)+retryCount)
}

// selectRemoteFollower returns a healthy voter of cell other than this node and leader, or 0. It prefers one that is not late.
func (f *FrontEnd) selectRemoteFollower(cell *directory.Cell, leader directory.NodeID) directory.NodeID {
	g := f.gateway
	isCandidate := func(node directory.NodeID) bool {
		return node != leader && node != g.self && g.isHealthy(node, cell.ID)
	}
	if prompt := findVoter(cell, int(g.self), func(node directory.NodeID) bool { return isCandidate(node) && !f.isLate(node) }); prompt != 0 {
		return prompt
	}
	return findVoter(cell, int(g.self), isCandidate)
}

// isLate reports whether the score of node, which may be 0, advises against it.
func (f *FrontEnd) isLate(node directory.NodeID) bool {
	return node != 0 && node != f.gateway.self && f.confirmer.IsLate(node, f.now)
}

func (g *Gateway) isHealthy(node directory.NodeID, cellID directory.GroupID) bool {
	return g.config.Endpoint.IsLive(node) && !g.isAvoided(node, cellID)
}
