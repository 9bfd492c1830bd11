package cli

import (
	"bufio"
	"cmp"
	"encoding/base64"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"
	"iter"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"
	"unicode/utf16"
	"unicode/utf8"
	"unsafe"

	"github.com/muralto/cutline/client"
)

const rowBufferBytes = 256 << 10

func (o *globalOptions) isJSON() bool { return o.output == "json" }

// printJSON prints value as one line of JSON.
func (o *globalOptions) printJSON(value any) error {
	line, err := json.Marshal(value)
	if err != nil {
		return err
	}
	_, err = o.stdout.Write(append(line, '\n'))
	return err
}

// printResult prints value as one line of JSON, or else text and a newline.
func (o *globalOptions) printResult(value any, text string) error {
	if o.isJSON() {
		return o.printJSON(value)
	}
	_, err := fmt.Fprintln(o.stdout, text)
	return err
}

// printLines prints header, and one line per row. The rows before an error are printed too.
func printLines[Row any](
	output io.Writer, header string, rows iter.Seq2[Row, error], appendRow func([]byte, Row) []byte,
) error {
	writer := bufio.NewWriterSize(output, rowBufferBytes)
	_, _ = writer.WriteString(header) // It fits the buffer.
	var line []byte
	for row, err := range rows {
		if err == nil {
			line = appendRow(line[:0], row)
			_, err = writer.Write(line)
		}
		if err != nil {
			return cmp.Or(err, writer.Flush())
		}
	}
	return writer.Flush()
}

// viewString returns data as a string without a copy. It is valid while data is unchanged.
func viewString(data []byte) string { return unsafe.String(unsafe.SliceData(data), len(data)) }

func appendTextRow(line []byte, row client.Row) []byte {
	line = append(appendText(line, row.Key), '\t')
	return append(appendText(line, viewString(row.Value)), '\n')
}

func appendJSONRow(line []byte, row client.Row) []byte {
	return append(appendJSONMembers(line, row, true), '}', '\n')
}

// appendJSONMembers appends the object of row without its closing brace.
func appendJSONMembers(line []byte, row client.Row, hasValue bool) []byte {
	line = appendJSONBytes(append(line, '{'), "key", row.Key)
	if hasValue {
		line = appendJSONBytes(append(line, ','), "value", viewString(row.Value))
	}
	line = strconv.AppendInt(append(line, `,"revision":`...), row.Revision, 10)
	line = strconv.AppendInt(append(line, `,"create_revision":`...), row.CreateRevision, 10)
	line = strconv.AppendUint(append(line, `,"version":`...), row.Version, 10)
	if row.SourceRevision != 0 {
		line = strconv.AppendInt(append(line, `,"source_revision":`...), row.SourceRevision, 10)
	}
	if row.ExpiresAt != 0 {
		line = strconv.AppendInt(append(line, `,"expires_at":`...), row.ExpiresAt, 10)
	}
	if row.Lease != 0 {
		line = appendJSONBytes(append(line, ','), "lease", row.Lease.String())
	}
	return line
}

// field is a member of an object.
type field struct {
	name  string
	value any
}

// object is a JSON object with ordered members. A string may hold any bytes.
type object []field

// MarshalJSON implements json.Marshaler.
func (fields object) MarshalJSON() ([]byte, error) {
	encoded := []byte{'{'}
	for index, member := range fields {
		if index > 0 {
			encoded = append(encoded, ',')
		}
		if text, isString := member.value.(string); isString {
			encoded = appendJSONBytes(encoded, member.name, text)
			continue
		}
		value, err := json.Marshal(member.value)
		if err != nil {
			return nil, err
		}
		encoded = fmt.Appendf(encoded, "%q:%s", member.name, value)
	}
	return append(encoded, '}'), nil
}

// convertAll applies convert to each element. Its result is never nil, so it is
// marshalled as a list.
func convertAll[Element, Converted any](elements []Element, convert func(Element) Converted) []Converted {
	converted := make([]Converted, len(elements))
	for index, element := range elements {
		converted[index] = convert(element)
	}
	return converted
}

