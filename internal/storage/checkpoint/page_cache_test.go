package checkpoint

import (
	"bytes"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"github.com/muralto/cutline/internal/platform/codec"
	"github.com/muralto/cutline/internal/platform/filesystem"
)

// openUncachedFile writes content to the real file system, which refuses a misaligned direct transfer.
func openUncachedFile(t *testing.T, content []byte) *FileReader {
	t.Helper()
	store, err := Create(filesystem.System, t.TempDir(), Manifest{})
	requireSuccess(t, err)
	writer, err := store.CreateFile()
	requireSuccess(t, err)
	writer.BypassCache()
	for part := range slices.Chunk(content, 10_007) {
		_, err := writer.Write(part)
		requireSuccess(t, err)
	}
	file, err := writer.Finish(nil)
	requireSuccess(t, err)
	requireSuccess(t, store.Update(func(manifest *Manifest) { manifest.Files = []File{file} }))
	version := store.Acquire()
	t.Cleanup(version.Release)
	requireSuccess(t, version.VerifyFile(file.Number))
	reader, err := version.OpenFile(file.Number)
	requireSuccess(t, err)
	t.Cleanup(reader.Close)
	reader.BypassCache()
	return reader
}

func TestUncachedFileKeepsItsContent(t *testing.T) {
	source := rand.NewChaCha8([32]byte{})
	random := rand.New(source)
	for _, size := range []int{1, filesystem.BlockBytes, maxWriteBytes - 1, maxWriteBytes, 3*maxWriteBytes + 1} {
		content := make([]byte, size)
		_, _ = source.Read(content) // Read never fails.
		reader := openUncachedFile(t, content)
		start, end := 0, size
		for range 20 {
			actual := make([]byte, end-start)
			requireSuccess(t, reader.ReadAt(actual, int64(start)))
			if !bytes.Equal(actual, content[start:end]) {
				t.Fatalf("bytes %d to %d of %d differ from the written ones", start, end, size)
			}
			start = random.IntN(size)
			end = start + random.IntN(size-start+1)
		}
		if readBytes := reader.store.TakeReadBytes(); readBytes != int64(size) {
			t.Errorf("%d bytes count as cached reads, expected the %d of VerifyFile", readBytes, size)
		}
	}
}

func TestUncachedReadOfTruncatedFileReportsCorruption(t *testing.T) {
	for _, size := range []int64{maxWriteBytes, maxWriteBytes + 1, maxWriteBytes + filesystem.BlockBytes} {
		reader := openUncachedFile(t, make([]byte, 2*maxWriteBytes))
		requireSuccess(t, os.Truncate(reader.path, size))
		// The second read must not be served from the incomplete chunk of the first.
		for range 2 {
			requireError(t, reader.ReadAt(make([]byte, 1), 2*maxWriteBytes-1), codec.ErrCorrupt)
		}
	}
}
