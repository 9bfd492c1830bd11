package filesystem

import (
	"bytes"
	"errors"
	"math"
	"os"
	"path/filepath"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func createDirectFile(t *testing.T) (file File, path string) {
	path = filepath.Join(t.TempDir(), "file")
	requireNoError(t, os.WriteFile(path, make([]byte, 2*BlockBytes), fileMode))
	file, err := System.OpenDirect(path)
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, file.Close()) })
	return file, path
}

func TestRingStructsHaveKernelSizes(t *testing.T) {
	actual := [...]uintptr{unsafe.Sizeof(ringParameters{}), unsafe.Sizeof(ringSubmission{}), unsafe.Sizeof(ringCompletion{})}
	if expected := [...]uintptr{120, 64, 16}; actual != expected {
		t.Fatalf("the sizes are %v, expected %v", actual, expected)
	}
}

func TestDirectFileIsSynchronousAndLocked(t *testing.T) {
	file, path := createDirectFile(t)
	flags, err := unix.FcntlInt(file.(*directFile).Fd(), unix.F_GETFL, 0)
	if err != nil || flags&unix.O_DSYNC == 0 {
		t.Errorf("the flags are %#x with error %v, expected O_DSYNC", flags, err)
	}
	other, err := os.Open(path)
	requireNoError(t, err)
	if err := unix.Flock(int(other.Fd()), unix.LOCK_EX|unix.LOCK_NB); !errors.Is(err, unix.EWOULDBLOCK) {
		t.Errorf("a second lock returns %v, expected EWOULDBLOCK", err)
	}
	requireNoError(t, other.Close())
}

func TestRingReportsSuccessAndFailure(t *testing.T) {
	file, path := createDirectFile(t)
	ring, err := NewRing()
	if err != nil {
		t.Skipf("io_uring is unavailable: %v", err)
	}
	defer func() { requireNoError(t, ring.Close()) }()
	data := append(NewAlignedBuffer(BlockBytes), bytes.Repeat([]byte{7}, BlockBytes)...)
	writeAndWait := func(offset int64) error {
		if !ring.StartWrite(file, data, offset) {
			t.Skip("the temporary directory does not support O_DIRECT")
		}
		for {
			// A signal may end the wait early.
			_, _ = unix.Poll([]unix.PollFd{{Fd: int32(ring.GetDescriptor()), Events: unix.POLLIN}}, -1)
			if hasEnded, err := ring.TakeResult(); hasEnded {
				return err
			}
		}
	}
	for range 3 {
		requireNoError(t, writeAndWait(BlockBytes))
		if err := writeAndWait(math.MaxInt64 - BlockBytes + 1); err == nil {
			t.Fatal("a write beyond the largest offset succeeds")
		}
	}
	content, err := os.ReadFile(path)
	if err != nil || !bytes.Equal(content, append(make([]byte, BlockBytes), data...)) {
		t.Fatalf("reading the file returns %d unexpected bytes and error %v", len(content), err)
	}
}