// appendJSONBytes appends the member name, or name_base64 if data is not valid UTF-8.
func appendJSONBytes(encoded []byte, name, data string) []byte {
	encoded = append(append(encoded, '"'), name...)
	if countPlainBytes(data) == len(data) && !strings.Contains(data, `\`) {
		return append(appendEscapingQuotes(append(encoded, `":"`...), data, '\\'), '"')
	}
	if !utf8.ValidString(data) {
		return append(base64.StdEncoding.AppendEncode(append(encoded, `_base64":"`...), []byte(data)), '"')
	}
	encoded = append(encoded, `":"`...)
	start := 0
	for index, character := range data {
		if character != '"' && character != '\\' && isGraphic(character) {
			continue
		}
		encoded = append(encoded, data[start:index]...)
		start = index + utf8.RuneLen(character)
		if character == '"' || character == '\\' {
			encoded = append(encoded, '\\', byte(character))
			continue
		}
		for _, unit := range utf16.AppendRune(nil, character) {
			encoded = fmt.Appendf(encoded, `\u%04x`, unit)
		}
	}
	return append(append(encoded, data[start:]...), '"')
}

// appendEscapingQuotes appends data, with escape before each quotation mark.
func appendEscapingQuotes(line []byte, data string, escape byte) []byte {
	first := strings.IndexByte(data, '"')
	if first < 0 {
		return append(line, data...)
	}
	// Text with one quotation mark usually has many, so a search for each would be slower.
	end := len(line) + first
	line = append(slices.Grow(line, 2*len(data)), data[:first]...)[:len(line)+2*len(data)]
	for _, character := range []byte(data[first:]) {
		if line[end] = escape; character == '"' {
			end++
		}
		line[end] = character
		end++
	}
	return line[:end]
}

func isGraphic(character rune) bool {
	return (character >= ' ' && character <= '~') || strconv.IsGraphic(character)
}

// formatText returns data unchanged if it is graphic text, and otherwise as a Go
// string literal. Text that starts with a quotation mark is quoted too, so the
// output is unambiguous.
func formatText(data string) string { return string(appendText(nil, data)) }

// appendText appends formatText(data).
func appendText(line []byte, data string) []byte {
	if strings.HasPrefix(data, `"`) || strings.ContainsFunc(data[countPlainBytes(data):], func(character rune) bool {
		return !isGraphic(character) || character == utf8.RuneError
	}) {
		return appendQuoted(line, data)
	}
	return append(line, data...)
}

// countPlainBytes returns the length of the printable ASCII at the start of data.
func countPlainBytes(data string) (count int) {
	// A byte below ' ' borrows in the subtraction, and one above '~' has or gets its high bit in the addition.
	const ones, highBits = 0x0101010101010101, 0x8080808080808080
	for ; count+8 <= len(data); count += 8 {
		word := binary.LittleEndian.Uint64([]byte(data[count : count+8]))
		if (word|(word+ones)|(word-' '*ones))&highBits != 0 {
			break
		}
	}
	for count < len(data) && data[count]-' ' <= '~'-' ' {
		count++
	}
	return count
}

// byteEscapes holds the form in a string literal of each byte that is a character or
// an error by itself.
var byteEscapes = func() (escapes [256]struct {
	text   [4]byte
	length int
}) {
	for value := range escapes {
		quoted := strconv.QuoteToGraphic(string([]byte{byte(value)}))
		escapes[value].length = copy(escapes[value].text[:], quoted[1:len(quoted)-1])
	}
	return escapes
}()

// appendQuoted is strconv.AppendQuoteToGraphic, but several times as fast for binary data.
func appendQuoted(line []byte, data string) []byte {
	line = append(line, '"')
	for len(data) > 0 {
		size := 1
		if len(data) > 1 && data[0]&0xc0 == 0xc0 && data[1]&0xc0 == 0x80 {
			_, size = utf8.DecodeRuneInString(data)
		}
		if size == 1 {
			escape := &byteEscapes[data[0]]
			line = append(line, escape.text[0], escape.text[1], escape.text[2], escape.text[3])[:len(line)+escape.length]
		} else {
			var storage [16]byte
			quoted := strconv.AppendQuoteToGraphic(storage[:0], data[:size])
			line = append(line, quoted[1:len(quoted)-1]...)
		}
		data = data[size:]
	}
	return append(line, '"')
}

// escapeMessage escapes the characters of an error message that are not graphic,
// except newlines and tabs.
func escapeMessage(message string) string {
	var escaped strings.Builder
	for _, character := range message {
		if isGraphic(character) || character == '\n' || character == '\t' {
			escaped.WriteRune(character)
		} else {
			escaped.WriteString(strings.Trim(strconv.QuoteRune(character), "'"))
		}
	}
	return escaped.String()
}

// formatTable aligns the columns of rows, and escapes each cell with formatText.
func formatTable(rows [][]string) string {
	var table strings.Builder
	writer := tabwriter.NewWriter(&table, 0, 0, 2, ' ', 0)
	for _, row := range rows {
		fmt.Fprintln(writer, strings.Join(convertAll(row, formatText), "\t"))
	}
	_ = writer.Flush() // A strings.Builder does not fail.
	return strings.TrimSuffix(table.String(), "\n")
}

// formatRange returns the half-open interval with quoted bounds.
func formatRange(keys client.Range) string {
	if keys.End == "" {
		return fmt.Sprintf("[%q, end)", keys.Start)
	}
	return fmt.Sprintf("[%q, %q)", keys.Start, keys.End)
}

// formatTime returns a time in Unix microseconds in RFC 3339 format.
func formatTime(microseconds int64) string {
	return time.UnixMicro(microseconds).UTC().Format("2006-01-02T15:04:05.000000Z")
}
