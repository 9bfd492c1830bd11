package root

import (
	"sync"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/cut"
	"github.com/muralto/cutline/internal/model/directory"
)

// encodedCutCount is the number of consecutive cuts whose encoding is kept.
const encodedCutCount = 16

// encodedCuts keeps the last large encoding of each recent cut, which many nodes ask for at
// nearly the same time. It is safe for concurrent use.
type encodedCuts struct {
	mutex   sync.Mutex
	entries [encodedCutCount]encodedCut
}

type encodedCut struct {
	key     encodedCutKey
	encoded []byte
}

type encodedCutKey struct {
	number, directoryVersion uint64
	ranges                   string
}

// encodeCut returns the encoded result of buildCutMessage, which must not be modified.
func (e *encodedCuts) encodeCut(source *cut.Cut, ranges *cutlinev1.KeyRange, cluster *directory.Directory) []byte {
	if getSizeFlag(cluster, ranges) == 0 {
		return marshalMessage(buildCutMessage(source, ranges, cluster))
	}
	key := encodedCutKey{number: source.Number, directoryVersion: cluster.Version, ranges: string(marshalMessage(ranges))}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	entry := &e.entries[source.Number%encodedCutCount]
	if entry.key != key {
		*entry = encodedCut{key: key, encoded: marshalMessage(buildCutMessage(source, ranges, cluster))}
	}
	return entry.encoded
}
