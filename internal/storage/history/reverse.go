package history

import (
	"bytes"
	"math"
	"slices"
	"sort"

	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/model/record"
)

// Blocks are prefix-compressed, so a source moves only forward. A reverse read therefore takes windows from the end of
// its range: it merges each window forward into a buffer, and visits the buffer backward.

// A window has about spanBytes of the source that is densest in it. spanBytes starts at one block, for a short page,
// and doubles while a window has less than targetWindowBytes, because each window decodes a block of every source.
const (
	targetWindowBytes = 128 << 10
	maxSpanBytes      = 256 << 10
)

// ReadReverse is Read in descending key order.
func (v *View) ReadReverse(keys keyspace.Range, position int64, visit func(*record.Record) bool) error {
	files, chains, err := v.listReadChains(keys, position)
	var window reverseWindow
	spanBytes := v.history.config.BlockBytes
	for _, found := range slices.Backward(chains) {
		for unread := found.keys; ; {
			sources := v.listSources(files, found, position)
			start, err := window.loadRows(sources, unread, min(position, v.lastRevision), spanBytes)
			if err != nil {
				return err
			}
			if shouldContinue, err := window.visitRows(visit); !shouldContinue {
				return err
			}
			if bytes.Equal(start, unread.Start) {
				break
			}
			unread.End = start
			if len(window.entries) < targetWindowBytes {
				spanBytes = min(2*spanBytes, maxSpanBytes)
			}
		}
	}
	return err
}

// reverseWindow holds the live records of one window, in key order.
type reverseWindow struct {
	entries []byte
	offsets []int
}

// loadRows replaces w by the last window of keys, and returns the start of that window. It closes sources.
func (w *reverseWindow) loadRows(sources []source, keys keyspace.Range, position int64, spanBytes int) ([]byte, error) {
	defer closeSources(sources)
	for _, input := range sources {
		start, err := input.findKeyBefore(keys, spanBytes)
		if err != nil {
			return nil, err
		}
		keys = keys.Intersect(keyspace.Range{Start: start})
	}
	w.entries = w.entries[:0]
	w.offsets = w.offsets[:0]
	selected := selection{keys: keys, position: position, isNewestOnly: true}
	return keys.Start, mergeSources(sources, selected, func(current *entry) (bool, error) {
		if !record.IsTombstone(current.body) {
			w.offsets = append(w.offsets, len(w.entries))
			w.entries = appendChangeEntry(w.entries, current.key, current.body)
		}
		return true, nil
	})
}

func (w *reverseWindow) visitRows(visit func(*record.Record) bool) (shouldContinue bool, _ error) {
	var row record.Record
	for _, offset := range slices.Backward(w.offsets) {
		key, body, _, _ := splitChangeEntry(w.entries[offset:])
		if err := row.DecodeBody(key, body); err != nil || !visit(&row) {
			return false, err
		}
	}
	return true, nil
}

func (s *fileSource) findKeyBefore(keys keyspace.Range, spanBytes int) (_ []byte, err error) {
	if s.index, err = s.loadIndex(); err != nil {
		return nil, err
	}
	// The last keys of these blocks are below keys.End.
	blocks := s.index.blocks
	if len(keys.End) > 0 {
		blocks = blocks[:s.index.findBlock(keys.End, math.MaxInt64)]
	}
	offset := s.index.getUncompressedStart(len(blocks)) - int64(spanBytes)
	blockCount := sort.Search(len(blocks), func(index int) bool { return blocks[index].uncompressedEnd > offset })
	if blockCount == 0 {
		return nil, nil
	}
	last := &blocks[blockCount-1]
	return s.index.encoded[last.keyStart:last.keyEnd], nil
}

func (s *runSource) findKeyBefore(keys keyspace.Range, spanBytes int) ([]byte, error) {
	entryCount := sort.Search(len(s.run), func(index int) bool { return !keys.EndsAfter(s.chunks.getKey(s.run[index])) })
	for _, location := range slices.Backward(s.run[:entryCount]) {
		key := s.chunks.getKey(location)
		spanBytes -= int(getEntryBytes(s.chunks.getBytes(location)))
		if spanBytes <= 0 || bytes.Compare(key, keys.Start) <= 0 {
			return key, nil
		}
	}
	return nil, nil
}
