package environment

import (
	"cmp"
	"slices"
	"time"
)

// timeSlice is how long a job keeps a core before the next job is chosen.
const timeSlice = 100 * time.Microsecond

// CPU describes the processors of a Machine. In the zero value, the default, tasks cost nothing.
//
// A task, or the read of a stream, takes effect when it gets a core. Its worker is
// then busy until it has had a core for its whole cost. Executors and loops share
// the cores fairly, as threads do.
type CPU struct {
	// CoreCount is 1 if it is 0 and another field is set.
	CoreCount int
	// TaskCost is the cost of each task and each read of a stream.
	TaskCost time.Duration
	// BytesPerSecond adds a cost for the bytes that a task sends, receives, reads or writes. 0 adds none.
	BytesPerSecond int64
	// Nothing runs during the first StopDuration of each StopPeriod, as under a CPU quota. The
	// first period starts at the call of SetCPU.
	StopDuration, StopPeriod time.Duration
	// ShareDivisors divides the share of the executors with these names while others wait for a core.
	ShareDivisors map[string]int
}

// SetCPU replaces the processors of m, for its present and future processes.
func (m *Machine) SetCPU(cpu CPU) {
	if cpu.TaskCost > 0 || cpu.BytesPerSecond > 0 || cpu.StopPeriod > 0 {
		cpu.CoreCount = max(cpu.CoreCount, 1)
	}
	m.cpu = cpu
	m.firstStopAt = m.network.scheduler.now
	if m.process != nil {
		m.process.cpu.scheduleDispatch()
	}
}

// GetCPU returns the processors of m.
func (m *Machine) GetCPU() CPU { return m.cpu }

// thread is an executor or a loop.
type thread struct {
	name string
	// virtualRuntime is the CPU time so far, times the share divisor. The lowest runs next.
	virtualRuntime time.Duration
}

// job is one task of a thread.
type job struct {
	thread *thread
	// start is nil once it has run. finish runs once remainingCost is paid.
	start, finish func()
	remainingCost time.Duration
}

// cpuScheduler shares the cores of a machine among the threads of one process.
type cpuScheduler struct {
	process       *Process
	runnable      []*job
	busyCoreCount int
	// minVirtualRuntime follows the running threads. Without it, a thread that has slept would
	// keep a core until it had caught up with them.
	minVirtualRuntime time.Duration
	// messageBytes counts what the process has sent and received.
	messageBytes int64
	// dispatchAt is the time of the next dispatchJobs, if isDispatchScheduled.
	dispatchAt          time.Duration
	isDispatchScheduled bool
}

func (s *cpuScheduler) isLimited() bool { return s.process.machine.cpu.CoreCount > 0 }

// submitJob never runs added inline.
func (s *cpuScheduler) submitJob(added *job) {
	added.thread.virtualRuntime = max(added.thread.virtualRuntime, s.minVirtualRuntime)
	s.runnable = append(s.runnable, added)
	s.scheduleDispatch()
}

func (s *cpuScheduler) scheduleDispatch() {
	scheduler := s.process.scheduler
	dispatchAt := scheduler.now + s.getRemainingStop()
	if len(s.runnable) == 0 || s.isDispatchScheduled && s.dispatchAt <= dispatchAt {
		return
	}
	s.isDispatchScheduled = true
	s.dispatchAt = dispatchAt
	scheduler.Schedule(dispatchAt-scheduler.now, s.dispatchJobs)
}

// getRemainingStop returns 0 outside a periodic stop.
func (s *cpuScheduler) getRemainingStop() time.Duration {
	machine := s.process.machine
	if machine.cpu.StopPeriod == 0 {
		return 0
	}
	return max(0, machine.cpu.StopDuration-(s.process.scheduler.now-machine.firstStopAt)%machine.cpu.StopPeriod)
}

func (s *cpuScheduler) hasIdleCore() bool {
	return !s.isLimited() || s.busyCoreCount < s.process.machine.cpu.CoreCount
}

func (s *cpuScheduler) dispatchJobs() {
	s.isDispatchScheduled = false
	if s.getRemainingStop() > 0 {
		s.scheduleDispatch()
		return
	}
	for len(s.runnable) > 0 && s.hasIdleCore() && s.process.IsAlive() && !s.process.isPaused {
		next := slices.MinFunc(s.runnable, func(left, right *job) int {
			return cmp.Compare(left.thread.virtualRuntime, right.thread.virtualRuntime)
		})
		s.runnable = slices.DeleteFunc(s.runnable, func(other *job) bool { return other == next })
		s.runSlice(next)
	}
}

func (s *cpuScheduler) countProcessedBytes() int64 {
	counts := s.process.machine.disk.getTransferCounts()
	return s.messageBytes + counts.readBytes + counts.writtenBytes
}

func (s *cpuScheduler) runSlice(running *job) {
	cpu := &s.process.machine.cpu
	if running.start != nil {
		previousBytes := s.countProcessedBytes()
		running.start()
		running.start = nil
		processedBytes := s.countProcessedBytes() - previousBytes
		running.remainingCost = cpu.TaskCost + getTransferTime(processedBytes, cpu.BytesPerSecond)
	}
	duration := min(running.remainingCost, timeSlice)
	running.remainingCost -= duration
	s.minVirtualRuntime = max(s.minVirtualRuntime, running.thread.virtualRuntime)
	running.thread.virtualRuntime += duration * time.Duration(max(1, cpu.ShareDivisors[running.thread.name]))
	s.busyCoreCount++
	s.process.scheduler.Schedule(duration, func() {
		s.busyCoreCount--
		if running.remainingCost > 0 {
			s.runnable = append(s.runnable, running)
		} else {
			running.finish()
		}
		s.scheduleDispatch()
	})
}
