package cell

import (
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/model/lease"
)

func TestLocksDelayEachKindOfOperation(t *testing.T) {
	const key = "t/1/k"
	writeTxn, _ := client.Txn{Then: []client.Op{newPutOp("t/1/a"), newPutOp(key)}}.BuildOperation()
	readTxn, _ := client.Txn{Then: []client.Op{client.OpList(client.Prefix("t/1/"), 0)}}.BuildOperation()
	rows := cutlinev1.AppendBatchRow(cutlinev1.AppendBatchRow(nil, []byte("n"), nil, 0), []byte(key), nil, 0)
	operations := []*cutlinev1.Operation{
		{Type: get, Key: []byte(key)}, {Type: list, Key: []byte("t/")}, readTxn,
		{Type: put, Key: []byte(key)}, {Type: increment, Key: []byte(key)}, {Type: remove, Key: []byte(key)}, writeTxn,
		{Type: cutlinev1.OperationType_OPERATION_TYPE_DELETE_RANGE, Key: []byte("t/1/")},
		{Type: cutlinev1.OperationType_OPERATION_TYPE_WRITE_ROWS, Key: []byte("n"), Value: rows},
	}
	for _, holder := range []struct {
		operation   client.Op
		isExclusive bool
	}{
		{newPutOp(key), true}, {client.OpDeleteRange(client.Prefix("t/1/")), true},
		{client.OpGet(key), false}, {client.OpList(client.Prefix("t/1/"), 0), false},
	} {
		for _, template := range operations {
			h, operation := newStepHarness(t), template.CloneVT()
			h.putKey(key, "1")
			attempt := h.startRequest(client.Txn{Then: []client.Op{newPutOp("a")}, Else: []client.Op{holder.operation}}).prepareParts()
			h.part.restartCell()
			result := h.executeOperation(operation)
			mustWait := holder.isExclusive || operation.Type.IsWrite()
			h.require(result.Error.IsKeyLocked() == mustWait, "%v has the result %v under a lock with isExclusive %v", operation, result, holder.isExclusive)
			h.requireValue("n", "")
			h.require(h.putKey("t/2/k", "other").Error == nil, "a key outside the locks is refused")
			attempt.resolveParts(attempt.sendDecide())
			result = h.executeOperation(operation)
			h.require(result.Error == nil, "%v has the result %v after the release", operation, result)
		}
	}
}

func TestLocksEndPagesAndDeletions(t *testing.T) {
	h := newStepHarness(t)
	for _, key := range []string{"n", "t/1/a", "z"} {
		h.putKey(key, "1")
	}
	h.startTransfer("a", "t/1/b").prepareParts()
	page := h.executeOperation(&cutlinev1.Operation{Type: list, Key: []byte("m")})
	h.require(len(page.Rows) == 2 && string(page.NextKey) == "t/1/b", "the page is %v", page)
	deletion := h.executeOperation(&cutlinev1.Operation{Type: cutlinev1.OperationType_OPERATION_TYPE_DELETE_RANGE, Key: []byte("m")})
	h.require(string(deletion.NextKey) == "t/1/", "the deletion has the result %v", deletion)
	h.part.checkDeletions("n")
}

func TestLocksThatFollowEachOtherStarveNoRead(t *testing.T) {
	h := newStepHarness(t)
	h.putKey("z", "1")
	first := h.startTransfer("a", "x").prepareParts()
	firstRevision := h.part.cell.GetRevision()
	repeatRead := func(operationType cutlinev1.OperationType) *cutlinev1.Result {
		operation := &cutlinev1.Operation{Type: operationType, Key: []byte("x")}
		return h.part.cell.RepeatRead(operation, firstRevision, cutlinev1.PageBytes, new(ResultBuffer))
	}
	h.requireLocked(repeatRead(get))
	h.requireLocked(repeatRead(list))
	first.resolveParts(first.sendDecide())
	next := h.startTransfer("a", "x").prepareParts()
	h.putKey("z", "2")
	row, page := repeatRead(get), repeatRead(list)
	h.require(string(row.Row.GetValue()) == "1" && row.Revision == next.highestVote, "the get has the result %v", row)
	h.require(len(page.Rows) == 1 && page.Revision == next.highestVote && string(page.NextKey) == "x\x00", "the page is %v", page)
}

func TestLocksDelayExpiryAndLeaseRelease(t *testing.T) {
	h := newStepHarness(t)
	h.part.putKey("x", &cutlinev1.PutRequest{Value: []byte("1"), TtlMs: 1000}, 0)
	h.part.putKey("unlocked", &cutlinev1.PutRequest{TtlMs: 1000}, 0)
	h.part.putKey("y", &cutlinev1.PutRequest{Value: []byte("1"), Lease: 7}, h.part.now)
	attempt := h.startRequest(client.Txn{
		If:   []client.Condition{client.KeyExists("y")},
		Then: []client.Op{client.OpIncrement("a", 1), client.OpIncrement("x", 1), client.OpPut("z", nil, client.WithTTL(time.Second))},
	}).prepareParts()
	answer := attempt.sendDecide()
	h.part.expireAfter(3 * second / 2)
	h.part.checkDeletions("unlocked")
	dueSizes, _ := h.part.cell.ListDueBatchSizes(h.part.now, 1)
	h.require(len(dueSizes) == 0, "a leader would propose the expiry of a locked key")
	release := lease.Arguments{ID: 7, EndRevision: h.part.now}
	h.requireLocked(h.part.applyLeaseCommand(cutlinev1.OperationReleaseKeys, release))

	attempt.resolveParts(answer)
	h.requireValue("x", "2")
	h.part.applyLeaseCommand(cutlinev1.OperationReleaseKeys, release)
	h.part.checkDeletions("y")
	// The TTL of z runs from the Resolve.
	h.part.expireAfter(second)
	h.part.checkDeletions("x")
	h.part.expireAfter(second)
	h.part.checkDeletions("z")
}

func TestLocksLowerStartOfLostInterval(t *testing.T) {
	h := newStepHarness(t)
	attempt := h.startTransfer("a", "x").prepareParts()
	position := h.putKey("y", "later").Revision
	key, homeKey, _ := h.part.cell.FindUnresolvedKey(keyspace.Range{}, position)
	h.require(string(key) == "x" && string(homeKey) == "a", "the unresolved key is %q, with the home %q", key, homeKey)
	h.require(h.part.cell.GetResolvedRevision(keyspace.NewKeyRange([]byte("y"))) == position, "an unlocked key is unresolved")
	h.require(h.part.cell.Apply(EncodeLossEntry(position+second), h.part) == nil, "the loss entry failed")
	lost := h.part.cell.ListLostIntervals()[0]
	h.require(lost.After == attempt.highestVote, "the lost interval is %+v; expected a start at %d", lost, attempt.highestVote)
}
