package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/internal/tools/bench"
)

// regionRecovery recovers the source region of startMirrorCluster from its mirrors.
type regionRecovery struct {
	*environment
	// survivor uses only the mirror region.
	survivor *client.Client
	figures  []string
}

// measureRecovery kills the source region in the middle of the workload, with its majority of the root.
func measureRecovery(ctx context.Context, e *environment) (string, error) {
	spec, err := e.startMirrorCluster(ctx)
	if err != nil {
		return "", err
	}
	if err := e.setMirror(ctx, mirrorRegion); err != nil {
		return "", err
	}
	survivor, err := client.New(client.Config{Endpoints: e.cluster.ListEndpoints(mirrorRegion)})
	if err != nil {
		return "", err
	}
	run := &regionRecovery{environment: e, survivor: survivor}
	var operator errgroup.Group
	_, err = e.runGenerator(ctx, bench.Options{Workload: spec, SkipLoad: true, OnStart: func(start time.Time) {
		operator.Go(func() error {
			sleepUntil(ctx, start.Add(spec.Warmup+spec.Duration/2))
			return run.loseAndRecover(ctx)
		})
	}})
	err = errors.Join(err, operator.Wait(), survivor.Close())
	return strings.Join(run.figures, "; "), err
}

func (r *regionRecovery) addFigure(format string, arguments ...any) {
	r.figures = append(r.figures, fmt.Sprintf(format, arguments...))
}

// loseAndRecover reads one cut from before the loss until the recovery has ended.
func (r *regionRecovery) loseAndRecover(ctx context.Context) error {
	cut, err := r.survivor.GetLatestCut(ctx)
	if err != nil {
		return err
	}
	cell := r.status.Cells[len(r.status.Cells)/2]
	keys := client.Between(string(cell.Start), string(cell.End))
	expected, err := r.survivor.Digest(ctx, keys, client.AtCut(cut.Number))
	if err != nil {
		return err
	}
	sleepUntil(ctx, time.Now().Add(time.Second))
	readCtx, stopReader := context.WithCancel(ctx)
	var reader errgroup.Group
	readCount := 0
	reader.Go(func() error {
		for ; sleepUntil(readCtx, time.Now().Add(pollInterval)); readCount++ {
			actual, err := r.survivor.Digest(ctx, keys, client.AtCut(cut.Number))
			if err != nil || actual != expected {
				return fmt.Errorf("cut %d has digest %v; expected %v (error %w)", cut.Number, actual, expected, err)
			}
		}
		return nil
	})
	err = r.recoverRegion(ctx)
	stopReader()
	err = errors.Join(err, reader.Wait())
	r.addFigure("%d equal reads of an earlier cut", readCount)
	return err
}

func (r *regionRecovery) killSourceRegion() (err error) {
	for _, stopNode := range []func(string) error{r.cluster.PauseNode, r.cluster.KillNode} {
		for _, node := range r.cluster.ListNodes()[:nodeCount] {
			err = errors.Join(err, stopNode(node.Name))
			r.removedNodes = append(r.removedNodes, node.Name)
		}
	}
	return err
}

func (r *regionRecovery) recoverRegion(ctx context.Context) error {
	lostAt := time.Now()
	if err := r.killSourceRegion(); err != nil {
		return err
	}
	startedAt := time.Now()
	request := &cutlinev1.RecoverRequest{Target: &cutlinev1.RecoverRequest_Root{Root: true}, AcceptDataLoss: true}
	request.StoppedNodes = slices.Compact(slices.Sorted(slices.Values(r.removedNodes)))
	if _, err := r.survivor.Recover(ctx, request); err != nil {
		return fmt.Errorf("recover the root: %w", err)
	}
	r.addFigure("root after %.1f s", time.Since(startedAt).Seconds())
	request.Target = &cutlinev1.RecoverRequest_Prefix{}
	response, err := r.survivor.Recover(ctx, request)
	if err != nil {
		return fmt.Errorf("recover the cells: %w", err)
	}
	var writers errgroup.Group
	var lostTimes []time.Duration
	for _, group := range response.Groups {
		lostTimes = append(lostTimes, lostAt.Sub(time.UnixMicro(group.LostAfter)).Round(time.Millisecond))
		writers.Go(func() error {
			_, err := r.survivor.Put(ctx, string(group.Start)+"\x01", nil)
			return err
		})
	}
	if err := writers.Wait(); err != nil {
		return err
	}
	r.addFigure("%d cells writable after %.1f s", len(response.Groups), time.Since(startedAt).Seconds())
	slices.Sort(lostTimes)
	r.addFigure("lost time median %v, highest %v", lostTimes[len(lostTimes)/2], slices.Max(lostTimes))
	err = r.waitForStatus(ctx, func(status *cutlinev1.Status) error {
		for _, cell := range status.Cells {
			if len(cell.Replicas) < nodeCount {
				return fmt.Errorf("cell %d has the voters %v", cell.Id, cell.Replicas)
			}
		}
		return nil
	})
	r.addFigure("%d voters each after %.1f s", nodeCount, time.Since(startedAt).Seconds())
	return err
}
