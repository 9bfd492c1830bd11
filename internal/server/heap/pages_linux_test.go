package heap

import (
	"bytes"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"
)

func TestMappingKeepsContent(t *testing.T) {
	memory, err := unix.Mmap(-1, 0, 5*mebibyte, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = unix.Munmap(memory) }()
	expected := make([]byte, len(memory))
	memory[3*mebibyte], expected[3*mebibyte] = 7, 7
	mapPages(addressRange{uintptr(unsafe.Pointer(&memory[0])), uintptr(len(memory))})
	if !bytes.Equal(memory, expected) {
		t.Fatal("mapping has changed the content")
	}
}
