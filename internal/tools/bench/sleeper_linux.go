package bench

import (
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// sleeper sleeps for less than a millisecond, which time.Sleep rounds up in an idle process.
type sleeper struct {
	// file is nil without a kernel timer; descriptor is its number.
	file        *os.File
	descriptor  int
	expiryCount [8]byte
}

func newSleeper(usesKernelTimer bool) *sleeper {
	if !usesKernelTimer {
		return new(sleeper)
	}
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC|unix.TFD_NONBLOCK)
	if err != nil {
		return new(sleeper)
	}
	return &sleeper{file: os.NewFile(uintptr(descriptor), "timer"), descriptor: descriptor}
}

// sleepFor requires a positive delay.
func (s *sleeper) sleepFor(delay time.Duration) {
	if s.file != nil && unix.TimerfdSettime(s.descriptor, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(delay))}, nil) == nil {
		if _, err := s.file.Read(s.expiryCount[:]); err == nil {
			return
		}
	}
	time.Sleep(delay)
}

func (s *sleeper) closeTimer() { _ = s.file.Close() } // A timer holds no data.
