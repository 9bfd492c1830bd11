package filesystem

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

const (
	// maxWritebackBytes bounds the earlier writeback of a file that may still be running when a step
	// starts. Beyond largeFileBytes none may: such a file is a base or a copy, which no write waits for.
	maxWritebackBytes = 1 << 20
	largeFileBytes    = 16 << 20
	// statBlockBytes is the unit of st_blocks.
	statBlockBytes = 512
)

// errDamagedMetadata is EFSCORRUPTED of ext4, xfs and btrfs. Their EFSBADCRC is EBADMSG.
const errDamagedMetadata = unix.EUCLEAN

// These are FS_NOCOW_FL and FS_TOPDIR_FL of linux/fs.h.
const (
	noCopyOnWriteFlag = 0x00800000
	topDirectoryFlag  = 0x00020000
)

// DisableCopyOnWrite sets FS_NOCOW_FL, which new files inherit on btrfs.
func (*systemFS) DisableCopyOnWrite(directory string) { setInodeFlag(directory, noCopyOnWriteFlag) }

// SpreadSubdirectories sets FS_TOPDIR_FL, with which ext4 puts new subdirectories into different block groups.
func (*systemFS) SpreadSubdirectories(directory string) { setInodeFlag(directory, topDirectoryFlag) }

// setInodeFlag does nothing on a file system that refuses flag.
func setInodeFlag(directory string, flag uint32) {
	file, err := os.Open(directory)
	if err != nil {
		return
	}
	if flags, err := unix.IoctlGetUint32(int(file.Fd()), unix.FS_IOC_GETFLAGS); err == nil && flags&flag == 0 {
		_ = unix.IoctlSetPointerInt(int(file.Fd()), unix.FS_IOC_SETFLAGS, int(flags|flag))
	}
	_ = file.Close() // Nothing was written.
}

func getBlockBytes(status *unix.Statfs_t) uint64 { return uint64(status.Frsize) }

func (f *systemFile) Preallocate(offset, length int64) error {
	err := runSystemCall("fallocate", f.Name(), func() error {
		return unix.Fallocate(int(f.Fd()), unix.FALLOC_FL_KEEP_SIZE, offset, length)
	})
	// xfs first reserves free space for the whole range, even if all of it is allocated.
	var status unix.Stat_t
	if IsNoSpace(err) && unix.Fstat(int(f.Fd()), &status) == nil && status.Blocks*statBlockBytes >= offset+length {
		return nil
	}
	return err
}

func (f *systemFile) SyncData() error {
	return runSystemCall("fdatasync", f.Name(), func() error { return unix.Fdatasync(int(f.Fd())) })
}

// StartWriteback keeps little writeback in flight, because a write of the WAL waits behind it.
func (f *systemFile) StartWriteback(endOffset int64) error {
	startOffset := f.writebackOffset
	f.writebackOffset = endOffset
	awaitedBytes := startOffset
	if endOffset <= largeFileBytes {
		awaitedBytes -= maxWritebackBytes
	}
	// The kernel reports a failed writeback only once, so an error of this wait must reach the caller.
	if err := f.syncRange(0, awaitedBytes, unix.SYNC_FILE_RANGE_WAIT_BEFORE); err != nil {
		return err
	}
	return f.syncRange(startOffset, endOffset-startOffset, unix.SYNC_FILE_RANGE_WRITE)
}

// syncRange calls sync_file_range, unless the range is empty or the kernel lacks that call.
func (f *systemFile) syncRange(offset, length int64, flags int) error {
	if length <= 0 {
		return nil
	}
	err := runSystemCall("sync_file_range", f.Name(), func() error {
		return unix.SyncFileRange(int(f.Fd()), offset, length, flags)
	})
	if errors.Is(err, errors.ErrUnsupported) {
		return nil
	}
	return err
}
