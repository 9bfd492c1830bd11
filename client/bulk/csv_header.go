package bulk

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
)

const csvDelimiters = ",;\t|"

// findCSVHeader returns the format that the first header in preview defines, and the end
// of its last line. The lines before it must be titles, unless headerLine is not 0 and selects the header.
func findCSVHeader(preview []byte, headerLine uint) (format *csvFormat, headerEnd int, err error) {
	var line uint
	var expectedHeader []byte
	var lineEnd int
	for content := range bytes.Lines(preview) {
		line++
		lineStart := lineEnd
		titles := preview[:lineStart]
		lineEnd += len(content)
		if line == max(headerLine, 1) {
			expectedHeader, titles = content, nil
		} else if headerLine != 0 {
			continue
		}
		for _, delimiter := range csvDelimiters {
			format, headerBytes, err := parseCSVHeader(preview[lineStart:], delimiter)
			if err != nil {
				return nil, 0, newInvalidError("line %d: %v", line, err)
			}
			if format != nil {
				return format, lineStart + headerBytes, format.checkTitles(titles)
			}
		}
	}
	return nil, 0, newInvalidError(`line %d is %.60q; expected a JSON object, or a CSV header with the columns `+
		`"key" and "value", separated by commas, semicolons, tabs or bars`, max(headerLine, 1), bytes.TrimSpace(expectedHeader))
}

// parseCSVHeader returns nil unless the first line of text starts a header with delimiter.
func parseCSVHeader(text []byte, delimiter rune) (_ *csvFormat, headerBytes int, _ error) {
	format := &csvFormat{delimiter: delimiter}
	if bytes.HasPrefix(text, []byte("\n")) || bytes.HasPrefix(text, []byte("\r\n")) {
		return nil, 0, nil // The reader would skip this line.
	}
	reader := format.newReader(text, true)
	names, err := reader.Read()
	if !isHeader(names) {
		return nil, 0, nil // A title need not be valid CSV.
	}
	if malformed, isMalformed := errors.AsType[*csv.ParseError](err); isMalformed {
		return nil, 0, format.describeParseError(malformed.Err)
	}
	headerBytes = int(reader.InputOffset())
	format.isPadded = slices.ContainsFunc(format.splitLine(text[:headerBytes]), hasPadding)
	for field := range format.columns {
		format.columns[field] = -1
	}
	for column := range names {
		name := trimName(names[column])
		names[column] = strings.ToLower(name)
		if name != "" {
			format.header = names[:column+1]
		}
		field := findField(name)
		if field < 0 {
			continue
		}
		if format.columns[field] >= 0 && !isMetadataField(field) {
			return nil, 0, fmt.Errorf("the header has two columns named %q", name)
		}
		format.columns[field] = column
	}
	return format, headerBytes, nil
}

// trimName removes padding, and the byte order mark of a concatenated file.
func trimName(name string) string {
	return strings.TrimSpace(strings.TrimPrefix(name, byteOrderMark))
}

// isHeader reports whether record names a key column and a value column.
func isHeader(record []string) bool {
	var hasKey, hasValue bool
	for _, name := range record {
		switch findField(trimName(name)) {
		case keyField, keyField + base64Offset:
			hasKey = true
		case valueField, valueField + base64Offset:
			hasValue = true
		}
	}
	return hasKey && hasValue
}

// splitLine returns the fields of line, whose quotation marks may be unmatched.
func (f *csvFormat) splitLine(line []byte) []string {
	reader := f.newReader(line, false)
	reader.LazyQuotes = true
	record, _ := reader.Read() // It fails only for an empty line.
	return record
}

// checkTitles returns an error if a line of text, which precedes the header, could be a row.
// Without it, an export that has passed through sort would lose every key below "key".
func (f *csvFormat) checkTitles(text []byte) error {
	lines := slices.Collect(bytes.Lines(text))
	for index, line := range lines {
		if f.isPossibleRow(line) {
			return newInvalidError("line %d: %.60q could be a row, but the header is on line %d; move the header to line 1, "+
				"or give --header-line %[3]d if the lines above it are titles", index+1, bytes.TrimSpace(line), len(lines)+1)
		}
	}
	return nil
}

// isPossibleRow reports whether line has content and several fields. It tries every delimiter, because line may
// come from another file than the header.
func (f *csvFormat) isPossibleRow(line []byte) bool {
	if string(bytes.TrimRight(line, " \r\n")) == "sep="+string(f.delimiter) {
		return false
	}
	if !slices.ContainsFunc(f.splitLine(line), hasContent) {
		return false
	}
	return strings.ContainsFunc(csvDelimiters, func(delimiter rune) bool {
		record := (&csvFormat{delimiter: delimiter}).splitLine(line)
		// A spreadsheet pads a title with delimiters, so it resembles a row with an empty value. Only
		// in an export can the two be distinguished, because each of its rows has a revision.
		return len(record) > 1 && (slices.ContainsFunc(record[1:], hasContent) || !slices.Contains(f.header, "revision"))
	})
}

// isSecondHeader reports whether record is the header of a concatenated file. In an export, the
// revision identifies the row that has the key "key" and the value "value".
func (f *csvFormat) isSecondHeader(record []string) bool {
	if !isHeader(record) {
		return false
	}
	column := slices.Index(f.header, "revision")
	if column < 0 || column >= len(record) {
		return true
	}
	_, err := strconv.ParseFloat(strings.TrimSpace(record[column]), 64)
	return err != nil
}

// checkSecondHeader returns an error unless record can be skipped. The rows below a different
// header would be read from the wrong columns.
func (f *csvFormat) checkSecondHeader(record []string) error {
	isSameName := func(name, expected string) bool { return strings.EqualFold(trimName(name), expected) }
	if !f.hasHeaderWidth(record) || !slices.EqualFunc(record[:len(f.header)], f.header, isSameName) {
		return fmt.Errorf("a second header has the columns %.20q, and the first %.20q; import each file separately",
			record[:min(len(record), 10)], f.header[:min(len(f.header), 10)])
	}
	if len(f.header) == 2 && !strings.HasPrefix(record[0], byteOrderMark) {
		return errors.New("the line repeats the header, and could also be a row; " +
			"remove it, or use JSON Lines to store such a row")
	}
	return nil
}
