// Package keyspace defines key ranges. Keys are ordered bytewise.
package keyspace

import (
	"bytes"
	"fmt"
)

// MaxKeyBytes bounds the length of a key.
const MaxKeyBytes = 4096

// Range is the interval [Start, End). An empty End is unbounded, so the zero
// Range holds every key.
type Range struct {
	Start []byte `json:"start"`
	End   []byte `json:"end"`
}

// NewPrefixRange returns the range of the keys that start with prefix.
func NewPrefixRange(prefix []byte) Range {
	for length := len(prefix); length > 0; length-- {
		if prefix[length-1] != 0xff {
			end := bytes.Clone(prefix[:length])
			end[length-1]++
			return Range{Start: prefix, End: end}
		}
	}
	return Range{Start: prefix}
}

// NewKeyRange returns the range that holds only key.
func NewKeyRange(key []byte) Range { return Range{Start: key, End: GetSuccessor(key)} }

// GetSuccessor returns the smallest key that is greater than key.
func GetSuccessor(key []byte) []byte { return append(key[:len(key):len(key)], 0) }

// Contains reports whether key lies in r.
func (r Range) Contains(key []byte) bool { return isInRange(key, r.Start, r.End) }

// isInRange keeps its arguments in registers. A Range would be copied across pending stores, which stalls the
// processor.
func isInRange(key, start, end []byte) bool {
	return bytes.Compare(key, start) >= 0 && isBelowEnd(key, end)
}

func isBelowEnd(key, end []byte) bool { return len(end) == 0 || bytes.Compare(key, end) < 0 }

// EndsAfter reports whether key is below the end of r.
func (r Range) EndsAfter(key []byte) bool { return isBelowEnd(key, r.End) }

// IsEmpty reports whether r holds no key.
func (r Range) IsEmpty() bool { return !r.EndsAfter(r.Start) }

// Equal reports whether r and other have the same bounds.
func (r Range) Equal(other Range) bool {
	return bytes.Equal(r.Start, other.Start) && bytes.Equal(r.End, other.End)
}

// Intersect returns the range of the keys in both r and other, which may be empty.
func (r Range) Intersect(other Range) Range {
	if bytes.Compare(other.Start, r.Start) > 0 {
		r.Start = other.Start
	}
	if len(other.End) != 0 && r.EndsAfter(other.End) {
		r.End = other.End
	}
	return r
}

// Extend returns the smallest range that includes r and other, neither of which may be empty.
func (r Range) Extend(other Range) Range {
	if bytes.Compare(other.Start, r.Start) < 0 {
		r.Start = other.Start
	}
	if len(r.End) > 0 && other.EndsAfter(r.End) {
		r.End = other.End
	}
	return r
}

// Overlaps reports whether some key lies in both r and other.
func (r Range) Overlaps(other Range) bool { return !r.Intersect(other).IsEmpty() }

// Includes reports whether r has every key of other, which is not empty.
func (r Range) Includes(other Range) bool { return r.Intersect(other).Equal(other) }

// IsSingleKey reports whether r is a result of NewKeyRange.
func (r Range) IsSingleKey() bool {
	return len(r.End) == len(r.Start)+1 && r.End[len(r.Start)] == 0 && bytes.HasPrefix(r.End, r.Start)
}

func (r Range) String() string { return fmt.Sprintf("[%q, %q)", r.Start, r.End) }
