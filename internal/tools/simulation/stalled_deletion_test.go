package simulation

import (
	"fmt"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/cell/namespace"
)

// No flush succeeds, so the unflushed history of the steps reaches its limit, and their intent stays.
func TestKnownBugLargeEtcdDeletionStallsWithoutFreeBlock(t *testing.T) {
	const keyCount, keyBytes = 6000, 1000
	options := newClockOptions(1)
	options.Tuning.FlushBytes, options.Tuning.LogSegmentBytes, options.seedCount = 64<<10, 16<<20, 1
	runSeeds(t, options, func(base *scenario) {
		s := newNamespaceScenario(base, 1<<30)
		txn := new(pb.TxnRequest)
		for index := range keyCount {
			put := &pb.PutRequest{Key: fmt.Appendf(nil, "%0*d", keyBytes, index)}
			if txn.Success = append(txn.Success, &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: put}}); len(txn.Success) == 100 {
				s.executeRequest(&namespace.Request{Kind: namespace.KindTxn, Txn: txn})
				s.Scheduler.RunFor(200 * time.Millisecond)
				txn.Success = nil
			}
		}
		for _, member := range s.Nodes {
			member.SetDiskCapacity(0)
		}
		s.target.StepKeyCount = 100
		s.executeWrite(&pb.RequestOp{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: &pb.DeleteRangeRequest{Key: []byte{0}, RangeEnd: []byte{0}}}})
		s.require(s.describeAfter(30*time.Second).IsPending, "the deletion has ended, so the bug no longer shows")
		result := Await(s.Cluster, func(done func(*cutlinev1.Result)) {
			startUnrecorded(s.Nodes[0], (&namespace.Request{Kind: namespace.KindPurge}).BuildOperation(&s.target), time.Second, done)
		})
		s.require(strings.Contains(result.Error.GetMessage(), "unflushed history"), "a step has the error %v", result.Error)
		for _, member := range s.Nodes {
			member.ClearDiskFaults()
		}
		s.WaitUntil(time.Minute, "the deletion ends with free space", func() bool { return !s.describeAfter(time.Second).IsPending })
	})
}
