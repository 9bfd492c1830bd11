package bulk

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync/atomic"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

const (
	// maxSpilledRunCount is the number of temporary files of one level that are merged into one of the next.
	maxSpilledRunCount = 32
	spillBufferBytes   = 64 << 10
)

// rowVisitor must not retain its arguments.
type rowVisitor func(key, encodedRow []byte) error

// externalSorter merges any number of sorted runs through temporary files. Its memory and its open files grow with the
// logarithm of that number. Of the rows with one key it keeps that of the last run, and counts the others in replacedCount.
type externalSorter struct {
	ctx           context.Context
	maxMergeCount int
	replacedCount *atomic.Int64
	// runs are in the order of the input, and their levels do not increase.
	runs []*spilledRun
	// lastRun stays in memory, so a small input needs no file.
	lastRun []byte
}

// spilledRun is a temporary file of rows in key order, each of which follows its length.
type spilledRun struct {
	file *os.File
	// level is the number of merges that its rows have passed.
	level int
}

// addRun takes a result of rowSorter.takeRun. No call follows one with isLast.
func (s *externalSorter) addRun(run []byte, isLast bool) error {
	if isLast {
		s.lastRun = run
		return nil
	}
	err := s.spillRows(len(s.runs), 0, run)
	for err == nil && len(s.runs) >= s.maxMergeCount {
		firstIndex := len(s.runs) - s.maxMergeCount
		level := s.runs[firstIndex].level
		if level != s.runs[len(s.runs)-1].level {
			break
		}
		err = s.spillRows(firstIndex, level+1, nil)
	}
	if err != nil {
		return fmt.Errorf("sort the rows in a temporary file: %w", err)
	}
	return nil
}

// spillRows replaces the runs from firstIndex on by one of level that also holds the rows of run.
func (s *externalSorter) spillRows(firstIndex, level int, run []byte) error {
	file, err := os.CreateTemp("", "cutline-import-*")
	if err != nil {
		return err
	}
	// Not even a killed process then leaves the file. Where an open file cannot be removed, closeFile does it.
	_ = os.Remove(file.Name())
	buffered := bufio.NewWriterSize(file, spillBufferBytes)
	err = s.mergeRows(s.runs[firstIndex:], run, func(_, encodedRow []byte) error {
		_, _ = buffered.Write(binary.AppendUvarint(buffered.AvailableBuffer(), uint64(len(encodedRow)))) // An error is sticky.
		_, err := buffered.Write(encodedRow)
		return err
	})
	for _, merged := range s.runs[firstIndex:] {
		merged.closeFile()
	}
	s.runs = append(s.runs[:firstIndex], &spilledRun{file: file, level: level})
	return cmp.Or(err, buffered.Flush())
}

// visitRows passes all rows to visit in key order.
func (s *externalSorter) visitRows(visit rowVisitor) error {
	return s.mergeRows(s.runs, s.lastRun, visit)
}

// mergeRows passes the rows of spilled, and those of lastRun, which follows them in the input, to visit in key order.
func (s *externalSorter) mergeRows(spilled []*spilledRun, lastRun []byte, visit rowVisitor) error {
	inputs := []*mergeInput{{cursor: runCursor{rows: cutlinev1.NewRowReader(lastRun)}}}
	for _, run := range slices.Backward(spilled) {
		if _, err := run.file.Seek(0, io.SeekStart); err != nil {
			return err
		}
		inputs = append(inputs, &mergeInput{file: bufio.NewReaderSize(run.file, spillBufferBytes), priority: len(inputs)})
	}
	// pending holds the inputs that have a row, with the next one to visit at the end.
	var pending []*mergeInput
	advanceInput := func(input *mergeInput) error {
		hasRow, err := input.readRow()
		if hasRow {
			index, _ := slices.BinarySearchFunc(pending, input, func(left, right *mergeInput) int {
				return cmp.Or(bytes.Compare(right.getKey(), left.getKey()), right.priority-left.priority)
			})
			pending = slices.Insert(pending, index, input)
		}
		return err
	}
	for _, input := range inputs {
		if err := advanceInput(input); err != nil {
			return err
		}
	}
	var previousKey []byte
	for len(pending) > 0 {
		lowest := pending[len(pending)-1]
		pending = pending[:len(pending)-1]
		if bytes.Equal(lowest.getKey(), previousKey) {
			s.replacedCount.Add(1)
		} else if err := visit(lowest.getKey(), lowest.cursor.encodedRow); err != nil {
			return err
		}
		previousKey = append(previousKey[:0], lowest.getKey()...)
		if err := cmp.Or(s.ctx.Err(), advanceInput(lowest)); err != nil {
			return err
		}
	}
	return nil
}

func (s *externalSorter) closeFiles() {
	for _, run := range s.runs {
		run.closeFile()
	}
}

// closeFile ignores errors, because the content is no longer needed.
func (r *spilledRun) closeFile() {
	_ = r.file.Close()
	_ = os.Remove(r.file.Name())
}

// mergeInput is the position of a merge in a spilled run or, if file is nil, in the run of cursor.
type mergeInput struct {
	cursor runCursor
	file   *bufio.Reader
	buffer []byte
	// Of the rows with one key, that with the lowest priority number is kept.
	priority int
}

func (m *mergeInput) getKey() []byte { return m.cursor.rows.Row.Key }

func (m *mergeInput) readRow() (hasRow bool, _ error) {
	if m.file == nil {
		return m.cursor.readRow(), nil
	}
	sizeBytes, err := binary.ReadUvarint(m.file)
	if errors.Is(err, io.EOF) {
		return false, nil
	}
	if err == nil && sizeBytes <= cutlinev1.MaxRowBatchBytes {
		m.buffer = slices.Grow(m.buffer[:0], int(sizeBytes))[:sizeBytes]
		_, err = io.ReadFull(m.file, m.buffer)
		if m.cursor.rows = cutlinev1.NewRowReader(m.buffer); err == nil && m.cursor.readRow() {
			return true, nil
		}
	}
	return false, fmt.Errorf("read a temporary file: %w", cmp.Or(err, errors.New("a row is malformed")))
}
