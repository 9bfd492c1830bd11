// Package merge lets a cell, the left one, absorb its successor, the right one. The leader of the right cell
// coordinates.
//
//  1. Begin. The root records the merge as open, and gives it an ID.
//  2. Freeze. The right cell stops at a revision F. It serves only its history from then on.
//  3. Stage. The left cell commits one entry with the state and the retained versions of the right one.
//  4. Save. Every replica of both cells, mirrors included, writes a checkpoint.
//  5. Commit. The left cell takes the keys, at a revision above F.
//  6. Record. The root removes the right cell from the directory, and each node then deletes its replica.
//
// # Why it is safe
//
// The log of the left cell alone decides: it has either step 5 or an abort. It also carries all data, so the cells need
// no common node, and a replay, a lagging replica or a mirror needs nothing from the right cell. Steps 2 to 5 need no
// root. Each rule prevents one interleaving:
//
//   - The right cell resumes only with proof that step 5 never happens: an abort on a replica of the left cell in the
//     same epoch or in the directory, or a coordinator that has not requested that step. A merge has one coordinator,
//     whose entry has frozen the cell. After a mere timeout, both cells could own the keys.
//   - A frozen cell takes no revision. Its position would otherwise pass writes that the left cell has accepted.
//   - Step 4 precedes step 5. A recovery from any replica of the left cell can then repeat step 5, although the right
//     cell is gone, and a recovery from any replica of the right cell knows that the left one may have its keys.
//   - A recovery of the left cell before step 6 includes the right cell (package control/recovery), whose lost interval
//     then covers the writes that the lost voters may have accepted for its keys.
package merge

import (
	"bytes"
	"cmp"
	"encoding/json"
	"log/slog"
	"maps"
	"slices"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/cell"
	"github.com/muralto/cutline/internal/cell/replica"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/network/peer"
	"github.com/muralto/cutline/internal/platform/clock"
	"github.com/muralto/cutline/internal/platform/codec"
	"github.com/muralto/cutline/internal/platform/executor"
	"github.com/muralto/cutline/internal/root/state"
)

const (
	checkInterval = 500 * time.Millisecond
	pollInterval  = 10 * time.Millisecond
	callTimeout   = time.Second
	rootTimeout   = 5 * time.Second
	// The coordinator aborts a merge after attemptTimeout, plus timeoutPerCheck times the two round trips to the most
	// distant replicas. Without a coordinator, the left cell does so after abandonedTimeout.
	attemptTimeout   = 2 * time.Second
	timeoutPerCheck  = 3
	abandonedTimeout = 5 * time.Second
	// maxExportBytes bounds the entry of step 3, and the time for which step 5 stops an event loop. Automatic merges
	// stay below maxAutomaticExportBytes.
	maxExportBytes          = 8 << 20
	maxAutomaticExportBytes = 1 << 20
	// maxAutomaticCount bounds the attempts of a node beyond which it starts no automatic one.
	maxAutomaticCount = 2
	// After a failure, the next automatic attempt of a cell waits twice as long as the last, up to maxBackoff.
	maxBackoff = time.Minute
)

// Config holds the dependencies of a Service.
type Config struct {
	Endpoint *peer.Endpoint
	Replicas *replica.Manager
	Clock    clock.Clock
	Loop     executor.Executor
	Logger   *slog.Logger
	// GetDirectory returns the recorded directory, and GetRoutedDirectory adds the hints of the gateway.
	GetDirectory, GetRoutedDirectory func() *directory.Directory
	// ChangePlacement applies change in the root. done runs on any goroutine, with a directory that shows it.
	ChangePlacement func(change state.PlacementChange, timeout time.Duration, done func(*directory.Directory, error))
	// OnCommit receives a merge that another node has committed, and that the directory may lack.
	OnCommit func(directory.MergedCell)
	// ListBoundaries reads the cells of keys linearizably. done runs on any goroutine.
	ListBoundaries func(keys keyspace.Range, timeout time.Duration, done func(boundaries [][]byte, err error))
}

// Service drives the merges of the cells that its node leads. Its state belongs to Config.Loop.
type Service struct {
	config Config
	cells  map[directory.GroupID]*cellState
	// runningCount is the number of cells with isRunning.
	runningCount int
	// isReportingBoundary is set while a call of reportKeptBoundary waits for the root.
	isReportingBoundary bool
}

type cellState struct {
	// isRunning is set while the service coordinates or settles a merge of the cell.
	isRunning bool
	// isExporting is set until an export has ended, even after its timeout. Each one retains memory and files.
	isExporting bool
	// failure ended the last requested attempt, which was for requestedKeys, at the elapsed time failedAt.
	requestedKeys keyspace.Range
	failure       *cutlinev1.Error
	failedAt      time.Duration
	// The next automatic attempt is due at dueAt, which is backoff after the last one.
	dueAt, backoff time.Duration
	// The cell has been the left one of the merge with openID since openedAt.
	openID   uint64
	openedAt time.Duration
}

