package socket

import (
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// minRetransmissionTimeout replaces the default of 200 ms. The kernel adds it to the smoothed round trip, and uses four
// times the deviation instead if that is larger, so it also suits links between regions. It bounds the delay of
// acknowledgements too, so a lower value costs packets (journal/packet-loss.md). The kernel rejects less than two of
// its ticks, which is 20 ms with CONFIG_HZ=100.
const minRetransmissionTimeout = 20 * time.Millisecond

// setRetransmissionOptions shortens the wait after a lost packet. It must precede the TCP handshake, whose round trip
// sets the first timeout. Linux before 6.15 lacks TCP_RTO_MIN_US, and keeps the minimum of the route or the system.
func setRetransmissionOptions(_, _ string, raw syscall.RawConn) error {
	return raw.Control(func(descriptor uintptr) {
		// A connection works without either option.
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_RTO_MIN_US, int(minRetransmissionTimeout.Microseconds()))
		// With fewer than four packets in flight, the first six timeouts do not double.
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_THIN_LINEAR_TIMEOUTS, 1)
	})
}

// GetPacketCounts implements PacketCounter.
func (c *Conn) GetPacketCounts() (counts PacketCounts, isKnown bool) {
	if c.isClosed {
		return counts, false
	}
	info, err := unix.GetsockoptTCPInfo(c.descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return counts, false
	}
	return PacketCounts{SentCount: info.Data_segs_out, LostCount: info.Total_retrans - info.Dsack_dups}, true
}
