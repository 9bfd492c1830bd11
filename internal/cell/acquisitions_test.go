package cell

import (
	"fmt"
	"runtime"
	"testing"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/lease"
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
