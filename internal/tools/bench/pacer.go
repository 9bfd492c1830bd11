package bench

import (
	"context"
	"fmt"
	"runtime"
	"time"

	"github.com/muralto/cutline/internal/platform/executor"
)

// journal/generator-loops.md has the measurements behind these values.
const (
	// minTurnInterval separates the turns of a pacer, because a wake-up costs as much as several requests.
	// The resulting delay is part of the measured latency.
	minTurnInterval = 250 * time.Microsecond
	// After a turn with minBusyArrivalCount arrivals, responses do not wake the loop, and wait for its next turn.
	minBusyArrivalCount = 4
	// A pacer has workersPerPacer workers, or more if the process lacks processors.
	workersPerPacer = 3
	// maxSleep bounds how long a pacer overlooks the end of its context.
	maxSleep = 50 * time.Millisecond
)

// pacer issues the arrivals of several workers of an open loop. Their connections use its event loop, so one core
// builds, sends, receives and checks a request. Moving a request between cores costs more than all those steps.
type pacer struct {
	run     *run
	workers []*worker
	// turnInterval is minTurnInterval for each of the pacers that share a core.
	turnInterval time.Duration
	// loop is nil without Options.UsesKernelTimer.
	loop executor.Loop
}

// startPacers divides the workers of an open loop among pacers. The caller must stop r.loops, also after an error.
func (r *run) startPacers() error {
	workers := r.listWorkers()
	coreCount := runtime.GOMAXPROCS(0)
	pacerCount := min(getShare(len(workers), workersPerPacer, 0), coreCount)
	// Spare cores shorten the send delay. The last third is left to the scans.
	pacerCount = max(pacerCount, min(len(workers), 2*coreCount/3))
	if r.options.PacerCount > 0 {
		pacerCount = min(len(workers), r.options.PacerCount)
	}
	for index := range pacerCount {
		started := &pacer{run: r, workers: workers[index*len(workers)/pacerCount : (index+1)*len(workers)/pacerCount]}
		started.turnInterval = minTurnInterval * time.Duration(getShare(pacerCount, coreCount, 0))
		if r.options.UsesKernelTimer {
			loop, err := r.loops.StartLoop("pacer")
			if err != nil {
				return fmt.Errorf("start pacer %d: %w", index, err)
			}
			started.loop = loop
		}
		for _, assigned := range started.workers {
			assigned.loop = started.loop
			assigned.recorder = started.workers[0].recorder
		}
		r.pacers = append(r.pacers, started)
	}
	return nil
}

// issueArrivals returns after the last arrival of the run, or once ctx has ended.
func (p *pacer) issueArrivals(ctx context.Context) {
	for _, started := range p.workers {
		started.drawFirstArrivals()
	}
	if p.loop != nil {
		p.runTurnsOnLoop(ctx)
		return
	}
	for ctx.Err() == nil {
		nextTurn, _ := p.runTurn()
		if nextTurn == infiniteDuration {
			return
		}
		time.Sleep(nextTurn - p.run.getElapsed())
	}
}

func (p *pacer) runTurnsOnLoop(ctx context.Context) {
	hasEnded := make(chan struct{})
	var timer executor.Timer
	var nextTurn time.Duration
	sleepUntilTurn := func() { executor.SleepThread(min(nextTurn-p.run.getElapsed(), p.turnInterval)) }
	timer = p.loop.NewTimer(func() {
		var arrivalCount int
		nextTurn, arrivalCount = p.runTurn()
		if nextTurn == infiniteDuration || ctx.Err() != nil {
			close(hasEnded)
			return
		}
		timer.Reset(nextTurn - p.run.getElapsed())
		if arrivalCount >= minBusyArrivalCount {
			// This follows the tasks that send the requests.
			p.loop.DeferOutput(sleepUntilTurn)
		}
	})
	p.loop.Post(func() { timer.Reset(0) })
	<-hasEnded
}

// runTurn issues arrivals that are due. nextTurn is infiniteDuration after the last arrival of the run.
func (p *pacer) runTurn() (nextTurn time.Duration, arrivalCount int) {
	turnStart := p.run.getElapsed()
	nextArrival := p.run.end
	for _, due := range p.workers {
		workerArrival, workerCount := due.issueDueArrivals(turnStart)
		nextArrival = min(nextArrival, workerArrival)
		arrivalCount += workerCount
	}
	switch {
	case nextArrival >= p.run.end:
		return infiniteDuration, arrivalCount
	case nextArrival <= turnStart:
		return turnStart, arrivalCount
	default:
		return min(max(nextArrival, turnStart+p.turnInterval), turnStart+maxSleep), arrivalCount
	}
}
