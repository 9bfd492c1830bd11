package bulk

import (
	"bytes"
	"errors"
	"fmt"
	"io"

	"github.com/go-json-experiment/json/jsontext"
)

// jsonLinesFormat reads one object per line. Unlike encoding/json, its decoder rejects
// duplicate names and unpaired surrogates instead of changing the data.
type jsonLinesFormat struct{ dropsExpiry bool }

func (jsonLinesFormat) findRowsEnd(text []byte) int { return bytes.LastIndexByte(text, '\n') + 1 }

func (f jsonLinesFormat) parseRows(text []byte, addRow func(key, value []byte) error) (line int, err error) {
	var input bytes.Buffer
	var decoder jsontext.Decoder
	fields := rowFields{dropsExpiry: f.dropsExpiry}
	for content := range bytes.Lines(text) {
		line++
		// Concatenated files have byte order marks inside.
		if content = bytes.TrimSpace(bytes.TrimPrefix(content, []byte(byteOrderMark))); len(content) == 0 {
			continue
		}
		input = *bytes.NewBuffer(content)
		decoder.Reset(&input)
		err := readObject(&decoder, &fields)
		switch {
		case errors.Is(err, io.ErrUnexpectedEOF):
			return line, errors.New("the JSON object is incomplete; JSON Lines has one whole object per line")
		case err == nil && decoder.InputOffset() < int64(len(content)):
			return line, fmt.Errorf("text follows the JSON object at byte %d; JSON Lines has one object per line", decoder.InputOffset())
		case err == nil:
			err = fields.addTo(addRow)
		}
		if err != nil {
			return line, err
		}
	}
	return line, nil
}

func readObject(decoder *jsontext.Decoder, fields *rowFields) error {
	if token, err := decoder.ReadToken(); err != nil || token.Kind() != '{' {
		return errors.New("the line is not a JSON object")
	}
	var nameStorage [32]byte
	for decoder.PeekKind() != '}' {
		quotedName, err := decoder.ReadValue()
		if err != nil {
			return err
		}
		name := appendUnquoted(nameStorage[:0], quotedName)
		field := findField(name)
		value, err := decoder.ReadValue()
		switch {
		case err != nil:
			return err
		case field < 0:
			continue
		case isMetadataField(field):
			if value.Kind() == '"' {
				fields.text[field] = appendUnquoted(fields.text[field][:0], value)
			} else if value.Kind() == '0' {
				fields.text[field] = append(fields.text[field][:0], value...)
			}
		case fields.isPresent[field]:
			return fmt.Errorf("field %q is repeated", fieldNames[field])
		case value.Kind() == '"':
			fields.text[field] = appendUnquoted(fields.text[field], value)
		case field == valueField && value.Kind() != 'n':
			fields.text[field] = append(fields.text[field], value...)
		default:
			return fmt.Errorf("field %q is %.40s; expected a string", fieldNames[field], []byte(value))
		}
		fields.isPresent[field] = true
	}
	_, err := decoder.ReadToken()
	return err
}

// appendUnquoted appends the content of quoted, a JSON string that the decoder has validated.
func appendUnquoted(buffer, quoted []byte) []byte {
	if bytes.IndexByte(quoted, '\\') < 0 {
		return append(buffer, quoted[1:len(quoted)-1]...)
	}
	buffer, _ = jsontext.AppendUnquote(buffer, quoted)
	return buffer
}

// findField returns the index of name in fieldNames, whatever its case, or -1.
func findField[Text string | []byte](name Text) int {
	for field, expected := range fieldNames {
		if len(name) == len(expected) && bytes.EqualFold([]byte(name), []byte(expected)) {
			return field
		}
	}
	return -1
}
