package namespace

import (
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"pgregory.net/rapid"
)

// Stored logs have the results of a comparison of all pairs.
func TestMayChangeKeyTwiceMatchesComparisonOfAllPairs(t *testing.T) {
	keys := rapid.SliceOfN(rapid.ByteRange(0, 2), 0, 2)
	rapid.Check(t, func(t *rapid.T) {
		operations := make([]*pb.RequestOp, rapid.IntRange(0, 5).Draw(t, "operationCount"))
		for index := range operations {
			key := keys.Draw(t, "key")
			operations[index] = &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: key}}}
			if rapid.Bool().Draw(t, "isDeletion") {
				deletion := &pb.DeleteRangeRequest{Key: key, RangeEnd: keys.Draw(t, "rangeEnd")}
				operations[index].Request = &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: deletion}
			}
		}
		expected := false
		for _, operation := range operations {
			for _, other := range operations {
				written := ConvertRange(other.GetRequestPut().GetKey(), nil)
				if deletion := other.GetRequestDeleteRange(); deletion != nil {
					written = ConvertRange(deletion.Key, deletion.RangeEnd)
				}
				expected = expected || operation != other && isPut(operation) && written.Contains(operation.GetRequestPut().Key)
			}
		}
		if actual := mayChangeKeyTwice(operations); actual != expected {
			t.Fatalf("the result is %v for %v", actual, operations)
		}
	})
}
