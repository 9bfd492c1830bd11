package checkpoint

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"path/filepath"
	"reflect"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/platform/codec"
	"github.com/muralto/cutline/internal/platform/filesystem"
	"github.com/muralto/cutline/internal/platform/filesystem/memoryfs"
)

const storePath = "/groups/7"

func requireSuccess(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func requireError(t *testing.T, err, expected error) {
	t.Helper()
	if !errors.Is(err, expected) {
		t.Fatalf("error %v, expected %v", err, expected)
	}
}

func createStore(t *testing.T, fileSystem filesystem.FS) *Store {
	t.Helper()
	membership := directory.Membership{Generation: 1, Voters: []directory.ReplicaID{1, 2, 3}}
	store, err := Create(fileSystem, storePath, Manifest{Metadata: Metadata{Term: 1, Membership: membership}, State: []byte("state")})
	requireSuccess(t, err)
	return store
}

// commitFile adds a file with content, keeps keptCount older files and increments Index.
func commitFile(store *Store, content []byte, keptCount int) error {
	writer, err := store.CreateFile()
	if err != nil {
		return err
	}
	defer writer.Abort()
	if _, err := writer.Write(content); err != nil {
		return err
	}
	file, err := writer.Finish([]byte("description"))
	if err != nil {
		return err
	}
	return store.Update(func(manifest *Manifest) {
		manifest.Index++
		manifest.Files = append(manifest.Files[len(manifest.Files)-keptCount:], file)
	})
}

func requireFileNumbers(t *testing.T, fileSystem filesystem.FS, numbers ...uint64) {
	t.Helper()
	var expected []string
	for _, number := range numbers {
		expected = append(expected, formatFileName(number))
	}
	names, err := fileSystem.List(storePath)
	requireSuccess(t, err)
	slices.Sort(names)
	if expected = append(expected, manifestName); !slices.Equal(names, expected) {
		t.Fatalf("directory has %v, expected %v", names, expected)
	}
}

func TestVersionKeepsDroppedFile(t *testing.T) {
	fileSystem := memoryfs.New()
	store := createStore(t, fileSystem)
	requireSuccess(t, commitFile(store, []byte("first"), 0))
	version := store.Acquire()
	requireSuccess(t, commitFile(store, []byte("second"), 0))
	buffer := make([]byte, 4)
	if requireSuccess(t, version.ReadFileAt(1, buffer, 1)); string(buffer) != "irst" {
		t.Fatalf("read %q, expected \"irst\"", buffer)
	}
	for _, err := range []error{version.ReadFileAt(1, buffer, 2), version.ReadFileAt(1, buffer, -1), version.ReadFileAt(2, buffer, 0)} {
		if err == nil || errors.Is(err, codec.ErrCorrupt) {
			t.Fatalf("invalid read: error %v, expected one that is not ErrCorrupt", err)
		}
	}
	version.Release()
	requireFileNumbers(t, fileSystem, 2)
	if store.Update(func(manifest *Manifest) { manifest.Files = []File{{Number: 1}} }) == nil {
		t.Fatal("Update listed a deleted file")
	}
}

func TestClosedStoreLeavesSuccessorIntact(t *testing.T) {
	fileSystem := memoryfs.New()
	store := createStore(t, fileSystem)
	requireSuccess(t, commitFile(store, []byte("old"), 0))
	version := store.Acquire()
	requireSuccess(t, commitFile(store, []byte("old"), 0))
	store.Close()
	requireError(t, commitFile(store, nil, 0), ErrClosed)
	requireError(t, store.Update(func(*Manifest) {}), ErrClosed)
	successor := createStore(t, fileSystem)
	requireError(t, version.VerifyFile(1), ErrClosed)
	requireSuccess(t, commitFile(successor, []byte("new"), 0))
	version.Release()
	requireFileNumbers(t, fileSystem, 1)
}

// Each file operation of an update fails in turn, and power is lost before every
// operation of that update and of the next.
func TestUpdateSurvivesEveryFailureAndCrash(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for failingOperation, hasFailed := 1, true; hasFailed; failingOperation++ {
		memory := memoryfs.NewCrashable()
		operationCount, durableIndex := 0, uint64(0)
		checkCrash := func() {
			for _, percent := range []int{0, 50, 100} {
				restarted, err := Open(memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: random}), storePath)
				requireSuccess(t, err)
				version := restarted.Acquire()
				if index := version.Manifest.Index; index != durableIndex && index != durableIndex+1 {
					t.Fatalf("restart found index %d after index %d was durable", index, durableIndex)
				}
				requireSuccess(t, version.VerifyFile(version.Manifest.Files[0].Number))
				requireFileNumbers(t, restarted.fs, version.Manifest.Files[0].Number)
			}
		}
		store := createStore(t, memoryfs.InjectErrors(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if durableIndex == 0 {
				return nil
			}
			checkCrash()
			if operationCount++; operationCount == failingOperation && operation.Kind != errorfs.OpRemove {
				return errorfs.ErrInjected
			}
			return nil
		})))
		requireSuccess(t, commitFile(store, []byte("first"), 0))
		durableIndex = 1
		if err := commitFile(store, []byte("second"), 0); err != nil {
			requireError(t, err, errorfs.ErrInjected)
		} else {
			durableIndex++
		}
		if hasFailed = operationCount >= failingOperation; hasFailed {
			requireSuccess(t, commitFile(store, []byte("third"), 0))
			durableIndex++
		}
		checkCrash()
		requireFileNumbers(t, memory, store.Acquire().Manifest.Files[0].Number)
	}
}

