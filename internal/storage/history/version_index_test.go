package history

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"sync"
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

// Each search moves versionList.lastPassed of its key, so the next one, at another position, starts above or below
// its result.
func TestConcurrentLookupsOfHotKeysAtAlternatingPositions(t *testing.T) {
	runIntentSeeds(t, 4, func(t *testing.T, s *intentScenario, config Config) {
		s.setHarness(newHarness(t, s.memory, config))
		keys := []string{"a", "b", "c"}
		for _, key := range keys {
			s.writeKey(key, "initial")
		}
		firstPosition := s.revision
		for round := range 150 {
			for range 10 {
				s.applyCommand(keys[s.random.IntN(len(keys))])
			}
			if last := s.versions[len(s.versions)-1]; last.Revision == s.revision {
				s.appendVersion(string(last.Key), "second version of the revision")
			}
			if round%60 == 59 {
				s.history.sealActiveSegment()
			}
			var readers sync.WaitGroup
			for range 4 {
				oldPosition := firstPosition + 1 + s.random.Int64N(s.revision-firstPosition)
				newPosition := s.revision - s.random.Int64N(20)
				readers.Go(func() {
					for _, position := range []int64{oldPosition, newPosition, oldPosition - 1, oldPosition} {
						for _, key := range keys {
							s.checkRecentVersion(key, position)
						}
					}
				})
			}
			readers.Wait()
		}
		if len(s.appliedRevisions) < 100 {
			t.Fatalf("%d versions were late; expected at least 100", len(s.appliedRevisions))
		}
	})
}

// checkRecentVersion requires that key has an unflushed version at or below position. It may run on any goroutine.
func (h *harness) checkRecentVersion(key string, position int64) {
	expected := h.versions.findVersion(key, position)
	body, result := h.history.FindRecentVersion([]byte(key), position, nil)
	var found record.Record
	if result != LookupFound || found.DecodeBody([]byte(key), body) != nil {
		h.Errorf("key %s at position %d has result %d and body %x; expected %+v", key, position, result, body, expected)
	} else if found.Deleted != expected.Deleted || !found.Deleted && formatRow(&found) != formatRow(expected) {
		h.Errorf("key %s at position %d is %+v; expected %+v", key, position, found, expected)
	}
}
