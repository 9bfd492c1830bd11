package filesystem

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// macOS has no separate error for damaged metadata.
const errDamagedMetadata = unix.EIO

type remover struct{}

func (remover) removeFile(path string) error { return os.Remove(path) }

func getBlockBytes(status *unix.Statfs_t) uint64 { return uint64(status.Bsize) }

func (*systemFile) Preallocate(int64, int64) error { return errors.ErrUnsupported }

// SyncData uses F_FULLFSYNC, through package os, because no other call flushes the cache of the disk.
func (f *systemFile) SyncData() error { return f.Sync() }

func (*systemFile) StartWriteback(int64) error { return nil }

func (*systemFile) SetDirect(bool) {}

func (*systemFS) OpenDirect(path string) (File, error) { return openFile(path, os.O_WRONLY) }