// Start must precede the start of config.Endpoint.
func Start(config Config) *Service {
	s := &Service{config: config, cells: make(map[directory.GroupID]*cellState)}
	config.Endpoint.Serve(peer.MethodMergeStep, s.serveStep)
	config.Endpoint.Serve(peer.MethodMerge, s.serveRequest)
	executor.RepeatAligned(config.Loop, config.Clock, checkInterval, 0, s.checkCells)
	return s
}

func (s *Service) getCellState(id directory.GroupID) *cellState {
	if s.cells[id] == nil {
		s.cells[id] = new(cellState)
	}
	return s.cells[id]
}

// checkCells settles the merges that have lost their coordinator, and starts automatic ones.
func (s *Service) checkCells() {
	cluster, now := s.config.GetDirectory(), s.config.Clock.GetElapsed()
	maps.DeleteFunc(s.cells, func(_ directory.GroupID, state *cellState) bool {
		return !state.isRunning && !state.isExporting && now > max(state.dueAt, state.failedAt, state.openedAt)+maxBackoff
	})
	for led := range s.config.Replicas.ScanLedCells {
		if led.Merge.KeepAuthorID != 0 && cluster.LacksKeptBoundary(led.ID, led.Keys.Start) {
			s.reportKeptBoundary(led.ID, led.Merge.KeepAuthorID)
		}
		open := cmp.Or(led.Merge.Open, cluster.FindOpenMerge(led.ID))
		isCandidate := led.Merge.IsAutomaticChild && led.IsCool && led.RecordBytes <= maxAutomaticExportBytes
		if open == nil && !isCandidate {
			continue
		}
		switch state := s.getCellState(led.ID); {
		case state.isRunning:
		case open == nil:
			if now >= state.dueAt && s.runningCount < maxAutomaticCount {
				s.newAttempt(led.ID).planMerge(led.Keys.Start, true, 0)
			}
		case open.Left == led.ID && state.openID != open.ID:
			state.openID = open.ID
			state.openedAt = now
		case open.Right == led.ID || now >= state.openedAt+abandonedTimeout:
			settled := s.newAttempt(led.ID)
			settled.merge = *open
			settled.settleMerge(nil)
		}
	}
}

// reportKeptBoundary gives the author of the cell.KeepStep of the cell with id to the audit log. checkCells repeats
// it until the directory shows the result.
func (s *Service) reportKeptBoundary(id directory.GroupID, authorID uint32) {
	if s.isReportingBoundary {
		return
	}
	s.isReportingBoundary = true
	change := state.PlacementChange{AuthorID: authorID, KeepBoundary: id}
	s.config.ChangePlacement(change, rootTimeout, func(*directory.Directory, error) {
		s.config.Loop.Post(func() { s.isReportingBoundary = false })
	})
}

// replicaStatuses holds the answers of the replicas of one cell, by node.
type replicaStatuses map[directory.NodeID]replica.MergeStatus

// getPhase returns the highest phase. A replica applies only committed entries, so any one proves it.
func (r replicaStatuses) getPhase() (phase cell.MergePhase) {
	for _, status := range r {
		phase = max(phase, status.Phase)
	}
	return phase
}

// findLeader returns the highest node that claims to lead, or 0.
func (r replicaStatuses) findLeader() (leader directory.NodeID) {
	for node, status := range r {
		if status.IsLeader {
			leader = max(leader, node)
		}
	}
	return leader
}

// isTrueOfAll reports whether every replica in the membership of the leader has answered, and satisfies condition.
func (r replicaStatuses) isTrueOfAll(condition func(replica.MergeStatus) bool) bool {
	membership := r[r.findLeader()].Membership
	replicas := membership.ListReplicas()
	return len(replicas) > 0 && !slices.ContainsFunc(replicas, func(id directory.ReplicaID) bool {
		status := r[id.GetNode()]
		return status.Membership.Generation != membership.Generation || !condition(status)
	})
}

// callReplicas sends request to nodes, which is not empty. done runs on the loop.
func (s *Service) callReplicas(nodes []directory.NodeID, request replica.MergeRequest, done func(replicaStatuses)) {
	header, _ := json.Marshal(request) // It has no failing path.
	encoded := append(codec.AppendBytes(nil, header), request.Export...)
	decodeResponses := func(responses map[directory.NodeID][]byte) {
		statuses := make(replicaStatuses)
		for node, response := range responses {
			var status replica.MergeStatus
			if json.Unmarshal(response, &status) == nil {
				statuses[node] = status
			}
		}
		done(statuses)
	}
	s.config.Endpoint.CallAll(nodes, peer.MethodMergeStep, encoded, callTimeout, s.config.Loop, decodeResponses)
}

func (s *Service) serveStep(_ directory.NodeID, encoded []byte, respond func([]byte, error)) {
	reader, request := codec.NewReader(encoded), new(replica.MergeRequest)
	if err := json.Unmarshal(reader.ReadBytes(), request); err != nil {
		respond(nil, err)
		return
	}
	request.Export = bytes.Clone(reader.ReadRest())
	s.config.Replicas.ServeMergeRequest(request, func(status replica.MergeStatus, err error) {
		if err != nil {
			respond(nil, err)
		} else {
			respond(json.Marshal(status))
		}
	})
}

func newUnavailableError(format string, arguments ...any) *cutlinev1.Error {
	return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE, format, arguments...)
}
