package replica

import (
	"bytes"
	"slices"

	"github.com/muralto/cutline/internal/model/keyspace"
)

const (
	// A key divides the load if each side has at least 1/minSideDivisor of the samples.
	minSideDivisor = 5
	// confirmationCount later windows must confirm a key. The key of a sequential load, or
	// of one that has moved or ended, fails that.
	confirmationCount = 3
	// The sorted samples of two windows of a stationary load alternate after about 2 samples. Those of a
	// sequential one form runs of at least minSequentialRunLength.
	minSequentialRunLength = 8
)

// loadSplitter finds a key that keeps dividing the load of one cell. Its zero value has
// seen no window.
type loadSplitter struct {
	candidate      []byte
	confirmedCount int
	// previousSamples are those of the last window, sorted.
	previousSamples [][]byte
	// These are set once a sampled write has created a key on that side of candidate.
	isGrowingBelow, isGrowingAbove bool
}

// addCreatedKey records a sampled write that has created key.
func (s *loadSplitter) addCreatedKey(key []byte) {
	if bytes.Compare(key, s.candidate) < 0 {
		s.isGrowingBelow = true
	} else {
		s.isGrowingAbove = true
	}
}

// AddWindow takes a uniform sample of the keys that were used in the next window, and sorts
// it. It returns a valid split key of keys once one is confirmed, and otherwise nil.
func (s *loadSplitter) AddWindow(samples [][]byte, keys keyspace.Range, groups keyspace.KeyGroups) []byte {
	slices.SortFunc(samples, bytes.Compare)
	if s.candidate == nil || !dividesLoad(samples, s.candidate) || s.dividesSequence(samples) {
		*s = loadSplitter{candidate: chooseCandidate(samples, keys, groups)}
	} else if s.confirmedCount++; s.confirmedCount >= confirmationCount {
		return s.candidate
	}
	s.previousSamples = samples
	return nil
}

// dividesSequence reports whether only one side of the candidate gets new keys, while the load of the other moves
// through existing ones, as expiry or the consumer of a queue does. That load would later cross the split key.
func (s *loadSplitter) dividesSequence(samples [][]byte) bool {
	if s.isGrowingBelow == s.isGrowingAbove {
		return false
	}
	getTrailingSide := func(sorted [][]byte) [][]byte {
		index, _ := slices.BinarySearchFunc(sorted, s.candidate, bytes.Compare)
		if s.isGrowingAbove {
			return sorted[:index]
		}
		return sorted[index:]
	}
	previous, current := getTrailingSide(s.previousSamples), getTrailingSide(samples)
	runCount, lastIndex := 0, -1
	for _, key := range current {
		index, isRepeated := slices.BinarySearchFunc(previous, key, bytes.Compare)
		if isRepeated || index != lastIndex {
			runCount++
		}
		lastIndex = index
	}
	return runCount*minSequentialRunLength <= len(current)
}

// countSmallerSide returns the number of sorted samples on the side of key that has fewer.
func countSmallerSide(samples [][]byte, key []byte) int {
	belowCount, _ := slices.BinarySearchFunc(samples, key, bytes.Compare)
	return min(belowCount, len(samples)-belowCount)
}

func dividesLoad(samples [][]byte, key []byte) bool {
	count := countSmallerSide(samples, key)
	return count > 0 && count*minSideDivisor >= len(samples)
}

// chooseCandidate returns the start or the end of the key group of the median, whichever
// divides the sorted samples more evenly, or nil if neither divides them.
func chooseCandidate(samples [][]byte, keys keyspace.Range, groups keyspace.KeyGroups) []byte {
	if len(samples) == 0 {
		return nil
	}
	group := groups.FindGroup(samples[len(samples)/2])
	best := group.Start
	if next, _ := slices.BinarySearchFunc(samples, group.End, bytes.Compare); len(group.End) > 0 && next < len(samples) {
		if after := groups.FindGroup(samples[next]).Start; countSmallerSide(samples, after) > countSmallerSide(samples, best) {
			best = after
		}
	}
	if !dividesLoad(samples, best) {
		return nil
	}
	return groups.AlignSplitKey(best, keys)
}