func TestDamageIsCorruption(t *testing.T) {
	dataName := formatFileName(1)
	for _, damage := range []struct {
		name    string
		content string // Empty removes the file.
	}{{manifestName, ""}, {manifestName, "not a manifest"}, {dataName, ""}, {dataName, "conten"}, {dataName, "cOntent"}} {
		fileSystem := memoryfs.New()
		store := createStore(t, fileSystem)
		requireSuccess(t, commitFile(store, []byte("content"), 0))
		path := filepath.Join(storePath, damage.name)
		requireSuccess(t, fileSystem.Remove(path))
		if damage.content != "" {
			file, err := fileSystem.Create(path)
			requireSuccess(t, err)
			_, err = file.Write([]byte(damage.content))
			requireSuccess(t, errors.Join(err, file.Close()))
		}
		if damage.name == dataName {
			requireError(t, store.Acquire().VerifyFile(1), codec.ErrCorrupt)
		}
		if len(damage.content) != len("content") {
			_, err := Open(fileSystem, storePath)
			requireError(t, err, codec.ErrCorrupt)
		}
	}
}

func copyChunks(version *Version, destination *Import, modify func([]byte)) error {
	for {
		number, offset, size, isDone := destination.GetNextChunk()
		if isDone {
			return nil
		}
		chunk := make([]byte, size)
		if err := version.ReadFileAt(number, chunk, offset); err != nil {
			return err
		}
		modify(chunk)
		if err := destination.WriteChunk(chunk); err != nil {
			return err
		}
	}
}

func TestImport(t *testing.T) {
	source := createStore(t, memoryfs.New())
	for index, size := range []int{0, 10, MaxChunkBytes, 2*MaxChunkBytes + 1} {
		requireSuccess(t, commitFile(source, bytes.Repeat([]byte("abc"), size)[:size], index))
	}
	version := source.Acquire()
	fileSystem := memoryfs.NewCrashable()

	damaged, err := NewImport(fileSystem, storePath, version.Manifest)
	requireSuccess(t, err)
	if damaged.WriteChunk([]byte("too long")) == nil {
		t.Fatal("WriteChunk accepted a chunk of the wrong size")
	}
	requireError(t, copyChunks(version, damaged, func(chunk []byte) { clear(chunk) }), codec.ErrCorrupt)
	if _, err := damaged.Finish(); err == nil {
		t.Fatal("Finish accepted an incomplete copy")
	}
	damaged.Abort()

	intact, err := NewImport(fileSystem, storePath, version.Manifest)
	requireSuccess(t, err)
	requireSuccess(t, copyChunks(version, intact, func([]byte) {}))
	_, err = Open(fileSystem.CrashClone(vfs.CrashCloneCfg{}), storePath)
	requireError(t, err, codec.ErrCorrupt)
	imported, err := intact.Finish()
	requireSuccess(t, err)
	intact.Abort()
	restarted, err := Open(fileSystem.CrashClone(vfs.CrashCloneCfg{}), storePath)
	requireSuccess(t, err)
	copied := restarted.Acquire()
	if !reflect.DeepEqual(copied.Manifest, version.Manifest) {
		t.Fatalf("manifest is %+v, expected %+v", copied.Manifest, version.Manifest)
	}
	for _, file := range copied.Manifest.Files {
		requireSuccess(t, copied.VerifyFile(file.Number))
	}
	requireSuccess(t, commitFile(imported, []byte("next"), 1))
	requireFileNumbers(t, fileSystem, 4, 5)
}

func FuzzDecodeManifest(f *testing.F) {
	f.Add((&Manifest{State: []byte("state"), Files: []File{{Number: 1, Size: 2, Checksum: 3, Description: []byte("d")}}}).Encode())
	f.Fuzz(func(t *testing.T, encoded []byte) {
		first, err := DecodeManifest(encoded)
		if err != nil {
			requireError(t, err, codec.ErrCorrupt)
			return
		}
		if second, err := DecodeManifest(first.Encode()); err != nil || !reflect.DeepEqual(first, second) {
			t.Fatalf("decoded %+v, error %v; expected %+v", second, err, first)
		}
	})
}
