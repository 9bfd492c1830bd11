package wal

import (
	"testing"

	"github.com/muralto/cutline/internal/platform/filesystem"
	"github.com/muralto/cutline/internal/platform/filesystem/memoryfs"
	"github.com/muralto/cutline/internal/storage/volume"
)

// copyOnWriteFS records a directory whose files all inherit the setting, because it was still empty.
type copyOnWriteFS struct {
	filesystem.FS
	exemptDirectory string
}

func (c *copyOnWriteFS) DisableCopyOnWrite(directory string) {
	if names, err := c.List(directory); err == nil && len(names) == 0 {
		c.exemptDirectory = directory
	}
}

func TestCopyOnWriteIsDisabledBeforeFirstFile(t *testing.T) {
	fileSystem := &copyOnWriteFS{FS: memoryfs.New()}
	if _, err := createSegmentSet(volume.New(fileSystem, "/"), "/wal", 8); err != nil || fileSystem.exemptDirectory != "/wal" {
		t.Fatalf("copy-on-write is disabled for %q with error %v, expected /wal", fileSystem.exemptDirectory, err)
	}
}
