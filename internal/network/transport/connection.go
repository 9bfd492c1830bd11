package transport

import (
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/muralto/cutline/internal/network/socket"
	"github.com/muralto/cutline/internal/platform/executor"
)

const (
	// stallTimeout is how long a connection may make no progress before it is
	// abandoned. It limits TCP's exponential retransmission backoff, which would
	// otherwise delay the recovery from a partition by as long as the partition lasted.
	stallTimeout = 4 * time.Second
	// MaxUnsentBytes is the backlog that a Connector lets a socket hold. No message can pass it there.
	MaxUnsentBytes = 128 << 10
	// A peer's socket carries as much as many clients do, and its messages finish admitted work. With one read
	// per turn, as a client has, a busy loop would leave them in the kernel while it takes new requests.
	extraReadCount = 15
)

var errStalled = fmt.Errorf("the socket has accepted no data for %v", stallTimeout)

// connection turns the bytes of one stream into frames, and back. It belongs to the loop of its link.
type connection struct {
	link   *link
	stream socket.Stream
	window window
	// holdTimer is set while the window is full.
	holdTimer executor.Timer
	// intervalTimer is set for the frame interval of the loop after each frame with messages.
	intervalTimer executor.Timer
	// stallTimer is set while the stream has unsent bytes, of which it had stalledBytes when it was set.
	stallTimer   executor.Timer
	stalledBytes int
	// packetCounter is stream, or nil. It has returned sampledCounts at sampledAt.
	packetCounter socket.PacketCounter
	sampledCounts socket.PacketCounts
	sampledAt     time.Time

	isDialed, isRegistered, isReplaced, isClosed bool
}

func newConnection(owner *link, stream socket.Stream, isDialed bool) *connection {
	c := &connection{link: owner, stream: stream, isDialed: isDialed}
	c.packetCounter, _ = stream.(socket.PacketCounter)
	if tuner, isTunable := stream.(socket.RegionalTuner); isTunable && owner.isRegional() {
		tuner.TuneForRegion()
	}
	c.stallTimer = owner.owner.loop.NewTimer(c.checkProgress)
	c.intervalTimer = owner.owner.loop.NewTimer(owner.scheduleFlush)
	c.holdTimer = owner.owner.loop.NewTimer(func() {
		c.window.confirmAll()
		owner.scheduleFlush()
	})
	return c
}

func (c *connection) isWritable() bool { return c.stream.GetUnsentBytes() == 0 }

// getMinFrameBytes returns how many bytes must be queued for a frame to leave now.
func (c *connection) getMinFrameBytes() int {
	if c.intervalTimer.IsSet() {
		return unheldFrameBytes
	}
	return c.window.getMinFrameBytes()
}

// writeFrame finishes frame, writes it and returns it to framePool.
func (c *connection) writeFrame(frame *[]byte) {
	defer framePool.Put(frame)
	isRegional := c.link.isRegional()
	isCounted := c.link.channel.hasWindow() && len(*frame) > frameHeaderBytes
	header := frameHeader{receipt: c.window.recordSent(isCounted)}
	header.isAnswerRequested = header.isAnswerRequested && isRegional
	c.updateHoldTimer()
	if interval := c.link.owner.loop.GetFrameInterval(executor.PeerTraffic); isCounted && interval > 0 {
		c.intervalTimer.Reset(interval)
	}
	// A frame holds the data of many principals, so under TLS its compressed size would confirm a guess of a value.
	if _, usesTLS := c.stream.(*securedStream); !usesTLS && (!isRegional || c.link.mesh.isCompressing.Load()) {
		header.isCompressed = compressFrame(frame)
	}
	c.link.owner.traffic.countFrame(len(*frame))
	c.samplePackets()
	if err := c.stream.Write(header.finishFrame(*frame)); err != nil {
		c.HandleEnd(err)
	} else if !c.isWritable() {
		c.startStallTimer()
	}
}

func (c *connection) updateHoldTimer() {
	switch {
	case !c.window.isFull():
		c.holdTimer.Stop()
	case c.holdTimer.IsSet():
	case c.link.isRegional():
		c.holdTimer.Reset(regionalHoldTimeout)
	default:
		c.holdTimer.Reset(remoteHoldTimeout)
	}
}

func (c *connection) startStallTimer() {
	c.stalledBytes = c.stream.GetUnsentBytes()
	c.stallTimer.Reset(stallTimeout)
}

func (c *connection) checkProgress() {
	if c.stream.GetUnsentBytes() < c.stalledBytes {
		c.startStallTimer()
	} else {
		c.HandleEnd(errStalled)
	}
}

// HandleInput implements socket.Handler. Messages are delivered from data itself, unless they are compressed.
func (c *connection) HandleInput(data []byte) (consumedBytes int) {
	for !c.isClosed {
		header, payload, err := parseFrame(data[consumedBytes:], maxPayloadBytes)
		if errors.Is(err, errIncompleteFrame) {
			break
		}
		if err == nil {
			consumedBytes += frameHeaderBytes + len(payload)
			err = c.handleFrame(header, payload)
		}
		if err != nil {
			c.link.logWarning("closing peer connection after a malformed frame", "error", err)
			c.HandleEnd(err)
		}
	}
	return consumedBytes
}

func (c *connection) handleFrame(header frameHeader, payload []byte) error {
	owner := c.link
	if !c.isRegistered {
		owner.registerConnection(c)
	}
	hasMessages := len(payload) > 0
	if hasMessages {
		owner.backoff = 0
		owner.followPeer(c)
	}
	c.window.recordReceived(header.receipt, hasMessages)
	c.updateHoldTimer()
	owner.scheduleFlush()
	if header.isCompressed {
		buffer := framePool.Get().(*[]byte)
		defer framePool.Put(buffer)
		if err := decompressPayload(buffer, payload, maxPayloadBytes); err != nil {
			return err
		}
		payload = *buffer
	}
	return splitMessages(payload, func(message []byte) {
		owner.mesh.handler.HandleMessage(owner.peer.id, message, owner.owner.loop)
	})
}

// HandleDrained implements socket.Handler.
func (c *connection) HandleDrained() {
	c.stallTimer.Stop()
	c.link.scheduleFlush()
}

// HandleEnd implements socket.Handler.
func (c *connection) HandleEnd(err error) {
	if c == c.link.current {
		c.link.handleFailure("lost connection to peer", err)
		if errors.Is(err, errStalled) || errors.Is(err, syscall.ETIMEDOUT) {
			c.link.reportChannelFailure(true)
		}
	} else {
		c.closeStream()
	}
}

// closeStream may be called more than once.
func (c *connection) closeStream() {
	c.isClosed = true
	c.intervalTimer.Stop()
	c.holdTimer.Stop()
	c.stallTimer.Stop()
	c.stream.Close()
	c.link.connections = slices.DeleteFunc(c.link.connections, func(open *connection) bool { return open == c })
}
