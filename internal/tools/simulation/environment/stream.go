package environment

import (
	"slices"
	"syscall"
	"time"

	"github.com/muralto/cutline/internal/network/socket"
	"github.com/muralto/cutline/internal/network/transport"
	"github.com/muralto/cutline/internal/platform/executor"
)

const (
	// The streams of a network interface take turns in segments of segmentBytes.
	segmentBytes = 16 << 10
	// A stream sends no segment while socketBufferBytes are in flight or unread.
	socketBufferBytes = 4 << 20
	// maxReadBytes is what a real loop reads from one socket in one turn.
	maxReadBytes = 256 << 10
)

// stream implements socket.Stream. It is one end of a TCP connection.
type stream struct {
	connector *connector
	machine   *Machine
	remote    *stream
	// loop is nil while the stream is detached or closed.
	loop    executor.Loop
	handler socket.Handler

	// untransmitted waits for the network interface. Up to transport.MaxUnsentBytes of it count as sent.
	untransmitted socket.Buffer
	// input holds what remote has transmitted and the handler has not consumed. Its first arrivedBytes have
	// arrived, and its first offeredBytes have been passed to the handler.
	input                      socket.Buffer
	arrivedBytes, offeredBytes int
	// lastArrivalAt is the time at which the last packet of this end arrives.
	lastArrivalAt time.Duration

	isTransmitting, isEventPosted, isDrainAwaited, isPaused, isReset, isStalled, isClosed bool
}

func newStreamPair(dialer, acceptor *connector) (dialed, accepted *stream) {
	dialed = &stream{connector: dialer, machine: dialer.process.machine}
	accepted = &stream{connector: acceptor, machine: acceptor.process.machine, remote: dialed}
	dialed.remote = accepted
	dialer.streams = append(dialer.streams, dialed)
	acceptor.streams = append(acceptor.streams, accepted)
	return dialed, accepted
}

func (s *stream) Attach(loop executor.Loop, handler socket.Handler) error {
	s.loop = loop
	s.handler = handler
	s.SetReading(!s.isPaused)
	return nil
}

func (s *stream) Detach() { s.loop = nil }

func (s *stream) SetReading(isReading bool) {
	s.isPaused = !isReading
	s.offeredBytes = 0
	s.postEvent()
}

func (s *stream) GetUnsentBytes() int {
	return max(0, len(s.untransmitted.GetBytes())-transport.MaxUnsentBytes)
}

func (s *stream) Write(data []byte) error {
	s.untransmitted.Append(data)
	s.transmitSegments()
	s.isDrainAwaited = s.isDrainAwaited || s.GetUnsentBytes() > 0
	return nil
}

func (s *stream) Close() {
	if !s.isClosed {
		s.isClosed = true
		s.Detach()
		s.connector.streams = slices.DeleteFunc(s.connector.streams, func(open *stream) bool { return open == s })
		s.sendReset()
	}
}

func (s *stream) isOpen() bool { return s.connector.process.IsAlive() && !s.isClosed }

func (s *stream) transmitSegments() {
	network := s.machine.network
	for !s.isTransmitting && s.isOpen() {
		unreadBytes := len(s.remote.input.GetBytes()) - s.remote.offeredBytes
		sizeBytes := min(len(s.untransmitted.GetBytes()), segmentBytes, socketBufferBytes-unreadBytes)
		if sizeBytes <= 0 {
			return
		}
		delay := network.addTransfer(s.machine, s.remote.machine, int64(sizeBytes)) - network.scheduler.now
		if delay == 0 {
			s.sendSegment(sizeBytes)
			continue
		}
		s.isTransmitting = true
		network.scheduler.Schedule(delay, func() {
			s.isTransmitting = false
			if s.isOpen() {
				s.sendSegment(sizeBytes)
				s.transmitSegments()
			}
		})
	}
}

// sendSegment passes sizeBytes, which have crossed both network interfaces, to the link.
func (s *stream) sendSegment(sizeBytes int) {
	remote := s.remote
	remote.input.Append(s.untransmitted.GetBytes()[:sizeBytes])
	s.untransmitted.Discard(sizeBytes)
	s.postEvent()
	if s.dropSegment(sizeBytes) {
		return
	}
	s.sendPacket(func() {
		if remote.isOpen() {
			remote.arrivedBytes += sizeBytes
			remote.postEvent()
		} else {
			remote.sendReset()
		}
	})
}

// sendReset ends the remote end. A machine that is powered off or blocked stays silent.
func (s *stream) sendReset() {
	if s.machine.isPoweredOff {
		return
	}
	s.sendPacket(func() {
		if s.machine.canReach(s.remote.machine) {
			s.remote.isReset = true
			s.remote.postEvent()
		}
	})
}

// sendPacket runs arrive after the latency of the link, and after that of all earlier packets.
func (s *stream) sendPacket(arrive func()) {
	network := s.machine.network
	now := network.scheduler.now
	s.lastArrivalAt = max(s.lastArrivalAt, now+network.drawDelay(s.machine, s.remote.machine))
	network.scheduler.Schedule(s.lastArrivalAt-now, arrive)
}

func (s *stream) isDrained() bool { return s.isDrainAwaited && s.GetUnsentBytes() == 0 }

func (s *stream) isReadable() bool { return !s.isPaused && s.arrivedBytes > s.offeredBytes }

// postEvent schedules a call of the handler if one is due.
func (s *stream) postEvent() {
	if s.loop != nil && !s.isEventPosted && (s.isDrained() || s.isReadable() || s.isReset) {
		s.isEventPosted = true
		s.loop.Post(s.handleEvent)
	}
}

func (s *stream) handleEvent() {
	if s.loop != nil && s.isDrained() {
		s.isDrainAwaited = false
		s.handler.HandleDrained()
	}
	switch {
	case s.loop == nil:
	case s.isReadable():
		s.readInput()
	case s.isReset && s.isStalled:
		s.Detach()
		s.handler.HandleEnd(syscall.ETIMEDOUT)
	case s.isReset:
		s.Detach()
		s.handler.HandleEnd(syscall.ECONNRESET)
	}
	s.isEventPosted = false
	s.postEvent()
}

func (s *stream) readInput() {
	offeredBytes := min(s.arrivedBytes, s.offeredBytes+maxReadBytes)
	s.connector.process.endpoint.inputSource = s.remote.machine
	consumedBytes := s.handler.HandleInput(s.input.GetBytes()[:offeredBytes])
	s.input.Discard(consumedBytes)
	s.arrivedBytes -= consumedBytes
	s.offeredBytes = offeredBytes - consumedBytes
	s.remote.transmitSegments()
}
