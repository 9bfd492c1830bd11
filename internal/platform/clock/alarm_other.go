//go:build !linux

package clock

// NewKernelAlarm needs Linux; here it is NewRuntimeAlarm.
func NewKernelAlarm() Alarm { return NewRuntimeAlarm() }
