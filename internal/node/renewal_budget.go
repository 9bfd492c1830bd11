package node

import (
	"sync/atomic"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

const (
	// renewalBytes is about the size of one renewal in the history.
	renewalBytes = 64
	// Renewals count as a cause of lost space once they have written 1/renewalReserveDivisor of the reserve below it.
	// An unbatched renewal also takes a sector of the WAL, which is 8 times as much.
	renewalReserveDivisor = 32
)

// renewalBudget keeps lease renewals from using up the disk reserve. Few renewals are never refused,
// and neither are those for which collection frees as much as they write.
type renewalBudget struct {
	// acceptedCount is the number of renewals that this node has accepted since its disk fell below the reserve.
	acceptedCount atomic.Int64
	// minFreeBytes is half of the space that was free when acceptedCount became significant, or 0. It belongs to diskLoop.
	minFreeBytes int64
	refusal      atomic.Pointer[cutlinev1.Error]
}

// admitRenewals implements replica.Config.AdmitRenewals.
func (b *renewalBudget) admitRenewals(count int) *cutlinev1.Error {
	refusal := b.refusal.Load()
	if refusal == nil {
		b.acceptedCount.Add(int64(count))
	}
	return refusal
}

func (b *renewalBudget) observeFreeSpace(freeBytes, reserveBytes int64, nodeName string) {
	if freeBytes >= reserveBytes {
		b.acceptedCount.Store(0)
		b.minFreeBytes = 0
	} else if b.minFreeBytes == 0 && b.acceptedCount.Load()*renewalBytes > reserveBytes/renewalReserveDivisor {
		b.minFreeBytes = freeBytes / 2
	}
	requiredBytes := b.minFreeBytes
	if b.refusal.Load() != nil {
		// A recycled WAL segment must not resume renewals, because the followers may have less space.
		requiredBytes *= 2
	}
	var refusal *cutlinev1.Error
	if freeBytes < requiredBytes {
		refusal = cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_NO_SPACE,
			"the disk of node %q is full: renewals and expiries are suspended until %d bytes are free", nodeName, requiredBytes)
	}
	b.refusal.Store(refusal)
}
