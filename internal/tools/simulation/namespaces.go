package simulation

import (
	"fmt"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/cell/namespace"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/tools/checker"
)

const (
	namespaceKeyCount   = 4
	namespaceLeaseCount = 2
)

// namespaceClient sends the requests that the etcd API builds.
type namespaceClient struct {
	*Client
	target *namespace.Target
	// revision is that of the last response, and eventsThrough that of the last event.
	revision, eventsThrough int64
	// isDiscontinued is set if the last response has shown a recovery, after which the etcd API sends a purge.
	isDiscontinued bool
	// isPending is that of the last response.
	isPending bool
}

// StartNamespaceLoad adds a client of one etcd namespace in every region to the load of StartLoad. The quota is so
// small that writes purge the history, and each deletion of several keys takes several steps.
func (c *Cluster) StartNamespaceLoad() {
	target := &namespace.Target{
		Prefix: keyspace.BuildNamespacePrefix("r00", 1), QuotaBytes: 8 << 10, CreatedAt: c.GetTrueTime(), StepKeyCount: 1,
	}
	for regionIndex := range c.config.RegionCount {
		client := &namespaceClient{
			Client: c.NewClient(fmt.Sprintf("etcd-%d", regionIndex), c.ListRegionNodes(regionIndex)...),
			target: target, revision: 1, eventsThrough: 1,
		}
		c.workload.runClient(client.Client, client.sendRequest)
	}
}

func newRangeOperation(revision int64) *pb.RequestOp {
	request := &pb.RangeRequest{Key: []byte{0}, RangeEnd: []byte{0}, Revision: revision}
	return &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: request}}
}

func (n *namespaceClient) chooseKey() []byte {
	return fmt.Append(nil, n.random.IntN(namespaceKeyCount))
}

// newWrite returns a transaction that reads all keys before and after write.
func (n *namespaceClient) newWrite(write *pb.RequestOp) *namespace.Request {
	request := &pb.TxnRequest{Success: []*pb.RequestOp{newRangeOperation(0), write, newRangeOperation(0)}}
	if n.random.IntN(3) == 0 {
		unchanged := &pb.Compare_ModRevision{ModRevision: n.revision + 1}
		request.Compare = []*pb.Compare{{Key: n.chooseKey(), Target: pb.Compare_MOD, Result: pb.Compare_LESS, TargetUnion: unchanged}}
		request.Failure = []*pb.RequestOp{newRangeOperation(0)}
	}
	return &namespace.Request{Kind: namespace.KindTxn, Txn: request}
}

func (n *namespaceClient) chooseRequest(call *checker.NamespaceCall) *namespace.Request {
	leases := []namespace.Lease{{ID: 1 + n.random.Int64N(namespaceLeaseCount), TTL: 2}}
	recentRevision := max(1, n.revision-n.random.Int64N(20))
	switch percentile := n.random.IntN(100); {
	case n.isDiscontinued || n.isPending && percentile%2 == 0:
		return &namespace.Request{Kind: namespace.KindPurge}
	case percentile < 35:
		put := &pb.PutRequest{Key: n.chooseKey(), Value: n.newValue(), Lease: leases[0].ID * int64(n.random.IntN(2))}
		call.Value = checker.ByteString(put.Value)
		return n.newWrite(&pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: put}})
	case percentile < 42:
		deletion := &pb.DeleteRangeRequest{Key: n.chooseKey(), RangeEnd: n.chooseKey()}
		return n.newWrite(&pb.RequestOp{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: deletion}})
	case percentile < 52:
		kinds := []namespace.Kind{namespace.KindGrantLease, namespace.KindGrantLease, namespace.KindRenewLeases, namespace.KindRevokeLease}
		return &namespace.Request{Kind: chooseElement(n.random, kinds), Leases: leases}
	case percentile < 54:
		return &namespace.Request{Kind: namespace.KindCompact, Revision: recentRevision}
	case percentile < 70:
		scan := namespace.Scan{Snapshot: namespace.Position{Revision: n.eventsThrough + 1}, WithValues: true}
		return &namespace.Request{Kind: namespace.KindReadEvents, Scan: scan}
	}
	read := newRangeOperation(recentRevision * int64(n.random.IntN(2)))
	count := newRangeOperation(read.GetRequestRange().Revision)
	count.GetRequestRange().CountOnly = true
	return &namespace.Request{Kind: namespace.KindTxn, Txn: &pb.TxnRequest{Success: []*pb.RequestOp{read, count}}}
}

func (n *namespaceClient) sendRequest(done func()) {
	c := n.cluster
	call := &checker.NamespaceCall{Call: c.GetTimestamp(), Outcome: checker.OutcomeUnknown}
	c.History.NamespaceCalls = append(c.History.NamespaceCalls, call)
	request := n.chooseRequest(call)
	operation := request.BuildOperation(n.target)
	n.prepareOperation(operation)
	n.startAttempt(operation, 1, func(result *cutlinev1.Result) {
		defer done()
		call.Return = c.GetTimestamp()
		if result.Error != nil {
			call.Outcome = checker.ClassifyError(result.Error)
			return
		}
		response, err := namespace.DecodeResponse(result)
		if err != nil || response.Status == namespace.StatusMalformed {
			c.Failf("the namespace request %+v has the response %+v and the error %v", request, response, err)
		}
		n.recordResponse(call, request, response)
	})
}

func (n *namespaceClient) recordResponse(call *checker.NamespaceCall, request *namespace.Request, response *namespace.Response) {
	n.isDiscontinued = response.Status == namespace.StatusDiscontinued
	n.isPending = response.IsPending
	if response.Status == namespace.StatusCompacted && request.Kind == namespace.KindReadEvents {
		n.eventsThrough = response.Revision
	}
	if response.Status != namespace.StatusOK {
		call.Outcome = checker.OutcomeRefused
		return
	}
	call.Outcome = checker.OutcomeOK
	call.Revision = response.Revision
	n.revision = response.Revision
	switch request.Kind {
	case namespace.KindTxn:
		call.States = map[int64][]*mvccpb.KeyValue{}
		for index, operation := range namespace.SelectBranch(request.Txn, response.Outcomes[0]) {
			result := &response.Results[index]
			if result.Page.Remainder != nil {
				continue // The write is pending, and others read its revision.
			}
			if read := operation.GetRequestRange(); read.GetCountOnly() {
				call.KeyCount = &result.Page.KeyCount
			} else if read != nil && read.Revision != 0 {
				call.States[read.Revision] = result.Page.DecodeRows()
			} else if read != nil {
				call.States[result.Revision] = result.Page.DecodeRows()
			}
		}
		call.HasChanged = len(call.States) > 1
		if call.Value != "" && !response.Outcomes[0] {
			call.Value = "" // No later read may return the value.
		}
	case namespace.KindReadEvents:
		call.EventsAfter = n.eventsThrough
		call.EventsThrough = response.NextEvent.Revision - 1
		call.Events = slices.DeleteFunc(response.DecodeEvents(), func(event *mvccpb.Event) bool { return event.Kv.ModRevision > call.EventsThrough })
		n.eventsThrough = max(n.eventsThrough, call.EventsThrough)
	default:
	}
}
