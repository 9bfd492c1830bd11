package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
)

// LostCuts holds the cut numbers above After and through Through, which a recovery of the root has lost.
// RecoveredAt is the time of its response, in Unix microseconds.
type LostCuts struct {
	After, Through uint64
	RecoveredAt    int64
}

// recordRootRecovery adds the lost intervals of group, the root, unless h has them.
func (h *History) recordRootRecovery(group *cutlinev1.GroupRecovery, now int64) {
	last := &cutlinev1.RecoveryInterval{LostAfter: group.LostAfter, LostThrough: group.LostThrough}
	for _, interval := range append(slices.Clone(group.EarlierIntervals), last) {
		if _, isRecorded := h.findLostCuts(uint64(interval.LostThrough)); interval.LostThrough != 0 && !isRecorded {
			h.LostCuts = append(h.LostCuts, LostCuts{uint64(interval.LostAfter), uint64(interval.LostThrough), now})
		}
	}
}

func (h *History) findLostCuts(number uint64) (_ LostCuts, isLost bool) {
	for _, lost := range h.LostCuts {
		if lost.After < number && number <= lost.Through {
			return lost, true
		}
	}
	return LostCuts{}, false
}

func (h *History) isLostCut(number uint64) bool {
	_, isLost := h.findLostCuts(number)
	return isLost
}

// getNextCutNumber returns the first number above number that is not lost.
func (h *History) getNextCutNumber(number uint64) uint64 {
	if lost, isLost := h.findLostCuts(number + 1); isLost {
		return h.getNextCutNumber(lost.Through)
	}
	return number + 1
}

// getPreviousCutNumber returns the number that precedes number in the history of that cut.
func (h *History) getPreviousCutNumber(number uint64) uint64 {
	for _, lost := range h.LostCuts {
		if lost.Through == number-1 {
			return h.getPreviousCutNumber(lost.After + 1)
		}
	}
	return number - 1
}

// precedesLostCut reports whether the cut of query may have had a lost successor when query began.
func (h *History) precedesLostCut(query CutQuery) bool {
	lost, isLost := h.findLostCuts(query.Cut + 1)
	return isLost && (query.Cut > lost.After || query.CallTime < lost.RecoveredAt)
}

// findNextCut returns the successor of the cut of query. The last cut before a lost interval has one in each history,
// and the first cut of the new one can repeat its seal time. During the recovery, the later successor counts.
func (h *History) findNextCut(query CutQuery) *Cut {
	surviving, former := h.getCut(h.getNextCutNumber(query.Cut)), h.getCut(query.Cut+1)
	if h.precedesLostCut(query) && (h.isLostCut(query.Cut) || former.SealedAt > surviving.SealedAt) {
		return former
	}
	return surviving
}

// isUnknownCut reports whether number is lost, and no stream has received that cut.
func (h *History) isUnknownCut(number uint64) bool {
	_, isReceived := h.FormerCuts[number]
	return !isReceived && h.isLostCut(number)
}

// skipLostCuts returns the first number from number that is in no interval which a recovery has reported so far.
func (o *Observers) skipLostCuts(number uint64) (next uint64) {
	o.recorder.updateHistory(func(history *History) { next = history.getNextCutNumber(number - 1) })
	return next
}

// chooseCut returns one of the last maxCount cuts that streams have received, or 1 if there is none. It may be lost.
func (o *Observers) chooseCut(random *rand.Rand, maxCount int) uint64 {
	o.cutMutex.Lock()
	defer o.cutMutex.Unlock()
	if len(o.cutNumbers) == 0 {
		return 1
	}
	return o.cutNumbers[len(o.cutNumbers)-1-random.IntN(min(maxCount, len(o.cutNumbers)))]
}

// readLostCuts sets History.FormerCuts, and requires that each node refuses the first cut of each lost interval.
func (o *Observers) readLostCuts(ctx context.Context) {
	var intervals []LostCuts
	o.recorder.updateHistory(func(history *History) {
		intervals = history.LostCuts
		history.FormerCuts = map[uint64]Cut{}
		o.cutsByNumber.Range(func(number, cut any) bool {
			if history.isLostCut(number.(uint64)) {
				history.FormerCuts[number.(uint64)] = cut.(Cut)
			}
			return true
		})
	})
	for _, lost := range intervals {
		// A restored pin keeps its cut.
		if slices.ContainsFunc(o.listPins(), func(pin Snapshot) bool { return pin.Cut == lost.After+1 }) {
			continue
		}
		for _, node := range o.nodes {
			if _, err := node.store.GetCut(ctx, lost.After+1); !errors.Is(err, client.ErrExpired) {
				o.recorder.addViolation("lost_interval", "%s returns error %v for the first cut of %+v", node.name, err, lost)
			}
		}
	}
}

// checkLostCuts requires that no query which began after a recovery of the root has returned one of its lost cuts.
func (h *History) checkLostCuts() (violations []Violation) {
	for _, query := range h.CutQueries {
		lost, isLost := h.findLostCuts(query.Cut)
		isPinned := slices.Contains(h.Audit.PinnedCuts, query.Cut)
		// A node that has returned may serve from its disk until it has learned of the recovery.
		if isLost && !isPinned && query.CallTime > h.findEndOfEpisode(lost.RecoveredAt) {
			violations = append(violations, Violation{"lost_interval", fmt.Sprintf("%+v returned a cut of %+v", query, lost)})
		}
	}
	return violations
}

// findEndOfEpisode returns when the cluster was healthy again after the fault at unixTime, in Unix microseconds.
func (h *History) findEndOfEpisode(unixTime int64) int64 {
	for _, episode := range h.Episodes {
		if end := h.StartUnixMicroseconds + episode.EndTime.Microseconds(); end >= unixTime {
			return end
		}
	}
	return time.Now().UnixMicro()
}

// excludeLostCuts removes what the checks cannot judge: the uses of a lost cut that no stream has received, and the
// pins that a recovery of the root may have lost.
func (h *History) excludeLostCuts() {
	h.CutQueries = slices.DeleteFunc(h.CutQueries, func(query CutQuery) bool {
		lacksNext := query.Method == "FindCutSealedBy" && h.precedesLostCut(query) && h.isUnknownCut(query.Cut+1)
		return lacksNext || h.isUnknownCut(query.Cut) || h.isUnknownCut(h.getPreviousCutNumber(query.Cut))
	})
	h.CutLookups = slices.DeleteFunc(h.CutLookups, func(lookup CutLookup) bool {
		return h.isUnknownCut(lookup.Cut) || h.isUnknownCut(h.getPreviousCutNumber(lookup.Cut))
	})
	h.Audit.PinNames = slices.DeleteFunc(h.Audit.PinNames, func(name string) bool {
		return slices.ContainsFunc(h.LostCuts, func(lost LostCuts) bool {
			createdAt := h.Audit.PinTimes[name]
			return h.getCut(lost.After).SealedAt-clockTolerance < createdAt && createdAt < lost.RecoveredAt
		})
	})
}
