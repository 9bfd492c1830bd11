package main

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

// maxPrintedViolations is the value of -max-printed.
var maxPrintedViolations int

// findLongestGap returns the longest interval between consecutive times whose midpoint is in episode.
func findLongestGap(times []time.Duration, episode Episode) (longest time.Duration) {
	for index := 1; index < len(times); index++ {
		if midpoint := (times[index-1] + times[index]) / 2; episode.StartTime <= midpoint && midpoint < episode.EndTime {
			longest = max(longest, times[index]-times[index-1])
		}
	}
	return longest
}

// printOutages prints, for each fault, the longest intervals between acknowledgements of a probe
// and between cuts. The probe of a fixed shard is in the region of its key; that of a movable shard
// may be on the other side of a partition.
func printOutages(history *History) {
	timesByKey := map[string][]time.Duration{}
	lastReturnTimes := map[string]time.Duration{}
	for _, operation := range history.Operations {
		if operation.Kind != "probe" {
			continue
		}
		lastReturnTimes[operation.Group] = operation.ReturnTime
		if operation.Outcome == outcomeSucceeded {
			timesByKey[operation.Group] = append(timesByKey[operation.Group], operation.ReturnTime)
		}
	}
	for key, returnTime := range lastReturnTimes {
		timesByKey[key] = append(timesByKey[key], returnTime)
	}
	var sealTimes []time.Duration
	for _, cut := range history.Cuts {
		sealTimes = append(sealTimes, time.Duration(cut.SealedAt-history.StartUnixMicroseconds)*time.Microsecond)
	}
	type outage struct {
		episodeCount                              int
		fixedShards, movableShards, cuts, episode time.Duration
	}
	outages := map[string]outage{}
	for _, episode := range history.Episodes {
		longest := outages[episode.Fault]
		longest.episodeCount++
		longest.cuts = max(longest.cuts, findLongestGap(sealTimes, episode))
		longest.episode = max(longest.episode, episode.EndTime-episode.StartTime)
		for key, times := range timesByKey {
			if slices.ContainsFunc(
				shards[:len(regionNames)],
				func(shard Shard) bool { return strings.HasPrefix(key, shard.prefix) },
			) {
				longest.fixedShards = max(longest.fixedShards, findLongestGap(times, episode))
			} else {
				longest.movableShards = max(longest.movableShards, findLongestGap(times, episode))
			}
		}
		outages[episode.Fault] = longest
	}
	fmt.Printf("%-20s %8s %14s %16s %9s %10s\n", "fault", "episodes", "fixed_outage_s", "movable_outage_s", "cut_gap_s",
		"episode_s")
	for _, fault := range slices.Sorted(maps.Keys(outages)) {
		longest := outages[fault]
		fmt.Printf("%-20s %8d %14.2f %16.2f %9.2f %10.1f\n", fault, longest.episodeCount,
			longest.fixedShards.Seconds(), longest.movableShards.Seconds(), longest.cuts.Seconds(), longest.episode.Seconds())
	}
}

func printCounts(checker *Checker) {
	countsByKind := map[string]map[Outcome]int{}
	writeCounts := map[Outcome]int{}
	appliedUnknownCount := 0
	for _, operation := range checker.Operations {
		if countsByKind[operation.Kind] == nil {
			countsByKind[operation.Kind] = map[Outcome]int{}
		}
		countsByKind[operation.Kind][operation.Outcome]++
		if name := "via " + operation.Transport; operation.Transport != "" {
			if countsByKind[name] == nil {
				countsByKind[name] = map[Outcome]int{}
			}
			countsByKind[name][operation.Outcome]++
		}
		if len(operation.Writes) > 0 {
			writeCounts[operation.Outcome]++
		}
		if operation.Outcome == outcomeUnknown && len(checker.appliedRevisions[operation.ID]) > 0 {
			appliedUnknownCount++
		}
	}
	for _, kind := range slices.Sorted(maps.Keys(countsByKind)) {
		fmt.Printf("%-18s %v\n", kind, countsByKind[kind])
	}
	fmt.Printf("%-18s %v; %d of the unknown ones took effect\n", "all writes", writeCounts, appliedUnknownCount)
	fmt.Printf("merges_in_cuts=%d\n", countMerges(checker.Cuts))
	replicaScanCount, asOfScanCount, pinnedScanCount := 0, 0, 0
	for _, snapshot := range checker.Snapshots {
		if strings.HasPrefix(snapshot.Source, "replica ") {
			replicaScanCount++
		}
		if snapshot.IsPinned {
			pinnedScanCount++
		}
		if snapshot.Cut == 0 {
			asOfScanCount++
		}
	}
	fmt.Printf(
		"cuts=%d changes=%d feeds=%d scans=%d replica_scans=%d as_of_scans=%d pinned_scans=%d "+
			"expired_scans=%d intervals=%d key_histories=%d cut_lookups=%d\n",
		len(
			checker.Cuts,
		),
		len(checker.Log),
		len(checker.Feeds),
		len(checker.Snapshots),
		replicaScanCount,
		asOfScanCount,
		pinnedScanCount,
		checker.ExpiredScanCount,
		len(checker.Intervals),
		len(checker.KeyHistories),
		len(checker.CutLookups),
	)
}

func printRangeCounts(history *History) {
	outcomeCounts := map[string]int{}
	for _, revert := range history.Reverted.Reverts {
		for _, entry := range revert.Entries {
			outcomeCounts[strings.TrimPrefix(entry.Outcome.String(), "REVERT_OUTCOME_")]++
		}
	}
	fmt.Printf("pages=%d counts=%d diffs=%d partitions=%d audit_records=%d reverts=%d %v\n", len(history.Pages),
		len(history.Counts), len(history.Diffs), len(history.Partitions), len(history.Audit.Records),
		len(history.Reverted.Reverts), outcomeCounts)
}

// countMerges returns the number of range boundaries that a cut has and the next of cuts lacks.
func countMerges(cuts []Cut) (mergeCount int) {
	for index := 1; index < len(cuts); index++ {
		for _, start := range cuts[index-1].Starts {
			if !slices.Contains(cuts[index].Starts, start) {
				mergeCount++
			}
		}
	}
	return mergeCount
}

// printViolations prints the first maxPrintedViolations violations of each check, and returns their counts by check.
func printViolations(violations []Violation) map[string]int {
	countByCheck := map[string]int{}
	for _, violation := range violations {
		if countByCheck[violation.Check]++; countByCheck[violation.Check] <= maxPrintedViolations {
			fmt.Printf("violation of %s: %.1500s\n", violation.Check, violation.Message)
		}
	}
	return countByCheck
}

func printCallCounts(space KeySpace, history *CallHistory) {
	countsByKind, eventCount := map[string]map[Outcome]int{}, 0
	for _, call := range history.Calls {
		if countsByKind[call.Kind] == nil {
			countsByKind[call.Kind] = map[Outcome]int{}
		}
		countsByKind[call.Kind][call.Outcome]++
	}
	for _, kind := range slices.Sorted(maps.Keys(countsByKind)) {
		fmt.Printf("%-10v %-20s %v\n", space, kind, countsByKind[kind])
	}
	for _, subscription := range history.Subscriptions {
		eventCount += len(subscription.Events)
	}
	fmt.Printf("%-10v calls=%d changes=%d watches=%d watch_events=%d\n", space, len(history.Calls), len(history.Log),
		len(history.Subscriptions), eventCount)
}
