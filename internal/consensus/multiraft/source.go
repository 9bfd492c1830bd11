package multiraft

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/platform/codec"
	"github.com/muralto/cutline/internal/storage/checkpoint"
)

const (
	// maxLeaseCount bounds the concurrent copies from one node.
	maxLeaseCount = 4
	// leaseTimeout ends a copy that makes no progress.
	leaseTimeout  = 10 * time.Second
	maxChunkBytes = 1 << 20
	// maxLoadTime is how long the log is kept for a peer that loads its copy and catches up.
	maxLoadTime = 30 * time.Second
)

// Operations of a checkpointCall. The values are part of the peer protocol.
const (
	// operationOpen leases a checkpoint, and returns the lease ID, the size of the
	// manifest and its first chunk.
	operationOpen = iota
	operationRead
	operationClose
	// operationVerify closes the lease, and reports that the copy of a file had a
	// wrong checksum.
	operationVerify
	// operationReadManifest returns the chunk of the manifest at offset.
	operationReadManifest
)

type checkpointCall struct {
	operation                                                  uint64
	group                                                      directory.GroupID
	minIndex, minGeneration, leaseID, fileNumber, offset, size uint64
	// isMove is that of the fetchRequest.
	isMove bool
}

func (call checkpointCall) encodePayload() (payload []byte) {
	for _, field := range []uint64{call.operation, uint64(call.group), call.minIndex, call.minGeneration, call.leaseID, call.fileNumber, call.offset, call.size} {
		payload = codec.AppendUint(payload, field)
	}
	return codec.AppendBool(payload, call.isMove)
}

func decodeCheckpointCall(payload []byte) (checkpointCall, error) {
	reader := codec.NewReader(payload)
	call := checkpointCall{
		operation: reader.ReadUint(), group: directory.GroupID(reader.ReadUint()), minIndex: reader.ReadUint(), minGeneration: reader.ReadUint(),
		leaseID: reader.ReadUint(), fileNumber: reader.ReadUint(), offset: reader.ReadUint(), size: reader.ReadUint(),
		isMove: reader.ReadBool(),
	}
	if call.operation > operationReadManifest || call.size > maxChunkBytes {
		reader.Fail()
	}
	return call, reader.Finish()
}

// checkpointSource serves the checkpoints of this node to peers that copy them.
type checkpointSource struct {
	host *Host
	// mutex is held during file reads, so it is taken only on workers.
	mutex      sync.Mutex
	leases     []*lease
	leaseCount uint64
}

// lease keeps the files of a checkpoint while one peer copies them.
type lease struct {
	id        uint64
	holder    directory.NodeID
	group     *Group
	version   *checkpoint.Version
	expiresAt time.Duration
	// manifest is the encoded version.Manifest. It can exceed the size limit of a message.
	manifest []byte
}

func (l *lease) getManifestChunk(offset uint64) []byte {
	rest := l.manifest[min(offset, uint64(len(l.manifest))):]
	return rest[:min(len(rest), maxChunkBytes)]
}

func (s *checkpointSource) handleCall(from directory.NodeID, payload []byte, respond func([]byte, error)) {
	call, err := decodeCheckpointCall(payload)
	group, workers := s.host.GetGroup(call.group), s.host.config.Workers
	switch {
	case err != nil:
		respond(nil, err)
	case call.operation != operationOpen:
		s.host.admitCopy(call.isMove, int(call.size), func() {
			workers.Post(func() { respond(s.useLease(call)) })
		})
	case group == nil:
		respond(nil, fmt.Errorf("group %d has no replica here", call.group))
	default:
		group.loop.executor.Post(func() {
			if !group.IsServing() || group.branchNumber != 0 || group.base.Index < call.minIndex || uint64(group.base.Membership.Generation) < call.minGeneration {
				if group.IsServing() {
					group.requestCheckpoint()
				}
				respond(nil, fmt.Errorf("group %d has no checkpoint at or above index %d yet", call.group, call.minIndex))
				return
			}
			opened := &lease{holder: from, group: group, version: group.store.Acquire()}
			workers.Post(func() { respond(s.openLease(opened)) })
		})
	}
}

func (s *checkpointSource) openLease(opened *lease) ([]byte, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	// A repeated request gets the lease of the first.
	if index := slices.IndexFunc(s.leases, func(held *lease) bool { return held.holder == opened.holder && held.group == opened.group }); index >= 0 {
		if held := s.leases[index]; held.version.Manifest.Index == opened.version.Manifest.Index {
			opened.version.Release()
			return s.describeLease(held), nil
		}
		s.releaseLease(index)
	}
	if len(s.leases) >= maxLeaseCount {
		opened.version.Release()
		return nil, fmt.Errorf("%d copies are already running", len(s.leases))
	}
	s.leaseCount++
	opened.id = s.host.config.Endpoint.GetStartID() + s.leaseCount
	opened.manifest = opened.version.Manifest.Encode()
	s.leases = append(s.leases, opened)
	return s.describeLease(opened), nil
}

func (s *checkpointSource) renewLease(held *lease) {
	now := s.host.config.Clock.GetElapsed()
	held.expiresAt = now + leaseTimeout
	held.group.copiedUntil.Store(int64(now + maxLoadTime))
}

func (s *checkpointSource) describeLease(held *lease) []byte {
	s.renewLease(held)
	return append(codec.AppendUint(codec.AppendUint(nil, held.id), uint64(len(held.manifest))), held.getManifestChunk(0)...)
}

func (s *checkpointSource) useLease(call checkpointCall) (chunk []byte, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	index := slices.IndexFunc(s.leases, func(held *lease) bool { return held.id == call.leaseID })
	if index < 0 {
		return nil, fmt.Errorf("lease %d has ended", call.leaseID)
	}
	held := s.leases[index]
	s.renewLease(held)
	switch call.operation {
	case operationReadManifest:
		return held.getManifestChunk(call.offset), nil
	case operationRead:
		chunk = make([]byte, call.size)
		err = held.version.ReadFileAt(call.fileNumber, chunk, int64(call.offset))
	case operationVerify:
		err = held.version.VerifyFile(call.fileNumber)
	}
	if errors.Is(err, codec.ErrCorrupt) {
		held.group.ReportCorruption(err)
	}
	if call.operation != operationRead {
		s.releaseLease(index)
	}
	return chunk, err
}

func (s *checkpointSource) releaseLease(index int) {
	s.leases[index].version.Release()
	s.leases = slices.Delete(s.leases, index, index+1)
}

func (s *checkpointSource) expireLeases() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for index := len(s.leases) - 1; index >= 0; index-- {
		if s.host.config.Clock.GetElapsed() >= s.leases[index].expiresAt {
			s.releaseLease(index)
		}
	}
}
