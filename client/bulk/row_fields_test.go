package bulk

import (
	"errors"
	"maps"
	"strings"
	"testing"

	"github.com/muralto/cutline/client"
)

func TestRowWithExpiryIsRejectedUnlessDropped(t *testing.T) {
	for text, expected := range map[string]string{
		`{"key":"a","value":"1","revision":5,"expires_at":1799592545001177,"type":"put"}`: `line 1: key "a" has the expires_at`,
		`{"key":"a","value":"1","revision":5,"lease":"69e4000000000001"}`:                 `line 1: key "a" has the lease`,
		`{"key":"a","value":"1","expires_at":1799592545001177}`:                           `line 1: key "a" has the expires_at`,
		`{"key_base64":"YQ==","value":"1","lease":"69e4000000000001"}`:                    `line 1: key "a" has the lease`,
		"key,value,revision,expires_at,lease\na,1,5,1799592545001177,\n":                  `line 2: key "a" has the expires_at`,
		"key;value;revision;expires_at\na;1;5;1,79959E+15\n":                              `line 2: key "a" has the expires_at`,
		"key,value,Expires_At\na,1,1.79959E+15\n":                                         `line 2: key "a" has the expires_at`,
		"key,value,revision,lease\na,1,5,6.90E+41\n":                                      `line 2: key "a" has the lease`,
	} {
		if _, err := parseRows(t, text, nil); !errors.Is(err, client.ErrInvalid) || !strings.Contains(err.Error(), expected) {
			t.Errorf("%q: the error is %v; expected %q", text, err, expected)
		}
		if rows, err := parseRowsWithOptions(t, text, ImportOptions{DropExpiry: true}); err != nil || rows["a"] != "1" {
			t.Errorf("%q: with DropExpiry, the rows are %q and the error is %v", text, rows, err)
		}
	}
}

func TestFieldsOfUserAreNoExpiry(t *testing.T) {
	for _, text := range []string{
		`{"key":"a","value":"1","expires_at":"2030-01-31","lease":{"months":12}}`,
		`{"key":"a","value":"1","expires_at":1893456000,"lease":12}`,
		`{"key":"a","value":"1","revision":5,"expires_at":0,"lease":null}`,
		"key,value,revision,expires_at,lease\na,1,5,,\n",
		"key,value,lease,lease\na,1,monthly,yes\n",
	} {
		if rows, err := parseRows(t, text, nil); err != nil || !maps.Equal(rows, map[string]string{"a": "1"}) {
			t.Errorf("%q: the rows are %q, and the error is %v", text, rows, err)
		}
	}
}
