package merge

import (
	"cmp"
	"slices"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/cell"
	"github.com/muralto/cutline/internal/cell/replica"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/policy"
	"github.com/muralto/cutline/internal/root/state"
)

// attempt coordinates one merge from its right cell, or settles one from either cell. It runs on Config.Loop, and
// may be lost at any step.
type attempt struct {
	*Service
	// ledID is the cell that this node leads.
	ledID    directory.GroupID
	merge    directory.Merge
	deadline time.Duration
	// leftLeader led the left cell before the merge began, and checkDuration is the time that asking all replicas took.
	leftLeader    directory.NodeID
	checkDuration time.Duration
	// canExcludeCommit is set while only this attempt may request the commit of the merge, and it has not done so.
	canExcludeCommit bool
	// failure is why the merge is aborted, or nil.
	failure *cutlinev1.Error
}

func (s *Service) newAttempt(ledID directory.GroupID) *attempt {
	s.getCellState(ledID).isRunning = true
	s.runningCount++
	return &attempt{Service: s, ledID: ledID}
}

func (a *attempt) finishAttempt(failure *cutlinev1.Error) {
	state, now := a.getCellState(a.ledID), a.config.Clock.GetElapsed()
	a.runningCount--
	state.isRunning = false
	state.backoff = min(max(2*state.backoff, checkInterval), maxBackoff)
	state.dueAt = now + state.backoff
	if failure != nil && !a.merge.IsAutomatic {
		state.failure = failure
		state.failedAt = now
	}
}

func (a *attempt) newRequest(id directory.GroupID, step cell.MergeStep) replica.MergeRequest {
	return replica.MergeRequest{Cell: id, Merge: a.merge, Step: step}
}

// callCell sends a step to the leader of its cell if that is known, and any other request to each replica. If no
// replica can abort, the cell may have moved while the root is unreachable, so the whole region is asked.
func (a *attempt) callCell(request replica.MergeRequest, done func(replicaStatuses)) {
	cluster, self := a.config.GetRoutedDirectory(), a.config.Endpoint.GetNodeID()
	nodes := directory.ListNodes(cluster.GetMembership(request.Cell).ListReplicas())
	if request.Step == cell.StageStep || request.Step == cell.CommitStep {
		nodes = []directory.NodeID{a.leftLeader}
	} else if len(nodes) == 0 || request.Step != 0 && request.Cell == a.ledID {
		nodes = []directory.NodeID{self}
	}
	a.callReplicas(nodes, request, func(statuses replicaStatuses) {
		if request.Step == cell.AbortStep && statuses.findLeader() == 0 && !isDecided(statuses) && a.isOverdue() {
			a.callReplicas(append(cluster.ListRegionNodes(cluster.GetNode(self).Region), self), request, done)
		} else {
			done(statuses)
		}
	})
}

func (a *attempt) isOverdue() bool { return a.config.Clock.GetElapsed() >= a.deadline }

// pollCell repeats request until its statuses satisfy isDone, the cell has decided the merge, or the deadline has
// passed.
func (a *attempt) pollCell(
	request replica.MergeRequest, isDone func(replicaStatuses) bool, done func(replicaStatuses),
) {
	startedAt := a.config.Clock.GetElapsed()
	var poll func()
	poll = func() {
		a.callCell(request, func(statuses replicaStatuses) {
			if isDone(statuses) || isDecided(statuses) || a.isOverdue() {
				done(statuses)
			} else {
				a.config.Loop.PostAfter(max(pollInterval, (a.config.Clock.GetElapsed()-startedAt)/8), poll)
			}
		})
	}
	poll()
}

func isOpen(statuses replicaStatuses) bool { return statuses.getPhase() == cell.MergeOpen }

func isDecided(statuses replicaStatuses) bool { return statuses.getPhase() >= cell.MergeAborted }

func isSaved(statuses replicaStatuses) bool {
	return statuses.isTrueOfAll(func(status replica.MergeStatus) bool { return status.IsSaved })
}

// runStep is pollCell, and aborts the merge unless isDone holds in the end. action completes "cell N did not".
func (a *attempt) runStep(
	request replica.MergeRequest, action string, isDone func(replicaStatuses) bool, next func(replicaStatuses),
) {
	a.pollCell(request, isDone, func(statuses replicaStatuses) {
		if isDone(statuses) {
			next(statuses)
		} else {
			a.settleMerge(newUnavailableError("cell %d did not %s", request.Cell, action))
		}
	})
}

