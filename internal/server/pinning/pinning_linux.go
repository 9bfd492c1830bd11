package pinning

import (
	"context"
	"log/slog"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/muralto/cutline/internal/platform/executor"
)

// ManageLoops pins and releases loops, which were created for coreCount cores, until ctx ends.
func ManageLoops(ctx context.Context, loops executor.LoopSet, coreCount int, logger *slog.Logger) {
	var threads []*loopThread
	for _, loop := range listPinnableLoops(loops) {
		threads = append(threads, &loopThread{loop: loop})
	}
	// The first CPUs stay free for the WAL, the runtime and background work.
	spareCount := coreCount - len(threads)
	if spareCount <= 0 {
		return
	}
	// This thread is never confined, so that listAllowedCPUs returns the CPUs of the whole node.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	others := otherThreads{loops: threads}
	defer others.releaseThreads()
	var decision policy
	var meter usageMeter
	for ticks := time.Tick(sampleInterval); ctx.Err() == nil; <-ticks {
		cpus := listAllowedCPUs()
		var sample usage
		// With more CPUs than cores, a quota or GOMAXPROCS limits the node, and its CPUs are meant to be shared.
		if len(cpus) == coreCount && !hasSharingLoop(loops) {
			sample = meter.measureUsage(cpus, spareCount)
		}
		wasPinned := decision.isPinned
		decision.recordUsage(sample)
		// A larger node has busy peer loops among its other threads, and no gain has been measured for it.
		isSmallNode := spareCount == 1
		if isSmallNode && decision.isPinned && isCollectionNear() {
			others.releaseThreads()
			collectWithPausedLoops(slices.Concat(loops.Consensus, loops.Client), maxMarkingPause, runtime.GC)
		}
		if isSmallNode && decision.isConfined() {
			others.confineThreads(cpus[:spareCount])
		} else {
			others.releaseThreads()
		}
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

func listPinnableLoops(loops executor.LoopSet) []executor.Loop {
	return slices.Concat(loops.Consensus, loops.Client[:len(loops.Client)-loops.OverflowCount])
}

// hasSharingLoop reports whether a pinnable loop yields to other goroutines in each turn, which is slow on a locked
// thread. An overflow loop does not count: without connections, it shares from its first unary call on.
func hasSharingLoop(loops executor.LoopSet) bool {
	return slices.ContainsFunc(listPinnableLoops(loops), func(loop executor.Loop) bool {
		return loop.(*executor.EventLoop).IsSharing()
	})
}

// loopThread is the thread of a loop. Its methods run on that loop.
type loopThread struct {
	loop executor.Loop
	// lockedID is the ID of the thread to which the loop is locked, or 0. Any goroutine may read it.
	lockedID atomic.Int64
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
	wasLocked := t.lockedID.Load() != 0
	if isLocked && !wasLocked {
		runtime.LockOSThread()
		t.lockedID.Store(int64(unix.Gettid()))
	} else if !isLocked && wasLocked {
		t.lockedID.Store(0)
		runtime.UnlockOSThread()
	}
}

// setAffinity restricts the calling thread to cpus.
func setAffinity(cpus ...int) error { return unix.SchedSetaffinity(0, buildMask(cpus)) }

func buildMask(cpus []int) *unix.CPUSet {
	var mask unix.CPUSet
	for _, cpu := range cpus {
		mask.Set(cpu)
	}
	return &mask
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
