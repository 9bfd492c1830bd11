package transfer

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/network/peer"
	"github.com/muralto/cutline/internal/platform/codec"
	"github.com/muralto/cutline/internal/storage/checkpoint"
)

// A Probe ends with the first response after maxProbeBytes or maxProbeDuration.
const (
	maxProbeBytes    = 4 << 20
	maxProbeDuration = time.Second
)

// Probe measures the rate at which a peer supplies its checkpoint. It discards what it reads, and repeats no call.
type Probe struct {
	config *Config
	source directory.NodeID
	// call holds the fields that all calls share.
	call           checkpointCall
	startedAt      time.Duration
	receivedBytes  int64
	bytesPerSecond atomic.Int64

	// manifest holds the chunks received so far, of manifestSize bytes in total.
	manifest     []byte
	manifestSize uint64
}

// StartProbe measures source, which must have a checkpoint of group that satisfies minimum.
func (s *Service) StartProbe(source directory.NodeID, group directory.GroupID, minimum Minimum) *Probe {
	p := &Probe{config: &s.config, source: source, startedAt: s.config.Clock.GetElapsed()}
	p.call = checkpointCall{group: group, minimum: minimum}
	p.callSource(checkpointCall{operation: operationOpen}, func(response []byte) {
		reader := codec.NewReader(response)
		p.call.leaseID, p.manifestSize = reader.ReadUint(), reader.ReadUint()
		p.handleManifestChunk(reader.ReadRest())
	})
	return p
}

// GetBytesPerSecond returns 0 while p runs, and if it has failed. It is safe for concurrent use.
func (p *Probe) GetBytesPerSecond() int64 { return p.bytesPerSecond.Load() }

// callSource runs handleResponse on a worker, or ends p if the call fails.
func (p *Probe) callSource(call checkpointCall, handleResponse func([]byte)) {
	call.group, call.minimum, call.leaseID = p.call.group, p.call.minimum, p.call.leaseID
	p.config.Endpoint.Call(p.source, peer.MethodCheckpoint, call.encodePayload(), fetchCallTimeout, func(response []byte, err error) {
		p.receivedBytes += int64(len(response))
		switch {
		case call.operation == operationClose:
		case err != nil:
			p.closeLease()
		default:
			p.config.Workers.Post(func() { handleResponse(response) })
		}
	})
}

func (p *Probe) handleManifestChunk(chunk []byte) {
	p.manifest = append(p.manifest, chunk...)
	if len(chunk) > 0 && uint64(len(p.manifest)) < p.manifestSize {
		p.callSource(checkpointCall{operation: operationReadManifest, offset: uint64(len(p.manifest))}, p.handleManifestChunk)
		return
	}
	manifest, err := checkpoint.DecodeManifest(p.manifest)
	p.manifest = nil
	if err != nil || len(manifest.Files) == 0 {
		p.closeLease()
		return
	}
	largest := slices.MaxFunc(manifest.Files, func(left, right checkpoint.File) int { return cmp.Compare(left.Size, right.Size) })
	p.readChunk(largest, 0)
}

// readChunk reads file from offset, and again from its start. Each chunk doubles receivedBytes, so none exceeds a slow link by much.
func (p *Probe) readChunk(file checkpoint.File, offset int64) {
	if offset == file.Size {
		offset = 0
	}
	size := min(max(p.receivedBytes, initialBatchBytes), maxChunkBytes, file.Size-offset)
	p.callSource(checkpointCall{operation: operationRead, fileNumber: file.Number, offset: uint64(offset), size: uint64(size)}, func([]byte) {
		duration := p.config.Clock.GetElapsed() - p.startedAt
		if p.receivedBytes < maxProbeBytes && duration < maxProbeDuration {
			p.readChunk(file, offset+size)
			return
		}
		p.bytesPerSecond.Store(min(int64(float64(p.receivedBytes)/max(duration, time.Millisecond).Seconds()), p.config.getFetchBytesPerSecond()))
		p.closeLease()
	})
}

func (p *Probe) closeLease() {
	if p.call.leaseID != 0 {
		p.callSource(checkpointCall{operation: operationClose}, nil)
	}
}
