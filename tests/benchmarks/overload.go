package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/network/frames"
	"github.com/muralto/cutline/internal/tools/bench"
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

func (r *probeResults) recordProbe(code cutlinev1.ErrorCode, latency time.Duration) {
	switch {
	case code.IsRefusal():
		r.refused = append(r.refused, latency)
	case code == cutlinev1.ErrorCode_ERROR_CODE_UNSPECIFIED,
		code == cutlinev1.ErrorCode_ERROR_CODE_CONDITION_FAILED,
		code == cutlinev1.ErrorCode_ERROR_CODE_NOT_FOUND:
		r.served = append(r.served, latency)
	default:
		r.unknownCount++
	}
}

func measureOverload(ctx context.Context, e *environment) (string, error) {
	spec, err := e.startWorkload(ctx, e.workloadPath)
	if err != nil {
		return "", err
	}
	// The clients remain those of the peak rate.
	spec.BaseRate *= cmp.Or(e.loadFactor, 2)
	var report *bench.Report
	var probes probeResults
	used, err := e.measureUsage(ctx, func() (err error) {
		var probing errgroup.Group
		report, err = e.runGenerator(ctx, bench.Options{Workload: spec, SkipLoad: true, HasTimeline: true, OnStart: func(start time.Time) {
			probing.Go(func() error { return e.sendProbes(ctx, start.Add(e.warmup), e.newLightProbes(), &probes) })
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

// probePattern describes batchSize operations in each interval.
type probePattern struct {
	interval       time.Duration
	batchSize      int
	buildOperation func(index int) *cutlinev1.Operation
}

// newLightProbes returns writes to all cells. Their condition never holds, so they pass through
// the log without an effect.
func (e *environment) newLightProbes() probePattern {
	return probePattern{interval: probeInterval, batchSize: 1, buildOperation: func(index int) *cutlinev1.Operation {
		return &cutlinev1.Operation{
			Type:       cutlinev1.OperationType_OPERATION_TYPE_DELETE,
			Key:        buildCellKey(e.status.Cells[index%len(e.status.Cells)]),
			IfRevision: new(int64(1)),
		}
	}}
}

// sendProbes sends pattern through one node, from start for the measured time. It uses
// frames directly, because the Go client would repeat refused writes.
func (e *environment) sendProbes(
	ctx context.Context, start time.Time, pattern probePattern, results *probeResults,
) error {
	connection, err := new(net.Dialer).DialContext(ctx, "tcp", e.cluster.ListEndpoints()[0])
	if err != nil {
		return err
	}
	defer func() { _ = connection.Close() }()
	if _, err := connection.Write([]byte(frames.Preface)); err != nil {
		return err
	}
	getSendTime := func(id uint64) time.Time {
		return start.Add(time.Duration(int(id)/pattern.batchSize) * pattern.interval)
	}
	var receiving errgroup.Group
	receiving.Go(func() error {
		return frames.NewResponseParser(func(message []byte) error {
			var response cutlinev1.BatchResponse
			err := response.UnmarshalVT(message)
			for _, result := range response.Results {
				results.recordProbe(result.Error.GetCode(), time.Since(getSendTime(result.Id)))
			}
			return err
		}).ReadAll(connection)
	})
	for batchIndex := range int(e.duration / pattern.interval) {
		firstIndex := batchIndex * pattern.batchSize
		if err != nil || !sleepUntil(ctx, getSendTime(uint64(firstIndex))) {
			break
		}
		var operations []*cutlinev1.Operation
		for index := firstIndex; index < firstIndex+pattern.batchSize; index++ {
			operation := pattern.buildOperation(index)
			operation.Id = uint64(index)
			operation.TimeoutMs = uint32(probeTimeout.Milliseconds())
			operations = append(operations, operation)
		}
		err = sendOperations(connection, operations...)
	}
	// The node answers all accepted operations, and then closes the connection.
	if err := errors.Join(err, connection.(*net.TCPConn).CloseWrite()); err != nil {
		return err
	}
	if err := receiving.Wait(); !errors.Is(err, io.EOF) {
		return err
	}
	return nil
}

func sendOperations(connection net.Conn, operations ...*cutlinev1.Operation) error {
	message, err := (&cutlinev1.BatchRequest{Operations: operations}).MarshalVT()
	if err != nil {
		return err
	}
	frame := append(frames.StartMessage(nil), message...)
	frames.FinishMessage(frame)
	_, err = connection.Write(frame)
	return err
}

// getQuantile sorts latencies and returns milliseconds, or 0 without samples.
func getQuantile(latencies []time.Duration, share float64) float64 {
	if len(latencies) == 0 {
		return 0
	}
	slices.Sort(latencies)
	return 1000 * latencies[min(int(share*float64(len(latencies))), len(latencies)-1)].Seconds()
}
