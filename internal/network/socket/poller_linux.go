package socket

import (
	"context"
	"net"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// maxTaskPasses bounds the generations of tasks in one round, so that they cannot starve the sockets.
	maxTaskPasses = 4
	// The interval of a loaded poller is at most idleFactor times the duration of its recent rounds.
	// A longer one would delay synchronous callers to save little CPU (journal/pacing.md).
	idleFactor = 3
	// averagedRoundCount is the time constant of that duration.
	averagedRoundCount = 8
)

// PollerConfig configures a Poller. Its functions run on the goroutine of the Poller.
type PollerConfig struct {
	// GetElapsed reads a monotonic clock that is above 0.
	GetElapsed func() time.Duration
	// FinishReads runs in each round between the reads and the updates. It may be nil.
	FinishReads func()
	// IsLoaded reports whether the next round starts up to Interval after this one, in which
	// activeCount sockets are updated. Otherwise it starts as soon as there is work.
	IsLoaded func(activeCount int) bool
	Interval time.Duration
	// GetCongestedInterval, if set, returns the time between the rounds of a loaded poller whose requests wait
	// for a slow network. A result of up to Interval has no effect.
	GetCongestedInterval func() time.Duration
	// KeepsThread makes a loaded poller sleep in the kernel. It then stays on one thread and mostly
	// on one core, and wakes no other thread, but the process needs a spare processor for it.
	KeepsThread bool
}

// getLoadedInterval returns the time between the rounds of a loaded poller, which take roundDuration each.
func (c *PollerConfig) getLoadedInterval(roundDuration time.Duration) time.Duration {
	if c.GetCongestedInterval != nil {
		if interval := c.GetCongestedInterval(); interval > c.Interval {
			return interval
		}
	}
	return min(c.Interval, idleFactor*roundDuration)
}

// Poller serves many sockets on one goroutine, in rounds. A round reads all ready sockets,
// then updates those that were read, were notified or asked for it. Under load nothing
// wakes the goroutine between rounds, which costs far more than a message.
//
// It is also a serial executor, whose tasks run between the reads and the updates.
type Poller struct {
	config  PollerConfig
	epoll   *socketSet
	sockets map[int32]*Socket
	// listed holds the sockets that the next round must update.
	listed          []*Socket
	spareTasks      []func()
	readBuffer      [polledReadBytes]byte
	plaintextBuffer [maxRecordBytes]byte

	mutex    sync.Mutex
	notified []*Socket
	tasks    []func()
	// isInterruptible is set during a wait that a notification must end.
	isInterruptible, isStopped bool
}

// StartPoller returns a Poller that runs until ctx ends, and then detaches all sockets.
func StartPoller(ctx context.Context, config PollerConfig) (*Poller, error) {
	epoll, err := newSocketSet()
	if err != nil {
		return nil, err
	}
	p := &Poller{config: config, epoll: epoll, sockets: map[int32]*Socket{}}
	context.AfterFunc(ctx, func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.isStopped = true
		p.interruptWait()
	})
	go p.runLoop()
	return p, nil
}

// notifySocket returns false if the poller has stopped. It may be called from any goroutine.
func (p *Poller) notifySocket(socket *Socket) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !p.isStopped {
		p.notified = append(p.notified, socket)
		p.interruptWait()
	}
	return !p.isStopped
}

// Post queues task. It may be called from any goroutine.
func (p *Poller) Post(task func()) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !p.isStopped {
		p.tasks = append(p.tasks, task)
		p.interruptWait()
	}
}

// PostAfter queues task once delay has elapsed. It may be called from any goroutine.
func (p *Poller) PostAfter(delay time.Duration, task func()) {
	time.AfterFunc(delay, func() { p.Post(task) })
}

func (p *Poller) runTasks() {
	for range maxTaskPasses {
		p.mutex.Lock()
		tasks := p.tasks
		p.tasks = p.spareTasks
		p.mutex.Unlock()
		for _, task := range tasks {
			task()
		}
		clear(tasks)
		if p.spareTasks = tasks[:0]; len(tasks) == 0 {
			return
		}
	}
}

// interruptWait requires the mutex.
func (p *Poller) interruptWait() {
	if p.isInterruptible {
		p.isInterruptible = false
		p.epoll.interruptWait()
	}
}

func (p *Poller) runLoop() {
	var events []unix.EpollEvent
	var roundDuration time.Duration
	for isRunning := true; isRunning; {
		startAt := p.config.GetElapsed()
		for _, event := range events {
			socket := p.sockets[event.Fd]
			socket.handleEvents(event.Events)
			p.listSocket(socket)
		}
		if p.config.FinishReads != nil {
			p.config.FinishReads()
		}
		p.runTasks()
		isRunning = p.listNotifiedSockets()
		isPaced := p.config.IsLoaded(len(p.listed))
		if retryAt := p.updateSockets(); isPaced {
			roundDuration += (min(p.config.GetElapsed()-startAt, p.config.Interval) - roundDuration) / averagedRoundCount
			events = p.waitForInterval(startAt + p.config.getLoadedInterval(roundDuration))
		} else {
			events = p.waitForWork(retryAt)
		}
	}
	for _, socket := range p.sockets {
		socket.Detach(net.ErrClosed)
	}
	p.epoll.closeDescriptors()
}

func (p *Poller) listSocket(socket *Socket) {
	if !socket.isListed {
		socket.isListed = true
		p.listed = append(p.listed, socket)
	}
}

// listNotifiedSockets returns false if the poller must stop.
func (p *Poller) listNotifiedSockets() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, socket := range p.notified {
		p.listSocket(socket)
	}
	clear(p.notified)
	p.notified = p.notified[:0]
	return !p.isStopped
}

// updateSockets returns when it must be called again, or 0.
func (p *Poller) updateSockets() (earliestRetryAt time.Duration) {
	now, remaining := p.config.GetElapsed(), p.listed[:0]
	for _, socket := range p.listed {
		retryAt := socket.updateHandler(now)
		if socket.isListed = retryAt != 0; socket.isListed {
			remaining = append(remaining, socket)
			if earliestRetryAt == 0 || retryAt < earliestRetryAt {
				earliestRetryAt = retryAt
			}
		}
	}
	clear(p.listed[len(remaining):])
	p.listed = remaining
	return earliestRetryAt
}

func (p *Poller) waitForInterval(endAt time.Duration) []unix.EpollEvent {
	switch timeout := endAt - p.config.GetElapsed(); {
	case timeout <= 0:
		runtime.Gosched() // The goroutines that this one has made runnable may wait for its processor.
	case p.config.KeepsThread:
		_ = unix.Nanosleep(new(unix.NsecToTimespec(int64(timeout))), nil) // A signal only starts the round early.
	default:
		return p.epoll.waitForEvents(timeout, false)
	}
	return p.epoll.listEvents()
}

// waitForWork waits for a socket or a notification, or until retryAt unless that is 0.
func (p *Poller) waitForWork(retryAt time.Duration) []unix.EpollEvent {
	var timeout time.Duration
	if retryAt != 0 {
		timeout = max(retryAt-p.config.GetElapsed(), 1)
	}
	p.mutex.Lock()
	hasWork := len(p.notified) > 0 || len(p.tasks) > 0 || p.isStopped
	p.isInterruptible = !hasWork
	p.mutex.Unlock()
	if hasWork {
		return p.epoll.listEvents()
	}
	events := p.epoll.waitForEvents(timeout, true)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !p.isInterruptible {
		p.epoll.resumeWaits()
	}
	p.isInterruptible = false
	return events
}
