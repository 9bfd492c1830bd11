// Package clock provides the time sources of a node.
package clock

import "time"

// Source is the clock of a machine. Implementations are safe for concurrent use.
type Source interface {
	// GetWallTime returns Unix microseconds. It may step in either direction.
	GetWallTime() int64
	// GetElapsed returns monotonic time since an arbitrary origin.
	GetElapsed() time.Duration
}

// Clock is the time that node logic uses. Implementations are safe for
// concurrent use.
type Clock interface {
	// GetElapsed returns monotonic time since an arbitrary origin, for timeouts.
	GetElapsed() time.Duration
	// GetClusterTime returns Unix microseconds, clamped to the time of the node's
	// regional peers. The time must not enter a log while isValid is false.
	GetClusterTime() (now int64, isValid bool)
}

// System is the production Source.
type System struct{}

// The order of the two clocks, here and below, makes the suspended time a lower bound.
var processStart, bootTimeAtStart = time.Now(), readBootTime()

var systemSuspends = suspendMeter{readSuspendedTime: func() time.Duration {
	return readBootTime() - bootTimeAtStart - time.Since(processStart)
}}

// GetWallTime implements Source.
func (System) GetWallTime() int64 { return time.Now().UnixMicro() }

// GetElapsed implements Source. On Linux, it includes the time for which the machine was suspended.
func (System) GetElapsed() time.Duration {
	now := time.Now()
	return systemSuspends.addSuspendedTime(now.Sub(processStart), time.Duration(now.UnixNano()-processStart.UnixNano()))
}
