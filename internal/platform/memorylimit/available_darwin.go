package memorylimit

import "golang.org/x/sys/unix"

// GetAvailableBytes returns the memory of the machine.
func GetAvailableBytes() (int64, error) {
	totalBytes, err := unix.SysctlUint64("hw.memsize")
	return int64(totalBytes), err
}
