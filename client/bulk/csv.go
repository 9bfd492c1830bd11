package bulk

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
)

const csvDelimiters = ",;\t|"

// csvFormat reads the rows below a header. The header decides the dialect.
type csvFormat struct {
	delimiter rune
	// isPadded is set if the header has spaces after its delimiters.
	isPadded bool
	// header ends with the last column that has a name.
	header []string
	// columns holds the index of each of fieldNames, or -1.
	columns [len(fieldNames)]int
}

// findCSVHeader returns the format that the first header in preview defines, and the end
// of its line. The lines before it are titles.
func findCSVHeader(preview []byte) (format *csvFormat, headerEnd int, err error) {
	line := 0
	for content := range bytes.Lines(preview) {
		line, headerEnd = line+1, headerEnd+len(content)
		for _, delimiter := range csvDelimiters {
			if format, err := parseCSVHeader(content, delimiter); err != nil {
				return nil, 0, newInvalidError("line %d: %v", line, err)
			} else if format != nil {
				return format, headerEnd, nil
			}
		}
	}
	firstLine, _, _ := bytes.Cut(preview, []byte{'\n'})
	return nil, 0, newInvalidError(
		`line 1 is %.60q; expected a JSON object, or a CSV header with the columns "key" and "value", separated by commas, semicolons, tabs or bars`,
		bytes.TrimSpace(firstLine))
}

// parseCSVHeader returns nil if line is not a header with delimiter.
func parseCSVHeader(line []byte, delimiter rune) (*csvFormat, error) {
	format := &csvFormat{
		delimiter: delimiter, isPadded: delimiter != '\t' && bytes.Contains(bytes.TrimSpace(line), []byte{byte(delimiter), ' '}), columns: [...]int{-1, -1, -1, -1},
	}
	names, _ := format.newReader(line).Read() // A title need not be valid CSV.
	repeatedName := ""
	for column, name := range names {
		if name = strings.TrimSpace(name); name != "" {
			format.header = names[:column+1]
		}
		if field := findField([]byte(name)); field >= 0 {
			if format.columns[field] >= 0 {
				repeatedName = name
			}
			format.columns[field] = column
		}
	}
	for _, field := range [...]int{keyField, valueField} {
		if format.columns[field] < 0 && format.columns[field+base64Offset] < 0 {
			return nil, nil
		}
	}
	if repeatedName != "" {
		return nil, fmt.Errorf("the header has two columns named %q", repeatedName)
	}
	return format, nil
}

func (f *csvFormat) newReader(text []byte) *csv.Reader {
	reader := csv.NewReader(bytes.NewReader(text))
	reader.Comma, reader.TrimLeadingSpace, reader.FieldsPerRecord, reader.ReuseRecord = f.delimiter, f.isPadded, -1, true
	return reader
}

// findRowsEnd finds the last line break that is outside quotation marks. In valid CSV an
// even number of them precedes it.
func (*csvFormat) findRowsEnd(text []byte) int {
	quoteCount := bytes.Count(text, []byte{'"'})
	for {
		index := bytes.LastIndexByte(text, '\n')
		if quoteCount -= bytes.Count(text[index+1:], []byte{'"'}); quoteCount%2 == 0 || index < 0 {
			return index + 1
		}
		text = text[:index]
	}
}

func (f *csvFormat) parseRows(text []byte, addRow func(key, value []byte) error) (line int, err error) {
	reader := f.newReader(text)
	var fields rowFields
	for {
		record, err := reader.Read()
		if errors.Is(err, io.EOF) {
			return 0, nil
		} else if malformed, isMalformed := errors.AsType[*csv.ParseError](err); isMalformed {
			return malformed.StartLine, fmt.Errorf(`%w; put such a field in quotation marks, and double those inside it`, malformed.Err)
		} else if err != nil {
			return 0, err
		}
		if !slices.ContainsFunc(record, hasContent) || f.isRepeatedHeader(record) {
			continue
		}
		if len(record) < len(f.header) || slices.ContainsFunc(record[len(f.header):], hasContent) {
			err = fmt.Errorf("the row has %d fields, and the header %d; a field that holds %q must be in quotation marks", len(record), len(f.header), f.delimiter)
		} else {
			for field, column := range f.columns {
				if column >= 0 {
					fields.text[field], fields.isPresent[field] = append(fields.text[field], record[column]...), true
				}
			}
			err = fields.addTo(addRow)
		}
		if err != nil {
			line, _ = reader.FieldPos(0)
			return line, err
		}
	}
}

func hasContent(field string) bool { return strings.TrimSpace(field) != "" }

// isRepeatedHeader recognizes the header of a concatenated file. With only two columns it
// could be a row, and is stored as one.
func (f *csvFormat) isRepeatedHeader(record []string) bool {
	return len(f.header) > 2 && len(record) >= len(f.header) &&
		strings.TrimPrefix(record[0], byteOrderMark) == f.header[0] && slices.Equal(record[1:len(f.header)], f.header[1:])
}
