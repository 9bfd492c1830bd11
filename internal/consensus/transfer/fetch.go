package transfer

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/network/peer"
	"github.com/muralto/cutline/internal/platform/codec"
	"github.com/muralto/cutline/internal/storage/checkpoint"
)

const (
	// maxFetchCount bounds the checkpoints of one Class that a node copies or loads from a copy at once.
	maxFetchCount    = 2
	fetchCallTimeout = 2 * time.Second
	// fetchAttemptCount is how often a call without a response is sent before a repair tries another source. Other
	// copies may have run for minutes, so they repeat the call after fetchRetryDelay while their lease may be valid.
	fetchAttemptCount    = 3
	fetchRetryDelay      = 100 * time.Millisecond
	leaseRenewalInterval = time.Second
	// One round trip carries up to maxBatchChunkCount chunks, so that neither small files nor
	// the distance between regions limit a copy.
	maxBatchChunkCount = 64
	regionalBatchBytes = 1 << 20
	remoteBatchBytes   = 4 << 20
	// A round of copying that takes minRepeatedRound is followed by another, which copies the
	// files that the source has written since, if those are smaller. Otherwise the leader's log
	// would no longer reach back to a copy of a long history.
	minRepeatedRound = 5 * time.Second
)

// ErrCancelled is the result of a copy whose Request.IsCancelled has returned true.
var ErrCancelled = errors.New("the copy was cancelled")

// ErrInterrupted is part of the result of a copy that another one can resume, normally after a failure of its source.
// After any other error, the directory is useless.
var ErrInterrupted = errors.New("the copy was interrupted")

// ErrLocalFiles is part of the result of a copy that could not use the files of Request.Local.
var ErrLocalFiles = errors.New("the local files are unusable")

// ErrLinkFailed is the ErrLocalFiles of an I/O error, which may be transient.
var ErrLinkFailed = fmt.Errorf("%w, because they could not be linked", ErrLocalFiles)

// Request selects a checkpoint of Group on Source, and where to copy it.
type Request struct {
	Source  directory.NodeID
	Group   directory.GroupID
	Minimum Minimum
	// Path is the directory that the copy creates.
	Path string
	// IsResumed makes the copy keep what an earlier one has left at Path, as far as the checkpoint lists it.
	IsResumed bool
	// Interrupted, if set, is the last copy to Path, which has ended with ErrInterrupted. Its files are not read again.
	Interrupted *Copy
	// Local, if set, is a checkpoint that the copy builds on, and releases. It must be from the log of Source
	// if both are in the same epoch. IsLocalAncestor means that it belongs to a group from which Group was split off.
	Local           *checkpoint.Version
	IsLocalAncestor bool
	Scope           checkpoint.CopyScope
	// RefusesGap fails the copy if the checkpoint of Source has a gap.
	RefusesGap bool
	// CheckSpace, if set, runs on a worker before each batch of chunks. An error ends the copy.
	CheckSpace func(writtenBytes, remainingBytes int64) error
	// Class is the initial class of the copy.
	Class Class
	// IsAwaited marks a copy of ClassHistory for which a move waits. It takes a slot of ClassMove, and yields to no other copy.
	IsAwaited bool
	// Rebuild, if set, runs on a worker for each file that is corrupt on Source.
	Rebuild checkpoint.RebuildFunc
	// IsCancelled is called on any goroutine, at least before each response is handled.
	IsCancelled func() bool
	// CopiedBytes, if set, is raised by the size of each chunk.
	CopiedBytes *atomic.Int64
}

// Copy is the handle of a running copy. SetClass and GetByteCounts are safe for concurrent use.
type Copy struct {
	class    atomic.Int32
	imported *checkpoint.Import
	// keptLeaseID is the lease that an interrupted copy has left open, or 0. Without it, the next attempt would get the
	// present files of the source, whose merges may have replaced all that has arrived.
	keptLeaseID uint64
	// progressDuration is the time that this and the interrupted copies have taken for their chunks.
	// progressedAt is when the last of them was written.
	progressDuration, progressedAt time.Duration
	// byteCounts is nil before the first manifest has arrived.
	byteCounts atomic.Pointer[ByteCounts]
}

// ByteCounts is the state of a copy at its last request for chunks.
type ByteCounts struct {
	// Received counts the file data of this attempt, in all rounds.
	Received int64
	// ResponseDuration is how long this attempt has waited for responses of its source.
	ResponseDuration time.Duration
	// Copied and Remaining add up to the size of the files in the present manifest.
	Copied, Remaining int64
}

// GetByteCounts returns zeros until the first manifest has arrived.
func (c *Copy) GetByteCounts() ByteCounts {
	if counts := c.byteCounts.Load(); counts != nil {
		return *counts
	}
	return ByteCounts{}
}

