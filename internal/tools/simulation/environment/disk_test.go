package environment

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/muralto/cutline/internal/platform/durable"
	"github.com/muralto/cutline/internal/platform/filesystem"
)

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func requireError(t *testing.T, actual, expected error) {
	t.Helper()
	if !errors.Is(actual, expected) {
		t.Fatalf("error is %v, expected %v", actual, expected)
	}
}

func requireEqual[T comparable](t *testing.T, name string, actual, expected T) {
	t.Helper()
	if actual != expected {
		t.Fatalf("%s is %v, expected %v", name, actual, expected)
	}
}

// createFile returns an open file with durable content and a durable name.
func createFile(t *testing.T, fileSystem filesystem.FS, path, content string) filesystem.File {
	t.Helper()
	file, err := fileSystem.Create(path)
	requireNoError(t, err)
	_, err = file.Write([]byte(content))
	requireNoError(t, errors.Join(err, file.Sync(), durable.SyncDirectory(fileSystem, filepath.Dir(path))))
	return file
}

func readFile(t *testing.T, fileSystem filesystem.FS, path string) string {
	t.Helper()
	file, err := fileSystem.Open(path)
	requireNoError(t, err)
	content, err := io.ReadAll(file)
	requireNoError(t, errors.Join(err, file.Close()))
	return string(content)
}

// describeTree returns the names and contents under path.
func describeTree(t *testing.T, fileSystem filesystem.FS, path string) string {
	info, err := fileSystem.Stat(path)
	if requireNoError(t, err); !info.IsDir() {
		return readFile(t, fileSystem, path)
	}
	names, err := fileSystem.List(path)
	requireNoError(t, err)
	slices.Sort(names)
	for index, name := range names {
		names[index] += "=" + describeTree(t, fileSystem, filepath.Join(path, name))
	}
	return fmt.Sprint(names)
}

// applyRandomOperation changes a small tree under root.
func applyRandomOperation(fileSystem filesystem.FS, root string, random *rand.Rand) error {
	drawPath := func() string {
		paths := []string{"/a", "/b", "/c", "/a/x", "/a/y", "/b/x", "/a/x/z"}
		return root + paths[random.IntN(len(paths))]
	}
	path := drawPath()
	switch random.IntN(12) {
	case 0, 1:
		return fileSystem.MkdirAll(path, 0o700)
	case 2:
		return fileSystem.Remove(path)
	case 3:
		return fileSystem.RemoveAll(path)
	case 4, 5:
		return fileSystem.Rename(path, drawPath())
	case 6:
		return fileSystem.Link(path, drawPath())
	case 7:
		return durable.SyncDirectory(fileSystem, filepath.Dir(path))
	}
	data, offset := bytes.Repeat([]byte{byte(random.IntN(4))}, random.IntN(1500)), random.Int64N(2000)
	file, err := fileSystem.OpenReadWrite(path)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(data, offset)
	return errors.Join(err, file.Close())
}

func TestFileSystemMatchesOperatingSystem(t *testing.T) {
	simulated, root := NewDisk(1).Mount(), t.TempDir()
	requireNoError(t, simulated.MkdirAll(root, 0o700))
	for index := range uint64(1500) {
		expected := applyRandomOperation(filesystem.System, root, rand.New(rand.NewPCG(index, 0)))
		actual := applyRandomOperation(simulated, root, rand.New(rand.NewPCG(index, 0)))
		if (actual == nil) != (expected == nil) {
			t.Fatalf("operation %d returns %v, expected %v", index, actual, expected)
		}
		requireEqual(t, fmt.Sprint("tree after operation ", index), describeTree(t, simulated, root), describeTree(t, filesystem.System, root))
	}
}

func TestPowerLossIsDeterministicAndKeepsAccounting(t *testing.T) {
	runScenario := func(seed uint64) (trees string) {
		disk, random := NewDisk(seed), rand.New(rand.NewPCG(seed, 0))
		for range 20 {
			fileSystem := disk.Mount()
			trees += describeTree(t, fileSystem, "/")
			for range 30 {
				_ = applyRandomOperation(fileSystem, "", random) // Many operations are invalid.
			}
			disk.Crash(CrashPowerLoss)
		}
		fileSystem := disk.Mount()
		for _, name := range []string{"a", "b", "c"} {
			requireNoError(t, fileSystem.RemoveAll(name))
		}
		requireEqual(t, "used bytes of an empty disk", disk.GetUsedBytes(), 0)
		return trees
	}
	for seed := range uint64(50) {
		requireEqual(t, fmt.Sprint("second run of seed ", seed), runScenario(seed), runScenario(seed))
	}
}

