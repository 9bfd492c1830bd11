package socket

import (
	"strings"

	"golang.org/x/sys/unix"
)

// TuneForRegion implements RegionalTuner. It replaces BBR and CUBIC by Reno, which every kernel offers without a
// privilege. Any other algorithm, such as DCTCP, was selected for the network, and stays.
//
// Within a region, a slow machine or link can multiply the round trip. BBR then sizes its window by the shortest round
// trip of the last 10 s, which has cut the rate of a link to 1.5 MB/s. CUBIC ends its slow start at the first such delay,
// and then needs seconds to reach the same rate again. Reno reacts only to loss (journal/congestion-control.md).
func (c *Conn) TuneForRegion() {
	if c.isClosed {
		return
	}
	// The connection works with any algorithm, so both calls may fail.
	name, _ := unix.GetsockoptString(c.descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION)
	if name == "cubic" || strings.HasPrefix(name, "bbr") {
		_ = unix.SetsockoptString(c.descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno")
	}
}
