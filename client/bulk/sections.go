package bulk

import (
	"bytes"
	"slices"

	"github.com/muralto/cutline/client"
)

// maxSectionCount bounds the memory of a sectionList.
const maxSectionCount = 256

// section is a sequence of whole rows of a file.
type section struct {
	// offset and sizeBytes refer to the text after the preamble.
	offset, sizeBytes  int64
	precedingLineCount int
	// The keys are empty if the section has no row.
	lowestKey, highestKey []byte
	// isUnsorted is set if a key is below an earlier one.
	isUnsorted bool
}

func (s *section) includeKey(key []byte) {
	if len(key) == 0 {
		return
	}
	if len(s.lowestKey) == 0 || bytes.Compare(key, s.lowestKey) < 0 {
		s.lowestKey = append(s.lowestKey[:0], key...)
	}
	if order := bytes.Compare(key, s.highestKey); order > 0 {
		s.highestKey = append(s.highestKey[:0], key...)
	} else if order < 0 {
		s.isUnsorted = true
	}
}

// appendSection adds next, which follows s in the file.
func (s *section) appendSection(next section) {
	s.sizeBytes += next.sizeBytes
	s.isUnsorted = s.isUnsorted || next.isUnsorted
	s.includeKey(next.lowestKey)
	s.includeKey(next.highestKey)
}

// sectionList divides a file so that each key of a section is below all keys of the next.
// The sections can then be written in any order. A shuffled file has only one.
type sectionList []section

// addSection appends next, and merges it with the sections that are not entirely below it.
func (l sectionList) addSection(next section) sectionList {
	for len(l) > 0 {
		last := l[len(l)-1]
		if len(last.highestKey) > 0 && bytes.Compare(last.highestKey, next.lowestKey) < 0 {
			break
		}
		last.appendSection(next)
		l, next = l[:len(l)-1], last
	}
	if l = append(l, next); len(l) == maxSectionCount {
		return l.mergeSections(maxSectionCount / 2)
	}
	return l
}

// isSorted reports whether no key of the file is below an earlier one.
func (l sectionList) isSorted() bool {
	return !slices.ContainsFunc(l, func(part section) bool { return part.isUnsorted })
}

func (l sectionList) getSizeBytes() int64 { return l[len(l)-1].offset + l[len(l)-1].sizeBytes }

// getKeyRange returns a small range that holds all keys of the file. The caller may have no grant for other keys.
func (l sectionList) getKeyRange() client.Range {
	return client.Between(string(l[0].lowestKey), client.Prefix(string(l[len(l)-1].highestKey)).End)
}

// mergeSections returns at most maxCount sections of similar size, and invalidates l.
func (l sectionList) mergeSections(maxCount int) sectionList {
	shareBytes, merged := l.getSizeBytes()/int64(maxCount)+1, l[:1]
	for _, next := range l[1:] {
		if last := &merged[len(merged)-1]; last.offset/shareBytes == next.offset/shareBytes {
			last.appendSection(next)
		} else {
			merged = append(merged, next)
		}
	}
	return merged
}
