package wal

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"

	"github.com/muralto/cutline/internal/platform/codec"
	"github.com/muralto/cutline/internal/platform/filesystem"
)

const (
	// formatVersion covers the manifest and the segments.
	formatVersion = 1
	manifestName  = "manifest"
	manifestBytes = 36
	// maxPosition keeps all byte offsets within an int64.
	maxPosition = math.MaxInt64 / sectorBytes
)

// manifest describes the extent of the log. It has a fixed size of less than a
// sector and is overwritten in place, which is atomic and works on a full disk.
type manifest struct {
	sectorsPerSegment uint64
	// start is the first batch that recovery reads.
	start location
	// lastSegment is the number of the last segment that must exist. Segment 1
	// starts at position 0.
	lastSegment uint64
	// epoch is the number of calls of Open since Create.
	epoch uint32
}

func (m manifest) encodePayload() []byte {
	buffer := make([]byte, 0, manifestBytes)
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
	if _, err = file.WriteAt(codec.Seal(formatVersion, m.encodePayload()), 0); err == nil {
		err = file.SyncData()
	}
	return errors.Join(err, file.Close())
}
