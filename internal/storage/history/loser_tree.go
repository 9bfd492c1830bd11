package history

import (
	"math"

	"github.com/muralto/cutline/internal/model/keyspace"
)

// maxStepsBeforeSeek bounds the versions of a hot key that are skipped one by one.
const maxStepsBeforeSeek = 32

// keyCode is the offset-value code of a key, relative to a reference key that is not above it: the complement of the
// first offset at which they differ, and then the byte of the key at that offset.
//
// Of two keys with one reference and different codes, the lower code has the lower key, and the higher code
// stays valid relative to that key. Only equal codes need a comparison of bytes.
type keyCode uint64

const (
	equalKeyCode keyCode = 0
	// exhaustedCode is that of a source without further entries.
	exhaustedCode keyCode = math.MaxUint64
)

// computeKeyCode returns the code of key, whose common prefix with the reference has sharedLength bytes.
func computeKeyCode(key []byte, sharedLength int) keyCode {
	if sharedLength == len(key) {
		return equalKeyCode
	}
	return keyCode(^uint32(sharedLength))<<8 | keyCode(key[sharedLength])
}

func (c keyCode) getOffset() int { return int(^uint32(c >> 8)) }

type cursor struct {
	entry
	source source
}

// advanceTo leaves the current entry, which has key, for the first one with a later key or at most maxRevision. It
// returns the code of that entry relative to key.
func (c *cursor) advanceTo(key []byte, maxRevision int64) (_ keyCode, err error) {
	for stepCount := 0; ; stepCount++ {
		var isValid bool
		if stepCount == maxStepsBeforeSeek {
			isValid, err = c.source.seekEntry(key, maxRevision, &c.entry)
		} else {
			isValid, err = c.source.readNextEntry(&c.entry)
		}
		if !isValid {
			return exhaustedCode, err
		}
		code := computeKeyCode(c.key, keyspace.GetCommonPrefixLength(key, c.key))
		if code != equalKeyCode || c.revision <= maxRevision {
			return code, nil
		}
	}
}

type treeNode struct {
	code        keyCode
	cursorIndex int
}

// loserTree is a tournament tree that finds the cursor with the first entry. Between equal entries, the cursor with
// the higher index wins.
type loserTree struct {
	cursors []cursor
	// The code of winner is relative to the key of the previous winner, or at first to the empty key.
	winner treeNode
	// Node n has the children 2n and 2n+1, node 1 is the root, and cursor i is node len(cursors)+i. losers holds the
	// loser at each inner node, with its code relative to the winner there.
	losers []treeNode
}

// newLoserTree moves sources to their first entries that are not before key at revision.
func newLoserTree(sources []source, key []byte, revision int64) (loserTree, error) {
	tree := loserTree{
		cursors: make([]cursor, 0, len(sources)), losers: make([]treeNode, len(sources)),
		winner: treeNode{code: exhaustedCode},
	}
	for _, input := range sources {
		index := len(tree.cursors)
		tree.cursors = append(tree.cursors, cursor{source: input})
		isValid, err := input.seekEntry(key, revision, &tree.cursors[index].entry)
		if err != nil {
			return tree, err
		}
		if !isValid {
			tree.cursors = tree.cursors[:index]
		}
	}
	if len(tree.cursors) > 0 {
		tree.winner = tree.buildSubtree(1)
	}
	return tree, nil
}

// buildSubtree returns the winner at nodeIndex.
func (t *loserTree) buildSubtree(nodeIndex int) treeNode {
	if index := nodeIndex - len(t.cursors); index >= 0 {
		return treeNode{code: computeKeyCode(t.cursors[index].key, 0), cursorIndex: index}
	}
	winner, loser := t.buildSubtree(2*nodeIndex), t.buildSubtree(2*nodeIndex+1)
	winner, t.losers[nodeIndex] = t.compareCursors(winner, loser, 0)
	return winner
}

// replayMatches follows a change of the entry and the code of t.winner, and finds the next winner.
func (t *loserTree) replayMatches() {
	winner := t.winner
	for index := (len(t.cursors) + winner.cursorIndex) >> 1; index > 0; index >>= 1 {
		loser := t.losers[index]
		if loser.code == winner.code && loser.code != exhaustedCode {
			winner, loser = t.compareCursors(winner, loser, loser.code.getOffset())
		} else if loser.code < winner.code {
			winner, loser = loser, winner
		}
		t.losers[index] = loser
	}
	t.winner = winner
}

// compareCursors orders a and b, whose keys do not differ before offset.
func (t *loserTree) compareCursors(a, b treeNode, offset int) (winner, loser treeNode) {
	first, second := &t.cursors[a.cursorIndex], &t.cursors[b.cursorIndex]
	offset = min(offset, len(first.key), len(second.key))
	offset += keyspace.GetCommonPrefixLength(first.key[offset:], second.key[offset:])
	firstCode, secondCode := computeKeyCode(first.key, offset), computeKeyCode(second.key, offset)
	isOrdered := firstCode < secondCode
	if firstCode == secondCode {
		isOrdered = first.revision > second.revision || first.revision == second.revision && a.cursorIndex > b.cursorIndex
	}
	if isOrdered {
		return a, treeNode{code: secondCode, cursorIndex: b.cursorIndex}
	}
	return b, treeNode{code: firstCode, cursorIndex: a.cursorIndex}
}
