package main

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/internal/tools/bench"
)

const idleScanDuration = 5 * time.Second

type scanTotals struct {
	rowCount, byteCount int64
	duration            time.Duration
}

func (t scanTotals) getRowRate() float64 { return float64(t.rowCount) / t.duration.Seconds() }

// scanCells scans the cells in rotation at the latest cut, while shouldStart accepts the
// index of the next scan. The scanners are spread over the nodes.
func (e *environment) scanCells(ctx context.Context, scannerCount int, shouldStart func(scanIndex int) bool) (totals scanTotals, err error) {
	var mutex sync.Mutex
	var scanCount atomic.Int64
	start := time.Now()
	scanners, ctx := errgroup.WithContext(ctx)
	for scanner := range scannerCount {
		scanners.Go(func() error {
			store, err := e.connectClient(scanner)
			if err != nil {
				return err
			}
			var rowCount, byteCount int64
			for err == nil {
				scanIndex := int(scanCount.Add(1)) - 1
				if !shouldStart(scanIndex) {
					break
				}
				cell := e.status.Cells[scanIndex%len(e.status.Cells)]
				err = store.ScanBorrowing(ctx, client.Between(string(cell.Start), string(cell.End)), client.LatestCut(), func(row *cutlinev1.Row) bool {
					rowCount, byteCount = rowCount+1, byteCount+int64(len(row.Key)+len(row.Value))
					return true
				})
			}
			mutex.Lock()
			defer mutex.Unlock()
			totals.rowCount, totals.byteCount = totals.rowCount+rowCount, totals.byteCount+byteCount
			return errors.Join(err, store.Close())
		})
	}
	err = scanners.Wait()
	totals.duration = time.Since(start)
	return totals, err
}

// connectClient returns a client that prefers the node at index, modulo nodeCount.
func (e *environment) connectClient(index int) (*client.Client, error) {
	endpoints := e.cluster.ListEndpoints()
	return client.New(client.Config{Endpoints: append(endpoints[index%nodeCount:], endpoints[:index%nodeCount]...)})
}

func measureScans(ctx context.Context, e *environment) (string, error) {
	spec, err := e.startWorkload(ctx, e.workloadPath)
	if err != nil {
		return "", err
	}
	spec.Scans, spec.Duration = nil, spec.Duration/2
	without, err := e.runGenerator(ctx, bench.Options{Workload: spec, SkipLoad: true})
	if err != nil {
		return "", err
	}

	var loaded, idle scanTotals
	var isFinished atomic.Bool
	var scans errgroup.Group
	scans.Go(func() (err error) {
		loaded, err = e.scanCells(ctx, e.scannerCount, func(int) bool { return !isFinished.Load() })
		return err
	})
	with, err := e.runGenerator(ctx, bench.Options{Workload: spec, SkipLoad: true})
	isFinished.Store(true)
	if err := errors.Join(err, scans.Wait()); err != nil {
		return "", err
	}

	end := time.Now().Add(idleScanDuration)
	idleUsage, err := e.measureUsage(ctx, func() (err error) {
		idle, err = e.scanCells(ctx, e.scannerCount, func(int) bool { return time.Now().Before(end) })
		return err
	})
	if err != nil {
		return "", err
	}
	return fmt.Sprintf("rows_per_core_s=%.0f idle_rows_per_s=%.0f loaded_rows_per_s=%.0f write_p99_without_ms=%.1f write_p99_with_ms=%.1f ratio=%.2f",
		float64(idle.rowCount)/idleUsage.cpuSeconds, idle.getRowRate(), loaded.getRowRate(), without.WriteP99, with.WriteP99, with.WriteP99/without.WriteP99), nil
}
