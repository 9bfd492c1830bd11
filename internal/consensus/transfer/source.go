package transfer

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/muralto/cutline/internal/flow"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/platform/codec"
	"github.com/muralto/cutline/internal/storage/checkpoint"
)

const (
	// maxLeaseCount bounds the concurrent copies of one Class from one node.
	maxLeaseCount = 4
	// leaseTimeout ends a copy that makes no progress.
	leaseTimeout = 10 * time.Second
	// maxLoadTime is how long the log is kept for a peer that loads its copy and catches up.
	maxLoadTime = 30 * time.Second
)

// source serves the checkpoints of this node to peers that copy them.
type source struct {
	config *Config
	// mutex is held during file reads, so it is taken only on workers.
	mutex      sync.Mutex
	leases     []*lease
	leaseCount uint64
}

// lease keeps the files of a checkpoint while one peer copies them.
type lease struct {
	id        uint64
	holder    directory.NodeID
	class     Class
	replica   Replica
	version   *checkpoint.Version
	expiresAt time.Duration
	// manifest is the encoded version.Manifest. It can exceed the size limit of a message.
	manifest []byte
	// trimmedContent, unless it is nil, replaces the file with trimmedNumber for a holder that has trimmedPosition.
	trimmedContent                 []byte
	trimmedNumber, trimmedPosition uint64
	// queuedReads holds the respond function of the last repetition of each read that waits in the throttle.
	queuedReads map[checkpointCall]func([]byte, error)
}

func (l *lease) getManifestChunk(offset uint64) []byte {
	rest := l.manifest[min(offset, uint64(len(l.manifest))):]
	return rest[:min(len(rest), maxChunkBytes)]
}

func (l *lease) readChunk(call checkpointCall) ([]byte, error) {
	chunk := make([]byte, call.size)
	if l.trimmedContent == nil || call.fileNumber != l.trimmedNumber {
		return chunk, l.version.ReadFileAt(call.fileNumber, chunk, int64(call.offset))
	}
	_, err := bytes.NewReader(l.trimmedContent).ReadAt(chunk, int64(call.offset))
	return chunk, err
}

func (s *source) handleCall(from directory.NodeID, payload []byte, respond func([]byte, error)) {
	call, err := decodeCheckpointCall(payload)
	switch {
	case err != nil:
		respond(nil, err)
	case call.operation == operationOpen:
		s.handleOpen(from, call, respond)
	case call.operation == operationRead && call.isMove:
		s.config.Workers.Post(func() { s.queueRead(call, respond) })
	default:
		s.config.Workers.Post(func() { respond(s.useLease(call)) })
	}
}

// queueRead answers call once the throttle admits it. A repetition of a queued call keeps its position in the
// queue, and is not charged again.
func (s *source) queueRead(call checkpointCall, respond func([]byte, error)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	index, err := s.findLease(call.leaseID)
	if err != nil {
		respond(nil, err)
		return
	}
	queuedReads := s.leases[index].queuedReads
	_, isQueued := queuedReads[call]
	queuedReads[call] = respond
	if isQueued {
		return
	}
	serveRead := func() {
		chunk, err := s.useLease(call)
		s.config.Background.Copies.ReturnBytes(int(call.size) - len(chunk))
		s.mutex.Lock()
		respondToLast := queuedReads[call]
		delete(queuedReads, call)
		s.mutex.Unlock()
		respondToLast(chunk, err)
	}
	s.config.Background.Copies.AdmitWork(flow.FlowID(call.group), int(call.size), func() { s.config.Workers.Post(serveRead) })
}

func (s *source) handleOpen(holder directory.NodeID, call checkpointCall, respond func([]byte, error)) {
	replica := s.config.GetReplica(call.group)
	if replica == nil {
		respond(nil, fmt.Errorf("group %d has no replica here", call.group))
		return
	}
	replica.AcquireCheckpoint(call.minimum, func(version *checkpoint.Version) {
		if version == nil {
			err := fmt.Errorf("group %d has no checkpoint at or above index %d yet", call.group, call.minimum.Index)
			respond(nil, err)
			return
		}
		opened := &lease{holder: holder, replica: replica, version: version}
		opened.queuedReads = make(map[checkpointCall]func([]byte, error))
		if call.isHistory {
			opened.class = ClassHistory
		} else if call.isMove {
			opened.class = ClassMove
		} else if replica.IsMirrorCopy(holder) {
			opened.class = ClassMirror
		}
		s.config.Workers.Post(func() { respond(s.openLease(opened, call)) })
	})
}

