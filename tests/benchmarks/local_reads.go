package main

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/client/bulk"
	"github.com/muralto/cutline/internal/control/provision"
	"github.com/muralto/cutline/internal/tools/devcluster"
)

const (
	policyRegionCount = 6
	policyRowCount    = 10_000
	policyValueBytes  = 160
	policyStaleness   = 2 * time.Second
	// globalPrefix is written in sourceRegion, and mirrored in all others.
	globalPrefix = sourceRegion + "/policy/"
)

func formatPolicyKey(prefix string, index int) string { return prefix + strconv.Itoa(100_000+index) }

// policyReader reads policies in one region.
type policyReader struct {
	*environment
	region string
	store  *client.Client
}

// policyRead selects the linearizable reads of the keys of a region, or the bounded reads of globalPrefix.
type policyRead struct {
	name, prefix string
	maxStaleness time.Duration
}

func (r *policyReader) listReads() []policyRead {
	return []policyRead{{"local", r.region + "/policy/", 0}, {"mirrored", globalPrefix, policyStaleness}}
}

func (p policyRead) chooseKey() string { return formatPolicyKey(p.prefix, rand.IntN(policyRowCount)) }

func (p policyRead) listOptions() []client.ReadOption {
	if p.maxStaleness == 0 {
		return nil
	}
	return []client.ReadOption{client.MaxStaleness(p.maxStaleness)}
}

// measureLocalReads compares bounded reads of a mirrored prefix, which gets 200 writes/s, with linearizable reads of
// the keys of each region. It prints one line for each figure.
func measureLocalReads(ctx context.Context, e *environment) (string, error) {
	readers, err := startPolicyCluster(ctx, e)
	for _, reader := range readers {
		defer func() { _ = reader.store.Close() }()
	}
	if err != nil {
		return "", err
	}
	writing, stopWrites := context.WithCancel(ctx)
	var writer errgroup.Group
	writer.Go(func() (err error) {
		for err == nil && sleepUntil(writing, time.Now().Truncate(5*time.Millisecond).Add(5*time.Millisecond)) {
			key := formatPolicyKey(globalPrefix, rand.IntN(policyRowCount))
			_, err = readers[0].store.Put(ctx, key, make([]byte, policyValueBytes))
		}
		return err
	})
	furthest := readers[len(readers)-1]
	for _, reader := range readers {
		err = errors.Join(err, reader.measureGets(ctx))
	}
	err = errors.Join(err, furthest.measureInterfaces(ctx), furthest.measureCache(ctx, "busy"))
	stopWrites()
	err = errors.Join(err, writer.Wait(), furthest.measureCache(ctx, "idle"), furthest.measureOwnWrites(ctx))
	return "done", err
}

func startPolicyCluster(ctx context.Context, e *environment) (readers []*policyReader, _ error) {
	e.configureCluster = func(config *devcluster.Config) { config.RegionCount = policyRegionCount }
	e.maxNodeCount = policyRegionCount * nodeCount
	if err := e.startCluster(ctx, provision.Plan{}); err != nil {
		return nil, err
	}
	var regions []string
	for index := range policyRegionCount {
		region := fmt.Sprintf("r%02d", index)
		store, err := client.New(client.Config{Endpoints: e.cluster.ListEndpoints(region)})
		if err != nil {
			return readers, err
		}
		regions = append(regions, region)
		readers = append(readers, &policyReader{environment: e, region: region, store: store})
		_, err = bulk.WriteRows(ctx, store, func(yield func(key, value []byte) bool) {
			value := make([]byte, policyValueBytes)
			for row := 0; row < policyRowCount && yield([]byte(formatPolicyKey(region+"/policy/", row)), value); row++ {
			}
		}, bulk.WriteOptions{})
		if err != nil {
			return readers, err
		}
	}
	mirrors := strings.Join(regions[1:], ",")
	return readers, e.newCommand(ctx, nil, "rule", "set", globalPrefix, "--mirror", mirrors, "--wait").Run()
}

