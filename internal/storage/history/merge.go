package history

import (
	"bytes"
	"cmp"

	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/platform/timeslice"
)

// entry is an encoded version. Entries are ordered by key, then newest first.
type entry struct {
	key      []byte
	revision int64
	body     []byte
}

func (e *entry) compareVersion(key []byte, revision int64) int {
	if order := bytes.Compare(e.key, key); order != 0 {
		return order
	}
	return cmp.Compare(revision, e.revision)
}

// source iterates forward over sorted entries. seekEntry and readNextEntry set current, which is
// valid until the next call, and return false at the end.
type source interface {
	// seekEntry moves to the first entry that is not before key at revision. The current
	// entry, if any, must be before that.
	seekEntry(key []byte, revision int64, current *entry) (bool, error)
	readNextEntry(current *entry) (bool, error)
	// mayContainKey returns false only if no entry has key, or with an error.
	mayContainKey(key []byte) (bool, error)
	// findKeyBefore returns a key below keys.End from which about spanBytes of entries precede that end. If keys has
	// fewer, the result is at most keys.Start. It must precede the first seek.
	findKeyBefore(keys keyspace.Range, spanBytes int) ([]byte, error)
	// closeSource may be called more than once.
	closeSource()
}

func closeSources(sources []source) {
	for _, input := range sources {
		input.closeSource()
	}
}

// Merging or sorting these numbers of entries takes about timeslice.Duration.
const mergedEntriesPerSlice, sortedEntriesPerSlice = 256, 2048

// selection describes the entries that mergeSources yields.
type selection struct {
	keys keyspace.Range
	// position is the highest revision.
	position int64
	// isNewestOnly omits all but the newest selected version of each key.
	isNewestOnly bool
}

// mergeSources visits the selected entries of sources in order, tombstones included
// and duplicates once, until visit returns false or an error. The sources are
// ordered oldest first, and are closed on return.
func mergeSources(sources []source, selected selection, visit func(*entry) (bool, error)) error {
	defer closeSources(sources)
	tree, err := newLoserTree(sources, selected.keys.Start, selected.position)
	// key is that of the last winner, and maxRevision the highest of its revisions that is still selected.
	var key []byte
	maxRevision := selected.position
	for index := 0; err == nil && tree.winner.code != exhaustedCode; index++ {
		timeslice.YieldEvery(mergedEntriesPerSlice, index)
		current := &tree.cursors[tree.winner.cursorIndex]
		if code := tree.winner.code; code != equalKeyCode {
			if !selected.keys.EndsAfter(current.key) {
				break
			}
			key = append(key[:code.getOffset()], current.key[code.getOffset():]...)
			maxRevision = selected.position
		}
		if current.revision <= maxRevision {
			if shouldContinue, err := visit(&current.entry); !shouldContinue || err != nil {
				return err
			}
			if maxRevision = current.revision - 1; selected.isNewestOnly {
				maxRevision = 0 // Revisions are positive.
			}
		}
		tree.winner.code, err = current.advanceTo(key, maxRevision)
		tree.replayMatches()
	}
	return err
}

// findNewest visits the newest version of key at position, if there is one. Unlike
// mergeSources, it does not touch the sources that are older than that version.
func findNewest(sources []source, key []byte, position int64, visit func(*entry) (bool, error)) error {
	defer closeSources(sources)
	var current entry
	for index := len(sources) - 1; index >= 0; index-- {
		isValid, err := sources[index].mayContainKey(key)
		if isValid {
			isValid, err = sources[index].seekEntry(key, position, &current)
		}
		if err != nil {
			return err
		}
		if isValid && bytes.Equal(current.key, key) {
			_, err := visit(&current)
			return err
		}
		sources[index].closeSource()
	}
	return nil
}
