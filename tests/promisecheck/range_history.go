package main

import (
	"iter"
	"math/rand/v2"

	"github.com/muralto/cutline/client"
)

// PageOptions are the options of one list or scan. A Limit of 0 reads all rows.
type PageOptions struct {
	IsReverse, IsKeysOnly bool
	Limit                 int
}

// Page holds the keys that a list or a scan of Keys has returned, in their order. The rows are in Call.Reads.
type Page struct {
	PageOptions
	Keys    client.Range
	RowKeys []string
}

// Difference is one line of a diff. The zero T stands for an absent row.
type Difference[T comparable] struct {
	Key           string
	Previous, Row T
}

// Diff is a complete diff of a KeySpace. From and To hold the positions of its snapshots, without rows.
type Diff struct {
	Keys        client.Range
	From, To    []Read
	Differences []Difference[Version]
}

// RowCount is a count of Keys at Positions, or of their current rows if Positions is empty.
type RowCount struct {
	Keys      client.Range
	Positions []Read
	Count     int64
}

// SnapshotPage is a complete scan of checkedKeys with options.
type SnapshotPage struct {
	Snapshot Snapshot
	Options  PageOptions
}

// SnapshotCount is a count of checkedKeys.
type SnapshotCount struct {
	Snapshot Snapshot
	RowCount int64
}

// SnapshotDiff is a diff of checkedKeys. IsComplete is false if an error ended it after Differences.
type SnapshotDiff struct {
	From, To    Snapshot
	Differences []Difference[Row]
	IsComplete  bool
}

func choosePageOptions(random *rand.Rand) PageOptions {
	return PageOptions{
		IsReverse:  random.IntN(4) > 0,
		IsKeysOnly: random.IntN(4) == 0,
		Limit:      chooseElement(random, []int{0, 1, 1 + random.IntN(20), 1 + random.IntN(300)}),
	}
}

// listReadOptions omits the limit, which List takes as an argument.
func (o PageOptions) listReadOptions() (options []client.ReadOption) {
	if o.IsReverse {
		options = append(options, client.Reverse())
	}
	if o.IsKeysOnly {
		options = append(options, client.KeysOnly())
	}
	return options
}

// divideKeys returns the part of p.Keys whose rows p must have, and the part that remains for the next page.
func (p *Page) divideKeys() (covered, remaining client.Range) {
	if p.Limit == 0 || len(p.RowKeys) < p.Limit {
		return p.Keys, client.Between(p.Keys.End, p.Keys.End)
	}
	lastKey := p.RowKeys[len(p.RowKeys)-1]
	if p.IsReverse {
		return client.Between(lastKey, p.Keys.End), client.Between(p.Keys.Start, lastKey)
	}
	return client.Between(p.Keys.Start, lastKey+"\x00"), client.Between(lastKey+"\x00", p.Keys.End)
}

// collectElements returns the converted elements that precede the first error.
func collectElements[S, T any](elements iter.Seq2[S, error], convert func(S) T) (converted []T, _ error) {
	for element, err := range elements {
		if err != nil {
			return converted, err
		}
		converted = append(converted, convert(element))
	}
	return converted, nil
}

func createDifferenceConverter[T comparable](convert func(client.Row) T) func(client.Difference) Difference[T] {
	return func(difference client.Difference) Difference[T] {
		converted := Difference[T]{Key: difference.Key}
		if difference.Previous != nil {
			converted.Previous = convert(*difference.Previous)
		}
		if difference.Row != nil {
			converted.Row = convert(*difference.Row)
		}
		return converted
	}
}
