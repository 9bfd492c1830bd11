package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/internal/control/provision"
	"github.com/muralto/cutline/internal/tools/devcluster"
)

// The measured time consists of these phases.
const (
	baselineSeconds = 5
	reactionSeconds = 5
	steadySeconds   = 10
	faultEndSecond  = baselineSeconds + reactionSeconds + steadySeconds
)

const (
	// otherCellsRate is the rate of small puts to all cells but the first, together.
	otherCellsRate  = 2000
	stalledCellRate = 2000
)

// cellIsolation has a client for the first cell, and one for other cells. Both use the leader of the first cell.
type cellIsolation struct {
	*environment
	affected, others *putSender
}

// measureHotCell offers loadFactor times its capacity to one key, so that no split can divide the load.
func measureHotCell(ctx context.Context, e *environment) (string, error) {
	return e.runCellIsolation(ctx, func(c *cellIsolation) (string, error) {
		capacity, _ := e.measurePutCapacity([]*putSender{c.affected})
		summary, err := c.measureOtherCells(ctx, cmp.Or(e.loadFactor, defaultLoadFactor)*capacity, nil)
		return fmt.Sprintf("capacity_per_s=%.0f %s", capacity, summary), err
	})
}

// measureStalledCell pauses both followers of the first cell.
func measureStalledCell(ctx context.Context, e *environment) (string, error) {
	return e.runCellIsolation(ctx, func(c *cellIsolation) (string, error) {
		return c.measureOtherCells(ctx, stalledCellRate, e.status.Cells[0].Replicas[1:])
	})
}

func (e *environment) runCellIsolation(ctx context.Context, run func(*cellIsolation) (string, error)) (string, error) {
	e.maxNodeCount = e.regionNodeCount
	e.configureCluster = func(config *devcluster.Config) { config.NodesPerRegion = e.regionNodeCount }
	if err := e.startCluster(ctx, provision.Plan{}); err != nil {
		return "", err
	}
	first := e.status.Cells[0]
	isolation := &cellIsolation{
		environment: e,
		affected:    &putSender{value: buildValue(e.valueBytes), keys: [][]byte{buildCellKey(first)}},
		others:      &putSender{value: buildValue(128)},
	}
	for _, sender := range []*putSender{isolation.affected, isolation.others} {
		store, err := client.New(client.Config{Endpoints: e.cluster.ListEndpoints(first.Leader)})
		if err != nil {
			return "", err
		}
		defer func() { _ = store.Close() }()
		sender.store = store
	}
	return run(isolation)
}

func buildCellKey(cell *cutlinev1.CellStatus) []byte { return slices.Concat(cell.Start, []byte{0}) }

// measureOtherCells pauses pausedNodes after the baseline, and then offers rate puts per second to the first
// cell. It measures the cells that keep a majority.
func (c *cellIsolation) measureOtherCells(ctx context.Context, rate float64, pausedNodes []string) (string, error) {
	isPaused := func(name string) bool { return slices.Contains(pausedNodes, name) }
	for _, cell := range c.status.Cells[1:] {
		if 2*len(slices.DeleteFunc(slices.Clone(cell.Replicas), isPaused)) > len(cell.Replicas) {
			c.others.keys = append(c.others.keys, buildCellKey(cell))
		}
	}
	if len(c.others.keys) == 0 {
		return "", fmt.Errorf("no other cell keeps a majority with -nodes %d and -cells %d", c.regionNodeCount, c.cellCount)
	}
	used, err := c.measureUsage(ctx, func() (err error) {
		start := time.Now()
		faultStart := start.Add(baselineSeconds * time.Second)
		var running sync.WaitGroup
		running.Go(func() { c.others.runOpenLoop(ctx, start, slices.Repeat([]float64{otherCellsRate}, faultEndSecond)) })
		running.Go(func() {
			c.affected.runOpenLoop(ctx, faultStart, slices.Repeat([]float64{rate}, reactionSeconds+steadySeconds))
		})
		sleepUntil(ctx, faultStart)
		for _, name := range pausedNodes {
			err = errors.Join(err, c.cluster.PauseNode(name))
		}
		sleepUntil(ctx, start.Add(faultEndSecond*time.Second))
		for _, name := range pausedNodes {
			err = errors.Join(err, c.cluster.ResumeNode(name))
		}
		running.Wait()
		return errors.Join(err, ctx.Err())
	})
	if err != nil {
		return "", err
	}
	others := []*putSender{c.others}
	// The first second includes the connection, and puts of the last one may meet the fault.
	before := mergeSeconds(others, 1, baselineSeconds-1)
	reaction := mergeSeconds(others, baselineSeconds, baselineSeconds+reactionSeconds)
	steady := mergeSeconds(others, baselineSeconds+reactionSeconds, faultEndSecond)
	affected := mergeSeconds([]*putSender{c.affected}, reactionSeconds, reactionSeconds+steadySeconds)
	return fmt.Sprintf("cell_goodput_per_s=%d p99_before_ms=%.1f p99_reaction_ms=%.1f p99_steady_ms=%.1f "+
		"failed=%d elections=%d",
		affected.completedCount/steadySeconds, getQuantile(before.served, 0.99), getQuantile(reaction.served, 0.99),
		getQuantile(steady.served, 0.99), reaction.failedCount+steady.failedCount, used.electionCount), nil
}
