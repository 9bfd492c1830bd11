package checkpoint

import (
	"bytes"
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/muralto/cutline/internal/platform/filesystem"
	"github.com/muralto/cutline/internal/platform/filesystem/memoryfs"
)

func TestOpenImportKeepsOnlyFilesOfManifest(t *testing.T) {
	source := createStore(t, memoryfs.New())
	for index := range 4 {
		requireSuccess(t, commitFile(source, bytes.Repeat([]byte{byte(index)}, 10), index))
	}
	version := source.Acquire()
	files := version.Manifest.Files
	fileSystem := memoryfs.NewCrashable()
	first, err := NewImport(fileSystem, storePath, version.Manifest)
	requireSuccess(t, err)
	// The first file is complete, the second has other content, and the third is incomplete. None is synced.
	for index, content := range [][]byte{make([]byte, 10), make([]byte, 10), {2}} {
		handle, err := fileSystem.Create(first.store.getFilePath(files[index].Number))
		requireSuccess(t, err)
		_, err = handle.Write(content)
		requireSuccess(t, err)
		requireSuccess(t, handle.Close())
	}

	resumed, err := OpenImport(fileSystem, storePath)
	requireSuccess(t, err)
	requireSuccess(t, resumed.Continue(version.Manifest))
	var numbers []uint64
	for _, chunk := range resumed.ListNextChunks(len(files), MaxChunkBytes) {
		numbers = append(numbers, chunk.Number)
	}
	if expected := []uint64{files[1].Number, files[2].Number, files[3].Number}; !slices.Equal(numbers, expected) {
		t.Fatalf("the resumed import requests files %v, expected %v", numbers, expected)
	}
	requireSuccess(t, copyChunks(version, resumed, func([]byte) {}))
	_, err = resumed.Finish()
	requireSuccess(t, err)
	restarted, err := Open(fileSystem.CrashClone(vfs.CrashCloneCfg{}), storePath)
	requireSuccess(t, err)
	for _, file := range files {
		requireSuccess(t, restarted.Acquire().VerifyFile(file.Number))
	}
}

func TestImportResumesInsideFile(t *testing.T) {
	source := createStore(t, memoryfs.New())
	requireSuccess(t, commitFile(source, bytes.Repeat([]byte("abc"), MaxChunkBytes), 0))
	version := source.Acquire()
	for _, isDamaged := range []bool{false, true} {
		fileSystem := memoryfs.New()
		first, err := NewImport(fileSystem, storePath, version.Manifest)
		requireSuccess(t, err)
		chunk := make([]byte, MaxChunkBytes)
		if !isDamaged {
			requireSuccess(t, version.ReadFileAt(version.Manifest.Files[0].Number, chunk, 0))
		}
		requireSuccess(t, first.WriteChunk(chunk))
		first.Suspend()

		resumed, err := OpenImport(fileSystem, storePath)
		requireSuccess(t, err)
		requireSuccess(t, resumed.Continue(version.Manifest))
		if _, offset, _, _ := resumed.GetNextChunk(); offset != MaxChunkBytes {
			t.Fatalf("the import resumes at offset %d, expected %d", offset, MaxChunkBytes)
		}
		if isDamaged {
			requireError(t, copyChunks(version, resumed, func([]byte) {}), ErrPrefixMismatch)
			requireSuccess(t, resumed.Continue(version.Manifest))
		}
		requireSuccess(t, copyChunks(version, resumed, func([]byte) {}))
		imported, err := resumed.Finish()
		requireSuccess(t, err)
		requireSuccess(t, imported.Acquire().VerifyFile(version.Manifest.Files[0].Number))
	}
}

func TestImportResumesBeforeUnsyncedPartOfFile(t *testing.T) {
	source := createStore(t, memoryfs.New())
	requireSuccess(t, commitFile(source, bytes.Repeat([]byte("abc"), importSyncBytes), 0))
	version, fileSystem := source.Acquire(), memoryfs.New()
	number := version.Manifest.Files[0].Number
	first, err := NewImport(fileSystem, storePath, version.Manifest)
	requireSuccess(t, err)
	for offset := int64(0); offset < 2*importSyncBytes; offset += MaxChunkBytes {
		// The second part stands for one that a power loss has damaged during its sync.
		chunk := make([]byte, MaxChunkBytes)
		if offset < importSyncBytes {
			requireSuccess(t, version.ReadFileAt(number, chunk, offset))
		}
		requireSuccess(t, first.WriteChunk(chunk))
	}
	first.Suspend()

	resumed, err := OpenImport(fileSystem, storePath)
	requireSuccess(t, err)
	requireSuccess(t, resumed.Continue(version.Manifest))
	if _, offset, _, _ := resumed.GetNextChunk(); offset != importSyncBytes {
		t.Fatalf("the import resumes at offset %d, expected %d", offset, importSyncBytes)
	}
	requireSuccess(t, copyChunks(version, resumed, func([]byte) {}))
	imported, err := resumed.Finish()
	requireSuccess(t, err)
	requireSuccess(t, imported.Acquire().VerifyFile(number))
}

