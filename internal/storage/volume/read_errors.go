package volume

import (
	"errors"
	"fmt"
	"time"

	"github.com/muralto/cutline/internal/platform/codec"
	"github.com/muralto/cutline/internal/platform/filesystem"
)

const (
	probeName = "probe"
	// A block is corrupt if readRetryCount retries fail, and a probe succeeds after each.
	readRetryCount = 3
	readRetryDelay = 100 * time.Millisecond
)

func (f *volumeFile) Read(buffer []byte) (int, error) {
	return f.readWithRetries(func() (int, error) { return f.File.Read(buffer) })
}

func (f *volumeFile) ReadAt(buffer []byte, offset int64) (int, error) {
	return f.readWithRetries(func() (int, error) { return f.File.ReadAt(buffer, offset) })
}

// readWithRetries wraps codec.ErrCorrupt around a media error that repeats while the volume serves other
// I/O. An outage of the whole volume stays an I/O error: it may affect all replicas, and damages no data.
func (f *volumeFile) readWithRetries(read func() (int, error)) (int, error) {
	for retryCount := 0; ; retryCount++ {
		size, err := read()
		if err == nil || !filesystem.IsMediaError(err) {
			return size, err
		}
		if retryCount > 0 && f.volume.runProbe() != nil {
			return size, err
		}
		if retryCount == readRetryCount {
			return size, fmt.Errorf("%w: %w", codec.ErrCorrupt, err)
		}
		if retryCount > 0 {
			time.Sleep(readRetryDelay)
		}
	}
}

// runProbe writes, syncs and reads a temporary file.
func (v *Volume) runProbe() error {
	v.probeMutex.Lock()
	defer v.probeMutex.Unlock()
	file, err := v.FS.Create(v.getPath(probeName))
	if err != nil {
		return err
	}
	block := make([]byte, filesystem.BlockBytes)
	_, writeErr := file.Write(block)
	syncErr := file.Sync()
	_, readErr := file.ReadAt(block, 0)
	return errors.Join(writeErr, syncErr, readErr, file.Close(), v.Remove(v.getPath(probeName)))
}
