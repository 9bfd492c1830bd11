//go:build unix && (!linux || portablepoller)

package executor

import (
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// maxPollTimeout keeps the timeout of poll within its 32 bits.
const maxPollTimeout = time.Hour

// poller waits for descriptors with poll. Its cost grows with their number, and its timers have a
// precision of 1 ms. The build tag portablepoller selects it on Linux, for tests.
type poller struct {
	// sharesProcessor has no effect without epoll.
	sharesProcessor atomic.Bool
	// watched starts with the reading end of the pipe whose writing end is wakeup.
	watched []unix.PollFd
	wakeup  int
	ready   []readyDescriptor
}

func newPoller() (*poller, error) {
	var pipe [2]int
	if err := unix.Pipe(pipe[:]); err != nil {
		return nil, err
	}
	unix.CloseOnExec(pipe[0])
	unix.CloseOnExec(pipe[1])
	p := &poller{watched: []unix.PollFd{{Fd: int32(pipe[0]), Events: unix.POLLIN}}, wakeup: pipe[1]}
	return p, errors.Join(unix.SetNonblock(pipe[0], true), unix.SetNonblock(pipe[1], true))
}

// closeDescriptors ignores errors, because the pipe holds no data that is needed.
func (p *poller) closeDescriptors() {
	_ = unix.Close(int(p.watched[0].Fd))
	_ = unix.Close(p.wakeup)
}

func (p *poller) setEvents(descriptor int, events Events, isNew bool) error {
	if !isNew {
		p.removeDescriptor(descriptor)
	}
	p.watched = append(p.watched, unix.PollFd{Fd: int32(descriptor), Events: encodeEvents(events)})
	return nil
}

func (p *poller) removeDescriptor(descriptor int) {
	p.watched = slices.DeleteFunc(p.watched, func(entry unix.PollFd) bool { return int(entry.Fd) == descriptor })
}

// interruptWait ends the current or the next wait. It is safe for concurrent use.
func (p *poller) interruptWait() {
	_, _ = unix.Write(p.wakeup, []byte{0}) // A full pipe ends the wait too.
}

// waitForEvents returns the ready descriptors, soon after deadline at the latest. It may return early.
func (p *poller) waitForEvents(now, deadline time.Duration) []readyDescriptor {
	timeout := min(max(deadline-now, 0), maxPollTimeout)
	roundedUpMilliseconds := (timeout + time.Millisecond - 1) / time.Millisecond
	if _, err := unix.Poll(p.watched, int(roundedUpMilliseconds)); err != nil {
		return nil // A signal has interrupted the wait.
	}
	if pipe := p.watched[0]; pipe.Revents != 0 {
		var discarded [64]byte
		_, _ = unix.Read(int(pipe.Fd), discarded[:]) // Unread bytes only cause another turn.
	}
	p.ready = p.ready[:0]
	for _, entry := range p.watched[1:] {
		if entry.Revents != 0 {
			p.ready = append(p.ready, readyDescriptor{int(entry.Fd), decodeEvents(entry.Revents)})
		}
	}
	return p.ready
}
