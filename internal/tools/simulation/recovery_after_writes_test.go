package simulation

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/cell/namespace"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/tools/checker"
)

// TestRecoveriesJustAfterWrites cuts the power of a region just after the response to a transfer or an etcd write, and
// recovers its cells from the one disk that returns. That disk was in every majority, so each acknowledged write must
// keep its result, although the last ones are in the lost interval, which the checker otherwise excuses.
func TestRecoveriesJustAfterWrites(t *testing.T) {
	options := recoveryOptions
	options.seedCount, options.meanDelay = 4, 150*time.Millisecond
	runSeeds(t, options, func(s *scenario) {
		s.StartTxnLoad()
		s.StartRowsLoad()
		s.StartNamespaceLoad()
		s.StartTransferLoad()
		s.StartRangeQueryLoad()
		s.StartRetentionLoad()
		target := &namespace.Target{Prefix: keyspace.BuildNamespacePrefix("r00", 2), QuotaBytes: 1 << 20, CreatedAt: s.GetTrueTime()}
		s.recoverJustAfterEtcdPut(target)
		for range 3 {
			s.recoverJustAfterTransfer()
		}
		s.Finish(0)
		withoutLosses := &checker.History{Operations: s.History.Operations, Cuts: s.History.Cuts, Ledgers: s.History.Ledgers}
		report := checker.Verify(withoutLosses, checker.Options{})
		s.require(report.ViolationCount == 0, "the history does not pass without its lost intervals:\n%s", report)
	})
}

// recoverJustAfter loses two disks of the region of key, a random short time after awaitWrite has returned.
func (s *scenario) recoverJustAfter(key []byte, awaitWrite func(source *Node)) {
	members := s.ListReplicaNodes(s.FindCell(key).ID)
	s.random.Shuffle(len(members), func(left, right int) { members[left], members[right] = members[right], members[left] })
	source, lostNodes := members[0], members[1:]
	lostNodes[0].Kill()
	s.Scheduler.RunFor(failoverTimeout + chooseDuration(s.random, 0, time.Second))
	awaitWrite(source)
	s.Scheduler.RunFor(chooseDuration(s.random, 0, chooseElement(s.random, []time.Duration{100 * time.Microsecond, 3 * time.Millisecond})))
	restartSource := cutPower([]*Node{source})
	replaceDisks(lostNodes...)
	restartSource()
	s.RecoverGroups(newPrefixRecovery(""), excludeNodes(s.Nodes, members...)...)
	s.WaitUntil(2*RecoveryTimeout, "the cells have three voters", s.IsHealthy)
}

func (s *scenario) recoverJustAfterTransfer() {
	s.WaitUntil(RecoveryTimeout, "a ledger exists", func() bool { return len(s.History.Ledgers) > 0 })
	s.recoverJustAfter([]byte(s.History.Ledgers[0].Accounts[0]), func(*Node) {
		operationCount := len(s.History.Operations)
		s.stepUntil(RecoveryTimeout, "a transfer is acknowledged", func() bool {
			return slices.ContainsFunc(s.History.Operations[operationCount:], func(part *checker.Operation) bool {
				return part.IsCrossCell && (part.Kind == checker.KindPut || part.Kind == checker.KindIncrement) && isAcknowledgedWrite(part)
			})
		})
	})
}

// recoverJustAfterEtcdPut compares only values, because the recovery may give the key a new revision.
func (s *scenario) recoverJustAfterEtcdPut(target *namespace.Target) {
	// swapValue returns the rows before the put.
	swapValue := func(gateway *Node, value []byte) []*mvccpb.KeyValue {
		put := &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte("key"), Value: value}}}
		request := namespace.Request{Kind: namespace.KindTxn, Txn: &pb.TxnRequest{Success: []*pb.RequestOp{newRangeOperation(0), put}}}
		response, err := namespace.DecodeResponse(Await(s.Cluster, func(done func(*cutlinev1.Result)) {
			startUnrecorded(gateway, request.BuildOperation(target), RecoveryTimeout, done)
		}))
		s.require(err == nil && response.Status == namespace.StatusOK, "an etcd put has the response %+v and the error %v", response, err)
		return response.Results[0].Page.DecodeRows()
	}
	var value []byte
	s.recoverJustAfter(target.Prefix, func(source *Node) {
		for index := range 1 + s.random.IntN(4) {
			value = fmt.Append(nil, "value-", index)
			swapValue(source, value)
		}
	})
	rows := swapValue(s.Nodes[0], nil)
	s.require(len(rows) == 1 && bytes.Equal(rows[0].Value, value), "the source has not kept the etcd put of %q: the rows are %v", value, rows)
}
