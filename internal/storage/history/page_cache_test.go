package history

import (
	"fmt"
	"strings"
	"testing"

	"github.com/muralto/cutline/internal/platform/filesystem"
	"github.com/muralto/cutline/internal/platform/filesystem/memoryfs"
	"github.com/muralto/cutline/internal/storage/checkpoint"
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

func TestFlushUsesPageCacheOnlyWithReadersOrLag(t *testing.T) {
	fileSystem := &directCountingFS{FS: memoryfs.New()}
	h := newHarness(t, fileSystem, Config{SkipsCompression: true})
	for flushIndex, step := range []struct{ isRead, isLagging bool }{{}, {isRead: true}, {}, {isLagging: true}, {}} {
		if step.isRead {
			requireSuccess(t, h.checkPosition(h.revision))
		}
		for index := range 30 {
			h.writeKey(fmt.Sprint(index), strings.Repeat("v", 10<<10))
		}
		fileSystem.directCount = 0
		flush := h.history.StartFlush(h.revision)
		flush.IsLagging = step.isLagging
		requireSuccess(t, flush.Run(checkpoint.Metadata{}, strings.NewReader("")))
		if isCached := fileSystem.directCount == 0; isCached != (step.isRead || step.isLagging) {
			t.Errorf("flush %d with %+v: isCached is %t, expected %t", flushIndex, step, isCached, !isCached)
		}
	}
}
