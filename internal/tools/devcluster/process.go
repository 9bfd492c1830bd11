package devcluster

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	gracefulStopTimeout = 5 * time.Second
	logTailBytes        = 2048
)

// process is one run of a node.
type process struct {
	command *exec.Cmd
	// exited is closed once the process has exited.
	exited         chan struct{}
	isExitExpected atomic.Bool
}

// startProcess runs the command of node with its output appended to its log file.
// If the process exits without kill or stop, onExit receives the reason.
func startProcess(node Node, environment []string, onExit func(error)) (*process, error) {
	logFile, err := os.OpenFile(node.LogFile, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644)
	if err != nil {
		return nil, err
	}
	defer func() { _ = logFile.Close() }()
	command := exec.Command(node.Command[0], node.Command[1:]...)
	command.Env, command.Stdout, command.Stderr = environment, logFile, logFile
	// In its own process group, a node gets an interrupt only from the launcher.
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	started := &process{command: command, exited: make(chan struct{})}
	startResult := make(chan error)
	go func() {
		// On Linux, the child's life is tied to the thread that starts it.
		runtime.LockOSThread()
		defer close(started.exited)
		waitForExit, err := startChild(command)
		if startResult <- err; err != nil {
			return
		}
		waitForExit()
		if !started.isExitExpected.Load() {
			onExit(fmt.Errorf("node %s has exited (%v); its log is %s", node.Name, command.ProcessState, node.LogFile))
		}
	}()
	if err := <-startResult; err != nil {
		return nil, fmt.Errorf("start node %s: %w", node.Name, err)
	}
	return started, nil
}

func (p *process) isRunning() bool {
	select {
	case <-p.exited:
		return false
	default:
		return true
	}
}

// killAndWait sends SIGKILL, and returns once the process has exited.
func (p *process) killAndWait() {
	p.isExitExpected.Store(true)
	_ = p.command.Process.Kill() // Fails only if the process has already exited.
	<-p.exited
}

// stopAndWait sends SIGTERM, also to a paused process, and SIGKILL after
// gracefulStopTimeout.
func (p *process) stopAndWait() {
	p.isExitExpected.Store(true)
	if errors.Join(p.command.Process.Signal(syscall.SIGTERM), p.command.Process.Signal(syscall.SIGCONT)) == nil {
		select {
		case <-p.exited:
		case <-time.After(gracefulStopTimeout):
		}
	}
	p.killAndWait()
}

// ReadLogTail returns the end of the log file at path, or nothing if it is unreadable.
func ReadLogTail(path string) []byte {
	file, err := os.Open(path)
	if err != nil {
		return nil
	}
	defer func() { _ = file.Close() }()
	_, _ = file.Seek(-logTailBytes, io.SeekEnd) // A shorter file is read from its start.
	tail, _ := io.ReadAll(file)
	return bytes.TrimSpace(tail)
}

// FormatLogTails returns the end of the log of each node.
func (c *Cluster) FormatLogTails() (tails string) {
	for _, node := range c.ListNodes() {
		tails += fmt.Sprintf("the log of %s ends with:\n%s\n", node.Name, ReadLogTail(node.LogFile))
	}
	return tails
}
