package bulk

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/muralto/cutline/client"
)

func TestPathIsResolvedAsByTheFileSystem(t *testing.T) {
	root, err := filepath.EvalSymlinks(t.TempDir())
	requireNoError(t, err)
	for _, directory := range []string{"home/full", "volume/daily", "volume/full"} {
		requireNoError(t, os.MkdirAll(filepath.Join(root, directory), 0o700))
	}
	requireNoError(t, os.Symlink(root+"/volume/daily", root+"/home/daily"))
	t.Chdir(root + "/home/daily")
	for path, expected := range map[string]string{
		"../full": "/volume/full", root + "/home/daily/../full": "/volume/full",
		"../new/child/": "/volume/new/child", "new": "/volume/daily/new", ".": "/volume/daily",
	} {
		if actual, err := resolvePath(path); err != nil || actual != root+expected {
			t.Errorf("path %q resolves to %q, error %v; expected %q", path, actual, err, root+expected)
		}
	}
}

func TestBackupDirectoryIsNoURL(t *testing.T) {
	t.Chdir(t.TempDir())
	const url = "gs://bucket/nightly"
	_, backupErr := Backup(t.Context(), nil, url, BackupOptions{})
	_, parentErr := Backup(t.Context(), nil, "child", BackupOptions{ParentDirectory: url})
	_, restoreErr := Restore(t.Context(), nil, url, RestoreOptions{})
	for _, err := range []error{backupErr, parentErr, restoreErr} {
		if !errors.Is(err, client.ErrInvalid) || !strings.Contains(err.Error(), "is a URL") {
			t.Errorf("the error is %v; expected one that names the URL", err)
		}
	}
	// An earlier release has written its backups to such directories.
	_, err := openDirectory(t.Context(), "./"+url)
	requireNoError(t, err)
}
