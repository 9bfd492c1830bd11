package environment

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path"
	"strings"
	"sync/atomic"
	"syscall"

	"github.com/muralto/cutline/internal/platform/filesystem"
)

// ErrCrashed is wrapped by all errors of a FileSystem whose process has ended.
var ErrCrashed = errors.New("simulated process has crashed")

// FileSystem is the view that one process has of a Disk. It implements filesystem.FS.
// After a crash all of its operations, and those of its files, fail without effect.
type FileSystem struct {
	disk *Disk
	// crashKind holds a CrashKind, or 0 while the process runs.
	crashKind atomic.Int32
	locked    map[*inode]bool
}

var _ filesystem.FS = (*FileSystem)(nil)

// HasCrashed reports whether the process has ended.
func (f *FileSystem) HasCrashed() bool { return f.crashKind.Load() != 0 }

// startOperation returns the error with which an operation must fail. The caller
// holds the mutex of the disk.
func (f *FileSystem) startOperation(operation Operation, name string) error {
	if f.HasCrashed() {
		return ErrCrashed
	}
	return f.disk.applyFaults(operation, name)
}

// runOperation calls perform with the mutex of the disk, unless a fault intervenes.
func (f *FileSystem) runOperation(operation Operation, action, name string, perform func() error) error {
	f.disk.mutex.Lock()
	defer f.disk.mutex.Unlock()
	err := f.startOperation(operation, name)
	if err == nil {
		err = perform()
	}
	return wrapError(action, name, err)
}

// lookUp calls inspect with the existing inode at name.
func (f *FileSystem) lookUp(action, name string, inspect func(node *inode) error) error {
	return f.runOperation(OperationLookup, action, name, func() error {
		node, err := f.disk.findInode(name)
		if err != nil {
			return err
		}
		return inspect(node)
	})
}

// changeEntry calls change with the entry for name.
func (f *FileSystem) changeEntry(action, name string, change func(target entry) error) error {
	return f.runOperation(OperationMetadata, action, name, func() error {
		target, err := f.disk.findEntry(name)
		if err != nil {
			return err
		}
		return change(target)
	})
}

func (f *FileSystem) openWritable(name string, replacesExisting bool) (opened filesystem.File, err error) {
	err = f.changeEntry("open", name, func(target entry) error {
		existing := target.getInode()
		if existing != nil && existing.isDirectory() {
			return syscall.EISDIR
		}
		if existing != nil && replacesExisting {
			// As in filesystem.System, removal and creation are separate operations.
			f.disk.setEntry(target, nil)
		}
		if target.getInode() == nil {
			f.disk.setEntry(target, f.disk.newFile())
		}
		opened = &file{fileSystem: f, node: target.getInode(), name: name, isWritable: true}
		return nil
	})
	return opened, err
}

// Create implements filesystem.FS.
func (f *FileSystem) Create(name string) (filesystem.File, error) {
	return f.openWritable(name, true)
}

// OpenReadWrite implements filesystem.FS.
func (f *FileSystem) OpenReadWrite(name string) (filesystem.File, error) {
	return f.openWritable(name, false)
}

// Open implements filesystem.FS.
func (f *FileSystem) Open(name string) (opened filesystem.File, err error) {
	err = f.lookUp("open", name, func(node *inode) error {
		opened = &file{fileSystem: f, node: node, name: name}
		return nil
	})
	return opened, err
}

// OpenDirect implements filesystem.FS. Writes are durable only after SyncData, and fail unless they are aligned.
func (f *FileSystem) OpenDirect(name string) (opened filesystem.File, err error) {
	err = f.lookUp("open", name, func(node *inode) error {
		opened = &file{fileSystem: f, node: node, name: name, isWritable: true, isDirect: true}
		return nil
	})
	return opened, err
}

// OpenDirectory implements filesystem.FS.
func (f *FileSystem) OpenDirectory(name string) (filesystem.File, error) { return f.Open(name) }

// Link implements filesystem.FS.
func (f *FileSystem) Link(oldName, newName string) error {
	return f.changeEntry("link", newName, func(target entry) error {
		if err := f.disk.applyFaults(OperationLookup, oldName); err != nil {
			return err
		}
		node, err := f.disk.findInode(oldName)
		switch {
		case err != nil:
			return err
		case node.isDirectory():
			return syscall.EPERM
		case target.getInode() != nil:
			return syscall.EEXIST
		}
		f.disk.setEntry(target, node)
		return nil
	})
}

