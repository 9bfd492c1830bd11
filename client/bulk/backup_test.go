package bulk

import (
	"errors"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
)

func openTestDirectory(t *testing.T, path string) *backupDirectory {
	directory, err := openDirectory(t.Context(), path)
	requireNoError(t, err)
	return directory
}

func TestFailedBackupKeepsFilesOfAnotherOne(t *testing.T) {
	directory := openTestDirectory(t, t.TempDir())
	writeBackup := func() error {
		part := backupPart{directory: directory, finishedCount: new(atomic.Int64), maxContentBytes: targetFileBytes}
		part.content = cutlinev1.AppendBatchRow(nil, []byte("key"), nil, 5)
		manifest := new(Manifest)
		err := errors.Join(part.finishRow([]byte("key")), part.writeFile())
		part.addToManifest(manifest)
		if err = errors.Join(err, writeManifest(directory, manifest)); err != nil {
			directory.removeFiles(manifest.Files)
		}
		return err
	}
	requireNoError(t, writeBackup())
	if err := writeBackup(); !errors.Is(err, os.ErrExist) {
		t.Errorf("the error of the second backup is %v; expected os.ErrExist", err)
	}
	for _, name := range []string{"000000-000000.rows", manifestName, checksumName} {
		_, err := os.Stat(filepath.Join(directory.String(), name))
		requireNoError(t, err)
	}
}

func TestParentPathMustBeUTF8(t *testing.T) {
	parents := chain{{directory: openTestDirectory(t, "/backups/m\xe4rz")}}
	if _, err := parents.describeParent(openTestDirectory(t, "/backups/april")); !errors.Is(err, client.ErrInvalid) {
		t.Errorf("the error is %v; expected ErrInvalid", err)
	}
}
