package hashindex

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/muralto/cutline/internal/storage/arena"
)

func TestIndexMatchesModel(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	// Few distinct hashes force collisions, and the highest one wraps around.
	hashes := []uint32{0, 1<<32 - 1}
	for range 50_000 {
		hashes = append(hashes, random.Uint32())
	}
	index := New(new(arena.Arena), 0)
	model := map[uint32][]uint32{}
	checkHash := func(hash uint32) {
		t.Helper()
		if actual := slices.Sorted(index.ListCandidates(hash)); !slices.Equal(actual, model[hash]) {
			t.Fatalf("hash %#x has IDs %v, expected %v", hash, actual, model[hash])
		}
	}
	for id := uint32(1); id < 400_000; id++ {
		hash := hashes[random.IntN(len(hashes))]
		if ids := model[hash]; len(ids) > 0 && random.IntN(5) < 2 {
			victim := random.IntN(len(ids))
			index.Delete(hash, ids[victim])
			model[hash] = slices.Delete(ids, victim, victim+1)
		} else {
			index.Insert(hash, id)
			model[hash] = append(ids, id)
		}
		checkHash(hash)
	}
	for _, hash := range hashes {
		checkHash(hash)
	}
	if len(index.pages) < 32 {
		t.Fatalf("the index has %d segments; the test must cause splits", len(index.pages))
	}
}
