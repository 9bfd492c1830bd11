package balancer

import (
	"encoding/json"
	"maps"
	"slices"
	"time"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/network/peer"
)

// delegateTimeout leaves a delegate time to wait for a silent node.
const delegateTimeout = callTimeout + time.Second

// surveyNodes is collectReports for a round. It asks one node of each pool, the delegate, for the reports of that pool,
// so that no node exchanges reports with a whole region. It replaces s.delegates.
func (s *Service) surveyNodes(cluster *directory.Directory, nodes []directory.NodeID, done func(reportTable)) {
	reports, delegates := make(reportTable), make(map[directory.NodeID]directory.NodeID)
	pools := groupByPool(cluster, nodes)
	pendingCount := len(pools)
	addReports := func(received reportTable) {
		maps.Copy(reports, received)
		pendingCount--
		if pendingCount == 0 {
			s.delegates = delegates
			done(reports)
		}
	}
	for _, members := range pools {
		index := -1
		if cluster.GetNode(members[0]).Pool != 0 && !slices.Contains(members, s.self) {
			index = slices.IndexFunc(members, s.config.Endpoint.IsLive)
		}
		if index < 0 {
			s.collectReports(members, callTimeout, addReports)
			continue
		}
		s.askDelegate(members[index], members, func(received reportTable) {
			if received == nil {
				s.collectReports(members, callTimeout, addReports)
				return
			}
			for node := range received {
				delegates[node] = members[index]
			}
			addReports(received)
		})
	}
}

// groupByPool returns the nodes of each pool. The last nodes are first, because they are the last to get other roles.
func groupByPool(cluster *directory.Directory, nodes []directory.NodeID) (pools [][]directory.NodeID) {
	for _, node := range nodes {
		index := slices.IndexFunc(pools, func(members []directory.NodeID) bool { return sharePool(cluster, members[0], node) })
		if index < 0 {
			index, pools = len(pools), append(pools, nil)
		}
		pools[index] = append(pools[index], node)
	}
	for _, members := range pools {
		if cluster.GetNode(members[0]).Pool != 0 {
			slices.Reverse(members)
		}
	}
	return pools
}

func sharePool(cluster *directory.Directory, leftID, rightID directory.NodeID) bool {
	left, right := cluster.GetNode(leftID), cluster.GetNode(rightID)
	return left.Pool == right.Pool && left.Region == right.Region
}

// askDelegate calls done on Config.Loop, with nil if delegate has not answered.
func (s *Service) askDelegate(delegate directory.NodeID, members []directory.NodeID, done func(reportTable)) {
	request, _ := json.Marshal(members) // Integers always encode.
	s.config.Endpoint.Call(delegate, peer.MethodPoolReports, request, delegateTimeout, func(response []byte, err error) {
		s.config.Loop.Post(func() {
			var received reportTable
			if err != nil || json.Unmarshal(response, &received) != nil {
				received = nil
			}
			done(received)
		})
	})
}

func (s *Service) servePoolReports(_ directory.NodeID, request []byte, respond func([]byte, error)) {
	var members []directory.NodeID
	if err := json.Unmarshal(request, &members); err != nil {
		respond(nil, err)
		return
	}
	// The balancer may know of a join before this node does.
	cluster := s.config.GetDirectory()
	members = slices.DeleteFunc(members, func(node directory.NodeID) bool { return node == s.self || cluster.GetNode(node) == nil })
	s.collectReports(append(members, s.self), callTimeout, func(reports reportTable) { respond(json.Marshal(reports)) })
}
