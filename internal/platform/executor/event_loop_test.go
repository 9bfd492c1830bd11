//go:build unix

package executor

import (
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func startLoop(t testing.TB) *EventLoop {
	factory := new(Goroutines)
	t.Cleanup(factory.Stop)
	return factory.NewLoop("loop").(*EventLoop)
}

func runOnLoop(loop Loop, task func()) {
	finished := make(chan struct{})
	loop.Post(func() {
		task()
		loop.Post(func() { close(finished) })
	})
	<-finished
}

// openReadablePipe returns the reading end of a pipe that holds one byte.
func openReadablePipe(t *testing.T) int {
	var pipe [2]int
	if err := unix.Pipe(pipe[:]); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _, _ = unix.Close(pipe[0]), unix.Close(pipe[1]) })
	if _, err := unix.Write(pipe[1], []byte{1}); err != nil {
		t.Fatal(err)
	}
	return pipe[0]
}

func watchDescriptor(t *testing.T, loop *EventLoop, descriptor int, events Events, handler func(Events)) {
	if err := loop.Watch(descriptor, events, handler); err != nil {
		t.Error(err)
	}
}

func TestTurnRunsItsPhasesInOrder(t *testing.T) {
	descriptor := openReadablePipe(t)
	loop := startLoop(t)
	var steps []string
	newStep := func(name string) func() { return func() { steps = append(steps, name) } }
	runOnLoop(loop, func() {
		loop.Post(newStep("task"))
		watchDescriptor(t, loop, descriptor, Readable, func(Events) {
			loop.Unwatch(descriptor)
			loop.DeferOutput(func() { loop.Defer(newStep("deferred by output")) })
			loop.DeferOutput(newStep("output"))
			loop.Defer(func() { loop.Defer(newStep("deferred")) })
			steps = append(steps, "descriptor")
		})
	})
	runOnLoop(loop, func() {})
	expected := []string{"descriptor", "task", "deferred", "deferred by output", "output"}
	if !slices.Equal(steps, expected) {
		t.Fatalf("the steps are %q; expected %q", steps, expected)
	}
}

func TestTimersRunByDeadlineAndNeverEarly(t *testing.T) {
	loop := startLoop(t)
	delays := make(chan time.Duration, 3)
	startTime := time.Now()
	newTask := func(delay time.Duration) func() {
		return func() {
			if elapsed := time.Since(startTime); elapsed < delay {
				t.Errorf("a timer of %v ran after %v", delay, elapsed)
			}
			delays <- delay
		}
	}
	runOnLoop(loop, func() {
		loop.NewTimer(newTask(time.Hour)).Reset(time.Hour)
		stopped := loop.NewTimer(newTask(time.Hour))
		stopped.Reset(0)
		postponed := loop.NewTimer(newTask(4 * time.Millisecond))
		postponed.Reset(0)
		loop.NewTimer(newTask(2 * time.Millisecond)).Reset(2 * time.Millisecond)
		postponed.Reset(4 * time.Millisecond)
		stopped.Stop()
	})
	if first, second := <-delays, <-delays; first > second {
		t.Fatalf("the timer of %v ran before that of %v", first, second)
	}
	// The loop now sleeps for an hour, so PostAfter must wake it.
	loop.PostAfter(time.Millisecond, newTask(5*time.Millisecond))
	<-delays
}

// A lost wake-up makes this test hang.
func TestSignalsFromManyGoroutinesAreNeverLost(t *testing.T) {
	loop := startLoop(t)
	var producers sync.WaitGroup
	for range 4 {
		producers.Go(func() {
			var published atomic.Int64
			observed := make(chan int64, 1)
			signal := NewSignal(loop, func() { observed <- published.Load() })
			for value := range int64(5000) {
				published.Store(value)
				signal.Raise()
				if actual := <-observed; actual != value {
					t.Errorf("the task saw %d; expected %d", actual, value)
				}
			}
		})
	}
	producers.Wait()
}

func TestUnwatchCancelsEventsOfTheSameTurn(t *testing.T) {
	descriptors := []int{openReadablePipe(t), openReadablePipe(t)}
	loop := startLoop(t)
	callCount := 0
	runOnLoop(loop, func() {
		for _, descriptor := range descriptors {
			watchDescriptor(t, loop, descriptor, Readable, func(Events) {
				callCount++
				loop.Unwatch(descriptors[0])
				loop.Unwatch(descriptors[1])
			})
		}
	})
	if callCount != 1 {
		t.Fatalf("the handlers ran %d times; expected 1", callCount)
	}
}

func TestStopReportsFailureToHandlers(t *testing.T) {
	descriptor := openReadablePipe(t)
	var factory Goroutines
	loop := factory.NewLoop("loop").(*EventLoop)
	var reported []Events
	runOnLoop(loop, func() {
		watchDescriptor(t, loop, descriptor, 0, func(events Events) { reported = append(reported, events) })
	})
	factory.Stop()
	if !slices.Equal(reported, []Events{Failed}) {
		t.Fatalf("the handler got the events %v; expected only Failed", reported)
	}
}

func TestTurnsDoNotAllocate(t *testing.T) {
	loop := startLoop(t)
	finished := make(chan struct{}, 1)
	finish := func() { finished <- struct{}{} }
	timer := loop.NewTimer(func() { loop.Defer(finish) })
	signal := NewSignal(loop, func() { timer.Reset(time.Microsecond) })
	allocationCount := testing.AllocsPerRun(200, func() {
		signal.Raise()
		<-finished
	})
	if allocationCount != 0 {
		t.Fatalf("a signal, a timer and a deferred task made %v allocations; expected 0", allocationCount)
	}
}
