package bulk

import (
	"maps"
	"strings"
	"testing"
)

func TestQuotationMarkInTitleOpensNoField(t *testing.T) {
	expected := map[string]string{"a": "1\r2", "b": "3"}
	for _, title := range []string{`Racks of 19"`, `"Racks`, `"Racks"`} {
		for _, lineEnding := range []string{"\n", "\r\n", "\r", "\r\r\n"} {
			text := strings.Join([]string{title, "key,value", "a,\"1\r2\"", "b,3", ""}, lineEnding)
			if actual, err := parseRows(t, text, nil); err != nil || !maps.Equal(actual, expected) {
				t.Errorf("%q: rows are %q, error %v; expected %q", text, actual, err, expected)
			}
		}
	}
}
