//go:build linux && !portablepoller

package executor

import (
	"errors"
	"os"
	"runtime"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	maxEventsPerTurn = 1024
	// A loop is busy while it takes at least busyTurnCount turns in each loadInterval.
	loadInterval  = 20 * time.Millisecond
	busyTurnCount = 20
	// A busy loop yields its goroutine after yieldInterval. After 10 ms the runtime would take its processor
	// away, and the monitor thread would then poll thousands of times a second.
	yieldInterval = 7 * time.Millisecond
)

// poller waits for descriptors with epoll, in one of two ways (journal/loops.md).
//
// A busy loop blocks its thread in epoll_wait. The kernel then wakes exactly that thread, which
// still has its Go processor. An idle loop parks its goroutine in the Go runtime instead, because
// each blocking system call in an otherwise idle process makes the runtime's monitor thread poll
// for the next 10 ms.
type poller struct {
	// epoll holds the watched descriptors, wakeup (an eventfd) and timer (a timerfd).
	epoll, wakeup, timer int
	// parking is a second epoll instance, which the runtime polls. It holds only epoll, and is armed only
	// while the loop is parked. Otherwise each event of a busy loop would wake a thread of the runtime too.
	parking     int
	parkingFile *os.File
	parkingRaw  syscall.RawConn
	// checkParked is created once, so that parking does not allocate.
	checkParked func(uintptr) bool
	isParked    bool

	// timerDeadline is the time to which timer was last set.
	timerDeadline   time.Duration
	intervalEndAt   time.Duration
	turnCount       int
	isBusy          bool
	sharesProcessor atomic.Bool
	nextYieldAt     time.Duration

	events [maxEventsPerTurn]unix.EpollEvent
	ready  []readyDescriptor
}

func newPoller() (*poller, error) {
	p := new(poller)
	var errs [4]error
	p.epoll, errs[0] = unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	p.parking, errs[1] = unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	p.wakeup, errs[2] = unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	p.timer, errs[3] = unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC|unix.TFD_NONBLOCK)
	if err := errors.Join(errs[:]...); err != nil {
		closeAll(p.epoll, p.parking, p.wakeup, p.timer)
		return nil, err
	}
	// In edge-triggered mode each write and each expiry is one event, so neither is ever read.
	err := errors.Join(
		controlEpoll(p.epoll, unix.EPOLL_CTL_ADD, p.wakeup, unix.EPOLLIN|unix.EPOLLET),
		controlEpoll(p.epoll, unix.EPOLL_CTL_ADD, p.timer, unix.EPOLLIN|unix.EPOLLET),
		controlEpoll(p.parking, unix.EPOLL_CTL_ADD, p.epoll, unix.EPOLLONESHOT),
		unix.SetNonblock(p.parking, true),
	)
	if err != nil {
		closeAll(p.epoll, p.parking, p.wakeup, p.timer)
		return nil, err
	}
	p.checkParked = p.armOrFinishParking
	p.parkingFile = os.NewFile(uintptr(p.parking), "epoll")
	p.parkingRaw, err = p.parkingFile.SyscallConn()
	// Setting a deadline fails unless the runtime polls the file.
	return p, errors.Join(err, p.parkingFile.SetReadDeadline(time.Time{}))
}

// closeDescriptors ignores errors, because these descriptors hold no data.
func (p *poller) closeDescriptors() {
	_ = p.parkingFile.Close()
	closeAll(p.epoll, p.wakeup, p.timer)
}

// closeAll accepts the descriptor -1 that a failed system call returns.
func closeAll(descriptors ...int) {
	for _, descriptor := range descriptors {
		_ = unix.Close(descriptor)
	}
}

// controlEpoll bypasses the Go scheduler, like every system call here that cannot block.
func controlEpoll(epoll, operation, descriptor int, mask uint32) error {
	event := unix.EpollEvent{Events: mask, Fd: int32(descriptor)}
	_, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_CTL,
		uintptr(epoll), uintptr(operation), uintptr(descriptor), uintptr(unsafe.Pointer(&event)), 0, 0)
	if errno != 0 {
		return os.NewSyscallError("epoll_ctl", errno)
	}
	return nil
}