// Remove implements filesystem.FS.
func (f *FileSystem) Remove(name string) error {
	return f.changeEntry("remove", name, func(target entry) error {
		switch node := target.getInode(); {
		case node == nil:
			return syscall.ENOENT
		case len(node.cached.entries) > 0:
			return syscall.ENOTEMPTY
		}
		f.disk.setEntry(target, nil)
		return nil
	})
}

// RemoveAll implements filesystem.FS. It removes one name at a time, so a crash may
// interrupt it.
func (f *FileSystem) RemoveAll(name string) error {
	children, err := f.List(name)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil && !errors.Is(err, syscall.ENOTDIR) {
		return err
	}
	for _, child := range children {
		if err := f.RemoveAll(path.Join(name, child)); err != nil {
			return err
		}
	}
	return f.Remove(name)
}

// Rename implements filesystem.FS. Like os.Rename, it never replaces a directory.
func (f *FileSystem) Rename(oldName, newName string) error {
	return f.changeEntry("rename to", newName, func(target entry) error {
		source, err := f.disk.findEntry(oldName)
		if err != nil {
			return err
		}
		switch node, replaced := source.getInode(), target.getInode(); {
		case node == nil:
			return syscall.ENOENT
		case replaced != nil && replaced.isDirectory():
			return syscall.EEXIST
		case replaced != nil && node.isDirectory():
			return syscall.ENOTDIR
		case strings.HasPrefix(normalizePath(newName), normalizePath(oldName)+"/"):
			return syscall.EINVAL
		case node != replaced:
			f.disk.changeEntries(entryChange{source, node, nil}, entryChange{target, replaced, node})
		}
		return nil
	})
}

// MkdirAll implements filesystem.FS.
func (f *FileSystem) MkdirAll(name string, _ os.FileMode) error {
	return f.runOperation(OperationMetadata, "mkdir", name, func() error {
		parent := f.disk.root
		for component := range strings.FieldsFuncSeq(normalizePath(name), func(r rune) bool { return r == '/' }) {
			target := entry{parent, component}
			if target.getInode() == nil {
				f.disk.setEntry(target, f.disk.newDirectory())
			}
			if parent = target.getInode(); !parent.isDirectory() {
				return syscall.ENOTDIR
			}
		}
		return nil
	})
}

// Lock locks the file at name. A crash releases the lock.
func (f *FileSystem) Lock(name string) (io.Closer, error) {
	opened, err := f.openWritable(name, false)
	if err != nil {
		return nil, err
	}
	lock := opened.(*file)
	f.disk.mutex.Lock()
	defer f.disk.mutex.Unlock()
	if f.locked[lock.node] {
		return nil, wrapError("lock", name, syscall.EAGAIN)
	}
	f.locked[lock.node], lock.holdsLock = true, true
	return lock, nil
}

// List implements filesystem.FS. The names are sorted.
func (f *FileSystem) List(name string) (names []string, err error) {
	err = f.lookUp("list", name, func(node *inode) error {
		if !node.isDirectory() {
			return syscall.ENOTDIR
		}
		names = node.listNames()
		return nil
	})
	return names, err
}

// Stat implements filesystem.FS.
func (f *FileSystem) Stat(name string) (info fs.FileInfo, err error) {
	err = f.lookUp("stat", name, func(node *inode) error {
		info = newFileInfo(name, node)
		return nil
	})
	return info, err
}

// GetDiskUsage implements filesystem.FS.
func (f *FileSystem) GetDiskUsage(name string) (usage filesystem.DiskUsage, err error) {
	err = f.lookUp("statfs", name, func(*inode) error {
		usage = filesystem.DiskUsage{
			AvailableBytes: uint64(f.disk.getAvailableBytes()),
			TotalBytes:     uint64(max(f.disk.capacityBytes, f.disk.usedBytes)),
			UsedBytes:      uint64(f.disk.usedBytes),
		}
		return nil
	})
	return usage, err
}

// GetFileIdentity is Disk.GetFileIdentity for a running process.
func (f *FileSystem) GetFileIdentity(name string) (string, error) {
	if _, err := f.Stat(name); err != nil {
		return "", err
	}
	return f.disk.GetFileIdentity(name)
}
