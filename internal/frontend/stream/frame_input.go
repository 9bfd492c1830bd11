package stream

import (
	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/flow"
)

// inputUnitBytes is the unit to which unparsed input is rounded down, so that ordinary reads take no lock.
const inputUnitBytes = 64 << 10

// errInputExceedsShare is no refusal, for the reason of errStopping.
var errInputExceedsShare = cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN,
	"the incomplete frames of this client exceed its share of %d bytes; send large requests on fewer connections", flow.MaxClientBytes)

// frameInput accounts for the unparsed input of one connection. The first frame reserves its whole announced length, so it
// can always complete. A connection that waits for that reservation holds none of frameShare, which excludes a deadlock.
type frameInput struct {
	// excessShare holds the input outside a reserved frame, which is about one read.
	frameShare, excessShare *flow.Account
	frameBytes, excessBytes int
	// awaitedBytes is the size of the first frame while its reservation is refused, and otherwise 0.
	awaitedBytes int
}

// chargeUnparsed charges unparsedBytes, whose first frame has frameBytes once it is complete. It returns false if they
// exceed excessShare.
func (f *frameInput) chargeUnparsed(unparsedBytes, frameBytes int) bool {
	if unparsedBytes < inputUnitBytes {
		f.releaseAll()
		return true
	}
	f.awaitedBytes = frameBytes
	f.reserveFrame()
	return f.excessShare.ResizeReservation(&f.excessBytes, max(unparsedBytes-f.frameBytes, 0)/inputUnitBytes*inputUnitBytes)
}

// reserveFrame tries to reserve awaitedBytes, and returns whether the connection may be read.
func (f *frameInput) reserveFrame() bool {
	if f.awaitedBytes == 0 || f.frameShare.ResizeReservation(&f.frameBytes, f.awaitedBytes) {
		f.awaitedBytes = 0
		return true
	}
	f.frameShare.ResizeReservation(&f.frameBytes, 0)
	return false
}

// hasLargeFrame reports whether a frame holds or awaits a reservation.
func (f *frameInput) hasLargeFrame() bool { return f.frameBytes > 0 || f.awaitedBytes > 0 }

func (f *frameInput) releaseAll() {
	f.frameShare.ResizeReservation(&f.frameBytes, 0)
	f.excessShare.ResizeReservation(&f.excessBytes, 0)
	f.awaitedBytes = 0
}
