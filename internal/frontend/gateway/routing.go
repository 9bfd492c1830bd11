package gateway

import (
	"cmp"
	"sync/atomic"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/network/peer"
)

const (
	// pairedCandidateCount nodes of another region are candidates for the paired node.
	pairedCandidateCount = 8
	// Without a request, only the first watchedCandidateCount are pinged. After a pause of this node no pong is recent,
	// and pings to all candidates of all regions would prolong its overload.
	watchedCandidateCount = 2
	pairedWatchInterval   = time.Second
)

// routingTable holds a route for each cell of a directory.
type routingTable struct {
	directory *directory.Directory
	keyGroups keyspace.KeyGroups
	routes    []route
	// starts holds the first key of each route.
	starts     [][]byte
	rangeIndex keyspace.RangeIndex
	// remoteRegions holds the nodes of each other region that has cells, or will have.
	remoteRegions [][]directory.NodeID
	// nodesByRegion has the same values, and nil for the region of this node.
	nodesByRegion map[string][]directory.NodeID
}

// route holds hints. The replica validates whatever reaches it.
type route struct {
	cell   *directory.Cell
	cellID directory.GroupID
	// remoteNodes are the nodes of the cell's region; nil if that is this node's region. If the voters span regions,
	// they are the nodes of the first other one, because no call is then as fast as a regional one.
	remoteNodes []directory.NodeID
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

// buildRoutes replaces the routes, and keeps what they have learned.
func (g *Gateway) buildRoutes(current *directory.Directory) {
	previous := g.routes.Load()
	table := &routingTable{directory: current, routes: make([]route, len(current.Cells))}
	table.keyGroups = current.GetKeyGroups()
	nodesByRegion := map[string][]directory.NodeID{current.GetNode(g.self).Region: nil}
	table.nodesByRegion = nodesByRegion
	addRegion := func(region string) {
		if _, found := nodesByRegion[region]; !found {
			nodesByRegion[region] = current.ListRegionNodes(region)
			table.remoteRegions = append(table.remoteRegions, nodesByRegion[region])
		}
	}
	for _, rule := range current.Rules {
		addRegion(rule.Region)
	}
	for index := range current.Cells {
		cell := &current.Cells[index]
		addRegion(cell.Region)
		table.routes[index].cell, table.routes[index].cellID, table.routes[index].remoteNodes = cell, cell.ID, nodesByRegion[cell.Region]
		if current.SpansRegions(cell.Membership.Voters) {
			table.routes[index].spansRegions = true
			for _, region := range current.ListRegions(cell.Membership.Voters) {
				addRegion(region)
				if table.routes[index].remoteNodes == nil {
					table.routes[index].remoteNodes = nodesByRegion[region]
				}
			}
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
	if relay := g.selectLeaderRelay(c, leader); relay != 0 {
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

// selectPairedNode returns the node through which this one reaches the region of
// nodes, or 0. It requires a recent response, because a write that is sent into a
// partition has an unknown outcome, while one that is held back ends as refused.
func (g *Gateway) selectPairedNode(nodes []directory.NodeID, rotation int) directory.NodeID {
	return g.selectCandidate(nodes, min(len(nodes), pairedCandidateCount), rotation)
}

// selectCandidate is selectPairedNode among the first candidateCount candidates.
func (g *Gateway) selectCandidate(nodes []directory.NodeID, candidateCount, rotation int) directory.NodeID {
	var failedNode, slowNode directory.NodeID
	for offset := range candidateCount {
		node := nodes[(int(g.self)+(rotation+offset)%candidateCount)%len(nodes)]
		switch {
		case !g.config.Endpoint.IsResponsive(node):
		case peer.HasSlowRoundTrip(g.config.Endpoint, node):
			// Any node can route a call, so a retry gains nothing from this one.
			slowNode = cmp.Or(slowNode, node)
		case rotation == 0 && g.config.Endpoint.IsAvoided(node, uint64(g.self)):
			slowNode = node
		case rotation == 0 && g.pairedFailures.hasNode(node):
			// Retries ignore failures, so that they reach every candidate.
			failedNode = cmp.Or(failedNode, node)
		default:
			return node
		}
	}
	return cmp.Or(failedNode, slowNode)
}

// watchPairedNodes keeps one node of each other region monitored, so that the first
// request to it need not wait for a ping.
func (g *Gateway) watchPairedNodes() {
	g.pairedFailures.removeExpired(g.config.Clock.GetElapsed())
	for _, nodes := range g.routes.Load().remoteRegions {
		g.selectCandidate(nodes, min(len(nodes), watchedCandidateCount), 0)
	}
}
