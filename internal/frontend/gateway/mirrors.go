package gateway

import (
	"cmp"
	"slices"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/policy"
)

// findMirror returns the node of the first mirror of cell from index rotation on that matches, or 0.
func findMirror(cell *directory.Cell, rotation int, matches func(directory.NodeID) bool) directory.NodeID {
	mirrors := cell.Membership.ListMirrors()
	for offset := range mirrors {
		if node := mirrors[(rotation+offset)%len(mirrors)].GetNode(); matches(node) {
			return node
		}
	}
	return 0
}

// selectRegionalMirror returns a live node of this region, other than this one, that mirrors cell, or 0. If the voters
// of cell span regions, one in this region takes the place of the mirror.
func (g *Gateway) selectRegionalMirror(cell *directory.Cell) directory.NodeID {
	isRegionalPeer := func(node directory.NodeID) bool { return node != g.self && g.isLiveInRegion(node) }
	mirror := findMirror(cell, 0, isRegionalPeer)
	if mirror == 0 && g.routes.Load().directory.SpansRegions(cell.Membership.Voters) {
		return findVoter(cell, int(g.self), isRegionalPeer)
	}
	return mirror
}

// selectHistorySource returns the peer for a read of the history of cell, or 0. Attempts alternate between the
// mirror in this region, which is nearest, and the voters, which have each position first. The other mirrors get
// every fourth attempt, because they may be ahead of the last voter of a cell without a majority. If the voters are
// remote, that is the second attempt, because each attempt on a lost region takes its whole timeout.
func (g *Gateway) selectHistorySource(
	cell *directory.Cell, failureCount int, selectVoter func() directory.NodeID,
) directory.NodeID {
	regionalMirror := g.selectRegionalMirror(cell)
	if regionalMirror != 0 && failureCount%2 == 0 {
		return regionalMirror
	}
	voter, mirror := selectVoter(), findMirror(cell, failureCount/4, g.config.Endpoint.IsLive)
	mirrorAttempt := 3
	if regionalMirror == 0 && mirror != g.self && !g.config.Endpoint.IsRegional(voter) {
		mirrorAttempt = 1
	}
	if failureCount%4 == mirrorAttempt {
		return cmp.Or(mirror, voter)
	}
	return cmp.Or(voter, mirror)
}

// describeMirrors returns the status of the mirrors of the cell with id that are not on retired nodes.
func describeMirrors(
	current *directory.Directory, id directory.GroupID, mirrors []directory.ReplicaID, answers leaderAnswers,
) (described []*cutlinev1.MirrorStatus) {
	for _, mirror := range mirrors {
		node := current.GetNode(mirror.GetNode())
		if node == nil || node.Retired {
			continue
		}
		status := &cutlinev1.MirrorStatus{Node: node.Name, Region: node.Region}
		if lag, isKnown := answers[node.ID].MirrorLags[id]; isKnown {
			status.LagMs = new(uint64(lag.Milliseconds()))
		}
		described = append(described, status)
	}
	return described
}

// hasExpectedMirrors reports whether the mirrors of cell are in exactly the regions that its rule names.
func hasExpectedMirrors(current *directory.Directory, cell *cutlinev1.CellStatus) bool {
	expectedRegions := policy.ListMirrorRegions(current.Rules, cell.Start, cell.VoterRegions...)
	return slices.EqualFunc(cell.Mirrors, expectedRegions, func(mirror *cutlinev1.MirrorStatus, region string) bool {
		return mirror.Region == region
	})
}
