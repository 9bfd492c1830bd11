package gateway

import (
	"bytes"
	"encoding/json"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/network/peer"
	"github.com/muralto/cutline/internal/platform/codec"
)

// The directory comes from the root, so it lags behind splits and moves, without bound if the
// root is unreachable. A node therefore adds hints to it: from the splits that its replicas
// apply, and from the nodes that it asks after a failed attempt. A cell keeps its first key, and
// the ID of an absorbed cell is never used again, so hints combine in any order.

const (
	// lookupInterval separates the look-ups for one route.
	lookupInterval = 50 * time.Millisecond
	lookupTimeout  = time.Second
)

// Hint states that the cell with ID starts at Start, and has had Membership.
type Hint struct {
	Start      []byte               `json:"start"`
	ID         directory.GroupID    `json:"id"`
	Membership directory.Membership `json:"membership"`
	// Merged, if set, states instead that the cell with ID was absorbed.
	Merged *directory.MergedCell `json:"merged,omitempty"`
}

// NewMergeHint returns the Hint that removes the route of merged.
func NewMergeHint(merged directory.MergedCell) Hint { return Hint{ID: merged.ID, Merged: &merged} }

// routeAnswer is the answer to a look-up.
type routeAnswer struct {
	Hint
	// HasMerges implies directory.FeatureLevelCellMerges, which the directory of the caller may lack.
	HasMerges bool `json:"has_merges,omitempty"`
}

// routeSources holds what the routing table is built from.
type routeSources struct {
	mutex    sync.Mutex
	recorded *directory.Directory
	// hints are those that add something to recorded. The slice is replaced, never modified.
	hints []Hint
}

// SetDirectory replaces the directory on which the routes are based.
func (g *Gateway) SetDirectory(recorded *directory.Directory) {
	g.sources.mutex.Lock()
	defer g.sources.mutex.Unlock()
	g.sources.recorded = recorded
	g.mergeSources(g.sources.hints)
	// Clients trust this node with the keys of a fork from now on, so the routes must come first.
	g.updateLineage(recorded)
}

// AddHints adds hints to the routes.
func (g *Gateway) AddHints(hints []Hint) {
	g.sources.mutex.Lock()
	defer g.sources.mutex.Unlock()
	if current := g.routes.Load().directory; slices.ContainsFunc(hints, func(hint Hint) bool { return hint.addsTo(current) }) {
		g.mergeSources(slices.Concat(hints, g.sources.hints))
	}
}

// ListHints returns what the routes know beyond the directory. The result is immutable.
func (g *Gateway) ListHints() []Hint {
	g.sources.mutex.Lock()
	defer g.sources.mutex.Unlock()
	return g.sources.hints
}

// GetRoutedDirectory returns the directory with the hints applied.
func (g *Gateway) GetRoutedDirectory() *directory.Directory { return g.routes.Load().directory }

// addsTo reports whether h is news to cluster, which knows all of its nodes.
func (h *Hint) addsTo(cluster *directory.Directory) bool {
	if h.Merged != nil {
		// A directory that has a recovery of either cell, and lacks the merge, has given up the merge.
		return cluster.FindMergedCell(h.ID) == nil &&
			max(cluster.GetMembership(h.ID).GetEpoch(), cluster.GetMembership(h.Merged.Left).GetEpoch()) <= h.Merged.Epoch
	}
	cell := &cluster.Cells[cluster.FindCellIndex(h.Start)]
	if h.Membership.GetEpoch() < cell.Membership.GetEpoch() {
		// A recovery has lost the split, so the child must not get the requests for its former keys.
		return false
	}
	isNews := !bytes.Equal(cell.Range.Start, h.Start) || cell.ID == h.ID && h.Membership.Generation > cell.Membership.Generation
	return isNews && cluster.FindMergedCell(h.ID) == nil && cluster.ValidateMembership(h.ID, h.Membership) == nil
}

// mergeSources requires the mutex of g.sources.
func (g *Gateway) mergeSources(hints []Hint) {
	merged := g.sources.recorded
	if g.sources.hints = nil; len(hints) > 0 {
		merged = merged.Clone()
	}
	// A new cell may start at the first key of an absorbed one, so the merges come first.
	isMerge := func(hint Hint) bool { return hint.Merged != nil }
	isCell := func(hint Hint) bool { return hint.Merged == nil }
	hints = append(slices.DeleteFunc(slices.Clone(hints), isCell), slices.DeleteFunc(slices.Clone(hints), isMerge)...)
	for _, hint := range hints {
		if !hint.addsTo(merged) {
			continue
		}
		g.sources.hints = append(g.sources.hints, hint)
		if hint.Merged != nil {
			merged.RemoveCell(*hint.Merged)
		} else if index := merged.FindCellIndex(hint.Start); merged.Cells[index].ID == hint.ID {
			merged.SetMembership(index, hint.Membership)
		} else {
			merged.InsertCell(hint.Start, hint.ID, hint.Membership)
		}
	}
	g.buildRoutes(merged)
}