// sumMetrics returns the sum of each of names over the nodes of the region.
func (r *policyReader) sumMetrics(ctx context.Context, names ...string) ([]float64, error) {
	sums := make([]float64, len(names))
	for _, node := range r.cluster.ListNodes() {
		for index := 0; index < len(names) && node.Region == r.region; index++ {
			value, err := node.ReadMetric(ctx, names[index])
			if err != nil {
				return nil, err
			}
			sums[index] += value
		}
	}
	return sums, nil
}

// measureGets times single gets, and then measures the CPU time of the region at -rate gets/s for -duration.
func (r *policyReader) measureGets(ctx context.Context) error {
	names := []string{"process_cpu_seconds_total", "cutline_bounded_read_fallbacks_total"}
	for _, read := range r.listReads() {
		options := read.listOptions()
		latencyErr := r.timeCalls(read.name+" get", func() error {
			_, err := r.store.Get(ctx, read.chooseKey(), options...)
			return err
		})
		initial, initialErr := r.sumMetrics(ctx, names...)
		getCount, loadErr := r.sendGets(ctx, read)
		final, finalErr := r.sumMetrics(ctx, names...)
		if err := errors.Join(latencyErr, initialErr, loadErr, finalErr); err != nil {
			return err
		}
		fmt.Printf("%s %s load: %d gets, %.2f µs of CPU each, %.0f fallbacks since the start\n",
			r.region, read.name, getCount, (final[0]-initial[0])*1e6/float64(getCount), final[1])
	}
	return r.timeCalls("get at LatestCut", func() error {
		_, err := r.store.Get(ctx, formatPolicyKey(globalPrefix, 0), client.AtSnapshot(client.LatestCut()))
		return err
	})
}

func (r *policyReader) sendGets(ctx context.Context, read policyRead) (getCount int, _ error) {
	var pending sync.WaitGroup
	var failure atomic.Pointer[error]
	failure.Store(new(error))
	checkResult := func(result *cutlinev1.Result) {
		if len(result.Row.GetValue()) != policyValueBytes {
			failure.Store(new(fmt.Errorf("a %s get in %s returned {%v}", read.name, r.region, result)))
		}
		pending.Done()
	}
	startedAt := time.Now()
	for time.Since(startedAt) < r.duration && sleepUntil(ctx, time.Now().Add(time.Millisecond)) {
		for dueCount := int(time.Since(startedAt).Seconds() * r.rate); getCount < dueCount; getCount++ {
			pending.Add(1)
			r.store.SubmitBorrowing(&cutlinev1.Operation{
				Type: cutlinev1.OperationType_OPERATION_TYPE_GET, Key: []byte(read.chooseKey()),
				MaxStalenessMs: uint32(read.maxStaleness.Milliseconds()),
			}, 0, checkResult)
		}
	}
	pending.Wait()
	return getCount, *failure.Load()
}

// timeCalls repeats call for -case-duration and at least three times, and prints its latency.
func (r *policyReader) timeCalls(name string, call func() error) error {
	var latencies []time.Duration
	for startedAt := time.Now(); len(latencies) < 3 || time.Since(startedAt) < r.caseDuration; {
		calledAt := time.Now()
		if err := call(); err != nil {
			return fmt.Errorf("time %s in %s: %w", name, r.region, err)
		}
		latencies = append(latencies, time.Since(calledAt))
	}
	r.printLatencies(name, latencies)
	return nil
}

func (r *policyReader) printLatencies(name string, latencies []time.Duration) {
	slices.Sort(latencies)
	count := len(latencies)
	fmt.Printf("%s %s: p50 %v, p99 %v of %d\n", r.region, name, latencies[count/2], latencies[count*99/100], count)
}

func checkRowCount(rows iter.Seq2[client.Row, error], expected int) error {
	rowCount := 0
	for _, err := range rows {
		if err != nil {
			return err
		}
		rowCount++
	}
	if rowCount != expected {
		return fmt.Errorf("a list returned %d rows; expected %d", rowCount, expected)
	}
	return nil
}

