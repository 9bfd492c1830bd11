package cell

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/muralto/cutline/internal/cell/namespace"
)

// readPage returns the page of request, and the number of rows that it has visited.
func (h *namespaceHarness) readPage(request *pb.RangeRequest) (_ namespace.Page, visitedCount int) {
	read := newEtcdTxn(&pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: request}})
	_, visitedCount = namespace.Read(namespaceRows{h.cell}, h.target.Prefix, read.BuildOperation(&h.target).Value)
	return h.execute(read).Results[0].Page, visitedCount
}

func TestNamespaceCountsRangeWithoutVisitingItsRows(t *testing.T) {
	const keyCount = 20_000
	h := newNamespaceHarness(t, 1<<30)
	for index := range keyCount {
		h.execute(newEtcdTxn(newEtcdPut(fmt.Sprint(index), "", 0)))
	}
	snapshot := h.describe().Revision
	deletedCount := h.execute(newEtcdTxn(newEtcdDelete("999"))).Results[0].DeletedCount
	for revision, expected := range map[int64]int64{snapshot: keyCount, 0: keyCount - deletedCount} {
		page, visitedCount := h.readPage(&pb.RangeRequest{Key: []byte{0}, RangeEnd: []byte{0}, Limit: 1, Revision: revision})
		if page.KeyCount != expected || page.Remainder != nil || visitedCount > keyCount/100 {
			t.Errorf("revision %d has the count %d after %d rows; expected %d", revision, page.KeyCount, visitedCount, expected)
		}
	}
}

// The deletions take several steps, so some counts run beside a pending write.
func TestNamespaceCountsMatchRowsAtEachRevision(t *testing.T) {
	h := newNamespaceHarness(t, 1<<30)
	h.target.StepKeyCount = 1
	random := rand.New(rand.NewPCG(1, 0))
	formatKey := func(index int) []byte { return fmt.Appendf(nil, "%03d", index) }
	for range 3000 {
		index := random.IntN(200)
		deletion := &pb.DeleteRangeRequest{Key: formatKey(index), RangeEnd: formatKey(index + 4)}
		switch {
		case h.describe().IsPending:
			h.execute(&namespace.Request{Kind: namespace.KindPurge})
		case random.IntN(4) == 0:
			h.execute(newEtcdTxn(&pb.RequestOp{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: deletion}}))
		default:
			h.execute(newEtcdTxn(newEtcdPut(string(formatKey(index)), "", 0)))
		}
		request := &pb.RangeRequest{
			Key: formatKey(random.IntN(100)), RangeEnd: formatKey(100 + random.IntN(110)),
			Revision: max(h.describe().Revision-random.Int64N(60), 1),
		}
		expected, _ := h.readPage(request)
		request.Limit = 1 + random.Int64N(3)
		if limited, _ := h.readPage(request); limited.KeyCount != expected.KeyCount {
			t.Fatalf("the range %v has the count %d; expected %d", request, limited.KeyCount, expected.KeyCount)
		}
	}
}

// Each acquisition of the lock service leaves the deletion of its own key under the name of the lock.
func TestCurrentNamespaceReadSkipsDeletedKeys(t *testing.T) {
	const keyCount, existingCount = 4000, 8
	h := newNamespaceHarness(t, 1<<30)
	for index := range keyCount {
		h.execute(newEtcdTxn(newEtcdPut(fmt.Sprintf("%04d", index), "v", 0)))
	}
	beforeDeletions := h.describe().Revision
	var expected []string
	for index := range keyCount {
		if key := fmt.Sprintf("%04d", index); index%(keyCount/existingCount) == 0 {
			expected = append(expected, key+"=v")
		} else {
			deletion := &pb.DeleteRangeRequest{Key: []byte(key)}
			h.execute(newEtcdTxn(&pb.RequestOp{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: deletion}}))
		}
	}
	request := &pb.RangeRequest{Key: []byte{0}, RangeEnd: []byte{0}}
	page, visitedCount := h.readPage(request)
	var actual []string
	for _, row := range page.DecodeRows() {
		actual = append(actual, fmt.Sprintf("%s=%s", row.Key, row.Value))
	}
	if !slices.Equal(actual, expected) || visitedCount > keyCount/100 {
		t.Errorf("the read has returned %v after %d rows; expected %v", actual, visitedCount, expected)
	}
	request.RangeEnd, request.Revision = []byte("1000"), beforeDeletions
	if page, _ := h.readPage(request); page.KeyCount != 1000 {
		t.Errorf("revision %d has %d keys; expected 1000", beforeDeletions, page.KeyCount)
	}
}
