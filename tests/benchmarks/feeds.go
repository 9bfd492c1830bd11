package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/internal/tools/workload"
)

var (
	watchCount       = flag.Int("watches", 10_000, "watches of watch; their ranges divide the keys evenly")
	watchClientCount = flag.Int("watch-clients", 100, "clients that share the watches")
	isWatchRemote    = flag.Bool("watch-remote", false, "make each node read its watches from the replicas of the next node")
	feedRoundCount   = flag.Int("rounds", 1, "repetitions of the measurement of feed and watch")
	feedInFlight     = flag.Int("in-flight", 0, "requests that feed and watch keep outstanding; 0 selects an open loop")
)

// deliveryRecorder measures the time from the revision of a write, which is when its leader proposed
// it, to its arrival. The nodes share the clock of this process.
type deliveryRecorder struct {
	mutex     sync.Mutex
	histogram *hdrhistogram.Histogram
	// Writes with revisions in [start, end) count.
	start, end *atomic.Int64
}

func newDeliveryRecorder(start, end *atomic.Int64) *deliveryRecorder {
	return &deliveryRecorder{histogram: hdrhistogram.New(1, time.Minute.Microseconds(), 2), start: start, end: end}
}

func (r *deliveryRecorder) addChanges(changes []client.Change) {
	now, start, end := time.Now().UnixMicro(), r.start.Load(), r.end.Load()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for index := range changes {
		if revision := changes[index].Revision; revision >= start && revision < end {
			_ = r.histogram.RecordValue(min(max(now-revision, 1), r.histogram.HighestTrackableValue())) // It is within the bounds.
		}
	}
}

func (r *deliveryRecorder) formatSummary(duration time.Duration) string {
	return fmt.Sprintf("delivered_per_s=%.0f delivery_p50_ms=%.1f delivery_p99_ms=%.1f", float64(r.histogram.TotalCount())/duration.Seconds(),
		float64(r.histogram.ValueAtPercentile(50))/1000, float64(r.histogram.ValueAtPercentile(99))/1000)
}

// generatorStartDelay lets "cutline bench" connect before its warm-up.
const generatorStartDelay = 3 * time.Second

// getConsumerCPUCount returns the share of this process in the CPUs that the nodes leave.
func (e *environment) getConsumerCPUCount() int {
	return max((runtime.NumCPU()-nodeCount*e.cpusPerNode)*3/10, 1)
}

// startFeedWorkload is startWorkload, after which this process leaves most CPUs to the generator.
func (e *environment) startFeedWorkload(ctx context.Context) (*workload.Workload, error) {
	spec, err := e.startWorkload(ctx, e.workloadPath)
	if err == nil && e.cpusPerNode > 0 {
		err = e.pinToLastCPUs(ctx, e.getConsumerCPUCount())
	}
	return spec, err
}

// runMeasuredLoad runs spec, sets the measured interval of delivery, and describes the result. The
// generator is another process, so that the garbage collection of the consumers does not delay it.
func (e *environment) runMeasuredLoad(ctx context.Context, spec *workload.Workload, delivery *deliveryRecorder) (string, error) {
	startTime := time.Now().Add(generatorStartDelay + spec.Warmup)
	delivery.start.Store(startTime.UnixMicro())
	delivery.end.Store(startTime.Add(spec.Duration).UnixMicro())
	arguments := []string{e.binaryPath, "bench", "--skip-load", "--regions", "1", "--workload", e.workloadPath,
		"--endpoints", strings.Join(e.cluster.ListEndpoints(), ","), "--keys", fmt.Sprint(e.keyCount), "--rate", fmt.Sprint(e.rate),
		"--in-flight", fmt.Sprint(*feedInFlight), "--start-at", startTime.Add(-spec.Warmup).Format(time.RFC3339Nano),
		"--warmup", fmt.Sprint(spec.Warmup.Seconds()), "--duration", fmt.Sprint(spec.Duration.Seconds())}
	if e.cpusPerNode > 0 {
		cpus := fmt.Sprintf("%d-%d", e.firstCPU+nodeCount*e.cpusPerNode, e.firstCPU+runtime.NumCPU()-e.getConsumerCPUCount()-1)
		arguments = append([]string{"taskset", "-c", cpus}, arguments...)
	}
	command := exec.CommandContext(ctx, arguments[0], arguments[1:]...)
	var output bytes.Buffer
	command.Stdout, command.Stderr = io.MultiWriter(&output, os.Stdout), os.Stderr
	if err := command.Start(); err != nil {
		return "", err
	}
	sleepUntil(ctx, startTime)
	used, err := e.measureUsage(ctx, func() error {
		sleepUntil(ctx, startTime.Add(spec.Duration))
		return nil
	})
	if err = errors.Join(err, command.Wait()); err != nil {
		return "", err
	}
	var report struct {
		WritesPerSecond float64 `json:"writes_per_s"`
		WriteP99        float64 `json:"write_p99_ms"`
		ErrorCount      int     `json:"error_count"`
	}
	lines := bytes.TrimSpace(output.Bytes())
	if err := json.Unmarshal(lines[bytes.LastIndexByte(lines, '\n')+1:], &report); err != nil {
		return "", fmt.Errorf("decode the result of the generator: %w", err)
	}
	return fmt.Sprintf("writes_per_s=%.0f write_p99_ms=%.1f error_count=%d server_cores=%.2f",
		report.WritesPerSecond, report.WriteP99, report.ErrorCount, used.cpuSeconds/spec.Duration.Seconds()), nil
}

