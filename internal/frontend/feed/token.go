package feed

import (
	"bytes"
	"encoding/binary"

	"github.com/zeebo/xxh3"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/platform/codec"
)

// A resume token is a cut number, a position for each part of a range, and a checksum. It names
// no cell, so it outlasts splits and moves. Each part but the first has its start, as the length
// of the prefix that it shares with the previous start and the rest. Positions are differences.
// Instead of a cut number, the token of a watch has the revision that it has delivered in part, or 0.

const tokenChecksumBytes = 4

// tokenKind is part of the checksum, and changes with the format.
type tokenKind uint64

const (
	watchToken tokenKind = 1 + iota
	changesToken
	reportedChangesToken
)

// tokenCodec encodes the tokens of one kind, cluster and range.
type tokenCodec struct {
	keys keyspace.Range
	seed uint64
	// legacyRestoredAt is the suffix of each token, or 0.
	legacyRestoredAt int64
}

func newTokenCodec(kind tokenKind, cluster *directory.Directory, keys keyspace.Range) tokenCodec {
	scope := codec.AppendBytes(codec.AppendBytes([]byte(cluster.ClusterID), keys.Start), keys.End)
	if cluster.Restore != nil {
		// The tokens of the source stay invalid even if an operator has given both clusters one ID.
		scope = codec.AppendUint(scope, cluster.Restore.FirstCut)
	}
	return tokenCodec{keys: keys, seed: xxh3.HashSeed(scope, uint64(kind)), legacyRestoredAt: cluster.LegacyRestoredAt}
}

// appendToken appends the token of completedCut and positions, which may be empty.
func (t *tokenCodec) appendToken(buffer []byte, completedCut uint64, positions []rangePosition) []byte {
	start := len(buffer)
	buffer = codec.AppendUint(buffer, completedCut)
	previous := rangePosition{start: t.keys.Start}
	for index, part := range positions {
		if index > 0 {
			if part.position == previous.position {
				continue
			}
			sharedLength := keyspace.GetCommonPrefixLength(previous.start, part.start)
			buffer = codec.AppendBytes(codec.AppendUint(buffer, uint64(sharedLength)), part.start[sharedLength:])
		}
		buffer, previous = codec.AppendInt(buffer, part.position-previous.position), part
	}
	return t.appendChecksum(buffer, start)
}

// suffixKind is the mask of the second checksum of a token that is extended by a revision.
type suffixKind uint32

const (
	highestStartSuffix suffixKind = 0xffffffff
	// legacyRestoreTimeSuffix is the outer one.
	legacyRestoreTimeSuffix suffixKind = 0x55555555
)

// appendSuffix extends the token at buffer[start:] by revision and a checksum, unless revision is 0.
func (t *tokenCodec) appendSuffix(buffer []byte, start int, kind suffixKind, revision int64) []byte {
	if revision == 0 {
		return buffer
	}
	buffer = binary.LittleEndian.AppendUint64(buffer, uint64(revision))
	return binary.LittleEndian.AppendUint32(buffer, uint32(kind)^uint32(xxh3.HashSeed(buffer[start:], t.seed)))
}

// splitSuffix reverses appendSuffix. It returns any other token unchanged, and 0.
func (t *tokenCodec) splitSuffix(token []byte, kind suffixKind) (inner []byte, revision int64) {
	const revisionBytes = 8
	end := len(token) - tokenChecksumBytes
	if end < revisionBytes || binary.LittleEndian.Uint32(token[end:]) != uint32(kind)^uint32(xxh3.HashSeed(token[:end], t.seed)) {
		return token, 0
	}
	return token[:end-revisionBytes], int64(binary.LittleEndian.Uint64(token[end-revisionBytes:]))
}

// appendHighestStart extends the token at buffer[start:] by watch.highestStart.
func (t *tokenCodec) appendHighestStart(buffer []byte, start int, highestStart int64) []byte {
	return t.appendSuffix(buffer, start, highestStartSuffix, highestStart)
}

// splitHighestStart reverses appendHighestStart.
func (t *tokenCodec) splitHighestStart(token []byte) (inner []byte, highestStart int64) {
	return t.splitSuffix(token, highestStartSuffix)
}

func (t *tokenCodec) appendChecksum(buffer []byte, start int) []byte {
	return binary.LittleEndian.AppendUint32(buffer, uint32(xxh3.HashSeed(buffer[start:], t.seed)))
}

func (t *tokenCodec) hasValidChecksum(token []byte) bool {
	end := len(token) - tokenChecksumBytes
	return end >= 0 && binary.LittleEndian.Uint32(token[end:]) == uint32(xxh3.HashSeed(token[:end], t.seed))
}

// getMaxTokenParts bounds a token of s, since a part of 8 bytes can become a cursor with a key of 4 KiB. A token
// has a part for each cell, and one for each key within a revision at which a feed has stopped and not yet caught up.
func (s *subscription) getMaxTokenParts() int {
	routes := s.consumer.hub.config.Gateway
	return computeMaxTokenParts(routes.GetRoutedDirectory(), len(routes.ListBoundaries(s.keys)))
}

func computeMaxTokenParts(cluster *directory.Directory, boundaryCount int) int {
	const partsPerRange, sparePartCount = 4, 256
	// The token may precede merges. Within a cut, its position also changes at both ends of each cross-cell prefix.
	return partsPerRange*(boundaryCount+len(cluster.MergedCells)+len(cluster.ListCrossCellKeys())) + sparePartCount
}

func (t *tokenCodec) decodeToken(token []byte, maxPartCount int) (completedCut uint64, positions []rangePosition, _ *cutlinev1.Error) {
	if !t.hasValidChecksum(token) {
		return 0, nil, newInvalidError("resume_token is damaged, or belongs to another cluster, kind of feed or range than %v", t.keys)
	}
	reader := codec.NewReader(token[:len(token)-tokenChecksumBytes])
	completedCut = reader.ReadUint()
	part, startBytes := rangePosition{start: t.keys.Start}, 0
	for reader.HasMore() {
		if len(positions) == maxPartCount {
			// Another node may know of more splits, so the token is not INVALID.
			const format = "resume_token has more than %d parts, which is the limit for the cells that this node knows in its range"
			return 0, nil, newUnavailableError(format, maxPartCount)
		}
		if len(positions) > 0 {
			previousStart := part.start
			sharedLength := min(reader.ReadUint(), uint64(len(previousStart)))
			part.start = append(previousStart[:sharedLength:sharedLength], reader.ReadBytes()...)
			startBytes += len(part.start) + changeOverheadBytes
			if bytes.Compare(part.start, previousStart) <= 0 || !t.keys.EndsAfter(part.start) ||
				len(part.start) > cutlinev1.MaxKeyBytes+1 || startBytes > cutlinev1.MaxMessageBytes {
				reader.Fail()
			}
		}
		if part.position += reader.ReadInt(); part.position < 0 {
			reader.Fail()
		}
		positions = append(positions, part)
	}
	if reader.Err() != nil {
		return 0, nil, newInvalidError("resume_token is malformed")
	}
	return completedCut, positions, nil
}
