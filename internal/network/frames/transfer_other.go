//go:build unix && !linux

package frames

import "syscall"

// writeAvailable returns 0 after a failure.
func writeAvailable(descriptor uintptr, data []byte) int {
	length, _ := syscall.Write(int(descriptor), data)
	return max(0, length)
}