// repeatRounds prints the result of each round, and returns the last.
func repeatRounds(runRound func() (string, error)) (summary string, err error) {
	for round := range *feedRoundCount {
		if summary, err = runRound(); err != nil {
			return "", err
		}
		fmt.Printf("Round %d: %s\n", round+1, summary)
	}
	return summary, nil
}

// feedDigest identifies a sequence of changes.
type feedDigest struct {
	count int
	hash  uint64
}

// readFeed passes the batches of all keys to handleBatch, until that returns false.
func (e *environment) readFeed(ctx context.Context, options client.ChangesOptions, handleBatch func(client.ChangeBatch) bool) (digest feedDigest, _ error) {
	for batch, err := range e.client.Changes(ctx, client.Range{}, options) {
		for index := range batch.Changes {
			change := &batch.Changes[index]
			digest = feedDigest{digest.count + 1, xxh3.HashStringSeed(change.Key, digest.hash^uint64(change.Revision)^change.Cut<<52)}
		}
		if err != nil || !handleBatch(batch) {
			return digest, err
		}
	}
	return digest, nil
}

// lineCounter counts the lines that are written to it.
type lineCounter int

func (c *lineCounter) Write(data []byte) (int, error) {
	*c += lineCounter(bytes.Count(data, []byte{'\n'}))
	return len(data), nil
}

// measureFeed follows all writes of the workload live. It then reads the same cuts again from the
// history, with the Go client and with the command, and requires the same changes.
func measureFeed(ctx context.Context, e *environment) (string, error) {
	spec, err := e.startFeedWorkload(ctx)
	if err != nil {
		return "", err
	}
	return repeatRounds(func() (string, error) {
		first, err := e.client.FindCut(ctx, time.Now().UnixMicro())
		if err != nil {
			return "", err
		}
		delivery := newDeliveryRecorder(new(atomic.Int64), new(atomic.Int64))
		var lastCut atomic.Uint64
		var live feedDigest
		var follower errgroup.Group
		liveCtx, cancel := context.WithCancel(ctx)
		defer cancel()
		follower.Go(func() (err error) {
			live, err = e.readFeed(liveCtx, client.ChangesOptions{FromCut: &first.Number}, func(batch client.ChangeBatch) bool {
				delivery.addChanges(batch.Changes)
				return lastCut.Load() == 0 || batch.CompletedCut < lastCut.Load()
			})
			return err
		})
		load, err := e.runMeasuredLoad(ctx, spec, delivery)
		if err != nil {
			return "", err
		}
		last, err := e.client.FindCut(ctx, time.Now().UnixMicro())
		if err != nil {
			return "", err
		}
		lastCut.Store(last.Number)
		if err := follower.Wait(); err != nil {
			return "", err
		}

		start := time.Now()
		replayed, err := e.readFeed(ctx, client.ChangesOptions{FromCut: &first.Number, ToCut: &last.Number}, func(client.ChangeBatch) bool { return true })
		clientDuration := time.Since(start)
		if err != nil || replayed != live {
			return "", errors.Join(err, fmt.Errorf("the live feed had the changes %+v, and the replay %+v", live, replayed))
		}
		var lineCount lineCounter
		command := exec.CommandContext(ctx, e.binaryPath, "changes", "", "--from-cut", fmt.Sprint(first.Number), "--to-cut", fmt.Sprint(last.Number),
			"--output", "json", "--endpoints", strings.Join(e.cluster.ListEndpoints(), ","))
		command.Stdout, start = &lineCount, time.Now()
		if err := command.Run(); err != nil || int(lineCount) != live.count+int(last.Number-first.Number) {
			return "", errors.Join(err, fmt.Errorf("the command printed %d lines for %d changes in %d cuts", lineCount, live.count, last.Number-first.Number))
		}
		return fmt.Sprintf("%s %s change_count=%d replayed_per_s=%.0f printed_per_s=%.0f", load, delivery.formatSummary(spec.Duration),
			live.count, float64(live.count)/clientDuration.Seconds(), float64(live.count)/time.Since(start).Seconds()), nil
	})
}

