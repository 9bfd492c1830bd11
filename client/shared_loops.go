//go:build linux

package client

import (
	"net"
	"runtime"
	"sync"

	"github.com/muralto/cutline/internal/network/socket"
	"github.com/muralto/cutline/internal/platform/executor"
)

// A process with many Clients, such as a load generator, would spend most of its time on waking the goroutine of
// a connection for each response. Its connections beyond maxGoroutineConnections therefore share event loops.
// Those run the callbacks, so there is one for each processor.
const maxGoroutineConnections = 8

// loopPool holds the loops of the process. They stop with its last connection.
type loopPool struct {
	mutex                    sync.Mutex
	openCount, assignedCount int
	executors                *executor.Goroutines
	loops                    []executor.Loop
}

var sharedLoops loopPool

// runFrames carries the stream of owner on connection until it fails.
func runFrames(owner streamOwner, connection net.Conn) error {
	if loop := owner.client.loop; loop != nil {
		return runLoopTransport(owner, loop, connection)
	}
	loop := sharedLoops.addConnection()
	defer sharedLoops.removeConnection()
	if loop == nil {
		return runGoroutineTransport(owner, connection)
	}
	return runLoopTransport(owner, loop, connection)
}

// runLoopTransport carries the stream of owner on connection and loop until it fails.
func runLoopTransport(owner streamOwner, loop executor.Loop, connection net.Conn) error {
	taken, err := socket.Take(connection)
	if err != nil {
		return runGoroutineTransport(owner, connection)
	}
	ended := make(chan error, 1)
	startLoopTransport(owner, loop, taken, func(err error) { ended <- err })
	return <-ended
}

// addConnection returns the loop of a new connection, or nil if that gets a goroutine.
func (p *loopPool) addConnection() executor.Loop {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.openCount++
	if p.openCount <= maxGoroutineConnections {
		return nil
	}
	if p.executors == nil {
		p.executors = &executor.Goroutines{SharesProcessors: true}
	}
	if len(p.loops) < runtime.GOMAXPROCS(0) {
		started, err := p.executors.StartLoop(executor.ClientLoopName)
		if err != nil {
			// The process lacks descriptors, and a goroutine needs none.
			return nil
		}
		p.loops = append(p.loops, started)
	}
	// The primary and the standby of a Client tend to be added in turn, and only the primary
	// is busy. So consecutive pairs share a loop.
	p.assignedCount++
	return p.loops[p.assignedCount/targetConnectionCount%len(p.loops)]
}

func (p *loopPool) removeConnection() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.openCount--
	if p.openCount == 0 && p.executors != nil {
		p.executors.Stop()
		p.executors = nil
		p.loops = nil
	}
}
