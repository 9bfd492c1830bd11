package balancer

import (
	"bytes"
	"cmp"
	"slices"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/control/placement"
	"github.com/muralto/cutline/internal/model/directory"
)

// maxSplitCount bounds the splits at rule boundaries that run at once.
const (
	maxSplitCount = 4
	// An idle region skips one round for each cellsPerSkippedRound of its cells, because a round takes about 10 µs for each.
	cellsPerSkippedRound = 2000
)

type regionState struct {
	planner      placement.Balancer
	isCollecting bool
	splitCount   int
	relayed      map[directory.NodeID]*relayedNode
	// delegates holds the node through which each node of another pool has last reported.
	delegates map[directory.NodeID]directory.NodeID
	// idleRoundCount further rounds are skipped, while the directory has idleVersion and no watched node is down.
	idleRoundCount int
	idleVersion    uint64
}

// balanceRegion starts a round, if this node is the balancer of its region.
func (s *Service) balanceRegion() {
	cluster := s.config.GetDirectory()
	region := cluster.GetNode(s.self).Region
	if !s.isFirstLive(placement.ListBalancerCandidates(cluster, region)) {
		s.planner, s.relayed, s.delegates = placement.Balancer{}, nil, nil
		return
	}
	if s.isCollecting {
		return
	}
	if s.idleRoundCount > 0 && cluster.Version == s.idleVersion && len(s.outages) == 0 {
		s.idleRoundCount--
		return
	}
	s.idleRoundCount = 0
	s.isCollecting = true
	regions := placement.ListTargetRegions(cluster, region)
	var asked []directory.NodeID
	for _, name := range regions {
		asked = append(asked, cluster.ListRegionNodes(name)...)
	}
	s.surveyNodes(cluster, asked, func(reports reportTable) {
		s.isCollecting = false
		s.addRelayedReports(cluster, asked, reports)
		view := &placement.View{Directory: cluster, Region: region, PoolSize: s.config.PoolSize, Nodes: buildNodeStates(cluster, regions, reports)}
		view.Cells = buildCellStates(s.config.GetRoutedDirectory(), regions, reports)
		repairs, planRest := s.planner.PlanRepairs(view)
		s.executePlan(placement.Plan{Moves: repairs})
		plan := planRest()
		s.executePlan(plan)
		if len(repairs)+len(plan.Moves)+len(plan.SplitKeys) == 0 && len(s.relayed) == 0 && areCellsIdle(view.Cells) {
			s.idleRoundCount = len(view.Cells) / cellsPerSkippedRound
			s.idleVersion = cluster.Version
		}
	})
}

// isFirstLive reports whether this node is the first live one of candidates. It watches the candidates before it from
// the nearest on, so that each node is watched by its successor, and not the first by all.
func (s *Service) isFirstLive(candidates []directory.NodeID) bool {
	index := slices.Index(candidates, s.self)
	if index < 0 {
		return false
	}
	for _, predecessor := range slices.Backward(candidates[:index]) {
		if s.config.Endpoint.IsLive(predecessor) {
			return false
		}
	}
	return true
}

// areCellsIdle reports whether no cell is moving or lagging, and the cells have less than one request/s on average.
func areCellsIdle(cells []placement.CellState) bool {
	var requestRate float64
	for index := range cells {
		cell := &cells[index]
		if !cell.IsCaughtUp || cell.Membership.IsChanging() {
			return false
		}
		requestRate += cell.ReadRate + cell.WriteRate
	}
	return requestRate < float64(len(cells))
}

func buildNodeStates(cluster *directory.Directory, regions []string, reports reportTable) map[directory.NodeID]placement.NodeState {
	isDead := make(map[directory.NodeID]bool)
	for _, received := range reports {
		for _, node := range received.DeadNodes {
			isDead[node] = true
		}
	}
	states := make(map[directory.NodeID]placement.NodeState)
	for index := range cluster.Nodes {
		node := &cluster.Nodes[index]
		if received := reports[node.ID]; received != nil {
			state := received.State
			state.IsLive = true
			states[node.ID] = state
		} else if slices.Contains(regions, node.Region) {
			states[node.ID] = placement.NodeState{IsDead: isDead[node.ID]}
		}
	}
	return states
}

// buildCellStates returns the cells that have reported, and the other cells of regions.
func buildCellStates(cluster *directory.Directory, regions []string, reports reportTable) (cells []placement.CellState) {
	readRates := make(map[directory.GroupID]int64)
	for _, received := range reports {
		for cell, rate := range received.ReadRates {
			readRates[cell] += rate
		}
	}
	leaders := reports.indexLeaders()
	for id, led := range leaders {
		if id != directory.RootGroupID {
			cells = append(cells, placement.CellState{
				ID: id, Range: led.Range, Membership: led.Membership, Leader: led.leader,
				IsCaughtUp: len(led.CaughtUp) >= len(led.Membership.Voters) && len(led.LackingHistory) == 0,
				ReadRate:   float64(readRates[id]), WriteRate: float64(led.WriteRate), MemoryBytes: led.MemoryBytes, DiskBytes: led.CheckpointBytes,
				TransientBytes: led.TransientBytes, ExpectedBytes: led.ExpectedBytes, LaggingVoters: led.listLaggingVoters(),
			})
		}
	}
	for index := range cluster.Cells {
		cell := &cluster.Cells[index]
		if _, hasLeader := leaders[cell.ID]; !hasLeader && slices.Contains(regions, cell.Region) {
			cells = append(cells, placement.CellState{ID: cell.ID, Range: cell.Range, Membership: cell.Membership})
		}
	}
	slices.SortFunc(cells, func(left, right placement.CellState) int {
		return cmp.Or(bytes.Compare(left.Range.Start, right.Range.Start), cmp.Compare(left.ID, right.ID))
	})
	return cells
}

func (s *Service) executePlan(plan placement.Plan) {
	for _, move := range plan.Moves {
		s.requestMove(move)
	}
	if len(plan.PoolChanges) > 0 {
		s.config.Logger.Info("changing node pools", "node_count", len(plan.PoolChanges))
		s.config.ChangePools(plan.PoolChanges, func(err error) {
			if err != nil {
				s.config.Logger.Warn("could not change node pools", "error", err)
			}
		})
	}
	for _, redirect := range plan.Redirects {
		s.requestRedirect(redirect)
	}
	for _, key := range plan.SplitKeys[:min(len(plan.SplitKeys), maxSplitCount-s.splitCount)] {
		s.splitCount++
		s.config.SplitCell(key, func(err *cutlinev1.Error) {
			if err != nil {
				s.config.Logger.Warn("could not split a cell at the boundary of a rule", "error", err)
			}
			s.config.Loop.Post(func() { s.splitCount-- })
		})
	}
}
