package directory

import (
	"reflect"
	"testing"

	"pgregory.net/rapid"
)

func TestRuleIndexMatchesResolveRule(t *testing.T) {
	keys := rapid.SliceOfN(rapid.SampledFrom([]byte{0, 1, 0xff}), 0, 4)
	rapid.Check(t, func(t *rapid.T) {
		var rules []Rule
		for _, prefix := range rapid.SliceOfNDistinct(keys, 0, 20, func(key []byte) string { return string(key) }).Draw(t, "prefixes") {
			rules = append(rules, Rule{
				Prefix:     prefix,
				Region:     rapid.SampledFrom([]string{"", "a", "b"}).Draw(t, "region"),
				Mirrors:    rapid.SampledFrom([][]string{nil, {"a"}, {"b"}}).Draw(t, "mirrors"),
				GroupDepth: rapid.IntRange(0, 2).Draw(t, "depth"),
			})
		}
		index := NewRuleIndex(rules)
		for _, key := range rapid.SliceOfN(keys, 20, 20).Draw(t, "keys") {
			if actual, expected := index.ResolveRule(key), ResolveRule(rules, key); !reflect.DeepEqual(actual, expected) {
				t.Fatalf("key %q has the settings %+v; expected %+v", key, actual, expected)
			}
		}
	})
}
