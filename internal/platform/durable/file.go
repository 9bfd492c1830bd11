// Package durable creates directories and replaces small checksummed files so
// that a crash leaves either the old or the new state.
package durable

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"sync"

	"github.com/muralto/cutline/internal/platform/codec"
	"github.com/muralto/cutline/internal/platform/filesystem"
)

var bufferPool = sync.Pool{New: func() any { return new([]byte) }}

// WriteFile atomically replaces path with payload, sealed with version.
func WriteFile(fileSystem filesystem.FS, path string, version byte, payload []byte) error {
	return WriteEncoded(fileSystem, path, version, func(buffer []byte) []byte { return append(buffer, payload...) })
}

// WriteEncoded is WriteFile for the payload that appendPayload appends to its argument, which it must not retain.
func WriteEncoded(fileSystem filesystem.FS, path string, version byte, appendPayload func([]byte) []byte) error {
	sealed := bufferPool.Get().(*[]byte)
	defer bufferPool.Put(sealed)
	*sealed = codec.AppendChecksum(appendPayload(append((*sealed)[:0], version)))
	temporaryPath := path + ".tmp"
	file, err := fileSystem.Create(temporaryPath)
	if err != nil {
		return err
	}
	if _, err = file.Write(*sealed); err == nil {
		err = file.Sync()
	}
	if err = errors.Join(err, file.Close()); err != nil {
		return fmt.Errorf("write %s: %w", temporaryPath, err)
	}
	if err := fileSystem.Rename(temporaryPath, path); err != nil {
		return err
	}
	return SyncDirectory(fileSystem, filepath.Dir(path))
}

// ReadFile returns the payload that WriteFile stored. Its error wraps
// fs.ErrNotExist, codec.ErrCorrupt or codec.ErrNewerFormat where they apply.
func ReadFile(fileSystem filesystem.FS, path string, version byte) ([]byte, error) {
	file, err := fileSystem.Open(path)
	if err != nil {
		return nil, err
	}
	content, err := io.ReadAll(file)
	if err = errors.Join(err, file.Close()); err == nil {
		content, err = codec.Unseal(version, content)
	}
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", path, err)
	}
	return content, nil
}

// SyncDirectory makes the entries of the directory at path durable.
func SyncDirectory(fileSystem filesystem.FS, path string) error {
	directory, err := fileSystem.OpenDirectory(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// CreateDirectory durably creates path and its missing parents.
func CreateDirectory(fileSystem filesystem.FS, path string) error {
	parent := filepath.Dir(path)
	if _, err := fileSystem.Stat(parent); errors.Is(err, fs.ErrNotExist) && parent != path {
		if err := CreateDirectory(fileSystem, parent); err != nil {
			return err
		}
	}
	if err := fileSystem.MkdirAll(path, 0o700); err != nil {
		return err
	}
	return SyncDirectory(fileSystem, parent)
}
