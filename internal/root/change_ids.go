package root

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/root/state"
)

// All attempts of a request with a cutlinev1.ChangeId share their state.Change.ID, and a PinChangeCount from before the
// first one. The root then treats them like the retries of one node, and applies at most one.

// validateChangeID accepts nil.
func validateChangeID(id *cutlinev1.ChangeId) *cutlinev1.Error {
	if id != nil && len(id.Random) != cutlinev1.RequestIDBytes {
		return newInvalid("change_id.random has %d bytes; it must have %d", len(id.Random), cutlinev1.RequestIDBytes)
	}
	return nil
}

// deriveRequestID depends on the author and the kind of change, so that no caller can obtain the result of another.
func deriveRequestID(change *state.Change, authorID uint32, id *cutlinev1.ChangeId) state.RequestID {
	sum := sha256.Sum256(fmt.Appendf(nil, "%d %t %t %x", authorID, change.Placement != nil, change.Access != nil, id.Random))
	return state.RequestID{binary.LittleEndian.Uint64(sum[:]), binary.LittleEndian.Uint64(sum[8:])}
}

// lowerChangeCount returns the encoded change prepared with a PinChangeCount of at most changeCount.
func lowerChangeCount(prepared []byte, changeCount uint64) ([]byte, *cutlinev1.Error) {
	change, err := state.DecodeChange(prepared)
	if err != nil {
		return nil, newUnavailable("%v", err)
	}
	change.PinChangeCount = min(change.PinChangeCount, changeCount)
	return change.Encode(), nil
}
