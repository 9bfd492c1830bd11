package etcdapi

import (
	"context"
	"errors"

	"google.golang.org/protobuf/proto"
)

// maxQueuedRequestBytes is the size from which a request of a stream waits until the earlier ones have been taken.
const maxQueuedRequestBytes = 1 << 10

var errStopping = newResumableError(errors.New("the node is stopping"))

// received is a request of a stream, or the error that ends its requests.
type received[Request any] struct {
	request Request
	err     error
	// taken, if set, is closed by drainRequests.
	taken chan struct{}
}

// startReceiver queues the requests of a stream until receive fails or ctx ends. The queue holds at most one large request.
func startReceiver[Request proto.Message](ctx context.Context, receive func() (Request, error)) <-chan received[Request] {
	queue := make(chan received[Request], maxRequestBatch/8)
	go func() {
		for {
			var next received[Request]
			next.request, next.err = receive()
			if next.err == nil && proto.Size(next.request) > maxQueuedRequestBytes {
				next.taken = make(chan struct{})
			}
			select {
			case queue <- next:
			case <-ctx.Done():
				return
			}
			if next.err != nil {
				return
			}
			if next.taken != nil {
				select {
				case <-next.taken:
				case <-ctx.Done():
				}
			}
		}
	}()
	return queue
}

// drainRequests returns first and the requests that wait behind it, and the error that follows those.
func drainRequests[Request any](first received[Request], queue <-chan received[Request]) (requests []Request, _ error) {
	for next := first; next.err == nil; {
		requests = append(requests, next.request)
		if next.taken != nil {
			close(next.taken)
		}
		if next.taken != nil || len(requests) == maxRequestBatch {
			return requests, nil
		}
		select {
		case next = <-queue:
			if next.err != nil {
				return requests, next.err
			}
		default:
			return requests, nil
		}
	}
	return nil, first.err
}
