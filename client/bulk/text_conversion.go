package bulk

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"slices"
	"unicode/utf8"
)

// carriageReturnReader converts the line ending CR, of "CSV (Macintosh)" files, to LF. It converts CR CR LF, which
// results from writing CRLF in the text mode of Windows, to CRLF. It leaves quoted CSV fields unchanged.
type carriageReturnReader struct {
	source          *bufio.Reader
	isCSV, isQuoted bool
	// headerLine is ImportOptions.HeaderLine.
	headerLine uint
	// line and lineCount advance until hasHeader is set. A title is not CSV, so its quotation marks open no field.
	line      []byte
	lineCount uint
	hasHeader bool
	// unclosedLines holds the lines from the last one with an unmatched quotation mark on, which may start the header.
	unclosedLines []byte
}

// scanPreamble takes the next converted character, and sets hasHeader at the end of the header.
func (r *carriageReturnReader) scanPreamble(character byte) {
	r.line = append(r.line, character)
	if character != '\n' {
		return
	}
	r.lineCount++
	// readPreamble reports the errors.
	format, _, _ := findCSVHeader(r.line, 0)
	if format == nil && len(r.unclosedLines) > 0 {
		format, _, _ = findCSVHeader(slices.Concat(r.unclosedLines, r.line), 1)
	}
	r.hasHeader = format != nil && r.lineCount >= r.headerLine
	if bytes.Count(r.line, []byte{'"'})%2 == 1 {
		r.unclosedLines = append(r.unclosedLines[:0], r.line...)
	} else if len(r.unclosedLines) > 0 && len(r.unclosedLines) < previewBytes {
		r.unclosedLines = append(r.unclosedLines, r.line...)
	}
	r.line = r.line[:0]
}

func (r *carriageReturnReader) Read(buffer []byte) (size int, _ error) {
	for size < len(buffer) {
		character, err := r.source.ReadByte()
		if err != nil {
			return size, err
		}
		if character == '"' && r.hasHeader {
			r.isQuoted = !r.isQuoted
		}
		if character == '\r' && !r.isQuoted {
			following, err := r.source.Peek(2)
			switch {
			case err != nil && !errors.Is(err, io.EOF):
				return size, err
			case string(following) == "\r\n":
				continue
			case !bytes.HasPrefix(following, []byte("\n")):
				character = '\n'
			}
		}
		if r.isCSV && !r.hasHeader {
			r.scanPreamble(character)
		}
		buffer[size] = character
		size++
	}
	return size, nil
}

// decodedFormat parses text that was decoded from another encoding than UTF-8. Decoders report an invalid
// byte only by replacing it with U+FFFD.
type decodedFormat struct{ textFormat }

func (f decodedFormat) parseRows(text []byte, addRow func(key, value []byte) error) (line int, err error) {
	if index := bytes.IndexRune(text, utf8.RuneError); index >= 0 {
		return 1 + bytes.Count(text[:index], []byte{'\n'}), errors.New(
			"the text has U+FFFD, or bytes that are invalid in its encoding; give the correct encoding, or save the file as UTF-8")
	}
	return f.textFormat.parseRows(text, addRow)
}
