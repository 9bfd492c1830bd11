package wal

import (
	"bytes"
	"encoding/binary"
	"math/bits"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/platform/codec"
)

// Record is the unit that the log stores for a group.
type Record struct {
	Group directory.GroupID
	// IsBase marks a complete image of the group's state. Once it is durable, all
	// earlier records of the group are obsolete.
	IsBase bool
	// IsRemoval makes this record and all earlier records of the group obsolete. It
	// releases the segments of a group that will append no further base record.
	IsRemoval bool
	// Payload is opaque. The caller must not modify it after Append.
	Payload []byte
	// Suffix is appended to Payload, which saves the caller a copy. It is empty in a recovered record.
	Suffix []byte
}

// A record is encoded as varints for its kind, group and payload size, and its
// payload. The zero bytes that fill the last sector of a batch read as kindPadding.
const (
	kindPadding = iota
	kindIncrement
	kindBase
	kindRemoval

	maxRecordHeaderBytes = 1 + 2*binary.MaxVarintLen64
)

func (r *Record) appendHeader(buffer []byte) []byte {
	kind := byte(kindIncrement)
	switch {
	case r.IsRemoval:
		kind = kindRemoval
	case r.IsBase:
		kind = kindBase
	}
	return codec.AppendUint(codec.AppendUint(append(buffer, kind), uint64(r.Group)), uint64(r.getPayloadBytes()))
}

func (r *Record) getPayloadBytes() int { return len(r.Payload) + len(r.Suffix) }

func (r *Record) getEncodedBytes() int64 {
	return int64(1 + countVarintBytes(uint64(r.Group)) + countVarintBytes(uint64(r.getPayloadBytes())) + r.getPayloadBytes())
}

func countVarintBytes(value uint64) int { return (bits.Len64(value|1) + 6) / 7 }

// decodeRecords appends the records of batch to records. It copies the payloads.
func decodeRecords(records []Record, batch []byte) ([]Record, error) {
	reader := codec.NewReader(batch)
	for reader.HasMore() {
		kind := reader.ReadUint()
		if kind == kindPadding {
			break
		}
		if kind > kindRemoval {
			reader.Fail()
		}
		records = append(records, Record{
			Group:     directory.GroupID(reader.ReadUint()),
			IsBase:    kind == kindBase,
			IsRemoval: kind == kindRemoval,
			Payload:   bytes.Clone(reader.ReadBytes()),
		})
	}
	return records, reader.Err()
}
