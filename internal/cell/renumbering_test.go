package cell

import (
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/muralto/cutline/internal/cell/namespace"
)

func newBoundedEtcdRange(maxCreateRevision int64) *namespace.Request {
	request := newEtcdRange(0)
	request.Txn.Success[0].GetRequestRange().MaxCreateRevision = maxCreateRevision
	return request
}

// recoverWithTail commits the revisions 2 and 3, and repeats 4 to 7 in a lost interval, each after delay.
func (h *namespaceHarness) recoverWithTail(delay time.Duration) (lostThrough int64) {
	h.hasCorrectedRules = true
	h.execute(newEtcdTxn(newEtcdPut("a", "committed", 0)))
	h.execute(newEtcdTxn(newEtcdPut("b", "committed", 0)))
	lostThrough = h.now + time.Hour.Microseconds()
	h.applyEntry(EncodeExactLossEntry(lostThrough, true))
	dependent := newEtcdTxn(newEtcdPut("c", "second", 0))
	dependent.Txn.Compare = []*pb.Compare{{Key: []byte("c"), Target: pb.Compare_MOD, TargetUnion: &pb.Compare_ModRevision{ModRevision: 4}}}
	tail := []*namespace.Request{
		newEtcdTxn(newEtcdPut("c", "first", 0)), newEtcdTxn(newEtcdPut("d", "tail", 0)), dependent, newEtcdTxn(newEtcdPut("b", "tail", 0)),
	}
	for _, request := range tail {
		h.now += delay.Microseconds()
		h.execute(request)
	}
	h.now = lostThrough + 1
	return lostThrough
}

func TestRecoveryRenumbersOnlyUncommittedEtcdRevisions(t *testing.T) {
	for _, delay := range []time.Duration{0, time.Minute} {
		h := newNamespaceHarness(t, 1<<20)
		lostThrough := h.recoverWithTail(delay)
		reopened := h.execute(&namespace.Request{Kind: namespace.KindPurge}).Revision
		rows := h.execute(newEtcdRange(reopened)).Results[0].Page.DecodeRows()
		a, b, c, d := rows[0], rows[1], rows[2], rows[3]
		if a.CreateRevision != 2 || a.ModRevision != 2 || b.CreateRevision != 3 || string(c.Value) != "second" || c.Version != 2 {
			t.Fatalf("the recovery has changed a committed revision or the outcome of a comparison: %v", rows)
		}
		ascending := []int64{lostThrough, c.CreateRevision, d.CreateRevision, c.ModRevision, b.ModRevision, reopened}
		for index := 1; index < len(ascending); index++ {
			if ascending[index-1] >= ascending[index] || d.CreateRevision != d.ModRevision {
				t.Fatalf("the revisions %v do not ascend; the rows are %v", ascending, rows)
			}
		}
	}
}

func TestEtcdRangeWithRenumberedUpperBoundIsCompacted(t *testing.T) {
	h := newNamespaceHarness(t, 1<<20)
	h.recoverWithTail(0)
	reopened := h.execute(&namespace.Request{Kind: namespace.KindPurge}).Revision
	h.requireStatus(namespace.StatusCompacted, newBoundedEtcdRange(4))
	h.requireStatus(namespace.StatusCompacted, newBoundedEtcdRange(7))
	h.execute(newBoundedEtcdRange(3))
	h.execute(newBoundedEtcdRange(reopened))
}

func TestReopeningOfEarlierFeatureLevelRenumbersNoKey(t *testing.T) {
	h := newNamespaceHarness(t, 1<<20)
	h.recoverWithTail(0)
	h.hasCorrectedRules = false
	h.execute(&namespace.Request{Kind: namespace.KindPurge})
	h.requireKeys(0, "a=committed@2 b=tail@7 c=second@6 d=tail@5")
}

// The source has the same log if the lost majority has acknowledged the put of d at revision 5.
func TestKnownBugRecoveryChangesRevisionOfKeptEtcdWrite(t *testing.T) {
	h := newNamespaceHarness(t, 1<<20)
	h.recoverWithTail(0)
	reopened := h.execute(&namespace.Request{Kind: namespace.KindPurge}).Revision
	if d := h.execute(newEtcdRange(reopened)).Results[0].Page.DecodeRows()[3]; string(d.Value) != "tail" || d.ModRevision == 5 {
		t.Fatalf("the kept key is %v; expected its value with another revision than 5", d)
	}
}
