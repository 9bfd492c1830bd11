package recorder

import (
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/muralto/cutline/client"
)

func TestFindPrefixStaysInsideRange(t *testing.T) {
	bounds := rapid.StringOfN(rapid.SampledFrom([]rune("\x00!/cz")), 0, 4, -1)
	rapid.Check(t, func(t *rapid.T) {
		keys := client.Between(bounds.Draw(t, "start"), bounds.Draw(t, "end"))
		if !keys.Contains(keys.Start) {
			t.Skip("the range is empty")
		}
		suffix, isExtension := strings.CutPrefix(keys.End, keys.Start)
		isFinite := keys.End != "" && isExtension && strings.Trim(suffix, "\x00") == ""
		prefix, isFound := findPrefix(keys, "c")
		if isFound == isFinite || (isFound && (!keys.Contains(prefix) || !keys.Contains(prefix+"\xff\xff"))) {
			t.Fatalf("findPrefix(%q) returned %q, %v", keys, prefix, isFound)
		}
	})
}
