package proxy

import (
	"context"
	"fmt"
	"os"
	"runtime"
	"runtime/debug"
	runtimemetrics "runtime/metrics"
	"syscall"
	"time"

	"github.com/muralto/cutline/internal/platform/memorylimit"
)

const (
	adaptationInterval = 250 * time.Millisecond
	// A setting returns to its idle value after idleDelay without the load that needs it.
	idleDelay = 5 * time.Second
	// The process needs further processors once it uses minParallelCPUTime in one adaptationInterval.
	minParallelCPUTime = adaptationInterval * 6 / 10
	// It needs ballastBytes once it allocates minBallastAllocationBytes in one adaptationInterval, as about 500 calls do.
	minBallastAllocationBytes = 2 << 20
	ballastBytes              = 32 << 20
	// The runtime may take runtimePercent of the available memory. The remainder is for the executable and for sockets.
	runtimePercent      = 85
	memoryCheckInterval = time.Second
)

// AdaptRuntime adapts the Go runtime of the process to the load of a proxy, until ctx ends (journal/proxy.md).
//
// A call passes through four goroutines. With several processors, each handover wakes another thread, which delays an
// idle call. The process therefore has one processor until that is busy, unless the variable GOMAXPROCS is set.
//
// The live heap is a few MiB, so a busy proxy would collect dozens of times a second, and scan every stack each time. An
// unused allocation, the ballast, raises the live heap under load. A higher GOGC would also multiply a large heap. After the
// load, the garbage is returned to the kernel, which would otherwise wait for the periodic collection two minutes later.
func AdaptRuntime(ctx context.Context) {
	var ballast []byte
	heap := loadSwitch{readLoad: readAllocatedBytes, threshold: minBallastAllocationBytes, apply: func(isBusy bool) {
		if isBusy {
			ballast = make([]byte, ballastBytes)
			return
		}
		ballast = nil
		runtime.GC() // A sync.Pool keeps its buffers through one collection.
		debug.FreeOSMemory()
	}}
	processors := loadSwitch{readLoad: readCPUNanoseconds, threshold: minParallelCPUTime.Nanoseconds(), apply: func(isBusy bool) {
		switch {
		case os.Getenv("GOMAXPROCS") != "":
		case isBusy:
			runtime.SetDefaultGOMAXPROCS()
		default:
			runtime.GOMAXPROCS(1)
		}
	}}
	heap.resetSwitch()
	processors.resetSwitch()
	for ticks := time.Tick(adaptationInterval); ; runtime.KeepAlive(ballast) {
		select {
		case now := <-ticks:
			heap.updateSwitch(now)
			processors.updateSwitch(now)
		case <-ctx.Done():
			return
		}
	}
}

// FollowMemoryLimit keeps the accounts of server and the garbage collector within the memory of the machine, the limit of
// the control group and GOMEMLIMIT. It applies the present limit before it returns, and each change until ctx ends.
func FollowMemoryLimit(ctx context.Context, server *Server) error {
	configuredBytes := debug.SetMemoryLimit(-1)
	updateLimit := func() error {
		availableBytes, err := memorylimit.GetAvailableBytes()
		if err != nil {
			return fmt.Errorf("measure the memory: %w", err)
		}
		server.SetMemoryLimit(min(availableBytes, configuredBytes))
		debug.SetMemoryLimit(min(availableBytes/100*runtimePercent, configuredBytes))
		return nil
	}
	if err := updateLimit(); err != nil {
		return err
	}
	go func() {
		for ticks := time.Tick(memoryCheckInterval); ; {
			select {
			case <-ticks:
				_ = updateLimit() // A failed measurement keeps the last limit.
			case <-ctx.Done():
				return
			}
		}
	}()
	return nil
}

// loadSwitch is busy from an update at which a counter has risen by threshold, until idleDelay after the last such update.
type loadSwitch struct {
	readLoad  func() int64
	threshold int64
	// apply runs at each change of isBusy.
	apply func(isBusy bool)

	isBusy       bool
	previousLoad int64
	lastBusyAt   time.Time
}

// resetSwitch applies the idle setting.
func (s *loadSwitch) resetSwitch() {
	s.isBusy = false
	s.apply(false)
	s.previousLoad = s.readLoad()
}

func (s *loadSwitch) updateSwitch(now time.Time) {
	load := s.readLoad()
	exceedsThreshold := load-s.previousLoad >= s.threshold
	s.previousLoad = load
	switch {
	case exceedsThreshold:
		s.lastBusyAt = now
		if !s.isBusy {
			s.isBusy = true
			s.apply(true)
			s.previousLoad = s.readLoad()
		}
	case s.isBusy && now.Sub(s.lastBusyAt) >= idleDelay:
		s.resetSwitch()
	}
}

func readAllocatedBytes() int64 {
	samples := []runtimemetrics.Sample{{Name: "/gc/heap/allocs:bytes"}}
	runtimemetrics.Read(samples)
	return int64(samples[0].Value.Uint64())
}

func readCPUNanoseconds() int64 {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for an invalid argument.
	return usage.Utime.Nano() + usage.Stime.Nano()
}