// The process ends after LinkFiles. The next source has a longer file with the number of the link.
func TestResumedImportLeavesLinkedFileIntact(t *testing.T) {
	fileSystem := memoryfs.New()
	own := createStore(t, fileSystem)
	requireSuccess(t, commitFile(own, bytes.Repeat([]byte("ab"), MaxChunkBytes), 0))
	local := own.Acquire()
	const copyPath = "/copy"
	first, err := NewImport(fileSystem, copyPath, new(Manifest))
	requireSuccess(t, err)
	requireSuccess(t, first.LinkFiles(local, local.Manifest.Files))

	source := createStore(t, memoryfs.New())
	requireSuccess(t, commitFile(source, bytes.Repeat([]byte("ab"), 2*MaxChunkBytes), 0))
	remote := source.Acquire()
	resumed, err := OpenImport(fileSystem, copyPath)
	requireSuccess(t, err)
	requireSuccess(t, resumed.Continue(remote.Manifest))
	if _, offset, _, _ := resumed.GetNextChunk(); offset == 0 {
		t.Fatal("the import does not resume the linked file")
	}
	requireSuccess(t, copyChunks(remote, resumed, func([]byte) {}))
	_, err = Open(fileSystem, storePath)
	requireSuccess(t, err)
}

// The first attempt rebuilds a file. The next source does not list its number, which LinkFiles then assigns.
func TestLinkedFileDoesNotInheritRebuiltFile(t *testing.T) {
	fileSystem := memoryfs.New()
	own, source := createStore(t, fileSystem), createStore(t, memoryfs.New())
	requireSuccess(t, commitFile(own, []byte("own"), 0))
	requireSuccess(t, commitFile(source, []byte("remote"), 0))
	local, remote := own.Acquire(), source.Acquire()
	const copyPath = "/copy"
	imported, err := NewImport(fileSystem, copyPath, remote.Manifest)
	requireSuccess(t, err)
	imported.SetRebuild(func(corrupt CorruptFile, writer *FileWriter) (File, error) { return writer.Finish(corrupt.Description) })
	requireSuccess(t, copyChunks(remote, imported, func(chunk []byte) { chunk[0]++ }))

	requireSuccess(t, imported.Continue(new(Manifest)))
	requireSuccess(t, imported.LinkFiles(local, local.Manifest.Files))
	copied, err := imported.Finish()
	requireSuccess(t, err)
	content, err := copied.Acquire().ReadFile(remote.Manifest.Files[0].Number)
	if err != nil || string(content) != "own" {
		t.Fatalf("the linked file has content %q and error %v, expected %q", content, err, "own")
	}
}

// linklessFS is a file system without hard links.
type linklessFS struct{ filesystem.FS }

func (linklessFS) Link(string, string) error { return syscall.EPERM }

func TestLinkFilesCopiesDurablyWithoutHardLinks(t *testing.T) {
	fileSystem := memoryfs.NewCrashable()
	own := createStore(t, linklessFS{fileSystem})
	requireSuccess(t, commitFile(own, []byte("own"), 0))
	local := own.Acquire()
	const copyPath = "/copy"
	imported, err := NewImport(linklessFS{fileSystem}, copyPath, new(Manifest))
	requireSuccess(t, err)
	requireSuccess(t, imported.LinkFiles(local, local.Manifest.Files))
	_, err = imported.Finish()
	requireSuccess(t, err)
	restarted, err := Open(fileSystem.CrashClone(vfs.CrashCloneCfg{}), copyPath)
	requireSuccess(t, err)
	version := restarted.Acquire()
	requireSuccess(t, version.VerifyFile(version.Manifest.Files[0].Number))
}
