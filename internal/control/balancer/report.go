package balancer

import (
	"encoding/json"
	"slices"
	"time"

	"github.com/muralto/cutline/internal/consensus/multiraft"
	"github.com/muralto/cutline/internal/control/placement"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/network/peer"
)

// report describes one node.
type report struct {
	State             placement.NodeState `json:"state"`
	IsDecommissioning bool                `json:"is_decommissioning,omitempty"`
	ReplicaCount      int                 `json:"replica_count"`
	DeadNodes         []directory.NodeID  `json:"dead_nodes,omitempty"`
	Led               []ledGroup          `json:"led,omitempty"`
	// VotingGroups holds the groups in which the node has a voter.
	VotingGroups []directory.GroupID `json:"voting_groups,omitempty"`
	// DownNodes holds the voters of those groups that the node does not reach.
	DownNodes        []directory.NodeID `json:"down_nodes,omitempty"`
	DirectoryVersion uint64             `json:"directory_version,omitempty"`
	// IsReturning is set until a restarted node has taken back its leaderships and clients.
	IsReturning bool `json:"is_returning,omitempty"`
	// HasLowPenalty is set while a slow node keeps its root replica.
	HasLowPenalty bool `json:"has_low_penalty,omitempty"`
	// ReadRates has an entry for each replica that has answered reads.
	ReadRates map[directory.GroupID]int64 `json:"read_rates,omitempty"`
}

// ledGroup describes a group that the node leads.
type ledGroup struct {
	multiraft.LeaderStatus
	Range          keyspace.Range `json:"range"`
	WriteRate      int64          `json:"write_rate,omitempty"`
	MemoryBytes    int64          `json:"memory_bytes,omitempty"`
	TransientBytes int64          `json:"transient_bytes,omitempty"`
	ExpectedBytes  int64          `json:"expected_bytes,omitempty"`
}

// listLaggingVoters returns the nodes of the voters that are not caught up.
func (g *ledGroup) listLaggingVoters() (nodes []directory.NodeID) {
	for _, voter := range g.Membership.Voters {
		if !slices.Contains(g.CaughtUp, voter) {
			nodes = append(nodes, voter.GetNode())
		}
	}
	return nodes
}

func (s *Service) serveReport(_ directory.NodeID, _ []byte, respond func([]byte, error)) {
	// A node that knows of a decommissioning adds no replica to that node, so this precedes the inspection.
	cluster := s.config.GetDirectory()
	s.config.Host.InspectLeaders(func(statuses []multiraft.LeaderStatus) {
		s.config.Loop.Post(func() {
			built := s.buildReport(statuses)
			built.IsDecommissioning = cluster.GetNode(s.self).Decommissioning
			built.DirectoryVersion = cluster.Version
			respond(json.Marshal(built))
		})
	})
}

func (s *Service) buildReport(statuses []multiraft.LeaderStatus) *report {
	built := &report{
		State: s.config.GetSpace(), ReplicaCount: len(s.config.Host.ListGroups()), DeadNodes: s.listDeadNodes(),
		Led: make([]ledGroup, len(statuses)), ReadRates: make(map[directory.GroupID]int64),
	}
	built.IsReturning = s.config.Endpoint.GetReturnPenalty() > 0
	built.HasLowPenalty = built.State.IsSlow && !s.config.Endpoint.GetSpeedStatus().EvictsWideGroups
	built.State.ClientRate = s.clientRate
	_, hasClusterTime := s.config.Clock.GetClusterTime()
	built.State.LacksClusterTime = !hasClusterTime
	built.VotingGroups, built.DownNodes = s.config.Host.InspectVoters()
	led := make(map[directory.GroupID]*ledGroup)
	for index, status := range statuses {
		built.Led[index] = ledGroup{LeaderStatus: status}
		if led[status.Group] = &built.Led[index]; status.Group != directory.RootGroupID {
			built.Led[index].Range = s.config.Replicas.GetRange(status.Group)
		}
	}
	for _, load := range s.config.Replicas.ListLoads() {
		built.State.TransientBytes += load.TransientBytes
		if load.ReadRate > 0 {
			built.ReadRates[load.Cell] = int64(load.ReadRate)
		}
		if group := led[load.Cell]; group != nil {
			group.WriteRate, group.MemoryBytes = int64(load.WriteRate), load.TableBytes
			group.TransientBytes, group.ExpectedBytes = load.TransientBytes, load.ExpectedBytes
		}
	}
	return built
}

// reportTable has an entry for each node that has answered.
type reportTable map[directory.NodeID]*report

// collectReports asks nodes, which is not empty, and calls done on Config.Loop.
func (s *Service) collectReports(nodes []directory.NodeID, timeout time.Duration, done func(reportTable)) {
	decodeReports := func(responses map[directory.NodeID][]byte) {
		reports := make(reportTable)
		for node, response := range responses {
			if received := new(report); json.Unmarshal(response, received) == nil {
				reports[node] = received
			}
		}
		done(reports)
	}
	s.config.Endpoint.CallAll(nodes, peer.MethodPlacementReport, nil, timeout, s.config.Loop, decodeReports)
}

// leaderReport is a ledGroup and its source.
type leaderReport struct {
	*ledGroup
	leader directory.NodeID
}

// indexLeaders returns the report of each group. Of two leaders, one is deposed. It takes the
// newer membership, then the leader with more followers.
func (t reportTable) indexLeaders() map[directory.GroupID]leaderReport {
	leaders := make(map[directory.GroupID]leaderReport)
	getRank := func(candidate leaderReport) uint64 {
		return uint64(candidate.Membership.Generation)<<40 | uint64(len(candidate.CaughtUp))<<32 | uint64(candidate.leader)
	}
	for node, received := range t {
		for index := range received.Led {
			candidate := leaderReport{&received.Led[index], node}
			if known, isKnown := leaders[candidate.Group]; !isKnown || getRank(candidate) > getRank(known) {
				leaders[candidate.Group] = candidate
			}
		}
	}
	return leaders
}
