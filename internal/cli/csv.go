package cli

import (
	"encoding/base64"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/muralto/cutline/client"
)

const (
	// csvAnnotation marks the commands that accept --output csv.
	csvAnnotation = "csv"
	csvHeader     = "key,value,revision,create_revision,version,source_revision,key_base64,value_base64,expires_at,lease\n"
	// csvKeyHeader has no empty column of values, which an import would store.
	csvKeyHeader = "key,key_base64\n"
	// base64PlusDigit is the value of "+" in base64.
	base64PlusDigit = 62
)

// appendCSVRow appends row in the columns of csvHeader.
func appendCSVRow(line []byte, row client.Row) []byte {
	fields := [...]string{row.Key, viewString(row.Value)}
	for index, data := range fields {
		if isCSVText(data) {
			line, fields[index] = appendCSVText(line, data), ""
		}
		line = append(line, ',')
	}
	line = append(strconv.AppendInt(line, row.Revision, 10), ',')
	line = append(strconv.AppendInt(line, row.CreateRevision, 10), ',')
	line = append(strconv.AppendUint(line, row.Version, 10), ',')
	if row.SourceRevision != 0 {
		line = strconv.AppendInt(line, row.SourceRevision, 10)
	}
	for _, data := range fields {
		line = appendCSVBase64(append(line, ','), data)
	}
	if line = append(line, ','); row.ExpiresAt != 0 {
		line = strconv.AppendInt(line, row.ExpiresAt, 10)
	}
	if line = append(line, ','); row.Lease != 0 {
		line = append(line, row.Lease.String()...)
	}
	return append(line, '\n')
}

// appendCSVKey appends row in the columns of csvKeyHeader.
func appendCSVKey(line []byte, row client.Row) []byte {
	if isCSVText(row.Key) {
		return append(appendCSVText(line, row.Key), ',', '\n')
	}
	return append(appendCSVBase64(append(line, ','), row.Key), '\n')
}

func appendCSVBase64(line []byte, data string) []byte {
	if data != "" && data[0]>>2 == base64PlusDigit {
		// A spreadsheet would evaluate the field. Import removes this mark.
		line = append(line, '\'')
	}
	return base64.StdEncoding.AppendEncode(line, []byte(data))
}

// isCSVText reports whether data stays the same text in a CSV reader, a terminal and a
// spreadsheet, which would evaluate a formula. Other data goes into a base64 column.
func isCSVText(data string) bool {
	if start := strings.TrimLeft(data, " \n\t"); start != "" && strings.IndexByte("=+-@", start[0]) >= 0 {
		return len(data) > 1 && data[0] == '-' && strings.Trim(data[1:], "0123456789.") == ""
	}
	return !strings.ContainsFunc(data[countPlainBytes(data):], func(character rune) bool {
		return character == utf8.RuneError || (!isGraphic(character) && character != '\n' && character != '\t')
	})
}

// appendCSVText also quotes the delimiters of other locales, so that no spreadsheet finds a
// formula in the middle of data.
func appendCSVText(line []byte, data string) []byte {
	needsQuotes := len(strings.TrimSpace(data)) < len(data)
	// IndexByte is vectorized, unlike ContainsAny.
	for _, special := range []byte("\",;\t\n") {
		needsQuotes = needsQuotes || strings.IndexByte(data, special) >= 0
	}
	if !needsQuotes {
		return append(line, data...)
	}
	return append(appendEscapingQuotes(append(line, '"'), data, '"'), '"')
}
