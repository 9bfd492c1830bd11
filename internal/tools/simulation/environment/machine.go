package environment

import (
	"fmt"
	"time"

	"github.com/muralto/cutline/internal/network/transport"
	"github.com/muralto/cutline/internal/platform/clock"
	"github.com/muralto/cutline/internal/platform/executor"
)

// InitialWallTime is the wall time of an unstepped clock at virtual time 0, in Unix
// microseconds: 2030-01-01T00:00:00Z.
const InitialWallTime int64 = 1_893_456_000_000_000

// Machine has an address, a Disk and a clock, and runs one Process at a time.
type Machine struct {
	network     *Network
	index       int
	address     string
	disk        *Disk
	clockOffset time.Duration
	// process is the latest one, which may have ended, or nil.
	process      *Process
	isPoweredOff bool
	// routes holds the state of the link to each machine, by its index.
	routes   []route
	firewall Firewall

	cpu                         CPU
	firstStopAt, syncLatency    time.Duration
	egress, ingress, diskWrites device
}

// GetAddress returns the peer address of m.
func (m *Machine) GetAddress() string { return m.address }

// SetAddress replaces the peer address of m by one that no machine has.
func (m *Machine) SetAddress(address string) {
	delete(m.network.byAddress, m.address)
	m.address = address
	m.network.byAddress[address] = m
}

// IsConnectedTo reports whether neither direction between m and other is blocked.
func (m *Machine) IsConnectedTo(other *Machine) bool { return m.canReach(other) && other.canReach(m) }

// GetDisk returns the disk of m.
func (m *Machine) GetDisk() *Disk { return m.disk }

// StepClock moves the wall clock of m by offset, which may be negative.
func (m *Machine) StepClock(offset time.Duration) { m.clockOffset += offset }

// GetClockOffset returns the sum of all steps of the wall clock.
func (m *Machine) GetClockOffset() time.Duration { return m.clockOffset }

// GetProcess returns the running process, or nil.
func (m *Machine) GetProcess() *Process {
	if m.process == nil || !m.process.IsAlive() {
		return nil
	}
	return m.process
}

// StartProcess powers m on and returns a new process. It panics if one is running.
func (m *Machine) StartProcess() *Process {
	if m.GetProcess() != nil {
		panic(fmt.Sprintf("machine %s already runs a process", m.address))
	}
	scheduler := m.network.scheduler
	process := &Process{
		machine:     m,
		scheduler:   scheduler,
		fileSystem:  m.disk.Mount(),
		clockOrigin: scheduler.now - scheduler.drawDuration(time.Second),
		conditions:  make(map[string]*executorConditions),
	}
	process.cpu.process = process
	process.endpoint = newEndpoint(process)
	m.process, m.isPoweredOff = process, false
	return process
}

// PowerLoss ends the running process, if any, without notifying its peers. The disk
// loses unsynced data, and m is silent until StartProcess.
func (m *Machine) PowerLoss() {
	m.GetProcess() // A crash that has already occurred keeps its own kind.
	m.disk.Crash(CrashPowerLoss)
	m.isPoweredOff = true
}

// Process is one run of a node on a Machine. It implements executor.Factory and
// clock.Source. Once it has ended, its tasks and sends are dropped and its file
// operations fail. A crash from Disk.ArmCrash ends it in the middle of a task.
type Process struct {
	machine       *Machine
	scheduler     *Scheduler
	fileSystem    *FileSystem
	endpoint      *endpoint
	cpu           cpuScheduler
	clockOrigin   time.Duration
	executors     []*taskQueue
	livenessLoop  executor.Loop
	frameInterval time.Duration
	conditions    map[string]*executorConditions
	isPaused      bool
	hasEnded      bool
}

var (
	_ executor.Factory = (*Process)(nil)
	_ clock.Source     = (*Process)(nil)
)

// GetFileSystem returns the filesystem.FS of p.
func (p *Process) GetFileSystem() *FileSystem { return p.fileSystem }

// GetNetwork returns the network interface of p.
func (p *Process) GetNetwork() transport.Network { return p.endpoint }

// GetWallTime implements clock.Source.
func (p *Process) GetWallTime() int64 {
	return InitialWallTime + (p.scheduler.now + p.machine.clockOffset).Microseconds()
}

// GetElapsed implements clock.Source. Its origin differs between processes.
func (p *Process) GetElapsed() time.Duration { return p.scheduler.now - p.clockOrigin }

// StepElapsed moves the monotonic clock of p by offset. A negative one after a pause of its length emulates a suspend.
func (p *Process) StepElapsed(offset time.Duration) { p.clockOrigin -= offset }

// IsAlive reports whether p has not ended. A paused process is alive.
func (p *Process) IsAlive() bool {
	// The file system may crash on another goroutine, so the consequences of a crash
	// are applied here, where the scheduler first observes it.
	kind := CrashKind(p.fileSystem.crashKind.Load())
	if kind != 0 && !p.hasEnded {
		p.hasEnded = true
		if kind == CrashPowerLoss {
			p.machine.isPoweredOff = true
		} else {
			p.endpoint.connector.closeStreams()
		}
	}
	return kind == 0
}

// Kill ends p, if it is alive. The page cache is kept, and its connected peers get
// HandleDisconnect.
func (p *Process) Kill() {
	if p.IsAlive() {
		p.machine.disk.Crash(CrashKill)
		p.IsAlive()
	}
}

// PowerLoss is Machine.PowerLoss if p is the latest process of its machine.
func (p *Process) PowerLoss() {
	if p.machine.process == p {
		p.machine.PowerLoss()
	}
}

// Pause stops the tasks of p and holds its incoming messages. Its clocks continue.
func (p *Process) Pause() { p.isPaused = true }

// IsPaused reports whether p is between Pause and Resume.
func (p *Process) IsPaused() bool { return p.isPaused }

// Resume reverses Pause.
func (p *Process) Resume() {
	p.isPaused = false
	p.dispatchAll()
	p.cpu.scheduleDispatch()
}
