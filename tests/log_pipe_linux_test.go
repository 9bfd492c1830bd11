package tests

import (
	"net"
	"net/http"
	"os"
	"os/exec"
	"testing"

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
