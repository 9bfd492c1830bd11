package etcdapi

import (
	"context"
	"errors"
	"io"
	"maps"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/lease"
)

const (
	// renewalTimeout bounds the first attempt of a batch, and so the time until a client leaves a node that
	// cannot reach the cell. A batch that is merely slow gets a second attempt with the default timeout.
	renewalTimeout = time.Second
	// maxRenewalBatch bounds the leases of one stream that are renewed together.
	maxRenewalBatch = 1024
	// maxQueuedLeases bounds the leases of one stream that wait for one cell. Requests for further ones are
	// dropped, and clientv3 repeats them.
	maxQueuedLeases = 1 << 16
	// failureGracePeriod lets the requests that a client has sent together with a failed one arrive.
	failureGracePeriod = 100 * time.Millisecond
)

// keepAliveStream renews the leases of each cell independently of the other cells. Only the goroutine of
// LeaseKeepAlive uses its mutable fields.
//
// A response cannot carry a failure, so a failure ends the stream, and the client repeats its renewals on
// another node. The other cells answer first. Otherwise a permanent failure could starve them on every stream.
type keepAliveStream struct {
	service *Service
	stream  pb.Lease_LeaseKeepAliveServer
	// queues holds the cells with unanswered requests, by their first key.
	queues   map[string]*renewalQueue
	finished chan *renewalBatch
	// sampleIDs holds one requested lease of each cell, by the first key of the cell.
	sampleIDs map[string]int64
	// failure is the first one. graceTimer fires failureGracePeriod after it.
	failure    error
	graceTimer <-chan time.Time
	// hasFailed holds the first key of each cell with a failure.
	hasFailed map[string]bool
	// awaitedQueues is nil until graceTimer fires. It then holds the other queues, until each has answered.
	awaitedQueues map[string]*renewalQueue
}

// renewalQueue holds the requests of one stream for one cell.
type renewalQueue struct {
	cellStart string
	// ids holds the keys of requestCounts in the order of their arrival.
	ids           []int64
	requestCounts map[int64]int
	// batchCount is the number of batches in progress, of which at most one is in its first attempt.
	batchCount      int
	hasFirstAttempt bool
}

// renewalBatch is one call of RenewLeases.
type renewalBatch struct {
	queue         *renewalQueue
	ids           []int64
	requestCounts []int
	isRetry       bool

	renewals []*cutlinev1.LeaseRenewal
	header   *pb.ResponseHeader
	err      error
}

// LeaseKeepAlive answers each request once its lease is renewed or has ended.
func (s *Service) LeaseKeepAlive(stream pb.Lease_LeaseKeepAliveServer) error {
	ids := make(chan int64, maxRenewalBatch)
	var receiveErr error
	go func() {
		defer close(ids)
		receiveErr = receiveLeaseIDs(stream, ids)
	}()
	k := keepAliveStream{
		service: s, stream: stream, queues: map[string]*renewalQueue{}, finished: make(chan *renewalBatch),
		sampleIDs: map[string]int64{},
	}
	for received := ids; (received != nil || len(k.queues) > 0) && !k.isFailureDue(); {
		select {
		case <-s.stopping:
			return newResumableError(errors.New("the node is stopping"))
		case <-stream.Context().Done():
			return stream.Context().Err()
		case id, isOpen := <-received:
			if isOpen {
				k.addRequest(id)
			} else if received = nil; receiveErr != nil {
				return receiveErr
			}
		case batch := <-k.finished:
			if err := k.finishBatch(batch); err != nil {
				return k.convertFailure(err)
			}
		case <-k.graceTimer:
			k.awaitedQueues = maps.Clone(k.queues)
			maps.DeleteFunc(k.awaitedQueues, func(cellStart string, _ *renewalQueue) bool {
				return k.hasFailed[cellStart]
			})
		}
	}
	return k.convertFailure(k.failure)
}

// convertFailure replaces an UNAVAILABLE err by ErrNoLeader if the client requires a leader, and the node reaches none for
// any lease of the stream. clientv3 then gives up all leases that require one, so one unreachable cell is not enough.
func (k *keepAliveStream) convertFailure(err error) error {
	if status.Code(err) != codes.Unavailable || !requiresLeader(k.stream.Context()) {
		return err
	}
	for _, id := range k.sampleIDs {
		if k.service.backend.MayReachLeader(lease.BuildKey(id)) {
			return err
		}
	}
	return rpctypes.ErrGRPCNoLeader
}

func receiveLeaseIDs(stream pb.Lease_LeaseKeepAliveServer, ids chan<- int64) error {
	for {
		request, err := stream.Recv()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		select {
		case ids <- request.ID:
		case <-stream.Context().Done():
			return stream.Context().Err()
		}
	}
}

