package memorylimit

import (
	"os"

	"golang.org/x/sys/unix"
)

// GetAvailableBytes returns the memory of the machine, or the limit of the control group if that is lower.
func GetAvailableBytes() (int64, error) {
	var system unix.Sysinfo_t
	if err := unix.Sysinfo(&system); err != nil {
		return 0, err
	}
	limitBytes, err := readMemoryLimit(os.DirFS("/"))
	return min(int64(system.Totalram)*int64(system.Unit), limitBytes), err
}
