package bulk

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"sync"
	"sync/atomic"
	"unicode/utf8"

	"golang.org/x/sync/errgroup"
	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
)

const (
	// maxRowTextBytes exceeds the largest row with every byte as a JSON escape.
	maxRowTextBytes = 8 << 20
	// previewBytes is the start of a file, which holds its first row or its header.
	previewBytes  = 64 << 10
	byteOrderMark = "\ufeff"
)

// ErrOmittedRows is the error of an import that has stored all rows except those of etcd namespaces, which an export of
// all keys holds. Its WriteResult is valid.
var ErrOmittedRows = errors.New("rows of etcd namespaces are omitted, because only a backup can restore them")

// ImportOptions configure Import.
type ImportOptions struct {
	WriteOptions
	// Encoding is that of a file without a byte order mark. The default is UTF-8.
	Encoding encoding.Encoding
	// Padding applies to CSV files.
	Padding Padding
	// HeaderLine, unless it is 0, is the line of the CSV header, from 1 on. The lines above it are skipped unchecked.
	HeaderLine uint
	// DropExpiry stores the rows that have a TTL or a lease as permanent keys. Otherwise such a row is an error.
	DropExpiry bool
	// CheckOnly ends Import after the check, without using its client.
	CheckOnly bool
}

// Import stores the rows of a JSON Lines or CSV file, which it reads twice from its start:
// the first pass checks every row, and an error names the line of the first bad one. The
// last row of a repeated key wins. A sorted UTF-8 file is written from several offsets at once
// if file is an io.ReaderAt. An unsorted file with key groups is first sorted in temporary files, so that the rows
// of a group share a batch.
//
// A row has the fields key and value, or key_base64 and value_base64 in their place. Other
// fields are ignored. A CSV file names them in a header. A delete from a feed is an error, and so is an
// exported row with a TTL or a lease. See also ErrOmittedRows.
func Import(ctx context.Context, store *client.Client, file io.ReadSeeker, options ImportOptions) (WriteResult, error) {
	if options.Padding != PaddingDefault && options.Padding != PaddingKeep && options.Padding != PaddingTrim {
		return WriteResult{}, newInvalidError("padding is %q; it must be keep or trim", options.Padding)
	}
	checkedCount, stopPhase := options.ReportProgress.startPhase(PhaseChecking, 0)
	var sections sectionList
	var sample keySample
	var omittedCount int64
	layout, err := parseFile(ctx, file, options, false, func(parsed *chunk) error {
		omittedCount += parsed.omittedCount
		checkedCount.Add(parsed.rowCount)
		sections = sections.addSection(parsed.section)
		sample.addKeys(parsed.sampler.keys)
		return nil
	})
	stopPhase()
	var omission error
	if omittedCount > 0 {
		omission = fmt.Errorf("%d %w", omittedCount, ErrOmittedRows)
	}
	if err != nil || options.CheckOnly {
		return WriteResult{RowCount: checkedCount.Load()}, cmp.Or(err, omission)
	}
	presplitCells(ctx, store, client.Range{}, &sample)
	keys := sections.getKeyRange()
	result, err := writeRuns(ctx, store, keys, options.WriteOptions, 0, checkedCount.Load(), func(output *writer) error {
		var rowCount atomic.Int64
		newChunkWriter := func() func(*chunk) error {
			merger := runMerger{output: output}
			return func(parsed *chunk) error {
				rowCount.Add(parsed.rowCount)
				if err := merger.addRun(parsed.run, parsed.replacedCount, parsed.lastKey); err != nil || !parsed.isLast {
					return err
				}
				return merger.flushRuns()
			}
		}
		if !sections.isSorted() && output.groups.hasGroupsIn(keys) {
			err = writeSortedFile(ctx, file, options, output, &rowCount)
		} else if source, canReadAt := file.(io.ReaderAt); canReadAt && layout.isVerbatim {
			err = layout.parseSections(ctx, source, output.groups.alignSections(sections), newChunkWriter)
		} else {
			_, err = parseFile(ctx, file, options, true, newChunkWriter())
		}
		if err == nil && rowCount.Load() != checkedCount.Load() {
			return newInvalidError("the file changed during the import: it had %d rows, and now has %d", checkedCount.Load(), rowCount.Load())
		}
		return err
	})
	return result, cmp.Or(err, omission)
}