// GetProgress returns how long the chunks of an ended copy have taken, and when the last one arrived.
func (c *Copy) GetProgress() (duration, progressedAt time.Duration) {
	return c.progressDuration, c.progressedAt
}

// SetClass changes the bandwidth limits of the rest of the copy.
func (c *Copy) SetClass(class Class) { c.class.Store(int32(class)) }

func (c *Copy) getClass() Class { return Class(c.class.Load()) }

// fetch copies the checkpoint of a peer, one batch of chunks at a time, on the workers.
type fetch struct {
	Request
	Copy
	service *Service
	done    func(*checkpoint.Store, error)
	pacer   pacer
	// requestedAt is when the last batch was requested.
	requestedAt time.Duration
	// responseDelay is how long the responses of the last batch took to arrive, and responseDuration the sum over all batches.
	responseDelay, responseDuration time.Duration
	// batchBytes is the size limit of the last batch, and responseBytes the size of its responses.
	batchBytes, responseBytes int
	// resumeBatch ends the wait of the last batch in the throttle of this node. Only its first call has an effect.
	resumeBatch atomic.Pointer[func()]
	isFinished  atomic.Bool
	// handlerCount is positive while responses are being written. A stalled disk thereby lets the lease expire.
	handlerCount atomic.Int32

	leaseID atomic.Uint64
	// queuedAt is the elapsed time at which the source last reported that a read waits in its throttle.
	queuedAt atomic.Int64
	// keptFiles are the files of Local that complete those of imported.
	keptFiles []checkpoint.File
	// partialChunk holds the received start of the next chunk of imported.
	partialChunk []byte
	// chunkBytes is the total size of the arguments of handleChunk.
	chunkBytes int64
	// manifest holds the chunks received so far, of manifestSize bytes in total.
	manifest     []byte
	manifestSize uint64
	// roundStartBytes is chunkBytes at the start of the last round that has fetched files.
	roundStartBytes int64
	roundStartedAt  time.Duration
	// isRepeatedRound is set once a round is complete.
	isRepeatedRound bool
}

// FetchCheckpoint starts a copy, whose done runs on a worker. It returns nil, and never calls done, if all slots
// of request.Class are in use.
func (s *Service) FetchCheckpoint(request Request, done func(*checkpoint.Store, error)) *Copy {
	fetchCount := &s.fetchCounts[request.Class]
	if request.IsAwaited {
		fetchCount = &s.fetchCounts[ClassMove]
	}
	if fetchCount.Add(1) > maxFetchCount {
		fetchCount.Add(-1)
		if request.Local != nil {
			s.config.Workers.Post(request.Local.Release)
		}
		return nil
	}
	started := &fetch{Request: request, service: s, batchBytes: initialBatchBytes}
	started.done = func(store *checkpoint.Store, err error) {
		started.isFinished.Store(true)
		if request.Local != nil {
			request.Local.Release()
		}
		done(store, err)
		fetchCount.Add(-1)
	}
	started.SetClass(request.Class)
	if previous := request.Interrupted; previous != nil {
		started.imported, started.progressDuration, started.progressedAt = previous.imported, previous.progressDuration, previous.progressedAt
		started.keptLeaseID = previous.keptLeaseID
		started.Interrupted = nil
	}
	if request.IsResumed && started.imported == nil {
		// This precedes the lease, which could expire while the files are read.
		s.config.Workers.Post(started.openImport)
	} else {
		started.startRound()
	}
	s.config.Workers.PostAfter(leaseRenewalInterval, started.renewLease)
	return &started.Copy
}

func (f *fetch) openImport() {
	var err error
	if f.imported, err = checkpoint.OpenImport(f.service.config.FS, f.Path); err != nil {
		f.done(nil, err)
		return
	}
	f.startRound()
}

// renewLease repeats until the copy ends, so that the lease outlasts any wait for a bandwidth limit.
func (f *fetch) renewLease() {
	if f.isFinished.Load() {
		return
	}
	config := &f.service.config
	config.Workers.PostAfter(leaseRenewalInterval, f.renewLease)
	if resumeBatch := f.resumeBatch.Load(); resumeBatch != nil && (!f.getClass().isBackground() || f.IsCancelled()) {
		(*resumeBatch)()
	}
	if f.handlerCount.Load() > 0 {
		return
	}
	request := checkpointCall{operation: operationReadManifest, offset: renewalOffset}
	f.sendCall(request, leaseTimeout, func(response []byte, err error) {
		if err == nil && len(response) > 0 {
			f.queuedAt.Store(int64(config.Clock.GetElapsed()))
		}
	})
}

