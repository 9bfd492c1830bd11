package tests

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/muralto/cutline/internal/node"
	"github.com/muralto/cutline/internal/tools/devcluster"
)

func TestRegionSurvivesStartOnUnmountedVolumes(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{RegionCount: 3})
	names := []string{"r02-n0", "r02-n1", "r02-n2"}
	writes := c.newWriteLog()
	writes.putKeys(c.client, c.listPrefixes(""), 3)

	c.killNodes(names...)
	for _, name := range names {
		dataDirectory := c.getNode(name).DataDirectory
		requireNoError(t, os.Rename(dataDirectory, dataDirectory+".volume"))
	}
	c.restartNodes(names...)
	for _, name := range names {
		waitUntil(t, name+" has joined with an empty directory", func() error {
			content, err := os.ReadFile(c.getNode(name).LogFile)
			if startCount := strings.Count(string(content), "msg=serving"); err == nil && startCount < 2 {
				return fmt.Errorf("the log shows %d starts; expected 2", startCount)
			}
			return err
		})
	}

	c.killNodes(names...)
	for _, name := range names {
		c.replaceDataDirectory(name, c.getNode(name).DataDirectory+".volume")
	}
	c.restartNodes(names...)
	writes.requireAllWritesOnReplicas()
	writes.putKeys(c.client, c.listPrefixes(""), 1)
}

// No witness remains when all nodes start on older copies, so those run only once they are confirmed.
func TestClusterSurvivesStartOnOlderCopies(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{})
	names := []string{nodeA, nodeB, nodeC}
	c.killNodes(names...)
	for _, name := range names {
		dataDirectory := c.getNode(name).DataDirectory
		requireNoError(t, os.CopyFS(dataDirectory+".older", os.DirFS(dataDirectory)))
	}
	c.restartNodes(names...)
	writes := c.newWriteLog()
	writes.putKeys(c.client, c.listPrefixes(""), 3)

	c.killNodes(names...)
	for _, name := range names {
		dataDirectory := c.getNode(name).DataDirectory
		requireNoError(t, os.Rename(dataDirectory, dataDirectory+".volume"))
		c.replaceDataDirectory(name, dataDirectory+".older")
	}
	c.restartNodes(names...)
	waitUntil(t, "the status names the confirmation file for each node", func() error {
		if result := c.runCommand("status"); strings.Count(result.stdout, node.ConfirmationFileName) != len(names) {
			return fmt.Errorf("the result is %v", result)
		}
		return nil
	})
	c.runCommand("--timeout", "1s", "get", "key").requireExitCode(t, 5)
	for _, name := range names {
		confirmCopy(t, c.getNode(name).DataDirectory)
	}
	c.waitUntilReplicated()

	c.killNodes(names...)
	for _, name := range names {
		c.replaceDataDirectory(name, c.getNode(name).DataDirectory+".volume")
	}
	c.restartNodes(names...)
	writes.requireAllWritesOnReplicas()
}

func confirmCopy(t *testing.T, dataDirectory string) {
	t.Helper()
	requireNoError(t, os.WriteFile(filepath.Join(dataDirectory, node.CurrentCopyFileName), nil, 0o600))
}
