package tests

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/internal/tools/devcluster"
)

// listMovedArguments returns the arguments that run the node with name on dataDirectory, at port and the next one.
func (c *testCluster) listMovedArguments(name, dataDirectory string, port int) []string {
	moved, files := c.getNode(name), c.GetAdminFiles()
	files.CertFile = filepath.Join(filepath.Dir(files.CAFile), "node-"+name+".crt")
	files.KeyFile = filepath.Join(filepath.Dir(files.CAFile), "node-"+name+".key")
	return slices.Concat([]string{
		"server", "--name", name, "--region", moved.Region, "--zone", moved.Zone, "--data-dir", dataDirectory,
		"--listen", formatAddress(port), "--peer-listen", formatAddress(port + 1),
	}, listTLSArguments(files))
}

func TestClusterRestartsOnNewAddresses(t *testing.T) {
	t.Parallel()
	c, firstPort := startCluster(t, devcluster.Config{UsesTLS: true}), reservePorts(t)
	c.runWrite("put", "key", "value")
	names := c.listNames()
	copyDirectory, original := c.copyDataDirectory(names[0]), c.newClient(names[0])
	// The copy asks the original once, and copyDataDirectory has paused that node.
	waitUntil(t, "the original answers", func() error {
		_, err := original.Get(t.Context(), "key")
		return err
	})
	runBinary(t, c.listMovedArguments(names[0], copyDirectory, firstPort)...).
		requireMessage(t, 2, "still runs at "+c.getNode(names[0]).Endpoint)

	c.killNodes(names...)
	var endpoints []string
	for index, name := range names {
		port := firstPort + 2*index
		endpoints = append(endpoints, formatAddress(port))
		arguments := append(c.listMovedArguments(name, c.getNode(name).DataDirectory, port), "--join", endpoints[0])
		moved := exec.CommandContext(t.Context(), binaryPath, arguments...)
		requireNoError(t, moved.Start())
		t.Cleanup(func() { _ = moved.Wait() }) // The end of the context has killed it.
	}
	store, err := client.New(client.Config{Endpoints: endpoints, TLS: c.GetAdminFiles()})
	requireNoError(t, err)
	t.Cleanup(func() { _ = store.Close() })
	waitUntil(t, "the status has the new addresses", func() error {
		status, err := store.GetStatus(t.Context())
		for _, described := range status.GetNodes() {
			if !described.Live || !slices.Contains(endpoints, described.Endpoint) {
				return fmt.Errorf("it has the node %v", described)
			}
		}
		return err
	})
	row, err := store.Get(newContext(t, waitTimeout), "key")
	requireNoError(t, err)
	requireEqual(t, "the value", string(row.Value), "value")
}
