package bulk

import (
	"bytes"
	"cmp"
	"context"
	"iter"
	"slices"
	"sync"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
)

// runBytes is the size of the rows that are sorted together.
const runBytes = 4 << 20

// rowSorter collects rows in any order, and turns them into a sorted run.
type rowSorter struct {
	encoded []byte
	rows    []rowLocation
}

// rowLocation locates a row and its key in rowSorter.encoded.
type rowLocation struct{ start, end, keyStart, keyEnd uint32 }

func (s *rowSorter) addRow(key, value []byte) {
	start := len(s.encoded)
	s.encoded = cutlinev1.AppendBatchRow(s.encoded, key, value, 0)
	// Any occurrence of key serves, and the first is a few bytes from the start.
	keyStart := start + bytes.Index(s.encoded[start:], key)
	s.rows = append(s.rows, rowLocation{uint32(start), uint32(len(s.encoded)), uint32(keyStart), uint32(keyStart + len(key))})
}

func (s *rowSorter) getKey(row rowLocation) []byte { return s.encoded[row.keyStart:row.keyEnd] }

// copyLastKey returns the key of the row that was added last, or nil if s is empty.
func (s *rowSorter) copyLastKey() []byte {
	if len(s.rows) == 0 {
		return nil
	}
	return bytes.Clone(s.getKey(s.rows[len(s.rows)-1]))
}

// takeRun returns the rows in key order, and empties s. Of the rows with one key it keeps
// the last, and counts the others in replacedCount.
func (s *rowSorter) takeRun() (run []byte, replacedCount int64) {
	slices.SortFunc(s.rows, func(left, right rowLocation) int {
		if order := bytes.Compare(s.getKey(left), s.getKey(right)); order != 0 {
			return order
		}
		return cmp.Compare(left.start, right.start)
	})
	run = make([]byte, 0, len(s.encoded))
	for index, row := range s.rows {
		if index+1 < len(s.rows) && bytes.Equal(s.getKey(row), s.getKey(s.rows[index+1])) {
			replacedCount++
		} else {
			run = append(run, s.encoded[row.start:row.end]...)
		}
	}
	s.encoded, s.rows = s.encoded[:0], s.rows[:0]
	return run, replacedCount
}

// WriteRows stores the keys and values of rows, which may come in any order, and copies
// each before it takes the next. The last row of a repeated key wins. It stops at the first
// invalid row, when earlier ones may have been written.
func WriteRows(
	ctx context.Context, store *client.Client, rows iter.Seq2[[]byte, []byte], options WriteOptions,
) (WriteResult, error) {
	return WriteRowSets(ctx, store, []iter.Seq2[[]byte, []byte]{rows}, options)
}

// WriteRowSets is WriteRows for several sequences, each of which runs on its own goroutine. If two of
// rowSets have a row with the same key, either may win.
func WriteRowSets(
	ctx context.Context, store *client.Client, rowSets []iter.Seq2[[]byte, []byte], options WriteOptions,
) (WriteResult, error) {
	return writeRuns(ctx, store, client.Range{}, options, 0, 0, func(output *writer) error {
		var producers sync.WaitGroup
		for _, rows := range rowSets {
			producers.Go(func() { output.recordError(output.writeRowSet(rows)) })
		}
		producers.Wait()
		return nil
	})
}

func (w *writer) writeRowSet(rows iter.Seq2[[]byte, []byte]) error {
	var sorter rowSorter
	merger := runMerger{output: w}
	addSortedRun := func() error {
		lastKey := sorter.copyLastKey()
		run, replacedCount := sorter.takeRun()
		return merger.addRun(run, replacedCount, lastKey)
	}
	var rowIndex int64
	for key, value := range rows {
		if err := cutlinev1.ValidateNewRow(key, value); err != nil {
			return newInvalidError("row %d: %v", rowIndex, err)
		}
		rowIndex++
		sorter.addRow(key, value)
		if len(sorter.encoded) < runBytes {
			continue
		}
		if err := addSortedRun(); err != nil {
			return err
		}
	}
	if err := addSortedRun(); err != nil {
		return err
	}
	return merger.flushRuns()
}
