package keyspace

import (
	"bytes"
	"slices"
	"testing"
)

// listKeys returns every key of up to maxLength bytes over the boundary byte values.
func listKeys(maxLength int) [][]byte {
	keys := [][]byte{{}}
	for index := 0; len(keys[index]) < maxLength; index++ {
		for _, value := range []byte{0, 1, 0xff} {
			keys = append(keys, append(bytes.Clone(keys[index]), value))
		}
	}
	return keys
}

func TestRangesMatchTheirDefinitions(t *testing.T) {
	bounds, keys := listKeys(2), listKeys(3)
	for _, prefix := range bounds {
		for _, start := range bounds {
			for _, end := range bounds {
				converted := NewPrefixRange(prefix).Intersect(Range{Start: start, End: end})
				for _, key := range keys {
					expected := bytes.HasPrefix(key, prefix) && bytes.Compare(key, start) >= 0 && (len(end) == 0 || bytes.Compare(key, end) < 0)
					if converted.Contains(key) != expected {
						t.Fatalf("prefix %q, start %q and end %q give %v; containment of %q should be %t", prefix, start, end, converted, key, expected)
					}
				}
				hasKey := slices.ContainsFunc(keys, converted.Contains)
				if converted.IsEmpty() == hasKey || (Range{Start: start, End: end}).Overlaps(NewPrefixRange(prefix)) != hasKey {
					t.Fatalf("IsEmpty or Overlaps is wrong for prefix %q, start %q and end %q", prefix, start, end)
				}
			}
		}
	}
}

func TestKeyRangeHoldsOneKeyAndLeavesTheBufferUnchanged(t *testing.T) {
	buffer := []byte{1, 1}
	single := NewKeyRange(buffer[:1])
	for _, key := range listKeys(3) {
		if single.Contains(key) != bytes.Equal(key, []byte{1}) || buffer[1] != 1 {
			t.Fatalf("range %v is wrong about %q, or changed the buffer to %v", single, key, buffer)
		}
	}
}
