package history

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/model/record"
	"github.com/muralto/cutline/internal/platform/codec"
)

// maxRevisionPartBytes is the size at which a page ends within a revision. A small transaction can
// rewrite or delete any amount of data, so a whole revision may exceed the limit of a peer message.
const maxRevisionPartBytes = 8 << 20

// SmallPageBytes is the highest ChangeQuery.MaxBytes for which a page ends after smallRevisionPartBytes instead.
// A reader starts with such pages and returns to them after a failure, so that it progresses on a slow node or link.
const SmallPageBytes = 64 << 10

const smallRevisionPartBytes = 1 << 20

// getPartBytes returns the size at which a page of q ends within a revision.
func (q *ChangeQuery) getPartBytes() int {
	partBytes := maxRevisionPartBytes
	if q.MaxBytes <= SmallPageBytes {
		partBytes = smallRevisionPartBytes
	}
	if q.MaxPartBytes > 0 {
		return min(partBytes, q.MaxPartBytes)
	}
	return partBytes
}

// ChangeQuery selects the versions of Range, tombstones included, whose revisions are
// above After.
type ChangeQuery struct {
	Range keyspace.Range
	After int64
	// A page ends with the first revision at which it has MaxBytes, or within it: see ChangePage.NextKey.
	MaxBytes int
	// MaxPartBytes, if positive, lowers the size at which a page ends within a revision.
	MaxPartBytes int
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
	// NextKey is set if the page ends within revision Position+1. Entries then ends with the versions of
	// that revision whose keys are below NextKey, of which there is at least one. A query from NextKey,
	// after Position and with a MaxBytes of 1, returns the next part of that revision and no other version.
	NextKey []byte
	// InDoubt is set by a replica if the page ends because a transaction has been undecided for unusually long.
	InDoubt *InDoubtKey
}

// InDoubtKey is a key that may still get a late version, if the cell of HomeKey commits its transaction.
type InDoubtKey struct {
	Key, HomeKey []byte
	// IsProgressing is set if the versions are those of a write of an etcd namespace, whose steps are running.
	IsProgressing bool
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

// EndAt removes the versions above revision from p, whose history continues after revision.
func (p *ChangePage) EndAt(revision int64) {
	if p.Position < revision {
		return
	}
	removed := p.Entries
	for {
		key, body, rest, isValid := splitChangeEntry(removed)
		// An entry without a key holds the previous record of the one before it.
		if !isValid || len(key) > 0 && record.GetRevision(body) > revision {
			break
		}
		removed = rest
	}
	*p = ChangePage{Entries: p.Entries[:len(p.Entries)-len(removed)], Position: revision, HasMore: true}
}

// CountEntries returns the number of entries of p.
func (p *ChangePage) CountEntries() (count int) {
	for _, _, rest, isValid := splitChangeEntry(p.Entries); isValid; _, _, rest, isValid = splitChangeEntry(rest) {
		count++
	}
	return count
}

// SelectEntries removes, in place, the versions that isSelected rejects. It keeps a truncated
// remainder, for VisitVersions to report.
func (p *ChangePage) SelectEntries(withPrevious bool, isSelected func(key, body []byte) bool) {
	selected, remaining := p.Entries[:0], p.Entries
	for {
		key, body, rest, isValid := splitChangeEntry(remaining)
		if isValid && withPrevious {
			_, _, rest, isValid = splitChangeEntry(rest)
		}
		if !isValid {
			p.Entries = append(selected, remaining...)
			return
		}
		if isSelected(key, body) {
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

// entryReference is one encoded entry, in the memory of a page or a segment.
type entryReference struct {
	revision int64
	// index is the order in which the entries were appended.
	index   int
	encoded []byte
}

func (e *entryReference) getKey() []byte {
	key, _, _, _ := splitChangeEntry(e.encoded)
	return key
}

// sortEntries replaces the entries of p with the result of appendSortedEntries.
func (p *ChangePage) sortEntries(query *ChangeQuery) {
	references := make([]entryReference, 0, p.CountEntries())
	for remaining := p.Entries; len(remaining) > 0; {
		_, body, rest, _ := splitChangeEntry(remaining)
		encoded := remaining[:len(remaining)-len(rest)]
		references = append(references, entryReference{record.GetRevision(body), len(references), encoded})
		remaining = rest
	}
	p.Entries = make([]byte, 0, len(p.Entries))
	p.appendSortedEntries(references, query.MaxBytes, query.getPartBytes())
}

// appendSortedEntries appends references to p, ordered by revision and key, and keeps the last of those
// with equal revision and key. It lowers Position to the first revision at which p has maxBytes, or
// ends p within a revision that exceeds partBytes.
func (p *ChangePage) appendSortedEntries(references []entryReference, maxBytes, partBytes int) {
	slices.SortFunc(references, func(a, b entryReference) int {
		if a.revision != b.revision {
			return cmp.Compare(a.revision, b.revision)
		}
		return cmp.Or(bytes.Compare(a.getKey(), b.getKey()), cmp.Compare(b.index, a.index))
	})
	limit := pageLimit{maxBytes: maxBytes, partBytes: partBytes}
	for index, current := range references {
		key := current.getKey()
		if index > 0 && current.revision == references[index-1].revision && bytes.Equal(key, references[index-1].getKey()) {
			continue
		}
		if !limit.admitVersion(p, key, current.revision) {
			return
		}
		p.Entries = append(p.Entries, current.encoded...)
	}
}

// pageLimit ends a page with the first revision at which it has maxBytes, or within a revision that exceeds partBytes.
type pageLimit struct {
	maxBytes, partBytes int
	// lastRevision is that of the last admitted version, or 0. Its versions start at revisionOffset of the page.
	lastRevision   int64
	revisionOffset int
}

// admitVersion reports whether the version of key at revision may be appended to page. Otherwise it ends page before
// that version. It admits the first version, and requires the order of a page.
func (l *pageLimit) admitVersion(page *ChangePage, key []byte, revision int64) bool {
	switch {
	case revision == l.lastRevision && len(page.Entries)-l.revisionOffset >= l.partBytes:
		page.endBefore(revision, key)
		return false
	case revision == l.lastRevision:
		return true
	case l.lastRevision != 0 && len(page.Entries) >= l.maxBytes:
		page.endBefore(revision, nil)
		return false
	}
	l.lastRevision = revision
	l.revisionOffset = len(page.Entries)
	return true
}

// endBefore records that p ends before the version of key at revision, or before all of revision if key is nil.
func (p *ChangePage) endBefore(revision int64, key []byte) {
	p.Position = revision - 1
	p.NextKey = bytes.Clone(key)
}
