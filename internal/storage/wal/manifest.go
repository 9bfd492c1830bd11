package wal

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"

	"github.com/muralto/cutline/internal/platform/codec"
	"github.com/muralto/cutline/internal/platform/durable"
	"github.com/muralto/cutline/internal/platform/filesystem"
)

const (
	// formatVersion covers the manifest and the segments.
	formatVersion = 1
	manifestName  = "manifest"
	manifestBytes = 36
	// A manifest of paddedFormatVersion starts with manifestPaddingBytes zeros, with which its file fills a block. btrfs
	// stores a smaller file in its metadata, where each overwrite needs free space.
	paddedFormatVersion  = 2
	manifestPaddingBytes = filesystem.BlockBytes - 1 - manifestBytes - 8
	// maxPosition keeps all byte offsets within an int64.
	maxPosition = math.MaxInt64 / sectorBytes
)

// manifest describes the extent of the log. Its fields and its checksum lie within
// one sector and are overwritten in place, which is atomic and works on a full disk.
type manifest struct {
	sectorsPerSegment uint64
	// start is the first batch that recovery reads.
	start location
	// lastSegment is the number of the last segment that must exist. Segment 1
	// starts at position 0.
	lastSegment uint64
	// epoch is the number of calls of Open since Create.
	epoch uint32
	// isPadded selects paddedFormatVersion.
	isPadded bool
}

func (m manifest) getFormatVersion() byte {
	if m.isPadded {
		return paddedFormatVersion
	}
	return formatVersion
}

// readManifest reads the file at path in either format.
func readManifest(fileSystem filesystem.FS, path string) (manifest, error) {
	payload, err := durable.ReadFile(fileSystem, path, formatVersion)
	isPadded := errors.Is(err, codec.ErrNewerFormat)
	if isPadded {
		payload, err = durable.ReadFile(fileSystem, path, paddedFormatVersion)
		payload = payload[min(len(payload), manifestPaddingBytes):]
	}
	if err != nil {
		return manifest{}, classifyMissing(err)
	}
	decoded, err := decodeManifest(payload)
	decoded.isPadded = isPadded
	return decoded, err
}

func (m manifest) encodePayload() []byte {
	var buffer []byte
	if m.isPadded {
		buffer = make([]byte, manifestPaddingBytes, filesystem.BlockBytes)
	}
	for _, value := range []uint64{m.sectorsPerSegment, m.start.position, m.start.sequence, m.lastSegment} {
		buffer = binary.LittleEndian.AppendUint64(buffer, value)
	}
	return binary.LittleEndian.AppendUint32(buffer, m.epoch)
}

func decodeManifest(payload []byte) (manifest, error) {
	if len(payload) != manifestBytes {
		return manifest{}, fmt.Errorf("%w: manifest has %d bytes, expected %d", codec.ErrCorrupt, len(payload), manifestBytes)
	}
	decoded := manifest{
		sectorsPerSegment: binary.LittleEndian.Uint64(payload),
		start:             location{binary.LittleEndian.Uint64(payload[8:]), binary.LittleEndian.Uint64(payload[16:])},
		lastSegment:       binary.LittleEndian.Uint64(payload[24:]),
		epoch:             binary.LittleEndian.Uint32(payload[32:]),
	}
	if decoded.sectorsPerSegment == 0 || decoded.lastSegment > maxPosition/decoded.sectorsPerSegment ||
		decoded.start.position >= decoded.getEnd() {
		return manifest{}, fmt.Errorf("%w: inconsistent manifest %+v", codec.ErrCorrupt, decoded)
	}
	return decoded, nil
}

// getEnd returns the position that follows the last segment.
func (m manifest) getEnd() uint64 { return m.lastSegment * m.sectorsPerSegment }

// overwriteFile durably replaces the content of the existing file at path with m.
func (m manifest) overwriteFile(fileSystem filesystem.FS, path string) error {
	file, err := fileSystem.OpenReadWrite(path)
	if err != nil {
		return err
	}
	if _, err = file.WriteAt(codec.Seal(m.getFormatVersion(), m.encodePayload()), 0); err == nil {
		err = file.SyncData()
	}
	return errors.Join(err, file.Close())
}
