package environment

import (
	"time"

	"github.com/muralto/cutline/internal/network/transport"
)

const (
	// The connections of a network interface take turns in segments of segmentBytes.
	segmentBytes = 16 << 10
	// A connection starts no frame while its receiver has socketBufferBytes of it unread, and
	// checks again after windowProbeInterval.
	socketBufferBytes   = 4 << 20
	windowProbeInterval = time.Millisecond
)

// SetBandwidth limits what m sends, and separately what it receives, to bytesPerSecond. Messages
// then wait in the bounded queues of package transport. 0, the default, is unlimited.
func (m *Machine) SetBandwidth(bytesPerSecond int64) {
	m.egress.bytesPerSecond = bytesPerSecond
	m.ingress.bytesPerSecond = bytesPerSecond
}

// GetSentBytes returns what from has sent to to, since a limit first applied to one of them or to their link.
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

// connectionKey names the connection of lane to or from a process.
type connectionKey struct {
	remote *Process
	lane   transport.Lane
}

// connection carries messages to one process, under the limits of both machines.
type connection struct {
	connectionKey
	source    *endpoint
	target    *peer
	queue     transport.SendQueue
	isSending bool
}

// findConnection returns nil if nothing has ever limited the messages of lane to receiver. A
// connection stays in use after the limits end, or new messages would overtake the queued ones.
func (e *endpoint) findConnection(target *peer, receiver *Process, lane transport.Lane) *connection {
	key := connectionKey{receiver, transport.SelectConnection(lane, target.hasSharedConnection)}
	found := e.connections[key]
	hasBandwidthLimit := e.process.machine.egress.bytesPerSecond > 0 || receiver.machine.ingress.bytesPerSecond > 0
	hasLinkLimit := e.process.machine.network.GetLink(e.process.machine, receiver.machine).BytesPerSecond > 0
	if found == nil && (hasBandwidthLimit || hasLinkLimit || receiver.cpu.isLimited()) {
		found = &connection{connectionKey: key, source: e, target: target}
		e.connections[key] = found
	}
	return found
}

// enqueueMessage returns false if the queue of lane is full.
func (c *connection) enqueueMessage(lane transport.Lane, header, body []byte) bool {
	isQueued := c.queue.AddMessage(lane, header, body)
	if !c.isSending {
		c.isSending = true
		c.sendNextFrame()
	}
	return isQueued
}

func (c *connection) sendNextFrame() {
	sender := c.source.process
	if c.remote.IsAlive() && c.remote.endpoint.getInbox(sender, c.lane).unreadBytes >= socketBufferBytes {
		c.scheduleStep(windowProbeInterval, c.sendNextFrame)
		return
	}
	messages, sizeBytes := c.queue.TakeFrame()
	if sizeBytes == 0 {
		c.isSending = false
		return
	}
	c.sendSegments(messages, int64(sizeBytes))
}

// sendSegments passes messages to the link once remainingBytes have crossed both network interfaces.
func (c *connection) sendSegments(messages [][]byte, remainingBytes int64) {
	if remainingBytes == 0 {
		for _, message := range messages {
			c.source.transmitMessage(c.target, c.remote, c.lane, nil, message)
		}
		c.sendNextFrame()
		return
	}
	sender := c.source.process
	now := sender.scheduler.now
	sizeBytes := min(remainingBytes, segmentBytes)
	receivedAt := sender.machine.network.addTransfer(sender.machine, c.remote.machine, sizeBytes)
	c.scheduleStep(receivedAt-now, func() { c.sendSegments(messages, remainingBytes-sizeBytes) })
}

// scheduleStep drops step, and with it all queued messages, if the sender has ended by then.
func (c *connection) scheduleStep(delay time.Duration, step func()) {
	c.source.process.scheduler.Schedule(delay, func() {
		if c.source.process.IsAlive() {
			step()
		}
	})
}

// inbox holds the messages of one inbound connection until the receiver has CPU time for them.
type inbox struct {
	receiver    *endpoint
	thread      thread
	deliveries  []delivery
	unreadBytes int
	isReading   bool
}

func (e *endpoint) getInbox(sender *Process, lane transport.Lane) *inbox {
	key := connectionKey{sender, lane}
	if e.inboxes[key] == nil {
		e.inboxes[key] = &inbox{receiver: e}
	}
	return e.inboxes[key]
}

func (i *inbox) addDelivery(arrived delivery) {
	i.deliveries = append(i.deliveries, arrived)
	i.unreadBytes += len(arrived.message)
	if !i.isReading {
		i.requestRead()
	}
}

func (i *inbox) requestRead() {
	i.isReading = len(i.deliveries) > 0
	if i.isReading {
		i.receiver.process.cpu.submitJob(&job{thread: &i.thread, start: i.readMessage, finish: i.requestRead})
	}
}

func (i *inbox) readMessage() {
	next := i.deliveries[0]
	i.deliveries[0] = delivery{}
	i.deliveries = i.deliveries[1:]
	i.unreadBytes -= len(next.message)
	i.receiver.process.cpu.messageBytes += int64(len(next.message))
	i.receiver.deliverMessage(next)
}
