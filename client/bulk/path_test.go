package bulk

import (
	"os"
	"path/filepath"
	"testing"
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
