package clock

import (
	"sync"
	"time"
)

// Alarm wakes one goroutine after a delay. It is safe for concurrent use. Node logic uses
// executors instead, which a simulation can replace.
type Alarm interface {
	// Set replaces the expiry time. A delay that is not positive expires at once.
	Set(delay time.Duration)
	// Wait consumes the next expiry. It returns false after Close.
	Wait() bool
	// Close ends a call of Wait.
	Close()
}

type runtimeAlarm struct {
	timer     *time.Timer
	closed    chan struct{}
	closeOnce sync.Once
}

// NewRuntimeAlarm returns an Alarm on a timer of the Go runtime, which follows the time of
// testing/synctest. In an idle process it is up to 1 ms late, and wakes three threads.
func NewRuntimeAlarm() Alarm {
	a := &runtimeAlarm{timer: time.NewTimer(time.Hour), closed: make(chan struct{})}
	a.timer.Stop()
	return a
}

func (a *runtimeAlarm) Set(delay time.Duration) { a.timer.Reset(delay) }

func (a *runtimeAlarm) Wait() bool {
	select {
	case <-a.timer.C:
		return true
	case <-a.closed:
		return false
	}
}

func (a *runtimeAlarm) Close() { a.closeOnce.Do(func() { close(a.closed) }) }
