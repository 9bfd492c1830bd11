package main

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/client/bulk"
	"github.com/muralto/cutline/internal/control/provision"
)

const (
	snapshotValueBytes = 256
	// The main job has as many writes per core.
	snapshotWritesPerCore = 20_000
	// Readers move to the latest cut once in each snapshotRefreshInterval.
	snapshotRefreshInterval = 250 * time.Millisecond
	snapshotBatchCount      = 256
	snapshotScanRowCount    = 10
)

// snapshotLoad is a region with skewed writes, and a client for each core.
type snapshotLoad struct {
	*environment
	clients []*client.Client
	recent  atomic.Pointer[client.Cut]
}

// readMode is one kind of read. read returns the number of reads that it has made.
type readMode struct {
	name string
	read func(ctx context.Context, store *client.Client) (int, error)
}

func formatSnapshotKey(index int64) []byte {
	return strconv.AppendInt([]byte("r00/snapshot/"), 1_000_000_000+index, 10)
}

// chooseKey follows a Zipf distribution with exponent 1, whose hot keys are spread over all cells.
func (l *snapshotLoad) chooseKey() []byte {
	const prime = 2_654_435_761
	rank := int64(math.Exp(rand.Float64() * math.Log(float64(l.keyCount))))
	return formatSnapshotKey(rank * prime % l.keyCount)
}

// measureSnapshotGets compares the saturated rates of current gets, and of gets at a recent cut and time.
func measureSnapshotGets(ctx context.Context, e *environment) (string, error) {
	load := &snapshotLoad{environment: e}
	newMode := func(name string, getSnapshot func() *cutlinev1.Snapshot) readMode {
		return readMode{name, func(_ context.Context, store *client.Client) (int, error) {
			operationType := cutlinev1.OperationType_OPERATION_TYPE_SNAPSHOT_GET
			encoded, _ := getSnapshot().MarshalVT()
			if len(encoded) == 0 {
				operationType = cutlinev1.OperationType_OPERATION_TYPE_GET
			}
			return snapshotBatchCount, load.runBatch(store, operationType, encoded, snapshotBatchCount)
		}}
	}
	return load.measureModes(ctx, snapshotWritesPerCore, 8, []readMode{
		newMode("current", func() *cutlinev1.Snapshot { return nil }),
		newMode("at_cut", func() *cutlinev1.Snapshot {
			return &cutlinev1.Snapshot{Selector: &cutlinev1.Snapshot_Cut{Cut: load.recent.Load().Number}}
		}),
		newMode("at_time", func() *cutlinev1.Snapshot {
			return &cutlinev1.Snapshot{Selector: &cutlinev1.Snapshot_AsOf{AsOf: load.recent.Load().Watermark}}
		}),
	})
}

// measureCutScaling measures blocking gets and small scans in a region of three nodes, and then in one of -nodes.
func measureCutScaling(ctx context.Context, e *environment) (string, error) {
	var summaries []string
	for _, regionNodeCount := range []int{nodeCount, e.regionNodeCount} {
		load := &snapshotLoad{environment: &environment{settings: e.settings}}
		load.regionNodeCount = regionNodeCount
		getRecentCut := func() client.Snapshot { return client.AtCut(load.recent.Load().Number) }
		summary, err := load.measureModes(ctx, snapshotWritesPerCore/20, 32, []readMode{
			load.newScanMode("scans_at_cut", getRecentCut),
			load.newScanMode("scans_at_latest", client.LatestCut),
			load.newScanMode("scans_at_time", func() client.Snapshot { return client.AsOf(load.recent.Load().Watermark) }),
			{"gets_at_cut", func(ctx context.Context, store *client.Client) (int, error) {
				_, err := store.Get(ctx, string(load.chooseKey()), client.AtSnapshot(getRecentCut()))
				return 1, err
			}},
		})
		if err := errors.Join(err, load.stopCluster(err != nil)); err != nil {
			return "", err
		}
		summaries = append(summaries, summary)
	}
	return strings.Join(summaries, "; "), nil
}

func (l *snapshotLoad) newScanMode(name string, getSnapshot func() client.Snapshot) readMode {
	return readMode{name, func(ctx context.Context, store *client.Client) (int, error) {
		first := rand.Int64N(l.keyCount - snapshotScanRowCount)
		keys := client.Between(string(formatSnapshotKey(first)), string(formatSnapshotKey(first+snapshotScanRowCount)))
		rowCount := 0
		err := store.ScanBorrowing(ctx, keys, getSnapshot(), func(*cutlinev1.Row) bool {
			rowCount++
			return true
		})
		if err == nil && rowCount != snapshotScanRowCount {
			err = fmt.Errorf("a scan of %v returned %d rows; expected %d", keys, rowCount, snapshotScanRowCount)
		}
		return 1, err
	}}
}

