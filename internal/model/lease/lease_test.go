package lease

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/muralto/cutline/internal/model/keyspace"
)

// The cell ranges are arbitrary, as outdated hints are. Long keys exceed maxRangeBytes.
func TestRangesHoldEveryAddedKeyOnce(t *testing.T) {
	t.Run("AddKey", func(t *testing.T) { checkRandomKeys(t, (*Lease).AddKey) })
	t.Run("AddExactKey", func(t *testing.T) { checkRandomKeys(t, (*Lease).AddExactKey) })
}

func checkRandomKeys(t *testing.T, addKey func(*Lease, []byte, keyspace.Range) bool) {
	for seed := range uint64(50) {
		random := rand.New(rand.NewPCG(seed, 0))
		drawKey := func() []byte { return fmt.Appendf(nil, "%-*d", int(1+seed%2*2000), random.IntN(1000)) }
		var stored Lease
		var keys [][]byte
		for range 30 {
			key := drawKey()
			cellRanges := []keyspace.Range{
				keyspace.NewPrefixRange(key[:1]),
				{Start: drawKey(), End: drawKey()},
				{Start: key},
			}
			addKey(&stored, key, cellRanges[random.IntN(21)/10])
			stored = Decode(stored.AppendEncoding(nil))
			keys = append(keys, key)
			for _, added := range keys {
				holders := slices.DeleteFunc(
					stored.ListRanges(),
					func(keys keyspace.Range) bool { return !keys.Contains(added) },
				)
				if len(holders) != 1 || len(stored.encodedRanges) > maxRangeBytes {
					t.Fatalf(
						"seed %d: %d ranges of %d bytes hold key %.3q",
						seed,
						len(holders),
						len(stored.encodedRanges),
						added,
					)
				}
			}
		}
	}
}

func TestIDNamesItsRegion(t *testing.T) {
	for _, random := range []uint64{0, 1<<64 - 1} {
		id := NewID("r01", random)
		key := BuildKey(id)
		if id <= 0 || !IsKey(key) || !bytes.HasPrefix(key, BuildRegionPrefix("r01")) ||
			bytes.HasPrefix(key, BuildRegionPrefix("r02")) {
			t.Fatalf("ID %d has the key %q", id, key)
		}
	}
}
