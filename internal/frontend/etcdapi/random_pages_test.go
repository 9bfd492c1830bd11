package etcdapi

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/muralto/cutline/internal/cell/namespace"
)

// The keys of a pagedNamespace exceed one page of rows, and one page of the keys of a lease.
const pagedKeyCount, pagedKeyBytes = 800, 3000

// pagedNamespace is a namespace whose keys all have lease 1, with a model of its history.
type pagedNamespace struct {
	t       *testing.T
	service *Service
	random  *rand.Rand
	// states has the modification revision of each key, by the revision of the namespace.
	states   map[int64]map[string]int64
	revision int64
}

func formatPagedKey(index int) string { return fmt.Sprintf("%04d%*s", index, pagedKeyBytes, "") }

// toggleKeys deletes those of the keys with indexes that exist, and puts the others, in one transaction.
func (n *pagedNamespace) toggleKeys(indexes ...int) {
	state := maps.Clone(n.states[n.revision])
	n.revision++
	var operations []*pb.RequestOp
	for _, index := range indexes {
		if key := formatPagedKey(index); state[key] != 0 {
			delete(state, key)
			operations = append(operations, newDelete(key))
		} else {
			state[key] = n.revision
			operations = append(operations, newPut(key, nil, 1))
		}
	}
	n.states[n.revision] = state
	if actual := executeTxn(n.t, n.service, operations...).Header.Revision; actual != n.revision {
		n.t.Fatalf("a write has revision %d; expected %d", actual, n.revision)
	}
}

// checkRanges reads all keys in a transaction that changes nothing, although it may be a write.
func (n *pagedNamespace) checkRanges() {
	readAll := &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: []byte{0}, RangeEnd: []byte{0}}}}
	operations := []*pb.RequestOp{newDelete("absent"), readAll, readAll}[n.random.IntN(3):]
	response := executeTxn(n.t, n.service, operations...)
	for _, result := range response.Responses {
		actual := map[string]int64{}
		for _, row := range result.GetResponseRange().GetKvs() {
			actual[string(row.Key)] = row.ModRevision
		}
		if result.GetResponseRange() != nil && !maps.Equal(actual, n.states[response.Header.Revision]) {
			n.t.Fatalf("the %d rows of a range are not those of revision %d", len(actual), response.Header.Revision)
		}
	}
}

func (n *pagedNamespace) checkKeysOfLease() {
	response, err := n.service.LeaseTimeToLive(n.t.Context(), &pb.LeaseTimeToLiveRequest{ID: 1, Keys: true})
	if err != nil {
		n.t.Fatal(err)
	}
	expected := slices.Sorted(maps.Keys(n.states[response.Header.Revision]))
	if !slices.EqualFunc(response.Keys, expected, func(actual []byte, key string) bool { return string(actual) == key }) {
		n.t.Fatalf("the %d keys of the lease are not those of revision %d", len(response.Keys), response.Header.Revision)
	}
}

// Random writes precede the pages of each response, which must still show the revision of its header.
func TestPagesAmongRandomWrites(t *testing.T) {
	service, backend := newFakeService(t)
	n := &pagedNamespace{t, service, rand.New(rand.NewPCG(1, 0)), map[int64]map[string]int64{1: {}}, 1}
	grantLease(t, service, 1)
	for indexes := range slices.Chunk(n.random.Perm(pagedKeyCount), 100) {
		n.toggleKeys(indexes...)
	}
	writeCount := 0
	backend.intercept = func(kind namespace.Kind) error {
		if (kind == namespace.KindScan || kind == namespace.KindReadLease) && n.random.IntN(4) != 0 {
			writeCount++
			n.toggleKeys(n.random.Perm(pagedKeyCount)[:1+n.random.IntN(4)]...)
		}
		return nil
	}
	const roundCount = 12
	for range roundCount {
		n.checkRanges()
		n.checkKeysOfLease()
	}
	if writeCount < 2*roundCount {
		t.Fatalf("only %d writes have preceded a page in %d rounds", writeCount, roundCount)
	}
}
