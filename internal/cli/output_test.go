package cli

import (
	"encoding/json"
	"strconv"
	"strings"
	"testing"
	"unicode"
	"unicode/utf8"
)

func FuzzOutputIsLosslessAndGraphic(f *testing.F) {
	for _, seed := range []string{"", "plain", `"quoted"\`, "a\tb\n", "\x1b[2J\x7f", "\u009b\u202e\u2028", "\xff", "é😀\ufffd\U000e0001"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, data string) {
		encoded, text := string(appendJSONBytes(nil, "value", data)), formatText(data)
		for _, output := range []string{encoded, text} {
			if !utf8.ValidString(output) || strings.ContainsFunc(output, func(character rune) bool { return !unicode.IsGraphic(character) }) {
				t.Fatalf("output %q is not graphic text", output)
			}
		}
		var decoded struct {
			Value  string `json:"value"`
			Binary []byte `json:"value_base64"`
		}
		err := json.Unmarshal([]byte("{"+encoded+"}"), &decoded)
		if err != nil || decoded.Value+string(decoded.Binary) != data || (decoded.Binary == nil) != utf8.ValidString(data) {
			t.Fatalf("%q is encoded as %s; error is %v", data, encoded, err)
		}
		if strings.HasPrefix(text, `"`) {
			text, err = strconv.Unquote(text)
		}
		if err != nil || text != data {
			t.Fatalf("%q is read back as %q; error is %v", data, text, err)
		}
	})
}
