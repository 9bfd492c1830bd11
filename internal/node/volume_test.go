package node

import (
	"errors"
	"syscall"
	"testing"

	"github.com/muralto/cutline/internal/platform/codec"
	"github.com/muralto/cutline/internal/storage/volume"
	"github.com/muralto/cutline/internal/tools/simulation/environment"
)

// newVolumeDisk returns an initialized Disk on a volume.Volume, as the server uses.
func newVolumeDisk(t *testing.T) (*environment.Disk, *volume.Volume, *Disk) {
	t.Helper()
	machine := newTestMachine()
	disk := machine.reopenDisk(t)
	dataVolume := volume.New(disk.config.FS, disk.config.Path)
	disk.config.FS = dataVolume
	if err := initializeDisk(disk); err != nil {
		t.Fatal(err)
	}
	return machine.GetDisk(), dataVolume, disk
}

func failStartsWithReadErrors(t *testing.T, device *environment.Disk, config DiskConfig) {
	t.Helper()
	device.InjectFault(environment.Fault{Operations: environment.OperationRead, PathSubstring: identityName})
	for start := range 3 {
		if _, err := OpenDisk(config); !errors.Is(err, syscall.EIO) || errors.Is(err, codec.ErrCorrupt) {
			t.Fatalf("start %d returned %v, expected EIO without ErrCorrupt", start, err)
		}
	}
}

func TestReadErrorsKeepIdentity(t *testing.T) {
	device, _, original := newVolumeDisk(t)
	failStartsWithReadErrors(t, device, original.config)
	device.ClearFaults()
	disk, err := OpenDisk(original.config)
	if err != nil {
		t.Fatal(err)
	}
	if disk.GetID() != original.GetID() || disk.isRestored {
		t.Fatalf("disk ID is %s and isRestored is %t, expected %s and false", disk.GetID(), disk.isRestored, original.GetID())
	}
}

func TestKnownBugUnreadableBlockFailsEveryStart(t *testing.T) {
	device, _, disk := newVolumeDisk(t)
	failStartsWithReadErrors(t, device, disk.config)
}

func TestAbandonReleasesBallast(t *testing.T) {
	device, dataVolume, disk := newVolumeDisk(t)
	if err := dataVolume.ResizeBallast(4*minBallastBytes, 0); err != nil || device.GetUsedBytes() < 4*minBallastBytes {
		t.Fatalf("ResizeBallast returned %v with %d bytes used", err, device.GetUsedBytes())
	}
	// A restarted process has not counted the ballast files yet.
	disk.config.FS = volume.New(dataVolume.FS, disk.config.Path)
	if err := disk.Abandon(); err != nil {
		t.Fatal(err)
	}
	if usedBytes := device.GetUsedBytes(); usedBytes >= minBallastBytes {
		t.Fatalf("%d bytes are used after Abandon, expected fewer than %d", usedBytes, minBallastBytes)
	}
}
