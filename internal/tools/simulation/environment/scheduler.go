// Package environment is a deterministic world in which whole clusters of
// production nodes run on one thread: virtual time, executors, clocks, a network
// and disks, each with injectable faults.
//
//	scheduler := environment.NewScheduler(seed)
//	network := environment.NewNetwork(scheduler)
//	machine := network.AddMachine("node-1:7401")
//	process := machine.StartProcess() // executors, clock, network and file system
//	scheduler.RunFor(time.Second)
//	process.PowerLoss()
//
// The same seed and the same calls give the same run. Tasks take no virtual time;
// latency is added between them. Machines are infinitely fast unless SetCPU,
// SetBandwidth or SetDiskSpeed limits them.
//
// Only a Disk and its FileSystem, which also work without a Scheduler, are safe for
// concurrent use. Everything else belongs to the goroutine that runs the Scheduler.
package environment

import (
	"math/bits"
	"math/rand/v2"
	"time"
)

// Scheduler runs events in the order of their virtual time, and events with equal
// times in the order in which they were scheduled.
type Scheduler struct {
	random         *rand.Rand
	now            time.Duration
	heap           []event
	scheduledCount uint64
	traceHash      uint64
}

type event struct {
	time     time.Duration
	sequence uint64
	run      func()
}

func (e *event) precedesEvent(other *event) bool {
	return e.time < other.time || e.time == other.time && e.sequence < other.sequence
}

// NewScheduler returns a Scheduler at time 0 whose choices depend only on seed.
func NewScheduler(seed uint64) *Scheduler {
	return &Scheduler{random: rand.New(rand.NewPCG(seed, 1))}
}

// GetTime returns the virtual time.
func (s *Scheduler) GetTime() time.Duration { return s.now }

// NewRandom returns an independent generator that is derived from the seed.
func (s *Scheduler) NewRandom() *rand.Rand {
	return rand.New(rand.NewPCG(s.random.Uint64(), s.random.Uint64()))
}

// GetEventCount returns the number of events that have run.
func (s *Scheduler) GetEventCount() uint64 { return s.scheduledCount - uint64(len(s.heap)) }

// GetTraceHash returns a hash of the time and order of all events so far, of the
// content of all delivered messages, and of the values passed to AddToTrace.
func (s *Scheduler) GetTraceHash() uint64 { return s.traceHash }

// AddToTrace includes value in the trace hash.
func (s *Scheduler) AddToTrace(value uint64) {
	const oddMultiplier = 0x9e3779b97f4a7c15
	s.traceHash = (bits.RotateLeft64(s.traceHash, 29) + value + 1) * oddMultiplier
}

// Schedule runs task, which belongs to no process, once delay has elapsed.
func (s *Scheduler) Schedule(delay time.Duration, task func()) {
	s.scheduledCount++
	added := event{time: s.now + max(delay, 0), sequence: s.scheduledCount, run: task}
	index := len(s.heap)
	s.heap = append(s.heap, added)
	for index > 0 {
		parent := (index - 1) / 2
		if !added.precedesEvent(&s.heap[parent]) {
			break
		}
		s.heap[index], index = s.heap[parent], parent
	}
	s.heap[index] = added
}

func (s *Scheduler) popEvent() event {
	count := len(s.heap) - 1
	first, last := s.heap[0], s.heap[count]
	index := 0
	for child := 1; child < count; child = 2*index + 1 {
		if child+1 < count && s.heap[child+1].precedesEvent(&s.heap[child]) {
			child++
		}
		if !s.heap[child].precedesEvent(&last) {
			break
		}
		s.heap[index], index = s.heap[child], child
	}
	s.heap[index] = last
	s.heap[count], s.heap = event{}, s.heap[:count]
	return first
}

// Step runs the next event. It returns false if there is none.
func (s *Scheduler) Step() bool {
	if len(s.heap) == 0 {
		return false
	}
	next := s.popEvent()
	s.now = next.time
	s.AddToTrace(uint64(next.time))
	s.AddToTrace(next.sequence)
	next.run()
	return true
}

// RunFor advances the time by duration and runs the events up to then.
func (s *Scheduler) RunFor(duration time.Duration) {
	s.RunUntil(duration, func() bool { return false })
}

// RunUntil runs events until condition, which is checked before each one, holds.
// It returns false if timeout elapses first.
func (s *Scheduler) RunUntil(timeout time.Duration, condition func() bool) bool {
	deadline := s.now + max(timeout, 0)
	for !condition() {
		if len(s.heap) == 0 || s.heap[0].time > deadline {
			s.now = deadline
			return false
		}
		s.Step()
	}
	return true
}

// drawDuration returns a uniformly distributed duration from 0 to limit.
func (s *Scheduler) drawDuration(limit time.Duration) time.Duration {
	if limit <= 0 {
		return 0
	}
	return time.Duration(s.random.Int64N(int64(limit) + 1))
}

func (s *Scheduler) drawBool(probability float64) bool {
	return probability > 0 && s.random.Float64() < probability
}
