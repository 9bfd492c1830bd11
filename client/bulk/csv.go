package bulk

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"
)

// Padding selects what Import does with the spaces around a CSV field.
type Padding string

const (
	// PaddingDefault stores them, unless the header has such spaces too. They could then be
	// either data or layout, so a key or a value that has them is an error.
	PaddingDefault Padding = ""
	// PaddingKeep stores them.
	PaddingKeep Padding = "keep"
	// PaddingTrim removes those that are outside quotation marks.
	PaddingTrim Padding = "trim"
)

// csvFormat reads the rows below a header. The header decides the dialect.
type csvFormat struct {
	delimiter   rune
	padding     Padding
	dropsExpiry bool
	// isPadded is set if the header has spaces around a name.
	isPadded bool
	// header holds the trimmed names in lower case, and ends with the last column that has one.
	header []string
	// columns holds the index of each of fieldNames, or -1.
	columns [len(fieldNames)]int
}

func (f *csvFormat) newReader(text []byte, trimsLeadingSpace bool) *csv.Reader {
	reader := csv.NewReader(bytes.NewReader(text))
	reader.Comma = f.delimiter
	// TrimLeadingSpace would also remove the tab that ends an empty field.
	reader.TrimLeadingSpace = trimsLeadingSpace && f.delimiter != '\t'
	reader.FieldsPerRecord = -1
	reader.ReuseRecord = true
	return reader
}

// findRowsEnd finds the last line break that is outside quotation marks. In valid CSV an
// even number of them precedes it.
func (*csvFormat) findRowsEnd(text []byte) int {
	quoteCount := bytes.Count(text, []byte{'"'})
	for {
		index := bytes.LastIndexByte(text, '\n')
		quoteCount -= bytes.Count(text[index+1:], []byte{'"'})
		if quoteCount%2 == 0 || index < 0 {
			return index + 1
		}
		text = text[:index]
	}
}

func (f *csvFormat) parseRows(text []byte, addRow func(key, value []byte) error) (line int, err error) {
	reader := f.newReader(text, f.padding == PaddingTrim)
	fields := rowFields{dropsExpiry: f.dropsExpiry}
	for {
		startOffset := reader.InputOffset()
		record, err := reader.Read()
		if errors.Is(err, io.EOF) {
			return 0, nil
		} else if malformed, isMalformed := errors.AsType[*csv.ParseError](err); isMalformed {
			source := bytes.TrimLeft(text[startOffset:], "\r\n")
			if !bytes.HasPrefix(source, []byte(byteOrderMark+`"`)) {
				return malformed.StartLine, f.describeParseError(malformed.Err)
			}
			line, err = f.parseConcatenatedFile(source[len(byteOrderMark):], addRow)
			return malformed.StartLine - 1 + line, err
		} else if err != nil {
			return 0, err
		}
		// The reader skips the empty lines before a record.
		source := bytes.TrimLeft(text[startOffset:reader.InputOffset()], "\r\n")
		if isEmptyRow(record, source) {
			continue
		}
		if f.padding == PaddingTrim {
			trimUnquotedFields(reader, record, source)
		}
		f.restoreCarriageReturns(record, source)
		err = f.addRecord(record, source, &fields, addRow)
		if err != nil {
			line, _ = reader.FieldPos(0)
			return line, err
		}
	}
}

// parseConcatenatedFile is parseRows for the text after a byte order mark, which must start with a repetition of the header.
func (f *csvFormat) parseConcatenatedFile(text []byte, addRow func(key, value []byte) error) (line int, err error) {
	reader := f.newReader(text, f.padding == PaddingTrim)
	record, err := reader.Read()
	if err != nil || !f.isSecondHeader(record) {
		return 1, errRowWithByteOrderMark
	}
	record[0] = byteOrderMark + record[0]
	if err := f.checkSecondHeader(record); err != nil {
		return 1, err
	}
	headerEnd := reader.InputOffset()
	line, err = f.parseRows(text[headerEnd:], addRow)
	return bytes.Count(text[:headerEnd], []byte{'\n'}) + line, err
}

func (f *csvFormat) describeParseError(cause error) error {
	if f.isPadded && f.padding != PaddingTrim && errors.Is(cause, csv.ErrBareQuote) {
		return fmt.Errorf("%w; if spaces precede an opening quotation mark, give --padding trim", cause)
	}
	return fmt.Errorf("%w; put such a field in quotation marks, and double those inside it", cause)
}

// addRecord passes record, whose text is source, to addRow, unless it repeats the header. fields is a reusable buffer.
func (f *csvFormat) addRecord(record []string, source []byte, fields *rowFields, addRow func(key, value []byte) error) error {
	if f.isSecondHeader(record) {
		return f.checkSecondHeader(record)
	}
	if err := checkRowText(source); err != nil {
		return err
	}
	if !f.hasHeaderWidth(record) {
		return fmt.Errorf("the row has %d fields, and the header %d; a field that holds %q must be in quotation marks",
			len(record), len(f.header), f.delimiter)
	}
	if f.isTotalRow(record) {
		return fmt.Errorf("the row %q could be the totals of a spreadsheet; "+
			"remove it, or use JSON Lines to store such a row", record[f.columns[keyField]])
	}
	if err := f.checkValueColumns(record); err != nil {
		return err
	}
	for field, column := range f.columns {
		if column < 0 {
			continue
		}
		if f.isPadded && f.padding == PaddingDefault && !isMetadataField(field) && hasPadding(record[column]) {
			return fmt.Errorf("the %s %.40q has spaces around it, like a name in the header; "+
				"give --padding keep to store them, or --padding trim to remove them", fieldNames[field], record[column])
		}
		fields.text[field] = append(fields.text[field], record[column]...)
		fields.isPresent[field] = true
	}
	return fields.addTo(addRow)
}

