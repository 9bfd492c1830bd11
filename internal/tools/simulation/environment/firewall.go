package environment

import "github.com/muralto/cutline/internal/network/transport"

// Firewall describes the packets that a machine drops silently. The zero value drops none.
type Firewall struct {
	// DropsInboundDials leaves the connections that the machine dials intact.
	DropsInboundDials bool
	// A segment above MaxInboundBytes or MaxOutboundBytes stalls its connection. 0 is unlimited.
	MaxInboundBytes, MaxOutboundBytes int
}

// SetFirewall replaces the Firewall of m.
func (m *Machine) SetFirewall(firewall Firewall) { m.firewall = firewall }

// dropSegment reports whether a segment of sizeBytes never arrives, because a Firewall drops it or has dropped an
// earlier one. The stream then ends as it does with TCP_USER_TIMEOUT.
func (s *stream) dropSegment(sizeBytes int) bool {
	for _, maxBytes := range [...]int{s.machine.firewall.MaxOutboundBytes, s.remote.machine.firewall.MaxInboundBytes} {
		if !s.isStalled && maxBytes > 0 && sizeBytes > maxBytes {
			s.isStalled = true
			s.machine.network.scheduler.Schedule(transport.MaxFailureDelay, func() {
				s.isReset = true
				s.postEvent()
			})
		}
	}
	return s.isStalled
}
