package tests

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/muralto/cutline/internal/tools/devcluster"
)

func TestAddNodeCommand(t *testing.T) {
	t.Parallel()
	directory := filepath.Join(t.TempDir(), "cluster")
	runBinary(t, "dev", "add-node", "--dir", directory).requireMessage(t, 2, "no cluster")
	launcher := exec.Command(binaryPath, "dev", "--dir", directory, "--base-port", "0")
	requireNoError(t, launcher.Start())
	defer func() { requireNoError(t, errors.Join(launcher.Process.Signal(os.Interrupt), launcher.Wait())) }()
	waitUntil(t, "the cluster is ready", func() error {
		_, err := os.Stat(filepath.Join(directory, devcluster.DescriptionFileName))
		return err
	})
	runBinary(t, "dev", "add-node", "--dir", directory, "--region", "r99").requireMessage(t, 2, `no region "r99"`)
	added := runBinary(t, "dev", "add-node", "--dir", directory, "--zone", "z1", "--output", "json").requireExitCode(t, 0).parseObject(t)
	requireEqual(t, "name and zone", [2]string{getField[string](t, added, "name"), getField[string](t, added, "zone")}, [2]string{"r00-n3", "z1"})
	endpoint := getField[string](t, added, "endpoint")
	runBinary(t, "put", "key", "value", "--endpoints", endpoint).requireExitCode(t, 0)
	status := runBinary(t, "status", "--endpoints", endpoint, "--output", "json").requireExitCode(t, 0).parseObject(t)
	requireEqual(t, "node count", len(getObjects(t, status, "nodes")), 4)
}
