package transfer

import (
	"math"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/platform/codec"
)

const (
	maxChunkBytes = 1 << 20
	// With renewalOffset, operationReadManifest only renews the lease. Its response is empty unless a read of that
	// lease waits in the throttle of the source.
	renewalOffset = math.MaxUint64
)

// Operations of a checkpointCall. The values are part of the peer protocol.
const (
	// operationOpen leases a checkpoint, and returns the lease ID, the size of the
	// manifest and its first chunk. Its offset is 0, or the position for checkpoint.CopyPlanner.TrimFile.
	// Its fileNumber is 0, or a lease to continue. A source may ignore both.
	operationOpen = iota
	operationRead
	operationClose
	// operationVerify closes the lease, and reports that the copy of a file had a
	// wrong checksum.
	operationVerify
	// operationReadManifest returns the chunk of the manifest at offset.
	operationReadManifest
)

// checkpointCall is a request from the receiver of a copy to its source.
type checkpointCall struct {
	operation uint64
	// group and minimum are those of the Request. isMove is set while the copy is background work.
	group   directory.GroupID
	minimum Minimum
	isMove  bool
	// isHistory marks ClassHistory. It is encoded only if it is set, which needs directory.FeatureLevelDeferredHistory.
	isHistory bool
	leaseID   uint64
	// fileNumber, offset and size select a chunk.
	fileNumber, offset, size uint64
}

func (call checkpointCall) encodePayload() (payload []byte) {
	fields := []uint64{
		call.operation, uint64(call.group), call.minimum.Index, uint64(call.minimum.Generation),
		call.leaseID, call.fileNumber, call.offset, call.size,
	}
	for _, field := range fields {
		payload = codec.AppendUint(payload, field)
	}
	payload = codec.AppendBool(payload, call.isMove)
	if call.isHistory {
		return codec.AppendBool(payload, true)
	}
	return payload
}

func decodeCheckpointCall(payload []byte) (checkpointCall, error) {
	reader := codec.NewReader(payload)
	call := checkpointCall{
		operation:  reader.ReadUint(),
		group:      directory.GroupID(reader.ReadUint()),
		minimum:    Minimum{Index: reader.ReadUint(), Generation: uint32(reader.ReadUint())},
		leaseID:    reader.ReadUint(),
		fileNumber: reader.ReadUint(),
		offset:     reader.ReadUint(),
		size:       reader.ReadUint(),
		isMove:     reader.ReadBool(),
		isHistory:  reader.HasMore() && reader.ReadBool(),
	}
	if call.operation > operationReadManifest || call.size > maxChunkBytes {
		reader.Fail()
	}
	return call, reader.Finish()
}
