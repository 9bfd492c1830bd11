package cell

import (
	"fmt"
	"runtime"
	"testing"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/lease"
	"github.com/muralto/cutline/internal/platform/codec"
)

func TestVerificationAllocatesIndependentlyOfLockCount(t *testing.T) {
	const lockCount, maxBytesPerLock = 4000, 16 << 10
	h, check := newExpiryHarness(t), &cutlinev1.LeaseCheck{Lease: 7, LiveRevision: 1}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	for index := range lockCount {
		key := fmt.Sprint("lock", index)
		h.putKey(key, &cutlinev1.PutRequest{Lease: check.Lease}, check.LiveRevision)
		h.cell.recordAcquisition(check, []string{key})
		if counter := h.cell.verifyAcquisition(check.Lease, h.cell.revision, 0); counter != lease.TokenVerified {
			t.Fatalf("the verification of %q has the counter %d, expected %d", key, counter, lease.TokenVerified)
		}
	}
	runtime.ReadMemStats(&after)
	if bytesPerLock := (after.TotalAlloc - before.TotalAlloc) / lockCount; bytesPerLock > maxBytesPerLock {
		t.Errorf("each of %d locks has allocated %d bytes, expected at most %d", lockCount, bytesPerLock, maxBytesPerLock)
	}
}

func TestMemoryOfCellIncludesAcquisitionsOfDeletedKeys(t *testing.T) {
	h, check := newExpiryHarness(t), &cutlinev1.LeaseCheck{Lease: 7, LiveRevision: 1}
	initialBytes := h.cell.GetMemoryBytes()
	for index := range retainedKeyCount {
		h.cell.recordAcquisition(check, []string{fmt.Sprintf("%0*d", cutlinev1.MaxKeyBytes, index)})
	}
	addedBytes, table := h.cell.GetMemoryBytes()-initialBytes, &h.cell.expiry.acquisitions
	if expected := int64(retainedKeyCount * cutlinev1.MaxKeyBytes); addedBytes < expected {
		t.Errorf("the acquisitions have added %d bytes, expected at least %d", addedBytes, expected)
	}
	for _, copied := range []acquisitionTable{table.cloneTable(), readAcquisitionTable(codec.NewReader(table.appendEncoding(nil)))} {
		if copied.memoryBytes != addedBytes {
			t.Errorf("a copy has %d bytes, expected %d", copied.memoryBytes, addedBytes)
		}
	}
	if table.releaseLease(check.Lease, check.LiveRevision+1); h.cell.GetMemoryBytes() != initialBytes {
		t.Errorf("the cell has %d bytes after the end of the lease, expected %d", h.cell.GetMemoryBytes(), initialBytes)
	}
}