// runBatch runs operationCount concurrent operations on random keys, all of which exist.
func (l *snapshotLoad) runBatch(
	store *client.Client, operationType cutlinev1.OperationType, value []byte, operationCount int,
) error {
	var pending sync.WaitGroup
	var failure atomic.Pointer[error]
	pending.Add(operationCount)
	checkResult := func(result *cutlinev1.Result) {
		hasRow := len(result.Row.GetValue()) == snapshotValueBytes && result.Row.Revision <= result.Revision
		if result.Error != nil || !hasRow && !operationType.IsWrite() {
			failure.Store(new(fmt.Errorf("%v returned {%v}", operationType, result)))
		}
		pending.Done()
	}
	operations := make([]cutlinev1.Operation, operationCount)
	for index := range operations {
		operations[index] = cutlinev1.Operation{Type: operationType, Key: l.chooseKey(), Value: value}
		store.SubmitBorrowing(&operations[index], store.GetTimeout(), checkResult)
	}
	pending.Wait()
	if err := failure.Load(); err != nil {
		return *err
	}
	return nil
}

// startRegion starts the cluster, loads its keys and connects l.clients.
func (l *snapshotLoad) startRegion(ctx context.Context) error {
	l.useRegionNodeCount()
	l.cpusPerNode = max(1, l.cpusPerNode)
	coreCount := l.regionNodeCount * l.cpusPerNode
	l.keyCount = int64(scalingKeysPerCore * coreCount)
	l.cellCount = 1
	spec, err := l.readWorkload(l.workloadPath)
	if err != nil {
		return err
	}
	plan := provision.Plan{Workload: spec}
	for index := int64(1); index < int64(scalingCellsPerCore*coreCount); index++ {
		plan.SplitKeys = append(plan.SplitKeys, formatSnapshotKey(index*scalingKeysPerCore/scalingCellsPerCore))
	}
	if err := l.startCluster(ctx, plan); err != nil {
		return err
	}
	for index := range coreCount {
		endpoints, first := l.cluster.ListEndpoints(), index%l.regionNodeCount
		connected, err := client.New(client.Config{Endpoints: slices.Concat(endpoints[first:], endpoints[:first])})
		if err != nil {
			return err
		}
		l.clients = append(l.clients, connected)
	}
	_, err = bulk.WriteRows(ctx, l.client, func(yield func(key, value []byte) bool) {
		value := make([]byte, snapshotValueBytes)
		for index := int64(0); index < l.keyCount && yield(formatSnapshotKey(index), value); index++ {
		}
	}, bulk.WriteOptions{})
	if err != nil {
		return err
	}
	loaded, err := l.client.FindCut(ctx, l.client.GetHighestRevision())
	l.recent.Store(&loaded)
	return errors.Join(err, l.pinGenerator(ctx))
}

// measureModes runs readerCount readers on each client for each of modes in turn.
func (l *snapshotLoad) measureModes(
	ctx context.Context, writesPerCore, readerCount int, modes []readMode,
) (string, error) {
	defer func() {
		for _, connected := range l.clients {
			_ = connected.Close()
		}
	}()
	if err := l.startRegion(ctx); err != nil {
		return "", err
	}
	figures := []string{fmt.Sprintf("nodes=%d, per second:", l.regionNodeCount)}
	for _, mode := range modes {
		readCount, writeCount, err := l.runMode(ctx, writesPerCore, readerCount, mode)
		if err != nil {
			return "", fmt.Errorf("measure %s: %w", mode.name, err)
		}
		seconds := l.duration.Seconds()
		figures = append(figures,
			fmt.Sprintf("%s=%.0f (writes=%.0f)", mode.name, float64(readCount)/seconds, float64(writeCount)/seconds))
	}
	return strings.Join(figures, " "), nil
}

func (l *snapshotLoad) runMode(
	ctx context.Context, writesPerCore, readerCount int, mode readMode,
) (readCount, writeCount int64, _ error) {
	// Each of writerCount writers of a client sends a batch in each writeInterval.
	const writerCount, writeInterval = 20, 100 * time.Millisecond
	var tasks errgroup.Group
	var reads, writes atomic.Int64
	startAt := time.Now()
	endAt := startAt.Add(l.duration)
	repeatTask := func(interval time.Duration, task func() error) {
		tasks.Go(func() (err error) {
			for dueAt := startAt.Add(rand.N(interval + 1)); err == nil && time.Now().Before(endAt); dueAt = dueAt.Add(interval) {
				time.Sleep(time.Until(dueAt))
				err = task()
			}
			return err
		})
	}
	repeatTask(snapshotRefreshInterval, func() error {
		latest, err := l.client.GetLatestCut(ctx)
		l.recent.Store(&latest)
		return err
	})
	value := make([]byte, snapshotValueBytes)
	batchCount := writesPerCore / writerCount / int(time.Second/writeInterval)
	for _, store := range l.clients {
		for range writerCount {
			repeatTask(writeInterval, func() error {
				writes.Add(int64(batchCount))
				return l.runBatch(store, cutlinev1.OperationType_OPERATION_TYPE_PUT, value, batchCount)
			})
		}
		for range readerCount {
			repeatTask(0, func() error {
				count, err := mode.read(ctx, store)
				reads.Add(int64(count))
				return err
			})
		}
	}
	err := tasks.Wait()
	return reads.Load(), writes.Load(), err
}
