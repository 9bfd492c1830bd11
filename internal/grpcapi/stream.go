package grpcapi

import (
	"cmp"
	"errors"
	"io"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

const (
	// A stream is not read while it has maxStreamOperations operations, or
	// maxStreamBytes bytes of requests and results, that are not yet answered.
	maxStreamOperations = 16 << 10
	maxStreamBytes      = 16 << 20
	// maxUnsentBytes bounds the results of the reads that were accepted before that.
	// Beyond it they are replaced by refusals.
	maxUnsentBytes = 32 << 20
	// While other operations are running, a response follows the previous one after
	// responseInterval, or once it has fullResponseResults or fullResponseBytes.
	responseInterval    = time.Millisecond
	fullResponseResults = 256
	fullResponseBytes   = 256 << 10
	// heartbeatInterval separates empty responses while pings cannot be read.
	heartbeatInterval = 100 * time.Millisecond
)

// operationStream is one Stream call. One goroutine reads requests, the goroutine of
// the call sends responses, and the backend adds results from any goroutine.
type operationStream struct {
	server  *Server
	backend keyBackend
	stream  cutlinev1.Store_StreamServer
	// senderWakeups and readerWakeups have a capacity of one.
	senderWakeups, readerWakeups chan struct{}

	mutex sync.Mutex
	// runningCount and runningBytes describe the operations without a result.
	runningCount, runningBytes int
	unsent                     []*cutlinev1.Result
	unsentBytes                int
	isResponseDue              bool
	// endError is set once no more requests are accepted; io.EOF is the normal end.
	endError error
}

func (s *storeService) Stream(stream cutlinev1.Store_StreamServer) error {
	backend, err := s.server.getBackend()
	if err != nil {
		return err
	}
	current := &operationStream{
		server: s.server, backend: backend.keys, stream: stream, isResponseDue: true,
		senderWakeups: make(chan struct{}, 1), readerWakeups: make(chan struct{}, 1),
	}
	go func() { current.endRequests(current.readRequests()) }()
	if err := current.sendResponses(); !errors.Is(err, io.EOF) {
		return err
	}
	return nil
}

func signalWakeup(wakeups chan<- struct{}) {
	select {
	case wakeups <- struct{}{}:
	default:
	}
}

// requestResponse makes the sender send a response at once, even an empty one.
func (o *operationStream) requestResponse() {
	o.mutex.Lock()
	o.isResponseDue = true
	o.mutex.Unlock()
	signalWakeup(o.senderWakeups)
}

// endRequests makes the call end with err once all accepted operations are answered.
func (o *operationStream) endRequests(err error) {
	o.mutex.Lock()
	o.endError = cmp.Or(o.endError, err)
	o.mutex.Unlock()
	signalWakeup(o.senderWakeups)
}

func (o *operationStream) readRequests() error {
	for {
		for o.isFull() {
			select {
			case <-o.readerWakeups:
			case <-time.After(heartbeatInterval):
				o.requestResponse()
			case <-o.stream.Context().Done():
				return o.stream.Context().Err()
			}
		}
		request, err := o.stream.Recv()
		if err != nil {
			return err
		}
		if len(request.Operations) == 0 {
			o.requestResponse()
		} else if err := o.startBatch(request); err != nil {
			return err
		}
	}
}

func (o *operationStream) isFull() bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.runningCount+len(o.unsent) >= maxStreamOperations || o.runningBytes+o.unsentBytes >= maxStreamBytes
}

// startBatch executes the operations of request. It fails if the call is ending.
func (o *operationStream) startBatch(request *cutlinev1.BatchRequest) error {
	byteCount := request.SizeVT()
	// Each operation accounts for an equal share of the request.
	operationBytes := byteCount / len(request.Operations)
	o.mutex.Lock()
	err := o.endError
	if err == nil {
		o.runningCount += len(request.Operations)
		o.runningBytes += operationBytes * len(request.Operations)
	}
	o.mutex.Unlock()
	if err != nil {
		return err
	}
	addResult := func(result *cutlinev1.Result) { o.addResult(result, operationBytes) }
	if failure := validateBatch(request, byteCount); failure != nil {
		for _, operation := range request.Operations {
			addResult(&cutlinev1.Result{Id: operation.Id, Error: cmp.Or(operation.Validate(), failure)})
		}
		return nil
	}
	o.backend.Execute(request.Operations, addResult)
	return nil
}

