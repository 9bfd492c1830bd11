package history

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/muralto/cutline/internal/codec"
	"github.com/muralto/cutline/internal/keyspace"
	"github.com/muralto/cutline/internal/record"
)

// ChangeQuery selects the versions of Range, tombstones included, whose revisions are
// above After.
type ChangeQuery struct {
	Range keyspace.Range
	After int64
	// A page ends with the first revision at which it has MaxBytes.
	MaxBytes int
	// WithPrevious adds the live record that each version replaced.
	WithPrevious bool
	// Buffer, if set, is memory that the page may use for its entries.
	Buffer []byte
}

// ChangePage holds the selected versions through Position.
type ChangePage struct {
	// Entries is ordered by revision and key, in the format of a chunk. With
	// ChangeQuery.WithPrevious, each entry is followed by one without a key, whose body
	// is empty if no record was replaced.
	Entries  []byte
	Position int64
	// HasMore is set if the history continues after Position.
	HasMore bool
}

func appendChangeEntry(entries, key, body []byte) []byte {
	entries = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(entries, uint32(len(key))), uint32(len(body)))
	return append(append(entries, key...), body...)
}

// splitChangeEntry splits off the first of entries. It returns false if that is truncated.
func splitChangeEntry(entries []byte) (key, body, rest []byte, isValid bool) {
	if len(entries) < entryHeaderBytes {
		return nil, nil, nil, false
	}
	bodyStart := entryHeaderBytes + uint64(binary.LittleEndian.Uint32(entries))
	end := bodyStart + uint64(binary.LittleEndian.Uint32(entries[4:]))
	if end > uint64(len(entries)) {
		return nil, nil, nil, false
	}
	return entries[entryHeaderBytes:bodyStart:bodyStart], entries[bodyStart:end:end], entries[end:], true
}

// CountEntries returns the number of entries of p.
func (p *ChangePage) CountEntries() (count int) {
	for _, _, rest, isValid := splitChangeEntry(p.Entries); isValid; _, _, rest, isValid = splitChangeEntry(rest) {
		count++
	}
	return count
}

// SelectEntries removes, in place, the versions whose keys isSelected rejects. It keeps a truncated
// remainder, for VisitVersions to report.
func (p *ChangePage) SelectEntries(withPrevious bool, isSelected func(key []byte) bool) {
	selected, remaining := p.Entries[:0], p.Entries
	for {
		key, _, rest, isValid := splitChangeEntry(remaining)
		if isValid && withPrevious {
			_, _, rest, isValid = splitChangeEntry(rest)
		}
		if !isValid {
			p.Entries = append(selected, remaining...)
			return
		}
		if isSelected(key) {
			selected = append(selected, remaining[:len(remaining)-len(rest)]...)
		}
		remaining = rest
	}
}

// VisitVersions passes each version to visit, with the record that it replaced or nil.
// The records are valid only during the call, and their bytes alias Entries.
func (p *ChangePage) VisitVersions(withPrevious bool, visit func(version, previous *record.Record)) error {
	var records [2]record.Record
	for rest := p.Entries; len(rest) > 0; {
		var key, body, previousBody []byte
		var isValid bool
		if key, body, rest, isValid = splitChangeEntry(rest); isValid && withPrevious {
			_, previousBody, rest, isValid = splitChangeEntry(rest)
		}
		if !isValid {
			return fmt.Errorf("%w: page of %d bytes has a truncated entry", codec.ErrCorrupt, len(p.Entries))
		}
		var previous *record.Record
		err := records[0].DecodeBody(key, body)
		if err == nil && len(previousBody) > 0 {
			previous = &records[1]
			err = previous.DecodeBody(key, previousBody)
		}
		if err != nil {
			return err
		}
		visit(&records[0], previous)
	}
	return nil
}

// sortEntries orders the entries of p, and keeps the last of those with equal revision
// and key. It then lowers Position to the first revision at which p has maxBytes.
func (p *ChangePage) sortEntries(maxBytes int) {
	type item struct {
		revision   int64
		start, end uint32
	}
	unsorted := p.Entries
	items := make([]item, 0, p.CountEntries())
	for rest := unsorted; len(rest) > 0; {
		start := len(unsorted) - len(rest)
		var body []byte
		_, body, rest, _ = splitChangeEntry(rest)
		items = append(items, item{record.GetRevision(body), uint32(start), uint32(len(unsorted) - len(rest))})
	}
	compareKeys := func(a, b item) int {
		keyA, _, _, _ := splitChangeEntry(unsorted[a.start:])
		keyB, _, _, _ := splitChangeEntry(unsorted[b.start:])
		return bytes.Compare(keyA, keyB)
	}
	slices.SortFunc(items, func(a, b item) int {
		if a.revision != b.revision {
			return cmp.Compare(a.revision, b.revision)
		}
		return cmp.Or(compareKeys(a, b), cmp.Compare(b.start, a.start))
	})
	p.Entries = make([]byte, 0, len(unsorted))
	for index, current := range items {
		if index > 0 && current.revision != items[index-1].revision && len(p.Entries) >= maxBytes {
			p.Position = current.revision - 1
			return
		}
		if index == 0 || current.revision != items[index-1].revision || compareKeys(current, items[index-1]) != 0 {
			p.Entries = append(p.Entries, unsorted[current.start:current.end]...)
		}
	}
}
