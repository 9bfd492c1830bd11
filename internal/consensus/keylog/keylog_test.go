package keylog

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
)

func formatKey(number int) []byte { return fmt.Append(nil, "key", number) }

// modelEntry has nil keys if it changes all keys.
type modelEntry struct{ keys [][]byte }

func (e modelEntry) changesKey(key []byte) bool {
	return e.keys == nil || slices.ContainsFunc(e.keys, func(listed []byte) bool { return HashKey(listed) == HashKey(key) })
}

func TestQueriesMissNoChangeAndAreExactForRecentEntries(t *testing.T) {
	const firstIndex, keyCount = 100, 200
	random := rand.New(rand.NewPCG(1, 1))
	var log Log
	entries := make(map[uint64]modelEntry)
	exactCount := 0
	for lastIndex := uint64(firstIndex); lastIndex < 20_000; lastIndex++ {
		keys := [][]byte{}
		for range random.IntN(1 + []int{3, 3, 3, 10, MaxEntryKeys + 10}[random.IntN(5)]) {
			keys = append(keys, formatKey(random.IntN(keyCount)))
		}
		isComplete := random.IntN(50) != 0
		log.AddEntry(lastIndex, keys, isComplete)
		if isComplete && len(keys) <= MaxEntryKeys {
			entries[lastIndex] = modelEntry{keys: keys}
		}
		key := formatKey(random.IntN(keyCount))
		through := lastIndex - random.Uint64N(5)
		after := through - 1 - random.Uint64N(30)
		expected, recordCount := after, 0
		for index := after + 1; index <= lastIndex; index++ {
			recordCount += max(1, len(entries[index].keys))
			if index <= through && entries[index].changesKey(key) {
				expected = index
			}
		}
		var filter Filter
		log.FillFilter(&filter, after, through)
		found, isExcluded := log.FindLastChange(HashKey(key), after, through), filter.Excludes(HashKey(key), after, through)
		isRecent := recordCount < maxScannedRecords
		if found < expected || found > through || isExcluded && expected != after ||
			isRecent && (found != expected || isExcluded != (expected == after)) {
			t.Fatalf("the last change in (%d, %d] is %d with isExcluded %t; expected %d", after, through, found, isExcluded, expected)
		}
		if isRecent && expected == after {
			exactCount++
		}
	}
	if exactCount < 1000 {
		t.Fatalf("only %d queries could skip all entries", exactCount)
	}
}

func TestQueriesMissNoChangeWhileTheRingIsOverwritten(t *testing.T) {
	const lastIndex, period = 100_000, 5
	var log Log
	changed, other := formatKey(0), slices.Repeat([][]byte{formatKey(1)}, 20)
	var writer sync.WaitGroup
	writer.Go(func() {
		for index := uint64(1); index <= lastIndex; index++ {
			keys := other
			if index%period == 0 {
				keys = append([][]byte{changed}, other...)
			}
			log.AddEntry(index, keys, true)
		}
	})
	for through := uint64(0); through < lastIndex; {
		if through = log.GetLastIndex(); through > period {
			if found, expected := log.FindLastChange(HashKey(changed), through-period, through), through-through%period; found < expected {
				t.Errorf("the last change through index %d is %d; expected at least %d", through, found, expected)
				break
			}
		}
	}
	writer.Wait()
}
