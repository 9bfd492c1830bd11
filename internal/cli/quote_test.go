package cli

import (
	"math/rand/v2"
	"strconv"
	"strings"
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

func TestPlainBytesEndAtEachOtherByte(t *testing.T) {
	for _, plain := range []string{" ", "~"} {
		for value := range 256 {
			for index := range 20 {
				data, expected := []byte(strings.Repeat(plain, 20)), 20
				if data[index] = byte(value); value < ' ' || value > '~' {
					expected = index
				}
				if count := countPlainBytes(string(data)); count != expected {
					t.Fatalf("%q starts with %d plain bytes; expected %d", data, count, expected)
				}
			}
		}
	}
}
