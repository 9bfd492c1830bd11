package environment

import (
	"time"
)

// SetBandwidth limits what m sends, and separately what it receives, to bytesPerSecond. Messages
// then wait in the bounded queues of package transport. 0, the default, is unlimited.
func (m *Machine) SetBandwidth(bytesPerSecond int64) {
	m.egress.bytesPerSecond = bytesPerSecond
	m.ingress.bytesPerSecond = bytesPerSecond
}

// GetSentBytes returns what from has sent to to.
func (n *Network) GetSentBytes(from, to *Machine) int64 { return from.routes[to.index].sentBytes }

// addTransfer returns the time at which sizeBytes have crossed both network interfaces and the link.
func (n *Network) addTransfer(from, to *Machine, sizeBytes int64) time.Duration {
	now := n.scheduler.now
	used := &from.routes[to.index]
	used.sentBytes += sizeBytes
	used.bottleneck.bytesPerSecond = n.GetLink(from, to).BytesPerSecond
	sentAt := from.egress.addTransfer(now, sizeBytes)
	receivedAt := to.ingress.addTransfer(now, sizeBytes)
	return max(sentAt, used.bottleneck.addTransfer(now, sizeBytes), receivedAt)
}

// device transfers bytes at a fixed rate, in the order of their arrival.
type device struct {
	// bytesPerSecond is 0 if transfers take no time.
	bytesPerSecond int64
	idleAt         time.Duration
}

// addTransfer returns the time at which sizeBytes, which arrive at now, have been transferred.
func (d *device) addTransfer(now time.Duration, sizeBytes int64) time.Duration {
	d.idleAt = max(d.idleAt, now) + getTransferTime(sizeBytes, d.bytesPerSecond)
	return d.idleAt
}

func getTransferTime(sizeBytes, bytesPerSecond int64) time.Duration {
	if bytesPerSecond == 0 {
		return 0
	}
	return time.Duration(sizeBytes * int64(time.Second) / bytesPerSecond)
}
