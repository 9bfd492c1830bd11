package main

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/control/provision"
)

const (
	// maxShapeBytes bounds the keys and values that are loaded for a shape, and those
	// that one case writes.
	maxShapeBytes = 128 << 20
	loaderCount   = 256
	// idBytes is the length of the hexadecimal suffix of a key.
	idBytes = 16
)

// shape describes keys and values. All keys of a shape differ only in their last bytes.
type shape struct {
	name                 string
	keyBytes, valueBytes int
	isSequential         bool
}

var shapes = []shape{
	{"16B-sequential", 48, 16, true},
	{"16B", 48, 16, false},
	{"1KiB", 48, 1 << 10, false},
	{"64KiB", 48, 64 << 10, false},
	{"1MiB", 48, cutlinev1.MaxValueBytes, false},
	{"256B-key", 256, 16, false},
	{"4KiB-key", cutlinev1.MaxKeyBytes, 16, false},
}

// getPrefix returns the common prefix of one set of keys.
func (s shape) getPrefix(setName string) string {
	prefix := s.name + "/" + setName + "/"
	return prefix + strings.Repeat("p", s.keyBytes-idBytes-len(prefix))
}

func (s shape) buildKey(prefix string, index int) string {
	id := uint64(index)
	if !s.isSequential {
		id *= 0x9e3779b97f4a7c15 // An odd factor is a bijection.
	}
	return fmt.Sprintf("%s%0*x", prefix, idBytes, id)
}

func buildValue(size int) []byte {
	value := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(value) // It never fails.
	return value
}

// mode is a driver and a number of concurrent callers.
type mode struct {
	name        string
	execute     driver
	callerCount int
}

// runCallers calls execute with the indexes from 0 on callerCount goroutines, until
// maxCount calls or duration is reached. It returns the latency of each call.
func runCallers(ctx context.Context, callerCount, maxCount int, duration time.Duration, execute func(ctx context.Context, index int) error) ([]time.Duration, error) {
	var nextIndex atomic.Int64
	latencies, start := make([][]time.Duration, callerCount), time.Now()
	callers, ctx := errgroup.WithContext(ctx)
	for caller := range callerCount {
		callers.Go(func() error {
			for callStart := time.Now(); callStart.Sub(start) < duration; callStart = time.Now() {
				index := int(nextIndex.Add(1)) - 1
				if index >= maxCount {
					break
				}
				if err := execute(ctx, index); err != nil {
					return err
				}
				latencies[caller] = append(latencies[caller], time.Since(callStart))
			}
			return nil
		})
	}
	err := callers.Wait()
	return slices.Concat(latencies...), err
}

// loadKeys stores the first keyCount keys of s under prefix, and returns a cut that contains them.
func (e *environment) loadKeys(ctx context.Context, s shape, prefix string, keyCount int) (uint64, error) {
	value := buildValue(s.valueBytes)
	if _, err := runCallers(ctx, loaderCount, keyCount, math.MaxInt64, func(ctx context.Context, index int) error {
		_, err := e.client.Put(ctx, s.buildKey(prefix, index), value)
		return err
	}); err != nil {
		return 0, fmt.Errorf("load shape %s: %w", s.name, err)
	}
	cut, err := e.client.FindCut(ctx, e.client.GetHighestRevision())
	return cut.Number, err
}

func measureOperations(ctx context.Context, e *environment) (string, error) {
	filter, err := regexp.Compile(e.filter)
	if err != nil {
		return "", fmt.Errorf("-filter: %w", err)
	}
	if err := e.startCluster(ctx, provision.Plan{}); err != nil {
		return "", err
	}
	endpoint := e.cluster.ListEndpoints()[0]
	connection, err := grpc.NewClient("passthrough:///"+endpoint, grpc.WithTransportCredentials(insecure.NewCredentials()))
	if err != nil {
		return "", err
	}
	defer func() { _ = connection.Close() }()
	viaClient, viaGRPC := newClientDriver(e.client), retryOverloads(newGRPCDriver(cutlinev1.NewStoreClient(connection)))
	modes := []mode{
		{"client", viaClient, 1}, {"grpc", viaGRPC, 1}, {"cli", newCLIDriver(e.binaryPath, endpoint), 1},
		{"client-64", viaClient, 64}, {"grpc-64", viaGRPC, 64},
	}
	fmt.Printf("%-40s %10s %9s %9s %14s\n", "shape/mode/operation", "calls/s", "p50 ms", "p99 ms", "server CPU us")
	caseCount := 0
	for _, s := range shapes {
		if !slices.ContainsFunc(modes, func(m mode) bool { return len(selectOperations(filter, s, m)) > 0 }) {
			continue
		}
		maxWriteCount := maxShapeBytes / (s.keyBytes + s.valueBytes)
		keyCount := min(int(e.keyCount), maxWriteCount)
		cut, err := e.loadKeys(ctx, s, s.getPrefix("loaded"), keyCount)
		if err != nil {
			return "", err
		}
		fmt.Printf("%s: %d keys\n", s.name, keyCount)
		for _, m := range modes {
			selected := selectOperations(filter, s, m)
			if err := e.timeOperations(ctx, s, m, selected, keyCount, maxWriteCount, cut); err != nil {
				return "", err
			}
			caseCount += len(selected)
		}
	}
	used, err := e.readUsage(ctx)
	return fmt.Sprintf("cases=%d peak_mib=%.0f", caseCount, used.peakResidentMiB), err
}

