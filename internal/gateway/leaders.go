package gateway

import (
	"encoding/json"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/muralto/cutline/internal/directory"
	"github.com/muralto/cutline/internal/peer"
)

const (
	// statusCallTimeout is the silence after which a status shows a node as not live.
	statusCallTimeout = time.Second
	// In a cluster of more than statusFanOut nodes, one node of each statusFanOut asks the
	// others. Otherwise each node that serves a status would connect to all nodes.
	statusFanOut = 32
)

// ledGroups holds the groups that a node leads.
type ledGroups map[directory.GroupID]ledGroup

type ledGroup struct {
	directory.Membership
	// Start is the first key of the child of a split, which the caller may not know yet.
	Start []byte `json:"start,omitempty"`
}

// leaderAnswers has an element for each node that has answered.
type leaderAnswers map[directory.NodeID]ledGroups

// serveStatus answers for this node or, if request lists nodes, for those.
func (g *Gateway) serveStatus(_ directory.NodeID, request []byte, respond func([]byte, error)) {
	var nodes []directory.NodeID
	if json.Unmarshal(request, &nodes) == nil && len(nodes) > 0 {
		g.askEachNode(nodes, statusCallTimeout, func(answers leaderAnswers) { respond(json.Marshal(answers)) })
		return
	}
	led := make(ledGroups)
	for _, group := range g.config.Host.ListGroups() {
		if group.IsLeader() {
			described := ledGroup{Membership: group.GetMembership()}
			if group.GetID() >= directory.FirstChildID {
				described.Start = g.config.Replicas.GetRange(group.GetID()).Start
			}
			led[group.GetID()] = described
		}
	}
	respond(json.Marshal(leaderAnswers{g.self: led}))
}

// collectLeaders asks the nodes of current that are not retired which groups they lead.
func (g *Gateway) collectLeaders(current *directory.Directory, timeout time.Duration, done func(leaderAnswers)) {
	var nodes []directory.NodeID
	for index := range current.Nodes {
		if node := &current.Nodes[index]; !node.Retired {
			nodes = append(nodes, node.ID)
		}
	}
	if len(nodes) <= statusFanOut || timeout < 3*statusCallTimeout {
		g.askEachNode(nodes, min(timeout, statusCallTimeout), done)
		return
	}
	gatherAnswers(slices.Collect(slices.Chunk(nodes, statusFanOut)), func(members []directory.NodeID, addAnswers func(leaderAnswers)) {
		request, _ := json.Marshal(members) // A list of integers always encodes.
		g.callForAnswers(members[0], request, 2*statusCallTimeout, func(answers leaderAnswers) {
			if answers == nil {
				g.askEachNode(members, statusCallTimeout, addAnswers)
			} else {
				addAnswers(answers)
			}
		})
	}, done)
}

func (g *Gateway) askEachNode(nodes []directory.NodeID, timeout time.Duration, done func(leaderAnswers)) {
	gatherAnswers(nodes, func(node directory.NodeID, addAnswers func(leaderAnswers)) {
		g.callForAnswers(node, nil, timeout, addAnswers)
	}, done)
}

// callForAnswers passes nil to done after a failure.
func (g *Gateway) callForAnswers(node directory.NodeID, request []byte, timeout time.Duration, done func(leaderAnswers)) {
	g.config.Endpoint.Call(node, peer.MethodStatus, request, timeout, func(response []byte, err error) {
		var answers leaderAnswers
		if err != nil || json.Unmarshal(response, &answers) != nil {
			answers = nil
		}
		done(answers)
	})
}

// gatherAnswers calls ask for each of targets, which is not empty, and then done with the
// union of the answers.
func gatherAnswers[Target any](targets []Target, ask func(Target, func(leaderAnswers)), done func(leaderAnswers)) {
	var mutex sync.Mutex
	union, pendingCount := make(leaderAnswers), len(targets)
	for _, target := range targets {
		ask(target, func(answers leaderAnswers) {
			mutex.Lock()
			maps.Copy(union, answers)
			pendingCount--
			isComplete := pendingCount == 0
			mutex.Unlock()
			if isComplete {
				done(union)
			}
		})
	}
}
