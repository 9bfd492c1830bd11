package transport

import (
	"bytes"
	"log/slog"
	"testing"
	"time"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/network/socket"
	"github.com/muralto/cutline/internal/platform/executor"
)

// manualLoop is a Loop, and its own Factory, whose time and turns the test advances.
type manualLoop struct {
	executor.Factory
	executor.TurnEnd
	now            time.Duration
	timers         []*manualTimer
	frameIntervals map[executor.Traffic]time.Duration
}

type manualTimer struct {
	loop     *manualLoop
	task     func()
	deadline time.Duration
	isSet    bool
}

func (l *manualLoop) NewLoop(string) executor.Loop { return l }

func (l *manualLoop) Post(task func()) { l.Defer(task) }

func (*manualLoop) SetRoundTrip(time.Duration) {}
func (*manualLoop) SetClientCount(int)         {}

func (l *manualLoop) GetFrameInterval(traffic executor.Traffic) time.Duration {
	return l.frameIntervals[traffic]
}

func (l *manualLoop) PostAfter(delay time.Duration, task func()) { l.NewTimer(task).Reset(delay) }

func (l *manualLoop) NewTimer(task func()) executor.Timer {
	timer := &manualTimer{loop: l, task: task}
	l.timers = append(l.timers, timer)
	return timer
}

func (l *manualLoop) advanceTime(duration time.Duration) {
	l.now += duration
	for _, timer := range l.timers {
		if timer.isSet && timer.deadline <= l.now {
			timer.Stop()
			timer.task()
		}
	}
	l.FinishTurn()
}

func (t *manualTimer) Reset(delay time.Duration) {
	t.deadline = t.loop.now + delay
	t.isSet = true
}

func (t *manualTimer) Stop() { t.isSet = false }

func (t *manualTimer) IsSet() bool { return t.isSet }

// recordingStream records the frames that are written to it.
type recordingStream struct {
	socket.Stream
	connection  socket.Handler
	frames      [][]byte
	unsentBytes int
	isClosed    bool
}

func (s *recordingStream) Attach(_ executor.Loop, handler socket.Handler) error {
	s.connection = handler
	return nil
}

func (s *recordingStream) Write(frame []byte) error {
	s.frames = append(s.frames, bytes.Clone(frame))
	return nil
}

func (s *recordingStream) GetUnsentBytes() int { return s.unsentBytes }

func (s *recordingStream) Close() { s.isClosed = true }

// linkFixture is node 2 with one dialed connection to node 1. It is also the Connector and the Handler.
type linkFixture struct {
	*recordingStream
	loop     manualLoop
	mesh     *Mesh
	messages [][]byte
}

func (*linkFixture) Start(Local, func(Hello, socket.Stream))              {}
func (*linkFixture) SetNodes([]directory.Node)                            {}
func (*linkFixture) Dial(*directory.Node, Hello, func(error))             {}
func (*linkFixture) HandleChannelFailure(directory.NodeID, Channel, bool) {}
func (*linkFixture) HandleDisconnect(directory.NodeID)                    {}

func (f *linkFixture) HandleMessage(_ directory.NodeID, message []byte, _ executor.Loop) {
	f.messages = append(f.messages, bytes.Clone(message))
}

func newLinkFixture(isRegional bool) *linkFixture {
	f := new(linkFixture)
	f.mesh = NewMesh(f, &f.loop, slog.New(slog.DiscardHandler))
	nodes := []directory.Node{{ID: 1}, {ID: 2}}
	if !isRegional {
		nodes[0].Region = "remote"
	}
	f.mesh.SetNodes(nodes)
	f.mesh.Start(Local{ID: 2}, f)
	f.recordingStream = f.addStream(Hello{Source: 2, Destination: 1, Channel: firstConsensusChannel})
	return f
}

func (f *linkFixture) addStream(offer Hello) *recordingStream {
	stream := new(recordingStream)
	f.mesh.addStream(offer, stream)
	f.loop.FinishTurn()
	stream.frames = nil
	return stream
}

