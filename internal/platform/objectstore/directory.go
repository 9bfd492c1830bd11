package objectstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/muralto/cutline/internal/platform/durable"
	"github.com/muralto/cutline/internal/platform/filesystem"
)

// directoryStore keeps each object in a file. A write fills a temporary file, whose name starts with a dot, and then
// gives it the name of the object. Several processes may share the directory.
type directoryStore struct{ location Location }

func (s *directoryStore) GetURL() string { return s.location.String() }

func (s *directoryStore) getPath(name string) string { return filepath.Join(s.location.Path, name) }

func (s *directoryStore) Put(_ context.Context, name string, content []byte) error {
	return classifyFileError(s.writeFile(name, content, os.Rename), ErrUnavailable)
}

func (s *directoryStore) Create(_ context.Context, name string, content []byte) error {
	return classifyFileError(s.writeFile(name, content, renameExclusively), ErrUnavailable)
}

func (s *directoryStore) writeFile(name string, content []byte, rename func(oldPath, newPath string) error) error {
	path := s.getPath(name)
	directory := filepath.Dir(path)
	file, err := os.CreateTemp(directory, ".partial-")
	if errors.Is(err, fs.ErrNotExist) {
		if err = durable.CreateDirectory(filesystem.System, directory); err == nil {
			file, err = os.CreateTemp(directory, ".partial-")
		}
	}
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	if err = cmp.Or(err, file.Sync(), file.Close()); err == nil {
		err = rename(file.Name(), path)
	}
	if err != nil {
		_ = os.Remove(file.Name()) // List omits a temporary file that remains.
		return err
	}
	// Another writer may have created an ancestor and not yet synced its name, so every ancestor is synced.
	for ; len(directory) > len(s.location.Path); directory = filepath.Dir(directory) {
		if err := durable.SyncDirectory(filesystem.System, directory); err != nil {
			return err
		}
	}
	return durable.SyncDirectory(filesystem.System, directory)
}

// renameExclusively fails with fs.ErrExist if newPath exists. On a file system without hard links, newPath is an empty
// file for a moment.
func renameExclusively(oldPath, newPath string) error {
	if err := os.Link(oldPath, newPath); err == nil {
		return os.Remove(oldPath)
	}
	placeholder, err := os.OpenFile(newPath, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	return cmp.Or(placeholder.Close(), os.Rename(oldPath, newPath))
}

func (s *directoryStore) Get(_ context.Context, name string, offset, maxBytes int64) ([]byte, error) {
	file, err := os.Open(s.getPath(name))
	if err != nil {
		return nil, classifyFileError(err, ErrNotFound)
	}
	defer file.Close() //nolint:errcheck // The file is only read.
	information, err := file.Stat()
	if err != nil {
		return nil, classifyFileError(err, ErrNotFound)
	}
	content := make([]byte, max(0, min(maxBytes, information.Size()-offset)))
	byteCount, err := file.ReadAt(content, offset)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, classifyFileError(err, ErrNotFound)
	}
	return content[:byteCount], nil
}

func (s *directoryStore) List(_ context.Context, prefix, startAfter string, limit int) ([]Object, error) {
	objects, err := s.appendObjects(nil, getDirectory(prefix), prefix, startAfter, limit)
	return objects, classifyFileError(err, ErrUnavailable)
}

// appendObjects lists the objects below directory, which is empty or ends with a slash.
func (s *directoryStore) appendObjects(objects []Object, directory, prefix, startAfter string, limit int) ([]Object, error) {
	entries, err := os.ReadDir(s.getPath(directory))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	var names []string
	for _, entry := range entries {
		name := directory + entry.Name()
		if entry.IsDir() {
			name += "/"
		}
		isInRange := name > startAfter || entry.IsDir() && strings.HasPrefix(startAfter, name)
		if isInRange && strings.HasPrefix(name, prefix) && entry.Name()[0] != '.' && name != "lost+found/" {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	for _, name := range names {
		if len(objects) == limit {
			break
		}
		if strings.HasSuffix(name, "/") {
			if objects, err = s.appendObjects(objects, name, prefix, startAfter, limit); err != nil {
				return nil, err
			}
		} else if information, err := os.Stat(s.getPath(name)); err == nil {
			objects = append(objects, Object{Name: name, SizeBytes: information.Size()})
		} else if !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	return objects, nil
}

func (s *directoryStore) Delete(_ context.Context, name string) error {
	if err := os.Remove(s.getPath(name)); !errors.Is(err, fs.ErrNotExist) {
		return classifyFileError(err, ErrUnavailable)
	}
	return nil
}

// classifyFileError wraps err in one of the errors of the package. notExistClass is the one for a missing path.
func classifyFileError(err, notExistClass error) error {
	class := ErrUnavailable
	switch {
	case err == nil:
		return nil
	case errors.Is(err, fs.ErrNotExist):
		class = notExistClass
	case errors.Is(err, fs.ErrExist):
		class = ErrExists
	case errors.Is(err, fs.ErrPermission):
		class = ErrAccessDenied
	case filesystem.IsNoSpace(err):
		class = ErrFull
	}
	return fmt.Errorf("%w (%w)", class, cmp.Or(errors.Unwrap(err), err))
}
