package history

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/model/record"
	"github.com/muralto/cutline/internal/storage/arena"
)

// Keys are often prefixes of each other, sources share versions, and short keys have enough versions for a seek.
func TestMergeEqualsSortOfAllEntries(t *testing.T) {
	const maxRevision = 300
	random := rand.New(rand.NewPCG(1, 1))
	generateKey := func() (key []byte) {
		for range 1 + random.IntN(1+random.IntN(4)) {
			key = append(key, []string{"\x00", "\x00", "\x00", "\xff", "\x00long/prefix/"}[random.IntN(5)]...)
		}
		return key
	}
	memory := new(arena.Arena)
	for round := range 300 {
		selected := selection{position: 1 + random.Int64N(maxRevision), isNewestOnly: round%2 == 0}
		if round%3 == 0 {
			selected.keys = keyspace.Range{Start: generateKey(), End: generateKey()}
		}
		segments := make([]segment, random.IntN(12))
		var expected, actual []entry
		for index := range segments {
			for revision := 1 + random.Int64N(maxRevision); revision <= maxRevision; revision += random.Int64N(3) {
				version := record.Record{Key: generateKey(), Revision: revision, Version: uint64(len(expected))}
				segments[index].appendVersion(&version, memory)
				if revision <= selected.position && selected.keys.Contains(version.Key) {
					expected = append(expected, entry{key: version.Key, revision: revision, body: version.AppendBody(nil)})
				}
			}
		}
		slices.Reverse(expected)
		slices.SortStableFunc(expected, func(a, b entry) int { return a.compareVersion(b.key, b.revision) })
		expected = slices.CompactFunc(expected, func(a, b entry) bool {
			return slices.Equal(a.key, b.key) && (selected.isNewestOnly || a.revision == b.revision)
		})
		requireSuccess(t, mergeSources(listSegmentSources(segments), selected, func(current *entry) (bool, error) {
			actual = append(actual, *current)
			return true, nil
		}))
		if !reflect.DeepEqual(actual, expected) {
			t.Fatalf("round %d: the %d entries of %+v differ from the expected %d", round, len(actual), selected, len(expected))
		}
		releaseSegments(segments...)
	}
}
