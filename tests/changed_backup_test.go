package tests

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/muralto/cutline/internal/tools/devcluster"
)

// replaceInFile replaces oldText in the file at path, and returns its checksums before and after that.
func replaceInFile(t *testing.T, path, oldText, newText string) (oldChecksum, newChecksum string) {
	content, err := os.ReadFile(path)
	requireNoError(t, err)
	changed := bytes.ReplaceAll(content, []byte(oldText), []byte(newText))
	requireNoError(t, os.WriteFile(path, changed, 0o600))
	return fmt.Sprintf("%x", sha256.Sum256(content)), fmt.Sprintf("%x", sha256.Sum256(changed))
}

func TestChangedBackupIsNeitherRestoredNorContinued(t *testing.T) {
	t.Parallel()
	c, directory := startCluster(t, devcluster.Config{}), t.TempDir()
	revision := getInteger(t, c.runCommand("put", "role", "editor").requireExitCode(t, 0).parseObject(t), "revision")
	c.runCommand("backup", directory, "--as-of", fmt.Sprint(revision)).requireExitCode(t, 0)
	rowFiles, err := filepath.Glob(filepath.Join(directory, "*.rows"))
	requireNoError(t, err)
	for _, path := range rowFiles {
		oldText, newText := "editor", "viewer"
		for _, changedPath := range []string{path, directory + "/manifest.json", directory + "/manifest.sha256"} {
			oldText, newText = replaceInFile(t, changedPath, oldText, newText)
		}
	}
	for _, arguments := range [][]string{
		{"restore", directory, "--check"},
		{"restore", directory, "--prefix", "", "--overwrite"},
		{"backup", t.TempDir(), "--incremental-from", directory},
	} {
		if result := c.runCommand(arguments...).requireExitCode(t, 2); !strings.Contains(result.stderr, "digest") {
			t.Errorf("the error does not name the digest: %v", result)
		}
	}
	requireEqual(t, "the value", getField[string](t, c.runCommand("get", "role").parseObject(t), "value"), "editor")
}
