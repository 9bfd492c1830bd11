package multiraft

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
	// DefaultMoveBytesPerSecond is the default of Config.MoveBytesPerSecond.
	DefaultMoveBytesPerSecond = 32 << 20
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

// fetchRequest selects a checkpoint of group on source, and where to copy it.
type fetchRequest struct {
	source directory.NodeID
	group  directory.GroupID
	// The checkpoint must have at least minIndex, and a membership of minGeneration. A replica
	// thereby never applies an entry from before it was added.
	minIndex      uint64
	minGeneration uint32
	path          string
	// isMove selects the node's limit of Config.MoveBytesPerSecond.
	isMove      bool
	isCancelled *atomic.Bool
}

// fetch copies the checkpoint of a peer, one batch of chunks at a time, on the workers.
type fetch struct {
	fetchRequest
	host  *Host
	done  func(*checkpoint.Store, error)
	pacer pacer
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

// fetchCheckpoint starts a copy. done runs on a worker.
func (h *Host) fetchCheckpoint(request fetchRequest, done func(*checkpoint.Store, error)) {
	started := &fetch{fetchRequest: request, host: h, done: done}
	started.startRound()
}

func (f *fetch) startRound() {
	f.manifest, f.roundStartedAt = nil, f.host.config.Clock.GetElapsed()
	f.callSource(f.handleLease, checkpointCall{operation: operationOpen, minIndex: f.minIndex, minGeneration: uint64(f.minGeneration)})
}

// GetMovedBytes returns the checkpoint bytes that this node has received for moves, which excludes repairs.
func (h *Host) GetMovedBytes() uint64 { return h.movedBytes.Load() }

// reserveDelay returns how long a response of byteCount bytes must wait for the bandwidth limit.
func (f *fetch) reserveDelay(byteCount int) time.Duration {
	limiter, rate := &f.pacer, int64(fetchBytesPerSecond)
	if f.isMove {
		limiter, rate = &f.host.movePacer, f.host.config.MoveBytesPerSecond
	}
	return limiter.reserveDelay(f.requestedAt, f.host.config.Clock.GetElapsed(), time.Duration(byteCount)*time.Second/time.Duration(rate))
}

// admitCopy calls start once byteCount bytes of a copy are due. Only a move is background work. Any other copy
// restores a missing voter, and at the floor of the throttle its group would lack that voter throughout an overload.
func (h *Host) admitCopy(isMove bool, byteCount int, start func()) {
	if isMove {
		h.config.Background.AdmitWork(byteCount, start)
	} else {
		start()
	}
}

// sendRequest repeats request until it gets a response. done runs on any goroutine.
func (f *fetch) sendRequest(request checkpointCall, attempt int, done func([]byte, error)) {
	f.host.config.Endpoint.Call(f.source, peer.MethodCheckpoint, request.encodePayload(), time.Duration(attempt)*fetchCallTimeout, func(response []byte, err error) {
		if errors.Is(err, peer.ErrNoResponse) && attempt < fetchAttemptCount {
			f.sendRequest(request, attempt+1, done)
		} else {
			done(response, err)
		}
	})
}

// callSource sends requests at once. On a worker, it then passes each response in order to handle,
// with whether it is the last.
func (f *fetch) callSource(handle func(response []byte, isLast bool) error, requests ...checkpointCall) {
	responses, errs := make([][]byte, len(requests)), make([]error, len(requests))
	handleResponses := func() {
		for index, request := range requests {
			err := errs[index]
			switch {
			case f.isCancelled.Load():
				err = errRemoved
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
	f.requestedAt = f.host.config.Clock.GetElapsed()
	for index, request := range requests {
		request.group, request.leaseID = f.group, f.leaseID
		request.isMove = f.isMove
		f.sendRequest(request, 1, func(response []byte, err error) {
			responses[index], errs[index] = response, err
			if byteCount.Add(int64(len(response))); responseCount.Add(1) == int64(len(requests)) {
				receivedBytes := int(byteCount.Load())
				if f.isMove {
					f.host.movedBytes.Add(uint64(receivedBytes))
				}
				f.host.admitCopy(f.isMove, receivedBytes, func() {
					f.host.config.Workers.PostAfter(f.reserveDelay(receivedBytes), handleResponses)
				})
			}
		})
	}
}

func (f *fetch) handleLease(response []byte, _ bool) error {
	reader := codec.NewReader(response)
	f.leaseID, f.manifestSize = reader.ReadUint(), reader.ReadUint()
	return f.handleManifestChunk(reader.ReadRest(), true)
}

func (f *fetch) handleManifestChunk(chunk []byte, _ bool) error {
	if len(chunk) == 0 {
		return fmt.Errorf("the manifest ends after %d of %d bytes", len(f.manifest), f.manifestSize)
	}
	if f.manifest = append(f.manifest, chunk...); uint64(len(f.manifest)) < f.manifestSize {
		f.callSource(f.handleManifestChunk, checkpointCall{operation: operationReadManifest, offset: uint64(len(f.manifest))})
		return nil
	}
	manifest, err := checkpoint.DecodeManifest(f.manifest)
	if err != nil {
		return err
	}
	if f.imported == nil {
		f.imported, err = checkpoint.NewImport(f.host.config.FS, f.path, manifest)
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
	if f.host.config.Endpoint.IsRegional(f.source) {
		batchBytes = regionalBatchBytes
	}
	var requests []checkpointCall
	for _, chunk := range f.imported.ListNextChunks(maxBatchChunkCount, batchBytes) {
		requests = append(requests, checkpointCall{operation: operationRead, fileNumber: chunk.Number, offset: uint64(chunk.Offset), size: uint64(chunk.Size)})
	}
	if len(requests) > 0 {
		f.callSource(f.handleChunk, requests...)
		return nil
	}
	if round := f.host.config.Clock.GetElapsed() - f.roundStartedAt; round >= minRepeatedRound && (f.previousRound == 0 || round < f.previousRound) {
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
	f.done(nil, fmt.Errorf("copy the checkpoint of node %d: %w", f.source, err))
}

// closeLease ignores the response, because the source also expires leases.
func (f *fetch) closeLease(request checkpointCall) {
	request.group, request.leaseID = f.group, f.leaseID
	f.host.config.Endpoint.Call(f.source, peer.MethodCheckpoint, request.encodePayload(), fetchCallTimeout, func([]byte, error) {})
}
