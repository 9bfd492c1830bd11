package gateway

import (
	"cmp"
	"encoding/json"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/muralto/cutline/internal/control/health"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/network/peer"
	"github.com/muralto/cutline/internal/policy"
	"github.com/muralto/cutline/internal/root/aggregator"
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
	// FormerVoters is the result of multiraft.Group.GetFormerVoters.
	FormerVoters []directory.ReplicaID `json:"former_voters,omitempty"`
	// Start is the first key of the child of a split, which the caller may not know yet.
	Start []byte `json:"start,omitempty"`
	// LaggingVoters is the result of multiraft.Group.GetLaggingVoters.
	LaggingVoters []directory.ReplicaID `json:"lagging_voters,omitempty"`
	// IsQuorumLive is set if the leader reaches a quorum, whether or not the caller does.
	IsQuorumLive bool `json:"is_quorum_live,omitempty"`
	// MayHaveUnappliedChange is the result of multiraft.Group.MayHaveUnappliedChange before Membership was read.
	MayHaveUnappliedChange bool `json:"may_have_unapplied_change,omitempty"`
	// RuleSummary is that of the leader of a cell.
	policy.RuleSummary
}

// divideReplicas returns the voters on which the group's availability rests, and its other
// replicas. A new voter counts only once no voter needs the outgoing ones.
func (g ledGroup) divideReplicas() (voters, others []directory.ReplicaID) {
	switch {
	case g.IsJoint():
		voters = g.Outgoing
	case len(g.FormerVoters) > 0:
		voters = g.FormerVoters
	default:
		voters = g.Voters
	}
	return voters, slices.DeleteFunc(g.ListReplicas(), func(member directory.ReplicaID) bool { return slices.Contains(voters, member) })
}

// leaderAnswers has an element for each node that has answered.
type leaderAnswers map[directory.NodeID]nodeAnswer

type nodeAnswer struct {
	Led    ledGroups     `json:"led"`
	Usage  nodeUsage     `json:"usage"`
	Health health.Report `json:"health"`
	// MirrorLags has an entry for each mirror on the node.
	MirrorLags map[directory.GroupID]time.Duration `json:"mirror_lags,omitempty"`
	// CopiedBytes has an entry for each replica that does not vote and has fetched a checkpoint.
	CopiedBytes map[directory.GroupID]int64 `json:"copied_bytes"`
}

type statusRequest struct {
	// Nodes, if set, are asked in place of the receiver.
	Nodes    []directory.NodeID `json:"nodes,omitempty"`
	WithPins bool               `json:"with_pins,omitempty"`
	// Timeout is that of the calls to Nodes. 0 selects statusCallTimeout.
	Timeout time.Duration `json:"timeout,omitempty"`
}

// serveStatus answers for this node or, if request lists nodes, for those.
func (g *Gateway) serveStatus(_ directory.NodeID, payload []byte, respond func([]byte, error)) {
	var request statusRequest
	if json.Unmarshal(payload, &request) == nil && len(request.Nodes) > 0 {
		g.askEachNode(request.Nodes, request.WithPins, cmp.Or(request.Timeout, statusCallTimeout),
			func(answers leaderAnswers) { respond(json.Marshal(answers)) })
		return
	}
	led, copiedBytes := make(ledGroups), make(map[directory.GroupID]int64)
	// A leader starts no move for an earlier rule than its own, so this precedes the memberships.
	rules := g.GetRoutedDirectory().Rules
	for _, group := range g.config.Host.ListGroups() {
		if byteCount := group.GetCopiedBytes(); byteCount > 0 && !slices.Contains(directory.ListNodes(group.GetMembership().Voters), g.self) {
			copiedBytes[group.GetID()] = byteCount
		}
		if group.IsLeader() {
			described := ledGroup{MayHaveUnappliedChange: group.MayHaveUnappliedChange()}
			described.Membership = group.GetMembership()
			described.FormerVoters = group.GetFormerVoters()
			if group.GetID() >= directory.FirstChildID {
				described.Start = g.config.Replicas.GetRange(group.GetID()).Start
			}
			described.LaggingVoters = group.GetLaggingVoters()
			described.IsQuorumLive = described.HasQuorum(func(voter directory.ReplicaID) bool {
				return g.config.Endpoint.IsLive(voter.GetNode())
			})
			if group.GetID() != directory.RootGroupID {
				described.RuleSummary = policy.SummarizeRule(rules, g.config.Replicas.GetRange(group.GetID()).Start)
			}
			led[group.GetID()] = described
		}
	}
	g.measureUsage(request.WithPins, func(usage nodeUsage) {
		answer := nodeAnswer{Led: led, Usage: usage, Health: g.config.BuildHealthReport(), CopiedBytes: copiedBytes}
		answer.MirrorLags = g.config.Replicas.GetMirrorLags()
		respond(json.Marshal(leaderAnswers{g.self: answer}))
	})
}