func (r *policyReader) measureInterfaces(ctx context.Context) error {
	endpoint := r.cluster.ListEndpoints(r.region)[0]
	channel, err := grpc.NewClient(endpoint, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithNoProxy())
	if err != nil {
		return err
	}
	unary := cutlinev1.NewStoreClient(channel)
	for _, read := range r.listReads() {
		timeCalls := func(name string, call func() error) { err = errors.Join(err, r.timeCalls(read.name+" "+name, call)) }
		stalenessMs := uint32(read.maxStaleness.Milliseconds())
		runCommand := func(arguments ...string) error {
			if read.maxStaleness != 0 {
				arguments = append(arguments, "--max-staleness", read.maxStaleness.String())
			}
			return exec.CommandContext(ctx, r.binaryPath, append(arguments, "--endpoints", endpoint)...).Run()
		}
		timeCalls("gRPC get", func() error {
			_, err := unary.Get(ctx, &cutlinev1.GetRequest{Key: []byte(read.chooseKey()), MaxStalenessMs: stalenessMs})
			return err
		})
		timeCalls("command get", func() error { return runCommand("get", read.chooseKey()) })
		for _, limit := range []int{10, policyRowCount} {
			timeCalls(fmt.Sprint("Go list of ", limit), func() error {
				return checkRowCount(r.store.List(ctx, client.Prefix(read.prefix), limit, read.listOptions()...), limit)
			})
			timeCalls(fmt.Sprint("gRPC list of ", limit), func() error {
				return readListPages(ctx, unary, &cutlinev1.ListRequest{
					Range: &cutlinev1.KeyRange{Prefix: []byte(read.prefix)}, Limit: uint32(limit), MaxStalenessMs: stalenessMs,
				})
			})
			timeCalls(fmt.Sprint("command list of ", limit), func() error {
				return runCommand("list", read.prefix, "--limit", strconv.Itoa(limit))
			})
		}
	}
	return errors.Join(err, channel.Close())
}

// readListPages reads request.Limit rows.
func readListPages(ctx context.Context, unary cutlinev1.StoreClient, request *cutlinev1.ListRequest) error {
	for request.Limit > 0 {
		page, err := unary.List(ctx, request)
		if err != nil {
			return err
		}
		request.Limit -= uint32(len(page.Rows))
		request.Range.Start = page.NextKey
		if request.Limit > 0 && len(page.NextKey) == 0 {
			return fmt.Errorf("a list has ended %d rows before its limit", request.Limit)
		}
	}
	return nil
}

func (r *policyReader) measureCache(ctx context.Context, phase string) error {
	const ageSampleDuration = 3 * time.Second
	startedAt := time.Now()
	cache, err := r.store.NewCache(ctx, globalPrefix, client.CacheOptions{})
	if err != nil {
		return err
	}
	defer cache.Close()
	loadDuration := time.Since(startedAt)
	var maxAge time.Duration
	for time.Since(startedAt) < loadDuration+ageSampleDuration && sleepUntil(ctx, time.Now().Add(time.Millisecond)) {
		maxAge = max(maxAge, cache.GetAge())
	}
	fmt.Printf("%s cache of a %s prefix: loaded in %v, highest age %v\n", r.region, phase, loadDuration, maxAge)
	return r.timeCalls("cache get", func() error {
		_, err := cache.Get(ctx, formatPolicyKey(globalPrefix, rand.IntN(policyRowCount)))
		return err
	})
}

func (r *policyReader) measureOwnWrites(ctx context.Context) error {
	var latencies []time.Duration
	for index := range 15 {
		key := formatPolicyKey(globalPrefix, index)
		revision, putErr := r.store.Put(ctx, key, make([]byte, policyValueBytes))
		calledAt := time.Now()
		row, getErr := r.store.Get(ctx, key, client.MaxStaleness(policyStaleness))
		if err := errors.Join(putErr, getErr); err != nil {
			return err
		}
		if row.Revision != revision {
			return fmt.Errorf("a get after the put of revision %d returned revision %d", revision, row.Revision)
		}
		latencies = append(latencies, time.Since(calledAt))
	}
	r.printLatencies("mirrored get after an own put", latencies)
	return nil
}
