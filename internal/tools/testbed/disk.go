//go:build linux

package testbed

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

const (
	loopControlPath = "/dev/loop-control"
	// diskBytes is the capacity of a disk. Only its written blocks take memory.
	diskBytes      = 64 << 30
	diskBlockBytes = 4096
	// The statistics of a block device count sectors of sectorBytes. writtenSectorsField is an index into them.
	sectorBytes, writtenSectorsField = 512, 6
)

// Disk is an ext4 file system on a loop device in memory. Disks share no journal and no queue,
// so a limit on one does not delay another.
type Disk struct {
	loopNumber     int
	mountDirectory string
}

// MountDisk creates mountDirectory, and mounts a new, empty disk there.
func MountDisk(mountDirectory string) (*Disk, error) {
	// With the number -1, the kernel creates a device instead of returning an existing one.
	loopNumber, err := controlLoopDevices(unix.LOOP_CTL_ADD, -1)
	if err != nil {
		return nil, fmt.Errorf("create a loop device: %w", err)
	}
	disk := &Disk{loopNumber: loopNumber, mountDirectory: mountDirectory}
	if err := disk.formatAndMount(); err != nil {
		return nil, errors.Join(fmt.Errorf("mount %s at %s: %w", disk.getDevicePath(), mountDirectory, err), disk.removeDevice())
	}
	return disk, nil
}

func controlLoopDevices(request uintptr, loopNumber int) (int, error) {
	control, err := os.OpenFile(loopControlPath, os.O_RDWR, 0)
	if err != nil {
		return 0, err
	}
	defer func() { _ = control.Close() }()
	result, _, errno := unix.Syscall(unix.SYS_IOCTL, control.Fd(), request, uintptr(loopNumber))
	if errno != 0 {
		return 0, errno
	}
	return int(result), nil
}

func (d *Disk) getDevicePath() string { return fmt.Sprintf("/dev/loop%d", d.loopNumber) }

// formatAndMount leaves the mount as the only reference to the memory of d.
func (d *Disk) formatAndMount() error {
	memory, err := unix.MemfdCreate("testbed-disk", unix.MFD_CLOEXEC)
	if err != nil {
		return err
	}
	defer func() { _ = unix.Close(memory) }()
	device, err := os.OpenFile(d.getDevicePath(), os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer func() { _ = device.Close() }()
	if err := errors.Join(unix.Ftruncate(memory, diskBytes), os.MkdirAll(d.mountDirectory, 0o755)); err != nil {
		return err
	}
	config := unix.LoopConfig{Fd: uint32(memory), Size: diskBlockBytes, Info: unix.LoopInfo64{Flags: unix.LO_FLAGS_AUTOCLEAR}}
	if err := unix.IoctlLoopConfigure(int(device.Fd()), &config); err != nil {
		return err
	}
	if err := runCommand("", "mkfs.ext4", "-q", "-T", "largefile", "-E", "lazy_journal_init=1", d.getDevicePath()); err != nil {
		return err
	}
	if err := unix.Mount(d.getDevicePath(), d.mountDirectory, "ext4", 0, "noinit_itable"); err != nil {
		return err
	}
	return os.Remove(filepath.Join(d.mountDirectory, "lost+found"))
}

// readAttribute returns the words of the sysfs file of the device with name.
func (d *Disk) readAttribute(name string) ([]string, error) {
	content, err := os.ReadFile(fmt.Sprintf("/sys/block/loop%d/%s", d.loopNumber, name))
	return strings.Fields(string(content)), err
}

// ReadWrittenBytes returns the bytes that the device has written since MountDisk.
func (d *Disk) ReadWrittenBytes() (int64, error) {
	fields, err := d.readAttribute("stat")
	if err != nil {
		return 0, err
	}
	sectorCount, err := strconv.ParseInt(fields[writtenSectorsField], 10, 64)
	return sectorCount * sectorBytes, err
}

// Close discards the disk. No process may have a file open on it.
func (d *Disk) Close() error {
	if err := unix.Unmount(d.mountDirectory, unix.MNT_DETACH); err != nil {
		return fmt.Errorf("unmount %s: %w", d.mountDirectory, err)
	}
	return errors.Join(d.removeDevice(), os.Remove(d.mountDirectory))
}

func (d *Disk) removeDevice() error {
	return retryWhileBusy(func() error {
		if _, err := controlLoopDevices(unix.LOOP_CTL_REMOVE, d.loopNumber); err != nil {
			return fmt.Errorf("remove %s: %w", d.getDevicePath(), err)
		}
		return nil
	})
}
