package cli

import (
	"strings"
	"testing"

	"github.com/muralto/cutline/internal/model/record"
)

// An import of the output relies on these fields to make no key permanent.
func TestInspectedRowsShowTheirExpiry(t *testing.T) {
	for expected, expiry := range map[string]record.Expiry{`"expires_at":7`: {ExpiresAt: 7}, `"lease":"0000000000000007"`: {Lease: 7}} {
		change := convertFencedRecord(&record.Record{Key: []byte("key"), Expiry: expiry})
		if line := string(appendJSONRow(nil, change.Row)); !strings.Contains(line, expected) {
			t.Errorf("the line is %s; expected %s", line, expected)
		}
	}
}
