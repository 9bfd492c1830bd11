package socket

import (
	"errors"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const maxEventsPerWait = 1024

// socketSet waits for sockets and a precise timer without occupying a thread.
//
// The sockets are in an epoll instance of their own. It and the timer are in a second
// one, for which the goroutine waits through the Go runtime. The second level lets a wait
// ignore the sockets, so that an arriving message then wakes no thread at all.
type socketSet struct {
	sockets, timer, outer int
	// outerFile owns outer.
	outerFile *os.File
	outerRaw  syscall.RawConn
	events    [maxEventsPerWait]unix.EpollEvent

	isWatchingSockets, isTimerSet bool
	// The remaining fields are the state of waitForEvents, which therefore needs no closure.
	checkEvents func(uintptr) bool
	timeout     time.Duration
	hasWaited   bool
	eventCount  int
}

func newSocketSet() (*socketSet, error) {
	s := &socketSet{isWatchingSockets: true}
	var errs [3]error
	s.sockets, errs[0] = unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	s.outer, errs[1] = unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	s.timer, errs[2] = unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC|unix.TFD_NONBLOCK)
	err := errors.Join(errors.Join(errs[:]...), unix.SetNonblock(s.outer, true),
		controlEpoll(s.outer, unix.EPOLL_CTL_ADD, s.sockets, unix.EPOLLIN), controlEpoll(s.outer, unix.EPOLL_CTL_ADD, s.timer, unix.EPOLLIN))
	s.outerFile, s.checkEvents = os.NewFile(uintptr(s.outer), "epoll"), s.prepareOrFinishWait
	if err == nil {
		// This fails unless the runtime polls the file.
		err = s.outerFile.SetReadDeadline(time.Time{})
	}
	if err == nil {
		s.outerRaw, err = s.outerFile.SyscallConn()
	}
	if err != nil {
		s.closeDescriptors()
		return nil, err
	}
	return s, nil
}

func (s *socketSet) closeDescriptors() {
	// These descriptors hold no data, and may be invalid after a failure to create them.
	_, _, _ = unix.Close(s.sockets), unix.Close(s.timer), s.outerFile.Close()
}

func controlEpoll(epoll, operation, descriptor int, events uint32) error {
	return unix.EpollCtl(epoll, operation, descriptor, &unix.EpollEvent{Events: events, Fd: int32(descriptor)})
}

// interruptWait ends the present wait, and all later ones until resumeWaits. It makes no
// system call, and may be called from any goroutine. Both fail only after close.
func (s *socketSet) interruptWait() { _ = s.outerFile.SetReadDeadline(time.Unix(0, 1)) }
func (s *socketSet) resumeWaits()   { _ = s.outerFile.SetReadDeadline(time.Time{}) }

// waitForEvents returns the ready sockets after timeout (never, if it is 0), after
// interruptWait, or, if watchesSockets, once there is one. It may return early.
func (s *socketSet) waitForEvents(timeout time.Duration, watchesSockets bool) []unix.EpollEvent {
	if watchesSockets != s.isWatchingSockets {
		var events uint32
		if watchesSockets {
			events = unix.EPOLLIN
		}
		s.isWatchingSockets = watchesSockets
		_ = controlEpoll(s.outer, unix.EPOLL_CTL_MOD, s.sockets, events) // It fails only for invalid descriptors.
	}
	s.timeout, s.hasWaited, s.eventCount = timeout, false, 0
	_ = s.outerRaw.Read(s.checkEvents) // An error is interruptWait.
	return s.events[:s.eventCount]
}

// prepareOrFinishWait returns false to start the wait. The runtime discards earlier
// notifications before the first call, so the timer is set and the sockets are checked here.
func (s *socketSet) prepareOrFinishWait(uintptr) bool {
	if s.hasWaited || s.isWatchingSockets {
		if s.eventCount = len(s.listEvents()); s.hasWaited || s.eventCount > 0 {
			return true
		}
	}
	if s.timeout != 0 || s.isTimerSet {
		setting := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(s.timeout))}
		// It fails only for invalid arguments.
		_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, uintptr(s.timer), 0, uintptr(unsafe.Pointer(&setting)), 0, 0, 0)
	}
	s.hasWaited, s.isTimerSet = true, s.timeout != 0
	return false
}

// listEvents returns the ready sockets without waiting.
func (s *socketSet) listEvents() []unix.EpollEvent {
	count, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(s.sockets), uintptr(unsafe.Pointer(&s.events)), maxEventsPerWait, 0, 0, 0)
	if errno != 0 {
		return nil
	}
	return s.events[:count]
}