// sendMessage sends body in a turn of its own.
func (f *linkFixture) sendMessage(body []byte) {
	f.mesh.Send(1, Route{Channel: firstConsensusChannel, Caller: &f.loop}, nil, body)
	f.loop.FinishTurn()
}

func (f *linkFixture) receiveFrame(stream *recordingStream, carried receipt, messages ...string) {
	stream.connection.HandleInput(frameHeader{receipt: carried}.finishFrame(buildFrame(messages...)))
	f.loop.FinishTurn()
}

func requireFrameCount(t *testing.T, stream *recordingStream, expected int) {
	t.Helper()
	if len(stream.frames) != expected {
		t.Fatalf("%d frames were written; expected %d", len(stream.frames), expected)
	}
}

func TestFullWindowBatchesMessagesUntilItOpens(t *testing.T) {
	const heldCount = 5
	for name, test := range map[string]struct {
		isRegional bool
		open       func(*linkFixture)
	}{
		"receipt":          {true, func(f *linkFixture) { f.receiveFrame(f.recordingStream, receipt{frameCount: 1}) }},
		"large frame":      {true, func(f *linkFixture) { f.sendMessage(make([]byte, unheldFrameBytes-heldCount-3)) }},
		"regional timeout": {true, func(f *linkFixture) { f.loop.advanceTime(regionalHoldTimeout) }},
		"remote timeout":   {false, func(f *linkFixture) { f.loop.advanceTime(1) }},
	} {
		t.Run(name, func(t *testing.T) {
			f := newLinkFixture(test.isRegional)
			for range windowFrameCount + heldCount {
				f.sendMessage(nil)
			}
			f.loop.advanceTime(remoteHoldTimeout - 1)
			requireFrameCount(t, f.recordingStream, windowFrameCount)
			test.open(f)
			requireFrameCount(t, f.recordingStream, windowFrameCount+1)
			if messages, err := decodeFrame(f.frames[windowFrameCount]); len(messages) < heldCount {
				t.Fatalf("the frame has %d messages (error %v); expected the %d held ones", len(messages), err, heldCount)
			}
		})
	}
}

func TestReceiptTravelsAloneOnlyOnRequest(t *testing.T) {
	f := newLinkFixture(true)
	f.receiveFrame(f.recordingStream, receipt{}, "first")
	requireFrameCount(t, f.recordingStream, 0)
	f.receiveFrame(f.recordingStream, receipt{isAnswerRequested: true}, "second")
	requireFrameCount(t, f.recordingStream, 1)
	if header, _, err := parseFrame(f.frames[0], 0); err != nil || header.receipt != (receipt{frameCount: 2}) {
		t.Fatalf("the answer has the header %+v (error %v); expected a receipt for 2 frames", header, err)
	}
}

func TestNewLivenessConnectionProbesEachChannelOnce(t *testing.T) {
	for _, channel := range []Channel{channelCalls, channelBulk, channelShared, firstClientChannel} {
		f := newLinkFixture(true)
		probed := f.addStream(Hello{Source: 2, Destination: 1, Channel: channel})
		f.addStream(Hello{Source: 1, Destination: 2, Channel: channelLiveness})
		requireFrameCount(t, probed, 1)
		// If the peer's probe were answered, the two nodes would exchange empty frames without end.
		f.receiveFrame(probed, receipt{})
		requireFrameCount(t, probed, 1)
	}
}

func TestOnlyAConnectionWithoutProgressTimesOut(t *testing.T) {
	f := newLinkFixture(true)
	f.unsentBytes = 10
	f.connection.(*connection).writeFrame(newFrame())
	for range 5 {
		f.unsentBytes--
		f.loop.advanceTime(stallTimeout)
	}
	if f.isClosed {
		t.Fatal("a slow connection was closed")
	}
	f.loop.advanceTime(stallTimeout)
	if !f.isClosed {
		t.Fatal("a stalled connection is still open")
	}
}

