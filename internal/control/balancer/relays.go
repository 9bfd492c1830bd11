package balancer

import (
	"encoding/json"
	"maps"
	"slices"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/network/peer"
)

// relayedNode is a node that has not answered this balancer directly, which may be the fault of one link.
type relayedNode struct {
	// report is the result of the last call through relay, or nil.
	report       *report
	relay        directory.NodeID
	isCalling    bool
	attemptCount int
}

// addRelayedReports asks those of asked that reports lacks through other nodes. It adds the results of the earlier
// calls, so that a round never waits for a node that is down.
func (s *Service) addRelayedReports(cluster *directory.Directory, asked []directory.NodeID, reports reportTable) {
	previous, direct := s.relayed, maps.Clone(reports)
	s.relayed = make(map[directory.NodeID]*relayedNode)
	for _, node := range asked {
		if direct[node] != nil {
			continue
		}
		state := previous[node]
		if state == nil {
			state = new(relayedNode)
		}
		s.relayed[node] = state
		if state.report != nil {
			reports[node] = state.report
		}
		if !state.isCalling {
			s.requestRelayedReport(node, state, s.listRelays(cluster, node, direct))
		}
	}
}

// listRelays returns the other nodes in the pool of target that have answered, and do not report it as down.
func (s *Service) listRelays(cluster *directory.Directory, target directory.NodeID, direct reportTable) []directory.NodeID {
	return slices.DeleteFunc(cluster.ListRegionNodes(cluster.GetNode(target).Region), func(relay directory.NodeID) bool {
		received := direct[relay]
		if relay == s.self || !sharePool(cluster, relay, target) {
			return true
		}
		return received == nil || slices.Contains(received.DownNodes, target) || slices.Contains(received.DeadNodes, target)
	})
}

// requestRelayedReport keeps the relay of state while that works, and otherwise takes relays in turns.
func (s *Service) requestRelayedReport(target directory.NodeID, state *relayedNode, relays []directory.NodeID) {
	if len(relays) == 0 {
		state.report = nil
		return
	}
	if state.report == nil || !slices.Contains(relays, state.relay) {
		state.relay = relays[state.attemptCount%len(relays)]
		state.attemptCount++
	}
	state.isCalling = true
	request := peer.EncodeRelayRequest(target, peer.MethodPlacementReport, nil, callTimeout)
	s.config.Endpoint.Call(state.relay, peer.MethodRelay, request, callTimeout, func(response []byte, err error) {
		s.config.Loop.Post(func() {
			state.isCalling, state.report = false, new(report)
			if err != nil || json.Unmarshal(response, state.report) != nil {
				state.report = nil
			}
		})
	})
}

// sendRequest calls method on target by the path of its last report, and ignores the response.
func (s *Service) sendRequest(target directory.NodeID, method peer.Method, request []byte) {
	relay := s.delegates[target]
	if state := s.relayed[target]; state != nil && state.report != nil {
		relay = state.relay
	}
	if relay != 0 {
		target, method, request = relay, peer.MethodRelay, peer.EncodeRelayRequest(target, method, request, callTimeout)
	}
	s.config.Endpoint.Call(target, method, request, callTimeout, func([]byte, error) {})
}
