package tests

import (
	"fmt"
	"os"
	"strings"
	"testing"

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

// No witness remains when all nodes start on older copies, so those run as a restored cluster.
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
	c.waitUntilReplicated()

	c.killNodes(names...)
	for _, name := range names {
		c.replaceDataDirectory(name, c.getNode(name).DataDirectory+".volume")
	}
	c.restartNodes(names...)
	writes.requireAllWritesOnReplicas()
}
