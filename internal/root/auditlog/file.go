package auditlog

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/muralto/cutline/internal/platform/codec"
	"github.com/muralto/cutline/internal/root/cutlog"
	"github.com/muralto/cutline/internal/root/state"
	"github.com/muralto/cutline/internal/storage/checkpoint"
)

const (
	// A file is one segment, sealed with formatVersion. Its description is a state.AuditSummary.
	formatVersion = 1
	// A description with more than maxListedPrincipalCount principals lists none.
	maxListedPrincipalCount = 8
)

func encodeSummary(summary state.AuditSummary) []byte {
	buffer := codec.AppendUint([]byte{cutlog.AttachedFileMarker}, summary.LastNumber)
	buffer = codec.AppendInt(codec.AppendInt(buffer, summary.FirstTime), summary.LastTime)
	if len(summary.Principals) <= maxListedPrincipalCount {
		for _, principal := range summary.Principals {
			buffer = codec.AppendBytes(buffer, []byte(principal))
		}
	}
	return buffer
}

// decodeSummary requires cutlog.IsAttachedFile.
func decodeSummary(file checkpoint.File) (state.AuditSummary, error) {
	reader := codec.NewReader(getEncodedSummary(file))
	summary := state.AuditSummary{LastNumber: reader.ReadUint(), FirstTime: reader.ReadInt(), LastTime: reader.ReadInt()}
	for reader.HasMore() {
		summary.Principals = append(summary.Principals, string(reader.ReadBytes()))
	}
	if err := reader.Finish(); err != nil {
		return summary, fmt.Errorf("decode the description of audit log file %d: %w", file.Number, err)
	}
	return summary, nil
}

func writeFile(store *checkpoint.Store, segment *state.AuditLog) (checkpoint.File, error) {
	writer, err := store.CreateFile()
	if err != nil {
		return checkpoint.File{}, err
	}
	defer writer.Abort()
	if _, err := writer.Write(codec.Seal(formatVersion, segment.EncodeSegment())); err != nil {
		return checkpoint.File{}, err
	}
	return writer.Finish(encodeSummary(segment.SummarizeSegment()))
}

func readFile(version *checkpoint.Version, number uint64) (*state.AuditLog, error) {
	content, err := version.ReadFile(number)
	if err == nil {
		content, err = codec.Unseal(formatVersion, content)
	}
	if err != nil {
		return nil, fmt.Errorf("read audit log file %d: %w", number, err)
	}
	return state.DecodeAuditSegment(content)
}

// RebuildFile writes the content of corrupt, a file in the checkpoint of another replica. All replicas write equal
// files, so it fails unless store has an intact copy. It must run on a worker.
func RebuildFile(
	store *checkpoint.Store, corrupt checkpoint.CorruptFile, writer *checkpoint.FileWriter,
) (checkpoint.File, error) {
	version := store.Acquire()
	defer version.Release()
	files := version.Manifest.Files
	index := slices.IndexFunc(files, func(local checkpoint.File) bool {
		return local.Checksum == corrupt.Checksum && bytes.Equal(local.Description, corrupt.Description)
	})
	if index < 0 {
		return checkpoint.File{}, fmt.Errorf("the local checkpoint has no copy of audit log file %d", corrupt.Number)
	}
	content, err := version.ReadFile(files[index].Number)
	if err == nil {
		_, err = writer.Write(content)
	}
	if err != nil {
		return checkpoint.File{}, err
	}
	return writer.Finish(corrupt.Description)
}