func (f *fetch) startRound() {
	f.manifest = nil
	f.roundStartedAt = f.service.config.Clock.GetElapsed()
	request := checkpointCall{operation: operationOpen, minimum: f.Minimum, fileNumber: f.keptLeaseID}
	f.keptLeaseID = 0
	if f.Local != nil {
		request.offset = f.service.config.Planner.GetPosition(f.Local.Manifest, f.Scope)
	}
	f.callSource(f.handleLease, request)
}

// planCopy divides the files of the copy between f.Local and remote. Within one epoch, all checkpoints of a group hold
// committed entries of one log. Epochs of different groups are not comparable, so an ancestor requires the first.
func (f *fetch) planCopy(remote *checkpoint.Manifest) (plan checkpoint.CopyPlan, err error) {
	planner := f.service.config.Planner
	if f.RefusesGap && planner.HasGap(remote) {
		return plan, errors.New("the source lacks older history, which the local files may have")
	}
	if f.Local == nil && f.Scope == checkpoint.ScopeWhole {
		return checkpoint.CopyPlan{Manifest: remote}, nil
	} else if f.Local == nil {
		return planner.PlanCopy(nil, remote, f.Scope)
	}
	localEpoch, remoteEpoch := f.Local.Manifest.Membership.GetEpoch(), remote.Membership.GetEpoch()
	if localEpoch != remoteEpoch || f.IsLocalAncestor && remoteEpoch != 0 {
		return plan, fmt.Errorf("%w: they are from epoch %d, and the checkpoint from epoch %d", ErrLocalFiles, localEpoch, remoteEpoch)
	}
	if plan, err = planner.PlanCopy(f.Local.Manifest, remote, f.Scope); err != nil {
		return plan, fmt.Errorf("%w: %w", ErrLocalFiles, err)
	}
	return plan, nil
}

// sendCall makes one attempt. done runs on any goroutine.
func (f *fetch) sendCall(request checkpointCall, timeout time.Duration, done func([]byte, error)) {
	request.group = f.Group
	request.leaseID = f.leaseID.Load()
	request.isMove = f.getClass().isBackground()
	request.isHistory = f.getClass() == ClassHistory
	f.service.config.Endpoint.Call(f.Source, peer.MethodCheckpoint, request.encodePayload(), timeout, done)
}

// sendRequest repeats request until it gets a response. done runs on any goroutine.
func (f *fetch) sendRequest(request checkpointCall, attempt int, done func([]byte, error)) {
	config := &f.service.config
	class := f.getClass()
	if request.operation == operationOpen && attempt > 1 && request.fileNumber == 0 {
		// The source may be too slow to trim a file within the timeout. A kept lease needs its position.
		request.offset = 0
	}
	f.sendCall(request, time.Duration(min(attempt, fetchAttemptCount))*fetchCallTimeout, func(response []byte, err error) {
		silence := config.Clock.GetElapsed() - max(f.requestedAt, time.Duration(f.queuedAt.Load()))
		switch {
		case !errors.Is(err, peer.ErrNoResponse) || f.IsCancelled():
			done(response, err)
		case attempt < fetchAttemptCount:
			f.sendRequest(request, attempt+1, done)
		case class != ClassRepair && silence < leaseTimeout && f.leaseID.Load() != 0:
			config.Workers.PostAfter(fetchRetryDelay, func() { f.sendRequest(request, attempt+1, done) })
		default:
			done(nil, err)
		}
	})
}

