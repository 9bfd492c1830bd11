package bulk

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"strings"
	"testing"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/encoding/unicode"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
)

// parseRows returns the state that an import of text would leave.
func parseRows(t testing.TB, text string, textEncoding encoding.Encoding) (map[string]string, error) {
	return parseRowsWithOptions(t, text, ImportOptions{Encoding: textEncoding})
}

func parseRowsWithOptions(t testing.TB, text string, options ImportOptions) (map[string]string, error) {
	rows := map[string]string{}
	_, err := parseFile(context.Background(), strings.NewReader(text), options, true, func(parsed *chunk) error {
		var previousKey []byte
		for reader := cutlinev1.NewRowReader(parsed.run); reader.ReadRow(); previousKey = reader.Row.Key {
			if bytes.Compare(reader.Row.Key, previousKey) <= 0 {
				t.Errorf("key %q follows key %q", reader.Row.Key, previousKey)
			}
			rows[string(reader.Row.Key)] = string(reader.Row.Value)
		}
		return nil
	})
	return rows, err
}

func encodeText(t *testing.T, target encoding.Encoding, text string) string {
	encoded, err := target.NewEncoder().String(text)
	if err != nil {
		t.Fatal(err)
	}
	return encoded
}

func TestSavedFormsReadAlike(t *testing.T) {
	const (
		cleanCSV  = "key,value\nb,\"é, \"\"x\"\"\"\na,1\nc,\n"
		cleanJSON = `{"key":"b","value":"é, \"x\""}` + "\n" + `{"key":"a","value":"1"}` + "\n" + `{"key":"c","value":""}` + "\n"
	)
	expected := map[string]string{"a": "1", "b": `é, "x"`, "c": ""}
	forms := map[string]string{
		"semicolons":           "key;value\nb;\"é, \"\"x\"\"\"\na;1\nc;\n",
		"tabs":                 "key\tvalue\nb\t\"é, \"\"x\"\"\"\na\t1\nc\t\n",
		"spaces in the header": strings.Replace(cleanCSV, ",", ", ", 1),
		"title and empty rows": "Export \"2030\"\nsep=,\n,\n" + cleanCSV + ",\n\n",
		"other columns":        "Note,\"VALUE \",Key,,\nn,\"é, \"\"x\"\"\",b,,\n,1,a\nn,,c,,\n",
		"concatenated CSV":     "key,value,n\na,1,\n\ufeffkey,value,n\nb,\"é, \"\"x\"\"\",\nc,,\n",
		"base64 columns":       "key,value,key_base64,value_base64\n,1,YQ==,\nb,,,w6ksICJ4Ig==\nc,,,\n",
		"repeated key":         "key,value\na,0\nc,0\na,2\n" + strings.TrimPrefix(cleanCSV, "key,value\n"),
		"concatenated JSON":    "\n" + cleanJSON + "\ufeff" + cleanJSON,
		"other JSON forms":     ` { "Value": 1, "note": {"key": [2]}, "KEY": "a" }` + "\n" + `{"key_base64":"Yg==","value":"\u00e9, \"x\""}` + "\n" + `{"key":"c","value_base64":""}`,
	}
	for name, clean := range map[string]string{"CSV": cleanCSV, "JSON": cleanJSON} {
		forms[name], forms[name+" with CRLF"], forms[name+" without last LF"] = clean, strings.ReplaceAll(clean, "\n", "\r\n"), strings.TrimSuffix(clean, "\n")
		forms[name+" with CR"] = strings.ReplaceAll(clean, "\n", "\r")
		forms[name+" with BOM"], forms[name+" in UTF-16"] = byteOrderMark+clean, encodeText(t, unicode.UTF16(unicode.LittleEndian, unicode.UseBOM), clean)
	}
	for name, text := range forms {
		if rows, err := parseRows(t, text, nil); err != nil || !maps.Equal(rows, expected) {
			t.Errorf("%s: rows are %q, error %v; expected %q", name, rows, err, expected)
		}
	}
	if rows, err := parseRows(t, encodeText(t, charmap.Windows1252, cleanCSV), charmap.Windows1252); err != nil || !maps.Equal(rows, expected) {
		t.Errorf("Windows-1252: rows are %q, error %v; expected %q", rows, err, expected)
	}
}

func TestHeaderLineSkipsTitlesThatCouldBeRows(t *testing.T) {
	const text = "Export \"2030\",\nsep=,\n,\nkey,value\na,1\n"
	if rows, err := parseRowsWithOptions(t, text, ImportOptions{HeaderLine: 4}); err != nil || !maps.Equal(rows, map[string]string{"a": "1"}) {
		t.Errorf("rows are %q, error %v; expected only key a", rows, err)
	}
	for _, headerLine := range []uint{0, 3, 5, 6} {
		if _, err := parseRowsWithOptions(t, text, ImportOptions{HeaderLine: headerLine}); !errors.Is(err, client.ErrInvalid) {
			t.Errorf("header line %d: error is %v; expected ErrInvalid", headerLine, err)
		}
	}
}

func TestUndecodableBytesAreRejected(t *testing.T) {
	utf16Text := encodeText(t, unicode.UTF16(unicode.LittleEndian, unicode.UseBOM), "key,value\na,1")
	for text, textEncoding := range map[string]encoding.Encoding{
		"key,value\nM\x81ller,1\n": charmap.Windows1252, utf16Text + "2": nil, utf16Text + "\x00\xd82\x00": nil,
		byteOrderMark + "key,value\nM\x81ller,1\n": charmap.Windows1252,
	} {
		if rows, err := parseRows(t, text, textEncoding); !errors.Is(err, client.ErrInvalid) || !strings.Contains(err.Error(), "line 2:") {
			t.Errorf("%q: rows are %q, error %v; expected ErrInvalid for line 2", text, rows, err)
		}
	}
}