// lookUpRoute asks another node for the route of key, after stale has led to a failure. It asks
// the voters of the cell in turn, and other nodes of its region in between, in case it has moved.
func (g *Gateway) lookUpRoute(stale *route, key []byte) {
	now, dueAt := int64(g.config.Clock.GetElapsed()), stale.nextLookupAt.Load()
	if now < dueAt || !stale.nextLookupAt.CompareAndSwap(dueAt, now+int64(lookupInterval)) {
		return
	}
	lookupCount := int(stale.lookupCount.Add(1) - 1)
	target := g.selectVoter(stale.cell, lookupCount/2)
	if target == 0 || target == g.self || lookupCount%2 == 1 {
		cluster := g.routes.Load().directory
		nodes := cluster.ListRegionNodes(stale.cell.Region)
		// A cell that has moved here must be found without its former region.
		if stale.remoteNodes != nil && g.selectPairedNode(stale.remoteNodes, 0) == 0 {
			nodes = cluster.ListRegionNodes(cluster.GetNode(g.self).Region)
		}
		if len(nodes) == 0 {
			return
		}
		target = nodes[(int(g.self)+lookupCount/2)%len(nodes)]
	}
	// A finished call reuses the memory of its key, possibly before the response arrives.
	key = slices.Clone(key)
	g.config.Endpoint.Call(target, peer.MethodRoute, key, lookupTimeout, func(response []byte, err error) {
		if err != nil {
			return
		}
		if conflictingID := g.addRouteAnswer(key, response); conflictingID != 0 {
			g.lookUpMerge(target, conflictingID)
		}
	})
}

// lookUpMerge removes the route of the cell with id, if target knows that another has absorbed it.
func (g *Gateway) lookUpMerge(target directory.NodeID, id directory.GroupID) {
	request := codec.AppendUint(nil, uint64(id))
	g.config.Endpoint.Call(target, peer.MethodFindMerge, request, lookupTimeout, func(response []byte, err error) {
		var merged *directory.MergedCell
		if err == nil && json.Unmarshal(response, &merged) == nil && merged != nil {
			g.AddHints([]Hint{NewMergeHint(*merged)})
		}
	})
}

// serveFindMerge returns the directory.MergedCell with the ID in request, or null.
func (g *Gateway) serveFindMerge(_ directory.NodeID, request []byte, respond func([]byte, error)) {
	id := directory.GroupID(codec.NewReader(request).ReadUint())
	respond(json.Marshal(g.GetRoutedDirectory().FindMergedCell(id)))
}

// learnRoutes adds the children of splits among the groups in answers, and the newer memberships.
func (g *Gateway) learnRoutes(answers leaderAnswers) {
	var hints []Hint
	starts := make(map[directory.GroupID][]byte)
	for _, cell := range g.routes.Load().directory.Cells {
		starts[cell.ID] = cell.Range.Start
	}
	for _, node := range slices.Sorted(maps.Keys(answers)) {
		for _, id := range slices.Sorted(maps.Keys(answers[node].Led)) {
			group := answers[node].Led[id]
			if start, isKnown := starts[id]; isKnown {
				hints = append(hints, Hint{Start: start, ID: id, Membership: group.Membership})
			} else if len(group.Start) > 0 {
				hints = append(hints, Hint{Start: group.Start, ID: id, Membership: group.Membership})
			}
		}
	}
	g.AddHints(hints)
}

// addRouteAnswer adds the encoded routeAnswer for key, and drops a malformed one like a lost one. If the routes then
// have another owner of key, which may have been absorbed, it returns the ID of that cell, and otherwise 0.
func (g *Gateway) addRouteAnswer(key, encoded []byte) (conflictingID directory.GroupID) {
	var answer routeAnswer
	if json.Unmarshal(encoded, &answer) != nil {
		return 0
	}
	g.AddHints([]Hint{answer.Hint})
	if id := g.routes.Load().findRoute(key).cell.ID; answer.HasMerges && id != answer.ID {
		return id
	}
	return 0
}

// serveRoute returns the routeAnswer for the owner of key.
func (g *Gateway) serveRoute(_ directory.NodeID, key []byte, respond func([]byte, error)) {
	routes := g.routes.Load()
	cell := routes.findRoute(key).cell
	hint := Hint{Start: cell.Range.Start, ID: cell.ID, Membership: cell.Membership}
	if group := g.config.Host.GetGroup(cell.ID); group != nil && group.GetMembership().Generation > hint.Membership.Generation {
		hint.Membership = group.GetMembership()
	} else if tombstone := g.config.Host.GetTombstone(cell.ID); tombstone.Generation > hint.Membership.Generation {
		hint.Membership = tombstone
	}
	respond(json.Marshal(routeAnswer{Hint: hint, HasMerges: len(routes.directory.MergedCells) > 0}))
}