func TestFrameThatArrivesSlowlyIsDelivered(t *testing.T) {
	f := newLinkFixture(true)
	frame := buildFrame("message")
	for size := 1; size < len(frame); size++ {
		if consumedBytes := f.connection.HandleInput(frame[:size]); consumedBytes != 0 {
			t.Fatalf("%d of %d bytes of an incomplete frame were consumed", consumedBytes, size)
		}
		f.loop.advanceTime(stallTimeout - time.Second)
	}
	f.connection.HandleInput(frame)
	if f.isClosed || len(f.messages) != 1 || string(f.messages[0]) != "message" {
		t.Fatalf("isClosed is %t, and the messages are %q; expected false and one message", f.isClosed, f.messages)
	}
}

func TestSimultaneousDialsConvergeOnOneConnection(t *testing.T) {
	f := newLinkFixture(true)
	accepted := f.addStream(Hello{Source: 1, Destination: 2, Channel: firstConsensusChannel})
	f.sendMessage(nil)
	requireFrameCount(t, accepted, 0) // It may be a dial that has timed out.
	f.receiveFrame(accepted, receipt{})
	f.sendMessage(nil)
	requireFrameCount(t, accepted, 1)
	f.receiveFrame(f.recordingStream, receipt{}, "node 1 uses the other connection")
	f.sendMessage(nil)
	requireFrameCount(t, f.recordingStream, 2)
}

func TestLoopsShareAConnectionOnlyTowardsManyPeers(t *testing.T) {
	nodes := []directory.Node{{ID: 1}, {ID: 2}, {ID: 3}, {ID: 4, Retired: true}, {ID: 5, Region: "remote"}, {ID: 6}}
	small, large := describeNodes(nodes[:5], 1), describeNodes(nodes, 1)
	consensus, client := Route{Channel: GetConsensusChannel(1)}, Route{Channel: GetClientChannel(1)}
	for index, test := range []struct {
		destination *description
		route       Route
		expected    Channel
	}{
		{small[2], consensus, consensus.Channel},
		{small[2], client, client.Channel},
		{small[5], consensus, consensus.Channel},
		{small[5], client, channelShared},
		{large[2], consensus, channelShared},
		{large[2], client, channelShared},
		{large[2], Route{Lane: LaneLiveness}, channelLiveness},
		{large[2], Route{Lane: LaneClient}, channelCalls},
		{large[2], Route{Lane: LaneBulk}, channelBulk},
	} {
		if actual := test.destination.selectChannel(test.route); actual != test.expected {
			t.Errorf("case %d selects channel %d; expected %d", index, actual, test.expected)
		}
	}
}

func TestFrameIntervalBatchesMessages(t *testing.T) {
	f := newLinkFixture(true)
	f.loop.frameIntervals = map[executor.Traffic]time.Duration{executor.PeerTraffic: time.Millisecond}
	for _, body := range []string{"first", "second", "third"} {
		f.sendMessage([]byte(body))
	}
	f.loop.advanceTime(time.Millisecond - 1)
	requireFrameCount(t, f.recordingStream, 1)
	f.loop.advanceTime(1)
	requireFrameCount(t, f.recordingStream, 2)
	if !bytes.Contains(f.frames[1], []byte("second")) || !bytes.Contains(f.frames[1], []byte("third")) {
		t.Fatalf("the frame after the interval is %q; expected both held messages", f.frames[1])
	}
	f.sendMessage(make([]byte, unheldFrameBytes))
	requireFrameCount(t, f.recordingStream, 3)
}

func TestOtherLoopWakesOwnerAtEndOfItsTurn(t *testing.T) {
	f := newLinkFixture(true)
	var sender manualLoop
	f.mesh.owners.addOwner(&sender)
	for frameCount := range 2 {
		for range 5 {
			f.mesh.Send(1, Route{Channel: firstConsensusChannel, Caller: &sender}, nil, []byte("message"))
			f.loop.FinishTurn()
		}
		requireFrameCount(t, f.recordingStream, frameCount)
		sender.FinishTurn()
		f.loop.FinishTurn()
		requireFrameCount(t, f.recordingStream, frameCount+1)
	}
}
