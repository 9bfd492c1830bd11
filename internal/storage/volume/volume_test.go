package volume

import (
	"errors"
	"syscall"
	"testing"

	"github.com/muralto/cutline/internal/platform/codec"
	"github.com/muralto/cutline/internal/platform/durable"
	"github.com/muralto/cutline/internal/tools/simulation/environment"
)

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newTestVolume(t *testing.T) (*environment.Disk, *Volume) {
	disk := environment.NewDisk(1)
	v := New(disk.Mount(), "/data")
	requireSuccess(t, durable.CreateDirectory(v, "/data/cell"))
	return disk, v
}

func TestReadErrorIsNeverCorruption(t *testing.T) {
	for name, pathSubstring := range map[string]string{"one file": "manifest", "whole volume": ""} {
		t.Run(name, func(t *testing.T) {
			disk, v := newTestVolume(t)
			requireSuccess(t, durable.WriteFile(v, "/data/manifest", 1, nil))
			file, err := v.Open("/data/manifest")
			requireSuccess(t, err)
			disk.InjectFault(environment.Fault{Operations: environment.OperationRead, PathSubstring: pathSubstring})
			_, positionalErr := file.ReadAt(make([]byte, 1), 0)
			_, sequentialErr := file.Read(make([]byte, 1))
			for _, err := range []error{positionalErr, sequentialErr} {
				if !errors.Is(err, syscall.EIO) || errors.Is(err, codec.ErrCorrupt) {
					t.Errorf("error is %v, expected EIO without ErrCorrupt", err)
				}
			}
		})
	}
}

func TestBallastServesOneDirectoryAndIsRestored(t *testing.T) {
	disk, v := newTestVolume(t)
	requireSuccess(t, v.ResizeBallast(2*ballastFileBytes, 0))
	capacity := disk.GetUsedBytes()
	disk.SetCapacity(capacity)
	disk.Crash(environment.CrashKill)
	v = New(disk.Mount(), "/data")
	requireSuccess(t, v.ExtendBallast(1, 0))
	for range 3 {
		requireSuccess(t, v.RunWithBallast("/data/cell", func() error {
			if err := durable.WriteFile(v, "/data/other", 1, nil); !errors.Is(err, syscall.ENOSPC) {
				t.Errorf("a write to another directory returned %v, expected ENOSPC", err)
			}
			return errors.Join(durable.WriteFile(v, "/data/cell/base", 1, make([]byte, ballastFileBytes)), v.Remove("/data/cell/base"))
		}))
		if disk.GetUsedBytes() != capacity {
			t.Fatalf("%d bytes are used after the task, expected %d", disk.GetUsedBytes(), capacity)
		}
	}
}

func TestResizeBallastRespectsTargetAndFreeSpace(t *testing.T) {
	disk, v := newTestVolume(t)
	disk.SetCapacity(disk.GetUsedBytes() + 5*ballastFileBytes)
	for _, counts := range [][2]int64{{9, 3}, {1, 1}, {2, 2}} {
		requireSuccess(t, v.ResizeBallast(counts[0]*ballastFileBytes, 2*ballastFileBytes))
		if fileCount := disk.GetUsedBytes() / ballastFileBytes; fileCount != counts[1] {
			t.Fatalf("a target of %d files allocated %d, expected %d", counts[0], fileCount, counts[1])
		}
	}
}

// xfs refuses fallocate on a full disk even for a range that is allocated.
func TestBallastOfEarlierProcessIsReleasedIfAllocationFails(t *testing.T) {
	disk, earlier := newTestVolume(t)
	requireSuccess(t, earlier.ResizeBallast(3*ballastFileBytes, 0))
	usedBytes := disk.GetUsedBytes()
	disk.InjectFault(environment.Fault{Operations: environment.OperationWrite, PathSubstring: ballastName, Err: syscall.ENOSPC})
	requireSuccess(t, New(disk.Mount(), "/data").RunWithBallast("/data/cell", func() error {
		if freedBytes := usedBytes - disk.GetUsedBytes(); freedBytes < 3*ballastFileBytes {
			t.Errorf("the ballast has released %d bytes; expected %d", freedBytes, 3*ballastFileBytes)
		}
		return nil
	}))
}
