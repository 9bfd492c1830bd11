package gateway

import (
	"bytes"
	"sync"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
)

// keyGroupsPollInterval separates the reads of a cell that has older key groups than required.
const keyGroupsPollInterval = 50 * time.Millisecond

// CellSurvey describes the cells of a range, each at some instant of the call.
type CellSurvey struct {
	// Revision is the highest revision of any of them.
	Revision int64
	// Boundaries holds the cell boundaries inside the range, in no particular order.
	Boundaries [][]byte
}

// cellSurveyor reads the cells of the directory in parallel, and follows the ends that they
// report to the cells that the directory does not show yet.
type cellSurveyor struct {
	gateway       *Gateway
	groupsVersion uint64
	// minRevision is the revision to which a cell is advanced before it counts as read.
	minRevision int64
	deadline    time.Duration
	done        func(CellSurvey, error)

	mutex        sync.Mutex
	survey       CellSurvey
	pendingCount int
	err          error
}

// SurveyCells reads every cell of keys linearizably, once its key groups have at least groupsVersion.
func (g *Gateway) SurveyCells(keys keyspace.Range, groupsVersion uint64, timeout time.Duration, done func(CellSurvey, error)) {
	s := &cellSurveyor{gateway: g, groupsVersion: groupsVersion, deadline: g.config.Clock.GetElapsed() + timeout, done: done}
	s.readRanges([]keyspace.Range{keys})
}

// SeparateWrites returns a time of at least minTime that separates the writes to ranges. Each one that was acknowledged
// before the call has a revision at or below it, and each one that starts after the result has a higher one.
func (g *Gateway) SeparateWrites(ranges []keyspace.Range, minTime int64, timeout time.Duration, done func(int64, error)) {
	first := &cellSurveyor{gateway: g, deadline: g.config.Clock.GetElapsed() + timeout}
	first.done = func(survey CellSurvey, err error) {
		if err != nil {
			done(0, err)
			return
		}
		second := &cellSurveyor{gateway: g, deadline: first.deadline, minRevision: max(minTime, survey.Revision)}
		second.done = func(_ CellSurvey, err error) { done(second.minRevision, err) }
		second.readRanges(ranges)
	}
	first.readRanges(ranges)
}

func (s *cellSurveyor) readRanges(ranges []keyspace.Range) {
	var parts []keyspace.Range
	for _, keys := range ranges {
		parts = append(parts, keys)
		for _, boundary := range s.gateway.ListBoundaries(keys) {
			parts[len(parts)-1].End = boundary
			parts = append(parts, keyspace.Range{Start: boundary, End: keys.End})
			s.survey.Boundaries = append(s.survey.Boundaries, boundary)
		}
	}
	if s.pendingCount = len(parts); len(parts) == 0 {
		s.done(s.survey, nil)
	}
	for _, part := range parts {
		s.readFirstCell(part)
	}
}

// advanceFirstCell reads the cell again afterwards, because it may have split before the advance.
func (s *cellSurveyor) advanceFirstCell(part keyspace.Range) {
	g := s.gateway
	advance := &cutlinev1.Operation{Type: cutlinev1.OperationType_OPERATION_TYPE_ADVANCE, Key: part.Start, AfterRevision: s.minRevision}
	g.executeOperation(advance, 0, s.deadline-g.config.Clock.GetElapsed(), func(result *cutlinev1.Result) {
		if result.Error != nil {
			// An advance changes no key, so even an unknown outcome is a refusal.
			s.finishPart(0, cutlinev1.Errorf(codeUnavailable, "advance the cell of key %q: %v", part.Start, result.Error))
			return
		}
		g.config.Loop.Post(func() { s.readFirstCell(part) })
	})
}

func (s *cellSurveyor) readFirstCell(part keyspace.Range) {
	g := s.gateway
	operation := &cutlinev1.Operation{Type: cutlinev1.OperationType_OPERATION_TYPE_DESCRIBE_CELL, Key: part.Start}
	g.executeOperation(operation, 0, s.deadline-g.config.Clock.GetElapsed(), func(result *cutlinev1.Result) {
		switch {
		case result.Error != nil:
			s.finishPart(0, result.Error.CloneVT())
		case uint64(result.Counter) < s.groupsVersion && g.config.Clock.GetElapsed()+keyGroupsPollInterval >= s.deadline:
			s.finishPart(0, cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE, "the cell of key %q has not adopted the key groups yet", part.Start))
		case uint64(result.Counter) < s.groupsVersion:
			g.config.Loop.PostAfter(keyGroupsPollInterval, func() { s.readFirstCell(part) })
		case result.Revision < s.minRevision:
			g.config.Loop.Post(func() { s.advanceFirstCell(part) })
		case len(result.NextKey) > 0 && part.EndsAfter(result.NextKey):
			rest := keyspace.Range{Start: bytes.Clone(result.NextKey), End: part.End}
			s.mutex.Lock()
			s.survey.Revision, s.survey.Boundaries = max(s.survey.Revision, result.Revision), append(s.survey.Boundaries, rest.Start)
			s.mutex.Unlock()
			g.config.Loop.Post(func() { s.readFirstCell(rest) })
		default:
			s.finishPart(result.Revision, nil)
		}
	})
}

func (s *cellSurveyor) finishPart(revision int64, err error) {
	s.mutex.Lock()
	if s.survey.Revision = max(s.survey.Revision, revision); s.err == nil {
		s.err = err
	}
	s.pendingCount--
	isComplete := s.pendingCount == 0
	s.mutex.Unlock()
	if isComplete {
		s.done(s.survey, s.err)
	}
}

// DescribeNode returns the ID of this node, and the directory by which it routes.
func (g *Gateway) DescribeNode() (directory.NodeID, *directory.Directory) {
	return g.self, g.routes.Load().directory
}

// ListFullNodes returns the live nodes that lack memory or disk space, as far as this node knows. A cell refuses puts
// if its leader, or a follower that its quorum needs, is among them.
func (g *Gateway) ListFullNodes() (full []directory.NodeID) {
	if g.config.Replicas.IsRefusingGrowth() {
		full = append(full, g.self)
	}
	for _, node := range g.routes.Load().directory.Nodes {
		// IsLive also starts the pings that carry the flag.
		if node.ID != g.self && !node.Retired && g.config.Endpoint.IsLive(node.ID) && g.config.Endpoint.IsPeerFull(node.ID) {
			full = append(full, node.ID)
		}
	}
	return full
}

// MayReachLeader returns false if this node reaches neither a majority of the cell of key, nor a peer that leads it.
func (g *Gateway) MayReachLeader(key []byte) bool {
	cell := g.routes.Load().findRoute(key).cell
	if cell.Membership.HasQuorum(func(voter directory.ReplicaID) bool { return g.config.Endpoint.IsLive(voter.GetNode()) }) {
		return true
	}
	group := g.config.Host.GetGroup(cell.ID)
	if group == nil {
		return false
	}
	leader := group.GetLeader()
	return leader != 0 && leader != g.self && g.config.Endpoint.IsLive(leader)
}

// ListBoundaries returns the keys in keys, other than its start, at which a cell starts
// according to this node's directory. The caller must not modify them.
func (g *Gateway) ListBoundaries(keys keyspace.Range) (boundaries [][]byte) {
	current := g.routes.Load().directory
	for _, cell := range current.Cells[current.FindCellIndex(keys.Start)+1:] {
		if !keys.EndsAfter(cell.Range.Start) {
			break
		}
		boundaries = append(boundaries, cell.Range.Start)
	}
	return boundaries
}