func (o *operationStream) addResult(result *cutlinev1.Result, operationBytes int) {
	result = proto.CloneOf(result)
	size := getResultSize(result)
	o.mutex.Lock()
	if o.unsentBytes+size > maxUnsentBytes {
		result = shrinkResult(result, maxUnsentBytes)
		size = getResultSize(result)
	}
	o.runningCount--
	o.runningBytes -= operationBytes
	o.unsent = append(o.unsent, result)
	o.unsentBytes += size
	needsWakeup := len(o.unsent) == 1 || o.isResponseComplete()
	o.mutex.Unlock()
	if needsWakeup {
		signalWakeup(o.senderWakeups)
	}
}

// isResponseComplete reports whether waiting for more results would gain little.
// The caller holds the mutex.
func (o *operationStream) isResponseComplete() bool {
	return o.runningCount == 0 || len(o.unsent) >= fullResponseResults || o.unsentBytes >= fullResponseBytes
}

// sendResponses runs until the call ends, and returns the reason.
func (o *operationStream) sendResponses() error {
	draining, stopping := o.server.draining.Done(), o.server.stopping.Done()
	pacingTimer := time.NewTimer(time.Hour)
	defer pacingTimer.Stop()
	var response cutlinev1.BatchResponse
	var lastSendTime time.Time
	for {
		delay := responseInterval - time.Since(lastSendTime)
		isDue, isPaced, err := o.takeResults(&response, delay > 0)
		if err != nil {
			return err
		}
		if isDue {
			response.ClusterTime, response.Draining = o.backend.GetClusterTime(), o.server.draining.Err() != nil
			if err := o.stream.Send(&response); err != nil {
				return err
			}
			clear(response.Results)
			lastSendTime = time.Now()
			signalWakeup(o.readerWakeups)
			continue
		}
		if isPaced {
			pacingTimer.Reset(delay)
		}
		select {
		case <-o.senderWakeups:
			pacingTimer.Stop()
		case <-pacingTimer.C:
		case <-draining:
			draining = nil
			o.requestResponse()
		case <-stopping:
			stopping = nil
			// Requests in transit are dropped unanswered, so this is no refusal.
			o.endRequests(cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN, "the node is stopping"))
		case <-o.stream.Context().Done():
			return o.stream.Context().Err()
		}
	}
}

// takeResults moves results to response if one isDue. If mayWait, results that are
// better sent later stay, and isPaced is set. err is the end of the call.
func (o *operationStream) takeResults(response *cutlinev1.BatchResponse, mayWait bool) (isDue, isPaced bool, err error) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	switch {
	case o.isResponseDue:
	case len(o.unsent) == 0 && o.runningCount == 0:
		return false, false, o.endError
	case len(o.unsent) == 0:
		return false, false, nil
	case mayWait && !o.isResponseComplete():
		return false, true, nil
	}
	o.isResponseDue = false
	if len(o.unsent) <= cutlinev1.MaxBatchOperations && o.unsentBytes <= fullResponseBytes {
		response.Results, o.unsent, o.unsentBytes = o.unsent, response.Results[:0], 0
		return true, false, nil
	}
	// One result is below 3 MiB, so the response stays below MaxBatchBytes.
	count, byteCount := 0, 0
	for ; count < min(len(o.unsent), cutlinev1.MaxBatchOperations) && byteCount < fullResponseBytes; count++ {
		byteCount += getResultSize(o.unsent[count])
	}
	response.Results = append(response.Results[:0], o.unsent[:count]...)
	clear(o.unsent[:count])
	o.unsent, o.unsentBytes = o.unsent[count:], o.unsentBytes-byteCount
	return true, false, nil
}
