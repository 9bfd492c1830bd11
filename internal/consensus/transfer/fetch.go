package transfer

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/network/peer"
	"github.com/muralto/cutline/internal/platform/codec"
	"github.com/muralto/cutline/internal/storage/checkpoint"
)

const (
	// fetchBytesPerSecond limits the bandwidth of one copy that is not for a move.
	fetchBytesPerSecond = 100 << 20
	fetchCallTimeout    = 2 * time.Second
	// fetchAttemptCount is how often a call without a response is sent.
	fetchAttemptCount = 3
	// One round trip carries up to maxBatchChunkCount chunks, so that neither small files nor
	// the distance between regions limit a copy.
	maxBatchChunkCount = 64
	regionalBatchBytes = 1 << 20
	remoteBatchBytes   = 4 << 20
	// A round of copying that takes minRepeatedRound is followed by another, which copies the
	// files that the source has written since, as long as the rounds get shorter. Otherwise
	// the leader's log would no longer reach back to a copy of a long history.
	minRepeatedRound = 5 * time.Second
)

// pacer spaces out transfers. It is safe for concurrent use.
type pacer struct {
	mutex sync.Mutex
	dueAt time.Duration
}

// reserveDelay returns how long to wait for a transfer that began at startedAt, and may take duration.
func (p *pacer) reserveDelay(startedAt, now, duration time.Duration) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.dueAt = max(p.dueAt, startedAt) + duration
	return max(0, p.dueAt-now)
}

// ErrCancelled is the result of a copy whose Request.IsCancelled has returned true.
var ErrCancelled = errors.New("the copy was cancelled")

// Request selects a checkpoint of Group on Source, and where to copy it.
type Request struct {
	Source  directory.NodeID
	Group   directory.GroupID
	Minimum Minimum
	// Path is the directory that the copy creates.
	Path string
	// IsMove makes the copy background work, and selects the limit of Config.MoveBytesPerSecond.
	IsMove bool
	// IsCancelled is called on a worker before each response is handled.
	IsCancelled func() bool
}

// fetch copies the checkpoint of a peer, one batch of chunks at a time, on the workers.
type fetch struct {
	Request
	service *Service
	done    func(*checkpoint.Store, error)
	pacer   pacer
	// requestedAt is when the last batch was requested.
	requestedAt time.Duration

	leaseID uint64
	// manifest holds the chunks received so far, of manifestSize bytes in total.
	manifest     []byte
	manifestSize uint64
	imported     *checkpoint.Import
	// previousRound is the duration of the last complete round, or 0.
	roundStartedAt, previousRound time.Duration
}

// FetchCheckpoint starts a copy. done runs on a worker.
func (s *Service) FetchCheckpoint(request Request, done func(*checkpoint.Store, error)) {
	started := &fetch{Request: request, service: s, done: done}
	started.startRound()
}

func (f *fetch) startRound() {
	f.manifest = nil
	f.roundStartedAt = f.service.config.Clock.GetElapsed()
	f.callSource(f.handleLease, checkpointCall{operation: operationOpen, minimum: f.Minimum})
}

// reserveDelay returns how long a response of byteCount bytes must wait for the bandwidth limit.
func (f *fetch) reserveDelay(byteCount int) time.Duration {
	limiter := &f.pacer
	bytesPerSecond := int64(fetchBytesPerSecond)
	if f.IsMove {
		limiter = &f.service.movePacer
		bytesPerSecond = f.service.config.MoveBytesPerSecond
	}
	duration := time.Duration(byteCount) * time.Second / time.Duration(bytesPerSecond)
	return limiter.reserveDelay(f.requestedAt, f.service.config.Clock.GetElapsed(), duration)
}

// sendRequest repeats request until it gets a response. done runs on any goroutine.
func (f *fetch) sendRequest(request checkpointCall, attempt int, done func([]byte, error)) {
	handleResponse := func(response []byte, err error) {
		if errors.Is(err, peer.ErrNoResponse) && attempt < fetchAttemptCount {
			f.sendRequest(request, attempt+1, done)
		} else {
			done(response, err)
		}
	}
	timeout := time.Duration(attempt) * fetchCallTimeout
	f.service.config.Endpoint.Call(f.Source, peer.MethodCheckpoint, request.encodePayload(), timeout, handleResponse)
}

