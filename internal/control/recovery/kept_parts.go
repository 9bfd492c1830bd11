package recovery

import (
	"encoding/json"
	"fmt"

	"github.com/zeebo/xxh3"

	"github.com/muralto/cutline/internal/model/directory"
)

// exportChunkBytes can be sent within callTimeout on a slow link.
const exportChunkBytes = 256 << 10

// exportCall asks for an exportChunk.
type exportCall struct {
	Part     directory.CheckpointPart `json:"part"`
	Recovery *directory.Recovery      `json:"recovery"`
	Offset   int                      `json:"offset"`
}

// KeptExport is an encoded cell.Export of a kept checkpoint.
type KeptExport struct {
	encoded  []byte
	checksum uint64
}

// NewKeptExport takes over encoded.
func NewKeptExport(encoded []byte) *KeptExport {
	return &KeptExport{encoded: encoded, checksum: xxh3.Hash(encoded)}
}

// exportChunk has the bytes from an offset on, and the size and the checksum of all. A restart of its node changes those.
type exportChunk struct {
	Data      []byte `json:"data"`
	SizeBytes int    `json:"size_bytes"`
	Checksum  uint64 `json:"checksum"`
}

func (s *Service) serveExportCall(request *exportCall, respond func([]byte, error)) {
	s.config.ExportCheckpoint(request.Part, request.Recovery, func(export *KeptExport, err error) {
		if err != nil {
			respond(nil, err)
			return
		}
		rest := export.encoded[min(request.Offset, len(export.encoded)):]
		chunk := exportChunk{Data: rest[:min(len(rest), exportChunkBytes)], SizeBytes: len(export.encoded), Checksum: export.checksum}
		respond(json.Marshal(chunk))
	})
}

// FetchKeptParts passes the encoded cell.Export of each of recovery.LaterParts to done, on any goroutine. A call can time
// out while its node builds the export. That node keeps the result for the next attempt.
func (s *Service) FetchKeptParts(recovery *directory.Recovery, done func(exports [][]byte, err error)) {
	var exports [][]byte
	var fetchChunk func(received []byte)
	fetchChunk = func(received []byte) {
		if len(exports) == len(recovery.LaterParts) {
			done(exports, nil)
			return
		}
		part := recovery.LaterParts[len(exports)]
		request := &call{Export: &exportCall{Part: part, Recovery: recovery, Offset: len(received)}}
		s.callNodes([]directory.NodeID{part.Node}, request, func(responses map[directory.NodeID][]byte) {
			var chunk exportChunk
			err := json.Unmarshal(responses[part.Node], &chunk)
			received = append(received, chunk.Data...)
			switch {
			case err == nil && len(received) < chunk.SizeBytes:
				fetchChunk(received)
			case err == nil && xxh3.Hash(received) == chunk.Checksum:
				exports = append(exports, received)
				fetchChunk(nil)
			default:
				done(nil, fmt.Errorf("node %d has not sent the whole kept checkpoint %s yet", part.Node, part.Name))
			}
		})
	}
	fetchChunk(nil)
}
