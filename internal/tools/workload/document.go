package workload

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"
)

// object reads the fields of one JSON object. Unlike json.Unmarshal, it matches
// names exactly, rejects duplicates and nulls, and names the full path of a field.
// Its methods record errors in the list that all objects of a document share.
type object struct {
	path       string
	fields     map[string]json.RawMessage
	knownNames []string
	errs       *[]error
}

// openDocument checks the syntax of data and returns its top-level object.
func openDocument(data []byte) (*object, error) {
	data = bytes.TrimPrefix(data, []byte("\xef\xbb\xbf"))
	if len(bytes.TrimSpace(data)) == 0 {
		return nil, errors.New("the file is empty; it must hold one JSON object")
	}
	var document json.RawMessage
	if err := json.Unmarshal(data, &document); err != nil {
		if syntaxError, found := errors.AsType[*json.SyntaxError](err); found {
			line := 1 + bytes.Count(data[:max(syntaxError.Offset-1, 0)], []byte("\n"))
			return nil, fmt.Errorf("line %d: %w", line, err)
		}
		return nil, err
	}
	if document[0] != '{' {
		return nil, fmt.Errorf("the file holds %s; it must hold one JSON object", abbreviateValue(document))
	}
	return openObject("", document, new([]error)), nil
}

// openObject splits raw, which is valid JSON, into fields.
func openObject(path string, raw json.RawMessage, errs *[]error) *object {
	opened := &object{path: path, fields: map[string]json.RawMessage{}, errs: errs}
	decoder := json.NewDecoder(bytes.NewReader(raw))
	if token, _ := decoder.Token(); token != json.Delim('{') {
		opened.addError("%s is %s; it must be an object", strings.TrimSuffix(path, "."), abbreviateValue(raw))
		opened.errs = new([]error) // Its missing fields are no further errors.
		return opened
	}
	for decoder.More() {
		token, _ := decoder.Token()
		name, _ := token.(string)
		var value json.RawMessage
		if err := decoder.Decode(&value); err != nil {
			opened.addError("%s%s: %w", path, name, err)
			break
		}
		if opened.hasField(name) {
			opened.addError("field %s%s appears twice", path, name)
		}
		opened.fields[name] = value
	}
	return opened
}

func abbreviateValue(raw json.RawMessage) string {
	const maxLength = 40
	text := []rune(strings.Join(strings.Fields(string(raw)), " "))
	if len(text) > maxLength {
		return string(text[:maxLength]) + "..."
	}
	return string(text)
}

func (o *object) addError(format string, arguments ...any) {
	*o.errs = append(*o.errs, fmt.Errorf(format, arguments...))
}

func (o *object) hasField(name string) bool { return o.fields[name] != nil }

func (o *object) requireFields(names ...string) {
	for _, name := range names {
		if !o.hasField(name) {
			o.addError("required field %s%s is missing", o.path, name)
		}
	}
}

// rejectUnknownFields reports the fields that no read method has asked for.
func (o *object) rejectUnknownFields() {
	for _, name := range slices.Sorted(maps.Keys(o.fields)) {
		if !slices.Contains(o.knownNames, name) {
			o.addError("unknown field %q; the known fields are %s", o.path+name, strings.Join(o.knownNames, ", "))
		}
	}
}

// decodeField reports whether the field is present and was stored in target.
func (o *object) decodeField(name, typeName string, target any) bool {
	o.knownNames = append(o.knownNames, name)
	raw := o.fields[name]
	if raw == nil {
		return false
	}
	if string(raw) == "null" || json.Unmarshal(raw, target) != nil {
		o.addError("%s%s is %s; it must be %s", o.path, name, abbreviateValue(raw), typeName)
		return false
	}
	return true
}

func (o *object) readString(name, value string) string {
	o.decodeField(name, "a string", &value)
	return value
}

func (o *object) readNumber(name string, value float64) float64 {
	o.decodeField(name, "a finite number", &value)
	return value
}

// readInteger also accepts integral numbers such as 1e6 and 20.0.
func (o *object) readInteger(name string, defaultValue int64) int64 {
	number := float64(defaultValue)
	if !o.decodeField(name, "an integer", &number) {
		return defaultValue
	}
	var exact int64
	if json.Unmarshal(o.fields[name], &exact) == nil {
		return exact
	}
	if number != math.Trunc(number) || math.Abs(number) >= 1<<63 {
		o.addError("%s%s is %s; it must be a 64-bit integer", o.path, name, abbreviateValue(o.fields[name]))
		return defaultValue
	}
	return int64(number)
}

func (o *object) readSeconds(name string) time.Duration {
	duration, err := ConvertSeconds(o.readNumber(name, 0))
	if err != nil {
		o.addError("%s%s: %w", o.path, name, err)
	}
	return duration
}

// readObject calls read if the field is present.
func (o *object) readObject(name string, read func(*object)) {
	var raw json.RawMessage
	if o.decodeField(name, "an object", &raw) {
		o.readChild(name, raw, read)
	}
}

// readList calls read for each element of the field.
func (o *object) readList(name string, read func(*object)) {
	var elements []json.RawMessage
	o.decodeField(name, "a list", &elements)
	for index, raw := range elements {
		o.readChild(fmt.Sprintf("%s[%d]", name, index), raw, read)
	}
}

func (o *object) readChild(name string, raw json.RawMessage, read func(*object)) {
	child := openObject(o.path+name+".", raw, o.errs)
	read(child)
	child.rejectUnknownFields()
}
