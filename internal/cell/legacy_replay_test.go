package cell

import (
	"crypto/sha256"
	"fmt"
	"testing"
)

// Replicas of both releases apply the same log during an upgrade. This test has the same digest at v0.3.
func TestLeaseCommandsOfRelease03ReplayUnchanged(t *testing.T) {
	const expected = "f920813c6dc7ffc502a97ff703cb56d635453469737bdc641424326d965612b1"
	digest := sha256.New()
	for seed := range uint64(100) {
		h := newExpiryHarness(t)
		for step := range 400 {
			h.applyRandomLeaseCommand(seed)
			if key, hasSplit := randomLogSplitKeys[step]; hasSplit {
				if _, _, err := h.cell.ApplySplit(encodeSplit(h.now, key)); err != nil {
					t.Fatal(err)
				}
			}
			failure := h.result.GetError()
			_, _ = fmt.Fprintf(digest, "%d %d %d %s\n", h.result.GetCounter(), h.result.GetRow().GetValue(), int(failure.GetCode()), failure.GetMessage())
			digest.Write(h.cell.CaptureState().Encode())
		}
	}
	if actual := fmt.Sprintf("%x", digest.Sum(nil)); actual != expected {
		t.Errorf("the results and states have the digest %s, expected %s", actual, expected)
	}
}