// planMerge starts to remove the boundary at key. Nothing is frozen unless the merge is likely to succeed.
func (a *attempt) planMerge(key []byte, isAutomatic bool, authorID uint32) {
	planned, err := policy.PlanMerge(a.config.GetDirectory(), key)
	if err == nil && planned.Right != a.ledID {
		err = newUnavailableError("the directory does not have cell %d at key %q", a.ledID, key)
	}
	if err == nil {
		a.merge = *planned
	}
	a.merge.IsAutomatic = isAutomatic
	a.merge.AuthorID = authorID
	if err != nil {
		a.finishAttempt(err)
		return
	}
	startedAt := a.config.Clock.GetElapsed()
	a.callCell(a.newRequest(a.merge.Left, 0), func(left replicaStatuses) {
		a.callCell(a.newRequest(a.merge.Right, 0), func(right replicaStatuses) {
			if err := a.checkReplicas(left, right); err != nil {
				a.finishAttempt(err)
				return
			}
			a.leftLeader = left.findLeader()
			a.checkDuration = a.config.Clock.GetElapsed() - startedAt
			a.exportCell(a.finishAttempt, func([]byte) { a.beginMerge() })
		})
	})
}

// checkReplicas requires all replicas of both cells. Each one of the right cell has then applied its splits, and so
// keeps the keys of its children until they are saved, even if it is deleted.
func (a *attempt) checkReplicas(left, right replicaStatuses) *cutlinev1.Error {
	if err := cmp.Or(checkCellReplicas(a.merge.Left, left), checkCellReplicas(a.merge.Right, right)); err != nil {
		return err
	}
	if !directory.AreLostIntervalsEqual(left[left.findLeader()].LostIntervals, right[right.findLeader()].LostIntervals) {
		return policy.NewSeparateRecoveryError(a.merge.Left, a.merge.Right)
	}
	return a.checkPlacement(left, right)
}

// checkPlacement requires that the keys of the right cell lose no region and no boundary that a rule needs. It uses
// the memberships of the leaders, because the directory may lack moves.
func (a *attempt) checkPlacement(left, right replicaStatuses) *cutlinev1.Error {
	cluster := a.config.GetRoutedDirectory()
	leftRegions := cluster.ListRegions(left[left.findLeader()].Membership.ListReplicas())
	for _, region := range cluster.ListRegions(right[right.findLeader()].Membership.ListReplicas()) {
		if !slices.Contains(leftRegions, region) {
			return newUnavailableError("cell %d has no replica in region %q yet, unlike cell %d", a.merge.Left, region, a.merge.Right)
		}
	}
	return policy.CheckBoundaryRemoval(cluster.Rules, a.merge.Keys.Start)
}

func checkCellReplicas(id directory.GroupID, statuses replicaStatuses) *cutlinev1.Error {
	obstacle := "has no leader, or a replica that does not answer"
	isReady := statuses.isTrueOfAll(func(status replica.MergeStatus) bool {
		obstacle = cmp.Or(status.Obstacle, obstacle)
		return status.Obstacle == ""
	})
	if !isReady {
		return newUnavailableError("cell %d %s", id, obstacle)
	}
	return nil
}

// exportCell has a timeout, because scans or a stalled disk can occupy the workers while the cell is frozen.
func (a *attempt) exportCell(fail func(*cutlinev1.Error), next func(export []byte)) {
	state := a.getCellState(a.ledID)
	if state.isExporting {
		fail(newUnavailableError("cell %d is still reading its history for an earlier attempt", a.merge.Right))
		return
	}
	state.isExporting = true
	maxBytes := maxExportBytes
	if a.merge.IsAutomatic {
		maxBytes = maxAutomaticExportBytes
	}
	isPending := true
	finish := func(export []byte, err *cutlinev1.Error) {
		if isPending && err != nil {
			fail(err)
		} else if isPending {
			next(export)
		}
		isPending = false
	}
	a.config.Loop.PostAfter(attemptTimeout, func() {
		finish(nil, newUnavailableError("cell %d did not read its history in time", a.merge.Right))
	})
	a.config.Replicas.ExportCell(a.merge.Right, maxBytes, func(export []byte, err *cutlinev1.Error) {
		a.config.Loop.Post(func() {
			state.isExporting = false
			finish(export, err)
		})
	})
}

// beginMerge is step 1. If its result is lost, checkCells cancels the merge.
func (a *attempt) beginMerge() {
	change := state.PlacementChange{BeginMerge: new(a.merge)}
	a.config.ChangePlacement(change, rootTimeout, func(cluster *directory.Directory, err error) {
		a.config.Loop.Post(func() {
			if err != nil {
				a.finishAttempt(cutlinev1.ConvertError(err))
			} else if open := cluster.FindOpenMerge(a.ledID); open == nil || open.Right != a.ledID {
				a.finishAttempt(newUnavailableError("the merge of cell %d was cancelled", a.ledID))
			} else {
				a.merge = *open
				a.freezeCell()
			}
		})
	})
}

