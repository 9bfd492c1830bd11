package tests

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/muralto/cutline/internal/tools/devcluster"
)

func TestElectionExampleReplacesKilledLeader(t *testing.T) {
	t.Parallel()
	binary := filepath.Join(t.TempDir(), "election")
	if output, err := exec.Command("go", "build", "-o", binary, "../examples/election").CombinedOutput(); err != nil {
		t.Fatalf("go build: %v\n%s", err, output)
	}
	c := startCluster(t, devcluster.Config{})
	startCandidate := func(name string) *exec.Cmd {
		command := exec.CommandContext(
			t.Context(),
			binary,
			"-name",
			name,
			"-endpoints",
			strings.Join(c.ListEndpoints(), ","),
		)
		requireNoError(t, command.Start())
		t.Cleanup(func() { _ = command.Wait() })
		return command
	}
	waitForLeader := func(name string) {
		waitUntil(t, name+" is the leader", func() error {
			row, err := c.client.Get(t.Context(), "election/scheduler")
			if err == nil && string(row.Value) != name {
				return fmt.Errorf("the leader is %s", row.Value)
			}
			return err
		})
	}
	first := startCandidate("first")
	waitForLeader("first")
	startCandidate("second")
	requireNoError(t, first.Process.Kill())
	waitForLeader("second")
}
