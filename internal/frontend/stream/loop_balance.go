package stream

import (
	"cmp"
	"math"
	"slices"
)

// assignLoop knows only the number of streams that have ever had an operation. Their rates differ, and some are
// standbys again. The busiest loop sets the tail latency of the node (journal/stream-migration.md).

const (
	// Loops are balanced while their rates differ by at most maxRateGapShare of the higher one.
	maxRateGapShare = 0.04
	// Below minBalancedRate operations per second, a loop delays no operation.
	minBalancedRate = 10000
	// maxMigrationCount bounds the migrations that follow one measurement.
	maxMigrationCount = 16
	// A stream is active from minActiveRate operations per second.
	minActiveRate = 1
)

// loopLoad describes the active streams of one loop.
type loopLoad struct {
	loop *clientLoop
	rate float64
	// candidates holds the sessions that can migrate.
	candidates []*session
}

// balanceLoops migrates some of sessions from the busiest to the least busy loop. It also empties the overflow loops
// while the others have room for all active streams. The caller holds sessionSet.rateMutex.
func (s *Server) balanceLoops(sessions []*session) {
	loads, activeCount := s.listLoopLoads(sessions)
	primary, overflow := loads[:len(s.primaryLoops)], loads[len(s.primaryLoops):]
	if activeCount > overflowStreamCount*len(primary) {
		overflow = nil
	}
	compareRates := func(first, second *loopLoad) int { return cmp.Compare(first.rate, second.rate) }
	hasCandidates := func(load *loopLoad) bool { return len(load.candidates) > 0 }
	for range maxMigrationCount {
		target := slices.MinFunc(primary, compareRates)
		if index := slices.IndexFunc(overflow, hasCandidates); index >= 0 {
			overflow[index].migrateCandidate(0, target)
			continue
		}
		source := slices.MaxFunc(primary, compareRates)
		index, isFound := source.findCandidate(source.rate - target.rate)
		if !isFound {
			return
		}
		source.migrateCandidate(index, target)
	}
}

func (s *Server) listLoopLoads(sessions []*session) (loads []*loopLoad, activeCount int) {
	for _, loop := range s.loops {
		loads = append(loads, &loopLoad{loop: loop})
	}
	for _, measured := range sessions {
		if measured.meter.rate < minActiveRate {
			continue
		}
		activeCount++
		load := loads[slices.Index(s.loops, measured.loop)]
		load.rate += measured.meter.rate
		if measured.canMigrate() {
			load.candidates = append(load.candidates, measured)
		}
	}
	return loads, activeCount
}

// findCandidate returns the index of the candidate whose migration narrows rateGap the most. It ignores those with
// more than three quarters of rateGap, which would migrate back after a small change of the rates.
func (l *loopLoad) findCandidate(rateGap float64) (bestIndex int, isFound bool) {
	if l.rate < minBalancedRate || rateGap <= maxRateGapShare*l.rate {
		return 0, false
	}
	bestGap := rateGap
	for index, candidate := range l.candidates {
		rate := candidate.meter.rate
		if remainingGap := math.Abs(rateGap - 2*rate); remainingGap < bestGap && rate <= rateGap*3/4 {
			bestIndex = index
			bestGap = remainingGap
		}
	}
	return bestIndex, bestGap < rateGap
}

func (l *loopLoad) migrateCandidate(index int, target *loopLoad) {
	migrated := l.candidates[index]
	l.candidates = slices.Delete(l.candidates, index, index+1)
	l.rate -= migrated.meter.rate
	target.rate += migrated.meter.rate
	l.loop.Post(func() { migrated.migrateStream(target.loop) })
}
