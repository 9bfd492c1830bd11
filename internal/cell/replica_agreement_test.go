package cell

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/lease"
	"github.com/muralto/cutline/internal/model/record"
)

// randomLogSplitKeys holds the key of the split that follows each of some steps.
var randomLogSplitKeys = map[int]string{100: string(lease.BuildKey(5)), 200: "7", 300: "4"}

// applyRandomLeaseCommand applies a command that depends only on seed and h.now.
func (h *expiryHarness) applyRandomLeaseCommand(seed uint64) {
	random := rand.New(rand.NewPCG(seed, uint64(h.now)))
	h.now += 1 + random.Int64N(second/20)
	id, key, revision := 1+random.Int64N(8), fmt.Append(nil, random.IntN(10)), h.now-random.Int64N(second/4)
	arguments := lease.Arguments{ID: id, TTL: second, Key: key, Time: h.now, EndRevision: revision, LockRevision: revision}
	switch random.IntN(8) {
	case 0:
		h.putKey(string(key), &cutlinev1.PutRequest{TtlMs: 1 + random.Uint64N(500)}, 0)
	case 1, 2:
		txn := (&cutlinev1.PutRequest{Key: key, Lease: id}).BuildTxn()
		kept := &cutlinev1.TxnPut{Key: key, KeepExpiry: true}
		if random.IntN(4) == 0 {
			txn.Success[0].Kind = &cutlinev1.TxnOperation_Put{Put: kept}
		}
		txn.LeaseChecks = []*cutlinev1.LeaseCheck{{Lease: id, LiveRevision: revision, IsLock: true, AcceptsAnyCondition: random.IntN(2) == 0}}
		if check := txn.LeaseChecks[0]; check.AcceptsAnyCondition {
			check.TracksAllKeys, check.RejectsUntrackedKey = random.IntN(2) == 0, random.IntN(2) == 0
		}
		txn.Conditions = []*cutlinev1.TxnCondition{{Key: key, Comparison: cutlinev1.Comparison_COMPARISON_GREATER,
			Target: &cutlinev1.TxnCondition_Revision{Revision: -1}}}[:random.IntN(2)]
		encoded, _ := txn.MarshalVT()
		h.applyOperation(&cutlinev1.Operation{Type: cutlinev1.OperationType_OPERATION_TYPE_TXN, Key: key, Value: encoded})
	case 3:
		h.applyOperation(&cutlinev1.Operation{Type: remove, Key: key})
	case 4:
		h.applyLeaseCommand(cutlinev1.OperationGrantLease, arguments)
	case 5:
		arguments.Action = lease.Action(random.IntN(int(lease.LegacyActionRevokeTokens) + 1))
		arguments.Legacy.TracksLocks, arguments.Legacy.IsAcquisition, arguments.Legacy.HasUntrackedKey = random.IntN(2) == 0, random.IntN(2) == 0, random.IntN(4) == 0
		arguments.Legacy.IsTokenVerified, arguments.Legacy.TrackingRevision = random.IntN(2) == 0, revision
		var row record.Record
		h.cell.table.Find(key, &row)
		if random.IntN(2) == 0 && row.Expiry.Lease != 0 && h.cell.keys.Contains(key) {
			arguments.Action, arguments.ID, arguments.Legacy.TokenRevision = lease.LegacyActionVerifyToken, row.Expiry.Lease, row.Revision
		}
		operationTypes := []cutlinev1.OperationType{cutlinev1.OperationAttachToLease, cutlinev1.OperationReleaseKeys}
		if h.cell.HasExpiries() {
			h.applyLeaseCommand(operationTypes[random.IntN(2)], arguments)
		}
	default:
		if h.cell.HasExpiries() && random.IntN(4) == 0 {
			arguments.CommitDelays = lease.CommitDelays{{FirstDeadline: revision, LastDeadline: h.now, Delay: random.Int64N(second)}}
		}
		h.applyLeaseCommand(cutlinev1.OperationExpire, arguments)
	}
}

// applyRandomKeyedCommand is applyRandomLeaseCommand for the steps that open and close fences.
func (h *expiryHarness) applyRandomKeyedCommand(seed uint64) {
	random := rand.New(rand.NewPCG(seed, uint64(h.now)))
	h.now += 1 + random.Int64N(second/4)
	switch key := fmt.Sprint(random.IntN(10)); random.IntN(6) {
	case 0, 1:
		h.attachKey(key, holderID+random.Int64N(2))
	case 2, 3:
		h.applyFenceStep(lease.ActionOpenFence, key, h.cell.revision)
	case 4:
		h.applyFenceStep(lease.ActionCloseFences, key, h.now-random.Int64N(second))
	default:
		h.applyRandomLeaseCommand(seed)
	}
}

// One replica never purges what its splits give away, and the other restarts from its encoded state before each entry.
func TestLeaseStateDependsOnlyOnLog(t *testing.T) {
	for seed := range uint64(60) {
		running, restarted := newExpiryHarness(t), newExpiryHarness(t)
		for step := range 400 {
			restarted.restartCell()
			for _, h := range []*expiryHarness{running, restarted} {
				// Half of the logs have an upgrade.
				if seed%2 == 1 && step >= 5*int(seed) {
					h.applyRandomKeyedCommand(seed)
				} else {
					h.applyRandomLeaseCommand(seed)
				}
				if key, hasSplit := randomLogSplitKeys[step]; hasSplit {
					if _, _, err := h.cell.ApplySplit(encodeSplit(h.now, key)); err != nil {
						t.Fatal(err)
					}
				}
			}
			if !slices.Equal(running.deletions, restarted.deletions) || !proto.Equal(running.result, restarted.result) ||
				!bytes.Equal(running.cell.CaptureState().Encode(), restarted.cell.CaptureState().Encode()) {
				t.Fatalf("seed %d: the replicas differ at step %d, with the deletions %q and %q, and the results %v and %v",
					seed, step, running.deletions, restarted.deletions, running.result, restarted.result)
			}
		}
	}
}