func (k *keepAliveStream) isFailureDue() bool {
	return k.awaitedQueues != nil && len(k.awaitedQueues) == 0
}

func (k *keepAliveStream) addRequest(id int64) {
	cellStart := string(k.service.backend.FindCellRange(lease.BuildKey(id)).Start)
	queue := k.queues[cellStart]
	if queue == nil {
		queue = &renewalQueue{cellStart: cellStart, requestCounts: map[int64]int{}}
		k.queues[cellStart], k.sampleIDs[cellStart] = queue, id
	}
	if queue.requestCounts[id] == 0 {
		if len(queue.ids) == maxQueuedLeases {
			return
		}
		queue.ids = append(queue.ids, id)
	}
	queue.requestCounts[id]++
	k.startNextBatch(queue)
}

func (k *keepAliveStream) startNextBatch(queue *renewalQueue) {
	count := min(len(queue.ids), maxRenewalBatch)
	if queue.hasFirstAttempt || count == 0 {
		return
	}
	batch := &renewalBatch{queue: queue}
	for _, id := range queue.ids[:count] {
		batch.addLease(id, queue.requestCounts[id])
		delete(queue.requestCounts, id)
	}
	queue.ids = queue.ids[count:]
	queue.hasFirstAttempt = true
	k.startBatch(batch, renewalTimeout)
}

func (b *renewalBatch) addLease(id int64, requestCount int) {
	b.ids = append(b.ids, id)
	b.requestCounts = append(b.requestCounts, requestCount)
}

func (k *keepAliveStream) startBatch(batch *renewalBatch, timeout time.Duration) {
	batch.queue.batchCount++
	go func() {
		ctx, cancel := context.WithTimeout(k.stream.Context(), timeout)
		defer cancel()
		response, err := k.service.leases.RenewLeases(ctx, &cutlinev1.RenewLeasesRequest{Ids: batch.ids})
		switch failure := cutlinev1.FindError(err); {
		case err == nil:
			batch.renewals = response.Renewals
			batch.header, batch.err = k.service.newCurrentHeader(k.stream.Context())
		case failure.GetCode() == cutlinev1.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN:
			batch.renewals = slices.Repeat([]*cutlinev1.LeaseRenewal{{Error: failure}}, len(batch.ids))
		default:
			batch.err = newResumableError(err)
		}
		select {
		case k.finished <- batch:
		case <-k.stream.Context().Done():
		}
	}()
}

// finishBatch returns an error if the stream must end at once.
func (k *keepAliveStream) finishBatch(batch *renewalBatch) error {
	if batch.err != nil {
		return batch.err
	}
	queue := batch.queue
	retry, err := k.answerRequests(batch)
	if err != nil {
		return err
	}
	if len(retry.ids) > 0 {
		k.startBatch(retry, cutlinev1.DefaultTimeout)
	} else {
		delete(k.awaitedQueues, queue.cellStart)
	}
	queue.hasFirstAttempt = queue.hasFirstAttempt && batch.isRetry
	k.startNextBatch(queue)
	if queue.batchCount--; queue.batchCount == 0 {
		delete(k.queues, queue.cellStart)
	}
	return nil
}

// answerRequests returns the leases of batch that need a second attempt.
func (k *keepAliveStream) answerRequests(batch *renewalBatch) (retry *renewalBatch, err error) {
	retry = &renewalBatch{queue: batch.queue, isRetry: true}
	for index, renewal := range batch.renewals {
		switch failure := renewal.Error; {
		case failure.GetCode() == cutlinev1.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN && !batch.isRetry:
			retry.addLease(batch.ids[index], batch.requestCounts[index])
		case failure.GetCode() == cutlinev1.ErrorCode_ERROR_CODE_PERMISSION_DENIED:
			k.recordFailure(batch.queue, rpctypes.ErrGRPCPermissionDenied)
		case failure != nil && !failure.IsLeaseNotFound():
			k.recordFailure(batch.queue, newResumableError(failure))
		default:
			seconds := int64(renewal.TtlMs / millisecondsPerSecond)
			response := &pb.LeaseKeepAliveResponse{Header: batch.header, ID: batch.ids[index], TTL: seconds}
			for range batch.requestCounts[index] {
				if err := k.stream.Send(response); err != nil {
					return nil, err
				}
			}
		}
	}
	return retry, nil
}

func (k *keepAliveStream) recordFailure(queue *renewalQueue, failure error) {
	if k.failure == nil {
		k.failure = failure
		k.graceTimer = time.After(failureGracePeriod)
		k.hasFailed = map[string]bool{}
	}
	k.hasFailed[queue.cellStart] = true
}
