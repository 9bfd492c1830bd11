package keyspace

import (
	"bytes"
	"slices"
	"sort"
)

// Divide returns the parts of r between boundaries, in key order. The boundaries may be
// unsorted, repeated or outside r. It returns nothing if r is empty.
func (r Range) Divide(boundaries [][]byte) []Range {
	if r.IsEmpty() {
		return nil
	}
	var parts []Range
	for _, boundary := range slices.SortedFunc(slices.Values(boundaries), bytes.Compare) {
		if bytes.Compare(boundary, r.Start) > 0 && r.EndsAfter(boundary) {
			parts, r.Start = append(parts, Range{Start: r.Start, End: boundary}), boundary
		}
	}
	return append(parts, r)
}

// Set is a sorted list of ranges that are not empty, and neither overlap nor touch.
type Set []Range

// NewSet returns the union of ranges, none of which is empty. It sorts ranges, and shares their keys.
func NewSet(ranges []Range) (union Set) {
	slices.SortFunc(ranges, func(a, b Range) int { return bytes.Compare(a.Start, b.Start) })
	for _, keys := range ranges {
		if last := len(union) - 1; last >= 0 && union[last].EndsAfter(keys.Start) {
			union[last] = union[last].Extend(keys)
		} else {
			union = union.Append(keys)
		}
	}
	return union
}

// Append adds keys, which must follow all keys of s. It may modify the array of s.
func (s Set) Append(keys Range) Set {
	if last := len(s) - 1; last >= 0 && bytes.Equal(s[last].End, keys.Start) {
		s[last].End = keys.End
		return s
	}
	return append(s, keys)
}

// ContainsRange reports whether all of keys lie in s.
func (s Set) ContainsRange(keys Range) bool {
	index := sort.Search(len(s), func(index int) bool { return s[index].EndsAfter(keys.Start) })
	return index < len(s) && s[index].Intersect(keys).Equal(keys)
}

// Overlaps reports whether any of keys lies in s.
func (s Set) Overlaps(keys Range) bool {
	index := sort.Search(len(s), func(index int) bool { return s[index].EndsAfter(keys.Start) })
	return index < len(s) && s[index].Overlaps(keys)
}

// Equal reports whether s and other hold the same keys.
func (s Set) Equal(other Set) bool { return slices.EqualFunc(s, other, Range.Equal) }
