package tests

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/muralto/cutline/internal/tools/devcluster"
)

func TestNewVolumeHoldsDataDirectoryAndBackup(t *testing.T) {
	t.Parallel()
	clusterDirectory := t.TempDir()
	backupDirectory := t.TempDir()
	volumes := []string{clusterDirectory, filepath.Join(clusterDirectory, "r00-n0"), backupDirectory}
	for _, volume := range volumes {
		requireNoError(t, os.MkdirAll(volume, 0o700))
		// Only the superuser can read the directory that mkfs creates.
		requireNoError(t, os.Mkdir(filepath.Join(volume, "lost+found"), 0))
	}
	c := startCluster(t, devcluster.Config{Directory: clusterDirectory})
	requireEqual(t, "the data directory", c.getNode("r00-n0").DataDirectory, volumes[1])
	c.runWrite("put", "a", "1")
	c.waitUntilReplicated()
	c.runCommand("backup", backupDirectory).requireExitCode(t, 0)
	c.runCommand("backup", backupDirectory).requireMessage(t, 2, "is not empty")
	c.runWrite("delete", "a")
	c.runCommand("restore", backupDirectory, "--prefix", "").requireExitCode(t, 0)
	c.requireValues(map[string]string{"a": "1"})
	for _, volume := range volumes {
		// This fails if a command has removed the directory, or written to it.
		requireNoError(t, os.Remove(filepath.Join(volume, "lost+found")))
	}
}
