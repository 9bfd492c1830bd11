package cell

import (
	"fmt"
	"testing"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/lease"
)

func TestReadsShowDeadlineThatOutageHasMoved(t *testing.T) {
	h := newExpiryHarness(t)
	h.putKey("a", &cutlinev1.PutRequest{TtlMs: 1000}, 0)
	h.expireAfter(30 * second)
	key := []byte("a")
	readKey := func(operation *cutlinev1.Operation) *cutlinev1.Result {
		return h.cell.Read(operation, cutlinev1.PageBytes, new(ResultBuffer))
	}
	read := &cutlinev1.TxnOperation{Kind: &cutlinev1.TxnOperation_Read{Read: &cutlinev1.TxnRead{Key: key}}}
	txn, _ := (&cutlinev1.TxnRequest{Success: []*cutlinev1.TxnOperation{read}}).BuildOperation()
	response, _ := readKey(txn).DecodeTxn()
	for _, row := range []*cutlinev1.Row{
		readKey(&cutlinev1.Operation{Type: cutlinev1.OperationType_OPERATION_TYPE_GET, Key: key}).Row,
		readKey(&cutlinev1.Operation{Type: cutlinev1.OperationType_OPERATION_TYPE_LIST, Key: key}).Rows[0],
		response.Results[0].Rows[0],
	} {
		if row.ExpiresAt != h.now+second {
			t.Errorf("the row is %v; expected expires_at %d", row, h.now+second)
		}
	}
}

func TestCommitDelaySurvivesRestart(t *testing.T) {
	h := newExpiryHarness(t)
	deadline := h.putKey("slow", &cutlinev1.PutRequest{TtlMs: 1000}, 0).Revision + second
	h.putKey("fast", &cutlinev1.PutRequest{TtlMs: 500}, 0)
	delays := lease.CommitDelays{{FirstDeadline: deadline, LastDeadline: deadline, Delay: second}}
	h.applyLeaseCommand(cutlinev1.OperationExpire, lease.Arguments{Time: h.now, CommitDelays: delays})
	h.restartCell()
	h.expireAfter(second + ExpiryDelay)
	h.checkDeletions("fast")
	h.expireAfter(second - 1)
	h.checkDeletions()
	h.expireAfter(1)
	h.checkDeletions("slow")
	if h.cell.expiry.getFormatVersion() >= strictStateFormatVersion {
		t.Fatalf("the delays %v remain", h.cell.expiry.commitDelays)
	}
}

func TestDelayedRecordBlocksNoLaterExpiry(t *testing.T) {
	for name, hasLeases := range map[string]bool{"keys": false, "leases": true} {
		// After the split, the delayed record is foreign and not yet purged.
		for _, hasSplit := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s/split=%v", name, hasSplit), func(t *testing.T) {
				h := newExpiryHarness(t)
				addRecord := func(id int64) (key string, revision int64) {
					if hasLeases {
						grant := lease.Arguments{ID: id, TTL: second}
						return string(lease.BuildKey(id)), h.applyLeaseCommand(cutlinev1.OperationGrantLease, grant).Revision
					}
					return fmt.Sprint(id), h.putKey(fmt.Sprint(id), &cutlinev1.PutRequest{TtlMs: 1000}, 0).Revision
				}
				delayedKey, revision := addRecord(2)
				dueKey, _ := addRecord(1)
				delays := lease.CommitDelays{{FirstDeadline: revision + second, LastDeadline: revision + second, Delay: second}}
				h.applyLeaseCommand(cutlinev1.OperationExpire, lease.Arguments{Time: h.now, CommitDelays: delays})
				if hasSplit {
					if _, _, err := h.cell.ApplySplit(encodeSplit(h.now, delayedKey)); err != nil {
						t.Fatal(err)
					}
				}
				h.expireAfter(second + 2*ExpiryDelay)
				h.checkDeletions(dueKey)
			})
		}
	}
}

// addMergedDelays delays 1,000 deadlines of the next 300 s by 2 s. Their merged ranges also hold other deadlines.
func (h *expiryHarness) addMergedDelays() {
	var delays lease.CommitDelays
	for index := range int64(1000) {
		deadline := h.now + index*3*second/10
		delays = delays.AddDelays(lease.CommitDelay{FirstDeadline: deadline, LastDeadline: deadline, Delay: 2 * second})
	}
	h.operation = newWrite(cutlinev1.OperationExpire, 100, "", string((&lease.Arguments{Time: h.now, CommitDelays: delays}).Encode()))
	encodedCommand := AppendCommand(nil, h.operation)
	EnableCheckedRules(encodedCommand)
	if err := h.cell.Apply(append(encodeEntry(h.now), encodedCommand...), h); err != nil {
		h.t.Fatal(err)
	}
}

func TestSlowCommitDelaysNoExpiryOfLaterKey(t *testing.T) {
	h := newExpiryHarness(t)
	h.putKey("slow", &cutlinev1.PutRequest{TtlMs: 900}, 0)
	h.addMergedDelays()
	h.putKey("later", &cutlinev1.PutRequest{TtlMs: 1000}, 0)
	h.restartCell()
	h.expireAfter(second + 2*ExpiryDelay)
	h.checkDeletions("later")
	h.expireAfter(3 * second / 2)
	h.checkDeletions()
	h.expireAfter(second / 2)
	h.checkDeletions("slow")
}

// Stored entries keep this result. TestEachRecordExpiresAfterItsOwnCommitDelay has that of new ones.
func TestLegacyExpireGivesKeyCommitDelayOfMergedRange(t *testing.T) {
	h := newExpiryHarness(t)
	h.putKey("earlier", &cutlinev1.PutRequest{TtlMs: 1000}, 0)
	h.addMergedDelays()
	h.expireAfter(second + 2*ExpiryDelay)
	h.checkDeletions()
	h.expireAfter(2 * second)
	h.checkDeletions("earlier")
}

func TestIncrementKeepsCommitDelay(t *testing.T) {
	h := newExpiryHarness(t)
	h.putKey("slow", &cutlinev1.PutRequest{Value: []byte("1"), TtlMs: 900}, 0)
	h.addMergedDelays()
	h.applyOperation(&cutlinev1.Operation{Type: cutlinev1.OperationType_OPERATION_TYPE_INCREMENT, Key: []byte("slow"), Delta: 1})
	h.expireAfter(3 * second / 2)
	h.expireAfter(3 * second / 2)
	h.checkDeletions()
	h.expireAfter(second / 2)
	h.checkDeletions("slow")
}
