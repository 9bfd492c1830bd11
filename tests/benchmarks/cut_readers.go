package main

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/internal/tools/bench"
)

const (
	readerTime = 6 * time.Second
	cutsMetric = "cutline_root_cuts_total"
)

// measureCutReaders measures the cut lag of a workload without, and then with, clients that
// continuously ask for all ranges of a cut.
func measureCutReaders(ctx context.Context, e *environment) (string, error) {
	spec, err := e.startCutCluster(ctx)
	if err != nil {
		return "", err
	}
	store, err := bench.NewCutlineStore(e.status, cutRegionCount)
	if err != nil {
		return "", err
	}
	sleepUntil(ctx, e.readyAt.Add(settleTime))
	spec.Duration = 2 * readerTime
	var samples []bench.CutSample
	var readers sync.WaitGroup
	var readersStart time.Time
	var summary string
	var readerErr error
	_, err = bench.Run(ctx, store, bench.Options{
		Workload: spec, ProcessCount: 1, UsesKernelTimer: true, CutSampleRate: cutSampleRate,
		OnCutSample: func(sample bench.CutSample) { samples = append(samples, sample) },
		OnStart: func(start time.Time) {
			readersStart = start.Add(spec.Warmup + readerTime)
			readers.Go(func() {
				sleepUntil(ctx, readersStart)
				summary, readerErr = e.runCutReaders(ctx)
			})
		},
	})
	readers.Wait()
	describePeriod := func(start time.Time) string {
		return describeLag(samples, start, start.Add(readerTime-sampleMargin), &cutFault{excludedRegion: noRegion})
	}
	return fmt.Sprintf("without readers: %s; with: %s; %s", describePeriod(readersStart.Add(-readerTime)), describePeriod(readersStart), summary), errors.Join(err, readerErr)
}

// runCutReaders runs e.clientCount readers on each node for readerTime.
func (e *environment) runCutReaders(ctx context.Context) (string, error) {
	var clients []*client.Client
	for _, endpoint := range e.cluster.ListEndpoints() {
		connected, err := client.New(client.Config{Endpoints: []string{endpoint}})
		if err != nil {
			return "", err
		}
		defer func() { _ = connected.Close() }()
		clients = append(clients, connected)
	}
	latest, err := clients[0].GetLatestCut(ctx)
	if err != nil {
		return "", err
	}
	var answerCount atomic.Uint64
	rates, err := e.measureRates(ctx, func() {
		readContext, cancel := context.WithTimeout(ctx, readerTime)
		defer cancel()
		var readers sync.WaitGroup
		for index := range e.clientCount * len(clients) {
			readers.Go(func() {
				for readContext.Err() == nil {
					if _, err := clients[index%len(clients)].GetCut(readContext, latest.Number-uint64(index)%min(latest.Number, 100)); err == nil {
						answerCount.Add(1)
					}
				}
			})
		}
		readers.Wait()
	}, cutsMetric, cpuMetric)
	if err != nil {
		return "", err
	}
	return fmt.Sprintf("%.0f answers/s; the root leader sealed %.0f cuts/s at %.0f%% of a core",
		float64(answerCount.Load())/readerTime.Seconds(), rates[cutsMetric][0], 100*rates[cpuMetric][0]), nil
}
