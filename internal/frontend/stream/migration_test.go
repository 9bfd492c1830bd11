package stream

import (
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/frontend/access"
	"github.com/muralto/cutline/internal/frontend/gateway"
	"github.com/muralto/cutline/internal/network/frames"
	"github.com/muralto/cutline/internal/network/socket"
	"github.com/muralto/cutline/internal/platform/executor"
)

// recordingStream is a connection that decodes the results that it receives.
type recordingStream struct {
	slowStream
	fixture *fixture
	results []*cutlinev1.Result
}

func (s *recordingStream) Detach() { s.handler = nil }

func (s *recordingStream) Attach(_ executor.Loop, handler socket.Handler) error {
	if s.handler != nil {
		s.fixture.t.Fatal("Attach on an attached connection")
	}
	s.handler = handler
	return nil
}

func (s *recordingStream) Write(data []byte) error {
	var decoded cutlinev1.BatchResponse
	checkSuccess(s.fixture.t, decoded.UnmarshalVT(data[frames.HeaderBytes:]))
	s.results = append(s.results, decoded.Results...)
	return nil
}

func (s *recordingStream) getSession() *session { return s.handler.(*frameCarrier).session }

func (s *recordingStream) sendGets(getCount int) {
	frame := append(frames.StartMessage(nil), encodeGets(getCount, 0)...)
	frames.FinishMessage(frame)
	for s.handler.HandleInput(frame) == 0 {
		s.fixture.runTurns()
	}
	s.fixture.runTurns()
}

// newMigrationFixture returns a server with two primary loops and an overflow loop, which share their turns.
func newMigrationFixture(t *testing.T) *fixture {
	f := newFixture(t)
	config := f.server.config
	config.Loops = slices.Repeat(config.Loops, 3)
	f.server = NewServer(config)
	f.server.SetOverflowCount(1)
	return f
}

// runTurns runs turns until no task is posted.
func (f *fixture) runTurns() {
	for f.runTurn(0); len(f.tasks) > 0; {
		f.runTurn(0)
	}
}

func (f *fixture) openRecordingStream(caller *access.Caller) *recordingStream {
	opened := &recordingStream{fixture: f}
	f.server.ServeFrames(opened, caller, func() {})
	f.runTurns()
	opened.handler.HandleInput([]byte(frames.Preface))
	return opened
}

func TestMigratedStreamDeliversEachResultBeforeItEnds(t *testing.T) {
	f := newMigrationFixture(t)
	caller := startGuard(t)("service")
	connection := f.openRecordingStream(caller)
	for range 3 {
		connection.sendGets(2)
		source := connection.getSession().loop
		// The second migration finds a closed session.
		f.server.RotateStreams()
		f.server.RotateStreams()
		f.runTurns()
		if connection.getSession().loop == source {
			t.Fatal("the stream has not migrated")
		}
	}
	connection.handler.HandleEnd(io.EOF)
	f.runTurns()
	if pendingCount := caller.AddPending(0); connection.isClosed || pendingCount != 6 {
		t.Fatalf("isClosed is %t with %d pending operations; expected false and 6", connection.isClosed, pendingCount)
	}
	f.finishOperations(6)
	f.runTurns()
	var ids []uint64
	for _, result := range connection.results {
		ids = append(ids, result.Id)
	}
	slices.Sort(ids)
	if expected := []uint64{0, 0, 0, 1, 1, 1}; !slices.Equal(ids, expected) || !connection.isClosed {
		t.Errorf("the result IDs are %v and isClosed is %t; expected %v and true", ids, connection.isClosed, expected)
	}
	for index, loop := range f.server.loops {
		if loop.runningCount != 0 || loop.busySessionCount != 0 || loop.assignedCount != 0 {
			t.Errorf("loop %d has %d operations, %d busy sessions and %d streams; expected none",
				index, loop.runningCount, loop.busySessionCount, loop.assignedCount)
		}
	}
	if pendingCount := caller.AddPending(0); pendingCount != 0 {
		t.Errorf("the principal has %d pending operations; expected none", pendingCount)
	}
}

func TestForwardedResultsAreBounded(t *testing.T) {
	const getCount = 2 * MaxUnsentBytes / cutlinev1.MaxValueBytes
	f := newMigrationFixture(t)
	connection := f.openRecordingStream(nil)
	connection.sendGets(getCount)
	previous := connection.getSession()
	f.server.RotateStreams()
	f.runTurns()
	f.result.Row = &cutlinev1.Row{Value: make([]byte, cutlinev1.MaxValueBytes)}
	f.finishOperations(getCount)
	forwardedBytes := previous.relay.forwardedBytes
	if forwardedBytes > MaxUnsentBytes+getCount*SmallResultBytes || len(connection.results) != getCount {
		t.Errorf("%d of %d results arrived, with %d forwarded bytes", len(connection.results), getCount, forwardedBytes)
	}
}

