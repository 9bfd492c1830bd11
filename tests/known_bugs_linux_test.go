package tests

import (
	"net/http"
	"os/exec"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/muralto/cutline/internal/tools/devcluster"
)

// On SIGABRT, as on a panic, the Go runtime writes the stack traces to standard error before it exits.
func TestKnownBugCrashedNodeDoesNotExitWithFullLogPipe(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{})
	node := c.ListNodes()[0]
	c.killNodes(node.Name)
	command := exec.CommandContext(t.Context(), node.Command[0], node.Command[1:]...)
	_, command.Stderr = openFullPipe(t)
	requireNoError(t, command.Start())
	exited := make(chan struct{})
	go func() {
		_ = command.Wait() // The end of the context kills it.
		close(exited)
	}()
	t.Cleanup(func() { <-exited })
	c.waitForHTTPStatus(node.Name, "/readyz?replicas", http.StatusOK)
	requireNoError(t, command.Process.Signal(unix.SIGABRT))
	select {
	case <-exited:
		t.Fatal("the node has exited, so the bug is fixed")
	case <-time.After(4 * time.Second):
	}
}