// writeSortedFile passes the rows of file to output in key order, and counts them in rowCount.
func writeSortedFile(ctx context.Context, file io.ReadSeeker, options ImportOptions, output *writer, rowCount *atomic.Int64) error {
	sorter := externalSorter{ctx: ctx, maxMergeCount: maxSpilledRunCount, replacedCount: output.finishedCount}
	defer sorter.closeFiles()
	_, err := parseFile(ctx, file, options, true, func(parsed *chunk) error {
		rowCount.Add(parsed.rowCount)
		output.finishedCount.Add(parsed.replacedCount)
		return sorter.addRun(parsed.run, parsed.isLast)
	})
	if err != nil {
		return err
	}
	var run []byte
	err = sorter.visitRows(func(key, encodedRow []byte) error {
		if run = append(run, encodedRow...); len(run) < runBytes {
			return nil
		}
		completeGroups, lastGroup := output.groups.splitLastGroup(run, key)
		run = lastGroup
		return output.writeRun(completeGroups)
	})
	if err != nil {
		return err
	}
	return output.writeRun(run)
}

// textFormat parses one file format. Its methods are safe for concurrent use.
type textFormat interface {
	// findRowsEnd returns the length of the complete rows at the start of text.
	findRowsEnd(text []byte) int
	// parseRows calls addRow for each row of text, which is valid UTF-8 and starts at line 1.
	// It returns the first error and its line. addRow does not retain its arguments.
	parseRows(text []byte, addRow func(key, value []byte) error) (line int, err error)
}

// chunk is a part of a file that holds whole rows.
type chunk struct {
	text *[]byte
	// isLast marks the chunk that ends the file, or the section that is being written.
	isLast bool
	// The keys of section and of sampler are set only if no run is built.
	section
	sampler rowSampler
	// Those keys and the remaining fields are valid once parsed is closed.
	parsed                  chan struct{}
	err                     error
	rowCount, replacedCount int64
	run, lastKey            []byte
	// omittedCount counts the rows of etcd namespaces, which rowCount excludes.
	omittedCount int64
}

var (
	textPool   = sync.Pool{New: func() any { return new(make([]byte, 0, runBytes)) }}
	sorterPool = sync.Pool{New: func() any { return new(rowSorter) }}
)

// fileLayout is what a pass over a file has found out about it.
type fileLayout struct {
	format textFormat
	// isVerbatim is set if the text after the preamble equals the bytes of the file from startOffset on.
	isVerbatim  bool
	startOffset int64
}

