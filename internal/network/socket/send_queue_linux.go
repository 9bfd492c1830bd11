package socket

import "golang.org/x/sys/unix"

// getSendQueueBytes returns the size of the unacknowledged output in the kernel, or 0 if c is closed or has failed.
func (c *Conn) getSendQueueBytes() int {
	if c.isClosed {
		return 0
	}
	byteCount, err := unix.IoctlGetUint32(c.descriptor, unix.SIOCOUTQ)
	if err != nil {
		return 0
	}
	return int(byteCount)
}
