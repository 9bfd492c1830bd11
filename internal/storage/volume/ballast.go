package volume

import (
	"errors"
	"io/fs"
	"path/filepath"
	"strconv"
	"sync/atomic"
	"syscall"

	"github.com/muralto/cutline/internal/platform/durable"
	"github.com/muralto/cutline/internal/platform/filesystem"
)

// The ballast is a directory of empty files, named 0, 1 and so on, with ballastFileBytes preallocated to each.
// It holds no data, so nothing is synced.
const (
	ballastName      = "ballast"
	ballastFileBytes = 2 << 20
)

// writeQuota limits all writes outside exemptDirectory to the space that was free without the ballast.
type writeQuota struct {
	exemptDirectory string
	remainingBytes  atomic.Int64
}

// ResizeBallast shrinks the ballast to targetBytes, or grows it as far as minFreeBytes stay free.
// It does nothing during RunWithBallast, or if the file system cannot preallocate.
func (v *Volume) ResizeBallast(targetBytes, minFreeBytes int64) error {
	return v.updateBallast(targetBytes, minFreeBytes, true)
}

// ExtendBallast is ResizeBallast, but never shrinks the ballast.
func (v *Volume) ExtendBallast(targetBytes, minFreeBytes int64) error {
	return v.updateBallast(targetBytes, minFreeBytes, false)
}

func (v *Volume) updateBallast(targetBytes, minFreeBytes int64, mayShrink bool) error {
	if !v.ballastMutex.TryLock() {
		return nil
	}
	defer v.ballastMutex.Unlock()
	if err := v.loadBallast(); err != nil {
		return err
	}
	fileCount := int((targetBytes + ballastFileBytes - 1) / ballastFileBytes)
	if !mayShrink {
		fileCount = max(fileCount, v.ballastFileCount)
	}
	return errors.Join(v.shrinkBallast(fileCount), v.growBallast(fileCount, minFreeBytes))
}

// RunWithBallast runs task while only the files in directory may use the space of the ballast. task must
// free at least as much space as it keeps. Calls are serialized, and must not be nested.
func (v *Volume) RunWithBallast(directory string, task func() error) error {
	v.ballastMutex.Lock()
	defer v.ballastMutex.Unlock()
	usage, err := v.GetDiskUsage(v.path)
	if err = errors.Join(err, v.loadBallast()); err != nil {
		return err
	}
	quota := &writeQuota{exemptDirectory: filepath.Clean(directory)}
	quota.remainingBytes.Store(int64(usage.AvailableBytes))
	v.quota.Store(quota)
	defer v.quota.Store(nil)
	fileCount := v.ballastFileCount
	if err = v.shrinkBallast(0); err == nil {
		err = task()
	}
	// Readers and hard links delay the release of dropped files, so the space that was free stays free.
	// ResizeBallast repeats and reports a failed allocation.
	_ = v.growBallast(fileCount, max(0, quota.remainingBytes.Load()-ballastFileBytes))
	return err
}

// loadBallast counts the files of an earlier process. A crash or a copy may have left one without its space. It counts
// even if it gets none now, because the space of the later files could otherwise never be released.
func (v *Volume) loadBallast() error {
	for !v.isBallastLoaded {
		_, err := v.Stat(v.getBallastPath(v.ballastFileCount))
		if errors.Is(err, fs.ErrNotExist) {
			v.isBallastLoaded = true
		} else if err != nil {
			return err
		} else if err = v.addBallastFile(); isAllocationRefused(err) {
			v.ballastFileCount++
		} else if err != nil {
			return err
		}
	}
	return nil
}

func isAllocationRefused(err error) bool {
	return filesystem.IsNoSpace(err) || errors.Is(err, errors.ErrUnsupported)
}

func (v *Volume) getBallastPath(index int) string {
	return filepath.Join(v.path, ballastName, strconv.Itoa(index))
}

func (v *Volume) shrinkBallast(fileCount int) error {
	for ; v.ballastFileCount > fileCount; v.ballastFileCount-- {
		if err := v.RemoveAll(v.getBallastPath(v.ballastFileCount - 1)); err != nil {
			return err
		}
	}
	return nil
}

func (v *Volume) growBallast(fileCount int, minFreeBytes int64) error {
	for v.ballastFileCount < fileCount {
		usage, err := v.GetDiskUsage(v.path)
		if err != nil || usage.AvailableBytes < uint64(minFreeBytes+ballastFileBytes) {
			return err
		}
		if err := v.addBallastFile(); isAllocationRefused(err) {
			return nil
		} else if err != nil {
			return err
		}
	}
	return nil
}

func (v *Volume) addBallastFile() error {
	if err := durable.CreateDirectory(v.FS, v.getPath(ballastName)); err != nil {
		return err
	}
	file, err := v.FS.OpenReadWrite(v.getBallastPath(v.ballastFileCount))
	if err != nil {
		return err
	}
	if err = errors.Join(file.Preallocate(0, ballastFileBytes), file.Close()); err == nil {
		v.ballastFileCount++
	}
	return err
}

func (f *volumeFile) Write(data []byte) (int, error) {
	if err := f.chargeQuota(int64(len(data))); err != nil {
		return 0, err
	}
	return f.File.Write(data)
}

func (f *volumeFile) Preallocate(offset, length int64) error {
	if err := f.chargeQuota(length); err != nil {
		return err
	}
	return f.File.Preallocate(offset, length)
}

func (f *volumeFile) chargeQuota(size int64) error {
	quota := f.volume.quota.Load()
	if quota == nil || filepath.Dir(f.path) == quota.exemptDirectory || quota.remainingBytes.Add(-size) >= 0 {
		return nil
	}
	quota.remainingBytes.Add(size)
	return &fs.PathError{Op: "allocate", Path: f.path, Err: syscall.ENOSPC}
}
