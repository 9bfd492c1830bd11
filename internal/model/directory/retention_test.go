package directory

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

func TestRetentionSpansMatchResolvedRules(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	generateKey := func() (key []byte) {
		for range random.IntN(4) {
			key = append(key, []byte{0, 'a', 'b', 0xff}[random.IntN(4)])
		}
		return key
	}
	for range 500 {
		cluster := new(Directory)
		for range random.IntN(8) {
			if prefix := generateKey(); cluster.FindRuleIndex(prefix) < 0 {
				cluster.Rules = append(cluster.Rules, Rule{Prefix: prefix, Retention: time.Duration(random.IntN(4))})
			}
		}
		spans := cluster.ListRetentionSpans()
		for index := 1; index < len(spans); index++ {
			if bytes.Compare(spans[index-1].Start, spans[index].Start) >= 0 {
				t.Fatalf("the spans %v of the rules %v are not in order", spans, cluster.Rules)
			}
		}
		for range 50 {
			key := generateKey()
			index := slices.IndexFunc(spans, func(span RetentionSpan) bool { return bytes.Compare(span.Start, key) > 0 })
			if index < 0 {
				index = len(spans)
			}
			if actual, expected := spans[index-1].Retention, ResolveRule(cluster.Rules, key).Retention; actual != expected {
				t.Fatalf("with the rules %v, key %q has retention %v, expected %v", cluster.Rules, key, actual, expected)
			}
		}
	}
}
