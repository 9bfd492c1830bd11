package heap

import (
	"runtime"
	"testing"

	"golang.org/x/sys/unix"
)

func getPeakResidentBytes(t *testing.T) int64 {
	var usage unix.Rusage
	if err := unix.Getrusage(unix.RUSAGE_SELF, &usage); err != nil {
		t.Fatal(err)
	}
	return usage.Maxrss << 10
}

var garbage []byte

// The reservation starts on the pages of a collected buffer, so the runtime would clear all of it for make.
func TestReservationTouchesNoPages(t *testing.T) {
	initialBytes := getPeakResidentBytes(t)
	garbage = make([]byte, 64<<20)
	garbage[0] = 1
	garbage = nil
	runtime.GC()
	reserveHugeHeap(hugeHeapBytes)
	if addedBytes := getPeakResidentBytes(t) - initialBytes; addedBytes > hugeHeapBytes/4 {
		t.Errorf("reserving %d bytes raised the peak resident size by %d", int64(hugeHeapBytes), addedBytes)
	}
}
