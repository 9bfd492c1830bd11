package bulk

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
)

const csvDelimiters = ",;\t|"

// findCSVHeader returns the format that the first header in preview defines, and the end
// of its line. The lines before it must be titles.
func findCSVHeader(preview []byte) (format *csvFormat, headerEnd int, err error) {
	line := 0
	for content := range bytes.Lines(preview) {
		line++
		for _, delimiter := range csvDelimiters {
			format, err := parseCSVHeader(content, delimiter)
			if err != nil {
				return nil, 0, newInvalidError("line %d: %v", line, err)
			}
			if format != nil {
				return format, headerEnd + len(content), format.checkTitles(preview[:headerEnd])
			}
		}
		headerEnd += len(content)
	}
	firstLine, _, _ := bytes.Cut(preview, []byte{'\n'})
	return nil, 0, newInvalidError(`line 1 is %.60q; expected a JSON object, or a CSV header with the columns `+
		`"key" and "value", separated by commas, semicolons, tabs or bars`, bytes.TrimSpace(firstLine))
}

// parseCSVHeader returns nil if line is not a header with delimiter.
func parseCSVHeader(line []byte, delimiter rune) (*csvFormat, error) {
	format := &csvFormat{delimiter: delimiter}
	names, _ := format.newReader(line, true).Read() // A title need not be valid CSV.
	if !isHeader(names) {
		return nil, nil
	}
	format.isPadded = slices.ContainsFunc(format.splitLine(line), hasPadding)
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
		if format.columns[field] >= 0 && field != typeField {
			return nil, fmt.Errorf("the header has two columns named %q", name)
		}
		format.columns[field] = column
	}
	return format, nil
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
	endsWithEmptyRow := len(lines) > 0 && !slices.ContainsFunc(f.splitLine(lines[len(lines)-1]), hasContent)
	for index, line := range lines {
		record := f.splitLine(line)
		content := string(bytes.TrimSpace(line))
		if !f.hasKeyAndValue(record) || content == "sep="+string(f.delimiter) {
			continue
		}
		// A spreadsheet pads a title with delimiters, so it resembles a row with an empty value. Sorting
		// puts no empty row directly above the header, and each row of an export has a revision.
		hasOneField := !slices.ContainsFunc(record[1:], hasContent)
		if hasOneField && (endsWithEmptyRow || slices.Contains(f.header, "revision")) {
			continue
		}
		return newInvalidError("line %d: %.60q could be a row, but the header is on line %d; "+
			"move the header to line 1, or remove this line if it is a title", index+1, content, len(lines)+1)
	}
	return nil
}

// hasKeyAndValue reports whether record has a key, and extends to a value column.
func (f *csvFormat) hasKeyAndValue(record []string) bool {
	var hasKey, hasValue bool
	for column, text := range record {
		switch column {
		case f.columns[keyField], f.columns[keyField+base64Offset]:
			hasKey = hasKey || text != ""
		case f.columns[valueField], f.columns[valueField+base64Offset]:
			hasValue = true
		}
	}
	return hasKey && hasValue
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