// collectOutcomes returns the distinct trees that a power loss after prepare leaves.
// Each sector is abbreviated to its first byte.
func collectOutcomes(t *testing.T, prepare func(disk *Disk, fileSystem filesystem.FS)) string {
	abbreviator := strings.NewReplacer(fillSectors("o"), "o", fillSectors("n"), "n", fillSectors("\x00"), "0")
	outcomes := map[string]bool{}
	for seed := range uint64(1000) {
		disk := NewDisk(seed)
		prepare(disk, disk.Mount())
		disk.Crash(CrashPowerLoss)
		outcomes[abbreviator.Replace(describeTree(t, disk.Mount(), "/"))] = true
	}
	return strings.Join(slices.Sorted(maps.Keys(outcomes)), " ")
}

// fillSectors returns one sector for each byte of pattern.
func fillSectors(pattern string) (sectors string) {
	for _, character := range pattern {
		sectors += strings.Repeat(string(character), SectorBytes)
	}
	return sectors
}

func writeSectors(t *testing.T, file filesystem.File, index int64, pattern string) {
	t.Helper()
	_, err := file.WriteAt([]byte(fillSectors(pattern)), index*SectorBytes)
	requireNoError(t, err)
}

func TestPowerLossOutcomes(t *testing.T) {
	failSync := func(disk *Disk, fileSystem filesystem.FS) filesystem.File {
		file := createFile(t, fileSystem, "f", fillSectors("oo"))
		writeSectors(t, file, 0, "nn")
		disk.InjectFault(Fault{Operations: OperationSync, FailureCount: 1})
		requireError(t, file.Sync(), syscall.EIO)
		requireEqual(t, "cached content", readFile(t, fileSystem, "f"), fillSectors("nn"))
		return file
	}
	for _, test := range []struct {
		name, expected string
		prepare        func(disk *Disk, fileSystem filesystem.FS)
	}{
		{"overwrite", "[f=onn] [f=ono] [f=oon] [f=ooo]", func(_ *Disk, fileSystem filesystem.FS) {
			writeSectors(t, createFile(t, fileSystem, "f", fillSectors("ooo")), 1, "nn")
		}},
		{"growth", "[f=o00] [f=o0] [f=o0n] [f=o] [f=on0] [f=on] [f=onn]", func(_ *Disk, fileSystem filesystem.FS) {
			writeSectors(t, createFile(t, fileSystem, "f", fillSectors("o")), 1, "nn")
		}},
		{"drop all", "[f=o]", func(disk *Disk, fileSystem filesystem.FS) {
			disk.SetDropsAllUnsynced(true)
			writeSectors(t, createFile(t, fileSystem, "f", fillSectors("o")), 0, "nn")
			requireNoError(t, fileSystem.Remove("f"))
		}},
		{"retried sync", "[f=oo]", func(disk *Disk, fileSystem filesystem.FS) {
			requireNoError(t, failSync(disk, fileSystem).Sync())
		}},
		{"rewrite after failed sync", "[f=on]", func(disk *Disk, fileSystem filesystem.FS) {
			file := failSync(disk, fileSystem)
			writeSectors(t, file, 1, "n")
			requireNoError(t, file.Sync())
		}},
		{"independent names", "[a=1 b=2] [a=1] [b=2 c=1] [c=1]", func(_ *Disk, fileSystem filesystem.FS) {
			createFile(t, fileSystem, "a", "1")
			createFile(t, fileSystem, "b", "2")
			requireNoError(t, errors.Join(fileSystem.Rename("a", "c"), fileSystem.Remove("b")))
		}},
		{"unsynced parent", "[] [d=[f=1]]", func(_ *Disk, fileSystem filesystem.FS) {
			requireNoError(t, fileSystem.MkdirAll("d", 0o700))
			createFile(t, fileSystem, "d/f", "1")
		}},
		{"rename between directories", "[d=[] f=1]", func(_ *Disk, fileSystem filesystem.FS) {
			requireNoError(t, durable.CreateDirectory(fileSystem, "d"))
			createFile(t, fileSystem, "d/a", "1")
			requireNoError(t, errors.Join(fileSystem.Rename("d/a", "d/b"), fileSystem.Rename("d/b", "f"), durable.SyncDirectory(fileSystem, "/")))
		}},
	} {
		requireEqual(t, "set of outcomes of "+test.name, collectOutcomes(t, test.prepare), test.expected)
	}
}

