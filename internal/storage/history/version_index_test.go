package history

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/muralto/cutline/internal/model/record"
	"github.com/muralto/cutline/internal/platform/filesystem/memoryfs"
)

func TestFindRecentVersionAgreesWithTheModel(t *testing.T) {
	h := newHarness(t, memoryfs.New(), Config{})
	random := rand.New(rand.NewPCG(1, 2))
	chooseKey := func() string { return fmt.Sprint("key-", random.IntN(1+random.IntN(1+random.IntN(300)))) }
	resultCounts := map[LookupResult]int{}
	for step := range 6000 {
		h.writeKey(chooseKey(), h.drawValue(random.IntN(3)*100))
		if step%2500 == 1000 {
			h.flushHistory()
		} else if step%700 == 0 {
			h.history.sealActiveSegment()
		}
		if step%2000 > 1200 {
			// The next lookup finds more than maxIndexedVersionCount new versions.
			continue
		}
		key, lastRevision := chooseKey(), h.history.lastRevision
		position := lastRevision - random.Int64N(1+lastRevision/4)
		expected := h.versions.findVersion(key, position)
		body, result := h.history.FindRecentVersion([]byte(key), position, nil)
		resultCounts[result]++
		switch result {
		case LookupFound:
			var found record.Record
			requireSuccess(t, found.DecodeBody([]byte(key), body))
			isAbsent := expected == nil || expected.Deleted
			if found.Deleted != isAbsent || !isAbsent && formatRow(&found) != formatRow(expected) {
				t.Fatalf("key %s at position %d is %+v; expected %+v", key, position, found, expected)
			}
		case LookupUnchanged:
			if latest := h.versions.findVersion(key, lastRevision); !reflect.DeepEqual(latest, expected) {
				t.Fatalf("key %s has changed from %+v to %+v after position %d", key, expected, latest, position)
			}
		case LookupUnknown:
		}
	}
	if resultCounts[LookupFound] < 1000 || resultCounts[LookupUnchanged] < 20 {
		t.Fatalf("the result counts are %v; expected at least 1000 found and 20 unchanged", resultCounts)
	}
}
