package bench

import (
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/muralto/cutline/internal/tools/workload"
)

const (
	maxProcessCount = 1 << 16
	maxInFlight     = 1 << 24
)

// Options configure one process of a run.
type Options struct {
	// Workload has the overrides applied.
	Workload *workload.Workload
	// WorkloadName and Overrides, which maps flags to their values, label the result.
	WorkloadName string
	Overrides    map[string]string
	SkipLoad     bool
	LoadOnly     bool
	// InFlight is the number of outstanding requests of a closed loop, over all
	// processes. 0 selects open-loop arrivals.
	InFlight                   int
	ProcessIndex, ProcessCount int
	// StartAt is the start of warm-up. The zero value starts once the process is ready.
	StartAt time.Time
	// UsesKernelTimer schedules arrivals on event loops, more precisely than the timers of the Go runtime.
	// A test with a simulated clock must not set it.
	UsesKernelTimer bool
	// PacerCount bounds the pacers of an open loop, and does not affect its arrivals. 0 selects the default.
	PacerCount int
	// HasTimeline adds the goodput and the p99 of each measured second to the result.
	HasTimeline bool
	// HasUndividedScans makes one process read all keys that a scan has in a region. It is off by default
	// because the link of that process then limits the scan. Set it to model a job with a single reader
	// (journal/divided-scans.md).
	HasUndividedScans bool
	// CutSampleRate bounds the cut lag samples per second in each region; 0 selects 20.
	CutSampleRate int
	// OnCutSample, if set, sees each sample of the measured time. Calls do not overlap.
	OnCutSample func(CutSample)
	// OnStart, if set, is called with the start of warm-up once that has come.
	OnStart func(start time.Time)
	// Progress receives progress lines, and may be nil.
	Progress io.Writer
}

// Validate returns an error that names the invalid flags or workload fields.
func (o *Options) Validate() error {
	switch {
	case o.ProcessCount < 1 || o.ProcessCount > maxProcessCount:
		return fmt.Errorf("--process-count is %d; it must be from 1 to %d", o.ProcessCount, maxProcessCount)
	case o.ProcessIndex < 0 || o.ProcessIndex >= o.ProcessCount:
		return fmt.Errorf("--process-index is %d; it must be from 0 to %d", o.ProcessIndex, o.ProcessCount-1)
	case o.InFlight < 0 || o.InFlight > maxInFlight:
		return fmt.Errorf("--in-flight is %d; it must be from 0 to %d", o.InFlight, maxInFlight)
	case o.CutSampleRate < 0 || o.CutSampleRate > maxCutSampleRate:
		return fmt.Errorf("--cut-sample-rate is %d; it must be from 0 to %d", o.CutSampleRate, maxCutSampleRate)
	case o.PacerCount < 0:
		return fmt.Errorf("--pacers is %d; it must not be negative", o.PacerCount)
	case o.SkipLoad && o.LoadOnly:
		return errors.New("--skip-load and --load-only exclude each other")
	case o.ProcessCount > 1 && !o.SkipLoad && !o.LoadOnly && o.StartAt.IsZero():
		return errors.New("--process-count above 1 requires --load-only, --skip-load or --start-at, so that no process reads keys that another has not loaded yet")
	}
	return o.Workload.Validate()
}

// assignment is the part of one region that one process generates.
type assignment struct {
	region int
	// The region has stripeCount processes, of which this one is number stripe.
	stripe, stripeCount int
}

// listAssignments assigns processes to regions round-robin, or regions to processes
// if there are fewer processes.
func (o *Options) listAssignments() []assignment {
	regionCount := o.Workload.RegionCount
	if o.ProcessCount >= regionCount {
		region := o.ProcessIndex % regionCount
		return []assignment{{region, o.ProcessIndex / regionCount, getShare(o.ProcessCount, regionCount, region)}}
	}
	var assignments []assignment
	for region := o.ProcessIndex; region < regionCount; region += o.ProcessCount {
		assignments = append(assignments, assignment{region: region, stripeCount: 1})
	}
	return assignments
}

// divideCount returns the part of total that belongs to a.
func (a assignment) divideCount(total, regionCount int) int {
	return getShare(getShare(total, regionCount, a.region), a.stripeCount, a.stripe)
}

// getShare returns how many of 0..total-1 are congruent to index modulo partCount.
func getShare[T int | uint64](total, partCount, index T) T {
	return (total + partCount - 1 - index) / partCount
}