// collectLeaders asks the nodes of current which groups they lead, and for their usage. A retired node may lead
// until its replicas have moved, unless its successor runs at its address.
func (g *Gateway) collectLeaders(current *directory.Directory, withPins bool, timeout time.Duration, done func(leaderAnswers)) {
	var nodes []directory.NodeID
	for index := range current.Nodes {
		node := &current.Nodes[index]
		if policy.MayServe(current, node) {
			nodes = append(nodes, node.ID)
		}
	}
	if len(nodes) <= statusFanOut {
		g.askEachNode(nodes, withPins, min(timeout, statusCallTimeout), done)
		return
	}
	callTimeout := min(timeout/3, statusCallTimeout)
	gatherAnswers(divideStatusNodes(current, nodes), func(members []directory.NodeID, addAnswers func(leaderAnswers)) {
		request := statusRequest{Nodes: members, WithPins: withPins, Timeout: callTimeout}
		g.askDelegate(selectDelegate(current, members), request, addAnswers)
	}, done)
}

// askDelegate calls done within three times request.Timeout. Without an answer after two of them, it also asks
// request.Nodes directly. A later answer still counts, because a direct call to a distant region is no faster.
func (g *Gateway) askDelegate(delegate directory.NodeID, request statusRequest, done func(leaderAnswers)) {
	// isFinished belongs to Config.StatusWorkers.
	isFinished := false
	finishOnce := func(answers leaderAnswers) {
		if !isFinished {
			isFinished = true
			done(answers)
		}
	}
	askDirectly := sync.OnceFunc(func() {
		if !isFinished {
			g.askEachNode(request.Nodes, request.WithPins, request.Timeout, finishOnce)
		}
	})
	g.config.StatusWorkers.PostAfter(2*request.Timeout, askDirectly)
	g.callForAnswers(delegate, request, 3*request.Timeout, func(answers leaderAnswers) {
		// A delegate of cutlinev1.MinPeerRelease drops the releases of the other nodes.
		if answers[delegate].Health.Release == "" {
			askDirectly()
		} else {
			finishOnce(answers)
		}
	})
}

// divideStatusNodes returns sets of at most statusFanOut nodes, each within one region.
func divideStatusNodes(current *directory.Directory, nodes []directory.NodeID) (sets [][]directory.NodeID) {
	nodesByRegion := make(map[string][]directory.NodeID)
	for _, node := range nodes {
		region := current.GetNode(node).Region
		nodesByRegion[region] = append(nodesByRegion[region], node)
	}
	for _, region := range slices.Sorted(maps.Keys(nodesByRegion)) {
		sets = slices.AppendSeq(sets, slices.Chunk(nodesByRegion[region], statusFanOut))
	}
	return sets
}

// selectDelegate prefers a member that is not on the path of cuts. All nodes select the same one, so each member
// needs a connection only to that node.
func selectDelegate(current *directory.Directory, members []directory.NodeID) directory.NodeID {
	index := slices.IndexFunc(members, func(member directory.NodeID) bool {
		return !current.GetNode(member).Retired && !aggregator.CarriesCuts(current, member)
	})
	return members[max(index, 0)]
}

func (g *Gateway) askEachNode(nodes []directory.NodeID, withPins bool, timeout time.Duration, done func(leaderAnswers)) {
	gatherAnswers(nodes, func(node directory.NodeID, addAnswers func(leaderAnswers)) {
		g.callForAnswers(node, statusRequest{WithPins: withPins}, timeout, addAnswers)
	}, done)
}

// callForAnswers passes nil to done after a failure.
func (g *Gateway) callForAnswers(node directory.NodeID, request statusRequest, timeout time.Duration, done func(leaderAnswers)) {
	payload, _ := json.Marshal(request) // Integers and a boolean always encode.
	g.config.Endpoint.Call(node, peer.MethodStatus, payload, timeout, func(response []byte, err error) {
		g.config.StatusWorkers.Post(func() {
			var answers leaderAnswers
			if err != nil || json.Unmarshal(response, &answers) != nil {
				answers = nil
			}
			done(answers)
		})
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
