package pinning

import (
	"context"
	"log/slog"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/muralto/cutline/internal/platform/executor"
)

// A node with fewer than minCoreCount cores is never pinned.
const minCoreCount = 3

// ManageLoops pins and releases loops, which were created for coreCount cores, until ctx ends.
func ManageLoops(ctx context.Context, loops executor.LoopSet, coreCount int, logger *slog.Logger) {
	var threads []*loopThread
	for _, loop := range slices.Concat(loops.Consensus, loops.Client) {
		threads = append(threads, &loopThread{loop: loop})
	}
	if coreCount < minCoreCount {
		return
	}
	// If the node has more CPUs than loops, the first ones stay free for the runtime and for background work.
	spareCount := coreCount - len(threads)
	var decision policy
	var meter usageMeter
	for ticks := time.Tick(sampleInterval); ctx.Err() == nil; <-ticks {
		cpus := listAllowedCPUs()
		var sample usage
		// With more CPUs than cores, a quota or GOMAXPROCS limits the node, and its CPUs are meant to be shared.
		if len(cpus) == coreCount && !slices.ContainsFunc(loops.Client, isSharing) {
			sample = meter.measureUsage(cpus)
		}
		wasPinned := decision.isPinned
		decision.recordUsage(sample)
		if decision.isPinned == wasPinned {
			continue
		}
		logger.Debug("changing the pinning of event loops", "is_pinned", decision.isPinned)
		for index, thread := range threads {
			if decision.isPinned {
				thread.loop.Post(func() { thread.pinToCPU(cpus[spareCount+index]) })
			} else {
				thread.loop.Post(func() { thread.releaseToCPUs(cpus) })
			}
		}
	}
}

// isSharing reports whether loop yields to other goroutines in each turn, which is slow on a locked thread.
func isSharing(loop executor.Loop) bool { return loop.(*executor.EventLoop).IsSharing() }

// loopThread is the thread of a loop. Its methods run on that loop.
type loopThread struct {
	loop     executor.Loop
	isLocked bool
}

// pinToCPU locks the thread first. The runtime then creates no thread from it, which would inherit the affinity.
func (t *loopThread) pinToCPU(cpu int) {
	t.setLocked(true)
	if setAffinity(cpu) != nil {
		t.setLocked(false)
	}
}

// releaseToCPUs keeps the thread locked after a failure, so that no other goroutine is confined to one CPU.
func (t *loopThread) releaseToCPUs(cpus []int) {
	if setAffinity(cpus...) == nil {
		t.setLocked(false)
	}
}

func (t *loopThread) setLocked(isLocked bool) {
	if isLocked && !t.isLocked {
		runtime.LockOSThread()
	} else if !isLocked && t.isLocked {
		runtime.UnlockOSThread()
	}
	t.isLocked = isLocked
}

// setAffinity restricts the calling thread to cpus.
func setAffinity(cpus ...int) error {
	var mask unix.CPUSet
	for _, cpu := range cpus {
		mask.Set(cpu)
	}
	return unix.SchedSetaffinity(0, &mask)
}

// listAllowedCPUs returns the CPUs of the calling thread, or none after a failure.
func listAllowedCPUs() (cpus []int) {
	var mask unix.CPUSet
	if unix.SchedGetaffinity(0, &mask) != nil {
		return nil
	}
	for cpu := 0; len(cpus) < mask.Count(); cpu++ {
		if mask.IsSet(cpu) {
			cpus = append(cpus, cpu)
		}
	}
	return cpus
}
