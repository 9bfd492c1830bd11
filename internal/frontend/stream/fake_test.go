package stream

import (
	"sync"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/frontend/access"
	"github.com/muralto/cutline/internal/frontend/gateway"
	"github.com/muralto/cutline/internal/network/frames"
	"github.com/muralto/cutline/internal/platform/executor"
)

// manualLoop is a loop whose turns and time the test controls.
type manualLoop struct {
	executor.TurnEnd
	now            time.Duration
	timers         []*manualTimer
	frameIntervals map[executor.Traffic]time.Duration
	mutex          sync.Mutex
	tasks          []func()
}

type manualTimer struct {
	loop     *manualLoop
	task     func()
	deadline time.Duration
	isSet    bool
}

func (m *manualTimer) Reset(delay time.Duration) {
	m.deadline = m.loop.now + delay
	m.isSet = true
}
func (m *manualTimer) Stop()       { m.isSet = false }
func (m *manualTimer) IsSet() bool { return m.isSet }

func (l *manualLoop) NewTimer(task func()) executor.Timer {
	l.timers = append(l.timers, &manualTimer{loop: l, task: task})
	return l.timers[len(l.timers)-1]
}

func (l *manualLoop) Post(task func()) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.tasks = append(l.tasks, task)
}

func (*manualLoop) SetRoundTrip(time.Duration) {}
func (*manualLoop) SetClientCount(int)         {}

func (l *manualLoop) GetFrameInterval(traffic executor.Traffic) time.Duration {
	return l.frameIntervals[traffic]
}

func (l *manualLoop) PostAfter(delay time.Duration, task func()) { l.NewTimer(task).Reset(delay) }

// runTurn advances the time by elapsed, and runs one turn.
func (l *manualLoop) runTurn(elapsed time.Duration) {
	l.now += elapsed
	for _, timer := range l.timers {
		if timer.isSet && timer.deadline <= l.now {
			timer.isSet = false
			timer.task()
		}
	}
	l.mutex.Lock()
	tasks := l.tasks
	l.tasks = nil
	l.mutex.Unlock()
	for _, task := range tasks {
		task()
	}
	l.FinishTurn()
}

// fixture is a server with one loop, whose operations run until the test finishes them.
type fixture struct {
	manualLoop
	t       *testing.T
	server  *Server
	running []runningOperation
	result  cutlinev1.Result

	transitDelay time.Duration
}

type runningOperation struct {
	id     uint64
	caller gateway.Caller
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{t: t}
	f.server = NewServer(Config{
		Loops:       []executor.Loop{f},
		GetFrontEnd: func(executor.Loop) FrontEnd { return f },
		Status:      f,
		GetElapsed:  func() time.Duration { return f.now },
	})
	return f
}

func (*fixture) GetClusterTime() int64       { return 1 }
func (*fixture) IsSlowForClient(uint64) bool { return false }

func (*fixture) GetLineage() *cutlinev1.Lineage { return nil }

func (f *fixture) GetTransitDelay() time.Duration { return f.transitDelay }

func (*fixture) BeginBatch([]*cutlinev1.Operation) {}

func (f *fixture) StartOperation(operation *cutlinev1.Operation, caller gateway.Caller) {
	f.running = append(f.running, runningOperation{operation.Id, caller})
}

// finishOperations answers the last operationCount operations with f.result, in one turn.
func (f *fixture) finishOperations(operationCount int) {
	remainingCount := len(f.running) - operationCount
	for _, finished := range f.running[remainingCount:] {
		f.result.Id = finished.id
		finished.caller.Receiver.FinishOperation(finished.caller.Tag, &f.result)
	}
	f.running = f.running[:remainingCount]
	f.runTurn(0)
}

// fakeCarrier records what its session does.
type fakeCarrier struct {
	*session
	fixture *fixture
	// isBlocked stands for a client that does not read.
	isBlocked     bool
	responseCount int
	lastMessage   []byte
}

// openSession returns a session that has sent its first response.
func (f *fixture) openSession(caller *access.Caller) *fakeCarrier {
	c := &fakeCarrier{fixture: f}
	c.session = f.server.loops[0].openSession(c, caller, 1)
	f.t.Cleanup(c.closeSession)
	c.requestResponse()
	f.runTurn(0)
	c.responseCount = 0
	return c
}

func (c *fakeCarrier) isWritable() bool { return !c.isBlocked }
func (c *fakeCarrier) setReading(bool)  {}
func (c *fakeCarrier) endStream(error)  {}

func (c *fakeCarrier) writeResponse(written *response) error {
	c.responseCount++
	c.lastMessage = append(c.lastMessage[:0], written.frame[frames.HeaderBytes:]...)
	written.releaseResponse()
	return nil
}

func (c *fakeCarrier) decodeLastResponse() *cutlinev1.BatchResponse {
	decoded := new(cutlinev1.BatchResponse)
	checkSuccess(c.fixture.t, decoded.UnmarshalVT(c.lastMessage))
	return decoded
}

// sendGets passes one request to the session, and returns how many of its operations have started.
func (c *fakeCarrier) sendGets(getCount int, responseLimit uint64) (startedCount int) {
	previousCount := len(c.fixture.running)
	c.handleRequest(encodeGets(getCount, responseLimit))
	c.fixture.runTurn(0)
	return len(c.fixture.running) - previousCount
}

func encodeGets(getCount int, responseLimit uint64) (message []byte) {
	get := &cutlinev1.Operation{Type: cutlinev1.OperationType_OPERATION_TYPE_GET, Key: []byte("own/a")}
	for get.Id = range uint64(getCount) {
		message = cutlinev1.AppendOperation(message, get)
	}
	return cutlinev1.AppendResponseLimit(message, responseLimit)
}

func checkSuccess(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
