package main

import (
	"context"
	"flag"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/internal/tools/devcluster"
)

var (
	burstWatcherCount = flag.Int("watchers", 1000, "watchers of watch-burst, each with its own client")
	burstPutCount     = flag.Int("burst", 25_000, "puts of the burst of watch-burst")
)

const (
	burstPrefix = "burst/"
	// A burst of liveBurstBytes fits the queue that a node keeps for a watcher, so no watcher reads the history.
	liveBurstBytes = 768 << 10
	// changeOverheadBytes is the size of a queued change without its value.
	changeOverheadBytes = 64
	liveBurstCount      = 3
	burstWriterCount    = 5000
	burstTimeout        = 3 * time.Minute
)

// burstWatcher checks that it receives each key of the bursts once, in revision order.
type burstWatcher struct {
	// mutex is held during the puts of a burst. Otherwise the watchers would take the CPUs of the writers, and so pace them.
	mutex        sync.Mutex
	changeCount  atomic.Int64
	lastRevision int64
	isReceived   []bool
}

func (w *burstWatcher) addChanges(changes []client.Change) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for index := range changes {
		change, keyIndex := &changes[index], 0
		for _, digit := range change.Key[len(burstPrefix):] {
			keyIndex = 10*keyIndex + int(digit-'0')
		}
		if w.isReceived[keyIndex] || change.Revision < w.lastRevision {
			return fmt.Errorf("key %q at revision %d is repeated, or follows revision %d", change.Key, change.Revision, w.lastRevision)
		}
		w.isReceived[keyIndex] = true
		w.lastRevision = change.Revision
	}
	w.changeCount.Add(int64(len(changes)))
	return nil
}

// runBurst puts the keys from firstIndex to endIndex, and returns the time until all watchers have them.
func (e *environment) runBurst(ctx context.Context, watchers []*burstWatcher, firstIndex, endIndex int) (time.Duration, error) {
	startTime, value := time.Now(), make([]byte, e.valueBytes)
	for _, w := range watchers {
		w.mutex.Lock()
	}
	var writers errgroup.Group
	writers.SetLimit(burstWriterCount)
	for index := firstIndex; index < endIndex; index++ {
		writers.Go(func() error {
			_, err := e.client.Put(ctx, fmt.Sprintf("%s%08d", burstPrefix, index), value)
			return err
		})
	}
	err := writers.Wait()
	fmt.Printf("%d puts took %v.\n", endIndex-firstIndex, time.Since(startTime).Round(time.Millisecond))
	for _, w := range watchers {
		w.mutex.Unlock()
	}
	if err != nil {
		return 0, err
	}
	for slices.ContainsFunc(watchers, func(w *burstWatcher) bool { return w.changeCount.Load() < int64(endIndex) }) {
		if !sleepUntil(ctx, time.Now().Add(10*time.Millisecond)) {
			return 0, fmt.Errorf("deliver %d puts: %w", endIndex-firstIndex, context.Cause(ctx))
		}
	}
	return time.Since(startTime), nil
}

// measureWatchBurst compares the delivery rate of one large burst to many watchers of a prefix with that of the fastest small one.
func measureWatchBurst(ctx context.Context, e *environment) (string, error) {
	// On a busy cluster, other writes move a burst to history files before slow watchers have read it.
	e.configureCluster = func(config *devcluster.Config) {
		config.ServerArguments = append(config.ServerArguments, "--flush-size=4MiB")
	}
	spec, err := e.startWorkload(ctx, e.workloadPath)
	if err != nil {
		return "", err
	}
	ctx, cancel := context.WithTimeout(ctx, burstTimeout)
	defer cancel()
	tasks, ctx := errgroup.WithContext(ctx)
	var started sync.WaitGroup
	liveBurstPutCount := max(liveBurstBytes/(e.valueBytes+changeOverheadBytes), 1)
	firstBurstIndex := liveBurstCount * liveBurstPutCount
	watchers := make([]*burstWatcher, *burstWatcherCount)
	for index := range watchers {
		store, err := e.connectClient(index)
		if err != nil {
			return "", err
		}
		defer store.Close() //nolint:errcheck // no write is in flight
		watchers[index] = &burstWatcher{isReceived: make([]bool, firstBurstIndex+*burstPutCount)}
		started.Add(1)
		tasks.Go(func() error {
			markStarted := sync.OnceFunc(started.Done)
			for update, err := range store.Watch(ctx, client.Prefix(burstPrefix), client.WatchOptions{}) {
				markStarted()
				if err == nil {
					err = watchers[index].addChanges(update.Changes)
				}
				if err != nil {
					return fmt.Errorf("watcher %d: %w", index, err)
				}
			}
			return nil
		})
	}
	started.Wait()
	// Without foreground requests, a node throttles nothing. The generator is another process, which ends with ctx.
	generator := exec.CommandContext(ctx, e.binaryPath, "bench", "--skip-load", "--regions", "1", "--workload", e.workloadPath,
		"--endpoints", strings.Join(e.cluster.ListEndpoints(), ","), "--keys", fmt.Sprint(e.keyCount), "--rate", fmt.Sprint(e.rate),
		"--duration", fmt.Sprint(burstTimeout.Seconds()))
	if err := generator.Start(); err != nil {
		return "", err
	}
	defer func() {
		cancel()
		_ = generator.Wait() // It reports the cancellation.
	}()
	sleepUntil(ctx, time.Now().Add(spec.Warmup))
	liveDuration := burstTimeout
	for index := range liveBurstCount {
		duration, err := e.runBurst(ctx, watchers, index*liveBurstPutCount, (index+1)*liveBurstPutCount)
		if err != nil {
			return "", err
		}
		liveDuration = min(liveDuration, duration)
	}
	var burstDuration time.Duration
	used, err := e.measureUsage(ctx, func() (err error) {
		burstDuration, err = e.runBurst(ctx, watchers, firstBurstIndex, firstBurstIndex+*burstPutCount)
		return err
	})
	if err != nil {
		return "", err
	}
	liveRate := float64(liveBurstPutCount*len(watchers)) / liveDuration.Seconds()
	burstRate := float64(*burstPutCount*len(watchers)) / burstDuration.Seconds()
	return fmt.Sprintf("live_delivered_per_s=%.0f burst_delivered_per_s=%.0f burst_s=%.1f slowdown=%.2f server_cpu_s=%.1f",
		liveRate, burstRate, burstDuration.Seconds(), liveRate/burstRate, used.cpuSeconds), nil
}
