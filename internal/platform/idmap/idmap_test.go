package idmap

import (
	"maps"
	"math/rand/v2"
	"testing"
)

func TestMapMatchesBuiltInMap(t *testing.T) {
	const idCount = 4 << cacheBits
	random := rand.New(rand.NewPCG(1, 2))
	var actual Map[uint64, int]
	expected := make(map[uint64]*int)
	for step := range 100_000 {
		id := random.Uint64N(idCount)
		switch {
		case step%1000 == 999:
			isDeleted := func(candidate uint64, _ *int) bool { return candidate%3 == id%3 }
			actual.DeleteValues(isDeleted)
			maps.DeleteFunc(expected, isDeleted)
		case step%4 == 3:
			expected[id] = new(step)
			actual.SetValue(id, expected[id])
		}
		if actual.GetValue(id) != expected[id] || actual.GetLength() != len(expected) {
			t.Fatalf("step %d: ID %d has value %p among %d, expected %p among %d",
				step, id, actual.GetValue(id), actual.GetLength(), expected[id], len(expected))
		}
	}
}
