package clock

import (
	"time"

	"golang.org/x/sys/unix"
)

// readBootTime returns CLOCK_BOOTTIME, which also runs during a suspend, or 0.
func readBootTime() time.Duration {
	var now unix.Timespec
	if unix.ClockGettime(unix.CLOCK_BOOTTIME, &now) != nil {
		return 0
	}
	return time.Duration(now.Nano())
}
