package cell

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"testing"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/lease"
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

// Only release 0.5 sends these actions, after a recovery. This test has the same digest at v0.5.
func TestRecoveredLeaseCommandsOfRelease05ReplayUnchanged(t *testing.T) {
	t.Parallel()
	const expected = "4b61f4767d025b6d40561740cc9690b481ac93776b49139dc718fb03d3299982"
	commands := []struct {
		operationType cutlinev1.OperationType
		action        lease.Action
	}{
		{cutlinev1.OperationGrantLease, lease.ActionDefault},
		{cutlinev1.OperationRenewLease, lease.ActionDefault},
		{cutlinev1.OperationRenewLease, lease.ActionConfirmRenewal},
		{cutlinev1.OperationRemoveLease, lease.ActionRepeatEnd},
		{cutlinev1.OperationRemoveLease, lease.ActionMarkMissingKeys},
	}
	digest := sha256.New()
	for seed := range uint64(20) {
		h, random := newExpiryHarness(t), rand.New(rand.NewPCG(seed, 0))
		h.hasCorrectedRules = true
		for step := range 200 {
			if step%40 == 39 {
				h.now += second / 10
				if err := h.cell.Apply(EncodeLossEntry(h.now), h); err != nil {
					t.Fatal(err)
				}
			}
			h.now += 1 + random.Int64N(second/20)
			selected := commands[random.IntN(len(commands))]
			result := h.applyLeaseCommand(selected.operationType, lease.Arguments{
				ID: 1 + random.Int64N(8), TTL: 60 * second, Action: selected.action, EndRevision: h.now - random.Int64N(2*second),
			})
			_, _ = fmt.Fprintln(digest, result.GetCounter(), int(result.GetError().GetCode()))
			for row := range h.cell.table.Scan(h.cell.keys) {
				_, _ = fmt.Fprintf(digest, "%d %d %d\n", row.Key, row.Value, row.Revision)
			}
		}
	}
	if actual := fmt.Sprintf("%x", digest.Sum(nil)); actual != expected {
		t.Errorf("the results and rows have the digest %s, expected %s", actual, expected)
	}
}
