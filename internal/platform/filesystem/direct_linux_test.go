package filesystem

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestDirectWritesAreSynchronousAndVisibleToCachedReads(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	requireNoError(t, os.WriteFile(path, make([]byte, 2*BlockBytes), fileMode))
	file, err := System.OpenDirect(path)
	requireNoError(t, err)
	flags, err := unix.FcntlInt(file.(*directFile).Fd(), unix.F_GETFL, 0)
	if err != nil || flags&unix.O_DSYNC == 0 {
		t.Errorf("the flags are %#x with error %v, expected O_DSYNC", flags, err)
	}
	data := append(NewAlignedBuffer(BlockBytes), bytes.Repeat([]byte{7}, BlockBytes)...)
	_, err = file.WriteAt(data, BlockBytes)
	requireNoError(t, errors.Join(err, file.SyncData(), file.Close()))
	content, err := os.ReadFile(path)
	if err != nil || !bytes.Equal(content, append(make([]byte, BlockBytes), data...)) {
		t.Fatalf("reading the file returns %d unexpected bytes and error %v", len(content), err)
	}
}