// callSource sends requests at once. On a worker, it then passes each response in order to handle,
// with whether it is the last.
func (f *fetch) callSource(handle func(response []byte, isLast bool) error, requests ...checkpointCall) {
	responses := make([][]byte, len(requests))
	errs := make([]error, len(requests))
	handleResponses := func() {
		f.handlerCount.Add(1)
		defer f.handlerCount.Add(-1)
		for index, request := range requests {
			err := errs[index]
			switch {
			case f.IsCancelled():
				err = ErrCancelled
			case err == nil:
				err = handle(responses[index], index == len(requests)-1)
			case request.operation == operationOpen && f.isRepeatedRound:
				// The copy of the previous round is complete.
				err = f.finishImport()
			case !errors.Is(err, codec.ErrCorrupt) && f.imported != nil && f.imported.HasData():
				err = fmt.Errorf("%w: %w", ErrInterrupted, err)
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
		f.sendRequest(request, 1, func(response []byte, err error) {
			if err == nil && request.operation == operationOpen {
				// The lease needs renewals while this response waits for the bandwidth limits.
				f.leaseID.Store(codec.NewReader(response).ReadUint())
			}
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

func (f *fetch) handleLease(response []byte, _ bool) error {
	reader := codec.NewReader(response)
	reader.ReadUint() // callSource has stored the lease ID.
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
	remote, err := checkpoint.DecodeManifest(f.manifest)
	if err != nil {
		return err
	}
	plan, err := f.planCopy(remote)
	if err != nil {
		return err
	}
	manifest := plan.Manifest
	if f.isRepeatedRound && f.imported.CountMissingBytes(manifest) >= f.chunkBytes-f.roundStartBytes {
		return f.finishImport()
	}
	f.keptFiles = plan.KeptFiles
	f.roundStartBytes = f.chunkBytes
	if f.imported == nil {
		f.imported, err = checkpoint.NewImport(f.service.config.FS, f.Path, manifest)
	} else {
		err = f.imported.Continue(manifest)
	}
	if err != nil {
		return err
	}
	f.imported.SetRebuild(f.Rebuild)
	return f.requestChunks()
}

// handleChunk takes a chunk of imported, or the next part of one.
func (f *fetch) handleChunk(chunk []byte, isLast bool) error {
	f.chunkBytes += int64(len(chunk))
	if counter := f.CopiedBytes; counter != nil {
		counter.Add(int64(len(chunk)))
	}
	if f.partialChunk != nil {
		chunk, f.partialChunk = append(f.partialChunk, chunk...), nil
	} else {
		// The capacity of a response may belong to other messages.
		chunk = slices.Clip(chunk)
	}
	if _, _, size, _ := f.imported.GetNextChunk(); len(chunk) < size {
		f.partialChunk = chunk
	} else if err := f.imported.WriteChunk(chunk); errors.Is(err, checkpoint.ErrPrefixMismatch) {
		return fmt.Errorf("%w: %w", ErrInterrupted, err)
	} else if err != nil {
		return err
	} else {
		now := f.service.config.Clock.GetElapsed()
		f.progressDuration += now - max(f.progressedAt, f.roundStartedAt)
		f.progressedAt = now
	}
	if !isLast {
		return nil
	}
	return f.requestChunks()
}

func (f *fetch) requestChunks() error {
	if err := f.imported.CheckSpace(); err != nil {
		return err
	}
	written, unwritten := f.imported.GetByteCounts()
	if f.CheckSpace != nil {
		if err := f.CheckSpace(written, unwritten); err != nil {
			return err
		}
	}
	buffered := int64(len(f.partialChunk))
	f.byteCounts.Store(&ByteCounts{
		Received: f.chunkBytes, ResponseDuration: f.responseDuration, Copied: written + buffered, Remaining: unwritten - buffered,
	})
	f.adjustBatchBytes()
	var requests []checkpointCall
	receivedBytes, remainingBytes := len(f.partialChunk), f.batchBytes
	for _, chunk := range f.imported.ListNextChunks(maxBatchChunkCount, receivedBytes+remainingBytes) {
		size := min(chunk.Size-receivedBytes, remainingBytes)
		requests = append(requests, checkpointCall{
			operation: operationRead, fileNumber: chunk.Number, offset: uint64(chunk.Offset) + uint64(receivedBytes), size: uint64(size),
		})
		receivedBytes, remainingBytes = 0, remainingBytes-size
	}
	if len(requests) > 0 {
		f.callSource(f.handleChunk, requests...)
		return nil
	}
	round := f.service.config.Clock.GetElapsed() - f.roundStartedAt
	if round >= minRepeatedRound && f.Scope != checkpoint.ScopeGap {
		f.isRepeatedRound = true
		f.startRound()
		return nil
	}
	return f.finishImport()
}

func (f *fetch) finishImport() error {
	if len(f.keptFiles) > 0 {
		if err := f.imported.LinkFiles(f.Local, f.keptFiles); err != nil {
			return fmt.Errorf("%w: %w", ErrLinkFailed, err)
		}
	}
	store, err := f.imported.Finish()
	if err != nil {
		return err
	}
	f.closeLease(checkpointCall{operation: operationClose})
	f.done(store, nil)
	return nil
}

func (f *fetch) handleFailure(request checkpointCall, err error) {
	if errors.Is(err, ErrInterrupted) {
		f.imported.Suspend()
	} else if f.imported != nil {
		f.imported.Abort()
	}
	if request.operation == operationRead && errors.Is(err, codec.ErrCorrupt) {
		f.closeLease(checkpointCall{operation: operationVerify, fileNumber: request.fileNumber})
	} else if errors.Is(err, ErrInterrupted) && errors.Is(err, peer.ErrNoResponse) {
		f.keptLeaseID = f.leaseID.Load()
	} else if f.leaseID.Load() != 0 {
		f.closeLease(checkpointCall{operation: operationClose})
	}
	f.done(nil, fmt.Errorf("copy the checkpoint of node %d: %w", f.Source, err))
}

// closeLease ignores the response, because the source also expires leases.
func (f *fetch) closeLease(request checkpointCall) {
	f.sendCall(request, fetchCallTimeout, func([]byte, error) {})
}