func TestMeasurementBalancesTheRatesOfLoops(t *testing.T) {
	const getCount = cutlinev1.MaxBatchOperations
	f := newMigrationFixture(t)
	var active []*recordingStream
	activeCounts := []int{21, 1, 4}
	for range 2*overflowStreamCount + 4 {
		opened := f.openRecordingStream(nil)
		opened.sendGets(1)
		if index := slices.Index(f.server.loops, opened.getSession().loop); activeCounts[index] > 0 {
			activeCounts[index]--
			active = append(active, opened)
		}
	}
	runSecond := func() (sessions []*session) {
		for _, connection := range active {
			connection.sendGets(getCount)
			f.finishOperations(getCount)
		}
		f.runTurn(time.Second)
		f.server.MeasureClients()
		f.runTurns()
		for _, connection := range active {
			sessions = append(sessions, connection.getSession())
		}
		return sessions
	}
	runSecond()
	balanced := runSecond()
	for _, open := range balanced {
		activeCounts[slices.Index(f.server.loops, open.loop)]++
	}
	if expected := []int{13, 13, 0}; !slices.Equal(activeCounts, expected) {
		t.Errorf("the loops have %v active streams; expected %v", activeCounts, expected)
	}
	if !slices.Equal(runSecond(), balanced) {
		t.Error("a stream migrated between balanced loops")
	}
}

// delayingFrontEnd answers each operation with its ID as the revision, after up to 3 ms.
type delayingFrontEnd struct {
	loop executor.Loop
	// result is reused, as a gateway does.
	result cutlinev1.Result
}

func (*delayingFrontEnd) BeginBatch([]*cutlinev1.Operation) {}

func (d *delayingFrontEnd) StartOperation(operation *cutlinev1.Operation, caller gateway.Caller) {
	id := operation.Id
	d.loop.PostAfter(time.Duration(id%4)*time.Millisecond, func() {
		d.result = cutlinev1.Result{Id: id, Revision: int64(id)}
		caller.Receiver.FinishOperation(caller.Tag, &d.result)
	})
}

// connectOverTCP returns the client's end of a new stream of server.
func connectOverTCP(t *testing.T, server *Server) *net.TCPConn {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	checkSuccess(t, err)
	connection, err := net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
	checkSuccess(t, err)
	t.Cleanup(func() { checkSuccess(t, errors.Join(connection.Close(), listener.Close())) })
	accepted, err := listener.Accept()
	checkSuccess(t, err)
	taken, err := socket.Take(accepted)
	checkSuccess(t, err)
	server.ServeFrames(taken, nil, func() {})
	return connection
}

func TestStreamMigratesBetweenConcurrentLoops(t *testing.T) {
	const getCount = 5000
	var executors executor.Goroutines
	defer executors.Stop()
	config := newFixture(t).server.config
	config.Loops = []executor.Loop{executors.NewLoop("first"), executors.NewLoop("second"), executors.NewLoop("third")}
	config.GetFrontEnd = func(loop executor.Loop) FrontEnd { return &delayingFrontEnd{loop: loop} }
	server := NewServer(config)
	connection := connectOverTCP(t, server)
	checkSuccess(t, connection.SetDeadline(time.Now().Add(time.Minute)))

	var ids []uint64
	readErrors := make(chan error, 1)
	parser := frames.NewResponseParser(func(message []byte) error {
		var decoded cutlinev1.BatchResponse
		err := decoded.UnmarshalVT(message)
		for _, result := range decoded.Results {
			if result.Revision != int64(result.Id) {
				return fmt.Errorf("result %d has revision %d", result.Id, result.Revision)
			}
			ids = append(ids, result.Id)
		}
		return err
	})
	go func() { readErrors <- parser.ReadAll(connection) }()

	_, err := connection.Write([]byte(frames.Preface))
	checkSuccess(t, err)
	get := &cutlinev1.Operation{Type: cutlinev1.OperationType_OPERATION_TYPE_GET, Key: []byte("a")}
	for get.Id = range uint64(getCount) {
		frame := cutlinev1.AppendOperation(frames.StartMessage(nil), get)
		frames.FinishMessage(frame)
		_, err = connection.Write(frame)
		checkSuccess(t, err)
		server.RotateStreams()
	}
	checkSuccess(t, connection.CloseWrite())
	if err := <-readErrors; !errors.Is(err, io.EOF) {
		t.Fatalf("the stream ended with %v after %d results; expected io.EOF", err, len(ids))
	}
	slices.Sort(ids)
	if resultCount := len(ids); resultCount != getCount || len(slices.Compact(ids)) != getCount {
		t.Errorf("%d results arrived; expected one for each of %d gets", resultCount, getCount)
	}
}
