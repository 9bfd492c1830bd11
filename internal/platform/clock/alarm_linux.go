package clock

import (
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// kernelAlarm is a timerfd in the poller of the Go runtime. Its system calls never block, and
// bypass the scheduler, which would wake the runtime's monitor thread.
type kernelAlarm struct {
	file *os.File
	raw  syscall.RawConn
}

// NewKernelAlarm returns an Alarm that is precise to about 0.1 ms, and wakes one thread. If the
// kernel has no timer for it, the result is that of NewRuntimeAlarm.
func NewKernelAlarm() Alarm {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC|unix.TFD_NONBLOCK)
	if err != nil {
		return NewRuntimeAlarm()
	}
	a := &kernelAlarm{file: os.NewFile(uintptr(descriptor), "alarm")}
	a.raw, _ = a.file.SyscallConn() // It fails only for a nil file.
	return a
}

func (a *kernelAlarm) Set(delay time.Duration) {
	// Control fails only after Close, and the system call only for invalid arguments.
	_ = a.raw.Control(func(descriptor uintptr) {
		// A zero value would stop the timer.
		setting := unix.ItimerSpec{Value: unix.NsecToTimespec(max(1, int64(delay)))}
		_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, descriptor, 0, uintptr(unsafe.Pointer(&setting)), 0, 0, 0)
	})
}

func (a *kernelAlarm) Wait() bool { return a.raw.Read(readExpiry) == nil }

func readExpiry(descriptor uintptr) bool {
	var expiryCount uint64
	_, _, errno := unix.RawSyscall(unix.SYS_READ, descriptor, uintptr(unsafe.Pointer(&expiryCount)), unsafe.Sizeof(expiryCount))
	return errno == 0
}

func (a *kernelAlarm) Close() { _ = a.file.Close() } // A timer holds no data.
