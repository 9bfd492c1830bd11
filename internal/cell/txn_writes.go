package cell

import (
	"bytes"
	"slices"

	"github.com/muralto/cutline/internal/model/record"
)

// maxUnindexedWrites versions are searched faster than a map of them is built.
const maxUnindexedWrites = 16

// writeSet holds the new version, or the tombstone, of each key that a transaction writes. The zero value is empty.
type writeSet struct {
	versions []record.Record
	// indexes is nil up to maxUnindexedWrites versions.
	indexes map[string]int
}

// findVersion returns the version of key, which is valid until setVersion, or nil.
func (s *writeSet) findVersion(key []byte) *record.Record {
	if s.indexes != nil {
		if index, isFound := s.indexes[string(key)]; isFound {
			return &s.versions[index]
		}
		return nil
	}
	for index := range s.versions {
		if bytes.Equal(s.versions[index].Key, key) {
			return &s.versions[index]
		}
	}
	return nil
}

func (s *writeSet) setVersion(version *record.Record) {
	if earlier := s.findVersion(version.Key); earlier != nil {
		*earlier = *version
		return
	}
	s.versions = append(s.versions, *version)
	if len(s.versions) <= maxUnindexedWrites {
		return
	}
	if s.indexes == nil {
		s.indexes = make(map[string]int)
	}
	for index := len(s.indexes); index < len(s.versions); index++ {
		s.indexes[string(s.versions[index].Key)] = index
	}
}

// sortVersions returns the versions in key order.
func (s *writeSet) sortVersions() []record.Record {
	s.indexes = nil
	slices.SortFunc(s.versions, func(left, right record.Record) int { return bytes.Compare(left.Key, right.Key) })
	return s.versions
}
