package node

import (
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/control/merge"
	"github.com/muralto/cutline/internal/frontend/gateway"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/platform/executor"
	"github.com/muralto/cutline/internal/root"
	"github.com/muralto/cutline/internal/root/state"
)

func (n *Node) startMergeService() {
	n.Merges = merge.Start(merge.Config{
		Endpoint: n.endpoint, Replicas: n.Replicas, Clock: n.clock, Loop: n.controlLoop, Logger: n.config.Logger,
		GetDirectory: n.GetDirectory, GetRoutedDirectory: n.Gateway.GetRoutedDirectory,
		ChangePlacement: func(change state.PlacementChange, timeout time.Duration, done func(*directory.Directory, error)) {
			n.changePlacement(change, timeout, func(result root.PlacementResult, err error) { done(result.Directory, err) })
		},
		OnCommit: func(merged directory.MergedCell) { n.Gateway.AddHints([]gateway.Hint{gateway.NewMergeHint(merged)}) },
		ListBoundaries: func(keys keyspace.Range, timeout time.Duration, done func([][]byte, error)) {
			n.Gateway.SurveyCells(keys, 0, timeout, func(survey gateway.CellSurvey, err error) { done(survey.Boundaries, err) })
		},
	})
	executor.RepeatAligned(n.controlLoop, n.clock, membershipReportInterval, 0, n.removeMergedReplicas)
}

// RequestMerge serves the MergeCell call of the API.
func (n *Node) RequestMerge(
	authorID uint32, key []byte, timeout time.Duration, done func(*cutlinev1.MergeCellResponse, error),
) {
	n.Merges.MergeCell(authorID, key, timeout, func(owner *directory.Cell, err *cutlinev1.Error) {
		if err != nil {
			done(nil, err)
			return
		}
		done(&cutlinev1.MergeCellResponse{CellId: uint64(owner.ID)}, nil)
	})
}

// removeMergedReplicas deletes the replicas of absorbed cells. It runs periodically, because a replica that lags behind
// the split of such a cell still creates it, and waits until it is saved or removed.
func (n *Node) removeMergedReplicas() {
	current := n.GetDirectory()
	if len(current.MergedCells) == 0 {
		return
	}
	for _, group := range n.Host.ListGroups() {
		id := group.GetID()
		if current.Cells[current.FindCellIndex(n.Replicas.GetRange(id).Start)].ID == id {
			continue
		}
		if merged := current.FindMergedCell(id); merged != nil {
			group.ObserveMembership(merged.GetFinalMembership())
		}
	}
}
