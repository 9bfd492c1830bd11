package history

import (
	"bytes"
	"hash/maphash"
	"sync"
	"unsafe"
)

// maxIndexedVersionCount bounds the versions that one FindRecentVersion adds to an index, so that it takes about as
// long as a read of a View at most.
const maxIndexedVersionCount = 512

// hashEntryBytes is the size of an entry of listsByHash at the lowest load of a map, 7/16.
const hashEntryBytes = 40

// LookupResult is the result of FindRecentVersion.
type LookupResult int

const (
	// LookupUnknown means that only a View can answer.
	LookupUnknown LookupResult = iota
	// LookupFound means that the newest version at or below the position is in memory.
	LookupFound
	// LookupUnchanged means that the key has no version above the position.
	LookupUnchanged
)

var keyHashSeed = maphash.MakeSeed()

// versionIndex finds the versions of a key in a prefix of a segment. Readers extend it, so a cell without gets at a
// snapshot pays nothing for it.
type versionIndex struct {
	mutex sync.Mutex
	// size is that of the indexed prefix, and next the address after it.
	size int
	next address
	// listsByHash has the hashes of the indexed keys.
	listsByHash map[uint64]versionList
	// versions[0] ends every list.
	versions []indexedVersion
}

// versionList holds indexes in versionIndex.versions, or 0.
type versionList struct {
	newest uint32
	// lastPassed is the oldest version above the position of an earlier search. Many gets have the same position, and
	// their searches start there instead of passing all later versions of a hot key again.
	lastPassed uint32
}

// indexedVersion is an element of the list of a key's versions, which descend by revision. jump makes it a
// skew-binary list, so a search of the n versions of a hot key takes O(log n) steps.
type indexedVersion struct {
	revision              int64
	location              address
	previous, jump, depth uint32
}

// FindRecentVersion looks for the newest version of key at or below position, without I/O. With LookupFound, it
// appends the body of that record to buffer. Every version of key through position must have been appended. It may
// run on any goroutine, but not concurrently with Append.
func (h *History) FindRecentVersion(key []byte, position int64, buffer []byte) ([]byte, LookupResult) {
	hash := maphash.Bytes(keyHashSeed, key)
	// A flush drops a segment only under sealedMutex, and after the layout has its delta.
	h.sealedMutex.Lock()
	defer h.sealedMutex.Unlock()
	mergeRevision := h.absorbed.lastRevision
	if position < mergeRevision || len(h.sealed) > 0 && h.sealed[0].lastRevision <= mergeRevision {
		return buffer, LookupUnknown
	}
	hasNewerVersion := false
	for index := len(h.sealed); index >= 0; index-- {
		searched := &h.active
		if index < len(h.sealed) {
			searched = &h.sealed[index]
		}
		if searched.size == 0 {
			continue
		}
		found, hasKey, isIndexed := searched.index.byKey.findVersion(searched, hash, position)
		if !isIndexed {
			return buffer, LookupUnknown
		}
		if found.depth > 0 {
			version := searched.getEntry(found.location)
			if !bytes.Equal(version.key, key) {
				return buffer, LookupUnknown
			}
			return append(buffer, version.body...), LookupFound
		}
		hasNewerVersion = hasNewerVersion || hasKey
	}
	if hasNewerVersion || position < h.layout.Load().headRevision || h.isClosed.Load() {
		return buffer, LookupUnknown
	}
	return buffer, LookupUnchanged
}

// GetVersionIndexBytes returns the memory that FindRecentVersion holds until the next flush. It belongs to the event
// loop.
func (h *History) GetVersionIndexBytes() int64 {
	h.sealedMutex.Lock()
	defer h.sealedMutex.Unlock()
	byteCount := h.active.getVersionIndexBytes()
	for index := range h.sealed {
		byteCount += h.sealed[index].getVersionIndexBytes()
	}
	return int64(byteCount)
}

func (s *segment) getVersionIndexBytes() int {
	if s.size == 0 {
		return 0
	}
	index := &s.index.byKey
	index.mutex.Lock()
	defer index.mutex.Unlock()
	return cap(index.versions)*int(unsafe.Sizeof(indexedVersion{})) + len(index.listsByHash)*hashEntryBytes
}

// findVersion returns a found of depth 0 if prefix has no version at or below position for hash.
func (i *versionIndex) findVersion(
	prefix *segment, hash uint64, position int64,
) (found indexedVersion, hasKey, isIndexed bool) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	for count := 0; i.size < prefix.size; count++ {
		if count == maxIndexedVersionCount {
			return found, false, false
		}
		i.addNextVersion(prefix)
	}
	list := i.listsByHash[hash]
	currentIndex := list.newest
	if list.lastPassed != 0 && i.versions[list.lastPassed].revision > position {
		currentIndex = list.lastPassed
	}
	passedIndex := list.lastPassed
	for currentIndex != 0 && i.versions[currentIndex].revision > position {
		passedIndex = currentIndex
		if passed := &i.versions[passedIndex]; i.versions[passed.jump].revision > position {
			currentIndex = passed.jump
		} else {
			currentIndex = passed.previous
		}
	}
	if passedIndex != list.lastPassed {
		list.lastPassed = passedIndex
		i.listsByHash[hash] = list
	}
	return i.versions[currentIndex], list.newest != 0, true
}

func (i *versionIndex) addNextVersion(prefix *segment) {
	if i.size == 0 {
		i.listsByHash = make(map[uint64]versionList)
		i.versions = make([]indexedVersion, 1)
	}
	if len(prefix.getBytes(i.next)) == 0 {
		i.next = (i.next>>32 + 1) << 32
	}
	version := prefix.getEntry(i.next)
	hash := maphash.Bytes(keyHashSeed, version.key)
	list := i.listsByHash[hash]
	previousIndex := list.newest
	previous := i.versions[previousIndex]
	added := indexedVersion{
		revision: version.revision, location: i.next, previous: previousIndex, jump: previousIndex,
		depth: previous.depth + 1,
	}
	if skipped := i.versions[previous.jump]; previous.depth-skipped.depth == skipped.depth-i.versions[skipped.jump].depth {
		added.jump = skipped.jump
	}
	list.newest = uint32(len(i.versions))
	i.listsByHash[hash] = list
	i.versions = append(i.versions, added)
	size := entryHeaderBytes + len(version.key) + len(version.body)
	i.size += size
	i.next += address(size)
}
