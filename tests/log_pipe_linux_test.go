package tests

import (
	"net"
	"net/http"
	"os"
	"os/exec"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/muralto/cutline/internal/tools/devcluster"
)

// openFullPipe returns a pipe on which the next write blocks.
func openFullPipe(t *testing.T) (reader, writer *os.File) {
	reader, writer, err := os.Pipe()
	requireNoError(t, err)
	t.Cleanup(func() {
		_ = reader.Close()
		_ = writer.Close()
	})
	capacityBytes, err := unix.FcntlInt(writer.Fd(), unix.F_GETPIPE_SZ, 0)
	requireNoError(t, err)
	_, err = writer.Write(make([]byte, capacityBytes))
	requireNoError(t, err)
	return reader, writer
}

func TestNodeServesAndExitsWithUnreadLog(t *testing.T) {
	t.Parallel()
	for _, pipeState := range []string{"full", "closed"} {
		t.Run(pipeState, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, devcluster.Config{})
			node := c.ListNodes()[0]
			c.killNodes(node.Name)
			reader, writer := openFullPipe(t)
			if pipeState == "closed" {
				requireNoError(t, reader.Close())
			}
			startNode := func() *exec.Cmd {
				command := exec.CommandContext(newContext(t, waitTimeout), node.Command[0], node.Command[1:]...)
				command.Stderr = writer
				requireNoError(t, command.Start())
				t.Cleanup(func() { _ = command.Wait() })
				return command
			}

			command := startNode()
			c.waitForHTTPStatus(node.Name, "/readyz?replicas", http.StatusOK)
			requireNoError(t, command.Process.Signal(unix.SIGHUP))
			_, err := c.newClient(node.Name).Put(newContext(t, waitTimeout), "a", []byte("1"))
			requireNoError(t, err)
			if pipeState == "closed" {
				c.waitForSeries(node.Name, "cutline_dropped_log_lines_total", isPositive)
			}
			requireNoError(t, command.Process.Signal(unix.SIGTERM))
			requireNoError(t, command.Wait())

			// The message of a failure must not block the exit, or no supervisor would restart the node.
			listener, err := net.Listen("tcp", node.Endpoint)
			requireNoError(t, err)
			t.Cleanup(func() { _ = listener.Close() })
			command = startNode()
			_ = command.Wait()
			requireEqual(t, "the exit code of a node whose port is in use", command.ProcessState.ExitCode(), 1)
		})
	}
}

// openFullSocket returns a socket, like that of the systemd journal, on which the next write blocks.
func openFullSocket(t *testing.T) (reader, writer *os.File) {
	descriptors, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	requireNoError(t, err)
	reader, writer = os.NewFile(uintptr(descriptors[0]), "reader"), os.NewFile(uintptr(descriptors[1]), "writer")
	t.Cleanup(func() {
		_ = reader.Close()
		_ = writer.Close()
	})
	for err == nil {
		err = unix.Send(descriptors[1], make([]byte, 4096), unix.MSG_DONTWAIT)
	}
	requireErrorClass(t, "a write to the full socket", err, unix.EAGAIN)
	return reader, writer
}

// On SIGABRT, as on a panic, the Go runtime writes the stack traces to standard error before it exits.
func TestCrashedNodeExitsWithUnreadLog(t *testing.T) {
	t.Parallel()
	for name, openLog := range map[string]func(*testing.T) (_, _ *os.File){"pipe": openFullPipe, "socket": openFullSocket} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, devcluster.Config{})
			node := c.ListNodes()[0]
			c.killNodes(node.Name)
			command := exec.CommandContext(t.Context(), node.Command[0], node.Command[1:]...)
			_, command.Stderr = openLog(t)
			requireNoError(t, command.Start())
			exited := make(chan struct{})
			go func() {
				_ = command.Wait() // The end of the context kills it.
				close(exited)
			}()
			t.Cleanup(func() { <-exited })
			c.waitForHTTPStatus(node.Name, "/readyz?replicas", http.StatusOK)
			disableCoreDump(t, command.Process.Pid)
			requireNoError(t, command.Process.Signal(unix.SIGABRT))
			select {
			case <-exited:
				// The systemd unit does not restart a node that has exited 2.
				requireEqual(t, "whether the crashed node has an exit code", command.ProcessState.Exited(), false)
			case <-time.After(30 * time.Second):
				t.Fatal("the node has not exited 30 s after SIGABRT")
			}
		})
	}
}

// disableCoreDump prevents a dump of several GB, which would delay the exit. The limit 1, unlike 0, also covers a
// core_pattern with a pipe.
func disableCoreDump(t *testing.T, processID int) {
	var limit unix.Rlimit
	requireNoError(t, unix.Getrlimit(unix.RLIMIT_CORE, &limit))
	limit.Cur = min(1, limit.Max)
	requireNoError(t, unix.Prlimit(processID, unix.RLIMIT_CORE, &limit, nil))
}
