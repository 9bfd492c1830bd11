package keyspace

import "bytes"

// Order is the direction in which a range is read in pages. Each page but the last has a next key, which is the start
// of the unread keys in ascending order, and their end in descending order. A next key is never empty.
type Order bool

// The orders.
const (
	Ascending  Order = false
	Descending Order = true
)

// GetNextKey returns the next key of a page after which unreadKey is the first key.
func (o Order) GetNextKey(unreadKey []byte) []byte {
	if o == Descending {
		return GetSuccessor(unreadKey)
	}
	return bytes.Clone(unreadKey)
}

// GetFirstBound returns the next key from which a read continues with keys.
func (o Order) GetFirstBound(keys Range) []byte {
	if o == Descending {
		return keys.End
	}
	return keys.Start
}

// FindNextKey returns the next key after covered, the first part of requested, or nil if it has all those keys.
func (o Order) FindNextKey(requested, covered Range) []byte {
	lastBound := (!o).GetFirstBound(covered)
	if covered.IsEmpty() || bytes.Equal(lastBound, (!o).GetFirstBound(requested)) {
		return nil
	}
	return lastBound
}

// SelectUnread returns the part of keys that follows a page with nextKey.
func (o Order) SelectUnread(keys Range, nextKey []byte) Range {
	if o == Descending {
		return Range{Start: keys.Start, End: nextKey}
	}
	return Range{Start: nextKey, End: keys.End}
}

// BeginsBefore reports whether the first key of a is read before that of b.
func (o Order) BeginsBefore(a, b Range) bool {
	if o == Descending {
		return len(b.End) > 0 && a.EndsAfter(b.End)
	}
	return bytes.Compare(a.Start, b.Start) < 0
}

// SelectBefore returns what is read of keys before their part, and whether that has any key.
func (o Order) SelectBefore(keys, part Range) (preceding Range, hasKeys bool) {
	return (!o).SelectUnread(keys, bytes.Clone(o.GetFirstBound(part))), o.BeginsBefore(keys, part)
}

// GetFirstKey returns the key whose cell serves the first page of keys. In descending order, it is at or
// above every valid key of keys, and below its end.
func (o Order) GetFirstKey(keys Range) []byte {
	if o == Ascending {
		return keys.Start
	}
	last := bytes.Clone(keys.End)
	if index := len(last) - 1; index >= 0 {
		if last[index] == 0 {
			return last[:index]
		}
		last[index]--
	}
	last = append(last, bytes.Repeat([]byte{0xff}, max(MaxKeyBytes-len(last), 0))...)
	// The start may be longer than a valid key.
	return keys.Intersect(Range{Start: last}).Start
}
