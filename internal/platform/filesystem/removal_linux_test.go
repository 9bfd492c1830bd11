package filesystem

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"
)

func TestRemoveFreesOnlyWhatNobodyElseCanRead(t *testing.T) {
	fileSystem, directory := new(systemFS), t.TempDir()
	content := bytes.Repeat([]byte{7}, 3*freeStepBytes)
	names := []string{"linked", "open", "unused"}
	for _, name := range names {
		file, err := fileSystem.Create(filepath.Join(directory, name))
		requireNoError(t, err)
		_, writeErr := file.Write(bytes.Clone(content))
		syncErr := file.StartWriteback(int64(len(content)))
		requireNoError(t, errors.Join(writeErr, syncErr, file.Close()))
	}
	requireNoError(t, os.Link(filepath.Join(directory, "linked"), filepath.Join(directory, "link")))
	reader, err := os.Open(filepath.Join(directory, "open"))
	requireNoError(t, err)
	defer func() { requireNoError(t, reader.Close()) }()
	for _, name := range names {
		requireNoError(t, fileSystem.Remove(filepath.Join(directory, name)))
		if err := fileSystem.Remove(filepath.Join(directory, name)); !errors.Is(err, fs.ErrNotExist) {
			t.Fatalf("the second removal of %s returned %v", name, err)
		}
	}
	for isFreeing := true; isFreeing; time.Sleep(freeStepPause) {
		fileSystem.remover.mutex.Lock()
		isFreeing = fileSystem.remover.unfreedBytes > 0
		fileSystem.remover.mutex.Unlock()
	}
	linkedContent, linkErr := os.ReadFile(filepath.Join(directory, "link"))
	openContent, readErr := io.ReadAll(reader)
	if requireNoError(t, errors.Join(linkErr, readErr)); !bytes.Equal(linkedContent, content) || !bytes.Equal(openContent, content) {
		t.Fatalf("the link has %d bytes and the open file %d; expected %d", len(linkedContent), len(openContent), len(content))
	}
}