// parseFile parses the chunks of file in parallel, and passes them to handleChunk in order.
func parseFile(ctx context.Context, file io.ReadSeeker, options ImportOptions, buildsRuns bool, handleChunk func(*chunk) error) (layout fileLayout, err error) {
	if _, err := file.Seek(0, io.SeekStart); err != nil {
		return layout, err
	}
	source := bufio.NewReaderSize(file, previewBytes)
	start, err := source.Peek(len(byteOrderMark))
	if err != nil && !errors.Is(err, io.EOF) {
		return layout, err
	}
	// The byte order marks of UTF-16 start with 0xfe and 0xff.
	layout.isVerbatim = options.Encoding == nil && len(start) > 0 && start[0] < 0xfe
	isDecoded := !layout.isVerbatim && string(start) != byteOrderMark
	if string(start) == byteOrderMark {
		layout.startOffset = int64(len(start))
	}
	// encoding.Nop keeps invalid UTF-8, which is then reported instead of replaced.
	decoder := unicode.BOMOverride(cmp.Or(options.Encoding, encoding.Nop).NewDecoder())
	text := bufio.NewReaderSize(transform.NewReader(source, decoder), previewBytes)
	preview, err := text.Peek(previewBytes)
	if err != nil && !errors.Is(err, io.EOF) {
		return layout, err
	}
	if end := bytes.IndexAny(preview, "\r\n"); end >= 0 && bytes.HasPrefix(preview[end:], []byte("\r")) && !bytes.HasPrefix(preview[end:], []byte("\r\n")) {
		isCSV := !bytes.HasPrefix(bytes.TrimSpace(preview), []byte("{"))
		converted := &carriageReturnReader{source: text, isCSV: isCSV, headerLine: options.HeaderLine}
		text, layout.isVerbatim = bufio.NewReaderSize(converted, previewBytes), false
	}
	var preamble []byte
	layout.format, preamble, err = readPreamble(text, options)
	if err != nil {
		return layout, err
	}
	if isDecoded {
		layout.format = decodedFormat{layout.format}
	}
	var rows io.Reader = text
	if layout.isVerbatim {
		// The copies of the decoder would limit the check to about 1.5 GB/s.
		if layout.startOffset, err = file.Seek(layout.startOffset+int64(len(preamble)), io.SeekStart); err != nil {
			return layout, err
		}
		rows = file
	}
	queueLength := workerCount
	if !buildsRuns {
		queueLength = checkWorkerCount
	}
	return layout, parseChunks(ctx, rows, layout.format, bytes.Count(preamble, []byte{'\n'}), queueLength, buildsRuns, handleChunk)
}

// parseSections builds the runs of a verbatim file from several offsets at once, so that they
// belong to different cells. Each section gets a handler from newHandler, which receives its chunks in order.
func (l fileLayout) parseSections(
	ctx context.Context, file io.ReaderAt, sections sectionList, newHandler func() func(*chunk) error,
) error {
	sections = sections.mergeSections(workerCount)
	// The last section also covers rows that were appended since the check, so that they are noticed.
	sections[len(sections)-1].sizeBytes = math.MaxInt64
	group, ctx := errgroup.WithContext(ctx)
	for _, part := range sections {
		text := io.NewSectionReader(file, l.startOffset+part.offset, part.sizeBytes)
		group.Go(func() error {
			return parseChunks(ctx, text, l.format, part.precedingLineCount, (workerCount-1)/len(sections), true, newHandler())
		})
	}
	return group.Wait()
}

