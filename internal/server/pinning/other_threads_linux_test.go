package pinning

import (
	"runtime"
	"testing"

	"golang.org/x/sys/unix"
)

// startLockedThread returns the ID of a thread that lasts until the end of the test.
func startLockedThread(t *testing.T) int {
	ids := make(chan int)
	go func() {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		ids <- unix.Gettid()
		<-t.Context().Done()
	}()
	return <-ids
}

func requireAffinity(t *testing.T, threadID int, expectedCPUs []int) {
	t.Helper()
	var mask unix.CPUSet
	if err := unix.SchedGetaffinity(threadID, &mask); err != nil || mask != *buildMask(expectedCPUs) {
		t.Fatalf("thread %d has the mask %x (error %v); expected the CPUs %v", threadID, mask, err, expectedCPUs)
	}
}

func TestConfinementExemptsLoopsAndIsReversed(t *testing.T) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	cpus := listAllowedCPUs()
	if len(cpus) < 2 {
		t.Skip("the test needs two CPUs")
	}
	loopID, workerID := startLockedThread(t), startLockedThread(t)
	others := otherThreads{loops: []*loopThread{{}}}
	defer others.releaseThreads()
	others.confineThreads(cpus[:1])
	requireAffinity(t, workerID, cpus)

	others.loops[0].lockedID.Store(int64(loopID))
	others.confineThreads(cpus[:1])
	requireAffinity(t, workerID, cpus[:1])
	requireAffinity(t, loopID, cpus)
	requireAffinity(t, unix.Gettid(), cpus)

	laterID := startLockedThread(t)
	others.releaseThreads()
	requireAffinity(t, workerID, cpus)
	requireAffinity(t, laterID, cpus)
}

func TestThreadsAreConfinedWhileSpareCPUsHaveTime(t *testing.T) {
	var decision policy
	for index, step := range []struct {
		sample      usage
		sampleCount int
		isConfined  bool
	}{
		{usage{ownShare: 0.1, spareIdleShare: 0.9}, 2 * confineSampleCount, false},
		{usage{ownShare: 0.8, spareIdleShare: 0.5}, confineSampleCount - 1, false},
		{usage{ownShare: 0.8, spareIdleShare: 0.5}, 1, true},
		{usage{ownShare: 0.8, spareIdleShare: 0.2}, 10, true},
		{usage{ownShare: 0.8, spareIdleShare: 0.02}, 1, false},
		{usage{ownShare: 0.8, spareIdleShare: 0.2}, 10, false},
		{usage{ownShare: 0.8, spareIdleShare: 0.5}, confineSampleCount, true},
		{usage{ownShare: 0.8, foreignCores: 1, spareIdleShare: 0.5}, releaseSampleCount, false},
	} {
		for range step.sampleCount {
			decision.recordUsage(step.sample)
		}
		if decision.isConfined() != step.isConfined {
			t.Fatalf("isConfined is %v after step %d; expected %v", decision.isConfined(), index, step.isConfined)
		}
	}
}
