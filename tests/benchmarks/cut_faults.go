package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/muralto/cutline/internal/tools/bench"
	"github.com/muralto/cutline/internal/tools/workload"
)

const (
	cutSampleRate = 50
	steadyTime    = 8 * time.Second
	faultTime     = 4 * time.Second
	// sampleMargin excludes the writes whose cuts were in flight at the end of a period.
	sampleMargin = 500 * time.Millisecond
	noRegion     = -1
)

// cutFault lasts faultTime, and is followed by recoveryTime.
type cutFault struct {
	name           string
	inject, remove func() error
	recoveryTime   time.Duration
	// The writers of excludedRegion are not counted, nor are its readers if excludesReaders is set.
	excludedRegion  int
	excludesReaders bool

	injectedAt, removedAt time.Time
}

// listCutFaults relies on node 1 of a region being its primary aggregator, and on the generator
// reading cuts through node 0.
func (e *environment) listCutFaults() []*cutFault {
	pause := func(name string, excludedRegion int, nodes ...string) *cutFault {
		signalNodes := func(send func(string) error) func() error {
			return func() (err error) {
				for _, node := range nodes {
					err = errors.Join(err, send(node))
				}
				return err
			}
		}
		return &cutFault{name: name, inject: signalNodes(e.cluster.PauseNode), remove: signalNodes(e.cluster.ResumeNode), recoveryTime: 2 * time.Second, excludedRegion: excludedRegion}
	}
	partition := func(name string, region int, recoveryTime time.Duration) *cutFault {
		inject := func() error { return e.cluster.Partition(workload.GetRegionName(region)) }
		return &cutFault{name: name, inject: inject, remove: e.cluster.Heal, recoveryTime: recoveryTime, excludedRegion: region, excludesReaders: true}
	}
	return []*cutFault{
		partition("region cut off", 3, 3*time.Second),
		pause("aggregator paused", noRegion, "r05-n1"),
		pause("cells of a region without a majority", 4, "r04-n1", "r04-n2"),
		partition("root leader's region cut off", 0, 7*time.Second),
		{
			name: "root leader killed", recoveryTime: 6 * time.Second, excludedRegion: noRegion,
			inject: func() error { return e.cluster.KillNode(rootLeaderName) }, remove: func() error { return e.cluster.RestartNode(rootLeaderName) },
		},
	}
}

// measureCutLag runs spec through the faults.
func (e *environment) measureCutLag(ctx context.Context, spec *workload.Workload) (string, error) {
	store, err := bench.NewCutlineStore(e.status, cutRegionCount)
	if err != nil {
		return "", err
	}
	faults := e.listCutFaults()
	spec.Duration = steadyTime
	for _, fault := range faults {
		spec.Duration += faultTime + fault.recoveryTime
	}
	var samples []bench.CutSample
	var injector sync.WaitGroup
	var steadyStart time.Time
	var faultErr error
	result, err := bench.Run(ctx, store, bench.Options{
		Workload: spec, ProcessCount: 1, UsesKernelTimer: true, CutSampleRate: cutSampleRate,
		OnCutSample: func(sample bench.CutSample) { samples = append(samples, sample) },
		OnStart: func(start time.Time) {
			steadyStart = start.Add(spec.Warmup)
			injector.Go(func() { faultErr = e.runCutFaults(ctx, steadyStart, faults) })
		},
	})
	injector.Wait()
	if err = errors.Join(err, faultErr); err != nil {
		return "", err
	}
	for _, fault := range faults {
		fmt.Printf("%s: %s; %s\n", fault.name, describeLag(samples, fault.injectedAt, fault.removedAt.Add(-sampleMargin), fault), describeRecovery(samples, fault))
	}
	report := result.BuildReport()
	if report.WrongAnswerCount > 0 {
		return "", fmt.Errorf("%d answers were wrong", report.WrongAnswerCount)
	}
	return describeLag(samples, steadyStart, steadyStart.Add(steadyTime-sampleMargin), &cutFault{excludedRegion: noRegion}), nil
}

func (e *environment) runCutFaults(ctx context.Context, steadyStart time.Time, faults []*cutFault) error {
	sleepUntil(ctx, steadyStart)
	const summaries, reports, cuts, logBytes = "cutline_root_summaries_total", "cutline_aggregator_messages_total", "cutline_root_cuts_total", "cutline_root_log_bytes_total"
	next := steadyStart.Add(steadyTime)
	rates, err := e.measureRates(ctx, func() { sleepUntil(ctx, next.Add(-time.Second)) }, summaries, reports, cuts, logBytes)
	if err != nil {
		return err
	}
	fmt.Printf("steady: %.0f messages/s into the root leader, at most %.0f into an aggregator; %.0f cuts/s of %.0f bytes\n",
		rates[summaries][0]+rates[reports][0], slices.Max(rates[reports]), rates[cuts][0], rates[logBytes][0]/rates[cuts][0])
	for _, fault := range faults {
		sleepUntil(ctx, next)
		fault.injectedAt, err = time.Now(), fault.inject()
		sleepUntil(ctx, next.Add(faultTime))
		fault.removedAt = time.Now()
		if err = errors.Join(err, fault.remove()); err != nil {
			return err
		}
		next = next.Add(faultTime + fault.recoveryTime)
	}
	for sleepUntil(ctx, time.Now().Add(pollInterval)) {
		status, err := e.client.GetStatus(ctx)
		if err != nil || status.Root.Leader == rootLeaderName {
			fmt.Printf("%s led the root again %.1f s after its restart\n", rootLeaderName, time.Since(faults[len(faults)-1].removedAt).Seconds())
			return err
		}
	}
	return ctx.Err()
}

// describeLag covers the writes that were acknowledged from start to end, in the worst region.
func describeLag(samples []bench.CutSample, start, end time.Time, fault *cutFault) string {
	var byRegion [cutRegionCount][]bench.Milliseconds
	for _, sample := range samples {
		if sample.AcknowledgedAt >= start.UnixMicro() && sample.AcknowledgedAt < end.UnixMicro() && sample.Region != fault.excludedRegion {
			lags := slices.Clone(sample.Lags)
			if fault.excludesReaders {
				lags[fault.excludedRegion] = 0
			}
			byRegion[sample.Region] = append(byRegion[sample.Region], slices.Max(lags))
		}
	}
	var p50, p99, highest bench.Milliseconds
	for _, lags := range byRegion {
		if slices.Sort(lags); len(lags) > 0 {
			p50, p99, highest = max(p50, lags[len(lags)/2]), max(p99, lags[len(lags)*99/100]), max(highest, lags[len(lags)-1])
		}
	}
	return fmt.Sprintf("cut lag p50 %v, p99 %v, highest %v", p50, p99, highest)
}

// describeRecovery covers the excluded region's writes around the removal of fault.
func describeRecovery(samples []bench.CutSample, fault *cutFault) string {
	var latest time.Duration
	for _, sample := range samples {
		if offset := time.UnixMicro(sample.AcknowledgedAt).Sub(fault.removedAt); sample.Region == fault.excludedRegion && offset > -time.Second && offset < sampleMargin {
			latest = max(latest, offset+time.Duration(slices.Max(sample.Lags))*time.Millisecond)
		}
	}
	if latest == 0 {
		return "no write waited for the recovery"
	}
	return fmt.Sprintf("its writes until %v after the recovery were readable everywhere after %.2f s", sampleMargin, latest.Seconds())
}