// freezeCell is step 2. The directory of a delayed step 1 may have given this attempt the merge of a later leader, so
// only the attempt whose entry has frozen the cell continues.
func (a *attempt) freezeCell() {
	a.config.Logger.Info("starting a merge",
		"cell", a.merge.Right, "into", a.merge.Left, "is_automatic", a.merge.IsAutomatic)
	a.deadline = a.config.Clock.GetElapsed() + attemptTimeout + timeoutPerCheck*a.checkDuration
	a.runStep(a.newRequest(a.merge.Right, cell.FreezeStep), "freeze", isOpen, func(own replicaStatuses) {
		if !own[a.config.Endpoint.GetNodeID()].HasProposedFreeze {
			a.finishAttempt(newUnavailableError("another leader of cell %d coordinates its merge", a.merge.Right))
			return
		}
		a.canExcludeCommit = true
		a.exportCell(a.settleMerge, a.stageExport)
	})
}

// stageExport is steps 3 and 4. The export is sent once.
func (a *attempt) stageExport(export []byte) {
	const action = "save the merge on every replica"
	stage := a.newRequest(a.merge.Left, cell.StageStep)
	stage.Export = export
	a.callCell(stage, func(replicaStatuses) {
		a.runStep(a.newRequest(a.merge.Right, 0), action, isSaved, func(right replicaStatuses) {
			a.runStep(a.newRequest(a.merge.Left, 0), action, isSaved, func(left replicaStatuses) { a.commitMerge(left, right) })
		})
	})
}

// commitMerge is step 5. Rules and memberships may have changed since step 1.
func (a *attempt) commitMerge(left, right replicaStatuses) {
	if err := a.checkPlacement(left, right); err != nil {
		a.settleMerge(err)
		return
	}
	a.canExcludeCommit = false
	commit := a.newRequest(a.merge.Left, cell.CommitStep)
	commit.MembershipGeneration = left[left.findLeader()].Membership.Generation
	isCommitted := func(statuses replicaStatuses) bool { return statuses.getPhase() == cell.MergeCommitted }
	a.runStep(commit, "commit the merge", isCommitted, func(replicaStatuses) { a.finishMerge(cell.MergeCommitted) })
}

// settleMerge aborts the merge unless it has committed. If that times out, checkCells repeats it.
func (a *attempt) settleMerge(failure *cutlinev1.Error) {
	a.failure = failure
	a.deadline = a.config.Clock.GetElapsed() + attemptTimeout
	isRight := a.ledID == a.merge.Right
	isFrozen := func(statuses replicaStatuses) bool { return isRight && isOpen(statuses) }
	a.pollCell(a.newRequest(a.ledID, cell.AbortStep), isFrozen, func(own replicaStatuses) {
		switch cluster := a.config.GetDirectory(); {
		case !isFrozen(own):
			a.finishMerge(own.getPhase())
		case cluster.HasCommittedMerge(&a.merge):
			a.finishMerge(cell.MergeCommitted)
		case cluster.HasCancelledMerge(&a.merge):
			a.resumeCell()
		case a.canExcludeCommit:
			// If this abort is lost, the left cell drops the staged merge after abandonedTimeout.
			a.callCell(a.newRequest(a.merge.Left, cell.AbortStep), func(replicaStatuses) { a.resumeCell() })
		default:
			a.pollCell(a.newRequest(a.merge.Left, cell.AbortStep), isDecided, a.followLeftCell)
		}
	})
}

func (a *attempt) followLeftCell(left replicaStatuses) {
	if phase := left.getPhase(); phase == cell.MergeAborted {
		a.resumeCell()
	} else {
		a.finishMerge(phase)
	}
}

func (a *attempt) resumeCell() {
	a.pollCell(a.newRequest(a.merge.Right, cell.ResumeStep), isDecided, func(own replicaStatuses) {
		a.finishMerge(own.getPhase())
	})
}

// finishMerge passes phase on, if it is a decision.
func (a *attempt) finishMerge(phase cell.MergePhase) {
	switch phase {
	case cell.MergeCommitted:
		a.config.OnCommit(a.merge.GetMergedCell())
		a.finishAttempt(nil)
	case cell.MergeAborted:
		a.config.Logger.Info("aborted a merge", "cell", a.merge.Right, "into", a.merge.Left, "cause", a.failure.GetMessage())
		change := state.PlacementChange{CancelMerge: a.merge.ID}
		a.config.ChangePlacement(change, rootTimeout, func(*directory.Directory, error) {
			a.config.Loop.Post(func() { a.finishAttempt(a.failure) })
		})
	default:
		a.finishAttempt(a.failure)
	}
}