// prepareManifest sets the manifest of opened, whose holder has everything through position.
func (s *source) prepareManifest(opened *lease, position uint64) {
	manifest := opened.version.Manifest
	if position != 0 && s.config.Planner != nil {
		// After an error the holder gets the whole file, whose reads and checksum report any damage.
		if trimmed, content, err := s.config.Planner.TrimFile(opened.version, position); err == nil && content != nil {
			manifest = manifest.ReplaceFile(trimmed)
			opened.trimmedContent = content
			opened.trimmedNumber = trimmed.Number
			opened.trimmedPosition = position
		}
	}
	opened.manifest = manifest.Encode()
}

// openLease answers call with opened, or releases the version of opened.
func (s *source) openLease(opened *lease, call checkpointCall) ([]byte, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	held, err := s.admitLease(opened, call)
	if held == nil && err == nil {
		// A trim may merge many MiB, so it must not delay the reads of other leases, or run for each refused request.
		s.mutex.Unlock()
		s.prepareManifest(opened, call.offset)
		s.mutex.Lock()
		held, err = s.admitLease(opened, call)
	}
	switch {
	case err != nil:
		opened.version.Release()
		return nil, err
	case held != nil:
		opened.version.Release()
		return s.describeLease(held), nil
	}
	s.leaseCount++
	opened.id = s.config.Endpoint.GetStartID() + s.leaseCount
	s.leases = append(s.leases, opened)
	return s.describeLease(opened), nil
}

// admitLease returns the earlier lease that call repeats or continues. Otherwise it ends any lease that opened replaces,
// and returns an error unless opened may start. It requires the mutex.
func (s *source) admitLease(opened *lease, call checkpointCall) (held *lease, err error) {
	index := slices.IndexFunc(s.leases, func(held *lease) bool {
		return held.holder == opened.holder && held.replica == opened.replica && (held.class == ClassHistory) == (opened.class == ClassHistory)
	})
	if index >= 0 {
		held = s.leases[index]
		isRequested := held.id == call.fileNumber || held.version.Manifest.Index == opened.version.Manifest.Index
		if isRequested && held.trimmedPosition <= call.offset {
			return held, nil
		}
		s.releaseLease(index)
	}
	runningCount := 0
	for _, running := range s.leases {
		if running.class == opened.class {
			runningCount++
		}
	}
	if runningCount >= maxLeaseCount {
		return nil, fmt.Errorf("%d copies are already running", runningCount)
	}
	return nil, nil
}

func (s *source) renewLease(held *lease) {
	now := s.config.Clock.GetElapsed()
	held.expiresAt = now + leaseTimeout
	if held.class != ClassHistory {
		held.replica.RetainLog(held.holder, now+maxLoadTime)
	}
}

func (s *source) describeLease(held *lease) []byte {
	s.renewLease(held)
	response := codec.AppendUint(nil, held.id)
	response = codec.AppendUint(response, uint64(len(held.manifest)))
	return append(response, held.getManifestChunk(0)...)
}

// findLease requires the mutex.
func (s *source) findLease(id uint64) (index int, err error) {
	index = slices.IndexFunc(s.leases, func(held *lease) bool { return held.id == id })
	if index < 0 {
		return 0, fmt.Errorf("lease %d has ended", id)
	}
	return index, nil
}

func (s *source) useLease(call checkpointCall) (chunk []byte, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	index, err := s.findLease(call.leaseID)
	if err != nil {
		return nil, err
	}
	held := s.leases[index]
	s.renewLease(held)
	switch call.operation {
	case operationReadManifest:
		if call.offset == renewalOffset && len(held.queuedReads) > 0 {
			return codec.AppendBool(nil, true), nil
		}
		return held.getManifestChunk(call.offset), nil
	case operationRead:
		chunk, err = held.readChunk(call)
	case operationVerify:
		err = held.version.VerifyFile(call.fileNumber)
	}
	if errors.Is(err, codec.ErrCorrupt) {
		held.replica.ReportCorruption(err)
	}
	if call.operation != operationRead {
		s.releaseLease(index)
	}
	return chunk, err
}

func (s *source) releaseLease(index int) {
	s.leases[index].version.Release()
	s.leases = slices.Delete(s.leases, index, index+1)
}

func (s *source) expireLeases() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for index := len(s.leases) - 1; index >= 0; index-- {
		if s.config.Clock.GetElapsed() >= s.leases[index].expiresAt {
			s.releaseLease(index)
		}
	}
}