func formatCase(s shape, m mode, timed operation) string {
	return fmt.Sprintf("%s/%s/%s", s.name, m.name, timed)
}

// selectOperations returns the operations that filter matches. A delete implies the conditional put.
func selectOperations(filter *regexp.Regexp, s shape, m mode) []operation {
	return slices.DeleteFunc([]operation{
		operationGet, operationGetAtCut, operationList, operationScan, operationDigest, operationFindCut, operationPin,
		operationPut, operationPutIfAbsent, operationDelete, operationIncrement,
	}, func(timed operation) bool {
		isPrerequisite := timed == operationPutIfAbsent && filter.MatchString(formatCase(s, m, operationDelete))
		return !isPrerequisite && !filter.MatchString(formatCase(s, m, timed))
	})
}

// timeOperations prints one line for each operation. The deletes remove the keys that the
// conditional puts have inserted.
func (e *environment) timeOperations(ctx context.Context, s shape, m mode, selected []operation, keyCount, maxWriteCount int, cut uint64) error {
	loadedPrefix, insertedPrefix, counterPrefix := s.getPrefix("loaded"), s.getPrefix(m.name), s.getPrefix("counter")
	value, insertCount := buildValue(s.valueBytes), 0
	for _, timed := range selected {
		maxCount := math.MaxInt
		switch timed {
		case operationPut, operationPutIfAbsent, operationIncrement:
			maxCount = maxWriteCount
		case operationDelete:
			maxCount = insertCount
		}
		execute := func(ctx context.Context, index int) error {
			r := request{operation: timed, key: loadedPrefix, cut: cut}
			switch timed {
			case operationGet, operationGetAtCut:
				r.key = s.buildKey(loadedPrefix, index%keyCount)
			case operationPut:
				r.key, r.value = s.buildKey(loadedPrefix, index%keyCount), value
			case operationPutIfAbsent:
				r.key, r.value = s.buildKey(insertedPrefix, index), value
			case operationDelete:
				r.key = s.buildKey(insertedPrefix, index)
			case operationIncrement:
				r.key = s.buildKey(counterPrefix, index%keyCount)
			case operationPin:
				r.key = fmt.Sprint("pin-", index)
			}
			return m.execute(ctx, r)
		}
		callerCount := m.callerCount
		if timed == operationScan || timed == operationDigest {
			callerCount = min(callerCount, e.scannerCount)
		}
		callCount, err := e.timeCalls(ctx, formatCase(s, m, timed), callerCount, maxCount, execute)
		if err != nil && !errors.Is(err, errUnsupported) {
			return err
		}
		if timed == operationPutIfAbsent {
			insertCount = callCount
		}
	}
	return nil
}

func (e *environment) timeCalls(ctx context.Context, name string, callerCount, maxCount int, execute func(context.Context, int) error) (callCount int, err error) {
	var latencies []time.Duration
	var elapsed time.Duration
	used, err := e.measureUsage(ctx, func() (err error) {
		start := time.Now()
		latencies, err = runCallers(ctx, callerCount, maxCount, e.caseDuration, execute)
		elapsed = time.Since(start)
		return err
	})
	if err != nil {
		return 0, fmt.Errorf("%s: %w", name, err)
	}
	callCount = len(latencies)
	fmt.Printf("%-40s %10.1f %9.2f %9.2f %14.1f\n", name, float64(callCount)/elapsed.Seconds(),
		getQuantile(latencies, 0.5), getQuantile(latencies, 0.99), 1e6*used.cpuSeconds/float64(callCount))
	if used.electionCount > 0 {
		fmt.Printf("%s caused %d elections\n", name, used.electionCount)
	}
	return callCount, nil
}