// divideKeys returns rangeCount ranges that cover all keys, with equally many of the loaded ones.
func (e *environment) divideKeys(ctx context.Context, rangeCount int) ([]client.Range, error) {
	ranges, keyIndex := []client.Range{{}}, int64(0)
	err := e.client.ScanBorrowing(ctx, client.Range{}, client.AsOf(time.Now().UnixMicro()), func(row *cutlinev1.Row) bool {
		if keyIndex++; keyIndex*int64(rangeCount) > e.keyCount*int64(len(ranges)) && len(ranges) < rangeCount {
			ranges[len(ranges)-1].End = string(row.Key)
			ranges = append(ranges, client.Range{Start: string(row.Key)})
		}
		return true
	})
	return ranges, err
}

// measureWatches runs the workload without watches, and then with watches that receive each write once.
func measureWatches(ctx context.Context, e *environment) (string, error) {
	spec, err := e.startFeedWorkload(ctx)
	if err != nil {
		return "", err
	}
	ranges, err := e.divideKeys(ctx, *watchCount)
	if err != nil {
		return "", err
	}
	return repeatRounds(func() (string, error) {
		without, err := e.runMeasuredLoad(ctx, spec, newDeliveryRecorder(new(atomic.Int64), new(atomic.Int64)))
		if err != nil {
			return "", err
		}
		with, err := e.runWithWatches(ctx, spec, ranges)
		return fmt.Sprintf("without: %s; with %d watches: %s", without, len(ranges), with), err
	})
}

func (e *environment) runWithWatches(ctx context.Context, spec *workload.Workload, ranges []client.Range) (summary string, err error) {
	watchCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	total := newDeliveryRecorder(new(atomic.Int64), new(atomic.Int64))
	var recorders []*deliveryRecorder
	var started sync.WaitGroup
	var watchers errgroup.Group
	var endedAt atomic.Int64
	for clientIndex := range *watchClientCount {
		store, err := e.connectClient(clientIndex)
		if err != nil {
			return "", err
		}
		defer store.Close() //nolint:errcheck // no write is in flight
		delivery := newDeliveryRecorder(total.start, total.end)
		recorders = append(recorders, delivery)
		var options client.WatchOptions
		if *isWatchRemote {
			options.Replica = e.cluster.ListNodes()[(clientIndex+1)%nodeCount].Name
		}
		for index := clientIndex; index < len(ranges); index += *watchClientCount {
			started.Add(1)
			watchers.Go(func() error {
				markStarted := sync.OnceFunc(started.Done)
				defer markStarted()
				for update, err := range store.Watch(watchCtx, ranges[index], options) {
					delivery.addChanges(update.Changes)
					if markStarted(); err != nil || endedAt.Load() != 0 && update.Revision >= endedAt.Load() {
						return err
					}
				}
				return nil
			})
		}
	}
	started.Wait()
	if summary, err = e.runMeasuredLoad(ctx, spec, total); err != nil {
		return "", err
	}
	endedAt.Store(total.end.Load())
	err = watchers.Wait()
	for _, delivery := range recorders {
		total.histogram.Merge(delivery.histogram)
	}
	return summary + " " + total.formatSummary(spec.Duration), err
}