// callSource sends requests at once. On a worker, it then passes each response in order to handle,
// with whether it is the last.
func (f *fetch) callSource(handle func(response []byte, isLast bool) error, requests ...checkpointCall) {
	responses := make([][]byte, len(requests))
	errs := make([]error, len(requests))
	handleResponses := func() {
		for index, request := range requests {
			err := errs[index]
			switch {
			case f.IsCancelled():
				err = ErrCancelled
			case err == nil:
				err = handle(responses[index], index == len(requests)-1)
			case request.operation == operationOpen && f.imported != nil:
				// The copy of the previous round is complete.
				err = f.finishImport()
			}
			if err != nil {
				f.handleFailure(request, err)
				return
			}
		}
	}
	var responseCount, byteCount atomic.Int64
	f.requestedAt = f.service.config.Clock.GetElapsed()
	for index, request := range requests {
		request.group = f.Group
		request.leaseID = f.leaseID
		request.isMove = f.IsMove
		f.sendRequest(request, 1, func(response []byte, err error) {
			responses[index] = response
			errs[index] = err
			byteCount.Add(int64(len(response)))
			receivedCount := responseCount.Add(1)
			if receivedCount == int64(len(requests)) {
				f.paceResponses(int(byteCount.Load()), handleResponses)
			}
		})
	}
}

// paceResponses runs handle on a worker, once the limits allow for the byteCount bytes that were received.
func (f *fetch) paceResponses(byteCount int, handle func()) {
	if f.IsMove {
		f.service.movedBytes.Add(uint64(byteCount))
	}
	config := &f.service.config
	config.admitCopy(f.IsMove, byteCount, func() { config.Workers.PostAfter(f.reserveDelay(byteCount), handle) })
}

func (f *fetch) handleLease(response []byte, _ bool) error {
	reader := codec.NewReader(response)
	f.leaseID = reader.ReadUint()
	f.manifestSize = reader.ReadUint()
	return f.handleManifestChunk(reader.ReadRest(), true)
}

func (f *fetch) handleManifestChunk(chunk []byte, _ bool) error {
	if len(chunk) == 0 {
		return fmt.Errorf("the manifest ends after %d of %d bytes", len(f.manifest), f.manifestSize)
	}
	f.manifest = append(f.manifest, chunk...)
	if uint64(len(f.manifest)) < f.manifestSize {
		request := checkpointCall{operation: operationReadManifest, offset: uint64(len(f.manifest))}
		f.callSource(f.handleManifestChunk, request)
		return nil
	}
	manifest, err := checkpoint.DecodeManifest(f.manifest)
	if err != nil {
		return err
	}
	if f.imported == nil {
		f.imported, err = checkpoint.NewImport(f.service.config.FS, f.Path, manifest)
	} else {
		err = f.imported.Continue(manifest)
	}
	if err != nil {
		return err
	}
	return f.requestChunks()
}

func (f *fetch) handleChunk(chunk []byte, isLast bool) error {
	if err := f.imported.WriteChunk(chunk); err != nil || !isLast {
		return err
	}
	return f.requestChunks()
}

func (f *fetch) requestChunks() error {
	batchBytes := remoteBatchBytes
	if f.service.config.Endpoint.IsRegional(f.Source) {
		batchBytes = regionalBatchBytes
	}
	var requests []checkpointCall
	for _, chunk := range f.imported.ListNextChunks(maxBatchChunkCount, batchBytes) {
		requests = append(requests, checkpointCall{
			operation: operationRead, fileNumber: chunk.Number, offset: uint64(chunk.Offset), size: uint64(chunk.Size),
		})
	}
	if len(requests) > 0 {
		f.callSource(f.handleChunk, requests...)
		return nil
	}
	round := f.service.config.Clock.GetElapsed() - f.roundStartedAt
	if round >= minRepeatedRound && (f.previousRound == 0 || round < f.previousRound) {
		f.previousRound = round
		f.startRound()
		return nil
	}
	return f.finishImport()
}

func (f *fetch) finishImport() error {
	store, err := f.imported.Finish()
	if err != nil {
		return err
	}
	f.closeLease(checkpointCall{operation: operationClose})
	f.done(store, nil)
	return nil
}

func (f *fetch) handleFailure(request checkpointCall, err error) {
	if f.imported != nil {
		f.imported.Abort()
	}
	if request.operation == operationRead && errors.Is(err, codec.ErrCorrupt) {
		f.closeLease(checkpointCall{operation: operationVerify, fileNumber: request.fileNumber})
	} else if f.leaseID != 0 {
		f.closeLease(checkpointCall{operation: operationClose})
	}
	f.done(nil, fmt.Errorf("copy the checkpoint of node %d: %w", f.Source, err))
}

// closeLease ignores the response, because the source also expires leases.
func (f *fetch) closeLease(request checkpointCall) {
	request.group = f.Group
	request.leaseID = f.leaseID
	payload := request.encodePayload()
	f.service.config.Endpoint.Call(f.Source, peer.MethodCheckpoint, payload, fetchCallTimeout, func([]byte, error) {})
}
