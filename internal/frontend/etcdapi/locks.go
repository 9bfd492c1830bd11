package etcdapi

import (
	"bytes"
	"context"
	"fmt"
	"regexp"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/muralto/cutline/internal/model/keyspace"
)

// The locks and elections of etcd's concurrency package are queues. A session joins one by creating the
// key PREFIX/LEASE_ID, and the key with the lowest create revision is the holder. The transaction of a
// mutex also reads the whole prefix, which is no key group and may span cells. It runs in two steps:
//
//  1. The comparison and the operation on the session's own key run in its cell, at some revision.
//  2. The prefix is read as of that revision, which is exact through any splits.
//
// That equals one transaction unless a key in another cell was created at the same revision, in which
// case both sessions would consider themselves the holder. The greater key then joins the queue again.
//
// An RWMutex creates PREFIX/read/TIME or PREFIX/write/TIME, and waits for the conflicting keys with lower
// revisions. Readers may tie with each other. In any other tie the greater key is a writer, which joins again too.

// queueJoin is a transaction by which a session joins a queue.
type queueJoin struct {
	request *pb.TxnRequest
	key     []byte
	// queue holds the keys of all sessions.
	queue keyspace.Range
}

// writerKeyPattern matches the key of a writer of an RWMutex. Its group is the prefix of the lock.
var writerKeyPattern = regexp.MustCompile(`(?s)^(.*/)write/[0-9]+$`)

// parseWriterJoin returns nil unless request has the form that RWMutex.Lock sends.
func parseWriterJoin(request *pb.TxnRequest) *queueJoin {
	if len(request.Compare) != 1 || len(request.Success) != 1 || len(request.Failure) != 0 {
		return nil
	}
	put := request.Success[0].GetRequestPut()
	if !isLeasedCreation(request.Compare[0], pb.Compare_VERSION, put) {
		return nil
	}
	match := writerKeyPattern.FindSubmatch(put.Key)
	if match == nil {
		return nil
	}
	return &queueJoin{request: request, key: put.Key, queue: keyspace.NewPrefixRange(match[1])}
}

// isLeasedCreation reports whether put has a lease, and compare requires that target is 0 for its key.
func isLeasedCreation(compare *pb.Compare, target pb.Compare_CompareTarget, put *pb.PutRequest) bool {
	isAbsenceCheck := compare.Target == target && compare.Result == pb.Compare_EQUAL &&
		compare.GetCreateRevision() == 0 && compare.GetVersion() == 0 && len(compare.RangeEnd) == 0
	return isAbsenceCheck && put.GetLease() != 0 && bytes.Equal(compare.Key, put.Key)
}

// parseQueueJoin returns nil unless request has the form that concurrency.Mutex or Election sends.
func parseQueueJoin(request *pb.TxnRequest) *queueJoin {
	if len(request.Compare) != 1 || len(request.Success) == 0 || len(request.Failure) == 0 {
		return nil
	}
	put := request.Success[0].GetRequestPut()
	if !isLeasedCreation(request.Compare[0], pb.Compare_CREATE, put) {
		return nil
	}
	prefix, hasLeaseSuffix := bytes.CutSuffix(put.Key, fmt.Appendf(nil, "%x", put.Lease))
	if !hasLeaseSuffix || !bytes.HasSuffix(prefix, []byte("/")) {
		return nil
	}
	join := &queueJoin{request: request, key: put.Key, queue: keyspace.NewPrefixRange(prefix)}
	if !isRangeOf(request.Failure[0], keyspace.Range{Start: put.Key}) ||
		max(len(request.Success), len(request.Failure)) > 2 {
		return nil
	}
	for _, operation := range slices.Concat(request.Success[1:], request.Failure[1:]) {
		if !isRangeOf(operation, join.queue) {
			return nil
		}
	}
	return join
}

// isRangeOf reports whether operation is a valid read of the current rows with the bounds of keys.
func isRangeOf(operation *pb.RequestOp, keys keyspace.Range) bool {
	read := operation.GetRequestRange()
	if read == nil || read.Revision != 0 || validateRange(read) != nil {
		return false
	}
	return keys.Equal(keyspace.Range{Start: read.Key, End: read.RangeEnd})
}

func (s *Service) joinQueue(ctx context.Context, join *queueJoin) (*pb.TxnResponse, error) {
	if err := s.backend.CheckRead(ctx, join.queue); err != nil {
		return nil, convertError(err)
	}
	request := join.request
	ownPart := &pb.TxnRequest{Compare: request.Compare, Success: request.Success[:1], Failure: request.Failure[:min(len(request.Failure), 1)]}
	for {
		response, err := s.executeTxn(ctx, ownPart)
		// An RWMutex whose key exists has no response, and chooses another key.
		if err != nil || len(response.Responses) == 0 {
			return response, err
		}
		ctx = markAdmitted(ctx)
		hasLeft, err := s.leaveQueueIfTied(ctx, join, response)
		if err == nil && !hasLeft {
			err = s.appendQueueReads(ctx, join, response)
		}
		if err != nil {
			return nil, rpctypes.ErrGRPCTimeout // The key may exist, which this does not deny.
		}
		if !hasLeft {
			return response, nil
		}
	}
}

// leaveQueueIfTied deletes the key of join if a smaller one has the same create revision. It also checks
// a key that existed already, because the call that created it may have ended before its own check.
func (s *Service) leaveQueueIfTied(ctx context.Context, join *queueJoin, response *pb.TxnResponse) (bool, error) {
	createRevision := response.Header.Revision
	if existing := response.Responses[0].GetResponseRange().GetKvs(); len(existing) > 0 {
		createRevision = existing[0].CreateRevision
	}
	tied, err := s.Range(ctx, &pb.RangeRequest{
		Key: join.queue.Start, RangeEnd: join.key, Revision: response.Header.Revision,
		MinCreateRevision: createRevision, MaxCreateRevision: createRevision, KeysOnly: true, Limit: 1,
	})
	if err != nil || len(tied.Kvs) == 0 {
		return false, err
	}
	isSameKey := &pb.Compare{
		Key:         join.key,
		Target:      pb.Compare_CREATE,
		TargetUnion: &pb.Compare_CreateRevision{CreateRevision: createRevision},
	}
	deletion := &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: &pb.DeleteRangeRequest{Key: join.key}}
	_, err = s.executeTxn(
		ctx,
		&pb.TxnRequest{Compare: []*pb.Compare{isSameKey}, Success: []*pb.RequestOp{{Request: deletion}}},
	)
	return true, err
}

func (s *Service) appendQueueReads(ctx context.Context, join *queueJoin, response *pb.TxnResponse) error {
	branch := join.request.Failure
	if response.Succeeded {
		branch = join.request.Success
	}
	for _, operation := range branch[1:] {
		read := operation.GetRequestRange()
		read.Revision = response.Header.Revision
		rows, err := s.Range(ctx, read)
		if err != nil {
			return err
		}
		rows.Header = response.Header
		response.Responses = append(
			response.Responses,
			&pb.ResponseOp{Response: &pb.ResponseOp_ResponseRange{ResponseRange: rows}},
		)
	}
	return nil
}
