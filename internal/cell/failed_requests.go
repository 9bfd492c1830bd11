package cell

import (
	"bytes"
	"slices"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/platform/codec"
	"github.com/muralto/cutline/internal/platform/compression"
)

// ExpireRequests returns entries, in which each command of failed has the deadline 0. Such a command has no effect, and
// still takes its revision, so the later ones keep theirs.
func ExpireRequests(entries [][]byte, failed []directory.FailedRequest) [][]byte {
	if len(failed) == 0 {
		return entries
	}
	isFailed := make(map[RequestKey]bool)
	for _, request := range failed {
		key := RequestKey{Deadline: request.Deadline}
		copy(key.ID[:], request.ID)
		isFailed[key] = true
	}
	entries = slices.Clone(entries)
	for index, entry := range entries {
		if expired := expireCommands(entry, isFailed); expired != nil {
			entries[index] = expired
		}
	}
	return entries
}

// expireCommands returns nil if entry has no such command, or is malformed.
func expireCommands(entry []byte, isFailed map[RequestKey]bool) (expired []byte) {
	const deadlineOffset, deadlineBytes = 2 + cutlinev1.RequestIDBytes, 8
	if IsCompressedEntry(entry) {
		var err error
		if entry, err = compression.AppendDecompressed(nil, entry[1:], maxCompressibleEntryBytes); err != nil {
			return nil
		}
	}
	if len(entry) == 0 || entry[0] != entryFormatVersion {
		return nil
	}
	reader := codec.NewReader(entry[1:])
	reader.ReadInt()
	for reader.HasMore() {
		var decoded command
		start := len(entry) - reader.GetRemainingBytes()
		if readCommand(reader, &decoded) != nil || reader.Err() != nil {
			return nil
		}
		if isFailed[RequestKey{ID: decoded.request.ID, Deadline: decoded.request.Deadline}] {
			if expired == nil {
				expired = bytes.Clone(entry)
			}
			clear(expired[start+deadlineOffset:][:deadlineBytes])
		}
	}
	return expired
}
