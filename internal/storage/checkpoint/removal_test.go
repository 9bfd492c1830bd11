package checkpoint

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/muralto/cutline/internal/platform/filesystem"
)

// lateWriteFS adds a manifest between the last listing and the removal of a directory, lateWriteCount times.
type lateWriteFS struct {
	filesystem.FS
	lateWriteCount int
}

func (f *lateWriteFS) RemoveAll(path string) error {
	if f.lateWriteCount--; f.lateWriteCount < 0 {
		return f.FS.RemoveAll(path)
	}
	if err := os.WriteFile(filepath.Join(path, manifestName), nil, 0o600); err != nil {
		return fmt.Errorf("write the late manifest: %w", err)
	}
	return f.Remove(path)
}

func TestRemoveOutlastsLateWrites(t *testing.T) {
	path := t.TempDir()
	err := Remove(&lateWriteFS{FS: filesystem.System, lateWriteCount: 3}, path)
	if _, statErr := os.Stat(path); err != nil || !errors.Is(statErr, fs.ErrNotExist) {
		t.Errorf("Remove returned %v, and Stat %v; expected the directory to be gone", err, statErr)
	}
}
