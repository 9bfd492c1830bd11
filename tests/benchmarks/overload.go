package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/bench"
)

const (
	probeInterval = 2 * time.Millisecond
	// probeTimeout is that of the first attempt of the Go client.
	probeTimeout = time.Second
)

// probeResults holds the latencies of single attempts.
type probeResults struct {
	served, refused []time.Duration
	// unknownCount counts all other outcomes.
	unknownCount int
}

func measureOverload(ctx context.Context, e *environment) (string, error) {
	spec, err := e.startWorkload(ctx, e.workloadPath)
	if err != nil {
		return "", err
	}
	// The clients remain those of the peak rate.
	spec.BaseRate *= 2
	var report *bench.Report
	var probes probeResults
	used, err := e.measureUsage(ctx, func() (err error) {
		var probing errgroup.Group
		report, err = e.runGenerator(ctx, bench.Options{Workload: spec, SkipLoad: true, HasTimeline: true, OnStart: func(start time.Time) {
			probing.Go(func() error { return e.sendProbes(ctx, start.Add(e.warmup), &probes) })
		}})
		return errors.Join(err, probing.Wait())
	})
	if err != nil {
		return "", err
	}
	fmt.Printf("Probes: %d served (p50 %.1f ms), %d refused, %d unknown\n", len(probes.served), getQuantile(probes.served, 0.5), len(probes.refused), probes.unknownCount)
	goodput := report.ReadsPerSecond + report.WritesPerSecond
	return fmt.Sprintf("goodput_per_s=%.0f share_of_peak=%.2f refused_probes=%d/%d refusal_p50_ms=%.1f refusal_p99_ms=%.1f peak_mib=%.0f elections=%d",
		goodput, goodput/e.rate, len(probes.refused), len(probes.served)+len(probes.refused)+probes.unknownCount,
		getQuantile(probes.refused, 0.5), getQuantile(probes.refused, 0.99), used.peakResidentMiB, used.electionCount), nil
}

// sendProbes sends writes to all cells through all nodes, from start for the measured time.
// Their condition never holds, so they pass through the log without an effect.
func (e *environment) sendProbes(ctx context.Context, start time.Time, results *probeResults) error {
	var stores []cutlinev1.StoreClient
	for _, endpoint := range e.cluster.ListEndpoints() {
		connection, err := dialNode(endpoint)
		if err != nil {
			return err
		}
		defer func() { _ = connection.Close() }()
		stores = append(stores, cutlinev1.NewStoreClient(connection))
	}
	var mutex sync.Mutex
	var probes sync.WaitGroup
	for index := 0; index < int(e.duration/probeInterval) && sleepUntil(ctx, start.Add(time.Duration(index)*probeInterval)); index++ {
		operation := &cutlinev1.Operation{
			Type: cutlinev1.OperationType_OPERATION_TYPE_DELETE, Key: slices.Concat(e.status.Cells[index/nodeCount%len(e.status.Cells)].Start, []byte{0}),
			IfRevision: new(int64(1)), TimeoutMs: uint32(probeTimeout.Milliseconds()),
		}
		probes.Go(func() {
			sendTime := time.Now()
			response, err := stores[index%nodeCount].Batch(ctx, &cutlinev1.BatchRequest{Operations: []*cutlinev1.Operation{operation}})
			latency, code := time.Since(sendTime), cutlinev1.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN
			if err == nil {
				code = response.Results[0].Error.GetCode()
			}
			mutex.Lock()
			defer mutex.Unlock()
			switch {
			case code.IsRefusal():
				results.refused = append(results.refused, latency)
			case code == cutlinev1.ErrorCode_ERROR_CODE_CONDITION_FAILED || code == cutlinev1.ErrorCode_ERROR_CODE_NOT_FOUND:
				results.served = append(results.served, latency)
			default:
				results.unknownCount++
			}
		})
	}
	probes.Wait()
	return nil
}

func dialNode(endpoint string) (*grpc.ClientConn, error) {
	return grpc.NewClient("passthrough:///"+endpoint, grpc.WithTransportCredentials(insecure.NewCredentials()))
}

// getQuantile sorts latencies and returns milliseconds, or 0 without samples.
func getQuantile(latencies []time.Duration, share float64) float64 {
	if len(latencies) == 0 {
		return 0
	}
	slices.Sort(latencies)
	return 1000 * latencies[min(int(share*float64(len(latencies))), len(latencies)-1)].Seconds()
}
