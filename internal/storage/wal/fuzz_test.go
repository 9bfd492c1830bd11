package wal

import (
	"bytes"
	"errors"
	"testing"

	"github.com/muralto/cutline/internal/platform/codec"
)

func FuzzDecodeRecords(f *testing.F) {
	f.Add([]byte{kindBase, 3, 2, 'a', 'b', kindRemoval, 0x80, 1, 0, kindPadding, 0})
	f.Add([]byte{kindIncrement, 1, 200})
	f.Fuzz(func(t *testing.T, batch []byte) {
		records, err := decodeRecords(nil, batch)
		if err != nil {
			return
		}
		var encoded []byte
		var expectedBytes int64
		for _, record := range records {
			encoded = append(record.appendHeader(encoded), record.Payload...)
			expectedBytes += record.getEncodedBytes()
		}
		if actual, err := decodeRecords(nil, encoded); err != nil || !areRecordsEqual(actual, records) || int64(len(encoded)) != expectedBytes {
			t.Fatalf("%v is encoded in %d bytes, expected %d, and decodes to %v, %v", records, len(encoded), expectedBytes, actual, err)
		}
	})
}

func FuzzDecodeManifest(f *testing.F) {
	f.Add(manifest{sectorsPerSegment: 8, start: location{9, 3}, lastSegment: 2, epoch: 1}.encodePayload())
	f.Add(manifest{}.encodePayload())
	f.Fuzz(func(t *testing.T, payload []byte) {
		if decoded, err := decodeManifest(payload); err == nil && !bytes.Equal(decoded.encodePayload(), payload) {
			t.Fatalf("%x decodes to %+v, which has another encoding", payload, decoded)
		}
	})
}

// FuzzOpenSectors replaces one sector of a log with another that has a valid checksum.
func FuzzOpenSectors(f *testing.F) {
	f.Add(uint8(0), uint32(0), uint32(0), uint32(1), []byte{kindBase, 1, 1, 'a'})
	f.Add(uint8(3), uint32(0), uint32(0), uint32(1<<31), []byte{9})
	f.Add(uint8(5), uint32(7), uint32(1<<31), uint32(0), []byte{})
	f.Fuzz(func(t *testing.T, position uint8, epoch, index, sectorCount uint32, payload []byte) {
		fixture := newFixture(t, 1).createLog()
		fixture.writeBatch(1, 1000)
		header := sectorHeader{uint64(position % 8), epoch, index, sectorCount}
		sector := make([]byte, sectorBytes)
		copy(sector[sectorHeaderBytes:], payload)
		sealSector(sector, header)
		fixture.overwriteBytes(fixture.log.segments.getPath(1), int64(header.position)*sectorBytes, sector)
		if _, _, err := Open(fixture.startProcess()); err != nil && !errors.Is(err, codec.ErrCorrupt) {
			t.Fatalf("Open returns %v, expected success or ErrCorrupt", err)
		}
	})
}
