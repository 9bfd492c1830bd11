package bulk

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/platform/durable"
	"github.com/muralto/cutline/internal/platform/filesystem"
	"github.com/muralto/cutline/internal/platform/localpath"
	"github.com/muralto/cutline/internal/platform/objectstore"
)

// removalTimeout bounds the removal of the files of a failed backup.
const removalTimeout = time.Minute

// backupDirectory holds the files of one backup, on a file system or in a bucket, for one operation.
type backupDirectory struct {
	// ctx is that of the operation.
	ctx      context.Context
	location objectstore.Location
	store    objectstore.Store
}

// openDirectory accepts a local path, file:///PATH and s3://BUCKET/PREFIX. The directory need not exist.
func openDirectory(ctx context.Context, name string) (_ *backupDirectory, err error) {
	location := objectstore.Location{Path: name}
	if localpath.RejectURL(name) != nil {
		if location, err = objectstore.ParseURL(name); err != nil {
			return nil, newInvalidError("the backup directory is a URL or a remote path: %v", err)
		}
	}
	if location.Bucket == "" {
		if location.Path, err = resolvePath(location.Path); err != nil {
			return nil, newInvalidError("%v", err)
		}
	}
	return openLocation(ctx, location)
}

func openLocation(ctx context.Context, location objectstore.Location) (*backupDirectory, error) {
	store, err := location.Open(ctx)
	if err != nil {
		return nil, newInvalidError("%v", err)
	}
	return &backupDirectory{ctx: ctx, location: location, store: store}, nil
}

// resolvePath returns an absolute path without symbolic links, in which ".." means the same to package
// filepath as to the file system. filepath.Abs would remove each ".." before the links are resolved.
// The last elements of path need not exist.
func resolvePath(path string) (string, error) {
	if path == "" {
		return "", errors.New("the path of the backup directory is empty")
	}
	parent, name := filepath.Split(strings.TrimRight(path, string(filepath.Separator)))
	path, err := filepath.EvalSymlinks(path)
	if errors.Is(err, fs.ErrNotExist) && name != "" {
		parent, err = resolvePath(cmp.Or(parent, "."))
		return filepath.Join(parent, name), err
	}
	if err != nil || filepath.IsAbs(path) {
		return path, err
	}
	workingDirectory, err := os.Getwd()
	if err == nil {
		workingDirectory, err = filepath.EvalSymlinks(workingDirectory)
	}
	return filepath.Join(workingDirectory, path), err
}

func (d *backupDirectory) String() string {
	if d.location.Bucket == "" {
		return d.location.Path
	}
	return d.location.String()
}

// convertError returns the API error for err, a failure of a read of d, or nil. Only that of a bucket may be transient.
func (d *backupDirectory) convertError(err error) error {
	switch {
	case err == nil || d.ctx.Err() != nil:
		return err
	case d.location.Bucket != "" && errors.Is(err, objectstore.ErrUnavailable):
		return newError(cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE, "%v", err)
	}
	return newInvalidError("%v", err)
}

// volumeDirectoryNames are created by file systems and storage servers at the root of an empty volume.
var volumeDirectoryNames = []string{
	"lost+found", ".snapshot", ".snapshots", ".zfs", ".fseventsd", ".Spotlight-V100", ".Trashes",
	"System Volume Information", "$RECYCLE.BIN",
}

// prepareForBackup creates d, or checks that it is empty.
func (d *backupDirectory) prepareForBackup() error {
	const format = "directory %s is not empty: it holds %q; a backup needs a new or empty one"
	if d.location.Bucket != "" {
		objects, err := d.store.List(d.ctx, "", "", 1)
		if len(objects) > 0 {
			err = fmt.Errorf(format, d, objects[0].Name)
		}
		return d.convertError(err)
	}
	if err := durable.CreateDirectory(filesystem.System, d.location.Path); err != nil {
		return d.convertError(err)
	}
	entries, err := os.ReadDir(d.location.Path)
	for _, entry := range entries {
		if !entry.IsDir() || !slices.Contains(volumeDirectoryNames, entry.Name()) {
			return newInvalidError(format, d, entry.Name())
		}
	}
	return d.convertError(err)
}

// createFile durably stores a file, and fails if that exists.
func (d *backupDirectory) createFile(name string, content []byte) error {
	return d.store.Create(d.ctx, name, content)
}

// removeFiles removes files, which this process has created. Any other file may belong to a concurrent backup.
func (d *backupDirectory) removeFiles(files []File) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(d.ctx), removalTimeout)
	defer cancel()
	for _, file := range files {
		_ = d.store.Delete(ctx, file.Name) // A file that remains is harmless without the checksum file.
	}
}
