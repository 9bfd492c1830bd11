package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/client/bulk"
	"github.com/muralto/cutline/internal/control/provision"
	"github.com/muralto/cutline/internal/tools/devcluster"
)

const (
	oldCutPrefix = "r00/audit/"
	// oldCutMarker is written once, after the keys, so the first cut with it is the oldest that has them.
	oldCutMarker        = "r00/loaded"
	oldCutValueBytes    = 160
	oldCutBatchRows     = 30
	oldCutBatchInterval = 8 * time.Millisecond
	oldCutSampleCount   = 400
	// oldCutSpan is the number of cuts, from the oldest on, among which first reads choose.
	oldCutSpan = 2000
)

var keptDirectory = flag.String("cluster-directory", "", "keep the cluster of old-cuts here, so that several runs add to one history")

func formatOldCutKey(index int64) string { return fmt.Sprintf("%s%08d", oldCutPrefix, index) }

// measureOldCuts overwrites the keys of one cell for the duration, while the nodes write a history file
// on every tick. It then times reads at the oldest and at the latest cut, in turn.
func measureOldCuts(ctx context.Context, e *environment) (string, error) {
	e.configureCluster = func(config *devcluster.Config) {
		config.ServerArguments = append(config.ServerArguments, "--flush-size", "8KiB")
		if *keptDirectory != "" {
			config.Directory = *keptDirectory
		}
	}
	if err := e.startCluster(ctx, provision.Plan{}); err != nil {
		return "", err
	}
	oldest, err := e.loadOldCutKeys(ctx)
	if err == nil {
		err = e.overwriteOldCutKeys(ctx)
	}
	if err != nil {
		return "", err
	}
	latest, err := e.client.FindCut(ctx, time.Now().UnixMicro())
	if err != nil {
		return "", err
	}
	fileCount, err := e.cluster.ListNodes()[0].ReadMetric(ctx, "cutline_history_files")
	figures := []string{fmt.Sprintf("history_files=%.0f cuts=%d; median µs at the latest cut, the oldest, and an old one that was not read before", fileCount, latest.Number-oldest)}
	unreadCuts := rand.Perm(int(min(oldCutSpan, latest.Number-oldest)))
	for _, rowCount := range []int64{1, min(200, e.keyCount), e.keyCount} {
		var durations [3][]time.Duration
		for sample := 0; sample < oldCutSampleCount && err == nil; sample++ {
			unreadCuts = append(unreadCuts[1:], unreadCuts[0])
			first := rand.Int64N(e.keyCount - rowCount + 1)
			for index, snapshot := range []client.Snapshot{client.LatestCut(), client.AtCut(oldest), client.AtCut(oldest + uint64(unreadCuts[0]))} {
				startTime := time.Now()
				err = errors.Join(err, e.readOldCutRows(ctx, first, rowCount, snapshot))
				durations[index] = append(durations[index], time.Since(startTime))
			}
		}
		if err != nil {
			return "", err
		}
		figure := fmt.Sprintf("%d rows:", rowCount)
		for _, samples := range durations {
			slices.Sort(samples)
			figure += fmt.Sprint(" ", samples[len(samples)/2].Microseconds())
		}
		figures = append(figures, figure)
	}
	return strings.Join(figures, "; "), nil
}

// loadOldCutKeys writes the keys unless an earlier run has, and returns the oldest cut that has them.
func (e *environment) loadOldCutKeys(ctx context.Context) (cutNumber uint64, _ error) {
	marker, err := e.client.Get(ctx, oldCutMarker)
	if errors.Is(err, client.ErrNotFound) {
		_, err = bulk.WriteRows(ctx, e.client, func(yield func(key, value []byte) bool) {
			for index := int64(0); index < e.keyCount && yield([]byte(formatOldCutKey(index)), make([]byte, oldCutValueBytes)); index++ {
			}
		}, bulk.WriteOptions{})
		if err == nil {
			marker.Revision, err = e.client.Put(ctx, oldCutMarker, nil)
		}
	}
	if err != nil {
		return 0, err
	}
	oldest, err := e.client.FindCut(ctx, marker.Revision)
	return oldest.Number, err
}

// overwriteOldCutKeys uses few requests with a short timeout, because a flush is at least as large as the retry results.
func (e *environment) overwriteOldCutKeys(ctx context.Context) (err error) {
	for endTime := time.Now().Add(e.duration); err == nil && time.Now().Before(endTime); sleepUntil(ctx, time.Now().Add(oldCutBatchInterval)) {
		var batch []byte
		for first, offset := rand.Int64N(e.keyCount), int64(0); offset < min(oldCutBatchRows, e.keyCount-first); offset++ {
			batch = cutlinev1.AppendBatchRow(batch, []byte(formatOldCutKey(first+offset)), make([]byte, oldCutValueBytes), 0)
		}
		writeCtx, cancel := context.WithTimeout(ctx, 3*time.Second)
		_, err = e.client.WriteRowBatch(writeCtx, batch)
		cancel()
	}
	return err
}

// readOldCutRows gets one key, or scans several.
func (e *environment) readOldCutRows(ctx context.Context, first, expectedCount int64, snapshot client.Snapshot) error {
	if expectedCount == 1 {
		_, err := e.client.Get(ctx, formatOldCutKey(first), client.AtSnapshot(snapshot))
		return err
	}
	var rowCount int64
	err := e.client.ScanBorrowing(ctx, client.Between(formatOldCutKey(first), formatOldCutKey(first+expectedCount)), snapshot, func(*cutlinev1.Row) bool {
		rowCount++
		return true
	})
	if err == nil && rowCount != expectedCount {
		return fmt.Errorf("a scan at %v returned %d rows; expected %d", snapshot, rowCount, expectedCount)
	}
	return err
}
