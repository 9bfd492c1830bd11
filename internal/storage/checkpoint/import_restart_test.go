package checkpoint

import (
	"testing"

	"github.com/zeebo/xxh3"

	"github.com/muralto/cutline/internal/platform/filesystem/memoryfs"
)

// A replica copy keeps no complete file of an interrupted attempt.
func TestKnownBugInterruptedCopyStartsAgain(t *testing.T) {
	fileSystem, content := memoryfs.New(), []byte("x")
	manifest := &Manifest{Files: []File{{Number: 1, Size: 1, Checksum: xxh3.Hash(content)}, {Number: 2, Size: 1}}}
	for attempt := range 2 {
		pending, err := NewImport(fileSystem, "/copy", manifest)
		if err != nil {
			t.Fatal(err)
		}
		if number, _, _, _ := pending.GetNextChunk(); number != 1 {
			t.Fatalf("attempt %d starts at file %d, so the known bug is fixed", attempt, number)
		}
		if err := pending.WriteChunk(content); err != nil {
			t.Fatal(err)
		}
	}
}
