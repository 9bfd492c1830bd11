package history

import (
	"fmt"
	"strings"
	"testing"

	"github.com/muralto/cutline/internal/platform/filesystem"
	"github.com/muralto/cutline/internal/platform/filesystem/memoryfs"
)

// directCountingFS counts the created files that bypass the page cache.
type directCountingFS struct {
	filesystem.FS
	directCount int
}

type directCountingFile struct {
	filesystem.File
	owner *directCountingFS
}

func (d *directCountingFS) Create(path string) (filesystem.File, error) {
	file, err := d.FS.Create(path)
	return directCountingFile{file, d}, err
}

func (f directCountingFile) SetDirect(isDirect bool) {
	if isDirect {
		f.owner.directCount++
	}
}

func TestFlushUsesPageCacheOnlyWhileFilesAreRead(t *testing.T) {
	fileSystem := &directCountingFS{FS: memoryfs.New()}
	h := newHarness(t, fileSystem, Config{SkipsCompression: true})
	for flushIndex, isRead := range []bool{false, true, true, false} {
		if isRead {
			requireSuccess(t, h.checkPosition(h.revision))
		}
		for index := range 30 {
			h.writeKey(fmt.Sprint(index), strings.Repeat("v", 10<<10))
		}
		fileSystem.directCount = 0
		h.flushHistory()
		if isCached := fileSystem.directCount == 0; isCached != isRead {
			t.Errorf("flush %d: isCached is %t, expected %t", flushIndex, isCached, isRead)
		}
	}
}
