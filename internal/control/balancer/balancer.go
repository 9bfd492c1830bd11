// Package balancer carries out the decisions of package placement. It runs on every node:
//
//   - Each node reports its replicas, its free space and its dead peers when asked.
//   - The first live node of placement.ListBalancerCandidates balances its region (region.go).
//   - The node that leads the root maintains its membership, and ends decommissions (root.go).
//
// Nothing here is durable, and safety does not depend on it. A move names the generation of
// the membership that it changes, and the leader of the group finishes it by itself. Two
// nodes may therefore balance one region, and either may fail at any time.
package balancer

import (
	"cmp"
	"encoding/json"
	"log/slog"
	"sync/atomic"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/cell/replica"
	"github.com/muralto/cutline/internal/consensus/multiraft"
	"github.com/muralto/cutline/internal/control/placement"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/network/peer"
	"github.com/muralto/cutline/internal/platform/clock"
	"github.com/muralto/cutline/internal/platform/executor"
)

const (
	defaultInterval = time.Second
	callTimeout     = 2 * time.Second
)

// Settings configure a Service. Zero values select the defaults.
type Settings struct {
	// Interval is the time between rounds.
	Interval time.Duration
	// ReplacementDelay is how long a node must be down until its replicas are replaced.
	ReplacementDelay time.Duration
	// PoolSize is the number of nodes that a pool should have. Only tests set it.
	PoolSize int
}

// Config holds the dependencies of a Service. Its functions are safe for concurrent use.
type Config struct {
	Settings
	Endpoint *peer.Endpoint
	Host     *multiraft.Host
	Replicas *replica.Manager
	Clock    clock.Clock
	// Loop may be busy for milliseconds at a time.
	Loop   executor.Executor
	Logger *slog.Logger
	// GetDirectory returns what the root has recorded, and GetRoutedDirectory adds what this node knows beyond.
	GetDirectory, GetRoutedDirectory func() *directory.Directory
	// GetSpace returns the fields of a NodeState that describe the space of this node.
	GetSpace    func() placement.NodeState
	SplitCell   func(key []byte, done func(*cutlinev1.Error))
	RetireNode  func(node directory.NodeID, refusesClients bool, done func(error))
	ChangePools func(changes []directory.PoolChange, done func(error))
}

// Service is the part of one node. Its methods are safe for concurrent use.
type Service struct {
	config    Config
	self      directory.NodeID
	moveCount atomic.Int64

	// The remaining fields belong to Config.Loop.
	outages outageTable
	// hasCaughtUp is set once CheckVoters has succeeded.
	hasCaughtUp bool
	clientState
	regionState
	rootState
}

// New returns a Service that is registered with config.Endpoint.
func New(config Config) *Service {
	config.Interval = cmp.Or(config.Interval, defaultInterval)
	config.ReplacementDelay = cmp.Or(config.ReplacementDelay, placement.DefaultReplacementDelay)
	s := &Service{config: config, self: config.Endpoint.GetNodeID(), outages: make(outageTable)}
	config.Endpoint.Serve(peer.MethodPlacementReport, s.serveReport)
	config.Endpoint.Serve(peer.MethodPoolReports, s.servePoolReports)
	config.Endpoint.Serve(peer.MethodMove, s.serveMove)
	config.Endpoint.Serve(peer.MethodRedirect, s.serveRedirect)
	return s
}

// Start begins the rounds.
func (s *Service) Start() {
	executor.Repeat(s.config.Loop, s.config.Interval, func() {
		s.updateOutages()
		s.measureClients()
		s.balanceRegion()
		s.maintainRoot()
	})
}

// GetMoveCount returns the number of moves and changes of leader that this node has requested.
func (s *Service) GetMoveCount() int64 { return s.moveCount.Load() }

// requestMove ignores the response. The next round shows whether the move has begun.
func (s *Service) requestMove(move placement.Move) {
	s.moveCount.Add(1)
	s.config.Logger.Info("moving a cell", "cell", move.Cell, "reason", move.Reason,
		"nodes", s.listNames(move.Voters), "mirrors", s.listNames(move.Mirrors))
	// A Move holds only integers.
	request, _ := json.Marshal(move)
	s.sendRequest(move.Leader, peer.MethodMove, request)
}

func (s *Service) serveMove(_ directory.NodeID, request []byte, respond func([]byte, error)) {
	var move placement.Move
	err := json.Unmarshal(request, &move)
	if group := s.config.Host.GetGroup(move.Cell); err == nil && group != nil {
		group.ChangeMembershipIf(func() bool { return s.matchesRule(move) }, move.Generation, move.Voters, move.Mirrors)
	}
	respond(nil, err)
}

// matchesRule reports whether this node has the rule from which move follows, if there is one.
// It uses the rules that a status reports. GetDirectory is updated later, so with its rules a move for the previous rule
// could begin after a status has shown the cell as placed.
func (s *Service) matchesRule(move placement.Move) bool {
	return move.MatchesRules(s.config.GetRoutedDirectory().Rules, s.config.Replicas.GetRange(move.Cell).Start)
}

func (s *Service) listNames(nodes []directory.NodeID) (names []string) {
	for _, id := range nodes {
		// A mirror may be on a node whose join this node has not seen yet.
		if node := s.config.GetDirectory().GetNode(id); node != nil {
			names = append(names, node.Name)
		}
	}
	return names
}
