package tests

import (
	"bytes"
	"crypto/rand"
	"io/fs"
	"path/filepath"
	"testing"

	"github.com/muralto/cutline/internal/tools/devcluster"
)

// hasFileWithText looks for either half of text, because a sector boundary of the WAL can divide one.
func hasFileWithText(t *testing.T, directory, text string) (isFound bool) {
	requireNoError(t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !isFound && entry.Type().IsRegular() {
			content, middle := readFile(t, path), len(text)/2
			isFound = bytes.Contains(content, []byte(text[:middle])) || bytes.Contains(content, []byte(text[middle:]))
		}
		return err
	}))
	return isFound
}

// docs/security.md therefore asks for encrypted volumes.
func TestDataDirectoriesAndBackupsHoldPlaintext(t *testing.T) {
	t.Parallel()
	source, secret := startCluster(t, devcluster.Config{UsesTLS: true}), rand.Text()
	source.runWrite("put", "a/key", secret)
	backupDirectory := source.createBackup()
	source.waitUntilReplicated()
	source.killNodes(source.listNames()...)
	requireEqual(t, "whether a data file has the value", hasFileWithText(t, source.ListNodes()[0].DataDirectory, secret), true)

	// The target has no certificate or key of the source.
	target := startCluster(t, devcluster.Config{})
	target.runCommand("restore", backupDirectory, "--prefix", "a/").requireExitCode(t, 0)
	target.requireValues(map[string]string{"a/key": secret})
}
