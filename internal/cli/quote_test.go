package cli

import (
	"math/rand/v2"
	"strconv"
	"testing"
)

func FuzzAppendQuoted(f *testing.F) {
	random := make([]byte, 1<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(random) // It never fails.
	for _, seed := range []string{"", "a\"\\\n\x7f", "\ufffd\u00a0\u200b\U0010ffff", "\xe2\x82", string(random)} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, data string) {
		if actual, expected := string(appendQuoted(nil, data)), strconv.QuoteToGraphic(data); actual != expected {
			t.Fatalf("the literal is %.200s; expected %.200s", actual, expected)
		}
	})
}
