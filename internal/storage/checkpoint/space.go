package checkpoint

import (
	"errors"
	"fmt"
)

// ErrInsufficientSpace reports that a write was not started, because it would fill the disk and then fail.
var ErrInsufficientSpace = errors.New("insufficient disk space")

// CheckSpace returns an error that wraps ErrInsufficientSpace if fewer than requiredBytes are free.
// It returns nil if the measurement fails.
func (s *Store) CheckSpace(requiredBytes int64) error {
	usage, err := s.fs.GetDiskUsage(s.path)
	if err == nil && uint64(requiredBytes) > usage.AvailableBytes {
		return fmt.Errorf("%w: %s needs %d bytes, and %d are free", ErrInsufficientSpace, s.path, requiredBytes, usage.AvailableBytes)
	}
	return nil
}