var totalLabels = []string{"Total", "Totals", "Subtotal", "Grand Total", "Sum"}

// isTotalLabel reports whether key is one of totalLabels, ignoring case, padding and a final colon.
func isTotalLabel(key string) bool {
	key = strings.TrimSuffix(strings.TrimSpace(key), ":")
	return slices.ContainsFunc(totalLabels, func(label string) bool { return strings.EqualFold(key, label) })
}

// isTotalRow reports whether record has one of totalLabels as its key, unless it is the row of such a key in an
// export. That row has a version and a revision. A revision is a time, so the sum of two is decades in the future.
func (f *csvFormat) isTotalRow(record []string) bool {
	keyColumn := f.columns[keyField]
	if keyColumn < 0 || !isTotalLabel(record[keyColumn]) {
		return false
	}
	revisionColumn, versionColumn := slices.Index(f.header, "revision"), slices.Index(f.header, "version")
	if revisionColumn < 0 || versionColumn < 0 || !hasContent(record[versionColumn]) {
		return true
	}
	revision, err := strconv.ParseFloat(strings.TrimSpace(record[revisionColumn]), 64)
	return err != nil || revision > float64(time.Now().AddDate(10, 0, 0).UnixMicro())
}

var errRowWithByteOrderMark = errors.New(
	"the row starts with a byte order mark; remove it, or put it inside quotation marks to store it")

// checkRowText rejects the artifacts of concatenation that would become part of a field. source is one valid record.
func checkRowText(source []byte) error {
	if bytes.HasPrefix(source, []byte(byteOrderMark)) {
		return errRowWithByteOrderMark
	}
	source = bytes.TrimSuffix(bytes.TrimSuffix(source, []byte("\n")), []byte("\r"))
	for quoteCount := 0; ; {
		before, after, hasCarriageReturn := bytes.Cut(source, []byte("\r"))
		if !hasCarriageReturn {
			return nil
		}
		if quoteCount += bytes.Count(before, []byte{'"'}); quoteCount%2 == 0 {
			return errors.New("the row has a carriage return outside quotation marks; give all lines the same ending")
		}
		source = after
	}
}

// checkValueColumns rejects an empty value in an export that has only one of its two value columns. The value may have
// been in the other one.
func (f *csvFormat) checkValueColumns(record []string) error {
	present, missing := valueField, valueField+base64Offset
	if f.columns[present] < 0 {
		present, missing = missing, present
	}
	if f.columns[missing] >= 0 || record[f.columns[present]] != "" {
		return nil
	}
	hasBothKeyColumns := f.columns[keyField] >= 0 && f.columns[keyField+base64Offset] >= 0
	if !hasBothKeyColumns && !slices.Contains(f.header, "create_revision") && !slices.Contains(f.header, "source_revision") {
		return nil
	}
	return fmt.Errorf("%q is empty, and the header is that of an export without its column %q; add that column",
		fieldNames[present], fieldNames[missing])
}

// hasHeaderWidth reports whether record has a field for each column, and no content beyond them.
func (f *csvFormat) hasHeaderWidth(record []string) bool {
	return len(record) >= len(f.header) && !slices.ContainsFunc(record[len(f.header):], hasContent)
}

func hasContent(field string) bool { return strings.TrimSpace(field) != "" }

func hasPadding(field string) bool { return len(strings.TrimSpace(field)) < len(field) }

// isEmptyRow reports whether record, whose text is source, has no data. Quoted spaces are data.
func isEmptyRow(record []string, source []byte) bool {
	if slices.ContainsFunc(record, hasContent) {
		return false
	}
	return bytes.IndexByte(source, '"') < 0 || strings.Join(record, "") == ""
}

// trimUnquotedFields trims the last record of reader, whose text is source.
func trimUnquotedFields(reader *csv.Reader, record []string, source []byte) {
	sourceLine, _ := reader.FieldPos(0)
	for index, field := range record {
		line, column := reader.FieldPos(index)
		for ; sourceLine < line; sourceLine++ {
			_, source, _ = bytes.Cut(source, []byte{'\n'})
		}
		if column > len(source) || source[column-1] != '"' {
			record[index] = strings.TrimSpace(field)
		}
	}
}

// restoreCarriageReturns reverts the conversion of CRLF to LF that csv.Reader applies inside quotation
// marks. If every line of source ends with CRLF, that is the line ending of the file, and is not data.
func (f *csvFormat) restoreCarriageReturns(record []string, source []byte) {
	content := bytes.TrimRight(source, "\r\n")
	if bytes.IndexByte(content, '\r') < 0 || bytes.Count(source, []byte("\r\n")) == bytes.Count(source, []byte("\n")) {
		return
	}
	doubled := bytes.ReplaceAll(content, []byte("\r\n"), []byte("\r\r\n"))
	exactRecord, _ := f.newReader(doubled, f.padding == PaddingTrim).Read() // source is a valid record.
	for index, field := range exactRecord {
		if strings.Contains(field, "\r\n") {
			record[index] = field
		}
	}
}