// parseChunks parses text, which follows lineCount lines, up to queueLength chunks ahead of
// handleChunk. It passes at least one chunk.
func parseChunks(ctx context.Context, text io.Reader, format textFormat, lineCount, queueLength int, buildsRuns bool, handleChunk func(*chunk) error) error {
	chunks := make(chan *chunk, queueLength)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() (err error) {
		defer close(chunks)
		var offset int64
		for remainder := []byte{}; remainder != nil; {
			next := &chunk{section: section{offset: offset, precedingLineCount: lineCount}, parsed: make(chan struct{})}
			if remainder, err = next.readText(text, format, remainder); err != nil {
				return err
			}
			next.isLast = remainder == nil
			next.sizeBytes = int64(len(*next.text))
			offset += next.sizeBytes
			lineCount += bytes.Count(*next.text, []byte{'\n'})
			select {
			case chunks <- next:
				go next.parseText(format, buildsRuns)
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		return nil
	})
	group.Go(func() error {
		for next := range chunks {
			<-next.parsed
			if err := cmp.Or(next.err, ctx.Err()); err != nil {
				return err
			}
			if err := handleChunk(next); err != nil {
				return err
			}
		}
		return nil
	})
	return group.Wait()
}

// readPreamble selects the format, and consumes and returns the lines before the first row. They are
// valid until the next read of text.
func readPreamble(text *bufio.Reader, options ImportOptions) (format textFormat, preamble []byte, err error) {
	preview, err := text.Peek(previewBytes)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, nil, err
	}
	content := bytes.TrimSpace(preview)
	switch {
	case bytes.HasPrefix(content, []byte("PK\x03\x04")), bytes.HasPrefix(content, []byte("\x1f\x8b")):
		return nil, nil, newInvalidError("the file is compressed or a spreadsheet workbook; decompress it, or save it as CSV")
	case bytes.IndexByte(content[:min(len(content), 2)], 0) >= 0:
		return nil, nil, newInvalidError("line 1 has a NUL byte; if the file is UTF-16 without a byte order mark, give its encoding, such as utf-16le")
	case len(content) == 0 || content[0] == '{':
		return jsonLinesFormat{dropsExpiry: options.DropExpiry}, nil, nil
	}
	csvFormat, headerEnd, err := findCSVHeader(preview, options.HeaderLine)
	if err != nil {
		if csvFormat == nil && content[0] == '[' {
			err = newInvalidError("the file is a JSON array; convert it to JSON Lines, for example with jq -c '.[]'")
		}
		return nil, nil, err
	}
	csvFormat.padding, csvFormat.dropsExpiry = options.Padding, options.DropExpiry
	_, err = text.Discard(headerEnd)
	return csvFormat, preview[:headerEnd], err
}

// readText sets c.text to start and further rows of input. It returns the start of the
// next chunk, or nil at the end of the file.
func (c *chunk) readText(input io.Reader, format textFormat, start []byte) (remainder []byte, err error) {
	c.text = textPool.Get().(*[]byte)
	text := append((*c.text)[:0], start...)
	defer func() { *c.text = text }()
	for {
		if len(text) == cap(text) {
			text = append(text, 0)[:len(text)]
		}
		size, err := io.ReadFull(input, text[len(text):cap(text)])
		text = text[:len(text)+size]
		if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			return nil, nil
		} else if err != nil {
			return nil, err
		}
		if end := format.findRowsEnd(text); end > 0 {
			remainder, text = append([]byte{}, text[end:]...), text[:end]
			return remainder, nil
		}
		if len(text) > maxRowTextBytes {
			c.err = c.newLineError(1, fmt.Errorf("the row does not end within %d bytes; it is too large, or has an unmatched quotation mark", maxRowTextBytes))
			return nil, nil
		}
	}
}

func (c *chunk) newLineError(line int, cause error) error {
	return newInvalidError("line %d: %v", c.precedingLineCount+line, cause)
}

func (c *chunk) parseText(format textFormat, buildsRun bool) {
	defer close(c.parsed)
	defer textPool.Put(c.text)
	if c.err != nil {
		return
	}
	if text := *c.text; !utf8.Valid(text) {
		line := 1
		for content := range bytes.Lines(text) {
			if !utf8.Valid(content) {
				break
			}
			line++
		}
		c.err = c.newLineError(line, errors.New("the text is not valid UTF-8; save the file as UTF-8, or give its encoding, such as windows-1252"))
		return
	}
	sorter := sorterPool.Get().(*rowSorter)
	defer sorterPool.Put(sorter)
	line, err := format.parseRows(*c.text, func(key, value []byte) error {
		if cutlinev1.IsNamespaceKey(key) {
			c.omittedCount++
			return nil
		}
		if err := cutlinev1.ValidateNewRow(key, value); err != nil {
			return err
		}
		if c.rowCount++; buildsRun {
			sorter.addRow(key, value)
		} else {
			c.includeKey(key)
			c.sampler.addRow(key, value)
		}
		return nil
	})
	c.lastKey = sorter.copyLastKey()
	if c.run, c.replacedCount = sorter.takeRun(); err != nil {
		c.err = c.newLineError(line, err)
	}
}
