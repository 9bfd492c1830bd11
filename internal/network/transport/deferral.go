package transport

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/muralto/cutline/internal/network/socket"
	"github.com/muralto/cutline/internal/platform/clock"
)

// maxEmptyRoundCount is the number of rounds without input after which a connection waits for
// its socket again, so that a round reads only the busy ones.
const maxEmptyRoundCount = 8

// Deferrer is a Network that can receive the control messages of other regions in rounds. A
// message that wakes an idle process costs ten times as much CPU as one of a round.
type Deferrer interface {
	// DeferReceipt lets those messages wait for delay. It then delivers the ones that have
	// waited, and calls done, which must not block. Messages wait again if done repeats the
	// call. A call during the delay of another shares its round. After a false result, or
	// once the Network is closed, done is not called.
	DeferReceipt(delay time.Duration, done func()) bool
}

// deferral runs the rounds of a TCP.
type deferral struct {
	// isActive is set from DeferReceipt until a round ends without a successor. It changes under mutex.
	isActive atomic.Bool
	// readers counts the sockets that have not finished the running round.
	readers sync.WaitGroup

	mutex sync.Mutex
	// alarm is nil before the first round.
	alarm     clock.Alarm
	isClosed  bool
	callbacks []func()
	waiting   []*inboundSocket
}

// DeferReceipt implements Deferrer.
func (t *TCP) DeferReceipt(delay time.Duration, done func()) bool {
	d := &t.deferral
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.alarm == nil {
		d.alarm = clock.NewKernelAlarm()
		d.isClosed = !t.startGoroutine(d.runRounds)
		context.AfterFunc(t.ctx, d.alarm.Close)
	}
	if d.isClosed {
		return false
	}
	if d.callbacks = append(d.callbacks, done); len(d.callbacks) == 1 {
		d.isActive.Store(true)
		d.alarm.Set(delay)
	}
	return true
}

func (d *deferral) runRounds() {
	var sockets []*inboundSocket
	var callbacks []func()
	for isOpen := true; isOpen; {
		if isOpen = d.alarm.Wait(); isOpen {
			d.mutex.Lock()
			sockets, d.waiting, callbacks, d.callbacks = d.waiting, sockets[:0], d.callbacks, callbacks[:0]
			d.mutex.Unlock()
			d.readers.Add(len(sockets))
			releaseSockets(sockets, true)
			d.readers.Wait()
			for _, done := range callbacks {
				done()
			}
		}
		d.mutex.Lock()
		if d.isClosed = !isOpen; d.isClosed || len(d.callbacks) == 0 {
			d.isActive.Store(false)
			releaseSockets(d.waiting, false)
			d.waiting = d.waiting[:0]
		}
		d.mutex.Unlock()
	}
}

func releaseSockets(sockets []*inboundSocket, isInRound bool) {
	for _, plain := range sockets {
		plain.released <- isInRound
	}
	clear(sockets)
}

// inboundSocket is an accepted socket. Its fields belong to the goroutine that reads it, which
// has delivered all complete frames whenever it calls Read, and which calls finishRound last.
type inboundSocket struct {
	*socket.ReadSocket
	// deferral is nil unless the socket brings control messages from another region.
	deferral *deferral
	// released ends the wait for a round, with false if the rounds have ended.
	released           chan bool
	isQuiet, isInRound bool
	// hasBacklog is set if the last read filled its buffer. The next one then waits for no round.
	hasBacklog bool
}

// allowDeferral makes socket take part in rounds if key names a control connection of another region.
func (t *TCP) allowDeferral(socket *inboundSocket, key inboundKey) {
	if source := t.findPeer(key.source); key.lane == LaneControl && source != nil && !source.isRegional.Load() {
		socket.deferral, socket.released = &t.deferral, make(chan bool, 1)
	}
}

func (s *inboundSocket) Read(buffer []byte) (length int, err error) {
	for emptyCount := 0; length == 0 && err == nil && emptyCount < maxEmptyRoundCount && s.waitForRound(); emptyCount++ {
		length, err = s.ReadAvailable(buffer)
	}
	if length == 0 && err == nil {
		if err = s.leaveRounds(); err == nil {
			length, err = s.ReadSocket.Read(buffer)
		}
	}
	s.hasBacklog = length == len(buffer)
	return length, err
}

// waitForRound finishes the running round, and reports whether another has started.
func (s *inboundSocket) waitForRound() bool {
	d := s.deferral
	if d == nil || s.hasBacklog || !d.isActive.Load() {
		return false
	}
	if s.isQuiet = s.isQuiet || s.SetQuiet(true) == nil; !s.isQuiet {
		return false
	}
	d.mutex.Lock()
	isActive := d.isActive.Load()
	if isActive {
		d.waiting = append(d.waiting, s)
	}
	d.mutex.Unlock()
	s.finishRound()
	s.isInRound = isActive && <-s.released
	return s.isInRound
}

func (s *inboundSocket) finishRound() {
	if s.isInRound {
		s.isInRound = false
		s.deferral.readers.Done()
	}
}

func (s *inboundSocket) leaveRounds() error {
	if s.finishRound(); !s.isQuiet {
		return nil
	}
	s.isQuiet = false
	return s.SetQuiet(false)
}