func TestArmedCrashEndsFileSystem(t *testing.T) {
	disk := NewDisk(1)
	fileSystem := disk.Mount()
	file := createFile(t, fileSystem, "f", "a")
	_, err := fileSystem.Lock("lock")
	requireNoError(t, err)
	_, err = fileSystem.Lock("lock")
	requireError(t, err, syscall.EAGAIN)

	disk.ArmCrash(2, CrashKill)
	for _, expected := range []error{nil, ErrCrashed, ErrCrashed} {
		_, err = file.Write([]byte("b"))
		requireError(t, err, expected)
	}
	requireError(t, fileSystem.Remove("f"), ErrCrashed)
	restarted := disk.Mount()
	requireEqual(t, "content", readFile(t, restarted, "f"), "ab")
	for range 2 {
		lock, err := restarted.Lock("lock")
		requireNoError(t, err)
		requireNoError(t, lock.Close())
		requireError(t, lock.Close(), fs.ErrClosed)
	}
}

func TestFaultSelectsOperations(t *testing.T) {
	disk := NewDisk(1)
	fileSystem := disk.Mount()
	disk.InjectFault(Fault{Operations: OperationRead, PathSubstring: "bad", SkipCount: 1, FailureCount: 2})
	file := createFile(t, fileSystem, "bad", "a")
	createFile(t, fileSystem, "good", "b")
	for _, expected := range []error{nil, syscall.EIO, syscall.EIO, nil} {
		requireEqual(t, "content of the other file", readFile(t, fileSystem, "good"), "b")
		_, err := file.ReadAt(make([]byte, 1), 0)
		requireError(t, err, expected)
	}
	disk.InjectFault(Fault{Operations: OperationMetadata, Err: syscall.EROFS})
	for range 3 {
		requireError(t, fileSystem.Remove("good"), syscall.EROFS)
	}
	disk.ClearFaults()
	requireNoError(t, fileSystem.Remove("good"))
}

func TestCapacityLimitsOnlyAllocation(t *testing.T) {
	disk := NewDisk(1)
	fileSystem := disk.Mount()
	disk.SetCapacity(4 * SectorBytes)
	reserved, growing := createFile(t, fileSystem, "reserved", ""), createFile(t, fileSystem, "growing", "")
	requireNoError(t, reserved.Preallocate(0, 3*SectorBytes))
	size, err := growing.Write([]byte(fillSectors("nn")))
	requireError(t, err, syscall.ENOSPC)
	requireEqual(t, "size of the short write", size, SectorBytes)
	requireError(t, reserved.Preallocate(0, 4*SectorBytes), syscall.ENOSPC)
	writeSectors(t, reserved, 0, "nnn")
	requireNoError(t, fileSystem.Remove("reserved"))
	usage, err := fileSystem.GetDiskUsage("/")
	requireNoError(t, err)
	requireEqual(t, "usage", usage, filesystem.DiskUsage{AvailableBytes: 3 * SectorBytes, TotalBytes: 4 * SectorBytes, UsedBytes: SectorBytes})
}

func TestDamageIsDurableAndSnapshotsAreIsolated(t *testing.T) {
	disk := NewDisk(1)
	fileSystem := disk.Mount()
	getIdentity := func(path string) string {
		result, err := disk.GetFileIdentity(path)
		requireNoError(t, err)
		return result
	}
	createFile(t, fileSystem, "old", "abc")
	original := getIdentity("old")
	requireNoError(t, errors.Join(fileSystem.Rename("old", "f"), durable.SyncDirectory(fileSystem, "/")))
	snapshot := disk.TakeSnapshot()
	verifyState := func(expected string, keepsIdentity bool) {
		t.Helper()
		disk.Crash(CrashPowerLoss)
		requireEqual(t, "tree", describeTree(t, disk.Mount(), "/"), expected)
		requireEqual(t, "equality of identities", getIdentity("f") == original, keepsIdentity)
	}
	requireNoError(t, errors.Join(disk.FlipBit("f", 8), disk.TruncateFile("f", 2)))
	verifyState("[f=ac]", true)
	disk.RestoreFiles(snapshot)
	verifyState("[f=abc]", false)
	requireNoError(t, disk.FlipRandomBit("f"))
	requireEqual(t, "equality of contents", readFile(t, disk.Mount(), "f") == "abc", false)
	disk.Wipe()
	requireEqual(t, "file count", len(disk.ListFiles()), 0)
	disk.RestoreBlocks(snapshot)
	verifyState("[f=abc]", true)
	requireEqual(t, "first file", disk.ListFiles()[0], FileEntry{"/f", 3})
}

func TestConcurrentWriters(t *testing.T) {
	fileSystem := NewDisk(1).Mount()
	var writers sync.WaitGroup
	for index := range 4 {
		writers.Go(func() {
			for range 100 {
				if err := durable.WriteFile(fileSystem, fmt.Sprint(index), 1, make([]byte, 1000)); err != nil {
					t.Error(err)
				}
			}
		})
	}
	writers.Wait()
	requireEqual(t, "used bytes", fileSystem.disk.GetUsedBytes(), 4*2*SectorBytes)
}
