package history

import (
	"bytes"
	"encoding/binary"

	"github.com/cockroachdb/pebble/v2/sstable"
)

// A file is an sstable. Its keys are a record's key and the complement of its
// revision (8 bytes, big-endian), so a seek can skip the versions of a hot key. Its
// values are record bodies.
const (
	revisionBytes = 8
	// tableFormat is row-oriented: the columnar formats write from a goroutine of
	// their own, which a deterministic simulation cannot schedule.
	tableFormat     = sstable.TableFormatPebblev2
	indexBlockBytes = 4 << 10
	// footerBytes is the size of the footer of tableFormat.
	footerBytes = 53
)

func appendTableKey(buffer, key []byte, revision int64) []byte {
	return binary.BigEndian.AppendUint64(append(buffer, key...), ^uint64(revision))
}

// getKeyLength returns the length of the record's key. The index of an empty table
// has an empty table key.
func getKeyLength(tableKey []byte) int { return max(len(tableKey)-revisionBytes, 0) }

var tableComparer = (&sstable.Comparer{
	Name: "cutline.history.1",
	Compare: func(a, b []byte) int {
		aLength, bLength := getKeyLength(a), getKeyLength(b)
		if order := bytes.Compare(a[:aLength], b[:bLength]); order != 0 {
			return order
		}
		return bytes.Compare(a[aLength:], b[bLength:])
	},
	Equal:                bytes.Equal,
	Split:                getKeyLength,
	ComparePointSuffixes: bytes.Compare,
	CompareRangeSuffixes: bytes.Compare,
	AbbreviatedKey: func(tableKey []byte) uint64 {
		return sstable.DefaultComparer.AbbreviatedKey(tableKey[:getKeyLength(tableKey)])
	},
	// Index keys are not shortened.
	Separator: func(buffer, a, _ []byte) []byte { return append(buffer, a...) },
	Successor: func(buffer, a []byte) []byte { return append(buffer, a...) },
}).EnsureDefaults()
