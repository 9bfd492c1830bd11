package gateway

import (
	"encoding/json"
	"sync"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/directory"
	"github.com/muralto/cutline/internal/peer"
)

// statusCallTimeout is the silence after which a status shows a node as not live.
const statusCallTimeout = time.Second

// ledGroups maps the groups that a node leads to their memberships.
type ledGroups map[directory.GroupID]directory.Membership

func (g *Gateway) serveStatus(_ directory.NodeID, _ []byte, respond func([]byte, error)) {
	led := make(ledGroups)
	for _, group := range g.config.Host.ListGroups() {
		if group.IsLeader() {
			led[group.GetID()] = group.GetMembership()
		}
	}
	respond(json.Marshal(led))
}

// GetStatus asks every node which groups it leads. It does not need the root.
func (g *Gateway) GetStatus(timeout time.Duration, done func(*cutlinev1.Status, error)) {
	current := g.routes.Load().directory
	var mutex sync.Mutex
	// answers[i] is nil unless node i+1 has answered.
	answers := make([]ledGroups, len(current.Nodes))
	pendingCount := len(current.Nodes)
	for index, node := range current.Nodes {
		addAnswer := func(response []byte, err error) {
			var led ledGroups
			if err == nil && json.Unmarshal(response, &led) != nil {
				led = nil
			}
			mutex.Lock()
			answers[index] = led
			pendingCount--
			isComplete := pendingCount == 0
			mutex.Unlock()
			if isComplete {
				done(buildStatus(current, answers), nil)
			}
		}
		if node.Retired {
			addAnswer(nil, peer.ErrNoResponse)
		} else {
			g.config.Endpoint.Call(node.ID, peer.MethodStatus, nil, min(timeout, statusCallTimeout), addAnswer)
		}
	}
}

func buildStatus(current *directory.Directory, answers []ledGroups) *cutlinev1.Status {
	status := &cutlinev1.Status{ClusterId: current.ClusterID}
	leaders, memberships := make(map[directory.GroupID]string), make(ledGroups)
	for index, node := range current.Nodes {
		if node.Retired {
			continue
		}
		status.Nodes = append(status.Nodes, &cutlinev1.NodeStatus{
			Name: node.Name, Region: node.Region, Zone: node.Zone, Live: answers[index] != nil, Endpoint: node.ClientAddress,
		})
		for group, membership := range answers[index] {
			leaders[group], memberships[group] = node.Name, membership
		}
	}
	getMembership := func(group directory.GroupID, recorded directory.Membership) directory.Membership {
		if memberships[group].Generation > recorded.Generation {
			return memberships[group]
		}
		return recorded
	}
	// A replica on a retired node is lost, so it is not listed.
	listNames := func(replicas []directory.ReplicaID) (names []string) {
		for _, member := range replicas {
			if node := current.GetNode(member.GetNode()); node != nil && !node.Retired {
				names = append(names, node.Name)
			}
		}
		return names
	}
	for _, cell := range current.Cells {
		membership := getMembership(cell.ID, cell.Membership)
		status.Cells = append(status.Cells, &cutlinev1.CellStatus{
			Id: uint64(cell.ID), Start: cell.Range.Start, End: cell.Range.End, Region: cell.Region, Leader: leaders[cell.ID],
			Replicas: listNames(membership.Voters), Learners: listNames(membership.Learners),
		})
	}
	root := getMembership(directory.RootGroupID, current.Root)
	status.Root = &cutlinev1.RootStatus{Leader: leaders[directory.RootGroupID], Replicas: listNames(root.ListReplicas()), Voters: listNames(root.Voters)}
	return status
}