func (p *poller) setEvents(descriptor int, events Events, isNew bool) error {
	operation := unix.EPOLL_CTL_MOD
	if isNew {
		operation = unix.EPOLL_CTL_ADD
	}
	return controlEpoll(p.epoll, operation, descriptor, uint32(encodeEvents(events)))
}

func (p *poller) removeDescriptor(descriptor int) {
	_ = controlEpoll(p.epoll, unix.EPOLL_CTL_DEL, descriptor, 0) // It fails only if descriptor is not watched.
}

// interruptWait ends the current or the next wait. It is safe for concurrent use.
func (p *poller) interruptWait() {
	increment := uint64(1)
	// The write fails only if the 64-bit counter overflows.
	_, _, _ = unix.RawSyscall(unix.SYS_WRITE,
		uintptr(p.wakeup), uintptr(unsafe.Pointer(&increment)), unsafe.Sizeof(increment))
}

// waitForEvents returns the ready descriptors, at deadline at the latest. It may return early.
func (p *poller) waitForEvents(now, deadline time.Duration) []readyDescriptor {
	p.recordTurn(now)
	if p.isBusy && now >= p.nextYieldAt {
		p.nextYieldAt = now + yieldInterval
		runtime.Gosched()
	}
	var eventCount int
	switch {
	case deadline <= now:
		eventCount = p.pollEvents(p.epoll)
	case p.isBusy && !p.sharesProcessor.Load():
		p.setTimer(now, deadline)
		eventCount = p.blockThread()
	default:
		p.setTimer(now, deadline)
		eventCount = p.parkGoroutine()
	}
	p.ready = p.ready[:0]
	for _, event := range p.events[:eventCount] {
		if descriptor := int(event.Fd); descriptor != p.wakeup && descriptor != p.timer {
			p.ready = append(p.ready, readyDescriptor{descriptor, decodeEvents(int16(event.Events))})
		}
	}
	return p.ready
}

func (p *poller) recordTurn(now time.Duration) {
	p.turnCount++
	if now >= p.intervalEndAt {
		p.isBusy = p.turnCount >= busyTurnCount && now < p.intervalEndAt+loadInterval
		p.intervalEndAt = now + loadInterval
		p.turnCount = 0
	}
}

// setTimer keeps a pending expiry that precedes deadline. That costs one empty turn, and saves a
// system call each time a timeout is postponed.
func (p *poller) setTimer(now, deadline time.Duration) {
	if deadline == noDeadline || now < p.timerDeadline && p.timerDeadline <= deadline {
		return
	}
	p.timerDeadline = deadline
	setting := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(deadline - now))}
	// The call fails only for invalid arguments.
	_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, uintptr(p.timer), 0, uintptr(unsafe.Pointer(&setting)), 0, 0, 0)
}

// pollEvents fills p.events without waiting, and returns their number.
func (p *poller) pollEvents(epoll int) int {
	eventCount, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT,
		uintptr(epoll), uintptr(unsafe.Pointer(&p.events)), maxEventsPerTurn, 0, 0, 0)
	if errno != 0 {
		return 0
	}
	return int(eventCount)
}

func (p *poller) blockThread() int {
	eventCount, err := unix.EpollWait(p.epoll, p.events[:], -1)
	if err != nil {
		return 0 // A signal has interrupted the wait.
	}
	return eventCount
}

func (p *poller) parkGoroutine() int {
	if eventCount := p.pollEvents(p.epoll); eventCount > 0 {
		if p.sharesProcessor.Load() {
			runtime.Gosched()
		}
		return eventCount
	}
	p.isParked = false
	_ = p.parkingRaw.Read(p.checkParked) // It fails only after closeDescriptors.
	return p.pollEvents(p.epoll)
}

// armOrFinishParking returns false to park. The runtime discards earlier notifications before its
// first call, so parking is armed here. An event that is already pending then triggers it at once.
func (p *poller) armOrFinishParking(uintptr) bool {
	if p.isParked {
		// Only reading the event disarms parking. An unread one would also stay in its ready list, and
		// arming would then not notify the runtime of a pending event: the loop would sleep through it.
		return p.pollEvents(p.parking) > 0
	}
	p.isParked = true
	return controlEpoll(p.parking, unix.EPOLL_CTL_MOD, p.epoll, unix.EPOLLIN|unix.EPOLLONESHOT) != nil
}