func TestBadRowIsNamedByLine(t *testing.T) {
	const validJSON, validCSV = `{"key":"a","value":"1"}` + "\n\n", "title\nkey,value\na,\"two\nlines\"\n"
	for text, expected := range map[string]string{
		validJSON + `{"key":"b"}`:                                   `line 3: the row has no field "value"`,
		validJSON + `{"key":"","value":""}`:                         "line 3: key has 0 bytes",
		validJSON + `{"key":7,"value":""}`:                          `line 3: field "key" is 7`,
		validJSON + `{"key":"b","value":null}`:                      `line 3: field "value" is null`,
		validJSON + `{"key":"b","Key":"c","value":""}`:              `line 3: field "key" is repeated`,
		validJSON + `{"key":"b","value":"\ud800"}`:                  "line 3: jsontext: invalid surrogate pair",
		validJSON + `{"key":"b","value":"1","value_base64":"Mg=="}`: `line 3: the row has both "value" and "value_base64"`,
		validJSON + `{"key":"b","value_base64":"!"}`:                `line 3: field "value_base64": illegal base64`,
		validJSON + `{"key":"b","value":"1"} {}`:                    "line 3: text follows the JSON object",
		validJSON + `{"key":"b","value":"trunc`:                     "line 3: the JSON object is incomplete",
		validJSON + "{\"key\":\"b\",\"value\":\"\xe9\"}":            "line 3: the text is not valid UTF-8",
		validJSON + "a,b":                                           "line 3: the line is not a JSON object",
		"{\n\"key\": \"a\"}":                                        "line 1: the JSON object is incomplete",
		`[{"key":"a","value":"1"}]`:                                 "is a JSON array",
		validCSV + "b,1,2":                                          "line 5: the row has 3 fields, and the header 2",
		validCSV + "b":                                              "line 5: the row has 1 fields",
		validCSV + ",1":                                             "line 5: key has 0 bytes",
		validCSV + "b,5\" disk\nc,1\n":                              `line 5: bare " in non-quoted-field`,
		validCSV + "b,\"open\nc,1\n":                                `line 5: extraneous or missing "`,
		validCSV + "b," + strings.Repeat("v", 1<<20+1):              "line 5: value has 1048577 bytes",
		validCSV + "b,\"" + strings.Repeat("v\n", 6<<20):            "line 5: the row does not end",
		"a,1\nb,2\n":        `line 1 is "a,1"; expected a JSON object, or a CSV header`,
		"key,value,Value\n": `line 1: the header has two columns named "Value"`,
		"k\x00e\x00y\x00":   "UTF-16 without a byte order mark",
		"PK\x03\x04":        "workbook",
	} {
		if _, err := parseRows(t, text, nil); !errors.Is(err, client.ErrInvalid) || !strings.Contains(err.Error(), expected) {
			t.Errorf("%.80q: error is %v; expected %q", text, err, expected)
		}
	}
}

func TestRowsAndLinesCarryAcrossChunks(t *testing.T) {
	const rowCount, keyCount = 30_000, 7001
	padding := strings.Repeat("p", 300)
	for _, format := range []struct {
		header, row, badRow string
		linesPerRow         int
	}{
		{"key,value\n", "%d,\"%d\n\"\"%s\"\n", "a\"b,c\n", 2},
		{"\n", `{"key":"%d","value":"%d\n\"%s"}` + "\n", "{}\n", 1},
	} {
		text, expected := []byte(format.header), map[string]string{}
		for index := range rowCount {
			text = fmt.Appendf(text, format.row, index%keyCount, index, padding)
			expected[fmt.Sprint(index%keyCount)] = fmt.Sprintf("%d\n\"%s", index, padding)
		}
		if len(text) < 2*runBytes {
			t.Fatalf("the text has %d bytes; expected more than two chunks", len(text))
		}
		if rows, err := parseRows(t, string(text), nil); err != nil || !maps.Equal(rows, expected) {
			t.Errorf("%d rows, error %v; expected the last row of each of %d keys", len(rows), err, keyCount)
		}
		_, err := parseRows(t, string(text)+format.badRow+string(text[len(format.header):])+format.badRow, nil)
		if expectedLine := fmt.Sprintf("line %d:", 2+rowCount*format.linesPerRow); err == nil || !strings.Contains(err.Error(), expectedLine) {
			t.Errorf("error is %v; expected %q", err, expectedLine)
		}
	}
}

func FuzzParseFile(f *testing.F) {
	f.Add("title\nkey;value;key_base64\n\"a\";b;\n;;YQ==")
	f.Add(`{"key":"a\u00e9","value":{"b":[1]}}`)
	f.Add("t,\n\nkey, value,type\n\r\n a , \"1\r\n2\", put\nkey,value,type\n")
	f.Fuzz(func(t *testing.T, text string) {
		for _, padding := range []Padding{PaddingDefault, PaddingKeep, PaddingTrim} {
			_, err := parseRowsWithOptions(t, text, ImportOptions{Padding: padding})
			if err != nil && !errors.Is(err, client.ErrInvalid) {
				t.Fatalf("error %v does not wrap ErrInvalid", err)
			}
		}
	})
}

func TestImportReportsOmittedRowsOfNamespaces(t *testing.T) {
	file := strings.NewReader("key,value\na,1\n~cutline/etcd/r00/1/state,1\n")
	result, err := Import(t.Context(), nil, file, ImportOptions{CheckOnly: true})
	if result.RowCount != 1 || !errors.Is(err, ErrOmittedRows) {
		t.Errorf("the row count is %d, and the error %v; expected 1 and ErrOmittedRows", result.RowCount, err)
	}
}
