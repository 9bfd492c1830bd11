package client

import (
	"context"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

// Range is the interval of keys [Start, End), in bytewise order. An empty End is
// unbounded, so the zero Range holds every key.
type Range struct {
	Start, End string
}

// Prefix returns the range of the keys that start with prefix.
func Prefix(prefix string) Range {
	for length := len(prefix); length > 0; length-- {
		if last := prefix[length-1]; last != 0xff {
			return Range{Start: prefix, End: prefix[:length-1] + string([]byte{last + 1})}
		}
	}
	return Range{Start: prefix}
}

// Between returns the range [start, end). An empty end is unbounded.
func Between(start, end string) Range { return Range{Start: start, End: end} }

// Contains reports whether key lies in r.
func (r Range) Contains(key string) bool { return key >= r.Start && (r.End == "" || key < r.End) }

func (r Range) buildMessage() *cutlinev1.KeyRange {
	return &cutlinev1.KeyRange{Start: []byte(r.Start), End: []byte(r.End)}
}

// Intersect returns the range of the keys in both r and other, which may be empty.
func (r Range) Intersect(other Range) Range {
	r.Start = max(r.Start, other.Start)
	if other.End != "" && (r.End == "" || other.End < r.End) {
		r.End = other.End
	}
	return r
}

// IsEmpty reports whether r holds no key.
func (r Range) IsEmpty() bool { return r.End != "" && r.Start >= r.End }

// ListCellRanges divides keys at the boundaries of the cells, as one node knows them.
// The parts are in key order, and cover keys exactly.
func (c *Client) ListCellRanges(ctx context.Context, keys Range) ([]Range, error) {
	request := &cutlinev1.ListBoundariesRequest{Range: keys.buildMessage()}
	response, err := callUnary[cutlinev1.ListBoundariesResponse](ctx, c, cutlinev1.Bulk_ListBoundaries_FullMethodName, request)
	if err != nil {
		return nil, err
	}
	parts := make([]Range, 0, len(response.Keys)+1)
	for _, boundary := range response.Keys {
		parts, keys.Start = append(parts, Between(keys.Start, string(boundary))), string(boundary)
	}
	return append(parts, keys), nil
}
